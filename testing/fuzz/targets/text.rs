//! Text and JSON forms: parsing never panics, and a parsed value survives a round trip.
#![no_main]

use std::{
    fmt::{Debug, Display},
    str::FromStr,
};

use serde::{Serialize, de::DeserializeOwned};
use vireo_client::{ConversationId, GroupId, LinkCode, MessageId, session::RelayUrl};
use vireo_protocol::*;

libfuzzer_sys::fuzz_target!(|text: &str| {
    check_text::<AccountId>(text);
    check_text::<MessageKey>(text);
    check_text::<attachment::AttachmentId>(text);
    check_text::<RelayUrl>(text);
    check_text::<LinkCode>(text);
    check_text::<GroupId>(text);
    check_text::<MessageId>(text);
    check_text::<ConversationId>(text);
    check_text::<Address>(text);
    check_text::<AddressLink>(text);
    check_text::<Domain>(text);
    check_json::<Address>(text);
    check_json::<Envelope>(text);
    check_json::<CommittedRoute>(text);
    check_json::<Signed<DeviceList>>(text);
    check_json::<Signed<Login>>(text);
    check_json::<Signed<Prekey>>(text);
    check_json::<Signed<RelayDescriptor>>(text);
});

fn check_text<T: FromStr<Err: Debug> + Display>(text: &str) {
    if let Ok(formatted) = text.parse::<T>().map(|value| value.to_string()) {
        assert_eq!(formatted.parse::<T>().unwrap().to_string(), formatted);
    }
}

fn check_json<T: Serialize + DeserializeOwned + Debug + PartialEq>(text: &str) {
    if let Ok(value) = serde_json::from_str::<T>(text) {
        assert_eq!(
            serde_json::from_str::<T>(&serde_json::to_string(&value).unwrap()).unwrap(),
            value
        );
        assert_eq!(decode::<T>(&encode(&value)).unwrap(), value);
    }
}
