//! Creating, moving and configuring the account.

use vireo_protocol::{
    AccountInfo, ApiError, CommittedRoute, DeviceList, ErrorCode, PlacementStatus, RelayId, Route,
    RouteRank, SecretKey,
};

use super::IncompleteProfile;
use crate::discovery::{discover_destination, discover_federation, report_retries, verify_route};
use crate::platform::time::timeout;
use crate::profile::properties::Location;
use crate::session::RelayUrl;
use crate::{Client, ClientOptions, Error, ProgressCallback, Result};

const REGISTRATION_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(30);

impl Client {
    /// Opens the profile in `options.directory`; if it has no account, creates one at `relay_url`.
    ///
    /// A registration that still fails after 30 s returns its error, because no client exists yet
    /// to report it. One that is only slow gets 60 s. Repeating the call continues the registration.
    pub async fn open_or_create(
        options: impl Into<ClientOptions>,
        relay_url: &str,
        invite: Option<String>,
    ) -> Result<Self> {
        let options: ClientOptions = options.into();
        match Self::open(options.clone()).await {
            Err(Error::NoAccount(_)) => {}
            result => return result,
        }
        let last_error = parking_lot::Mutex::new(None);
        let record_progress = |progress: Result<PlacementStatus>| {
            let error =
                progress.err().inspect(|error| tracing::warn!(%error, "retrying the registration"));
            let detail = "the relay is waiting for the directory to register the account";
            *last_error.lock() = error.or_else(|| Some(Error::Unreachable(detail.to_owned())));
        };
        let mut creation =
            std::pin::pin!(Self::create(options.clone(), relay_url, invite, &record_progress));
        // Creating a profile takes about 20 round trips, so it can be slow without any failure.
        for _ in 0..2 {
            match timeout(REGISTRATION_TIMEOUT, &mut creation).await {
                // Another process has created it meanwhile.
                Ok(Err(Error::AccountExists(_))) => return Self::open(options).await,
                Ok(result) => return result,
                Err(_) => last_error.lock().take().map_or(Ok(()), Err)?,
            }
        }
        Err(Error::Unreachable(format!(
            "the registration at {relay_url} did not finish within {:?}",
            2 * REGISTRATION_TIMEOUT
        )))
    }

    /// Creates a profile in `options.directory` and registers a new account at `relay_url`. Repeating an
    /// interrupted call finishes it. At another relay, the repetition creates another account unless
    /// the first is known to be registered.
    pub async fn create(
        options: impl Into<ClientOptions>,
        relay_url: &str,
        invite: Option<String>,
        on_progress: ProgressCallback<'_>,
    ) -> Result<Self> {
        let url = relay_url.parse()?;
        let mut profile = IncompleteProfile::create(options.into(), None, None).await?;
        let (federation, home) = discover_federation(&url, &profile.options, on_progress).await?;
        let registered_home = profile.reserve_first_home(&federation, home).await?;
        let account_key =
            SecretKey::from_seed(profile.identity.account_seed.ok_or(Error::MissingAccountKey)?);
        let account = profile.identity.account;
        let devices =
            DeviceList { account, version: 1, devices: vec![profile.identity.to_device()] };
        let home = if let Some(home) = registered_home {
            home
        } else {
            let route = Route::new(account, home);
            let placement = federation.sign_initial_placement(&account_key, route, devices.clone());
            match federation.place_account(placement, invite, on_progress).await {
                // An interrupted call of an earlier release registered the account at another relay.
                Err(Error::Refused(ApiError {
                    code: ErrorCode::RouteConflict,
                    route: Some(route),
                    ..
                })) => verify_route(&federation, account, *route)?.home,
                result => result?.home,
            }
        };
        let location = Location::new(&federation, home, RouteRank::default());
        profile.complete(location, account_key.sign(federation.id(), devices)).await
    }

    /// Gets the account's route, devices and counters from its home.
    pub async fn get_account(&self) -> Result<AccountInfo> {
        self.context.fetch_account().await
    }

    /// Gets, in one attempt, the URL by which users know `relay`: that of its fleet, if it is a cell.
    pub async fn get_relay_url(&self, relay: RelayId) -> Result<String> {
        let federation = &self.context.federation;
        match federation.fetch_fleet(relay).await? {
            Some(fleet) => Ok(fleet.record.url),
            None => federation
                .get_descriptor(relay)
                .and_then(|descriptor| descriptor.client_urls.first().cloned())
                .ok_or_else(|| Error::Unreachable(format!("no address of {relay} is known"))),
        }
    }

    /// Moves the account, with its messages, to the relay at `relay_url`. Once that relay has the
    /// request, the move goes on without this device. A move to the account's own fleet changes nothing.
    pub async fn move_to(
        &self,
        relay_url: &str,
        invite: Option<String>,
        on_progress: ProgressCallback<'_>,
    ) -> Result<CommittedRoute> {
        let (context, federation) = (&self.context, &self.context.federation);
        let account_key = context.get_account_key()?;
        let _guard = context.route_change.read().await;
        let destination = discover_destination(federation, relay_url, on_progress).await?;
        // Either the home or the directory may be unreachable.
        let current = tokio::select! {
            info = context.fetch_account() => info?.route,
            Ok(Some(route)) = federation.look_up_route(context.account) => route,
        };
        if current.home == destination
            || self.is_own_fleet(current.home, destination, relay_url, on_progress).await?
        {
            return Ok(context.fetch_account().await?.route);
        }
        self.check_attachment_support(destination).await?;
        let placement = federation.sign_move(account_key, *current, destination);
        let route = match federation.place_account(placement, invite, on_progress).await {
            // An interrupted call can have reached another cell of the same fleet.
            Err(Error::Refused(error)) if error.code == ErrorCode::RouteConflict => {
                let route = error.route.as_deref().filter(|route| route.rank() > current.rank());
                let Some(&route) = route else { return Err(error.into()) };
                let home = verify_route(federation, context.account, route)?.home;
                let is_in_fleet = self.is_own_fleet(home, destination, relay_url, on_progress);
                is_in_fleet.await?.then_some(route).ok_or(error)?
            }
            result => result?,
        };
        context.session.update_route(route);
        context.maintain_account().await?;
        Ok(route)
    }

    /// Returns whether `url`, at which `cell` has answered, is that of a fleet that includes `home`.
    async fn is_own_fleet(
        &self,
        home: RelayId,
        cell: RelayId,
        url: &str,
        on_progress: ProgressCallback<'_>,
    ) -> Result<bool> {
        let (federation, url) = (&self.context.federation, url.parse::<RelayUrl>()?);
        let fetch_fleet = |relay| {
            let request = move || federation.fetch_fleet(relay);
            federation.options().retry_request(request, report_retries(on_progress))
        };
        let Some(fleet) = fetch_fleet(cell).await? else { return Ok(false) };
        // Any fleet can list the home, so the home must confirm it.
        Ok(fleet.url.parse::<RelayUrl>().is_ok_and(|fleet_url| fleet_url == url)
            && fleet.cells.contains(&home)
            && fetch_fleet(home).await?.is_some_and(|own| own.is_shared_with(home, &fleet, cell)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn open_or_create_reports_a_relay_that_stays_unreachable() {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let url = format!("https://{}", socket.local_addr().unwrap());
        let directory = tempfile::tempdir().unwrap();
        let result = Client::open_or_create(directory.path(), &url, None).await;
        assert!(matches!(result, Err(Error::Unreachable(_))), "{:?}", result.err());
    }
}
