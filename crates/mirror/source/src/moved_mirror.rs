//! Finds a registered mirror whose address has changed.
//!
//! The nodes of a group share their key but not their disks, so only the data on a node shows that it
//! is the registered one.

use futures_util::future::select_ok;
use vireo_mirror_rules::holds_copy;
use vireo_protocol::mirror::{MirrorAddress, MirrorKind, MirrorRegister, MirrorRequest};

use crate::MirrorSource;
use crate::client::{Connection, MirrorError};

impl MirrorSource {
    /// Dials a `mirror` of `register` at its registered address, and wherever it may have moved.
    pub(crate) async fn connect_to_copy(
        &self,
        register: &MirrorRegister,
        mirror: &MirrorAddress,
    ) -> Result<Connection, MirrorError> {
        let successors = self.list_successors(mirror);
        if successors.is_empty() {
            return self.connect(mirror).await;
        }
        let connect = |node: MirrorAddress| async move {
            let mut connection = self.connect(&node).await?;
            let is_registered = node == *mirror
                || node.kind == MirrorKind::Standalone
                || holds_copy(
                    &connection.fetch_segments(MirrorRequest::ListSegments).await?,
                    &node,
                    register,
                    mirror,
                );
            is_registered.then_some(connection).ok_or(MirrorError::UnexpectedResponse)
        };
        let nodes = successors.into_iter().chain([mirror.clone()]);
        let result = select_ok(nodes.map(|node| Box::pin(connect(node)))).await;
        result.map(|(connection, _)| connection).map_err(|_| MirrorError::from_transport(NOT_FOUND))
    }

    /// Returns the current addresses of the key of `mirror`, unless its address is still among them.
    pub(crate) fn list_successors(&self, mirror: &MirrorAddress) -> Vec<MirrorAddress> {
        let addresses = match mirror.kind {
            MirrorKind::Directory => self.options.directory.get_federation().directory_addresses,
            _ => match self.options.config.standalone.iter().find(|item| item.id == mirror.key) {
                Some(configured) => vec![configured.address.clone()],
                None => (self.options.descriptors.get_cached(mirror.key))
                    .map_or(Vec::new(), |descriptor| descriptor.record.peer_addresses),
            },
        };
        let has_moved = !addresses.contains(&mirror.address);
        let addresses = addresses.into_iter().filter(|_| has_moved);
        addresses.map(|address| MirrorAddress { address, ..*mirror }).collect()
    }
}

const NOT_FOUND: &str = "it is unreachable, and no reachable node with its key holds its copy";
