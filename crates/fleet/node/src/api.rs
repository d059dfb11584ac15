//! The messages between an agent and the holder of the fleet's key.
//!
//! A connection is TLS 1.3 in which both ends prove their keys. It carries one request and its
//! result, each as JSON in one frame, so that a release can add fields.

use anyhow::{Context, Result};
use futures_util::{SinkExt, StreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::codec::{FramedRead, FramedWrite};
use vireo_fleet_core::{Action, NodeReport, Plan, Revision, Ticket};
use vireo_protocol::{FederationInfo, FleetRecord, Signed};
use vireo_transport::FrameCodec;

use crate::FleetConfig;

/// The ALPN identifier.
pub(crate) const AGENT_PROTOCOL: &[u8] = b"vireo-agent/1";
const MAX_FRAME_BYTES: usize = 16 << 20;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Request {
    /// Answered with a [`MachineReport`]. A controller names itself, and gets a ticket.
    Report { controller: Option<String> },
    /// Stores another revision.
    Configure { ticket: Ticket, plan: Plan, settings: Box<MachineSettings> },
    /// One step of the controller. `key_seed` is the cell's key, for a new node.
    Execute {
        ticket: Ticket,
        revision: Revision,
        cell_index: usize,
        action: Action,
        key_seed: Option<[u8; 32]>,
    },
    /// Calls a node's admin API, with `POST` if there is a body. Answered with its result or its error.
    CallNode { cell_index: usize, path: String, body: Option<serde_json::Value> },
    /// Runs `vireo relay decommission` for a stopped node. Answered with a [`CommandOutput`].
    Decommission { cell_index: usize },
    /// Runs `vireo admin` for a node. Answered with a [`CommandOutput`].
    RunAdminCommand { cell_index: usize, arguments: Vec<String> },
}

/// What every machine gets beside the plan.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct MachineSettings {
    pub config: FleetConfig,
    pub federation: FederationInfo,
    pub record: Signed<FleetRecord>,
    /// The certificate chain and its key.
    pub certificate_pem: Option<String>,
}

/// An agent's state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MachineReport {
    /// The release of the agent.
    pub version: String,
    /// That of its plan, once it has one.
    pub revision: Option<Revision>,
    /// The controller that it obeys.
    pub controller: Option<String>,
    /// Present if that one has asked.
    pub ticket: Option<Ticket>,
    /// Why it does not accept the connections to the fleet's URL.
    pub entry_error: Option<String>,
    /// Why it gets no new node for now.
    #[serde(default)]
    pub node_error: Option<String>,
    /// Its nodes.
    pub nodes: Vec<NodeReport>,
}

/// The result of a command for a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommandOutput {
    /// Whether the exit code was 0.
    pub is_success: bool,
    /// Its results.
    pub stdout: String,
    /// Its notes and errors.
    pub stderr: String,
}

pub(crate) async fn write_message(
    stream: impl AsyncWrite + Unpin,
    message: &impl Serialize,
) -> Result<()> {
    let mut frames = FramedWrite::new(stream, FrameCodec::<String>::new(MAX_FRAME_BYTES));
    Ok(frames.send(serde_json::to_string(message)?).await?)
}

pub(crate) async fn read_message<T: DeserializeOwned>(stream: impl AsyncRead + Unpin) -> Result<T> {
    let mut frames = FramedRead::new(stream, FrameCodec::<String>::new(MAX_FRAME_BYTES));
    Ok(serde_json::from_str(&frames.next().await.context("the connection was closed")??)?)
}
