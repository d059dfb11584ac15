//! Tunnels through an HTTP proxy (`CONNECT`, RFC 9110).

use std::io;
use std::sync::Arc;

use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// Which connections pass through a proxy. The default is none. Cheap to clone.
#[derive(Clone, Debug)]
pub struct ProxyRules {
    /// `None` if the proxy's URL is invalid, which fails each connection instead of bypassing it.
    matcher: Option<Arc<Matcher>>,
}

impl ProxyRules {
    /// Uses the proxy at `url`, `[http://][USER:PASSWORD@]HOST[:PORT]`, unless `url` is empty.
    /// `exempt_hosts` is `*` or a comma-separated list of domains, addresses and CIDR ranges.
    pub fn new(url: &str, exempt_hosts: &str) -> Self {
        // The matcher applies `*` only to domains.
        let url = if exempt_hosts.split(',').any(|host| host.trim() == "*") { "" } else { url };
        let matcher = Matcher::builder().https(url.trim()).no(exempt_hosts).build_strict();
        Self { matcher: matcher.ok().map(Arc::new) }
    }

    /// Reads `HTTPS_PROXY` and `NO_PROXY`, or else their lowercase forms.
    pub fn from_environment() -> Self {
        let read_variable = |name: &str| {
            let values = [name, &name.to_lowercase()].map(std::env::var_os);
            let value = values.into_iter().flatten().find(|value| !value.is_empty());
            value.unwrap_or_default().to_string_lossy().into_owned()
        };
        Self::new(&read_variable("HTTPS_PROXY"), &read_variable("NO_PROXY"))
    }

    /// Returns the tunnel to `target` (`host:port`), or `None` for a direct connection.
    pub fn select_tunnel(&self, target: &str) -> io::Result<Option<Tunnel>> {
        // The message omits the URL, which may hold a password.
        let create_error = || {
            io::Error::other("the proxy (HTTPS_PROXY) is not http://[USER:PASSWORD@]HOST[:PORT]")
        };
        let matcher = self.matcher.as_ref().ok_or_else(create_error)?;
        // Parsing also keeps spaces and line breaks out of the request.
        let target_url = format!("https://{target}").parse().map_err(io::Error::other)?;
        match matcher.intercept(&target_url) {
            Some(proxy) if proxy.uri().scheme_str() != Some("http") => Err(create_error()),
            proxy => Ok(proxy.map(|proxy| Tunnel { proxy, target: target.to_owned() })),
        }
    }
}

impl Default for ProxyRules {
    fn default() -> Self {
        Self::new("", "")
    }
}

/// A proxy and the target to request from it.
pub struct Tunnel {
    proxy: Intercept,
    target: String,
}

impl Tunnel {
    /// Returns the proxy's `host:port`.
    pub fn get_proxy_address(&self) -> String {
        let url = self.proxy.uri();
        format!("{}:{}", url.host().unwrap_or_default(), url.port_u16().unwrap_or(80))
    }

    /// Requests the tunnel on `stream`, a new connection to the proxy.
    pub async fn open(&self, stream: &mut (impl AsyncRead + AsyncWrite + Unpin)) -> io::Result<()> {
        let mut request =
            format!("CONNECT {0} HTTP/1.1\r\nHost: {0}\r\n", self.target).into_bytes();
        if let Some(credentials) = self.proxy.basic_auth() {
            request.extend([b"Proxy-Authorization: ", credentials.as_bytes(), b"\r\n"].concat());
        }
        request.extend(b"\r\n");
        stream.write_all(&request).await?;
        // A TLS server waits for its client, so nothing follows the headers.
        let (mut stream, mut bytes) = (stream.take(MAX_RESPONSE_BYTES), Vec::new());
        let cause = loop {
            if stream.read_buf(&mut bytes).await? == 0 {
                break "sent an incomplete response".to_owned();
            }
            let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
            let mut response = httparse::Response::new(&mut headers);
            match (response.parse(&bytes), response.code.unwrap_or_default()) {
                (Ok(httparse::Status::Partial), _) => {}
                (Ok(_), 200..300) => return Ok(()),
                (Ok(_), status) => break format!("refused the tunnel with status {status}"),
                (Err(error), _) => break format!("sent an invalid response: {error}"),
            }
        };
        Err(io::Error::other(format!("the proxy {} {cause}", self.get_proxy_address())))
    }
}

const MAX_RESPONSE_BYTES: u64 = 64 * 1024;
const MAX_HEADER_COUNT: usize = 100;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exempt_hosts_are_connected_directly() {
        for (exempt_hosts, target, is_proxied) in [
            ("", "127.0.0.1:1", true),
            ("*", "127.0.0.1:1", false),
            ("a.test, 127.0.0.0/8", "127.0.0.1:1", false),
            ("a.test, 127.0.0.0/8", "relay.a.test:1", false),
            ("a.test", "relaya.test:1", true),
            ("::1", "[::1]:1", false),
        ] {
            let tunnel =
                ProxyRules::new("proxy.test:8", exempt_hosts).select_tunnel(target).unwrap();
            let address = tunnel.map(|tunnel| tunnel.get_proxy_address());
            assert_eq!(address.as_deref(), is_proxied.then_some("proxy.test:8"), "{target}");
        }
    }

    #[test]
    fn unusable_proxy_or_target_is_an_error() {
        for (url, target) in [
            ("socks5://proxy.test", "a.test:1"),
            ("ftp://proxy.test", "a.test:1"),
            ("http://", "a.test:1"),
            ("proxy.test", "a.test:1\r\nHeader: value"),
        ] {
            assert!(ProxyRules::new(url, "").select_tunnel(target).is_err(), "{url}");
        }
    }

    #[tokio::test]
    async fn request_has_the_credentials_and_a_refusal_has_the_status() {
        let rules = ProxyRules::new("http://user:a%40b@proxy.test/", "");
        let tunnel = rules.select_tunnel("a.test:1").unwrap().unwrap();
        let (mut client, mut proxy) = tokio::io::duplex(1024);
        proxy.write_all(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n").await.unwrap();
        let error = tunnel.open(&mut client).await.unwrap_err();
        assert_eq!(error.to_string(), "the proxy proxy.test:80 refused the tunnel with status 407");
        drop(client);
        let mut request = String::new();
        proxy.read_to_string(&mut request).await.unwrap();
        assert!(request.starts_with("CONNECT a.test:1 HTTP/1.1\r\n"));
        assert!(request.ends_with("Proxy-Authorization: Basic dXNlcjphQGI=\r\n\r\n"));
    }
}
