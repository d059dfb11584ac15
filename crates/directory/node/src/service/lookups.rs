//! Answers queries about routes, relays and their accounts.

use vireo_directory_core::{Caller, queries};
use vireo_protocol::directory::*;
use vireo_protocol::mirror::MirrorRegister;
use vireo_protocol::{ApiError, CommittedRoute, RelayId};

use super::{Service, convert_request_error, run_work};

impl Service {
    pub(super) async fn read_routes(
        &self,
        _: Caller,
        ReadRoutes { accounts, consistency }: ReadRoutes,
    ) -> Result<Vec<Option<CommittedRoute>>, ApiError> {
        let mut reader = self.open_reader(consistency).await?;
        let account_count = accounts.len();
        self.metrics.lookups.inc_by(account_count as u64);
        let read_routes = move || queries::read_routes(&mut reader, &accounts);
        run_work(account_count, &self.query_permits, read_routes)
            .await?
            .map_err(convert_request_error)
    }

    pub(super) async fn read_relay(
        &self,
        _: Caller,
        request: ReadRelay,
    ) -> Result<Option<RelayRecord>, ApiError> {
        let mut reader = self.open_reader(request.consistency).await?;
        queries::read_relay(&mut reader, request.relay).map_err(convert_request_error)
    }

    pub(super) async fn list_relays(
        &self,
        _: Caller,
        request: ListRelays,
    ) -> Result<Vec<RelayRecord>, ApiError> {
        let mut reader = self.open_reader(Consistency::Linearizable).await?;
        queries::list_relays(&mut reader, request.after).map_err(convert_request_error)
    }

    pub(super) async fn read_changes(
        &self,
        _: Caller,
        request: ReadChanges,
    ) -> Result<ChangePage, ApiError> {
        let mut reader = self.open_reader(Consistency::Stale).await?;
        queries::read_changes(&mut reader, request.after).map_err(convert_request_error)
    }

    pub(super) async fn read_mirror_register(
        &self,
        _: Caller,
        request: ReadMirrorRegister,
    ) -> Result<Option<(Admission, MirrorRegister)>, ApiError> {
        let mut reader = self.open_reader(request.consistency).await?;
        queries::read_mirror_register(&mut reader, request.relay).map_err(convert_request_error)
    }

    pub(super) async fn count_accounts(
        &self,
        Caller { relay, .. }: Caller,
        request: CountAccounts,
    ) -> Result<AccountCountPage, ApiError> {
        self.check_admission(relay).await?;
        self.count_page(relay, request).await
    }

    pub(super) async fn count_relay_accounts(
        &self,
        caller: Caller,
        CountRelayAccounts(relay, request): CountRelayAccounts,
    ) -> Result<AccountCountPage, ApiError> {
        self.authorize_administrator(caller)?;
        self.count_page(relay, request).await
    }

    async fn count_page(
        &self,
        relay: RelayId,
        request: CountAccounts,
    ) -> Result<AccountCountPage, ApiError> {
        let mut reader = self.open_reader(Consistency::Linearizable).await?;
        let count_accounts = move || queries::count_accounts(&mut reader, relay, request.after);
        run_work(usize::MAX, &self.scan_permits, count_accounts)
            .await?
            .map_err(convert_request_error)
    }
}
