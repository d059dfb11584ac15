//! The agent's API.

use std::convert::Infallible;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::{Value, to_value};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use vireo_relay::admin::ClientError;
use vireo_transport::{Accepted, Listener};

use super::Agent;
use crate::api::{CommandOutput, Request, read_message, write_message};
use crate::client::CALL_TIMEOUT;

pub(super) async fn serve_requests(agent: Arc<Agent>, mut listener: Listener) -> Infallible {
    // Separate, so that strangers cannot delay the controller.
    let [request_permits, refusal_permits] =
        [MAX_REQUEST_COUNT, MAX_REFUSAL_COUNT].map(|count| Arc::new(Semaphore::new(count)));
    loop {
        let Accepted { mut stream, peer_key, .. } = listener.accept().await;
        let (agent, fleet) = (agent.clone(), agent.options.fleet);
        let is_authorized = peer_key == fleet.0;
        let permits = if is_authorized { &request_permits } else { &refusal_permits };
        let Ok(permit) = permits.clone().try_acquire_owned() else { continue };
        let exchange = async move {
            let _permit = permit;
            if !is_authorized {
                write_message(
                    &mut stream,
                    &Err::<(), _>(format!("the agent obeys only the key of {fleet}")),
                )
                .await?;
                // A close with unread input would discard the answer.
                tokio::io::copy(&mut stream, &mut tokio::io::sink()).await?;
                return Ok(());
            }
            let result =
                async { agent.handle_request(read_message(&mut stream).await?).await }.await;
            write_message(&mut stream, &result.map_err(|error| format!("{error:#}"))).await
        };
        tokio::spawn(timeout(if is_authorized { CALL_TIMEOUT } else { REFUSAL_TIMEOUT }, exchange));
    }
}

impl Agent {
    async fn handle_request(&self, request: Request) -> Result<Value> {
        Ok(match request {
            Request::Report { controller } => {
                self.check_disk()?;
                to_value(self.create_report(controller.as_deref()).await)?
            }
            Request::Configure { ticket, plan, settings } => {
                to_value(self.configure_machine(&ticket, &plan, *settings)?)?
            }
            Request::Execute { ticket, revision, cell_index, action, key_seed } => {
                self.execute_action(&ticket, revision, cell_index, action, key_seed).await?.into()
            }
            Request::CallNode { cell_index, path, body } => {
                ensure!(path.starts_with('/'), "the path {path:?} does not start with a slash");
                let client = self.get_node(cell_index)?.create_client()?;
                let result: Result<Value, _> = match body {
                    Some(body) => client.post(&path, &body).await,
                    None => client.get(&path, &()).await,
                };
                match result {
                    Err(ClientError::Refused(error)) => to_value(Err::<(), _>(error))?,
                    result => to_value(Ok::<_, ()>(result?))?,
                }
            }
            Request::Decommission { cell_index } => {
                let arguments = ["--yes", "--json"].map(String::from).to_vec();
                to_value(
                    self.run_node_command(&["relay", "decommission"], cell_index, arguments)
                        .await?,
                )?
            }
            Request::RunAdminCommand { cell_index, arguments } => {
                to_value(self.run_node_command(&["admin"], cell_index, arguments).await?)?
            }
        })
    }

    async fn run_node_command(
        &self,
        name: &[&str],
        cell_index: usize,
        arguments: Vec<String>,
    ) -> Result<CommandOutput> {
        let mut command = tokio::process::Command::new(&self.options.launcher.binary);
        command.args(name).arg("--config").arg(self.get_node(cell_index)?.get_config_path());
        let output =
            command.args(arguments).stdin(Stdio::null()).kill_on_drop(true).output().await?;
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into());
        Ok(CommandOutput { is_success: output.status.success(), stdout, stderr })
    }
}

/// Above one request for each node of a machine, which has at most one of each cell.
const MAX_REQUEST_COUNT: usize = 512;
const MAX_REFUSAL_COUNT: usize = 16;
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(5);
