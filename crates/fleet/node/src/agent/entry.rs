//! The entry port, behind the fleet's URL. It forwards each connection, without reading it, to the
//! leader with the fewest accounts. A device then uses the addresses of that cell's descriptor.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
use vireo_fleet_core::{CellPhase, NodePort, NodeReport, VOTER_COUNT};
use vireo_transport::{
    Balancers, ConnectionShares, bind_tcp_listener, format_proxy_header, read_proxy_header,
    select_interface,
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
            // Each takes two descriptors, and the agent's API needs some too.
            let max_count = MAX_CONNECTION_COUNT.min(vireo_transport::get_open_file_limit() / 4);
            let result = bind_tcp_listener(address)
                .map(|listener| tokio::spawn(self.clone().accept_connections(listener, max_count)));
            state.error = result
                .as_ref()
                .err()
                .map(|error| format!("cannot listen on the entry port: {error}"));
            state.listener = result.ok().map(|task| (address, AbortOnDropHandle::new(task)));
        }
    }

    /// Above `max_connection_count`, a new connection replaces one of the address with the most.
    async fn accept_connections(
        self: Arc<Self>,
        listener: TcpListener,
        max_connection_count: usize,
    ) {
        let (mut header_tasks, mut forwarding_tasks) = (JoinSet::new(), JoinSet::new());
        let mut shares = ConnectionShares::default();
        loop {
            let (stream, client) = tokio::select! {
                biased;
                Some(result) = forwarding_tasks.join_next_with_id() => {
                    shares.remove_task(result.map_or_else(|error| error.id(), |(id, ())| id));
                    continue;
                }
                Some(result) = header_tasks.join_next() => match result {
                    Ok(Some(connection)) => connection,
                    _ => continue,
                },
                result = listener.accept(), if header_tasks.len() < max_connection_count => match result {
                    Ok((stream, address)) if self.0.lock().balancers.contains_address(address.ip()) => {
                        header_tasks.spawn(read_client_address(stream, address.ip()));
                        continue;
                    }
                    Ok((stream, address)) => (stream, address.ip()),
                    Err(_) => {
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                        continue;
                    }
                },
            };
            if shares.count_tasks() < max_connection_count || shares.evict_task_for(client) {
                let entry = self.clone();
                let task = forwarding_tasks.spawn(async move {
                    let forward = entry.forward_connection(stream, client);
                    if let Ok(Err(error)) = timeout(CONNECTION_LIFETIME, forward).await {
                        tracing::debug!(%error, "a connection to the entry port failed");
                    }
                });
                shares.add_task(client, task);
            }
        }
    }

    async fn forward_connection(&self, mut stream: TcpStream, client: IpAddr) -> io::Result<()> {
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

async fn read_client_address(
    mut stream: TcpStream,
    balancer: IpAddr,
) -> Option<(TcpStream, IpAddr)> {
    let client = timeout(HEADER_TIMEOUT, read_proxy_header(&mut stream)).await.ok()?.ok()?;
    Some((stream, client.unwrap_or(balancer)))
}

/// Above any number of accounts, so that a remote leader is used only if no local one serves.
const REMOTE_TARGET_PENALTY: u64 = 1 << 40;
const MAX_CONNECTION_COUNT: usize = 8192;
/// A device stays only for the first frame, which a slow link delivers within this time.
const CONNECTION_LIFETIME: Duration = Duration::from_secs(60);
const HEADER_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn address_that_holds_all_connections_yields_one_to_another() {
        let node = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (entry, entry_address) = (Arc::new(Entry::default()), listener.local_addr().unwrap());
        entry.0.lock().targets = vec![(Target::Local(node.local_addr().unwrap()), 0)];
        let _task = AbortOnDropHandle::new(tokio::spawn(entry.accept_connections(listener, 3)));
        let connect_from = async |host: u8| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, host], 0).into()).unwrap();
            socket.connect(entry_address).await.unwrap()
        };
        let mut connections = Vec::new();
        for host in [2, 2, 2, 3] {
            let client = connect_from(host).await;
            let accept = timeout(Duration::from_secs(30), node.accept());
            let (mut forwarded, _) = accept.await.unwrap().unwrap();
            let address = read_proxy_header(&mut forwarded).await.unwrap();
            assert_eq!(address, Some([127, 0, 0, host].into()));
            connections.push((client, forwarded));
        }
        assert!(connections[0].0.read_u8().await.is_err(), "the oldest connection is open");
        assert!(connect_from(2).await.read_u8().await.is_err(), "a fourth connection is open");
    }
}
