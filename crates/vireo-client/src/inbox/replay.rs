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
        // The archives from which this device had shown nothing after their positions.
        let (mut unread_archives, mut has_placeholder) = (Vec::new(), false);
        let mut has_unread_placeholder = false;
        if stored.incarnation == acknowledged.incarnation {
            unread_archives = context.profile.read(list_unread_archives).await?;
        }
        while let Some(items) = pages.read_page(&mut cursor).await? {
            if let Some(Item::Dropped { .. }) = items.first() {
                unread_archives.clear();
            }
            for (notice_cursor, envelope, notice) in items.iter().filter_map(Item::decode_notice) {
                let is_own = || {
                    envelope.message.flow.device == own.device
                        && envelope.verify(own.federation).is_ok()
                };
                match notice {
                    Notice::Unshown { cursors } if is_own() => unshown.extend(cursors),
                    Notice::UnreadArchives { archives } if is_own() => {
                        unread_archives = merge_positions(archives, &unread_archives);
                        has_placeholder = false;
                    }
                    Notice::Placeholder { .. } if is_own() => {
                        has_placeholder = true;
                        // The device may not have shown its entry, which must then not keep its old cursor.
                        has_unread_placeholder |= notice_cursor > acknowledged;
                    }
                    _ => {}
                }
            }
        }
        if has_placeholder || has_unread_placeholder {
            unread_archives.clear();
        }
        let restore = context.profile.write(move |database| {
            restore_former_homes(database, acknowledged.incarnation, unread_archives)
        });
        restore.await?;
        Ok(Some(Self { acknowledged, unshown }))
    }
}

/// Raises the positions of `archives` to those in `previous`: a restored outbox can send an old notice again.
fn merge_positions(
    mut archives: Vec<(Archive, u64)>,
    previous: &[(Archive, u64)],
) -> Vec<(Archive, u64)> {
    for (archive, position) in &mut archives {
        let known = previous.iter().filter(|(other, _)| other.incarnation == archive.incarnation);
        *position = known.map(|(_, position)| *position).fold(*position, u64::max);
    }
    archives
}
