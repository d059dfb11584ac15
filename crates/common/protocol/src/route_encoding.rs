//! The binary form of a route, in which `standby` and `hop` share one integer.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::limits::MAX_HOP_COUNT;
use crate::{AccountId, Hop, RelayId, Route};

#[derive(Serialize, Deserialize)]
#[serde(remote = "Route")]
struct JsonRoute {
    account: AccountId,
    version: u64,
    incarnation: u64,
    home: RelayId,
    standby: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    hop: Option<Hop>,
}

impl Serialize for Route {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return JsonRoute::serialize(self, serializer);
        }
        let kind = match self.hop {
            None => u32::from(self.standby),
            Some(hop) => 2 * u32::from(hop.count) + u32::from(hop.any_relay),
        };
        (self.account, self.version, self.incarnation, self.home, kind).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Route {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let route = if deserializer.is_human_readable() {
            JsonRoute::deserialize(deserializer)?
        } else {
            let (account, version, incarnation, home, kind): (_, _, _, _, u16) =
                Deserialize::deserialize(deserializer)?;
            let hop = (kind > 1).then_some(Hop { count: kind / 2, any_relay: kind % 2 == 1 });
            Self { account, version, incarnation, home, standby: kind > 0, hop }
        };
        match route.hop {
            Some(Hop { count, .. }) if !route.standby || !(1..=MAX_HOP_COUNT).contains(&count) => {
                Err(D::Error::custom(format!(
                    "a hop needs standby = true and a count from 1 to {MAX_HOP_COUNT}; got {} and {count}",
                    route.standby
                )))
            }
            _ => Ok(route),
        }
    }
}
