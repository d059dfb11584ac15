//! The PROXY protocol, versions 1 and 2, with which a TCP balancer names a connection's client.

use std::io;
use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;
use ppp::{HeaderResult, v1, v2};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};

/// The addresses and networks whose connections must start with a header, and may name any client.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Balancers(Vec<IpNet>);

impl Balancers {
    /// Returns whether `address` is a balancer's.
    pub fn contains_address(&self, address: IpAddr) -> bool {
        self.0.iter().any(|network| network.contains(&address.to_canonical()))
    }
}

impl<'de> Deserialize<'de> for Balancers {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let parse_network = |text: String| {
            let network = text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from));
            network.map_err(|_| {
                D::Error::custom(format!("expected an IP address or ADDRESS/PREFIX, got {text:?}"))
            })
        };
        let texts = Vec::<String>::deserialize(deserializer)?;
        texts.into_iter().map(parse_network).collect::<Result<_, _>>().map(Self)
    }
}

/// Reads one header and no byte after it. Returns the client's address, or `None` for a connection
/// of the balancer's own, such as a health check.
pub async fn read_proxy_header(
    stream: &mut (impl AsyncRead + Unpin),
) -> io::Result<Option<IpAddr>> {
    let mut header = vec![0; v2::PROTOCOL_PREFIX.len()];
    stream.read_exact(&mut header).await?;
    if header == v2::PROTOCOL_PREFIX {
        header.extend(stream.read_u16().await?.to_be_bytes());
        let length = stream.read_u16().await?;
        header.extend(length.to_be_bytes());
        stream.take(length.into()).read_to_end(&mut header).await?;
    } else if header.starts_with(v1::PROTOCOL_PREFIX.as_bytes()) {
        while !header.ends_with(b"\n") && header.len() < MAX_TEXT_HEADER_BYTES {
            header.push(stream.read_u8().await?);
        }
    }
    // The parser of version 1 splits its input at byte offsets.
    let is_parsable = header.starts_with(v2::PROTOCOL_PREFIX) || header.is_ascii();
    match is_parsable.then(|| HeaderResult::parse(&header)) {
        Some(HeaderResult::V1(Ok(header))) => Ok(match header.addresses {
            v1::Addresses::Tcp4(addresses) => Some(addresses.source_address.into()),
            v1::Addresses::Tcp6(addresses) => Some(addresses.source_address.into()),
            v1::Addresses::Unknown => None,
        }),
        Some(HeaderResult::V2(Ok(header))) => Ok(match (header.command, header.addresses) {
            (v2::Command::Proxy, v2::Addresses::IPv4(addresses)) => {
                Some(addresses.source_address.into())
            }
            (v2::Command::Proxy, v2::Addresses::IPv6(addresses)) => {
                Some(addresses.source_address.into())
            }
            _ => None,
        }),
        _ => Err(io::Error::new(
            io::ErrorKind::InvalidData,
            "a balancer's connection does not start with a valid PROXY protocol header",
        )),
    }
}

/// Returns a header that names `client`. It has no ports and no destination, which no relay reads.
pub fn format_proxy_header(client: IpAddr) -> String {
    let address = SocketAddr::new(client.to_canonical(), 0);
    v1::Addresses::from((address, address)).to_string()
}

const MAX_TEXT_HEADER_BYTES: usize = 107;

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use proptest::prelude::*;

    use super::*;

    /// Returns the client and the unread bytes.
    fn parse_input(mut input: &[u8]) -> Option<(Option<IpAddr>, Vec<u8>)> {
        let client = read_proxy_header(&mut input).now_or_never().unwrap().ok()?;
        Some((client, input.to_vec()))
    }

    #[test]
    fn header_of_each_version_names_the_client_and_leaves_the_payload() {
        let binary =
            [v2::PROTOCOL_PREFIX, &[0x21, 0x11, 0, 16, 192, 0, 2, 1], &[0; 8], &[4, 0, 1, 0]];
        let health_check = [v2::PROTOCOL_PREFIX, &[0x20, 0, 0, 0]];
        for (header, expected) in [
            (b"PROXY TCP4 192.0.2.1 192.0.2.2 50000 443\r\n".to_vec(), Some("192.0.2.1")),
            (b"PROXY UNKNOWN\r\n".to_vec(), None),
            (binary.concat(), Some("192.0.2.1")),
            (health_check.concat(), None),
            (format_proxy_header("2001:db8::1".parse().unwrap()).into(), Some("2001:db8::1")),
            (format_proxy_header("::ffff:192.0.2.1".parse().unwrap()).into(), Some("192.0.2.1")),
        ] {
            let expected = (expected.map(|text| text.parse().unwrap()), b"\x16\x03".to_vec());
            assert_eq!(parse_input(&[&header[..], b"\x16\x03"].concat()), Some(expected));
            assert_eq!(parse_input(&header[..header.len() - 1]), None);
        }
    }

    #[test]
    fn other_input_is_refused() {
        for input in [
            &[0x16; 200][..],
            b"GET / HTTP/1.1\r\n",
            &b"PROXY ".repeat(100),
            "PROXY UNKNOWN\ré\n".as_bytes(),
        ] {
            assert_eq!(parse_input(input), None);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::with_cases(5000)
        })]

        #[test]
        fn text_header_ends_at_its_line_break(text in "PROXY (TCP4|TCP6|UNKNOWN)[ 0-9.:\r\né]{0,120}") {
            if let Some((_, unread)) = parse_input(text.as_bytes()) {
                prop_assert_eq!(unread, text.split_once('\n').unwrap().1.as_bytes());
            }
        }
    }
}
