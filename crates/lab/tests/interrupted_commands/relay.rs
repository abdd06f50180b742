//! Stands between one run of a command and etcd, and takes each request and each answer to a write through a gate.

use crate::gate::{Gate, Step};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper::{Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use prost::Message;
use std::convert::Infallible;
use std::sync::Arc;
use tokio::net::TcpListener;
use tonic::body::Body;
use tonic::transport::Channel;
use tower::ServiceExt;

/// A gRPC message follows a flag and its length.
const MESSAGE_HEADER_BYTES: usize = 5;

pub async fn serve(listener: TcpListener, etcd: Channel, gate: Arc<Gate>) {
    while let Ok((stream, _)) = listener.accept().await {
        _ = stream.set_nodelay(true);
        let (etcd, gate) = (etcd.clone(), gate.clone());
        let service = hyper::service::service_fn(move |request| {
            let (etcd, gate) = (etcd.clone(), gate.clone());
            let lost = || tonic::Status::unavailable("the connection is lost").into_http();
            async move { Ok::<_, Infallible>(relay(request, etcd, &gate).await.unwrap_or_else(lost)) }
        });
        tokio::spawn(http2::Builder::new(TokioExecutor::new()).serve_connection(TokioIo::new(stream), service));
    }
}

async fn relay(request: Request<Incoming>, etcd: Channel, gate: &Gate) -> Option<Response<Body>> {
    let (head, body) = request.into_parts();
    let method = head.uri.path().rsplit('/').next()?.to_owned();
    // Other requests may be streams, which never end.
    let (txn, body) = if method == "Txn" {
        let bytes = body.collect().await.ok()?.to_bytes();
        (Txn::decode(bytes.get(MESSAGE_HEADER_BYTES..)?).ok(), Body::new(Full::new(bytes)))
    } else {
        (None, Body::new(body))
    };
    gate.lets_pass(Step::EtcdRequest(txn.as_ref().map_or(method, Txn::describe))).await.then_some(())?;
    let answer = etcd.oneshot(Request::from_parts(head, body)).await.ok()?;
    // Losing the answer to a read is the same as losing the read.
    let only_reads = txn.is_some_and(|txn| txn.then.iter().chain(&txn.otherwise).all(|op| op.get.is_some()));
    (only_reads || gate.lets_pass(Step::EtcdAnswer).await).then_some(answer)
}

/// As much of etcd's `TxnRequest` as tells what it does.
#[derive(Message)]
struct Txn {
    #[prost(message, repeated, tag = "2")]
    then: Vec<Operation>,
    #[prost(message, repeated, tag = "3")]
    otherwise: Vec<Operation>,
}

#[derive(Message)]
struct Operation {
    #[prost(message, optional, tag = "1")]
    get: Option<Key>,
    #[prost(message, optional, tag = "2")]
    put: Option<Key>,
    #[prost(message, optional, tag = "3")]
    delete: Option<Key>,
}

#[derive(Message)]
struct Key {
    #[prost(string, tag = "1")]
    key: String,
}

impl Txn {
    fn describe(&self) -> String {
        let verbs = self.then.iter().flat_map(|op| [("get", &op.get), ("put", &op.put), ("delete", &op.delete)]);
        let words = verbs.filter_map(|(verb, key)| Some(format!("{verb} {}", key.as_ref()?.key)));
        words.collect::<Vec<_>>().join(", ")
    }
}
