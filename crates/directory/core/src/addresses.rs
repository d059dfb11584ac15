//! The domains of relays, and the permanent bindings of addresses to accounts.

use vireo_protocol::directory::Admission;
use vireo_protocol::{
    AccountId, Address, AddressBinding, AddressGrant, Digest, Domain, RelayId, Signed, Verified,
};
use vireo_state::prefixes::directory as prefixes;
use vireo_state::{Key, ReadError, RowSource};

use crate::rows::{DOMAINS, DomainRow, REGISTERS, RELAYS};
use crate::{RequestError, Transaction};

impl Transaction<'_> {
    /// Replaces the domain of an admitted `relay`. Its earlier bindings stay.
    pub fn set_domain(&mut self, relay: RelayId, domain: Domain) -> Result<(), RequestError> {
        if self.get_admission(relay)? != Some(Admission::Admitted) {
            return Err(RequestError::NotAdmitted(relay));
        }
        if read_domain(self.state, relay)?.as_ref() != Some(&domain) {
            let sequence = self.record_decision()?;
            self.merge_domain(relay, DomainRow { sequence, domain })?;
        }
        Ok(())
    }

    /// Stores `row` unless a later decision has set the domain of `relay`.
    pub(crate) fn merge_domain(&mut self, relay: RelayId, row: DomainRow) -> Result<(), ReadError> {
        let key = DOMAINS.join(&relay.0);
        if key.read(self.state)?.is_none_or(|stored| stored.sequence < row.sequence) {
            key.write(self.state, &row);
            self.replace_snapshot(relay)?;
        }
        Ok(())
    }

    /// `relay` could name any `successor`, so one that has a domain or has ever started is unchanged.
    pub(crate) fn copy_domain(
        &mut self,
        relay: RelayId,
        successor: RelayId,
    ) -> Result<(), RequestError> {
        if let Some(domain) = read_domain(self.state, relay)?
            && read_domain(self.state, successor)?.is_none()
            && let Some(row) = RELAYS.join(&successor.0).read(self.state)?
            && !self.may_host_accounts(&row)?
        {
            self.set_domain(successor, domain)?;
        }
        Ok(())
    }

    /// See [`vireo_protocol::directory::BindAddress`]. `sign` gets the number of the decision.
    pub fn bind_address(
        &mut self,
        caller: RelayId,
        grant: Verified<Signed<AddressGrant>>,
        sign: impl FnOnce(u64, Signed<AddressGrant>) -> AddressBinding,
    ) -> Result<AddressBinding, RequestError> {
        self.authorize_relay(caller)?;
        let (address, account) = (&grant.claim.address, grant.claim.account);
        let register = REGISTERS.join(&account.0).read(self.state)?;
        if grant.relay != caller || register.is_none_or(|row| row.route.home != caller) {
            return Err(RequestError::NotHome { relay: caller, account });
        }
        if let Some(stored) = read_account_binding(self.state, account)? {
            return match stored.address() == address {
                true => Ok(stored),
                false => Err(RequestError::AccountHasAddress(stored.address().clone())),
            };
        }
        if read_domain(self.state, caller)? != Some(address.to_domain()) {
            return Err(RequestError::ForeignDomain { relay: caller, address: address.clone() });
        }
        if read_binding(self.state, address)?.is_some() {
            return Err(RequestError::AddressTaken(address.clone()));
        }
        let binding = sign(self.record_decision()?, grant.into_inner());
        self.write_binding(&binding);
        Ok(binding)
    }

    /// Stores each of `bindings` for which [`is_binding_lost`] holds.
    pub fn restore_addresses(
        &mut self,
        bindings: &Verified<Vec<AddressBinding>>,
    ) -> Result<(), RequestError> {
        for binding in bindings.iter() {
            if is_binding_lost(self.state, binding)? {
                self.record_decision()?;
                self.write_binding(binding);
            }
        }
        Ok(())
    }

    fn write_binding(&mut self, binding: &AddressBinding) {
        let digest = binding.address().compute_digest();
        ADDRESSES.join(&digest.0).write(self.state, binding);
        ACCOUNT_ADDRESSES.join(&binding.account().0).write(self.state, &digest);
    }
}

/// Returns whether the address of `binding` is free, or has been bound again by a later decision.
pub fn is_binding_lost(
    source: &mut (impl RowSource + ?Sized),
    binding: &AddressBinding,
) -> Result<bool, ReadError> {
    let stored = read_binding(source, binding.address())?;
    Ok(stored.is_none_or(|stored| stored.sequence > binding.sequence))
}

/// Returns the binding of `address`.
pub fn read_binding(
    source: &mut (impl RowSource + ?Sized),
    address: &Address,
) -> Result<Option<AddressBinding>, ReadError> {
    ADDRESSES.join(&address.compute_digest().0).read(source)
}

/// Returns the binding of `account`, unless an earlier one of its address has been restored.
pub fn read_account_binding(
    source: &mut (impl RowSource + ?Sized),
    account: AccountId,
) -> Result<Option<AddressBinding>, ReadError> {
    let Some(digest) = ACCOUNT_ADDRESSES.join(&account.0).read(source)? else { return Ok(None) };
    Ok(ADDRESSES.join(&digest.0).read(source)?.filter(|binding| binding.account() == account))
}

/// Returns the domain of `relay`.
pub fn read_domain(
    source: &mut (impl RowSource + ?Sized),
    relay: RelayId,
) -> Result<Option<Domain>, ReadError> {
    Ok(DOMAINS.join(&relay.0).read(source)?.map(|row| row.domain))
}

const ADDRESSES: Key<AddressBinding> = Key::new(prefixes::ADDRESSES);
const ACCOUNT_ADDRESSES: Key<Digest> = Key::new(prefixes::ACCOUNT_ADDRESSES);
