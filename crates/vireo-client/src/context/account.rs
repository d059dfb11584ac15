//! Stores the route and the device list of the account, as its home reports them.

use vireo_protocol::{AccountInfo, RelayId, RouteRank};

use super::Context;
use crate::Result;
use crate::discovery::verify_account;
use crate::profile::device_lists::store_device_list;
use crate::profile::former_homes::store_committed_route;
use crate::profile::properties::Location;
use crate::profile::settings::{StoredSettings, UsedIncarnation};
use crate::session::{Federation, SessionOptions};

impl Context {
    /// Gets the account from its home, verifies it and stores its device list.
    pub async fn fetch_account(&self) -> Result<AccountInfo> {
        let info = self.session.get_account().await?;
        let devices = verify_account(&self.federation, self.account, &info)?;
        let (route, is_closed) = (info.route, info.closed);
        let login = self.session.state().borrow().login.clone();
        let store = self.profile.write(move |database| {
            login.iter().try_for_each(|login| UsedIncarnation::record_login(database, login))?;
            if is_closed {
                StoredSettings::store_closure(database)?;
            }
            store_committed_route(database, route)?;
            store_device_list(database, &devices)
        });
        store.await?;
        Ok(*info)
    }

    pub async fn store_location(&self) -> Result<()> {
        self.update_location(self.get_location()).await
    }

    pub fn get_location(&self) -> Location {
        let state = self.session.state().borrow().clone();
        let mut location = Location::new(&self.federation, state.home, state.route_rank);
        location.receipt = state.receipt;
        if !state.directory_addresses.is_empty() {
            location.federation.directory_addresses = state.directory_addresses;
        }
        location
    }

    pub async fn update_location(&self, location: Location) -> Result<()> {
        self.profile.write(move |database| location.store_unless_outdated(database)).await
    }

    /// Stores the list of the current login, from which a restored profile derives its identity keys.
    pub async fn store_login_devices(&self) -> Result<()> {
        let devices = self.session.wait_for_login().await?.devices.clone();
        let devices = self.federation.verify_device_list(self.account, devices)?;
        self.profile.write(move |database| store_device_list(database, &devices)).await
    }
}

impl Location {
    pub fn new(federation: &Federation, home: RelayId, route_rank: RouteRank) -> Self {
        let descriptor = federation.get_descriptor(home).map(|descriptor| (*descriptor).clone());
        Self { federation: federation.info().clone(), home, route_rank, descriptor, receipt: None }
    }

    pub fn to_federation(&self, options: SessionOptions) -> Result<Federation> {
        let federation = Federation::new(self.federation.clone(), options);
        if let Some(descriptor) = &self.descriptor {
            federation.add_descriptor(descriptor.clone())?;
        }
        Ok(federation)
    }
}
