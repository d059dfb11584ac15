//! Invite codes, stored with the relay's other durable state.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, ApiError, CommittedRoute, Digest, ErrorCode, Route, Timestamp};
use vireo_state::{Key, ScanLimit, decode_row, prefixes};
use vireo_storage::{Urgency, Writer};

use crate::api::Backend;

/// The stored record of an invite code.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invite {
    /// A digest of the code, which itself is not stored.
    pub id: String,
    /// The operator's description.
    pub note: String,
    /// The time from which the code admits no account.
    pub expires_at: Timestamp,
    /// The number of accounts that the code admits.
    pub max_uses: u32,
    /// The accounts that have used the code. Each may repeat its request.
    pub accounts: Vec<AccountId>,
}

/// The settings of a new invite.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InviteOptions {
    /// See [`Invite::note`].
    pub note: String,
    /// The time until the code expires.
    #[serde(with = "humantime_serde")]
    pub lifetime: Duration,
    /// See [`Invite::max_uses`].
    pub max_uses: u32,
}

/// A new invite and its code.
#[derive(Clone, Serialize, Deserialize)]
pub struct CreatedInvite {
    /// The secret that an account presents.
    pub code: String,
    /// The stored record.
    #[serde(flatten)]
    pub invite: Invite,
}

/// The invites of a relay, during one leadership term.
pub struct Invites {
    writer: Mutex<Writer>,
    backend: Arc<dyn Backend>,
}

impl Invites {
    /// Uses `writer` for the rows of [`prefixes::relay::INVITES`], and the time of `backend`.
    pub fn new(writer: Writer, backend: Arc<dyn Backend>) -> Self {
        Self { writer: Mutex::new(writer), backend }
    }

    /// Generates a code and stores its invite.
    pub async fn create_invite(&self, options: InviteOptions) -> Result<CreatedInvite, ApiError> {
        let InviteOptions { note, lifetime, max_uses } = options;
        ApiError::check_limit("note length", note.len(), MAX_NOTE_BYTES)?;
        ApiError::check_limit("max_uses", max_uses as usize, MAX_USE_COUNT)?;
        let code = hex::encode(rand::random::<[u8; 16]>());
        let expires_at = self.backend.get_time()? + lifetime;
        let invite =
            Invite { id: compute_id(&code), note, expires_at, max_uses, accounts: Vec::new() };
        self.run_transaction(|writer| {
            let invite_count = self.remove_expired_invites(writer)?.len() + 1;
            ApiError::check_limit(
                "the number of unexpired invites",
                invite_count,
                MAX_INVITE_COUNT,
            )?;
            write_invite(writer, &invite);
            Ok(CreatedInvite { code, invite })
        })
        .await
    }

    /// Returns the unexpired invites that are readable.
    pub async fn list_invites(&self) -> Result<Vec<Invite>, ApiError> {
        self.run_transaction(|writer| self.remove_expired_invites(writer)).await
    }

    /// Removes and returns the invite `id`. The accounts that it admitted stay.
    pub async fn revoke_invite(&self, id: &str) -> Result<Invite, ApiError> {
        let detail = format!("no unexpired invite has the id {id:?}");
        let not_found = ApiError::new(ErrorCode::NotFound, detail);
        if id.len() != 2 * ID_BYTES {
            return Err(not_found);
        }
        self.run_transaction(|writer| {
            let result = self.read_invite(writer, id).transpose().ok_or(not_found)?;
            // An unreadable row is deleted too, because a read error may be temporary.
            build_key(id).delete(writer);
            result.map_err(|error| {
                ApiError::new(error.code, format!("invite {id} is now revoked; {}", error.detail))
            })
        })
        .await
    }

    pub(crate) async fn redeem_code(&self, code: &str, account: AccountId) -> Result<(), ApiError> {
        let create_refusal = |detail| ApiError::new(ErrorCode::NotAdmitted, detail);
        self.run_transaction(|writer| {
            let mut invite = self
                .read_invite(writer, &compute_id(code))?
                .ok_or_else(|| create_refusal("the invite code is unknown, expired or revoked"))?;
            if !invite.accounts.contains(&account) {
                if invite.accounts.len() >= invite.max_uses as usize {
                    return Err(create_refusal(
                        "the invite code has reached its maximum number of uses",
                    ));
                }
                invite.accounts.push(account);
                write_invite(writer, &invite);
            }
            Ok(())
        })
        .await
    }

    /// Admits each account that has left by one of `routes` without a request of its user.
    pub(crate) async fn allow_returns(&self, routes: &[CommittedRoute]) -> Result<(), ApiError> {
        self.run_transaction(|writer| {
            for route in routes.iter().filter(|route| route.standby) {
                RETURN_INVITES.join(&route.account.0).write(writer, &route.version);
            }
            Ok(())
        })
        .await
    }

    /// Returns whether [`Self::allow_returns`] covers `current`, which the user's next move ends.
    pub(crate) fn may_return(&self, current: &Route) -> bool {
        RETURN_INVITES.join(&current.account.0).read(&mut *self.writer.lock())
            == Ok(Some(current.version))
    }

    /// Returns the result of `transaction` once everything that it read or wrote is durable.
    async fn run_transaction<T>(
        &self,
        transaction: impl FnOnce(&mut Writer) -> Result<T, ApiError>,
    ) -> Result<T, ApiError> {
        let (result, ticket) = {
            let mut writer = self.writer.lock();
            (transaction(&mut writer), writer.commit(Urgency::Immediate))
        };
        ticket.await.map_err(|error| ApiError::new(ErrorCode::Unavailable, error.to_string()))?;
        result
    }

    /// Returns the invite `id` unless it has expired.
    fn read_invite(&self, writer: &mut Writer, id: &str) -> Result<Option<Invite>, ApiError> {
        let now = self.backend.get_time()?;
        let invite = build_key(id).read(writer).map_err(create_damage_error)?;
        Ok(invite.filter(|invite| invite.expires_at > now))
    }

    /// Returns the remaining invites, without the unreadable ones, which admit no account.
    fn remove_expired_invites(&self, writer: &mut Writer) -> Result<Vec<Invite>, ApiError> {
        // Until the relay serves, its clock may not have been compared with the directory's.
        let is_clock_checked = self.backend.get_info().is_ok();
        let now = self.backend.get_time()?;
        let limit = ScanLimit::from_row_count(MAX_INVITE_COUNT);
        let page = INVITES.scan(writer, &[], limit).unwrap_or_else(|error| {
            tracing::error!(%error, "skipping unreadable invites");
            INVITES.scan_readable(writer, &[], limit)
        });
        let mut invites = Vec::new();
        for (key, value) in page.rows {
            let Ok(invite) = decode_row::<Invite>(&value) else {
                tracing::error!(?key, "skipping an invite that cannot be decoded");
                continue;
            };
            if invite.expires_at > now {
                invites.push(invite);
            } else if is_clock_checked {
                build_key(&invite.id).delete(writer);
            }
        }
        Ok(invites)
    }
}

fn write_invite(writer: &mut Writer, invite: &Invite) {
    build_key(&invite.id).write(writer, invite);
}

fn compute_id(code: &str) -> String {
    hex::encode(&Digest::compute(&[code.trim().to_ascii_lowercase().as_bytes()]).0[..ID_BYTES])
}

fn build_key(id: &str) -> Key<Invite> {
    INVITES.join(id.as_bytes())
}

fn create_damage_error(error: impl std::error::Error) -> ApiError {
    ApiError::new(ErrorCode::DataDamaged, format!("cannot read an invite: {error}"))
}

const INVITES: Key<Invite> = Key::new(prefixes::relay::INVITES);
const RETURN_INVITES: Key<u64> = Key::new(prefixes::relay::RETURN_INVITES);
const ID_BYTES: usize = 12;
const MAX_INVITE_COUNT: usize = 10_000;
const MAX_USE_COUNT: usize = 1000;
const MAX_NOTE_BYTES: usize = 200;
