//! The calls that claim and resolve addresses, and accept contacts.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::Connection;
use vireo_protocol::{
    AccountId, Address, AddressBinding, AddressClaim, AddressLink, ApiError, ErrorCode,
};

use crate::addresses::{
    Origin, accept_contact, find_address, find_binding, find_pinned_account, load_addresses,
    pin_binding,
};
use crate::discovery::discover_federation;
use crate::{Client, ClientOptions, Error, Result};

impl Client {
    /// Gives the account the permanent address `name@DOMAIN`, with the domain of its home. It needs the
    /// account key, and is safe to repeat. An account has at most one address.
    pub async fn claim_address(&self, name: &str) -> Result<Address> {
        let (context, federation, account) =
            (&self.context, &self.context.federation, self.account());
        let own = context.profile.read(move |database| find_binding(database, account)).await?;
        // Its domain may be that of a former home.
        let is_named = |binding: &AddressBinding| {
            let address = binding.address();
            [address.name(), address.as_str()]
                .iter()
                .any(|text| name.trim().eq_ignore_ascii_case(text))
        };
        if let Some(binding) = own.filter(is_named) {
            let attempt = || federation.present_binding(binding.clone());
            federation.options().retry_request(attempt, Error::is_retryable).await?;
            return Ok(binding.address().clone());
        }
        let account_key = context.get_account_key()?;
        let home = context.fetch_account().await?.route.home;
        let address = federation.complete_address(name, home).await?;
        let claim =
            account_key.sign(federation.id(), AddressClaim { address: address.clone(), account });
        let binding = context.session.claim_address(claim.clone()).await?;
        if binding.grant.claim.record != claim.record {
            let (actual, owner) = (binding.address(), binding.account());
            let detail =
                format!("got the binding of {actual} to {owner}, expected that of {address}");
            return Err(Error::RelayMisbehaved(detail));
        }
        let binding = federation.verify_record(binding)?;
        let pin = move |database: &_| pin_binding(database, account, &binding, Origin::Lookup);
        let pinned = context.update_addresses(pin).await?;
        check_link(AddressLink { address: address.clone(), account: Some(account) }, Some(pinned))?;
        Ok(address)
    }

    /// Returns the address that `name` would be at `relay_url`, or fails if it is invalid or taken. It
    /// needs no account, and reserves nothing.
    pub async fn check_name(
        options: impl Into<ClientOptions>,
        relay_url: &str,
        name: &str,
    ) -> Result<Address> {
        let (federation, relay) =
            discover_federation(&relay_url.parse()?, &options.into().session, &drop).await?;
        let address = federation.complete_address(name, relay).await?;
        match federation.look_up_addresses(std::slice::from_ref(&address)).await?.pop().flatten() {
            None => Ok(address),
            Some(_) => Err(ApiError::new_address_taken(&address).into()),
        }
    }

    /// Like [`Self::resolve_address`], without a profile and so without a pin. `relay_url` is any relay of the
    /// federation.
    pub async fn look_up_address(
        options: impl Into<ClientOptions>,
        relay_url: &str,
        text: &str,
    ) -> Result<AccountId> {
        let link: AddressLink = text.parse()?;
        let (federation, _) =
            discover_federation(&relay_url.parse()?, &options.into().session, &drop).await?;
        let binding =
            federation.look_up_addresses(std::slice::from_ref(&link.address)).await?.pop();
        check_link(link, binding.flatten().map(|binding| binding.account()))
    }

    /// Returns the account's address, if it has one. Only a profile from an exported key needs the network for
    /// that, once.
    pub async fn get_address(&self) -> Result<Option<Address>> {
        Ok(self.context.get_own_binding().await?.map(|binding| binding.address().clone()))
    }

    /// Returns the account of an address, or of a link `vireo:ADDRESS?id=ACCOUNT`.
    ///
    /// The first call asks the directory and pins the answer, also on the account's other devices. Later
    /// calls need no network. A link whose account differs from the answer or the pin is an error.
    pub async fn resolve_address(&self, text: &str) -> Result<AccountId> {
        Ok(self.resolve_addresses(&[text]).await?[0])
    }

    /// Like [`Self::resolve_address`], for each of `texts` in order.
    pub async fn resolve_addresses(&self, texts: &[impl AsRef<str>]) -> Result<Vec<AccountId>> {
        let links = texts.iter().map(|text| text.as_ref().parse::<AddressLink>());
        let (links, own_account) = (links.collect::<Result<Vec<_>, _>>()?, self.account());
        let addresses = BTreeSet::from_iter(links.iter().map(|link| link.address.clone()));
        let load = move |database: &Connection| {
            let find = |address| Ok((find_pinned_account(database, &address)?, address));
            addresses.into_iter().map(find).collect::<Result<Vec<_>>>()
        };
        let (mut accounts, mut missing) = (BTreeMap::new(), Vec::new());
        for (account, address) in self.context.profile.read(load).await? {
            match account {
                Some(account) => drop(accounts.insert(address, account)),
                None => missing.push(address),
            }
        }
        let bindings = self.context.federation.look_up_addresses(&missing).await?;
        let mut bindings = Vec::from_iter(bindings.into_iter().flatten());
        // A binding that a link contradicts is not trusted enough for a pin.
        for link in links.iter().filter(|link| link.account.is_some()) {
            if let Some(binding) =
                bindings.iter().find(|binding| *binding.address() == link.address)
            {
                check_link(link.clone(), Some(binding.account()))?;
            }
        }
        if !bindings.is_empty() {
            let pin = self.context.update_addresses(move |database| {
                let pin = |binding: AddressBinding| {
                    let pinned = pin_binding(database, own_account, &binding, Origin::Lookup)?;
                    Ok((binding.address().clone(), pinned))
                };
                bindings.drain(..).map(pin).collect::<Result<Vec<_>>>()
            });
            accounts.extend(pin.await?);
        }
        let resolve_link = |link: AddressLink| {
            let account = accounts.get(&link.address).copied();
            check_link(link, account)
        };
        links.into_iter().map(resolve_link).collect()
    }

    /// Returns the pinned addresses, without the network. They include those that senders have presented.
    pub async fn list_addresses(&self) -> Result<BTreeMap<Address, AccountId>> {
        self.context.profile.read(load_addresses).await
    }

    /// Returns the pinned address of `account`, without the network.
    pub async fn find_address(&self, account: AccountId) -> Result<Option<Address>> {
        self.context.profile.read(move |database| find_address(database, account)).await
    }

    /// Ends [`Conversation::is_request`](crate::Conversation::is_request) for `account`, on all devices. The
    /// contact is not told. To decline a request, block its sender.
    pub async fn accept_contact(&self, account: AccountId) -> Result<()> {
        let accept = move |database: &_| accept_contact(database, account, Origin::Lookup);
        self.context.update_addresses(accept).await
    }
}

/// Returns the `bound` account of the address of `link`, unless that names another.
fn check_link(link: AddressLink, bound: Option<AccountId>) -> Result<AccountId> {
    let AddressLink { address, account: named } = link;
    match (bound, named) {
        (None, _) => {
            let detail = format!("no account has the address {address}");
            Err(ApiError::new(ErrorCode::NotFound, detail).into())
        }
        (Some(bound), Some(named)) if bound != named => {
            Err(Error::AddressConflict(format!("{address} belongs to {bound}, expected {named}")))
        }
        (Some(bound), _) => Ok(bound),
    }
}
