//! The notices that pass membership records between devices, until each has the same.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, MessageKey, decode, encode};

use super::Groups;
use super::membership::{Change, Generation, RecordKind};
use super::records::{Genesis, MAX_RECORD_BYTES, SignedRecord, compute_record_id, is_authentic};
pub(crate) use super::state::GroupState;
use super::state::Merge;
use crate::copies::list_other_devices;
use crate::payload::group::{GroupLabel, RecordId, RecordSummary};
use crate::profile::device_lists::load_device_list;
use crate::profile::groups::{GroupStatus, GroupSummary, Member};
use crate::profile::outbox::{GroupJob, Job, queue_job};
use crate::profile::sql::Statements;
use crate::repair::Repairs;
use crate::{EntryKind, GroupChange, GroupChangeKind, GroupId, Result};

/// The plaintext of a notice. Its envelope authenticates the sender.
#[derive(Serialize, Deserialize)]
enum GroupNotice {
    Records {
        genesis: Genesis,
        records: Vec<SignedRecord>,
        /// The sender's, if the receiver should have the same afterwards.
        summary: Option<RecordSummary>,
        /// Counts only from the receiver's own account.
        accepted_generation: Generation,
    },
    /// Asks for all other records.
    Request { known_ids: Vec<RecordId>, summary: RecordSummary },
    /// To an admin: the sender does not encrypt for these members, whose removal has become void.
    Dispute { removals: Vec<Change> },
    /// To a new member: the sending device's last message that omits it.
    Omission { key: MessageKey },
}

/// Whether a message to a group is shown.
pub(crate) enum Admission {
    Granted,
    /// A record that this device lacks may make both accounts members.
    Undecided,
    SenderIsNoMember,
    ReceiverIsNoMember,
}

impl Groups<'_> {
    /// Decides on a message from `sender`, and starts an exchange if its records differ.
    pub fn admit_message(self, sender: AccountId, label: &GroupLabel) -> Result<Admission> {
        let group = label.group;
        let Some(summary) = GroupSummary::load(self.database, group)? else {
            return self
                .request_records(group, sender, None, label.records)
                .map(|()| Admission::Undecided);
        };
        let is_agreed = summary.records == label.records;
        let (admission, removed) = match Member::load(self.database, group, sender)? {
            _ if summary.status == GroupStatus::Removed => {
                let is_final = is_agreed || label.max_generation <= summary.own_generation;
                (Admission::ReceiverIsNoMember, is_final.then_some(self.own.account))
            }
            Some(member) if member.is_member => {
                return self
                    .compare_records(group, sender, &summary, label.records)
                    .map(|()| Admission::Granted);
            }
            member => {
                let is_final = is_agreed
                    || member.is_some_and(|member| member.generation >= label.sender_generation);
                (Admission::SenderIsNoMember, is_final.then_some(sender))
            }
        };
        let Some(removed) = removed else {
            self.request_records(group, sender, Some(summary.records), label.records)?;
            return Ok(Admission::Undecided);
        };
        if !is_agreed
            && self.start_exchange(group, sender, summary.records, label.records)?
            && let Some(state) = GroupState::load(self.database, group)?
        {
            self.queue_records(&state, sender, state.list_proof(removed))?;
        }
        Ok(admission)
    }

    /// Handles the `plaintext` of a notice from `sender`. The inner error says why it is refused.
    ///
    /// A scan ahead of the history only answers requests: a removal must not precede the earlier messages.
    pub fn handle_notice(
        self,
        sender: AccountId,
        plaintext: &[u8],
        reading: Reading,
    ) -> Result<Result<EntryKind, String>> {
        let Ok((group, notice)) = decode::<(GroupId, GroupNotice)>(plaintext) else {
            return Ok(Ok(EntryKind::Control));
        };
        let is_request = matches!(notice, GroupNotice::Request { .. });
        if reading == if is_request { Reading::HistoryAfterScan } else { Reading::Scan } {
            return Ok(Ok(EntryKind::Control));
        }
        let state = GroupState::load(self.database, group)?;
        let is_member =
            Member::load(self.database, group, sender)?.is_some_and(|member| member.is_member);
        match (notice, state) {
            (GroupNotice::Records { genesis, records, summary, accepted_generation }, state) => {
                if genesis.compute_id() != group || genesis.validate().is_err() {
                    return Ok(Err(format!("its description of {group} is forged")));
                }
                let is_known = state.is_some();
                let mut state = state.unwrap_or_else(|| GroupState::new(genesis));
                if sender == self.own.account {
                    state.accepted_generation = state.accepted_generation.max(accepted_generation);
                }
                return self.receive_records(state, is_known, sender, records, summary);
            }
            (GroupNotice::Request { known_ids, summary }, Some(state)) => {
                self.answer_request(&state, sender, known_ids.into_iter().collect(), summary)?;
            }
            (GroupNotice::Dispute { removals }, Some(state)) if is_member => {
                return self.receive_dispute(state, sender, removals).map(Ok);
            }
            (GroupNotice::Omission { key }, _) if is_member => {
                return Ok(Ok(EntryKind::GroupMessagesMissing { group, sender, key }));
            }
            _ => {}
        }
        Ok(Ok(EntryKind::Control))
    }

    /// Returns the plaintext of `job` for `recipient`; `None` if it may no longer get one. `states` is a cache.
    pub fn encode_job(
        self,
        states: &mut HashMap<GroupId, Option<GroupState>>,
        recipient: AccountId,
        group: GroupId,
        job: &GroupJob,
    ) -> Result<Option<Vec<u8>>> {
        if let Entry::Vacant(entry) = states.entry(group) {
            entry.insert(GroupState::load(self.database, group)?);
        }
        let Some(state) = &states[&group] else {
            let request =
                GroupNotice::Request { known_ids: Vec::new(), summary: RecordSummary::default() };
            return Ok(matches!(job, GroupJob::Request).then(|| encode(&(group, request))));
        };
        let is_member = recipient == self.own.account
            || Member::load(self.database, group, recipient)?
                .is_some_and(|member| member.is_member);
        let proof = (!is_member).then(|| state.list_proof(recipient));
        let is_permitted = |id: &&RecordId| proof.as_ref().is_none_or(|proof| proof.contains(id));
        let notice = match job {
            GroupJob::Records { ids, summary, .. } => GroupNotice::Records {
                genesis: state.genesis.clone(),
                records: ids
                    .iter()
                    .filter(is_permitted)
                    .filter_map(|id| state.records.get(id))
                    .cloned()
                    .collect(),
                summary: summary.filter(|_| is_member),
                accepted_generation: if recipient == self.own.account {
                    state.accepted_generation
                } else {
                    0
                },
            },
            GroupJob::Request => GroupNotice::Request {
                known_ids: state
                    .records
                    .keys()
                    .filter(is_permitted)
                    .take(MAX_REQUEST_IDS)
                    .copied()
                    .collect(),
                summary: state.summarize_records(),
            },
            GroupJob::Dispute => GroupNotice::Dispute {
                removals: state.membership.list_disputed_removals(&state.membership.compute_view()),
            },
            GroupJob::Omission(key) => GroupNotice::Omission { key: *key },
        };
        // An account that was never named learns nothing, not even the group's name.
        let is_named = proof.is_none_or(|proof| !proof.is_empty());
        Ok((is_named || matches!(job, GroupJob::Request)).then(|| encode(&(group, notice))))
    }

    /// Tells `account` that this device's message with `key` has omitted it.
    pub fn queue_omission(
        self,
        state: &GroupState,
        account: AccountId,
        key: MessageKey,
    ) -> Result<()> {
        // The notice may overtake the invitation.
        let ids = BTreeSet::from_iter(
            [account, self.own.account].into_iter().flat_map(|id| state.list_proof(id)),
        );
        self.queue_records(state, account, ids.into_iter().collect())?;
        self.queue_group_job(state.id, account, GroupJob::Omission(key))
    }

    pub(super) fn queue_records(
        self,
        state: &GroupState,
        account: AccountId,
        ids: Vec<RecordId>,
    ) -> Result<()> {
        self.queue_summarized_records(state, account, ids, None, false)
    }

    /// Queues the records `ids` in as few envelopes as hold them. The last has `summary`.
    pub(super) fn queue_summarized_records(
        self,
        state: &GroupState,
        account: AccountId,
        ids: Vec<RecordId>,
        summary: Option<RecordSummary>,
        is_invitation: bool,
    ) -> Result<()> {
        let mut records =
            Vec::from_iter(ids.iter().filter_map(|id| state.records.get_key_value(id)));
        let lengths = HashMap::<_, _>::from_iter(
            records.iter().map(|(id, signed)| (**id, encode(signed).len())),
        );
        if lengths.values().sum::<usize>() > MAX_RECORD_BYTES {
            // A receiver keeps a group only once it is named, and a record only after its grant.
            let proof = BTreeSet::from_iter(state.list_proof(account));
            records.sort_by_key(|(id, signed)| {
                let kind = &signed.record.record.kind;
                (
                    !proof.contains(*id),
                    !matches!(kind, RecordKind::Roles(_)),
                    *kind == RecordKind::Departure,
                )
            });
        }
        let (mut ids, mut free_bytes) = (Vec::new(), MAX_RECORD_BYTES);
        for (id, _) in records {
            if lengths[id] > free_bytes {
                let job = GroupJob::Records {
                    ids: std::mem::take(&mut ids),
                    summary: None,
                    is_invitation,
                };
                self.queue_group_job(state.id, account, job)?;
                free_bytes = MAX_RECORD_BYTES;
            }
            free_bytes = free_bytes.saturating_sub(lengths[id]);
            ids.push(*id);
        }
        self.queue_group_job(state.id, account, GroupJob::Records { ids, summary, is_invitation })
    }

    fn receive_records(
        self,
        mut state: GroupState,
        is_known: bool,
        sender: AccountId,
        mut records: Vec<SignedRecord>,
        peer_summary: Option<RecordSummary>,
    ) -> Result<Result<EntryKind, String>> {
        let (group, own) = (state.id, self.own.account);
        records.retain(|signed| {
            !state.records.contains_key(&compute_record_id(group, &signed.record.record))
        });
        if !records.iter().all(|signed| is_authentic(self.own.federation, group, signed)) {
            return Ok(Err(format!("it has a forged change of {group}")));
        }
        let own_changes = records
            .iter()
            .map(|signed| &signed.record.record)
            .filter(|record| record.signer == sender);
        let own_changes = Vec::from_iter(own_changes.cloned());
        let merge = state.merge_records(records, self.now);
        let view = state.membership.compute_view();
        if !is_known {
            if !state.membership.is_member(&view, own) {
                // A change for a member that has lost the group, or has yet to get its invitation.
                if let Some(summary) = peer_summary {
                    self.request_records(group, sender, None, summary)?;
                }
                // A removal can overtake the older records with which a new device gets the group.
                if view.members.contains_key(&own)
                    && (state.accepted_generation > 0 || self.reserve_invitation()?)
                {
                    state.unreported.clear();
                    self.store_state(&state)?;
                }
                return Ok(Ok(EntryKind::Control));
            } else if state.get_status(&view, own) == GroupStatus::Invited
                && !self.reserve_invitation()?
            {
                return Ok(Err(format!(
                    "it invites to {group}, and {MAX_INVITATIONS} invitations are unanswered"
                )));
            }
        }
        self.publish_required_records(&mut state, &merge)?;
        self.report_merge(&mut state, &merge)?;
        // No later message tells a device that the sender's list lacks, and this one may have sent it older records.
        if merge.removed.contains(&own)
            && !list_other_devices(self.database, own, self.own.device)?.is_empty()
        {
            self.queue_records(&state, own, state.list_proof(own))?;
        }
        // An account that was added concurrently with this admin's changes has got none of them.
        let summary = state.summarize_records();
        if is_known && peer_summary != Some(summary) && state.membership.is_admin(&view, own) {
            for &account in merge.added.iter().take(super::MAX_GROUP_MEMBERS) {
                if account != own && self.use_quota(account, 0)? {
                    self.queue_summarized_records(
                        &state,
                        account,
                        Vec::new(),
                        Some(summary),
                        false,
                    )?;
                }
            }
        }
        let entry = state.take_entry(own);
        self.store_state(&state)?;
        if let (Some(peer_summary), Some(summary)) =
            (peer_summary, GroupSummary::load(self.database, group)?)
            && summary.status != GroupStatus::Removed
            && state.membership.is_member(&view, sender)
        {
            self.compare_records(group, sender, &summary, peer_summary)?;
        }
        let is_unauthorized = |record: &_| !state.membership.has_record(record);
        if entry == EntryKind::Control
            && !state.membership.is_admin(&view, sender)
            && own_changes
                .iter()
                .filter(|record| record.kind != RecordKind::Departure)
                .any(is_unauthorized)
        {
            return Ok(Err(format!(
                "it changes the members of {group}, and its sender is no admin"
            )));
        }
        Ok(Ok(entry))
    }

    /// Tells new members which messages have omitted them, and the admins which removals are disputed.
    fn report_merge(self, state: &mut GroupState, merge: &Merge) -> Result<()> {
        let (own, view) = (self.own.account, state.membership.compute_view());
        let sql =
            "SELECT key FROM sent WHERE recipient = ? AND device IS NULL ORDER BY key DESC LIMIT 1";
        if let Some(key) =
            self.database.query_value::<MessageKey>(sql, [state.id.to_address().0])?
        {
            for &account in
                merge.added.iter().filter(|account| **account != own).take(super::MAX_GROUP_MEMBERS)
            {
                let addition = view.members.get(&account).and_then(|last| state.find_record(*last));
                if addition.is_some_and(|signed| signed.signed_at < key.timestamp())
                    && self.use_quota(account, 0)?
                {
                    self.queue_omission(state, account, key)?;
                }
            }
        }
        let mut disputed = state.membership.list_disputed_removals(&view);
        disputed.retain(|removal| removal.account != own);
        if merge.has_new_dispute && !disputed.is_empty() {
            let kind = GroupChangeKind::Disputed;
            state.unreported.extend(disputed.iter().map(|removal| GroupChange {
                author: own,
                account: removal.account,
                kind,
            }));
            for admin in state.list_members(&view) {
                if admin != own
                    && state.membership.is_admin(&view, admin)
                    && self.use_quota(admin, 0)?
                {
                    self.queue_group_job(state.id, admin, GroupJob::Dispute)?;
                }
            }
        }
        Ok(())
    }

    fn receive_dispute(
        self,
        mut state: GroupState,
        sender: AccountId,
        removals: Vec<Change>,
    ) -> Result<EntryKind> {
        let view = state.membership.compute_view();
        for Change { account, generation, .. } in removals {
            if view
                .members
                .get(&account)
                .is_some_and(|last| !last.is_removal && last.generation <= generation)
                && generation < self.now.0 / 1000
                && state.reported_removals.get(&account) < Some(&generation)
            {
                state.reported_removals.insert(account, generation);
                state.unreported.push(GroupChange {
                    author: sender,
                    account,
                    kind: GroupChangeKind::Disputed,
                });
            }
        }
        let entry = state.take_entry(self.own.account);
        self.store_state(&state).map(|()| entry)
    }

    fn answer_request(
        self,
        state: &GroupState,
        account: AccountId,
        known_ids: BTreeSet<RecordId>,
        peer_summary: RecordSummary,
    ) -> Result<()> {
        let is_member = state.membership.is_member(&state.membership.compute_view(), account);
        let mut ids = if is_member {
            state.records.keys().copied().collect()
        } else {
            state.list_proof(account)
        };
        ids.retain(|id| !known_ids.contains(id));
        let byte_count = ids.iter().map(|id| encode(&state.records[id]).len()).sum();
        let lacks_records = known_ids.iter().any(|id| !state.records.contains_key(id));
        // The digest confirms the member's records.
        let summary = (is_member && !lacks_records).then(|| state.summarize_records());
        if (!ids.is_empty() || summary.is_some()) && self.use_quota(account, byte_count)? {
            self.queue_summarized_records(state, account, ids, summary, false)?;
        }
        if lacks_records {
            self.request_records(state.id, account, Some(state.summarize_records()), peer_summary)?;
        }
        Ok(())
    }

    /// Starts an exchange with the member `account` if its records differ.
    fn compare_records(
        self,
        group: GroupId,
        account: AccountId,
        summary: &GroupSummary,
        peer: RecordSummary,
    ) -> Result<()> {
        // A sender with fewer records usually has the change in transit, and needs no answer from every member.
        let is_left_to_others = peer.record_count < summary.records.record_count
            && !summary.is_admin
            && rand::random_range(0..summary.member_count) >= EXPECTED_ANSWER_COUNT;
        if peer == summary.records {
            return self.record_confirmation(group, account, summary);
        } else if is_left_to_others {
            return Ok(());
        }
        self.request_records(group, account, Some(summary.records), peer)
    }

    /// `own` is `None` if this device does not have the group.
    pub fn request_records(
        self,
        group: GroupId,
        account: AccountId,
        own: Option<RecordSummary>,
        peer: RecordSummary,
    ) -> Result<()> {
        if self.start_exchange(group, account, own.unwrap_or_default(), peer)? {
            self.queue_group_job(group, account, GroupJob::Request)?;
        }
        Ok(())
    }

    /// Returns whether this device may answer this difference to `account`: once in a while, within the quota.
    fn start_exchange(
        self,
        group: GroupId,
        account: AccountId,
        own: RecordSummary,
        peer: RecordSummary,
    ) -> Result<bool> {
        // A new device cannot decrypt the earlier notices, and a recovery may lose them. Both change a list.
        let load_list = |account| load_device_list(self.database, account);
        let versions = [load_list(self.own.account)?, load_list(account)?]
            .map(|list| list.map(|list| list.version));
        let digests = encode(&(own.digest, peer.digest, versions));
        let sql = "SELECT 1 FROM group_exchanges WHERE group_id = ? AND account = ? AND digests = ? AND started_at > ?";
        let recent = (group.0, account.0, &digests, (self.now - EXCHANGE_INTERVAL).0);
        let byte_count = own.record_count as usize * size_of::<RecordId>();
        if self.database.prepare_cached(sql)?.exists(recent)?
            || !self.use_quota(account, byte_count)?
        {
            return Ok(false);
        }
        let sql = "REPLACE INTO group_exchanges VALUES (?, ?, ?, ?)";
        self.database.execute_cached(sql, (group.0, account.0, digests, self.now.0)).map(|_| true)
    }

    /// Deletes a declined or withdrawn invitation if the profile has too many. Returns whether another fits.
    fn reserve_invitation(self) -> Result<bool> {
        let ids = self.database.query_rows("SELECT id FROM groups WHERE NOT is_accepted", [])?;
        if ids.len() < MAX_INVITATIONS {
            return Ok(true);
        }
        for group in ids.into_iter().map(|(id,)| GroupId(id)) {
            if GroupSummary::load(self.database, group)?
                .is_some_and(|summary| summary.status == GroupStatus::Removed)
            {
                return self.delete_state(group).map(|()| true);
            }
        }
        Ok(false)
    }

    /// Charges an answer to the quota of repairs, unless that is exhausted.
    fn use_quota(self, account: AccountId, byte_count: usize) -> Result<bool> {
        let repairs = Repairs { database: self.database, own: self.own, now: self.now };
        Ok(repairs.has_quota(account)?
            && repairs.charge_quota(account, byte_count).map(|()| true)?)
    }

    pub(super) fn queue_group_job(
        self,
        group: GroupId,
        account: AccountId,
        job: GroupJob,
    ) -> Result<()> {
        queue_job(self.database, account, &Job::Group(group, job), &[]).map(drop)
    }
}

/// Which pass over the timeline has found a notice.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reading {
    Scan,
    HistoryAfterScan,
    History,
}

/// How many members, besides the admins, answer a sender that seems to lack a change.
const EXPECTED_ANSWER_COUNT: usize = 8;
/// An exchange is repeated after this time, because one of its notices may be lost.
const EXCHANGE_INTERVAL: Duration = Duration::from_secs(60);
/// 128 KiB. The answer to a longer list repeats some records.
const MAX_REQUEST_IDS: usize = 8192;
/// Anyone can invite an account.
const MAX_INVITATIONS: usize = 1024;
