//! Gives the current nodes a new member key, so that a removed node's is useless.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use vireo_directory_client::{ClientOptions, DirectoryClient};
use vireo_directory_core::Caller;
use vireo_protocol::directory::{KeyUpdateStep, ReplaceMemberKey, UpdateMemberKey};
use vireo_protocol::{ApiError, ErrorCode, FederationInfo, SecretKey, Timestamp};

use crate::service::{Service, create_unavailable_error};

impl Service {
    /// Each step is durable on all nodes before the next begins, so an interruption separates none.
    pub async fn replace_member_key(
        &self,
        caller: Caller,
        ReplaceMemberKey { removed_address }: ReplaceMemberKey,
    ) -> Result<Vec<String>, ApiError> {
        self.authorize_administrator(caller)?;
        self.confirm_leadership().await?;
        let members = self.list_members()?;
        if removed_address.is_some_and(|address| members.contains_key(&address))
            || !members.contains_key(&self.config.address)
        {
            return Err(create_unavailable_error("the removed node still is a member or leads"));
        }
        self.run_audited(caller, "replace-key", String::new(), |_| Ok(())).await?;
        let federation = FederationInfo {
            id: self.key.to_id(),
            delivery_window_ms: self.config.delivery_window_ms(),
            directory_addresses: members.keys().cloned().collect(),
        };
        let (key, source_address) = (self.member_keys.get_key(), self.config.source_address);
        let options = ClientOptions { key, source_address, timeout: NODE_TIMEOUT };
        let client = DirectoryClient::new(federation, options);
        // The time outranks an interrupted replacement that has not reached this node.
        let version = (self.member_keys.get_version() + 1).max(Timestamp::now().0);
        let seed = SecretKey::generate().to_seed();
        let send_step = async |address: &String, step| {
            let update = UpdateMemberKey { version, seed, step };
            let result = match *address == self.config.address {
                true => self.apply_key_update(update).await.map_err(|error| error.detail),
                false => client.update_member_key(address, update).await.map_err(|e| e.to_string()),
            };
            result.map_err(|cause| create_refusal(format!("{address}: {cause}")))
        };

        let mut calls = Vec::new();
        for address in members.keys() {
            calls.push(send_step(address, KeyUpdateStep::Accept));
        }
        let (mut skipped_addresses, mut last_error) = (Vec::new(), None);
        for (address, result) in members.keys().zip(join_all(calls).await) {
            if let Err(error) = result {
                skipped_addresses.push(address.clone());
                last_error = Some(error);
            }
        }
        let voter_count = members.values().filter(|&&is_voter| is_voter).count();
        let skipped_count = skipped_addresses.iter().filter(|&address| members[address]).count();
        if let Some(error) = last_error
            && (2 * skipped_count >= voter_count
                || skipped_addresses.contains(&self.config.address))
        {
            return Err(error);
        }
        for &step in &KeyUpdateStep::ALL[1..] {
            let mut calls = Vec::new();
            for address in members.keys().filter(|address| !skipped_addresses.contains(address)) {
                calls.push(send_step(address, step));
            }
            try_join_all(calls).await?;
        }
        if self.list_members()?.keys().any(|address| !members.contains_key(address)) {
            return Err(create_refusal("a node has joined with the earlier key".to_owned()));
        }
        Ok(skipped_addresses)
    }

    pub async fn update_member_key(
        &self,
        caller: Caller,
        update: UpdateMemberKey,
    ) -> Result<(), ApiError> {
        self.authorize_administrator(caller)?;
        self.apply_key_update(update).await
    }

    async fn apply_key_update(&self, update: UpdateMemberKey) -> Result<(), ApiError> {
        let store = self.member_keys.clone();
        let result = tokio::task::spawn_blocking(move || store.apply_update(&update)).await;
        match result.map_err(create_unavailable_error)? {
            Ok(true) => Ok(()),
            Ok(false) => Err(create_refusal("a newer replacement has begun".to_owned())),
            Err(error) => Err(create_refusal(error.to_string())),
        }
    }

    /// Returns the address of each member, and whether it is a voter.
    fn list_members(&self) -> Result<BTreeMap<String, bool>, ApiError> {
        let mut members = BTreeMap::new();
        for member in self.get_status()?.members {
            *members.entry(member.address).or_default() |= member.is_voter;
        }
        Ok(members)
    }
}

/// The client does not repeat a request after this error.
fn create_refusal(detail: String) -> ApiError {
    ApiError::new(ErrorCode::InvalidRequest, detail)
}

/// Half of the command's timeout.
const NODE_TIMEOUT: Duration = Duration::from_secs(5);
