//! Runs a [`Node`] on its own thread and runtime, so that load on the application's runtime does
//! not delay heartbeats.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, OnceLock, Weak};
use std::thread::JoinHandle;

use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;
use vireo_state::Migration;
use vireo_storage::{Database, request_short_time_slice};
use vireo_transport::{Identity, Listener};

use crate::bootstrap::create_group;
use crate::network::{Connector, PROTOCOL};
use crate::node::Node;
use crate::peers::{Callers, MembersFile};
use crate::signals::Signals;
use crate::startup::Confirmations;
use crate::startup::open_data_directory;
use crate::{ReplicaOptions, ReplicationConfig, ReplicationError};

/// Dropping it shuts the node down, and blocks until its files and sockets are closed.
pub(crate) struct NodeThread {
    pub node: Weak<Node>,
    start_sender: Option<oneshot::Sender<(StartMode, ResultSender)>>,
    shutdown: CancellationToken,
    thread: Option<JoinHandle<()>>,
}

pub(crate) enum StartMode {
    Open,
    /// For a running single node, whose peers were queried while it still served.
    CreateGroup,
}

type ResultSender = oneshot::Sender<Result<(), ReplicationError>>;

impl NodeThread {
    /// Validates `config` and binds its listener. The data directory is not used yet.
    pub async fn bind(
        options: &ReplicaOptions,
        config: ReplicationConfig,
        database: Database,
        migrations: &'static [Migration],
        signals: Arc<Signals>,
    ) -> Result<Self, ReplicationError> {
        config.validate_values()?;
        // An unwritable file must fail the start, not a later membership change.
        MembersFile::read_from(&config.members_file)?.write_to(&config.members_file).await?;
        let identity = Identity::from_seed(&options.seed);
        let node = Arc::new(Node {
            store_verifier: Default::default(),
            connector: Connector::new(options, &config),
            config,
            data_directory: options.data_directory.clone(),
            service_addresses: options.service_addresses.clone(),
            database,
            migrations,
            signals: signals.clone(),
            callers: Callers::default(),
            confirmations: Confirmations::new(),
            storage: OnceLock::new(),
            running: OnceLock::new(),
        });
        let (bind_sender, bind_result) = oneshot::channel();
        let (start_sender, start_receiver) = oneshot::channel();
        let (weak_node, shutdown) = (Arc::downgrade(&node), CancellationToken::new());
        let thread_shutdown = shutdown.clone();
        let run_runtime = AssertUnwindSafe(move || {
            let mut builder = tokio::runtime::Builder::new_current_thread();
            request_short_time_slice();
            builder.thread_name("raft-io").on_thread_start(request_short_time_slice);
            let runtime = builder.enable_all().build();
            let run = run_node(node, identity, bind_sender, start_receiver, thread_shutdown);
            runtime.map_err(ReplicationError::from_failure)?.block_on(run)
        });
        let thread = std::thread::Builder::new().name("raft".to_owned()).spawn(move || {
            if let Err(error) = catch_unwind(run_runtime).unwrap_or_else(create_stop_error) {
                signals.record_stop(error);
            }
        });
        let thread = Some(thread.map_err(ReplicationError::from_failure)?);
        let this = Self { node: weak_node, start_sender: Some(start_sender), shutdown, thread };
        bind_result.await.unwrap_or_else(create_stop_error).map(|()| this)
    }

    /// Opens the data directory and starts the node. Returns before the node has caught up.
    pub async fn start_node(&mut self, mode: StartMode) -> Result<(), ReplicationError> {
        let (result_sender, result) = oneshot::channel();
        if let Some(start_sender) = self.start_sender.take() {
            _ = start_sender.send((mode, result_sender));
        }
        result.await.unwrap_or_else(create_stop_error)
    }
}

impl Drop for NodeThread {
    fn drop(&mut self) {
        self.start_sender = None;
        self.shutdown.cancel();
        if let Some(thread) = self.thread.take() {
            thread.join().expect("the thread catches panics");
        }
    }
}

async fn run_node(
    node: Arc<Node>,
    identity: Identity,
    bind_sender: ResultSender,
    start_receiver: oneshot::Receiver<(StartMode, ResultSender)>,
    shutdown: CancellationToken,
) -> Result<(), ReplicationError> {
    let listener = Listener::bind(node.config.listen, &identity, PROTOCOL);
    let describe_error = |error| ReplicationError::Config(format!("replication.listen: {error}"));
    _ = bind_sender.send(listener.as_ref().map(drop).map_err(describe_error));
    let (Ok(listener), Ok((mode, result_sender))) = (listener, start_receiver.await) else {
        return Ok(());
    };
    let result = match mode {
        StartMode::Open => open_data_directory(&node).await,
        StartMode::CreateGroup => create_group(&node).await.map(Some),
    };
    _ = result_sender.send(result.as_ref().map(drop).map_err(Clone::clone));
    node.run_until_shutdown(listener, result?, shutdown).await
}

fn create_stop_error<Cause>(_: Cause) -> Result<(), ReplicationError> {
    Err(ReplicationError::from_failure("the Raft thread stopped unexpectedly"))
}
