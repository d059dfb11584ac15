//! Typed rows: a key that names the type of its value, which is stored in the binary encoding.

use std::cell::Cell;
use std::convert::Infallible;
use std::marker::PhantomData;
use std::ops::Deref;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use vireo_protocol::{append_encoding, decode};

use crate::prefixes::{AccountTable, Prefix};
use crate::{Keyspace, ReadError, ScanLimit, State};

/// The key, or key prefix, of rows whose values have type `T`.
pub struct Key<T> {
    keyspace: Keyspace,
    length: u8,
    bytes: [u8; MAX_KEY_BYTES],
    value_type: PhantomData<fn() -> T>,
}

impl<T> Key<T> {
    /// Starts a key with a prefix of [`relay`](crate::prefixes::relay) or
    /// [`directory`](crate::prefixes::directory).
    #[inline]
    pub const fn new(prefix: Prefix) -> Self {
        Self::from_keyspace(prefix.keyspace).join(prefix.bytes)
    }

    /// Starts a key with a prefix of [`slot`](crate::prefixes::slot).
    #[inline]
    pub const fn for_slot(slot: u8, prefix: Prefix) -> Self {
        Self::from_keyspace(prefix.keyspace).join(&[slot]).join(prefix.bytes)
    }

    /// Starts a key in `table` of the account copy `storage_id`.
    #[inline]
    pub const fn for_account(storage_id: [u8; 8], table: AccountTable) -> Self {
        Self::from_keyspace(table.keyspace()).join(&storage_id).join(&[table as u8])
    }

    const fn from_keyspace(keyspace: Keyspace) -> Self {
        Self { keyspace, length: 0, bytes: [0; MAX_KEY_BYTES], value_type: PhantomData }
    }

    /// Appends `field`. Panics if the key then exceeds [`MAX_KEY_BYTES`].
    #[inline]
    #[must_use]
    pub const fn join(mut self, field: &[u8]) -> Self {
        let unused_bytes = self.bytes.split_at_mut(self.length as usize).1;
        assert!(field.len() <= unused_bytes.len(), "the key exceeds MAX_KEY_BYTES");
        unused_bytes.split_at_mut(field.len()).0.copy_from_slice(field);
        self.length += field.len() as u8;
        self
    }

    /// Returns the keyspace of the rows.
    pub const fn keyspace(&self) -> Keyspace {
        self.keyspace
    }

    /// Returns the lowest key above every key with this prefix.
    pub fn get_prefix_end(&self) -> Self {
        let last_index = self.iter().rposition(|byte| *byte != 0xff).expect("no prefix is 0xff");
        let mut end = Self { length: last_index as u8 + 1, ..*self };
        end.bytes[last_index] += 1;
        end
    }

    /// Returns the value of the row.
    pub fn read(&self, source: &mut (impl RowSource + ?Sized)) -> Result<Option<T>, ReadError>
    where
        T: DeserializeOwned,
    {
        source.get_row(self.keyspace, self)?.map(|value| decode_row(&value)).transpose()
    }

    /// Sets the value of the row.
    pub fn write(&self, state: &mut (impl State + ?Sized), value: &T)
    where
        T: Serialize,
    {
        encode_row(value, |encoded| state.put_slice(self.keyspace, self, encoded));
    }

    /// Sets the value of a row that the caller knows to be absent. See [`State::insert`].
    pub fn insert(&self, state: &mut (impl State + ?Sized), value: &T)
    where
        T: Serialize,
    {
        encode_row(value, |encoded| state.insert_slice(self.keyspace, self, encoded));
    }

    /// Removes the row, if it is present.
    pub fn delete(&self, state: &mut (impl State + ?Sized)) {
        state.delete(self.keyspace, self);
    }

    /// Returns the rows whose keys have this prefix and are above the full key `after`, which may
    /// be empty.
    pub fn scan(
        &self,
        source: &mut (impl RowSource + ?Sized),
        after: &[u8],
        limit: ScanLimit,
    ) -> Result<Page<T>, ReadError> {
        self.read_page(after, limit, |start, end| {
            source.scan_rows(self.keyspace, start, end, limit)
        })
    }

    /// Like [`Self::scan`], but omits unreadable rows. See [`State::scan_readable`].
    pub fn scan_readable(
        &self,
        source: &mut (impl RowSource + ?Sized),
        after: &[u8],
        limit: ScanLimit,
    ) -> Page<T> {
        let Ok(page) = self.read_page::<Infallible>(after, limit, |start, end| {
            Ok(source.scan_readable_rows(self.keyspace, start, end, limit))
        });
        page
    }

    fn read_page<E>(
        &self,
        after: &[u8],
        limit: ScanLimit,
        scan_range: impl FnOnce(&[u8], &[u8]) -> Result<Vec<(Bytes, Bytes)>, E>,
    ) -> Result<Page<T>, E> {
        let successor = [after, &[0]].concat();
        let (start, end) = (successor.as_slice().max(self), self.get_prefix_end());
        let rows = if start < &end[..] { scan_range(start, &end)? } else { Vec::new() };
        Ok(Page::new(rows, limit))
    }
}

impl<T> Clone for Key<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Key<T> {}

impl<T> Deref for Key<T> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[..usize::from(self.length)]
    }
}

/// The result of a scan of rows whose values have type `T`.
pub struct Page<T> {
    /// The full keys and the encoded values, in key order.
    pub rows: Vec<(Bytes, Bytes)>,
    /// The key after which to continue, if the scan reached its limit.
    pub cursor: Option<Bytes>,
    value_type: PhantomData<fn() -> T>,
}

impl<T> Page<T> {
    /// Wraps the `rows` that a scan with `limit` has returned.
    pub fn new(rows: Vec<(Bytes, Bytes)>, limit: ScanLimit) -> Self {
        let byte_count = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
        let cursor = rows
            .last()
            .filter(|_| limit.is_reached(rows.len(), byte_count))
            .map(|(key, _)| key.clone());
        Self { rows, cursor, value_type: PhantomData }
    }

    /// Returns the full key and the decoded value of each row.
    pub fn decode_rows(self) -> Result<Vec<(Bytes, T)>, ReadError>
    where
        T: DeserializeOwned,
    {
        self.rows.into_iter().map(|(key, value)| Ok((key, decode_row(&value)?))).collect()
    }
}

/// Passes the encoding of `value` to `write`, in a buffer that is reused.
fn encode_row<T: Serialize>(value: &T, write: impl FnOnce(&[u8])) {
    thread_local!(static BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
    let mut buffer = BUFFER.take();
    buffer.clear();
    append_encoding(&mut buffer, value);
    write(&buffer);
    BUFFER.set(buffer);
}

/// Decodes the stored `value` of a row.
pub fn decode_row<T: DeserializeOwned>(value: &[u8]) -> Result<T, ReadError> {
    decode(value).map_err(|error| ReadError::Damaged(error.to_string()))
}

/// A [`State`], or a read-only view of one.
pub trait RowSource {
    /// See [`State::get`].
    fn get_row(&mut self, keyspace: Keyspace, key: &[u8]) -> Result<Option<Bytes>, ReadError>;

    /// See [`State::scan`].
    fn scan_rows(
        &mut self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Result<Vec<(Bytes, Bytes)>, ReadError>;

    /// See [`State::scan_readable`].
    fn scan_readable_rows(
        &mut self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Vec<(Bytes, Bytes)>;
}

impl<S: State + ?Sized> RowSource for S {
    fn get_row(&mut self, keyspace: Keyspace, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.get(keyspace, key)
    }

    fn scan_rows(
        &mut self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Result<Vec<(Bytes, Bytes)>, ReadError> {
        self.scan(keyspace, start, end, limit)
    }

    fn scan_readable_rows(
        &mut self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Vec<(Bytes, Bytes)> {
        self.scan_readable(keyspace, start, end, limit)
    }
}

/// The longest layout, that of `slot::PEER_QUEUES`, has 106 bytes.
pub const MAX_KEY_BYTES: usize = 110;

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryState;
    use crate::prefixes::relay;

    #[test]
    fn scan_returns_the_rows_of_its_prefix_in_pages() {
        const NUMBERS: Key<u16> = Key::new(relay::INVITES);
        let mut state = MemoryState::default();
        for number in [0xfeff_u16, 0xff00, 0xff01, 0xffff] {
            NUMBERS.join(&number.to_be_bytes()).insert(&mut state, &number);
        }
        Key::new(relay::PAUSED_PEERS).write(&mut state, &());

        let (prefix, limit) = (NUMBERS.join(&[0xff]), ScanLimit::from_row_count(2));
        let cursor = prefix.scan(&mut state, &[], limit).unwrap().cursor.unwrap();
        assert_eq!(cursor[..], [0xf0, 0xff, 0x01]);
        let last_page = prefix.scan(&mut state, &cursor, limit).unwrap();
        assert_eq!(last_page.cursor, None);
        assert_eq!(last_page.decode_rows(), Ok(vec![(vec![0xf0, 0xff, 0xff].into(), 0xffff)]));
    }

    #[test]
    fn read_refuses_a_value_of_another_type() {
        let mut state = MemoryState::default();
        Key::new(relay::INVITES).write(&mut state, &(1_u8, 2_u8));
        assert!(Key::<u8>::new(relay::INVITES).read(&mut state).is_err());
    }
}
