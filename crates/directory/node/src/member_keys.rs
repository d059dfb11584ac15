//! The key that only the current nodes hold, and its file. See `docs/directory.md`.

use std::path::PathBuf;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use vireo_config::{ConfigError, load_toml, read_key_file, replace_private_file};
use vireo_protocol::directory::{KeyUpdateStep, UpdateMemberKey};
use vireo_protocol::{FederationId, SecretKey};
use vireo_replication::MemberKeys;
use vireo_transport::{Identity, PublicKey};

use crate::DirectoryConfig;

/// Returns the key with which the node of `config`, and each command, authenticates itself.
pub fn read_member_key(config: &DirectoryConfig) -> Result<SecretKey, ConfigError> {
    let store =
        MemberKeyStore::open(config.get_member_key_path(), &read_key_file(&config.key_file)?);
    Ok(store?.get_key())
}

/// One node's member key, and the keys that it accepts.
pub(crate) struct MemberKeyStore {
    path: PathBuf,
    /// Locked while the file is written.
    file: Mutex<KeyFile>,
    keys: watch::Sender<MemberKeys>,
}

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    #[serde(with = "hex")]
    secret_key: [u8; 32],
    /// More than one during a replacement. The last is the newest.
    accepted_keys: Vec<FederationId>,
    /// The version of the newest.
    version: u64,
}

impl MemberKeyStore {
    /// Without a file, the member key is the federation's.
    pub fn open(path: PathBuf, federation_key: &SecretKey) -> Result<Self, ConfigError> {
        let file = match load_toml(&path) {
            Err(ConfigError::Read { cause, .. })
                if cause.kind() == std::io::ErrorKind::NotFound =>
            {
                KeyFile::new(federation_key)
            }
            result => result?,
        };
        Ok(Self { path, keys: watch::Sender::new(file.to_keys()), file: Mutex::new(file) })
    }

    pub fn get_key(&self) -> SecretKey {
        SecretKey::from_seed(self.file.lock().secret_key)
    }

    pub fn get_version(&self) -> u64 {
        self.file.lock().version
    }

    pub fn is_accepted(&self, key: PublicKey) -> bool {
        self.keys.borrow().accepted_keys.contains(&key)
    }

    pub fn subscribe_keys(&self) -> watch::Receiver<MemberKeys> {
        self.keys.subscribe()
    }

    /// Blocks until `update` is durable. Returns false if a newer replacement has begun here.
    pub fn apply_update(&self, update: &UpdateMemberKey) -> Result<bool, ConfigError> {
        let mut stored = self.file.lock();
        let mut file = stored.clone();
        if !file.apply_update(update) {
            return Ok(false);
        }
        let text = toml::to_string(&file);
        let text = text.map_err(|error| ConfigError::new_invalid(&self.path, error.to_string()))?;
        replace_private_file(&self.path, &text)?;
        self.keys.send_replace(file.to_keys());
        *stored = file;
        Ok(true)
    }
}

impl KeyFile {
    fn new(key: &SecretKey) -> Self {
        Self { secret_key: key.to_seed(), accepted_keys: vec![key.to_id()], version: 0 }
    }

    fn to_keys(&self) -> MemberKeys {
        MemberKeys {
            identity: Identity::from_seed(&self.secret_key),
            accepted_keys: self.accepted_keys.iter().map(|key| key.0).collect(),
        }
    }

    fn apply_update(&mut self, &UpdateMemberKey { version, seed, step }: &UpdateMemberKey) -> bool {
        let key = SecretKey::from_seed(seed).to_id();
        let order = (version, Some(&key)).cmp(&(self.version, self.accepted_keys.last()));
        match step {
            KeyUpdateStep::Accept if order.is_gt() => {
                self.version = version;
                self.accepted_keys.push(key);
            }
            KeyUpdateStep::Use if order.is_eq() => self.secret_key = seed,
            KeyUpdateStep::RevokeOthers if order.is_eq() => self.accepted_keys = vec![key],
            _ => return false,
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    /// Two replacements send each step to two nodes, in any order, and stop at the first refusal.
    #[test]
    fn nodes_accept_each_other_in_every_state_of_two_concurrent_replacements() {
        let file = KeyFile::new(&SecretKey::from_seed([0; 32]));
        let (mut states, mut visited) = (vec![([file.clone(), file], [[0; 2]; 2])], HashSet::new());
        while let Some((nodes, step_counts)) = states.pop() {
            if !visited.insert((nodes.clone(), step_counts)) {
                continue;
            }
            for (client, server) in [(0, 1), (1, 0)] {
                let key = SecretKey::from_seed(nodes[client].secret_key).to_id();
                assert!(nodes[server].accepted_keys.contains(&key), "after {step_counts:?}");
            }
            if step_counts[1] == [3, 3] {
                let expected = [SecretKey::from_seed([2; 32]).to_id()];
                assert!(nodes.iter().all(|node| node.accepted_keys == expected));
            }
            for (replacement, node) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
                let (mut nodes, mut step_counts) = (nodes.clone(), step_counts);
                let (counts, number) = (&mut step_counts[replacement], replacement as u8 + 1);
                let (version, seed) = (number.into(), [number; 32]);
                if counts[node] <= counts[1 - node]
                    && let Some(&step) = KeyUpdateStep::ALL.get(counts[node])
                    && nodes[node].apply_update(&UpdateMemberKey { version, seed, step })
                {
                    counts[node] += 1;
                    states.push((nodes, step_counts));
                }
            }
        }
        assert!(visited.iter().any(|(_, step_counts)| *step_counts == [[3; 2]; 2]));
    }
}
