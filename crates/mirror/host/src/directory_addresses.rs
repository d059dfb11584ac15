//! Lets a relay or a standalone mirror find the directory after its nodes have been replaced.

use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::sleep;
use vireo_config::{read_federation_file, record_directory_addresses};
use vireo_directory_client::DirectoryClient;
use vireo_protocol::directory::{Consistency, ReadRoutes};

/// Records the directory's nodes beside `federation_file`, where they outlast the data directory.
/// Removes no address unless `can_remove` is true: a restored directory lists only the nodes that have joined.
pub async fn track_directory_addresses(
    directory: &DirectoryClient,
    federation_file: &Path,
    can_remove: impl Fn() -> bool,
) -> Infallible {
    let mut previous = None;
    loop {
        sleep(CHECK_INTERVAL).await;
        let input = (directory.get_federation(), can_remove());
        if previous.replace(input.clone()).as_ref() == Some(&input) {
            continue;
        }
        let (path, (mut current, can_remove)) = (federation_file.to_owned(), input);
        let record_addresses = move || {
            if !can_remove {
                let mut known = read_federation_file(&path)?.directory_addresses;
                known.retain(|address| !current.directory_addresses.contains(address));
                current.directory_addresses.extend(known);
            }
            record_directory_addresses(&path, &current)
        };
        match spawn_blocking(record_addresses).await {
            Ok(Ok(true)) => tracing::warn!(
                "the directory's nodes have changed; replace any saved copy of federation_file with {}.current",
                federation_file.display()
            ),
            Ok(Err(error)) => tracing::warn!(
                %error,
                "cannot record the directory's nodes; replace federation_file with the result of `vireo directory export`"
            ),
            _ => {}
        }
    }
}

/// A client learns the members only from the leader, to which an idle mirror sends no other request.
pub(crate) async fn poll_directory_leader(directory: &DirectoryClient) -> Infallible {
    loop {
        let request = ReadRoutes { accounts: Vec::new(), consistency: Consistency::Linearizable };
        let _ = directory.execute_request(request).await;
        sleep(POLL_INTERVAL).await;
    }
}

/// Below the time after which a directory node closes an idle connection.
const POLL_INTERVAL: Duration = Duration::from_secs(5);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
