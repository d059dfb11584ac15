# Every series is healthy for 40 minutes and then faulty.
rule_files: [../../deploy/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="vireo"}', values: 1x40 0x60 }
      - { series: 'vireo_leader{job="vireo"}', values: 1x40 0x60 }
      - { series: 'vireo_serving{job="vireo"}', values: 1x40 0x60 }
      - { series: 'vireo_directory_awaiting_relays{job="vireo"}', values: 0x40 1x60 }
      - { series: 'vireo_directory_repairing{job="vireo"}', values: 0x40 1x60 }
      - { series: 'vireo_lease_remaining_seconds{job="vireo"}', values: 86400x40 86340-60x60 }
      - { series: 'vireo_disk_available_bytes{job="vireo"}', values: 1e10x40 1e9x60 }
      - { series: 'vireo_damaged_reads_total{job="vireo"}', values: 0x40 1x60 }
      - { series: 'vireo_directory_damaged{job="vireo"}', values: 0x40 1x60 }
      - { series: 'vireo_mirror_stalled{job="vireo"}', values: 0x40 1x60 }
      - { series: 'vireo_mirror_protected{job="vireo"}', values: 1x40 0x60 }
      - { series: 'vireo_mirror_quota_used_ratio{job="vireo"}', values: 0.1x40 0.8x60 }
      - { series: 'vireo_mirror_host_up{job="vireo"}', values: 1x40 0x60 }
      - { series: 'vireo_api_certificate_renewal_deadline_seconds{job="vireo"}', values: 0x10 3000x90 }
      - { series: 'vireo_clock_synchronized{job="vireo"}', values: 1x40 0x60 }
      - { series: 'vireo_unreachable_peers{job="vireo"}', values: 0x40 1x60 }
      - { series: 'vireo_outbox_messages{job="vireo"}', values: 50x40 5000x60 }
      - { series: 'vireo_overload_refusals_total{job="vireo"}', values: 0x40 0+9x60 }
      - { series: 'vireo_api_connections{job="vireo"}', values: 100x40 900x60 }
      - { series: 'vireo_storage_bytes{job="vireo"}', values: 1e9x100 }
      - { series: 'vireo_messages_saved_total{job="vireo"}', values: 0+600x100 }
      - { series: 'vireo_api_connection_limit{job="vireo"}', values: 1000x100 }
    promql_expr_test:
      - expr: count(ALERTS)
        eval_time: 40m
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples: [{ labels: "{}", value: 19 }]
