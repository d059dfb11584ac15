//! Two servers of Redis processes. Senders append to outbox streams on the first, forwarders copy
//! those to one stream for each recipient on the second, and recipients block on theirs.
//!
//! Each account has its own connection. There is no login and no signature, and all data is in memory.

mod connection;
mod forwarder;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use tokio::process::Child;
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use vireo_cluster::PortReservation;

use self::connection::{Connection, Connector, START_ID};
pub use self::forwarder::{ForwarderOptions, run_forwarder};
use crate::build_pinned_command;
use crate::traffic::{ACCOUNT_COUNT, System, Traffic};

#[derive(Clone, Copy, Debug)]
pub struct RedisOptions {
    pub has_tls: bool,
    /// The Redis processes of each server. Each one on the first has a forwarder.
    pub process_count: usize,
    /// The outbox streams of each process on the first server.
    pub outbox_count: usize,
}

pub struct Redis {
    senders: Vec<Mutex<Connection>>,
    options: RedisOptions,
    _subscribers: JoinSet<Result<()>>,
    processes: Vec<Child>,
}

impl Redis {
    pub async fn start(
        binary: &Path,
        directory: &Path,
        core_lists: &[String; 2],
        options: RedisOptions,
        traffic: &Arc<Traffic>,
    ) -> Result<Self> {
        let certificate_path = options.has_tls.then(|| directory.join("certificate.pem"));
        let certificate_path = certificate_path.as_deref();
        if let Some(path) = certificate_path {
            let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
            std::fs::write(path, identity.cert.pem() + &identity.signing_key.serialize_pem())?;
        }
        let connector = Connector::new(certificate_path)?;
        let (mut processes, mut ports) = (Vec::new(), [Vec::new(), Vec::new()]);
        for (core_list, ports) in core_lists.iter().zip(&mut ports) {
            for _ in 0..options.process_count {
                let reservation = PortReservation::bind(0)?;
                let port = reservation.address().port();
                processes.push(spawn_server(binary, directory, core_list, port, certificate_path)?);
                wait_for_listener(&connector, port).await?;
                ports.push(port);
            }
        }
        for source_port in &ports[0] {
            let mut command = build_pinned_command(&core_lists[0], &std::env::current_exe()?);
            command.arg("forward-redis");
            if let Some(path) = certificate_path {
                command.arg("--certificate").arg(path);
            }
            command.arg(options.outbox_count.to_string()).arg(source_port.to_string());
            // Forwarders are killed first, so that none reports its closed connection.
            processes.insert(0, command.args(ports[1].iter().map(u16::to_string)).spawn()?);
        }
        let (mut senders, mut subscribers) = (Vec::new(), JoinSet::new());
        for index in 0..ACCOUNT_COUNT {
            let [first_port, second_port] =
                ports.each_ref().map(|ports| ports[index % options.process_count]);
            senders.push(Mutex::new(connector.connect(first_port).await?));
            let connection = connector.connect(second_port).await?;
            subscribers.spawn(read_mailbox(connection, index, traffic.clone()));
        }
        Ok(Self { senders, options, _subscribers: subscribers, processes })
    }
}

impl System for Redis {
    async fn send_message(&self, sender: usize, _: usize, payload: Bytes) -> Result<()> {
        self.send_copies(sender, vec![payload]).await
    }

    async fn send_copies(&self, sender: usize, payloads: Vec<Bytes>) -> Result<()> {
        let RedisOptions { process_count, outbox_count, .. } = self.options;
        let mut connection = self.senders[sender].lock().await;
        for payload in &payloads {
            connection.queue_append(sender / process_count % outbox_count, payload);
        }
        connection.execute_commands(|_, _| {}).await
    }

    fn list_pids(&self) -> Vec<u32> {
        self.processes.iter().filter_map(Child::id).collect()
    }
}

fn spawn_server(
    binary: &Path,
    directory: &Path,
    core_list: &str,
    port: u16,
    certificate_path: Option<&Path>,
) -> Result<Child> {
    let (mut command, port) = (build_pinned_command(core_list, binary), port.to_string());
    command.args(SETTINGS.concat()).arg("--dir").arg(directory).args(["--appenddirname", &port]);
    match certificate_path {
        Some(path) => command
            .args(["--port", "0", "--tls-port", &port, "--tls-auth-clients", "no"])
            .args(["--tls-cert-file".as_ref(), path, "--tls-key-file".as_ref(), path]),
        None => command.args(["--port", &port]),
    };
    Ok(command.spawn()?)
}

async fn wait_for_listener(connector: &Connector, port: u16) -> Result<()> {
    let connect = async {
        while connector.connect(port).await.is_err() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(START_TIMEOUT, connect).await.context("redis-server did not start")
}

async fn read_mailbox(
    mut connection: Connection,
    recipient: usize,
    traffic: Arc<Traffic>,
) -> Result<()> {
    let mut last_id = START_ID.to_vec();
    loop {
        let receive_payload = |payload: &[u8]| traffic.receive_payload(recipient, payload);
        connection.read_stream(recipient, &mut last_id, receive_payload).await?;
    }
}

/// An fsync precedes each acknowledgement, and no snapshot or rewrite competes with it.
const SETTINGS: [[&str; 2]; 7] = [
    ["--bind", "127.0.0.1"],
    ["--appendonly", "yes"],
    ["--appendfsync", "always"],
    ["--save", ""],
    ["--auto-aof-rewrite-percentage", "0"],
    ["--latency-tracking", "no"],
    ["--loglevel", "nothing"],
];
const START_TIMEOUT: Duration = Duration::from_secs(10);
