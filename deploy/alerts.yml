# Prometheus alert rules. They expect one job for each relay and one for the directory, with names
# that start with `vireo`.
groups:
  - name: vireo
    rules:
      - alert: VireoNodeDown
        expr: up{job=~"vireo.*"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The node does not answer. Its last log line names the cause if it has exited.
      - alert: VireoNoLeader
        expr: max by (job) (vireo_leader) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No node leads. Start the stopped nodes.
      - alert: VireoDirectoryAwaitsRelays
        expr: vireo_directory_awaiting_relays == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The directory has restarted and waits for relays. Run `vireo directory repair`.
      - alert: VireoDirectoryRepairing
        expr: vireo_directory_repairing == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The directory is being repaired. Run `vireo directory repair`.
      - alert: VireoRelayNotServing
        expr: max by (job) (vireo_serving) == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: No node serves devices. Run `vireo admin doctor`.
      - alert: VireoLeaseNotRenewed
        expr: vireo_lease_remaining_seconds < max_over_time(vireo_lease_remaining_seconds[1d]) - 600
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The directory is unreachable, and the relay stops serving when its lease ends.
      - alert: VireoDiskSpaceLow
        expr: vireo_disk_available_bytes < clamp_min(vireo_storage_bytes / 4, 2 ^ 31)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Free disk space before the relay refuses messages.
      - alert: VireoMirrorStalled
        expr: vireo_mirror_stalled == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The relay has no working mirror and saves nothing. Run `vireo admin doctor`.
      - alert: VireoMirrorIncomplete
        expr: vireo_mirror_protected == 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: No mirror holds a complete copy, so a lost disk could lose messages.
      - alert: VireoMirrorNearlyFull
        expr: vireo_mirror_quota_used_ratio > 0.75
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Set up a standalone mirror before this one is full and the relay stops saving.
      - alert: VireoMirrorHostFailing
        expr: vireo_mirror_host_up == 0 or increase(vireo_mirror_host_damaged_files_total[1h]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: This node cannot store other relays' data intact. Check its disk.
      - alert: VireoDataDamaged
        expr: vireo_damaged_reads_total > 0
        labels: { severity: critical }
        annotations:
          summary: Stored data has failed a checksum. Run `vireo admin doctor`.
      - alert: VireoDirectoryClockWrong
        expr: abs(vireo_directory_clock_offset_seconds) > 60
        labels: { severity: warning }
        annotations:
          summary: This node's clock differs from the voters' median. A wrong clock on most voters suspends all submits.
      - alert: VireoDirectoryDamaged
        expr: vireo_directory_damaged == 1
        labels: { severity: critical }
        annotations:
          summary: This node's store has failed a checksum. If the other voters have a quorum, erase its data directory except mirror/; otherwise restore a backup.
      - alert: VireoCertificateExpiring
        expr: 0 < vireo_api_certificate_renewal_deadline_seconds < time()
        labels: { severity: warning }
        annotations:
          summary: The certificate is about to expire, or has expired. Run `vireo admin doctor`.
      - alert: VireoClockSkewed
        expr: vireo_clock_synchronized == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Submits are suspended. Synchronize the clock.
      - alert: VireoPeerUnreachable
        expr: vireo_unreachable_peers > 0 and vireo_outbox_messages > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: Messages wait for a peer. `vireo admin peers` shows the cause.
      - alert: VireoQueueLong
        expr: vireo_outbox_messages > 1000 + 60 * rate(vireo_messages_saved_total[5m])
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The queue holds over a minute of traffic. Run `vireo admin queue`.
      - alert: VireoOverloaded
        expr: rate(vireo_overload_refusals_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The relay refuses requests. Add cores or use a faster disk.
      - alert: VireoConnectionsNearLimit
        expr: vireo_api_connections > 0.8 * vireo_api_connection_limit
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Raise the open-file limit or api.max_connections.
