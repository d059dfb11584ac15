//! Searches the rest of the timeline for this device's resends when an unknown message is requested.

use std::collections::BTreeMap;

use vireo_protocol::{Cursor, Verify};

use crate::Result;
use crate::context::{Context, ResendLog};
use crate::pages::PageReader;
use crate::pages::positions::Item;
use crate::payload::notice::Notice;
use crate::repair::Repairs;
use crate::repair::forgotten_messages::LoggedResends;

impl Context {
    /// Offers the messages whose requests in `items` were answered before the profile was restored.
    pub async fn find_replayed_requests(&self, items: &[Item]) -> Result<()> {
        let (own, mut requests) = (self.to_recipient(), Vec::new());
        let mut has_report = false;
        for (cursor, envelope, notice) in items.iter().filter_map(Item::decode_notice) {
            has_report |= matches!(notice, Notice::RepairAbandoned { .. });
            if let Notice::RepairRequest { device, original, .. } = notice
                && device == own.device
            {
                requests.push((cursor, envelope.message.flow.sender, original));
            }
        }
        if has_report || !requests.is_empty() {
            self.verify_known_recipients().await?;
        }
        if requests.is_empty() {
            return Ok(());
        }
        let now = self.session.wait_for_relay_time().await?;
        let select_unknown = self.profile.read(move |database| {
            let (repairs, mut unknown) = (Repairs { database, own, now }, Vec::new());
            for request @ (_, requester, original) in requests {
                unknown
                    .extend(repairs.is_unknown_message(requester, original.id)?.then_some(request));
            }
            Ok(unknown)
        });
        let requests = select_unknown.await?;
        let Some(&(first_cursor, ..)) = requests.first() else { return Ok(()) };
        let mut log = self.review.resend_log.lock().await;
        log.search_timeline(self, first_cursor).await?;
        let mut forgotten = BTreeMap::<_, Vec<_>>::new();
        for (_, requester, original) in requests {
            if let Some(resends) = log.resends.get(&(requester, original.key)) {
                forgotten.entry(requester).or_default().push((original, resends.clone()));
            }
        }
        let offer = self.profile.write(move |database| {
            forgotten.into_iter().try_for_each(|(recipient, messages)| {
                Repairs { database, own, now }.offer_forgotten_messages(recipient, messages)
            })
        });
        offer.await
    }
}

impl ResendLog {
    async fn search_timeline(&mut self, context: &Context, after: Cursor) -> Result<()> {
        let (own, mut pages) = (context.to_recipient(), PageReader::new(context));
        let mut searched = self.searched_through.map_or(after, |cursor| cursor.max(after));
        while let Some(items) = pages.read_page(&mut searched).await? {
            for (cursor, envelope, notice) in items.iter().filter_map(Item::decode_notice) {
                if let Notice::Resent { recipient, device, keys } = notice
                    && envelope.message.flow.device == own.device
                    && envelope.verify(own.federation).is_ok()
                {
                    for key in keys {
                        let empty = LoggedResends { devices: Vec::new(), cursor };
                        let resends = self.resends.entry((recipient, key)).or_insert(empty);
                        resends.devices.push(device);
                        resends.cursor = cursor;
                    }
                }
            }
            self.searched_through = Some(searched);
        }
        Ok(())
    }
}
