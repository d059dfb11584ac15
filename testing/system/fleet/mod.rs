//! Fleets, through the operator's and the users' commands.

mod accounts;
mod balancers;
mod machines;

use serde_json::Value;
use vireo_cluster::{FleetSpec, LocalFleet};

use crate::support::{CliOutput, TestFederation, run_cli};

/// Starts one relay, a directory of one node and `fleet`, with direct connections.
async fn start_federation(fleet: Option<FleetSpec>) -> TestFederation {
    TestFederation::start_with(1, |spec| {
        (spec.network, spec.preload) = (None, false);
        (spec.cluster.directory_voter_count, spec.cluster.fleet) = (1, fleet);
    })
    .await
}

async fn run_fleet_command(fleet: &LocalFleet, arguments: &[&str]) -> CliOutput {
    run_cli(&[&["fleet", "--config", fleet.config_path.to_str().unwrap()], arguments].concat(), "")
        .await
}

/// Returns the field `name` of each item of the `list` in a result of `vireo fleet status`.
fn list_values(status: &Value, list: &str, name: &str) -> Vec<Value> {
    status[list].as_array().unwrap().iter().map(|item| item[name].clone()).collect()
}
