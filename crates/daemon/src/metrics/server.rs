//! Serves the page over HTTP. Anybody may ask, so each connection gets one small request and little time.

use super::Scrape;
use super::Stranded;
use crate::acceptor::{Heard, accept_forever};
use crate::former_owners::FormerOwners;
use crate::mailbox::{Event, Mailbox};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode, header, http};
use hyper_util::rt::TokioIo;
use prometheus_client::registry::Registry;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, watch};

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const MAX_HEADER_BYTES: usize = 8 << 10;
const TIME_LIMIT: Duration = Duration::from_secs(10);
/// Each scrape takes the driver away from its clients for a moment, so they come one at a time and this far apart.
const SCRAPE_GAP: Duration = Duration::from_millis(1);

struct Sources {
    driver: Mutex<Mailbox>,
    former_owners: FormerOwners,
    stranded: watch::Receiver<Stranded>,
}

pub async fn serve(
    listener: TcpListener,
    mailbox: Mailbox,
    former_owners: FormerOwners,
    stranded: watch::Receiver<Stranded>,
) {
    let sources = Arc::new(Sources { driver: Mutex::new(mailbox), former_owners, stranded });
    accept_forever(TIME_LIMIT, || listener.accept(), |socket, heard| serve_one_request(socket, heard, sources.clone()))
        .await;
}

async fn serve_one_request(socket: TcpStream, heard: Heard, sources: Arc<Sources>) -> io::Result<()> {
    heard.await_first_bytes(&socket, None).await?;
    let service = service_fn(|request| respond(request, &sources));
    let mut http = http1::Builder::new();
    http.keep_alive(false).max_buf_size(MAX_HEADER_BYTES);
    http.serve_connection(TokioIo::new(socket), service).await.map_err(io::Error::other)
}

async fn respond(request: Request<Incoming>, sources: &Sources) -> http::Result<Response<String>> {
    let refuse = |status| Response::builder().status(status).body(String::new());
    if request.uri().path() != "/metrics" {
        return refuse(StatusCode::NOT_FOUND);
    }
    let snapshot = {
        let mailbox = sources.driver.lock().await;
        tokio::join!(mailbox.ask(Event::Snapshot), tokio::time::sleep(SCRAPE_GAP)).0
    };
    let Some(snapshot) = snapshot else { return refuse(StatusCode::GONE) };
    let unfenced = sources.former_owners.unfenced(&snapshot.status.host.disks).await;
    let (mut registry, mut text) = (Registry::default(), String::new());
    registry.register_collector(Box::new(Scrape { snapshot, unfenced, stranded: sources.stranded.borrow().clone() }));
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to memory can't fail");
    Response::builder().header(header::CONTENT_TYPE, CONTENT_TYPE).body(text)
}
