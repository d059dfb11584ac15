//! Optional fields at the end of an unsigned row or frame.

use std::fmt;
use std::marker::PhantomData;
use std::ops::Deref;

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The optional fields of a row or frame, each a variant of the enum `E`.
///
/// In the binary form each item follows the byte 1, and the list ends where its input ends. An empty
/// list has no bytes, so a value that was encoded before its type had the list decodes unchanged.
/// The list must therefore be the last field of the whole row or frame. An unknown variant is an
/// error: send an item only at a protocol version that defines it.
///
/// In JSON it is an array. Mark the field `#[serde(default)]` if its type has a JSON form.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Extensions<E>(pub Vec<E>);

impl<E> Default for Extensions<E> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<E> Deref for Extensions<E> {
    type Target = [E];

    fn deref(&self) -> &[E] {
        &self.0
    }
}

impl<E> FromIterator<E> for Extensions<E> {
    fn from_iter<I: IntoIterator<Item = E>>(items: I) -> Self {
        Self(Vec::from_iter(items))
    }
}

impl<E: Serialize> Serialize for Extensions<E> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return self.0.serialize(serializer);
        }
        let mut tuple = serializer.serialize_tuple(self.len())?;
        self.iter().try_for_each(|item| tuple.serialize_element(&(ITEM_MARKER, item)))?;
        tuple.end()
    }
}

impl<'de, E: Deserialize<'de>> Deserialize<'de> for Extensions<E> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Vec::deserialize(deserializer).map(Self);
        }
        deserializer.deserialize_tuple(2 * MAX_ITEM_COUNT, ListVisitor(PhantomData))
    }
}

struct ListVisitor<E>(PhantomData<E>);

impl<'de, E: Deserialize<'de>> Visitor<'de> for ListVisitor<E> {
    type Value = Extensions<E>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an extension list")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> Result<Self::Value, A::Error> {
        let mut items = Vec::new();
        // Decoding a `u8` fails only at the end of the input.
        while let Ok(Some(marker)) = input.next_element::<u8>() {
            if marker != ITEM_MARKER {
                return Err(A::Error::custom(format_args!("invalid extension marker {marker}")));
            }
            items.extend(input.next_element::<E>()?);
        }
        Ok(Extensions(items))
    }
}

const ITEM_MARKER: u8 = 1;
/// Further items are trailing bytes, which [`crate::decode`] refuses.
const MAX_ITEM_COUNT: usize = 64;

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    enum Item {
        Flag,
        Count(u32),
    }

    type Row = (u8, Extensions<Item>);

    #[test]
    fn empty_list_has_no_bytes_and_items_follow_the_row() {
        for (items, expected) in
            [(vec![], vec![7]), (vec![Item::Count(300), Item::Flag], vec![7, 1, 1, 172, 2, 1, 0])]
        {
            let row: Row = (7, Extensions(items));
            assert_eq!(encode(&row), expected);
            assert_eq!(decode(&expected), Ok(row));
        }
    }

    #[test]
    fn malformed_list_is_refused() {
        let too_long = encode(&(7_u8, Extensions(vec![Item::Flag; MAX_ITEM_COUNT + 1])));
        for bytes in [&[7, 0][..], &[7, 1], &[7, 1, 2], &[7, 1, 1, 172], &too_long] {
            assert!(decode::<Row>(bytes).is_err(), "{bytes:?}");
        }
    }
}
