//! A Web Push service on the loopback interface, which accepts every wake-up.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result};
use axum::Router;
use axum::http::StatusCode;
use tokio::net::TcpListener;

/// Serves until the process ends.
pub async fn start_push_service() -> Result<SocketAddr> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))
        .await
        .context("cannot start the push service")?;
    let address = listener.local_addr()?;
    let router = Router::new().fallback(async || StatusCode::CREATED);
    tokio::spawn(axum::serve(listener, router).into_future());
    Ok(address)
}
