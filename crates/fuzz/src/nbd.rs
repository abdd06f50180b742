//! Both ends of NBD.

use blockpool_nbd::{Client, Command, ExportInfo, Exports, Handshake, MAX_PAYLOAD_BYTES, Negotiated, Negotiation};
use blockpool_nbd::{Outcome, Request, Tls, Uri};
use std::io::{self, Cursor};
use tokio::io::{join, sink};

const SIZE_BYTES: u64 = (1 << 40) + 5;

struct TwoExports;

impl Exports for TwoExports {
    type Export = ();

    const HAS_BLOCK_STATUS: bool = true;

    async fn list(&mut self) -> Result<Vec<String>, String> {
        Ok(vec!["disk".into(), "image".into()])
    }

    async fn open(&mut self, name: &str) -> Result<(ExportInfo, ()), String> {
        match name {
            "disk" | "image" => {
                Ok((ExportInfo { size_bytes: SIZE_BYTES, read_only: name == "image", multi_conn: true }, ()))
            }
            _ => Err(format!("no export is named {name:?}")),
        }
    }
}

fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().build().expect("a runtime starts").block_on(future)
}

/// The input is all that a guest sends: its handshake, then requests.
pub fn nbd_server(input: &[u8]) {
    for tls in [Tls::Off, Tls::Required] {
        let mut rest = input;
        if let Ok(Outcome::Transmit(negotiated)) = block_on(negotiate(&mut rest, tls)) {
            transmit(rest, &negotiated);
        }
    }
}

async fn negotiate(input: &mut &[u8], tls: Tls) -> io::Result<Outcome<()>> {
    let mut stream = join(input, sink());
    let mut handshake = Handshake::greet(&mut stream).await?;
    match handshake.negotiate(&mut stream, &mut TwoExports, tls).await? {
        Outcome::StartTls => handshake.negotiate(&mut stream, &mut TwoExports, Tls::Started).await,
        Outcome::Transmit(_) if tls == Tls::Required => panic!("an export was opened without TLS"),
        outcome => Ok(outcome),
    }
}

fn transmit(mut input: &[u8], Negotiated { info, style, .. }: &Negotiated<()>) {
    while let Some(Ok(request)) = input.first_chunk().map(Request::decode) {
        let mut out = Vec::new();
        request.encode(&mut out);
        assert_eq!(out, input[..Request::BYTES]);
        match (info.check(&request, *style), request.command) {
            (Err(refusal), _) => style.error(request.cookie, refusal.errno, refusal.message, &mut out),
            (Ok(()), Command::Flush | Command::Disconnect) => style.done(request.cookie, &mut out),
            (Ok(()), command) => {
                assert!(
                    request.length > 0 && u128::from(request.offset) + u128::from(request.length) <= SIZE_BYTES.into()
                );
                assert!(request.payload_bytes() <= MAX_PAYLOAD_BYTES as usize);
                assert!(!(info.read_only && command.changes_content()));
                if command == Command::Read {
                    style.data_header(&request, &mut out);
                }
            }
        }
        input = input.get(Request::BYTES + request.payload_bytes()..).unwrap_or_default();
    }
}

/// The input is all that an array sends, and is also tried as a URI.
pub fn nbd_client(input: &[u8]) {
    _ = String::from_utf8_lossy(input).parse::<Uri>();
    block_on(async {
        let mut negotiation = Negotiation::start(join(Cursor::new(input.to_vec()), sink())).await.ok()?;
        _ = negotiation.list().await;
        let (stream, info) = negotiation.go("disk").await.ok()?;
        let client = Client::new(stream, info);
        for (request, length) in [(client.read(0, 8), 8), (client.write(0, b"new"), 0), (client.read(8, 40), 40)] {
            assert!(request.await.map_or(length, |bytes| bytes.len()) == length);
        }
        Some(())
    });
}
