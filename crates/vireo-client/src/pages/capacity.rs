//! Stops the inbox before the history fills the disk.

use vireo_protocol::{Event, TimelineEntry};

use super::positions::Item;
use crate::profile::Profile;
use crate::profile::space::RESERVED_CAPACITY;
use crate::{Error, Result};

/// Removes and returns the first `items` that one transaction can store. Fails if none fits.
pub(crate) async fn take_storable_items(
    profile: &Profile,
    items: &mut Vec<Item>,
) -> Result<Vec<Item>> {
    let expected_bytes = RESERVED_CAPACITY + items.iter().map(estimate_bytes).sum::<u64>();
    let item_count = count_fitting_items(items, profile.measure_capacity(expected_bytes).await?);
    if item_count == 0 && !items.is_empty() {
        return Err(Error::Profile(format!(
            "cannot store entries in {:?}: the disk is full; free space or delete history",
            profile.directory
        )));
    }
    Ok(items.drain(..item_count).collect())
}

fn count_fitting_items(items: &[Item], capacity: u64) -> usize {
    let mut byte_count = RESERVED_CAPACITY;
    let is_fitting = |item: &&Item| {
        byte_count += estimate_bytes(item);
        byte_count <= capacity
    };
    items.iter().take_while(is_fitting).count()
}

fn estimate_bytes(item: &Item) -> u64 {
    match item {
        Item::Entry(TimelineEntry { event: Event::Message(envelope), .. }, _) => {
            INDEX_BYTES + envelope.message.ciphertext.len() as u64
        }
        _ => INDEX_BYTES,
    }
}

/// An entry can change a page of an index that no other entry changes.
const INDEX_BYTES: u64 = 4096;
