//! Forwards ephemeral messages once, without storing them. Only the receiving device verifies them.

use std::sync::Arc;

use vireo_core::Input;
use vireo_protocol::{AccountId, ApiError, Ephemeral, LinkFrame, RelayId, Signed};

use super::Permit;
use crate::Leader;
use crate::api::Reply;

impl Leader {
    /// Sends `message` of a logged-in device to the last known home of its recipient.
    pub(crate) async fn send_ephemeral(
        self: &Arc<Self>,
        message: Signed<Ephemeral>,
    ) -> Result<(), ApiError> {
        let (sender, recipient) = (message.flow.sender, message.flow.recipient);
        self.check_ephemeral(sender, sender).await?;
        let route = self.resolve_route(recipient).await?;
        self.relay.routes.update_route(route);
        self.send_frame(route.home, LinkFrame::Ephemeral(Box::new(message)));
        Ok(())
    }

    pub(super) fn deliver_ephemeral(
        self: &Arc<Self>,
        peer: RelayId,
        message: Signed<Ephemeral>,
        permit: Permit,
    ) {
        let (sender, recipient) = (message.flow.sender, message.flow.recipient);
        if message.validate().is_ok()
            && !self.moderation.get_restrictions().is_blocked(sender, peer)
            && self.relay.sessions.has_sessions(recipient)
            && let Some(check) = self.relay.sessions.ephemeral_checks.start_check(recipient)
        {
            let leader = self.clone();
            self.spawn_task(async move {
                if leader.check_ephemeral(recipient, sender).await.is_ok() {
                    leader.relay.sessions.push_ephemeral(message);
                }
                drop((check, permit));
            });
        }
    }

    async fn check_ephemeral(
        self: &Arc<Self>,
        account: AccountId,
        sender: AccountId,
    ) -> Result<(), ApiError> {
        let (reply, response) = Reply::channel();
        self.send_request(reply, |request_id| Input::CheckEphemeral {
            request_id,
            account,
            sender,
        });
        response.await.map(drop)
    }
}
