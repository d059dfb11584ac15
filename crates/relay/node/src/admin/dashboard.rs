//! The dashboard's files. They hold no data, so they need no token.

use axum::Router;
use axum::http::header;
use axum::routing::{MethodRouter, get};

pub(crate) fn build_routes() -> Router {
    Router::new()
        .route("/", serve_file("text/html", include_str!("../../dashboard/index.html")))
        .route("/style.css", serve_file("text/css", include_str!("../../dashboard/style.css")))
        .route("/main.js", serve_file("text/javascript", include_str!("../../dashboard/main.js")))
        .route(
            "/charts.js",
            serve_file("text/javascript", include_str!("../../dashboard/charts.js")),
        )
}

fn serve_file(content_type: &'static str, content: &'static str) -> MethodRouter {
    let headers = [
        (header::CONTENT_TYPE, content_type),
        (
            header::CONTENT_SECURITY_POLICY,
            "default-src 'self'; img-src data:; frame-ancestors 'none'",
        ),
        (header::CACHE_CONTROL, "no-cache"),
    ];
    get((headers, content))
}
