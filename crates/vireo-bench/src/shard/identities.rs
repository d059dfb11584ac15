//! The keys and ids behind the schedule's account, device and relay indices.

use rustc_hash::FxHashMap;
use vireo_protocol::{AccountId, Device, EncryptionKey, RelayId, SecretKey};

use crate::phases::Layout;
use crate::schedule::{AccountIndex, DeviceIndex, Schedule};

/// Derives keys on demand, so that an idle account costs no memory.
pub struct Identities {
    /// The relays by index.
    pub relays: Vec<RelayId>,
    /// The id of each recipient of this shard's messages.
    pub recipients: FxHashMap<AccountIndex, AccountId>,
    seed: [u8; 16],
}

/// The generation from which an account key is derived; no device reaches it.
const ACCOUNT_GENERATION: u32 = u32::MAX;

impl Identities {
    /// Derives the recipients' ids in advance, which keeps that work out of the load phase.
    pub fn new(layout: &Layout, schedule: &Schedule) -> Self {
        let identities = Self {
            relays: layout.relays.clone(),
            recipients: FxHashMap::default(),
            seed: layout.identity_seed,
        };
        let mut recipients = FxHashMap::default();
        for message in &schedule.outgoing {
            recipients
                .entry(message.recipient)
                .or_insert_with(|| identities.derive_account_key(message.recipient).to_id());
        }
        Self { recipients, ..identities }
    }

    /// Returns the key of `account`.
    pub fn derive_account_key(&self, account: AccountIndex) -> SecretKey {
        self.derive_device_key(account, ACCOUNT_GENERATION)
    }

    /// Returns the key of `device` after `generation` replacements.
    pub fn derive_device_key(&self, device: DeviceIndex, generation: u32) -> SecretKey {
        let mut seed = [0; 32];
        seed[..16].copy_from_slice(&self.seed);
        seed[16..24].copy_from_slice([device, generation].map(u32::to_le_bytes).as_flattened());
        SecretKey::from_seed(seed)
    }

    /// Returns the device-list entry of `device` after `generation` replacements.
    pub fn derive_device(&self, device: DeviceIndex, generation: u32) -> Device {
        let id = self.derive_device_key(device, generation).to_id();
        // Payloads are opaque, so the encryption key only has to be incompressible.
        Device { id, encryption_key: EncryptionKey(rand::random()), revoked: false }
    }
}
