//! A group of replicas, and the rows that it has acknowledged.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use tempfile::TempDir;
use vireo_replication::*;
use vireo_state::{Keyspace, Migration, State};
use vireo_storage::{StoreConfig, Urgency};

/// Only a hung test reaches this.
const TIMEOUT: Duration = Duration::from_secs(90);
/// More than twice the time that an election takes.
const OBSERVATION_PERIOD: Duration = Duration::from_millis(2500);

pub struct Group {
    pub options: Vec<ReplicaOptions>,
    pub migrations: &'static [Migration],
    pub replicas: BTreeMap<usize, Replica>,
    /// The value of each acknowledged row. Its key is its index.
    pub values: Vec<Bytes>,
    directory: TempDir,
}

impl Drop for Group {
    fn drop(&mut self) {
        for config in self.options.iter().filter_map(|options| options.replication.as_ref()) {
            _ = vireo_storage::remove_restart_records(&format!("-{}", config.address));
        }
    }
}

impl Group {
    /// Configures `node_count` voters on a random loopback address, and starts none.
    pub fn new(node_count: usize) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
        let directory = TempDir::new().unwrap();
        let host = Ipv4Addr::from_bits(rand::random_range(0x7f80_0000..0x7fff_0000));
        let get_address = |index: usize| SocketAddr::from((host, 17_000 + index as u16));
        let peers: Vec<_> = (0..node_count).map(|index| get_address(index).to_string()).collect();
        let create_options = |index: usize| ReplicaOptions {
            data_directory: directory.path().join(format!("node-{index}")),
            store: StoreConfig { memory_mib: Some(64) },
            replication: Some(ReplicationConfig {
                listen: get_address(index),
                address: peers[index].clone(),
                peers: peers.clone(),
                members_file: directory.path().join(format!("node-{index}.members")),
                role: Role::Voter,
                election_timeout: None,
            }),
            seed: [7; 32],
            member_keys: None,
            source_address: None,
            service_addresses: vec![format!("service-{index}")],
        };
        let options = (0..node_count).map(create_options).collect();
        Self { options, migrations: &[], replicas: BTreeMap::new(), values: Vec::new(), directory }
    }

    /// Starts `node_count` voters, and writes some rows.
    pub async fn start_voters(node_count: usize) -> Self {
        let mut group = Self::new(node_count);
        group.request_bootstrap(0, Bootstrap::NewGroup);
        group.start_nodes(0..node_count).await;
        group.verify_rows().await;
        group.write_rows(5).await;
        group
    }

    pub fn request_bootstrap(&self, index: usize, bootstrap: Bootstrap) {
        request_bootstrap(&self.options[index].data_directory, bootstrap).unwrap();
    }

    pub fn get_config(&mut self, index: usize) -> &mut ReplicationConfig {
        self.options[index].replication.as_mut().unwrap()
    }

    pub fn get_address(&self, index: usize) -> &str {
        &self.options[index].replication.as_ref().unwrap().address
    }

    pub fn get_status(&self, index: usize) -> Status {
        self.replicas[&index].subscribe_status().borrow().clone()
    }

    pub async fn start_nodes(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            let replica =
                Replica::open_with_migrations(self.options[index].clone(), self.migrations);
            self.replicas.insert(index, replica.await.unwrap());
        }
    }

    pub async fn stop_nodes(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            self.replicas.remove(&index).unwrap().shut_down().await;
        }
    }

    pub async fn assert_start_fails(&self, index: usize, expected: &str) {
        assert_error(Replica::open(self.options[index].clone()).await.map(drop), expected);
    }

    pub fn erase_disk(&self, index: usize) {
        self.erase_data_directory(index);
        if let Some(config) = &self.options[index].replication {
            vireo_storage::remove_durably(&config.members_file).unwrap();
        }
    }

    pub fn erase_data_directory(&self, index: usize) {
        std::fs::remove_dir_all(&self.options[index].data_directory).unwrap();
    }

    pub fn get_copy_path(&self, index: usize) -> PathBuf {
        self.directory.path().join(format!("copy-{index}"))
    }

    pub fn copy_disk(&self, index: usize) {
        let paths = [&self.options[index].data_directory, &self.get_copy_path(index)];
        assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
    }

    pub fn restore_disk(&self, index: usize) {
        self.erase_disk(index);
        self.install_copy(index);
    }

    pub fn install_copy(&self, index: usize) {
        std::fs::rename(self.get_copy_path(index), &self.options[index].data_directory).unwrap();
    }

    pub async fn wait_until<T>(&self, description: &str, probe: impl Fn() -> Option<T>) -> T {
        let deadline = tokio::time::Instant::now() + TIMEOUT;
        while tokio::time::Instant::now() < deadline {
            if let Some(value) = probe() {
                return value;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
            for (index, replica) in &self.replicas {
                let failure = futures_util::FutureExt::now_or_never(replica.wait_for_failure());
                assert!(failure.is_none(), "node {index} stopped: {failure:?}");
            }
        }
        let statuses = Vec::from_iter(self.replicas.keys().map(|&index| self.get_status(index)));
        panic!("timed out waiting for {description}: {statuses:#?}");
    }

    pub async fn find_leader(&self) -> usize {
        let is_leader = |&index: &usize| self.get_status(index).is_leader;
        self.wait_until("a leader", || self.replicas.keys().copied().find(is_leader)).await
    }

    pub async fn write_rows(&mut self, row_count: usize) {
        for _ in 0..row_count {
            self.write_row(rand::random::<[u8; 16]>().to_vec().into()).await;
        }
    }

    /// Retries on each new leader until the row is acknowledged.
    pub async fn write_row(&mut self, value: Bytes) {
        loop {
            let term = self.replicas[&self.find_leader().await].wait_for_term();
            let Ok(term) = tokio::time::timeout(Duration::from_millis(100), term).await else {
                continue;
            };
            let mut writer = term.unwrap().commit_queue().create_writer();
            if let Some(index) = self.values.len().checked_sub(1) {
                let previous = writer.get(Keyspace::Records, &index.to_be_bytes()).unwrap();
                assert!(
                    previous.as_ref() == self.values.last()
                        || writer.commit(Urgency::Immediate).await.is_err(),
                    "the leader lost row {index}"
                );
            }
            writer.put(Keyspace::Records, &self.values.len().to_be_bytes(), value.clone());
            if writer.commit(Urgency::Immediate).await.is_ok() {
                return self.values.push(value);
            }
        }
    }

    /// Checks that node `index` has every acknowledged row as soon as it reports that it is ready.
    pub async fn verify_rows_when_ready(&self, index: usize) {
        self.wait_until("readiness", || self.get_status(index).is_ready.then_some(())).await;
        assert!(self.has_all_rows(index), "node {index} is ready without all acknowledged rows");
    }

    /// Waits until every running node is ready and has every acknowledged row.
    pub async fn verify_rows(&self) {
        for &index in self.replicas.keys() {
            self.wait_until("all rows", || self.has_all_rows(index).then_some(())).await;
            self.verify_rows_when_ready(index).await;
        }
    }

    /// Waits until every running node lists members with the roles `expected`, in address order.
    pub async fn verify_roles(&self, expected: &[Role]) {
        for &index in self.replicas.keys() {
            let list_roles =
                || self.get_status(index).members.into_iter().map(|member| member.role);
            self.wait_until("the roles", || {
                list_roles().eq(expected.iter().copied()).then_some(())
            })
            .await;
        }
    }

    pub async fn assert_no_node_serves(&self) {
        tokio::time::sleep(OBSERVATION_PERIOD).await;
        for &index in self.replicas.keys() {
            let status = self.get_status(index);
            assert!(!status.is_ready && !status.is_leader, "node {index} serves: {status:?}");
        }
    }

    fn has_all_rows(&self, index: usize) -> bool {
        let reader = self.replicas[&index].database().reader();
        self.values.iter().enumerate().all(|(key, value)| {
            reader.get(Keyspace::Records, &key.to_be_bytes()).unwrap().as_ref() == Some(value)
        })
    }
}

pub fn assert_error(result: Result<(), ReplicationError>, expected: &str) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains(expected), "expected {expected:?} in {message:?}");
}
