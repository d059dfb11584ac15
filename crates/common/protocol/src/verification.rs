//! Batched signature verification (ZIP-215).

use std::collections::HashMap;
use std::ops::Deref;

use ed25519_zebra::batch;
use serde::Serialize;

use crate::signing::encode_signed_bytes;
use crate::{
    CommittedRoute, Digest, Envelope, FederationId, Route, Signature, Tag, has_small_order,
};

/// A value that contains signatures.
pub trait Verify {
    /// Adds every signature of the value to `checks`.
    fn add_checks(&self, checks: &mut SignatureChecks<'_>);

    /// Verifies every signature of the value. [`verify_batch`] is faster for several values.
    fn verify(self, federation: FederationId) -> Result<Verified<Self>, InvalidSignature>
    where
        Self: Sized,
    {
        verify_batch(federation, vec![self], &|_| false).remove(0).map_err(|(_, error)| error)
    }
}

impl<T: Verify> Verify for &T {
    fn add_checks(&self, checks: &mut SignatureChecks<'_>) {
        T::add_checks(self, checks);
    }
}

impl<T: Verify> Verify for Option<T> {
    fn add_checks(&self, checks: &mut SignatureChecks<'_>) {
        self.iter().for_each(|value| value.add_checks(checks));
    }
}

impl<T: Verify> Verify for Vec<T> {
    fn add_checks(&self, checks: &mut SignatureChecks<'_>) {
        self.iter().for_each(|value| value.add_checks(checks));
    }
}

/// Verifies `values` together and returns one result for each, in order.
///
/// A signature that occurs several times is checked once. `is_known_route` tells which routes have
/// been verified before; see [`SignatureChecks::add_route_evidence`].
pub fn verify_batch<T: Verify>(
    federation: FederationId,
    values: Vec<T>,
    is_known_route: &dyn Fn(&Route) -> bool,
) -> Vec<Result<Verified<T>, (T, InvalidSignature)>> {
    verify_tagged_batch(federation, values, is_known_route, &|_, _, _| false).collect()
}

/// Like [`verify_batch`], but an envelope whose tag satisfies `is_tag_valid` needs no valid signature.
pub fn verify_tagged_batch<T: Verify>(
    federation: FederationId,
    values: Vec<T>,
    is_known_route: &dyn Fn(&Route) -> bool,
    is_tag_valid: &dyn Fn(&Envelope, Digest, Tag) -> bool,
) -> impl Iterator<Item = Result<Verified<T>, (T, InvalidSignature)>> + use<T> {
    let mut checks = SignatureChecks {
        is_tag_valid,
        federation,
        is_known_route,
        items: Vec::new(),
        item_indexes: HashMap::new(),
        uses: Vec::new(),
        errors: vec![None; values.len()],
        message_digests: vec![None; values.len()],
        value_index: 0,
    };
    for value in &values {
        value.add_checks(&mut checks);
        checks.value_index += 1;
    }
    let mut is_item_valid = vec![true; checks.items.len()];
    mark_invalid_items(&checks.items, &mut is_item_valid);
    let mut errors = checks.errors;
    for signature_use in checks.uses.iter().filter(|entry| !is_item_valid[entry.item_index]) {
        errors[signature_use.value_index] = Some(InvalidSignature { domain: signature_use.domain });
    }
    let attach_error = |(value, (error, message_digest))| match error {
        None => Ok(Verified { value, message_digest }),
        Some(error) => Err((value, error)),
    };
    values.into_iter().zip(errors.into_iter().zip(checks.message_digests)).map(attach_error)
}

/// A value whose signatures are valid, except that an envelope may have a valid tag instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Verified<T> {
    value: T,
    message_digest: Option<Digest>,
}

impl<T> Verified<T> {
    /// Returns the value.
    pub fn into_inner(self) -> T {
        self.value
    }

    /// Returns the digest of the value's last submit or delivery, if the verification has computed it.
    pub fn get_message_digest(&self) -> Option<Digest> {
        self.message_digest
    }

    /// Wraps `value` without checking its signatures.
    #[cfg(feature = "simulation")]
    pub fn assume(value: T) -> Self {
        Self { value, message_digest: None }
    }
}

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

/// A signature does not match its record, its signer or the federation, or the record names a
/// small-order key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the `{domain}` signature does not match its record, its signer and this federation")]
pub struct InvalidSignature {
    /// The domain separator of the record.
    pub domain: &'static str,
}

/// The signatures collected for one batch.
pub struct SignatureChecks<'a> {
    federation: FederationId,
    is_known_route: &'a dyn Fn(&Route) -> bool,
    is_tag_valid: &'a dyn Fn(&Envelope, Digest, Tag) -> bool,
    items: Vec<batch::Item>,
    item_indexes: HashMap<([u8; 32], Signature, Vec<u8>), usize>,
    uses: Vec<SignatureUse>,
    /// One for each value.
    errors: Vec<Option<InvalidSignature>>,
    message_digests: Vec<Option<Digest>>,
    value_index: usize,
}

struct SignatureUse {
    value_index: usize,
    item_index: usize,
    domain: &'static str,
}

impl SignatureChecks<'_> {
    /// Adds a route that only proves its [`Route`] was committed, and skips it if that is known.
    ///
    /// The signatures of such a route may be arbitrary, so they must not be stored or forwarded.
    pub fn add_route_evidence(&mut self, route: &CommittedRoute) {
        if !(self.is_known_route)(route) {
            route.add_checks(self);
        }
    }

    /// Adds the signature of `envelope`, unless its device has computed `tag` for this relay.
    pub(crate) fn add_tagged_envelope(&mut self, envelope: &Envelope, tag: Option<Tag>) {
        let digest = envelope.message.compute_digest();
        self.message_digests[self.value_index] = Some(digest);
        if !tag.is_some_and(|tag| (self.is_tag_valid)(envelope, digest, tag)) {
            envelope.add_signature_check(self, digest);
        }
    }

    pub(crate) fn federation(&self) -> FederationId {
        self.federation
    }

    /// ZIP-215 accepts small-order keys, for which anyone can sign.
    pub(crate) fn check_key(&mut self, domain: &'static str, key: &[u8; 32]) {
        if has_small_order(key) {
            self.refuse_value(domain);
        }
    }

    pub(crate) fn refuse_value(&mut self, domain: &'static str) {
        self.errors[self.value_index] = Some(InvalidSignature { domain });
    }

    pub(crate) fn add_signature(
        &mut self,
        domain: &'static str,
        signer: [u8; 32],
        record: &impl Serialize,
        signature: Signature,
    ) {
        self.check_key(domain, &signer);
        let signed_bytes = encode_signed_bytes(domain, self.federation, record);
        let entry = self.item_indexes.entry((signer, signature, signed_bytes));
        let item_index = *entry.or_insert_with_key(|(_, _, signed_bytes)| {
            self.items.push((signer.into(), signature.0.into(), signed_bytes).into());
            self.items.len() - 1
        });
        self.uses.push(SignatureUse { value_index: self.value_index, item_index, domain });
    }
}

/// A failed batch is checked one by one, so invalid input at most triples the cost of a batch.
fn mark_invalid_items(items: &[batch::Item], is_item_valid: &mut [bool]) {
    if items.len() > 1 {
        let mut verifier = batch::Verifier::new();
        items.iter().for_each(|item| verifier.queue(item.clone()));
        if verifier.verify(rand::rng()).is_ok() {
            return;
        }
    }
    for (item, is_valid) in items.iter().zip(is_item_valid) {
        *is_valid = item.clone().verify_single().is_ok();
    }
}
