//! The relay's descriptor, which lists the addresses of its nodes.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use vireo_directory_client::DirectoryError;
use vireo_protocol::directory::Consistency;
use vireo_protocol::mirror::MirrorOperation;
use vireo_protocol::{RelayDescriptor, SUPPORTED_PROTOCOL_VERSIONS, Timestamp};
use vireo_replication::Status;

use crate::Relay;

impl Relay {
    /// Keeps the descriptor equal to the group's membership, here and in the directory.
    pub(crate) async fn maintain_descriptor(self: Arc<Self>) {
        // A second copy of the relay gets no lease, and so cannot replace the addresses of the first.
        self.lease.wait_until_valid().await;
        let mut status = self.replica.subscribe_status();
        let mut stored_versions = self.lease.subscribe_descriptor_version();
        loop {
            let descriptor = self.build_descriptor(&status.borrow_and_update());
            *self.descriptor.write() = Some(self.key.sign(self.federation, descriptor.clone()));
            self.info_changed.notify_waiters();
            let version = match self.publish_descriptor(descriptor).await {
                Ok(version) => version,
                Err(error) => {
                    tracing::warn!(%error, "cannot publish the relay's descriptor");
                    tokio::time::sleep(PUBLISH_RETRY_DELAY).await;
                    continue;
                }
            };
            // A revocation deletes the stored descriptor, and a delayed request can replace it.
            stored_versions.mark_unchanged();
            let wait_for_other_version = async {
                while stored_versions.changed().await.is_ok()
                    && *stored_versions.borrow() == Some(version)
                {}
            };
            tokio::select! {
                Ok(()) = status.changed() => {}
                () = wait_for_other_version => {}
            }
        }
    }

    /// Publishes the addresses of a single node whose start waits for its mirror, and never returns.
    /// That mirror may be waiting for this node at a former address, or be a new relay that needs this one as its own.
    pub(crate) async fn publish_descriptor_during_start(self: Arc<Self>) -> anyhow::Result<()> {
        let source = self.mirroring.source.as_ref();
        let publish = async {
            loop {
                tokio::time::sleep(PUBLISH_RETRY_DELAY).await;
                if let Ok(result) =
                    self.directory.apply_mirror_operation(MirrorOperation::Read).await
                    && !result.has_running_copy
                    && (!result.register.segments.is_empty()
                        || source.is_some_and(|source| source.is_without_candidates()))
                    && self
                        .publish_descriptor(self.build_descriptor(&Status::default()))
                        .await
                        .is_ok()
                {
                    return;
                }
            }
        };
        if self.config.replication.is_none() {
            tokio::select! {
                _ = self.replica.wait_for_term() => {}
                () = publish => {}
            }
        }
        std::future::pending().await
    }

    /// Publishes the addresses during a repair of the directory, which grants no lease until the
    /// relays that this one mirrors have found it and started.
    pub(crate) async fn publish_descriptor_without_lease(&self) -> Result<(), DirectoryError> {
        if self.lease.is_valid()
            || self.directory.apply_mirror_operation(MirrorOperation::Read).await?.has_running_copy
        {
            return Ok(());
        }
        let descriptor = self.build_descriptor(&self.replica.subscribe_status().borrow());
        match self.publish_descriptor(descriptor).await {
            // `maintain_descriptor` logs a refusal, which must not delay the repair.
            Ok(_) | Err(DirectoryError::Refused(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    fn build_descriptor(&self, status: &Status) -> RelayDescriptor {
        let member_addresses =
            status.members.iter().filter_map(|member| member.service_addresses.first_chunk());
        let mut addresses: Vec<(String, String)> =
            member_addresses.map(|[url, address]| (url.clone(), address.clone())).collect();
        addresses.push((self.config.api.url.clone(), self.config.peers.address.clone()));
        addresses.sort();
        addresses.dedup();
        let (client_urls, peer_addresses) = addresses.into_iter().unzip();
        RelayDescriptor {
            relay: self.id,
            version: Timestamp::now().0,
            client_urls,
            peer_addresses,
            protocol_versions: SUPPORTED_PROTOCOL_VERSIONS.to_vec(),
        }
    }

    /// Returns the version of the published descriptor.
    async fn publish_descriptor(
        &self,
        mut descriptor: RelayDescriptor,
    ) -> Result<u64, DirectoryError> {
        // A stale record could equal `descriptor` although a later one has replaced it.
        let record = self.directory.read_relay(self.id, Consistency::Linearizable).await?;
        let published = record.and_then(|record| record.descriptor);
        let signed = match published {
            Some(published)
                if *published
                    == RelayDescriptor { version: published.version, ..descriptor.clone() } =>
            {
                published
            }
            _ => {
                descriptor.version =
                    descriptor.version.max(published.map_or(0, |published| published.version + 1));
                let signed = self.key.sign(self.federation, descriptor);
                self.directory.publish_descriptor(signed.clone()).await?;
                signed
            }
        };
        let version = signed.version;
        *self.descriptor.write() = Some(signed);
        self.is_descriptor_published.store(true, Relaxed);
        Ok(version)
    }
}

const PUBLISH_RETRY_DELAY: Duration = Duration::from_secs(2);
