//! Identifiers, signed records, wire messages and limits of the Vireo protocol.
//!
//! Every type has one binary form ([`encode`]) and one JSON form. The order of fields and of enum
//! variants is part of the binary form: add variants at the end, and fields as
//! [`Extensions`]. `docs/protocol.md` is the specification.

pub mod account_rows;
mod address;
pub mod attachment;
pub mod call;
mod client;
mod devices;
pub mod directory;
mod encoding;
mod envelope;
mod ephemeral;
mod error;
mod extensions;
mod federation;
mod fleet;
mod ids;
pub mod limits;
mod link;
mod message_key;
pub mod mirror;
pub mod node_query;
mod peer;
mod prekeys;
mod register;
mod route;
mod route_encoding;
mod session;
mod settings;
mod signing;
mod standby;
mod submit_many;
mod tags;
pub mod takeover;
mod time;
mod timeline;
mod verification;
mod version;
mod version_3;

pub use address::*;
pub use client::*;
pub use devices::*;
pub use encoding::*;
pub use envelope::*;
pub use ephemeral::*;
pub use error::*;
pub use extensions::*;
pub use federation::*;
pub use fleet::*;
pub use ids::*;
pub use link::*;
pub use message_key::*;
pub use peer::*;
pub use prekeys::*;
pub use register::*;
pub use route::*;
pub use session::*;
pub use settings::*;
pub use signing::*;
pub use standby::*;
pub use submit_many::*;
pub use tags::*;
pub use time::*;
pub use timeline::*;
pub use verification::*;
pub use version::*;
pub use version_3::Version3;
