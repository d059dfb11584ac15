//! The chunks of attachments. A relay stores those of its accounts, and fetches others for its devices, so that
//! the owner's home learns nothing about them.

use std::sync::Arc;

use vireo_core::{Input, RequestId};
use vireo_protocol::attachment::ChunkQuery;
use vireo_protocol::{
    AccountId, AccountResponse, ApiError, Blob, ErrorCode, LinkFrame, RelayId, Response,
};

use super::Permit;
use crate::Leader;
use crate::api::Reply;

impl Leader {
    /// Queues the `PutChunk` of `account` that `create_input` builds, once it would delay no commit.
    pub(crate) fn store_chunk(
        self: &Arc<Self>,
        account: AccountId,
        reply: Reply,
        create_input: impl FnOnce(RequestId) -> Input + Send + 'static,
    ) {
        let leader = self.clone();
        self.spawn_task(async move {
            let operation = leader.call_partition(create_input);
            reply.send(leader.chunk_writes.run_operation(account, operation).await);
        });
    }

    /// Gets a chunk from its owner's home for a device of `reader`. Without one, it asks no other relay.
    pub(crate) async fn get_chunk(
        self: &Arc<Self>,
        query: ChunkQuery,
        reader: Option<AccountId>,
    ) -> Result<Blob, ApiError> {
        let Some(reader) = reader else { return self.read_chunk(query, false).await };
        let request_chunk = |home| async move {
            if self.moderation.get_restrictions().is_blocked(query.owner, home) {
                let detail =
                    format!("this relay's operator has blocked {} or its home", query.owner);
                Some(Err(ApiError::new(ErrorCode::NotAdmitted, detail)))
            } else if home == self.relay.id {
                Some(self.read_chunk(query, reader == query.owner).await)
            } else {
                self.request_chunk(home, query, reader).await
            }
        };
        let is_final = |code| {
            use ErrorCode::*;
            matches!(
                code,
                NotFound
                    | NotAdmitted
                    | AccountSuspended
                    | DataDamaged
                    | RateLimited
                    | Overloaded
                    | Moving
            )
        };
        self.ask_home(query.owner, "the chunk", request_chunk, is_final).await
    }

    pub(super) fn answer_chunk_request(
        self: &Arc<Self>,
        peer: RelayId,
        id: u64,
        query: ChunkQuery,
        permit: Permit,
    ) {
        let leader = self.clone();
        self.spawn_task(async move {
            let result = leader.read_chunk(query, false).await;
            leader.send_frame(peer, LinkFrame::ChunkResponse(id, result));
            drop(permit);
        });
    }

    /// Returns `None` if `home` does not answer.
    async fn request_chunk(
        self: &Arc<Self>,
        home: RelayId,
        query: ChunkQuery,
        reader: AccountId,
    ) -> Option<Result<Blob, ApiError>> {
        let descriptor = self.relay.descriptors.get(home).await.ok()?;
        if descriptor.is_some_and(|descriptor| !descriptor.protocol_versions.contains(&4)) {
            return Some(Err(self.explain_version_3_home(home, query.owner).await));
        }
        let (peer, mut is_answered) = (self.links.get_peer(home), true);
        let request = async {
            let send_request = |id| self.send_frame(home, LinkFrame::ChunkRequest(id, query));
            let result = peer.chunk_requests.run_peer_request(&peer, send_request).await;
            is_answered = result.is_some();
            result.unwrap_or_else(|| Err(ApiError::new(ErrorCode::Unavailable, "")))
        };
        let result = peer.chunk_limiter.run_operation(reader, request).await;
        is_answered.then_some(result)
    }

    /// Such a relay stores no attachment, and cannot say whether `owner` has left it.
    async fn explain_version_3_home(&self, home: RelayId, owner: AccountId) -> ApiError {
        match self.relay.directory.look_up_route(owner).await {
            Ok(Some(route)) if route.home != home => ApiError::new_moved(route),
            Ok(_) => {
                let detail = format!("{home}, the home of {owner}, has protocol version 3");
                ApiError::new(ErrorCode::NotFound, detail)
            }
            Err(error) => error.into(),
        }
    }

    async fn read_chunk(&self, query: ChunkQuery, is_owner: bool) -> Result<Blob, ApiError> {
        self.relay.settings.rate_limits.check_chunk_read(query.owner)?;
        let operation =
            self.call_partition(|request_id| Input::GetChunk { request_id, query, is_owner });
        let response = self.chunk_reads.run_operation(query.owner, operation).await?;
        Ok(Response::Account(response).into_chunk()?)
    }

    async fn call_partition(
        &self,
        create_input: impl FnOnce(RequestId) -> Input,
    ) -> Result<AccountResponse, ApiError> {
        let (reply, response) = Reply::channel();
        self.send_request(reply, create_input);
        response.await
    }
}
