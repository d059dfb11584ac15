//! Name resolution that a slow name server can delay only once, and only for its own names.

use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use quick_cache::sync::Cache;
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;

/// Resolves the names of relays, mirrors, directory nodes and proxies.
pub static NODE_RESOLVER: LazyLock<Resolver> = LazyLock::new(Resolver::default);

/// Runs at most one lookup for each name, on its own bounded set of threads, because `getaddrinfo`
/// cannot be cancelled. A lookup outlives its callers, so that their next attempt has its result.
pub struct Resolver {
    names: Cache<String, watch::Sender<NameState>>,
    thread_permits: Arc<Semaphore>,
    look_up_host: Arc<LookUpHost>,
}

type LookUpHost = dyn Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync;

#[derive(Default)]
struct NameState {
    /// Set while a lookup is running.
    started_at: Option<Instant>,
    /// The result of the last successful lookup.
    addresses: Vec<IpAddr>,
    /// Set if the last lookup has failed.
    error: Option<String>,
}

impl NameState {
    fn finish_lookup(&mut self, result: io::Result<Vec<IpAddr>>) {
        self.started_at = None;
        self.error = result.as_ref().err().map(ToString::to_string);
        if let Ok(addresses) = result {
            self.addresses = addresses;
        }
    }
}

impl Default for Resolver {
    fn default() -> Self {
        Self::new(Arc::new(|host| {
            Ok((host, 0).to_socket_addrs()?.map(|address| address.ip()).collect())
        }))
    }
}

impl Resolver {
    fn new(look_up_host: Arc<LookUpHost>) -> Self {
        let thread_permits = Arc::new(Semaphore::new(MAX_THREAD_COUNT));
        Self { names: Cache::new(MAX_NAME_COUNT), thread_permits, look_up_host }
    }

    /// Resolves `address` (`host:port`). If the lookup is slow, returns the result of the last one.
    pub async fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = address.parse() {
            return Ok(vec![literal]);
        }
        let Some((host, Ok(port))) =
            address.rsplit_once(':').map(|(host, port)| (host, port.parse::<u16>()))
        else {
            return Err(io::Error::other(format!("address is {address:?}, expected HOST:PORT")));
        };
        let name = self.names.get_or_insert_with(host, || io::Result::Ok(Default::default()))?;
        let (mut states, mut limit) = (name.subscribe(), LOOKUP_TIMEOUT);
        name.send_if_modified(|state| {
            if state.started_at.is_none() {
                match self.start_lookup(host.to_owned(), name.clone()) {
                    Ok(()) => state.started_at = Some(Instant::now()),
                    Err(error) if state.addresses.is_empty() => state.finish_lookup(Err(error)),
                    // Other names have taken all threads, which must not affect a known name.
                    Err(_) => state.error = None,
                }
            }
            if let Some(started_at) = state.started_at.filter(|_| !state.addresses.is_empty()) {
                limit = REFRESH_TIMEOUT.saturating_sub(started_at.elapsed());
            }
            false
        });
        let _ = timeout(limit, states.wait_for(|state| state.started_at.is_none())).await;
        let state = states.borrow();
        let cause = match (state.started_at, &state.error) {
            (None, Some(error)) => error.clone(),
            _ if state.addresses.is_empty() => format!("no answer within {limit:?}"),
            _ => return Ok(state.addresses.iter().map(|&ip| (ip, port).into()).collect()),
        };
        Err(io::Error::other(format!("the DNS lookup of {host:?} failed: {cause}")))
    }

    fn start_lookup(&self, host: String, name: watch::Sender<NameState>) -> io::Result<()> {
        let permit = self.thread_permits.clone().try_acquire_owned().map_err(|_| {
            io::Error::other(format!("{MAX_THREAD_COUNT} other lookups are running"))
        })?;
        let look_up_host = self.look_up_host.clone();
        let run_lookup = move || {
            let result = look_up_host(&host);
            drop(permit);
            name.send_modify(|state| state.finish_lookup(result));
        };
        std::thread::Builder::new().name("resolver".to_owned()).spawn(run_lookup).map(drop)
    }
}

/// glibc's defaults allow two attempts of 5 s at each of three name servers.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a lookup runs before callers get the previous addresses.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(250);
/// Allows a relay to dial all of its peers at once.
const MAX_THREAD_COUNT: usize = 512;
const MAX_NAME_COUNT: usize = 8192;

#[cfg(test)]
mod tests {
    use std::sync::{Mutex, mpsc};

    use futures_util::FutureExt;

    use super::*;

    /// Each lookup of the resolver blocks until the sender provides its result.
    fn create_resolver() -> (Resolver, mpsc::Sender<io::Result<Vec<IpAddr>>>) {
        let (sender, receiver) = mpsc::channel();
        let receiver = Mutex::new(receiver);
        let look_up_host =
            move |_: &str| receiver.lock().unwrap().recv().map_err(io::Error::other)?;
        (Resolver::new(Arc::new(look_up_host)), sender)
    }

    #[tokio::test]
    async fn next_attempt_gets_the_result_of_a_lookup_that_outlived_its_caller() {
        let (resolver, results) = create_resolver();
        assert!(resolver.resolve_address("relay.test:1").now_or_never().is_none());
        for ip in [[127, 0, 0, 1], [127, 0, 0, 2]].map(IpAddr::from) {
            results.send(Ok(vec![ip])).unwrap();
            let mut states = resolver.names.get("relay.test").unwrap().subscribe();
            states.wait_for(|state| state.started_at.is_none()).await.unwrap();
            assert_eq!(resolver.resolve_address("relay.test:2").await.unwrap(), [(ip, 2).into()]);
        }
    }

    #[tokio::test]
    async fn silent_names_take_one_thread_each_and_do_not_block_a_known_name() {
        let (resolver, results) = create_resolver();
        results.send(Ok(vec![[127, 0, 0, 1].into()])).unwrap();
        let expected = resolver.resolve_address("relay.test:1").await.unwrap();
        for index in (0..MAX_THREAD_COUNT).chain(0..MAX_THREAD_COUNT) {
            assert!(resolver.resolve_address(&format!("{index}.test:1")).now_or_never().is_none());
        }
        let error = resolver.resolve_address("new.test:1").await.unwrap_err().to_string();
        assert!(error.contains("DNS lookup") && error.contains("other lookups"), "{error}");
        assert_eq!(resolver.resolve_address("relay.test:1").await.unwrap(), expected);
    }
}
