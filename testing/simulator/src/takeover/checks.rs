//! The properties: one home at any time, and in the end service with every message exactly once.

use rand::Rng;
use vireo_core::AccountState;
use vireo_protocol::{
    AccountId, AccountRequest, AccountResponse, Cursor, Event, MessageKey, MessageStatus,
    ReadTimeline, RegisterOperation,
};

use super::world::{ACCOUNT_COUNT, EXPORT, Packet, RELAY_COUNT, World};
use crate::fixtures::{create_account_id, create_relay_id, get_relay_index};

impl World {
    pub fn check_safety(&mut self) -> Result<(), String> {
        if self.has_needless_takeover {
            return Err("a mirror has caused the takeover of its running relay".into());
        }
        self.check_single_home()
    }

    fn check_single_home(&mut self) -> Result<(), String> {
        for account in (0..ACCOUNT_COUNT).map(create_account_id) {
            let current = self.read_register(account).route.route;
            for index in 0..RELAY_COUNT {
                if self.can_serve(index)
                    && let Some(route) = self.nodes[index].get_served_route(account)
                    && (route.home, route.incarnation) != (current.home, current.incarnation)
                {
                    return Err(format!(
                        "relay {index} serves {route:?}, but the route is {current:?}"
                    ));
                }
            }
        }
        Ok(())
    }

    /// Ends the faults. Relay 0 either returns, or vanishes and must lose every account.
    pub fn check_liveness(&mut self) -> Result<(), String> {
        let has_vanished = self.random.random();
        // A relay that a repair has taken over reports its routes when it returns.
        let is_report_due = self.is_report_requested(0);
        if has_vanished {
            self.is_silent = true;
            (0..5).for_each(|_| self.advance_time());
            self.start_export(create_account_id(0)).ok_or("the silent relay is not taken over")?;
            self.disconnect_relay();
        } else {
            self.restart_relay(0);
            if is_report_due {
                self.send_report(0);
            }
            self.finish_return();
            self.nodes.truncate(RELAY_COUNT);
        }
        if is_report_due {
            (1..RELAY_COUNT).for_each(|index| _ = self.compare_accounts(index));
        }
        for second in 0..RECOVERY_SECONDS {
            self.advance_time();
            if has_vanished && second % 5 == 0 {
                self.drain_export(second);
            }
            self.deliver_all_packets();
            self.check_single_home()?;
        }
        (0..ACCOUNT_COUNT).try_for_each(|index| self.check_placement(create_account_id(index)))?;
        (0..ACCOUNT_COUNT - 1).try_for_each(|index| self.check_messages(create_account_id(index)))
    }

    /// The user of an account without a policy moves it.
    pub fn drain_export(&mut self, second: usize) {
        self.commit_departures(EXPORT);
        for account in (0..ACCOUNT_COUNT).map(create_account_id) {
            let (summary, relay) = (self.nodes[EXPORT].summarize_account(account), 1 + second % 2);
            // Like the exporter's scan, which resumes each arrival with a read of its register.
            if summary.as_ref().is_some_and(|summary| summary.state == AccountState::Arriving) {
                let (term, export) =
                    (self.terms[EXPORT], self.sealed_copy.as_ref().map(|copy| copy.0));
                let operation = RegisterOperation::Read(account);
                self.packets.push(Packet::Operation { node: EXPORT, term, export, operation });
            }
            if summary.is_some_and(|summary| summary.standby_preferences.is_some()) {
                self.offer_account(account, relay);
            } else if self.read_register(account).route.home == create_relay_id(0) {
                let input = self.create_placement(account, relay);
                self.run_node(relay, Some(input));
            }
        }
    }

    fn check_placement(&mut self, account: AccountId) -> Result<(), String> {
        let route = self.read_register(account).route.route;
        let home = get_relay_index(route.home);
        if !self.can_serve(home) || self.nodes[home].get_served_route(account) != Some(route) {
            let summaries =
                Vec::from_iter(self.nodes.iter_mut().map(|node| node.summarize_account(account)));
            return Err(format!("the home does not serve {route:?}; the nodes have {summaries:?}"));
        }
        for index in usize::from(self.is_sealed)..self.nodes.len() {
            if let Some(summary) = self.nodes[index].summarize_account(account)
                && index != home
                && summary.state != AccountState::Departed
            {
                return Err(format!("node {index} keeps {summary:?}, but the route is {route:?}"));
            }
        }
        Ok(())
    }

    fn check_messages(&mut self, account: AccountId) -> Result<(), String> {
        let after = Cursor { incarnation: 1, position: 0 };
        let request =
            AccountRequest::ReadTimeline(ReadTimeline { after, limit: 1000, archived: false });
        let AccountResponse::Timeline(page) = self.read_at_home(account, request)? else {
            unreachable!("the request asks for the timeline")
        };
        let get_key = |event| {
            if let Event::Message(envelope) = event { Some(envelope.message.key) } else { None }
        };
        let mut keys: Vec<MessageKey> =
            page.entries.into_iter().map(|entry| entry.event).filter_map(get_key).collect();
        keys.sort_unstable();
        let mut expected = self.saved_messages.clone();
        expected.retain(|message| message.flow.recipient == account);
        if !expected.iter().map(|message| &message.key).eq(&keys) {
            return Err(format!(
                "{account} has {} messages, expected the {} saved ones",
                keys.len(),
                expected.len()
            ));
        }
        for message in expected {
            let status =
                self.read_at_home(message.flow.sender, AccountRequest::GetStatus(message.key))?;
            if status != AccountResponse::Status(MessageStatus::Delivered) {
                return Err(format!("the status of {message:?} is {status:?}"));
            }
        }
        Ok(())
    }

    fn read_at_home(
        &mut self,
        account: AccountId,
        request: AccountRequest,
    ) -> Result<AccountResponse, String> {
        let home = get_relay_index(self.read_register(account).route.home);
        self.nodes[home].read_account(account, request).map_err(|error| error.to_string())
    }
}

/// Covers two fences that time out, each with its cooldown.
const RECOVERY_SECONDS: usize = 150;
