//! Linking a device: the new device shows a code, and a device with the account key approves it.

use vireo_protocol::{
    AccountId, AccountInfo, ApiError, Cursor, ErrorCode, Event, Message, RouteRank, TimelineEntry,
    decode,
};

use super::IncompleteProfile;
use crate::approvals::code::CODE_LIFETIME;
use crate::approvals::state::{load_link_state, open_inherited_state};
use crate::approvals::{APPROVAL_TIMEOUT, ApprovalRecord, ApprovalRecords, PendingApprovals};
use crate::discovery::{discover_federation, report_retries};
use crate::entry::START_CURSOR;
use crate::maintenance::devices::add_device;
use crate::pages::PageReader;
use crate::pages::positions::Item;
use crate::payload::{Payload, Purpose};
use crate::peer::Recipient;
use crate::platform::time::{Instant, timeout_at};
use crate::profile::device_lists::{load_own_device_list, store_device_list};
use crate::profile::history::{load_cursor, store_cursor};
use crate::profile::properties::{Location, Property};
use crate::repair::Repairs;
use crate::session::{DeviceConfig, DeviceSession, Federation, Push};
use crate::{
    Client, ClientOptions, DeviceId, Error, LinkCode, MessageStatus, ProgressCallback, Result,
};

/// A new device that waits for [`Client::approve_link`].
pub struct LinkRequest {
    code: LinkCode,
    profile: IncompleteProfile,
    federation: Federation,
    session: DeviceSession,
    /// `APPROVAL_TIMEOUT` after the expiry of `code`.
    deadline: Instant,
}

impl Client {
    /// Creates a profile in `options.directory` for a new device of `account`. `relay_url` is any relay of
    /// the account's federation.
    pub async fn request_link(
        options: impl Into<ClientOptions>,
        relay_url: &str,
        account: AccountId,
        on_progress: ProgressCallback<'_>,
    ) -> Result<LinkRequest> {
        let url = relay_url.parse()?;
        let profile = IncompleteProfile::create(options.into(), Some(account), None).await?;
        let (federation, relay) = discover_federation(&url, &profile.options, on_progress).await?;
        let now = federation
            .options()
            .retry_request(|| federation.fetch_relay_time(relay), report_retries(on_progress))
            .await?;
        let identity = profile.identity.clone();
        let config = DeviceConfig::new(account, identity.to_device_key(), relay, 0);
        let code = profile
            .profile
            .write(move |database| LinkCode::create(database, &identity, now))
            .await?;
        Ok(LinkRequest {
            code,
            profile,
            session: DeviceSession::start(&federation, config),
            federation,
            deadline: Instant::now() + CODE_LIFETIME + APPROVAL_TIMEOUT,
        })
    }

    /// Adds the device that shows `code` to the account, and sends it the keys that it needs.
    ///
    /// With `share_account_key` it can also move the account and link or revoke devices, and
    /// revoking it does not take that power away. If the call is interrupted after the home has listed
    /// the device, any process that uses the profile finishes the link.
    ///
    /// A device opens only its first approval. So a repeated call fails if `share_account_key` differs
    /// from that one's, or if it is set and the device may have been approved from another profile.
    pub async fn approve_link(&self, code: &LinkCode, share_account_key: bool) -> Result<DeviceId> {
        let approve = async {
            // A recovery discards the envelopes that were sealed before it.
            let has_account_key = loop {
                let record = self.queue_approval(code, share_account_key).await?;
                if let Some(id) = record.last_row_id
                    && self.wait_for_row(id).await?.status != MessageStatus::Unknown
                {
                    break record.has_account_key;
                }
            };
            self.context.update_addresses(|_| Ok(())).await?;
            // The new device cannot decrypt the record that the directory has.
            self.context.record_settings().await?;
            let detail = match (has_account_key, share_account_key) {
                (Some(false), true) => {
                    "did not share the account key; to share it, revoke the device and link a new profile"
                }
                (None, true) => {
                    "may be from another profile and lack the account key; if the device cannot export the key, revoke it and link a new profile"
                }
                (Some(true), false) => "has shared the account key; that cannot be undone",
                _ => return Ok(code.device.id),
            };
            let device = code.device.id;
            Err(Error::InvalidArgument(format!(
                "{device} is linked, but its first approval {detail}"
            )))
        };
        tokio::select! {
            biased;
            result = approve => result,
            error = self.context.session.wait_for_login_refusal() => Err(error),
        }
    }

    async fn queue_approval(
        &self,
        code: &LinkCode,
        share_account_key: bool,
    ) -> Result<ApprovalRecord> {
        let context = &self.context;
        let account_key = context.get_account_key()?;
        let now = context.session.wait_for_relay_time().await?;
        code.validate(context.account, now)?;
        let info = context.fetch_account().await?;
        if info.closed {
            let detail = format!(
                "{} has been closed, and cannot send a new device its keys",
                context.account
            );
            return Err(ApiError::new(ErrorCode::AccountClosed, detail).into());
        }
        // The approval advances this flow's key, which the outbox's check for a restore must read first.
        self.wait_until_sealed(context.account).await?;
        let device = code.device.id;
        let is_foreign = self.may_have_foreign_approval(&info, device).await?;
        let (pending, is_listed) = (code.clone(), info.devices.record.is_active(device));
        let account_seed = account_key.to_seed();
        // Another process may seal the approval, so the mark is stored with it.
        let store = move |database: &_| {
            let has_shared = is_foreign
                && ApprovalRecords::mark_foreign_approval(database, &pending)?
                && !share_account_key;
            let account_seed = (share_account_key || has_shared).then_some(account_seed);
            let state = load_link_state(database, account_seed, now)?;
            PendingApprovals::add_approval(database, pending, state, is_listed).map(|()| has_shared)
        };
        let has_shared = context.profile.write(store).await?;
        let devices =
            add_device(&context.federation, &context.session, account_key, code.device).await?;
        let sender = loop {
            context.session.wait_for_login().await?;
            if let Some(sender) = context.get_sender() {
                break sender;
            }
        };
        let seal = context.profile.write(move |database| {
            store_device_list(database, &devices)?;
            let mut record = PendingApprovals::seal_approval(database, &sender, device)?;
            record.has_account_key = has_shared.then_some(true).or(record.has_account_key);
            Ok(record)
        });
        seal.await
    }

    /// Returns whether another device may have approved `device` since a recovery discarded this profile's approval.
    async fn may_have_foreign_approval(
        &self,
        info: &AccountInfo,
        device: DeviceId,
    ) -> Result<bool> {
        let (own, incarnation) = (self.context.to_recipient(), info.route.incarnation);
        let records = self.context.profile.read(ApprovalRecords::load).await?.unwrap_or_default();
        let has_third_device =
            info.devices.devices.iter().any(|listed| ![own.device, device].contains(&listed.id));
        if !(has_third_device && records.is_discarded(device, incarnation)) {
            return Ok(false);
        }
        let is_foreign_approval = |item: &Item| match item {
            Item::Dropped { .. } => true,
            Item::Entry(TimelineEntry { event: Event::Message(envelope), .. }, _) => {
                let Message { flow, ciphertext, .. } = &envelope.message;
                let purpose = decode::<Payload>(ciphertext).map(|payload| payload.purpose);
                flow.sender == own.account
                    && flow.device != own.device
                    && matches!(purpose, Ok(Purpose::DeviceLink { device: linked, .. }) if linked == device)
            }
            Item::Entry(..) => false,
        };
        let (mut pages, mut cursor) =
            (PageReader::new(&self.context), Cursor { incarnation, position: 0 });
        while let Some(items) = pages.read_page(&mut cursor).await? {
            if items.iter().any(is_foreign_approval) {
                return Ok(true);
            }
        }
        // An incarnation in between may have had one.
        Ok(incarnation > 2)
    }
}

impl LinkRequest {
    /// Returns the code to give to [`Client::approve_link`].
    pub fn code(&self) -> &LinkCode {
        &self.code
    }

    /// Waits until the code has been approved, and returns the new device's client. Fails 5 minutes after
    /// the code has expired.
    pub async fn wait_for_approval(mut self) -> Result<Client> {
        let (first_cursor, parts) = self.receive_parts().await?;
        let now = self.session.wait_for_relay_time().await?;
        let mut identity = self.profile.identity.clone();
        let recipient = Recipient {
            federation: self.federation.id(),
            account: identity.account,
            device: self.code.device.id,
        };
        let location = Location::new(
            &self.federation,
            self.session.state().borrow().home,
            RouteRank::default(),
        );
        let stored_location = location.clone();
        // The parts can be decrypted once, so the same transaction completes the profile.
        let open = self.profile.profile.write(move |database| {
            identity.account_seed = open_inherited_state(database, recipient, &parts, now)?;
            // The home hides the entries that were read between the saving of the state and the listing.
            let start =
                Cursor { position: first_cursor.position.saturating_sub(1), ..first_cursor };
            let inherited = load_cursor(database)?;
            if inherited.incarnation == start.incarnation && inherited < start {
                store_cursor(database, start)?;
                Repairs { database, own: recipient, now }.handle_timeline_gap()?;
            }
            identity.store(database)?;
            stored_location.store(database)?;
            Ok((load_own_device_list(database, identity.account)?, identity))
        });
        let devices;
        (devices, self.profile.identity) = open.await?;
        drop(self.session);
        self.profile.complete(location, devices).await
    }

    /// Searches the timeline for a complete set of parts from this account to this device. Also
    /// returns the cursor of the first entry that this device can read.
    async fn receive_parts(&self) -> Result<(Cursor, Vec<Message>)> {
        let mut pushes = self.session.subscribe(START_CURSOR, MAX_QUEUED_ENTRIES);
        let (mut parts, mut deadline) = (Vec::new(), self.deadline);
        let mut first_cursor = None;
        // A download that began in time may end after the deadline.
        let mut is_progressing = true;
        loop {
            if is_progressing || !parts.is_empty() {
                deadline = deadline.max(Instant::now() + APPROVAL_TIMEOUT);
            }
            let push = timeout_at(deadline, pushes.recv()).await.map_err(|_| {
                let detail =
                    "the link code has expired without a complete approval; request a new one";
                Error::InvalidArgument(detail.to_owned())
            })?;
            let push = push.ok_or(Error::Closed)?;
            is_progressing = matches!(&push, Push::Entry(entry) if entry.appended_at <= self.code.expires_at + APPROVAL_TIMEOUT);
            let Push::Entry(entry) = push else { continue };
            let cursor = Cursor { incarnation: entry.incarnation, position: entry.position };
            let first_cursor = *first_cursor.get_or_insert(cursor);
            if let Event::Message(envelope) = entry.event
                && envelope.message.flow.sender == self.profile.identity.account
                && let Ok(Payload { purpose, .. }) = decode(&envelope.message.ciphertext)
                && let Purpose::DeviceLink { device, part_index, part_count } = purpose
                && device == self.code.device.id
            {
                parts.truncate(part_index);
                parts.push(self.federation.verify_record(envelope)?.message);
                if parts.len() == part_count {
                    return Ok((first_cursor, parts));
                }
            }
        }
    }
}

const MAX_QUEUED_ENTRIES: usize = 64;

#[cfg(test)]
mod tests {
    use vireo_protocol::{FederationId, FederationInfo, RelayId, Timestamp};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn wait_for_an_approval_ends_after_the_deadline() {
        let (directory, account) = (tempfile::tempdir().unwrap(), AccountId([1; 32]));
        let profile =
            IncompleteProfile::create(directory.path().into(), Some(account), None).await.unwrap();
        let identity = profile.identity.clone();
        let info = FederationInfo {
            id: FederationId([2; 32]),
            delivery_window_ms: 1,
            directory_addresses: Vec::new(),
        };
        let federation = Federation::new(info, profile.options.clone());
        let config = DeviceConfig::new(account, identity.to_device_key(), RelayId([3; 32]), 0);
        let session = DeviceSession::start(&federation, config);
        let create_code = move |database: &_| LinkCode::create(database, &identity, Timestamp(0));
        let code = profile.profile.write(create_code).await.unwrap();
        let deadline = Instant::now() + CODE_LIFETIME;
        let request = LinkRequest { code, profile, federation, session, deadline };
        let result = timeout_at(deadline + CODE_LIFETIME, request.receive_parts()).await.unwrap();
        assert!(result.unwrap_err().to_string().contains("expired") && Instant::now() >= deadline);
    }
}
