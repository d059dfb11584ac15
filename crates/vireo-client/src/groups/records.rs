//! The signatures of membership records.

use serde::{Deserialize, Serialize};
use vireo_protocol::{
    AccountId, DeviceId, DeviceList, Digest, FederationId, Signable, Signed, Timestamp, Verify,
    encode,
};

use super::membership::{Record, RecordKind};
use crate::payload::group::RecordId;
use crate::profile::properties::Identity;
use crate::{Error, GroupId, Result};

/// What a group's id is the hash of.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Genesis {
    pub owner: AccountId,
    pub nonce: [u8; 16],
    pub name: String,
}

impl Genesis {
    pub fn compute_id(&self) -> GroupId {
        GroupId::from_digest(Digest::compute(&[b"vireo/group/1", &encode(self)]))
    }

    pub fn validate(&self) -> Result<()> {
        let name = &self.name;
        let detail = if name.is_empty() || name.len() > MAX_NAME_BYTES {
            format!("the group name has {} bytes; expected 1 to {MAX_NAME_BYTES}", name.len())
        } else if name.contains(char::is_control) {
            format!("the group name {name:?} has a control character")
        } else {
            return Ok(());
        };
        Err(Error::InvalidArgument(detail))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Statement {
    pub group: GroupId,
    pub record: Record,
    /// The signer's claim. It decides only whether a sender reports messages that a new member lacks.
    pub signed_at: Timestamp,
    /// The signing device, and a list of its account that has it; `None` if the account key signs.
    pub device: Option<(DeviceId, Signed<DeviceList>)>,
}

impl Signable for Statement {
    const DOMAIN: &'static str = "vireo/group-record/1";

    fn get_signer(&self) -> [u8; 32] {
        self.device.as_ref().map_or(self.record.signer.0, |(device, _)| device.0)
    }
}

pub(crate) type SignedRecord = Signed<Statement>;

pub(super) fn sign_record(
    federation: FederationId,
    identity: &Identity,
    own_devices: Signed<DeviceList>,
    (group, record, signed_at): (GroupId, Record, Timestamp),
) -> Result<SignedRecord> {
    let (key, device) = match record.kind {
        RecordKind::Members(_) | RecordKind::Departure => {
            let key = identity.to_device_key();
            let device = (key.to_id(), own_devices);
            (key, Some(device))
        }
        RecordKind::Roles(_) | RecordKind::Revocation(_) => {
            let seed = identity.account_seed.ok_or(Error::MissingAccountKey)?;
            (vireo_protocol::SecretKey::from_seed(seed), None)
        }
    };
    Ok(key.sign(federation, Statement { group, record, signed_at, device }))
}

/// Returns whether `signed` is well formed, and has the signature that its kind requires for `group`. Whether its
/// signer has the authority is decided by the membership rules.
pub(super) fn is_authentic(
    federation: FederationId,
    group: GroupId,
    signed: &SignedRecord,
) -> bool {
    let Record { signer, kind, changes, .. } = &signed.record.record;
    let has_required_key = match (kind, &signed.device) {
        (RecordKind::Members(expected), Some((device, _))) => expected == device,
        (RecordKind::Departure, Some(_)) => true,
        (RecordKind::Roles(roles), None) => roles.len() <= MAX_RECORD_CHANGES,
        (RecordKind::Revocation(_), None) => true,
        _ => false,
    };
    has_required_key
        && signed.group == group
        && changes.len() <= MAX_RECORD_CHANGES
        && changes.iter().all(|change| GroupId::from_address(change.account).is_none())
        && encode(signed).len() <= MAX_RECORD_BYTES
        && signed.device.as_ref().is_none_or(|(device, list)| {
            list.account == *signer && list.is_active(*device) && list.verify(federation).is_ok()
        })
        && signed.verify(federation).is_ok()
}

/// The group's id is included, so that an account that does not know it cannot test a guess.
pub(super) fn compute_record_id(group: GroupId, record: &Record) -> RecordId {
    let digest = Digest::compute(&[b"vireo/group-record-id/1", &group.0, &encode(record)]);
    std::array::from_fn(|index| digest.0[index])
}

const MAX_NAME_BYTES: usize = 256;
pub(super) const MAX_RECORD_CHANGES: usize = 4096;
/// Every device must be able to pass a record on, in an envelope with its own device list.
pub(super) const MAX_RECORD_BYTES: usize = 160 * 1024;
