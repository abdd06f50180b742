//! The Prometheus page. The driver counts in plain integers, and a scrape asks it for a copy.

mod page;
mod requests;

pub use requests::RequestStats;

use super::errands::ErrandStats;
use super::mailbox::{Event, Mailbox};
use super::process::Usage;
use axum::http::{StatusCode, header};
use blockpool_cluster::links::{HostStatus, LinkStats};
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(Debug)]
pub struct Snapshot {
    pub status: HostStatus,
    pub usage: Usage,
    pub clients: ClientStats,
    pub links: LinkStats,
    pub errands: ErrandStats,
}

#[derive(Debug)]
pub struct ClientStats {
    pub requests: RequestStats,
    pub read_buffer_bytes: usize,
    pub write_buffer_bytes: usize,
}

pub async fn serve(listener: TcpListener, mailbox: Mailbox) {
    let scrape = move || async move {
        let mut registry = Registry::default();
        registry.register_collector(Box::new(mailbox.ask(Event::Snapshot).await.ok_or(StatusCode::GONE)?));
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to memory can't fail");
        Ok::<_, StatusCode>(([(header::CONTENT_TYPE, CONTENT_TYPE)], text))
    };
    if let Err(error) = axum::serve(listener, axum::Router::new().route("/metrics", axum::routing::get(scrape))).await {
        tracing::warn!(%error, "the metrics page has stopped");
    }
}
