//! The base URL of a relay's client API.

use std::fmt;
use std::str::FromStr;

use http::Uri;
use vireo_protocol::RelayId;

use crate::Error;

/// `https://HOST[:PORT][/PATH][#RELAY_ID]`. The relay id pins a self-signed certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RelayUrl {
    /// An IPv6 address keeps its brackets.
    host: String,
    port: u16,
    path: String,
    pub(super) relay: Option<RelayId>,
}

impl RelayUrl {
    pub(super) fn host_name(&self) -> &str {
        self.host.trim_matches(['[', ']'])
    }

    #[cfg(not(target_family = "wasm"))]
    pub(super) fn to_address(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }

    pub(super) fn to_socket_url(&self) -> String {
        let (Self { host, port, path, .. }, version) = (self, vireo_protocol::PROTOCOL_VERSION);
        format!("wss://{host}:{port}{path}/v1/socket?protocol_version={version}")
    }

    pub(super) fn to_watch_url(&self) -> String {
        format!("wss://{}:{}{}/v1/leader", self.host, self.port, self.path)
    }
}

impl FromStr for RelayUrl {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let create_error = |cause: &dyn fmt::Display| {
            Error::InvalidArgument(format!(
                "relay URL {text:?} is not https://HOST[:PORT][#RELAY_ID]: {cause}"
            ))
        };
        let (base, relay) = match text.trim().split_once('#') {
            Some((base, id)) => (base, Some(id.parse().map_err(|error| create_error(&error))?)),
            None => (text.trim(), None),
        };
        let uri: Uri = base.parse().map_err(|error| create_error(&error))?;
        let (Some("https"), Some(authority)) = (uri.scheme_str(), uri.authority()) else {
            return Err(create_error(&"the scheme is not https"));
        };
        let port = match authority.port_u16() {
            Some(port) => port,
            None if authority.as_str() == authority.host() => 443,
            None => return Err(create_error(&"the port is not a number up to 65535")),
        };
        let path = uri.path().trim_end_matches('/').to_owned();
        Ok(Self { host: authority.host().to_owned(), port, path, relay })
    }
}

/// Omits the relay id.
impl fmt::Display for RelayUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "https://{}:{}{}", self.host, self.port, self.path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_default_port_path_ipv6_and_relay_id() {
        let url: RelayUrl = "https://relay.test/".parse().unwrap();
        assert_eq!(url.to_socket_url(), "wss://relay.test:443/v1/socket?protocol_version=4");
        let relay = RelayId([7; 32]);
        let url: RelayUrl = format!("https://[::1]:8443/vireo/#{relay}").parse().unwrap();
        assert_eq!(url.to_socket_url(), "wss://[::1]:8443/vireo/v1/socket?protocol_version=4");
        assert_eq!((url.host_name(), url.relay), ("::1", Some(relay)));
    }

    #[test]
    fn refuses_invalid_urls() {
        for text in ["", "a.test", "http://a.test", "https://a.test:99999", "https://a.test#x"] {
            assert!(matches!(text.parse::<RelayUrl>(), Err(Error::InvalidArgument(_))), "{text}");
        }
    }
}
