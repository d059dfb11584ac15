//! What a restored profile learns from its home about the entries that it reads a second time.
//!
//! An acknowledged message was either shown or requested. A backup has neither record, so a device
//! lists the requested ones in its own timeline before it acknowledges them.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use vireo_protocol::{Cursor, Verify};

use crate::Result;
use crate::context::Context;
use crate::pages::PageReader;
use crate::pages::positions::Item;
use crate::payload::notice::{Archive, Notice};
use crate::profile::former_homes::{list_unread_archives, restore_former_homes};
use crate::profile::history::load_cursor;
use crate::profile::properties::record_restore;
use crate::reader::replay::Replay;

impl Replay {
    /// Returns `None` unless the profile lacks entries that this device has acknowledged.
    pub(super) async fn fetch(context: &Context) -> Result<Option<Self>> {
        let login = context.session.wait_for_login().await?;
        let acknowledged =
            Cursor { incarnation: login.route.incarnation, position: login.acknowledged_position };
        let stored = context.profile.read(load_cursor).await?;
        if acknowledged.position == 0 || acknowledged <= stored {
            return Ok(None);
        }
        context.review.is_replaying.store(true, Ordering::SeqCst);
        let (own, mut unshown) = (context.to_recipient(), BTreeSet::new());
        let (mut pages, mut cursor) = (PageReader::new(context), stored);
        let mut archives = ArchiveProgress::default();
        if stored.incarnation == acknowledged.incarnation {
            archives.record_report(context.profile.read(list_unread_archives).await?);
        }
        while let Some(items) = pages.read_page(&mut cursor).await? {
            if let Some(Item::Dropped { .. }) = items.first() {
                archives = ArchiveProgress::default();
            }
            for (notice_cursor, envelope, notice) in items.iter().filter_map(Item::decode_notice) {
                let is_own = || {
                    envelope.message.flow.device == own.device
                        && envelope.verify(own.federation).is_ok()
                };
                match notice {
                    Notice::Unshown { cursors } if is_own() => unshown.extend(cursors),
                    Notice::UnreadArchives { archives: report } if is_own() => {
                        archives.record_report(report)
                    }
                    Notice::Placeholder { id } if is_own() => {
                        archives.record_placeholder(id.into(), notice_cursor <= acknowledged)
                    }
                    _ => {}
                }
            }
        }
        let unread_archives = archives.list_unread();
        let restore = context.profile.write(move |database| {
            record_restore(database)?;
            restore_former_homes(database, acknowledged.incarnation, unread_archives)
        });
        restore.await?;
        Ok(Some(Self { acknowledged, unshown }))
    }
}

/// How far this device has shown each archive, according to its own notices.
#[derive(Default)]
struct ArchiveProgress {
    /// Each reported archive, and its highest position: a restored outbox can send an old notice again.
    reported: Vec<(Archive, u64)>,
    /// The archives of the last report.
    unfinished: Vec<Archive>,
    /// The origins of the acknowledged placeholders, whose entries the device has shown.
    shown: BTreeSet<Cursor>,
    /// The origins of the other placeholders.
    unacknowledged: BTreeSet<Cursor>,
}

impl ArchiveProgress {
    fn record_report(&mut self, archives: Vec<(Archive, u64)>) {
        self.unfinished = archives.iter().map(|(archive, _)| *archive).collect();
        for (archive, position) in archives {
            match self.reported.iter_mut().find(|(known, _)| *known == archive) {
                Some((_, highest)) => *highest = position.max(*highest),
                None => self.reported.push((archive, position)),
            }
        }
    }

    /// The acknowledged placeholders precede the others.
    fn record_placeholder(&mut self, origin: Cursor, is_acknowledged: bool) {
        if is_acknowledged {
            self.shown.insert(origin);
        } else if !self.shown.contains(&origin) {
            self.unacknowledged.insert(origin);
        }
    }

    /// Lists the archives that may have entries to show, each with the position that precedes them.
    fn list_unread(&self) -> Vec<(Archive, u64)> {
        let find_position = |&(archive, _): &(Archive, u64)| {
            let incarnation = archive.incarnation;
            let range =
                Cursor { incarnation, position: 1 }..=Cursor { incarnation, position: u64::MAX };
            // The device may not have shown this entry, which must then not keep its old cursor.
            if let Some(first) = self.unacknowledged.range(range.clone()).next() {
                return Some((archive, first.position - 1));
            }
            let shown = self.shown.range(range).next_back().map_or(0, |last| last.position);
            let reports =
                self.reported.iter().filter(|(other, _)| other.incarnation == incarnation);
            let position = reports.map(|(_, position)| *position).fold(shown, u64::max);
            self.unfinished.contains(&archive).then_some((archive, position))
        };
        self.reported.iter().filter_map(find_position).collect()
    }
}

#[cfg(test)]
mod tests {
    use vireo_protocol::RelayId;

    use super::*;

    #[test]
    fn archive_continues_after_the_last_acknowledged_placeholder() {
        let [first, second] =
            [1, 2].map(|incarnation| Archive { relay: RelayId([1; 32]), incarnation });
        let mut progress = ArchiveProgress::default();
        progress.record_report(vec![(first, 3), (second, 0)]);
        progress.record_placeholder(Cursor { incarnation: 2, position: 4 }, true);
        assert_eq!(progress.list_unread(), [(first, 3), (second, 4)]);
        progress.record_report(vec![(first, 3)]);
        assert_eq!(progress.list_unread(), [(first, 3)]);
        for position in [4, 7, 8] {
            progress.record_placeholder(Cursor { incarnation: 2, position }, false);
        }
        progress.record_report(vec![(first, 2), (second, 9)]);
        assert_eq!(progress.list_unread(), [(first, 3), (second, 6)]);
        progress.record_report(vec![(first, 3)]);
        assert_eq!(progress.list_unread(), [(first, 3), (second, 6)]);
    }
}
