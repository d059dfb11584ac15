//! Changes to a valid encoding, which reach further into a decoder than arbitrary bytes do.

/// An offset, the number of bytes to remove there, and the bytes to insert.
pub type Edit = (u16, u8, Vec<u8>);

pub fn apply_edit(bytes: &[u8], (offset, removed_count, inserted): &Edit) -> Vec<u8> {
    let start = usize::from(*offset) % (bytes.len() + 1);
    // Half of all edits keep the length.
    let removed_count = removed_count.checked_sub(128).map_or(inserted.len(), usize::from);
    [&bytes[..start], inserted, &bytes[(start + removed_count).min(bytes.len())..]].concat()
}
