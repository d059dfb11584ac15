//! The binary encoding, and byte strings that are base64 in JSON.

use std::borrow::Cow;
use std::fmt;
use std::ops::Deref;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::{Digest as _, Sha256};
use utoipa::ToSchema;

/// Returns the canonical binary (postcard) encoding of `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let length = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default());
    let mut buffer = Vec::with_capacity(length.expect(ENCODING_INVARIANT));
    postcard::to_io(value, &mut buffer).expect(ENCODING_INVARIANT);
    buffer
}

/// Appends the encoding of `value` to `buffer`.
pub fn append_encoding<T: Serialize + ?Sized>(buffer: &mut Vec<u8>, value: &T) {
    postcard::to_io(value, buffer).expect(ENCODING_INVARIANT);
}

/// Decodes a value that occupies all of `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    let cause = match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => return Ok(value),
        Ok((_, rest)) => format!("{} trailing bytes", rest.len()),
        Err(error) => error.to_string(),
    };
    Err(DecodeError { type_name: std::any::type_name::<T>(), length: bytes.len(), cause })
}

/// Bytes are not the encoding of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed {type_name} of {length} bytes: {cause}")]
pub struct DecodeError {
    type_name: &'static str,
    length: usize,
    cause: String,
}

/// Text is not the representation of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid {expected}: {cause}")]
pub struct ParseError {
    expected: &'static str,
    cause: String,
}

impl ParseError {
    pub(crate) fn new(expected: &'static str, cause: impl ToString) -> Self {
        Self { expected, cause: cause.to_string() }
    }
}

/// A byte string of variable length; base64 in JSON.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, ToSchema)]
#[schema(value_type = String, format = Byte)]
pub struct Blob(pub Bytes);

impl Deref for Blob {
    type Target = Bytes;

    fn deref(&self) -> &Bytes {
        &self.0
    }
}

impl<T: Into<Bytes>> From<T> for Blob {
    fn from(bytes: T) -> Self {
        Self(bytes.into())
    }
}

/// Prints the length only, which keeps payloads out of logs.
impl fmt::Debug for Blob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Blob({} bytes)", self.len())
    }
}

impl Serialize for Blob {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.serialize_str(&BASE64_STANDARD.encode(&self.0))
        } else {
            serializer.serialize_bytes(&self.0)
        }
    }
}

impl<'de> Deserialize<'de> for Blob {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            let text = Cow::<str>::deserialize(deserializer)?;
            BASE64_STANDARD.decode(&*text).map(Self::from).map_err(D::Error::custom)
        } else {
            Bytes::deserialize(deserializer).map(Self)
        }
    }
}

/// Defines a byte array type that is raw in the binary encoding and, in JSON, the text of its
/// `Display` and `FromStr` implementations, which matches `$pattern`.
macro_rules! define_byte_array {
    ($(#[doc = $doc:literal])+ $name:ident, $length:literal, $pattern:expr) => {
        $(#[doc = $doc])+
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
        pub struct $name(pub [u8; $length]);

        /// A fast hasher inlines these calls, unlike one for a slice.
        impl std::hash::Hash for $name {
            #[inline]
            fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
                const { assert!($length % 16 == 0) };
                for word in self.0.as_chunks().0 {
                    hasher.write_u128(u128::from_le_bytes(*word));
                }
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, formatter)
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    return serializer.collect_str(self);
                }
                // serde has no fixed-length byte string. postcard writes an f64 as its 8 bytes,
                // unchanged, so this is the encoding of a byte tuple in an eighth of the calls.
                let words: [f64; $length / 8] =
                    std::array::from_fn(|index| f64::from_le_bytes(self.0.as_chunks().0[index]));
                words.serialize(serializer)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    let text = String::deserialize(deserializer)?;
                    return text.parse().map_err(serde::de::Error::custom);
                }
                let words = <[f64; $length / 8]>::deserialize(deserializer)?;
                let mut bytes = [0; $length];
                bytes.copy_from_slice(words.map(f64::to_le_bytes).as_flattened());
                Ok(Self(bytes))
            }
        }

        impl utoipa::PartialSchema for $name {
            fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
                utoipa::openapi::ObjectBuilder::new()
                    .schema_type(utoipa::openapi::Type::String)
                    .description(Some(concat!($($doc),+).trim()))
                    .pattern(Some($pattern))
                    .into()
            }
        }

        impl utoipa::ToSchema for $name {}
    };
}
pub(crate) use define_byte_array;

#[cfg(target_arch = "x86")]
compile_error!("32-bit x86 is unsupported: x87 registers alter the bits of an f64 that is a NaN");

macro_rules! define_base64_array {
    ($(#[doc = $doc:literal])+ $name:ident, $length:literal, $pattern:literal) => {
        define_byte_array!($(#[doc = $doc])+ $name, $length, $pattern);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&BASE64_STANDARD.encode(self.0))
            }
        }

        impl std::str::FromStr for $name {
            type Err = ParseError;

            fn from_str(text: &str) -> Result<Self, ParseError> {
                let name = stringify!($name);
                let bytes = BASE64_STANDARD.decode(text).map_err(|error| ParseError::new(name, error))?;
                convert_to_array(name, &bytes).map(Self)
            }
        }
    };
}

pub(crate) fn convert_to_array<const N: usize>(
    expected: &'static str,
    bytes: &[u8],
) -> Result<[u8; N], ParseError> {
    let length = bytes.len();
    bytes
        .try_into()
        .map_err(|_| ParseError::new(expected, format!("expected {N} bytes, got {length}")))
}

define_base64_array!(
    /// An Ed25519 signature; base64 in JSON.
    Signature, 64, "^[A-Za-z0-9+/]{85}[AQgw]==$"
);
define_base64_array!(
    /// A SHA-256 digest; base64 in JSON.
    Digest, 32, "^[A-Za-z0-9+/]{42}[AEIMQUYcgkosw048]=$"
);
define_base64_array!(
    /// An X25519 public key; base64 in JSON.
    EncryptionKey, 32, "^[A-Za-z0-9+/]{42}[AEIMQUYcgkosw048]=$"
);
define_base64_array!(
    /// 32 unpredictable bytes; base64 in JSON.
    Nonce, 32, "^[A-Za-z0-9+/]{42}[AEIMQUYcgkosw048]=$"
);

impl Digest {
    /// Returns the SHA-256 digest of the concatenation of `parts`.
    pub fn compute(parts: &[&[u8]]) -> Self {
        Self(parts.iter().fold(Sha256::new(), Sha256::chain_update).finalize().into())
    }
}

const ENCODING_INVARIANT: &str = "protocol types have sequences of known length only";
