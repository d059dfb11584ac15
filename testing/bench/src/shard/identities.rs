//! The keys and ids behind the schedule's account, device and relay indices.

use anyhow::Result;
use rustc_hash::{FxHashMap, FxHashSet};
use vireo_protocol::{AccountId, Device, EncryptionKey, RelayId, SecretKey};

use crate::exchange::Exchange;
use crate::phases::Layout;
use crate::schedule::{AccountIndex, DeviceIndex, Schedule};

/// Derives keys on demand, so that an idle account costs only its id.
pub struct Identities {
    /// The relays by index.
    pub relays: Vec<RelayId>,
    /// The ids of this shard's accounts and of their recipients.
    account_ids: FxHashMap<AccountIndex, AccountId>,
    seed: [u8; 16],
}

/// The generation from which an account key is derived; no device reaches it.
const ACCOUNT_GENERATION: u32 = u32::MAX;

impl Identities {
    /// Derives the ids of this shard's accounts, and gets those of its recipients from their shards.
    pub async fn exchange_ids(
        layout: &Layout,
        schedule: &Schedule,
        exchange: &mut Exchange,
    ) -> Result<Self> {
        let mut identities = Self {
            relays: layout.relays.clone(),
            account_ids: FxHashMap::default(),
            seed: layout.identity_seed,
        };
        let derive_id = |account| (account, identities.derive_account_key(account).to_id());
        identities.account_ids = schedule.get_own_accounts().map(derive_id).collect();

        let recipients =
            FxHashSet::from_iter(schedule.outgoing.iter().map(|message| message.recipient));
        let mut by_owner = vec![Vec::new(); schedule.shard.count];
        for recipient in recipients {
            by_owner[schedule.shard.get_owner(recipient)].push(recipient);
        }
        let get_ids = |accounts: Vec<AccountIndex>| {
            Vec::from_iter(accounts.into_iter().map(|account| identities.get_account_id(account)))
        };
        let requests = exchange.exchange_values(by_owner.clone()).await?;
        let ids = exchange.exchange_values(requests.into_iter().map(get_ids).collect()).await?;
        identities.account_ids.extend(by_owner.concat().into_iter().zip(ids.concat()));
        Ok(identities)
    }

    /// Returns the id of `account`, which this shard drives or sends to.
    pub fn get_account_id(&self, account: AccountIndex) -> AccountId {
        self.account_ids[&account]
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
