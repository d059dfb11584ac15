//! The operator's files: the key, the settings and the plan of a fleet.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use vireo_config::{
    read_federation_file, read_key_file, read_text_file, replace_private_file, write_config_file,
    write_federation_file, write_key_file,
};
use vireo_fleet_core::{Cell, CellPhase, Plan};
use vireo_protocol::{Digest, FederationInfo, FleetId, FleetRecord, MAX_CELL_COUNT, SecretKey};

use crate::api::MachineSettings;
use crate::node_config::{FEDERATION_FILE_NAME, RECORD_FILE_NAME};
use crate::{AgentClient, FleetConfig, FleetError};

pub(crate) const PLAN_FILE_NAME: &str = "plan.json";
const CONFIG_FILE_NAME: &str = "fleet.toml";
const KEY_FILE_NAME: &str = "fleet.key";
const ADOPTED_KEY_FILE_NAME: &str = "adopted-relay.key";

/// The directory of a `fleet.toml`.
pub struct Fleet {
    config_path: PathBuf,
    key: SecretKey,
    /// The client of its agents.
    pub agents: AgentClient,
}

/// The parameters of [`Fleet::create`].
pub struct NewFleet {
    /// The content of `fleet.toml`.
    pub config_text: String,
    /// The federation.
    pub federation: FederationInfo,
    /// The number of cells.
    pub cell_count: usize,
    /// The key and the replication address of a relay that becomes the first cell.
    pub adopted_relay: Option<(SecretKey, String)>,
}

impl Fleet {
    /// Writes the files of a new fleet to `directory`.
    pub fn create(directory: &Path, new: NewFleet) -> Result<Self> {
        let config_path = directory.join(CONFIG_FILE_NAME);
        write_config_file(&config_path, &new.config_text)?;
        write_federation_file(&directory.join(FEDERATION_FILE_NAME), &new.federation)?;
        write_key_file(&directory.join(KEY_FILE_NAME), &SecretKey::generate())?;
        let mut plan = Plan::default();
        if let Some((key, address)) = new.adopted_relay {
            write_key_file(&directory.join(ADOPTED_KEY_FILE_NAME), &key)?;
            plan.cells.push(Cell { founders: vec![address], ..Cell::new(key.to_id()) });
        }
        write_json_file(&directory.join(PLAN_FILE_NAME), &plan)?;
        let fleet = Self::open(&config_path)?;
        fleet.update_plan(|plan| fleet.add_cells(plan, new.cell_count))?;
        Ok(fleet)
    }

    /// Reads the key beside `config_path`.
    pub fn open(config_path: &Path) -> Result<Self> {
        let key = read_key_file(&config_path.with_file_name(KEY_FILE_NAME))
            .context("--config must name the fleet.toml that `vireo fleet init` wrote")?;
        Ok(Self { config_path: config_path.to_owned(), agents: AgentClient::new(&key), key })
    }

    /// Returns the fleet's public key.
    pub fn get_id(&self) -> FleetId {
        self.key.to_id()
    }

    /// Returns the path of `fleet.toml`.
    pub fn get_config_path(&self) -> &Path {
        &self.config_path
    }

    /// Returns the path of the signed record, which the federation's operator admits.
    pub fn get_record_path(&self) -> PathBuf {
        self.get_path(RECORD_FILE_NAME)
    }

    /// Reads `fleet.toml`.
    pub fn read_config(&self) -> Result<FleetConfig> {
        Ok(FleetConfig::load(&self.config_path)?)
    }

    /// Reads the plan.
    pub fn read_plan(&self) -> Result<Plan> {
        read_json_file(&self.get_path(PLAN_FILE_NAME))
    }

    /// Applies `change` to the stored plan, one process at a time. An error leaves it unchanged.
    pub fn update_plan(&self, change: impl FnOnce(&mut Plan) -> Result<()>) -> Result<Plan> {
        Ok(self.update_plan_and_settings(change)?.0)
    }

    /// Adds cells until `plan` has `cell_count` open ones.
    pub fn add_cells(&self, plan: &mut Plan, cell_count: usize) -> Result<()> {
        let added_count = cell_count.saturating_sub(plan.list_cells(CellPhase::Open).len());
        let total_count = plan.cells.len().saturating_add(added_count);
        ensure!(
            total_count <= MAX_CELL_COUNT,
            "the fleet would have {total_count} cells, retired ones included, expected at most {MAX_CELL_COUNT}"
        );
        for index in plan.cells.len()..total_count {
            plan.cells.push(Cell::new(self.derive_cell_key(index).to_id()));
        }
        Ok(())
    }

    /// Also gives changed settings a new revision, and returns them.
    pub(crate) fn update_plan_and_settings(
        &self,
        change: impl FnOnce(&mut Plan) -> Result<()>,
    ) -> Result<(Plan, MachineSettings)> {
        let lock = open_lock_file(&self.get_path("plan.lock"))?;
        lock.lock()?;
        let (stored, config) = (self.read_plan()?, self.read_config()?);
        let mut plan = stored.clone();
        change(&mut plan)?;
        let federation = read_federation_file(&self.get_path(FEDERATION_FILE_NAME))?;
        let read_certificate = |files| {
            vireo_relay::api::load_certificate(files)?;
            let (chain, key) = (
                read_text_file(&files.certificate_file)?,
                read_text_file(&files.private_key_file)?,
            );
            anyhow::Ok(format!("{chain}\n{key}"))
        };
        let certificate_pem = config.certificate.as_ref().map(read_certificate).transpose()?;
        // The paths depend on the working directory, and mean nothing on another machine.
        let config = FleetConfig { certificate: None, ..config };
        plan.update_revision(&serde_json::to_vec(&(&config, &federation, &certificate_pem))?);
        let record = FleetRecord {
            fleet: self.get_id(),
            version: plan.get_revision().map_or(0, |revision| revision.number as u64),
            url: config.url.clone(),
            cells: plan
                .cells
                .iter()
                .filter(|cell| cell.phase != CellPhase::Retired)
                .map(|cell| cell.id)
                .collect(),
        };
        let record = self.key.sign(federation.id, record);
        if plan != stored {
            replace_private_file(&self.get_record_path(), &toml::to_string(&record)?)?;
            write_json_file(&self.get_path(PLAN_FILE_NAME), &plan)?;
        }
        Ok((plan, MachineSettings { config, federation, record, certificate_pem }))
    }

    pub(crate) fn read_cell_key(&self, plan: &Plan, cell_index: usize) -> Result<SecretKey> {
        let (id, mut key) = (plan.cells[cell_index].id, self.derive_cell_key(cell_index));
        if id != key.to_id() {
            key = read_key_file(&self.get_path(ADOPTED_KEY_FILE_NAME))?;
        }
        ensure!(id == key.to_id(), "{ADOPTED_KEY_FILE_NAME} is not the key of {id}");
        Ok(key)
    }

    /// Makes this process the only `vireo fleet COMMAND` on these files while the result exists.
    pub fn lock_command(&self, command: &str) -> Result<File> {
        lock_exclusively(&self.get_path(&format!("{command}.lock")), command)
    }

    fn get_path(&self, file_name: &str) -> PathBuf {
        self.config_path.with_file_name(file_name)
    }

    /// A backup of the fleet's key therefore also covers the cells that are added later.
    fn derive_cell_key(&self, cell_index: usize) -> SecretKey {
        let index = (cell_index as u64).to_be_bytes();
        SecretKey::from_seed(
            Digest::compute(&[b"vireo/fleet-cell/1", &self.key.to_seed(), &index]).0,
        )
    }
}

pub(crate) fn read_json_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&read_text_file(path)?)
        .with_context(|| format!("{} is invalid", path.display()))
}

pub(crate) fn write_json_file(path: &Path, value: &impl serde::Serialize) -> Result<()> {
    Ok(replace_private_file(path, &format!("{}\n", serde_json::to_string_pretty(value)?))?)
}

pub(crate) fn open_lock_file(path: &Path) -> Result<File> {
    let file = File::options().read(true).append(true).create(true).open(path);
    file.with_context(|| format!("cannot open {}", path.display()))
}

/// Makes this process the only `command` in the directory of `path` while the result exists.
pub(crate) fn lock_exclusively(path: &Path, command: &str) -> Result<File> {
    let file = open_lock_file(path)?;
    let detail =
        format!("another `vireo fleet {command}` is running, and holds {}", path.display());
    file.try_lock().map_err(|_| FleetError::InUse(detail))?;
    Ok(file)
}
