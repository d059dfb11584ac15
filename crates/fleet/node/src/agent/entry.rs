//! The entry port, behind the fleet's URL. It forwards each connection, without reading it, to the
//! leader with the fewest accounts. A device then uses the addresses of that cell's descriptor.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
use vireo_fleet_core::{CellPhase, NodePort, NodeReport, VOTER_COUNT};
use vireo_transport::{
    Balancers, bind_tcp_listener, format_proxy_header, read_proxy_header, select_interface,
};

use super::Assignment;
use crate::node_config::FORWARDER_ADDRESS;

#[derive(Default)]
pub(super) struct Entry(Mutex<State>);

#[derive(Default)]
struct State {
    listener: Option<(SocketAddr, AbortOnDropHandle<()>)>,
    error: Option<String>,
    balancers: Balancers,
    /// Each with its number of accounts, plus the connections since that was reported.
    targets: Vec<(Target, u64)>,
}

#[derive(Clone)]
enum Target {
    /// A leader on this machine, which is told the client's address.
    Local(SocketAddr),
    /// A leader that this machine's follower names. It sees this machine's address as the client's.
    Remote(String),
}

impl Entry {
    pub fn get_error(&self) -> Option<String> {
        self.0.lock().error.clone()
    }

    /// Also listens on the configured port, unless it does already.
    pub fn update_targets(
        self: &Arc<Self>,
        Assignment { machine, cells, settings, .. }: &Assignment,
        nodes: &[NodeReport],
    ) {
        let interface = select_interface(&machine.host);
        let local_address = match interface {
            IpAddr::V4(address) if address.is_loopback() => Some(address),
            // A listener on all IPv6 interfaces accepts IPv4 too.
            _ => interface.is_unspecified().then_some(Ipv4Addr::LOCALHOST),
        };
        let find_target = |node: &NodeReport| {
            // A cell that is still being founded would keep a new account on one disk.
            let group =
                node.group.as_ref().filter(|group| group.list_voters().len() >= VOTER_COUNT)?;
            let cell_index = node.cell_index;
            cells.get(cell_index).filter(|cell| cell.phase == CellPhase::Open)?;
            if let Some((account_count, address)) = node.account_count.zip(local_address) {
                let address =
                    SocketAddr::from((address, machine.get_node_port(cell_index, NodePort::Api)));
                return (!node.is_impaired).then_some((Target::Local(address), account_count));
            }
            Some((Target::Remote(group.leader_api_address.clone()?), REMOTE_TARGET_PENALTY))
        };
        let mut state = self.0.lock();
        state.targets = nodes.iter().filter_map(find_target).collect();
        state.balancers = settings.config.balancers.clone();
        let address = SocketAddr::new(interface, settings.config.get_entry_port());
        if state.listener.as_ref().is_none_or(|(current, _)| *current != address) {
            let result = bind_tcp_listener(address)
                .map(|listener| tokio::spawn(self.clone().accept_connections(listener)));
            state.error = result
                .as_ref()
                .err()
                .map(|error| format!("cannot listen on the entry port: {error}"));
            state.listener = result.ok().map(|task| (address, AbortOnDropHandle::new(task)));
        }
    }

    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        // Each takes two descriptors, and the agent's API needs some too.
        let permits = Arc::new(Semaphore::new(
            MAX_CONNECTION_COUNT.min(vireo_transport::get_open_file_limit() / 4),
        ));
        while let Ok(permit) = permits.clone().acquire_owned().await {
            let Ok((stream, address)) = listener.accept().await else {
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            let entry = self.clone();
            tokio::spawn(async move {
                if let Ok(Err(error)) =
                    timeout(CONNECTION_LIFETIME, entry.forward_connection(stream, address.ip()))
                        .await
                {
                    tracing::debug!(%error, "a connection to the entry port failed");
                }
                drop(permit);
            });
        }
    }

    async fn forward_connection(
        &self,
        mut stream: TcpStream,
        mut client: IpAddr,
    ) -> io::Result<()> {
        if self.0.lock().balancers.contains_address(client) {
            client = read_proxy_header(&mut stream).await?.unwrap_or(client);
        }
        let target =
            self.0.lock().targets.iter_mut().min_by_key(|(_, load)| *load).map(|(target, load)| {
                *load += 1;
                target.clone()
            });
        let mut node = match target
            .ok_or_else(|| io::Error::other("no node of this machine knows a leader"))?
        {
            Target::Local(address) => {
                let socket = TcpSocket::new_v4()?;
                socket.bind((FORWARDER_ADDRESS, 0).into())?;
                let mut node = socket.connect(address).await?;
                node.write_all(format_proxy_header(client).as_bytes()).await?;
                node
            }
            Target::Remote(address) => TcpStream::connect(address).await?,
        };
        stream.set_nodelay(true)?;
        node.set_nodelay(true)?;
        copy_bidirectional(&mut stream, &mut node).await.map(drop)
    }
}

/// Above any number of accounts, so that a remote leader is used only if no local one serves.
const REMOTE_TARGET_PENALTY: u64 = 1 << 40;
const MAX_CONNECTION_COUNT: usize = 8192;
/// A device stays only for the first frame, which a slow link delivers within this time.
const CONNECTION_LIFETIME: Duration = Duration::from_secs(60);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
