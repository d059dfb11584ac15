//! The web server of `vireo dev`, for a page that uses the browser package.

use std::net::Ipv4Addr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use axum::routing::get;
use axum::{Json, Router};
use serde_json::Value;
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;
use tower_http::services::ServeDir;

#[derive(clap::Args)]
pub(crate) struct WebArguments {
    /// Serve the files in DIR on localhost, and the list of relays as /relays.json
    #[arg(long, value_name = "DIR")]
    web_root: Option<PathBuf>,
    /// Port of that server; 0 selects a free one
    #[arg(long, value_name = "PORT", default_value_t = 8080, requires = "web_root")]
    web_port: u16,
}

/// A bound port, which is served once the federation is ready.
pub(crate) struct WebServer {
    pub url: String,
    root: PathBuf,
    listener: TcpListener,
}

impl WebServer {
    pub async fn bind(arguments: WebArguments) -> Result<Option<Self>> {
        let WebArguments { web_root: Some(root), web_port } = arguments else { return Ok(None) };
        ensure!(root.is_dir(), "--web-root {} is not a directory", root.display());
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, web_port)).await;
        let listener =
            listener.with_context(|| format!("cannot listen on --web-port {web_port}"))?;
        let url = format!("http://localhost:{}", listener.local_addr()?.port());
        Ok(Some(Self { url, root, listener }))
    }

    pub fn start(self, relays: Vec<Value>) -> AbortOnDropHandle<std::io::Result<()>> {
        let router = Router::new()
            .route("/relays.json", get(Json(relays)))
            .fallback_service(ServeDir::new(self.root));
        AbortOnDropHandle::new(tokio::spawn(axum::serve(self.listener, router).into_future()))
    }
}
