//! The endpoints, as a scraper sees them.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicU32, Ordering};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use vireo_metrics::{create_registry, register_counter_fn, serve_metrics};

#[tokio::test]
async fn endpoints_report_current_values() {
    static EVENT_COUNT: AtomicU32 = AtomicU32::new(0);
    let get_count = || EVENT_COUNT.load(Ordering::SeqCst);
    let mut registry = create_registry();
    register_counter_fn(&mut registry, "events", "Events", move || get_count().into());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let check_readiness = move || if get_count() > 0 { Ok(None) } else { Err("starting".into()) };
    tokio::spawn(serve_metrics(listener, registry, check_readiness));

    assert!(get_response(address, "/healthz").await.contains(" 200 "));
    let response = get_response(address, "/readyz").await;
    assert!(response.contains(" 503 ") && response.ends_with("starting\n"), "{response}");

    EVENT_COUNT.store(7, Ordering::SeqCst);
    assert!(get_response(address, "/readyz").await.contains(" 200 "));
    let response = get_response(address, "/metrics").await;
    assert!(response.contains("\nvireo_events_total 7"), "{response}");
    assert!(!response.contains("NaN"), "{response}");
}

async fn get_response(address: SocketAddr, path: &str) -> String {
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    response
}
