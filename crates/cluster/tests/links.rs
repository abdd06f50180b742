//! Links over loopback: who is let in, and what arrives.

use blockpool_block::{Block, Cell, HostId, Incarnation, Random};
use blockpool_cluster::links::{self, Answer, Caller, Dial, Greeted, HostClient, Lane, Links, Question};
use blockpool_cluster::socket::{Buffers, Poller, Readiness};
use blockpool_cluster::tls::{Authority, CertRole, Credentials};
use blockpool_host::{Input, Message};
use std::io;
use std::net::SocketAddr;
use tempfile::TempDir;
use tokio::net::TcpListener;

const A: Incarnation = Incarnation { host: HostId(1), run: 1 };
const B: Incarnation = Incarnation { host: HostId(2), run: 7 };

struct Cluster(TempDir);

impl Cluster {
    fn new() -> Cluster {
        let dir = tempfile::tempdir().unwrap();
        Authority::create(dir.path()).unwrap();
        Cluster(dir)
    }

    /// The member trusts the root of `trusting`, so that a refusal is the other end's doing.
    fn enrol(&self, role: CertRole, trusting: &Cluster) -> Credentials {
        let out = tempfile::tempdir().unwrap();
        Authority::open(self.0.path()).unwrap().enrol(role, "member", &[], out.path()).unwrap();
        let prefix = if role == CertRole::NbdClient { "client-" } else { "" };
        let file = |name| out.path().join(format!("{prefix}{name}.pem"));
        Credentials::from_files(&trusting.0.path().join("ca.pem"), &file("cert"), &file("key")).unwrap()
    }

    fn host(&self) -> Credentials {
        self.enrol(CertRole::Host, self)
    }
}

async fn meet<T>(server: &Credentials, call: impl AsyncFnOnce(SocketAddr) -> T) -> (T, io::Result<Caller>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let answer = async { links::answer(server.cluster_server().unwrap(), listener.accept().await?.0, B).await };
    tokio::join!(call(listener.local_addr().unwrap()), answer)
}

async fn link(client: &Credentials, server: &Credentials, to: Incarnation) -> Option<(Greeted, Greeted)> {
    match meet(server, async |address| links::dial(client.client().unwrap(), address, A, to, Lane::Pool).await).await {
        (Ok(dialled), Ok(Caller::Host(answered))) => Some((dialled, answered)),
        (Err(_), Err(_)) => None,
        _ => panic!("the two ends disagree"),
    }
}

#[tokio::test]
async fn only_the_clusters_hosts_get_a_link_and_only_to_the_incarnation_that_they_ask_for() {
    let (ours, theirs) = (Cluster::new(), Cluster::new());
    let host = ours.host();
    assert!(link(&host, &host, B).await.is_some());
    assert!(link(&host, &host, Incarnation { run: 6, ..B }).await.is_none());
    assert!(link(&theirs.enrol(CertRole::Host, &ours), &host, B).await.is_none());
    assert!(link(&host, &theirs.enrol(CertRole::Host, &ours), B).await.is_none());
    for role in [CertRole::Operator, CertRole::Etcd, CertRole::NbdClient] {
        assert!(link(&ours.enrol(role, &ours), &host, B).await.is_none(), "{role:?} dialled");
        assert!(link(&host, &ours.enrol(role, &ours), B).await.is_none(), "{role:?} answered");
    }
}

#[tokio::test]
async fn only_operators_and_hosts_may_ask_questions() {
    let (ours, theirs) = (Cluster::new(), Cluster::new());
    let connect =
        async |caller: Credentials| meet(&ours.host(), async |at| HostClient::connect(at, &caller).await).await;
    for caller in [
        ours.enrol(CertRole::Etcd, &ours),
        ours.enrol(CertRole::NbdClient, &ours),
        theirs.enrol(CertRole::Operator, &ours),
    ] {
        assert!(matches!(connect(caller).await, (Err(_), Err(_))));
    }
    let (Ok(client), Ok(Caller::Operator(stream))) = connect(ours.enrol(CertRole::Operator, &ours)).await else {
        panic!()
    };
    tokio::spawn(links::serve_operator(stream, async |question| {
        matches!(question, Question::Leave).then_some(Answer::Left)
    }));
    client.leave().await.unwrap();
    assert!(client.status().await.is_err());
}

#[test]
fn an_authority_is_never_replaced_and_an_address_claims_no_role() {
    let cluster = Cluster::new();
    assert!(Authority::create(cluster.0.path()).is_err());
    let (authority, out) = (Authority::open(cluster.0.path()).unwrap(), cluster.0.path().join("out"));
    assert!(authority.enrol(CertRole::Etcd, "etcd", &["Host.Blockpool.Invalid".into()], &out).is_err());
}

struct End {
    links: Links,
    poller: Poller,
    buffers: Buffers,
}

impl End {
    fn new(me: Incarnation) -> End {
        let poller = Poller::new().unwrap();
        End { links: Links::new(me, poller.clone(), 0..), poller, buffers: Buffers::default() }
    }

    fn turn(&mut self) -> Vec<Input> {
        let mut found = Readiness::default();
        self.poller.wait(&mut found, false).unwrap();
        found.iter().for_each(|(token, ready)| self.links.handle_ready(token, ready, &mut self.buffers));
        self.links.flush();
        std::iter::from_fn(|| self.links.poll_input()).collect()
    }

    fn next_dial(&mut self, message: Message) -> Dial {
        self.links.send(B, message);
        self.links.flush();
        self.links.poll_dial().unwrap()
    }
}

fn blocks(number: u64) -> Vec<Block> {
    let mut random = Random::new(number);
    Block::split(&(0..512 * (number % 40)).flat_map(|_| random.next_u64().to_le_bytes()).collect::<Vec<_>>())
}

fn numbered(request: u64) -> Message {
    Message::Pool(blockpool_pool::Message::Fetched { request, blocks: blocks(request) })
}

#[tokio::test]
async fn a_full_queue_drops_the_newest_messages_and_the_rest_arrive_in_order() {
    let (host, mut a, mut b) = (Cluster::new().host(), End::new(A), End::new(B));
    let dial = a.next_dial(numbered(0));
    (1..300).for_each(|number| a.links.send(B, numbered(number)));
    let kept = 300 - a.links.stats().dropped_messages;
    assert!((50..300).contains(&kept));
    let (dialled, answered) = link(&host, &host, B).await.unwrap();
    a.links.handle_dialled(dial, Ok(dialled), &mut a.buffers);
    b.links.handle_answered(answered, &mut b.buffers);

    let mut next = 0;
    while next < kept {
        assert!(a.turn().is_empty());
        for input in b.turn() {
            let Input::Message { from: A, message } = input else { panic!("{input:?}") };
            assert_eq!(format!("{message:?}"), format!("{:?}", numbered(next)));
            next += 1;
        }
    }
    drop(b);
    let inputs = std::iter::repeat_with(|| a.turn()).find(|inputs| !inputs.is_empty()).unwrap();
    assert!(matches!(inputs[..], [Input::LinkDown { peer: B }]));
}

#[tokio::test]
async fn a_revocation_cuts_a_link_whichever_end_has_dialled_it() {
    let ours = Cluster::new();
    for is_caller_revoked in [false, true] {
        let (caller, callee, mut a, mut b) = (ours.host(), ours.host(), End::new(A), End::new(B));
        let dial = a.next_dial(numbered(0));
        let (dialled, answered) = link(&caller, &callee, B).await.unwrap();
        let late = link(&caller, &callee, B).await.unwrap();
        a.links.handle_dialled(dial, dialled.through(&caller.gate).await, &mut a.buffers);
        b.links.handle_answered(answered.through(&callee.gate).await.unwrap(), &mut b.buffers);
        while b.turn().is_empty() {
            assert!(a.turn().is_empty());
        }

        let (judge, revoked, late) =
            if is_caller_revoked { (callee, caller, late.1) } else { (caller, callee, late.0) };
        judge.gate.revoke([revoked.serial().unwrap()]);
        assert!(late.through(&judge.gate).await.is_err());
        for end in [&mut a, &mut b] {
            let inputs = std::iter::repeat_with(|| end.turn()).find(|inputs| !inputs.is_empty()).unwrap();
            assert!(matches!(inputs[..], [Input::LinkDown { .. }]), "{inputs:?}");
        }
    }
}

#[tokio::test]
async fn a_link_is_closed_only_if_it_is_idle_and_leads_to_another_cell() {
    let (host, mut a, mut b) = (Cluster::new().host(), End::new(A), End::new(B));
    let dial = a.next_dial(numbered(0));
    let (dialled, answered) = link(&host, &host, B).await.unwrap();
    a.links.handle_dialled(dial, Ok(dialled), &mut a.buffers);
    b.links.handle_answered(answered, &mut b.buffers);
    let without_b = Cell::all(1).find(|cell| !cell.contains(B.host)).unwrap();
    let mut open_after = |cell, is_used: bool| {
        is_used.then(|| a.links.send(B, numbered(0)));
        a.links.flush();
        a.links.tidy(cell);
        a.links.stats().open
    };
    let steps = [(without_b, true), (without_b, true), (Cell::default(), false), (without_b, false)];
    assert_eq!(steps.map(|(cell, is_used)| open_after(cell, is_used)), [1, 1, 1, 0]);
    assert_eq!(a.next_dial(numbered(0)).after.as_millis(), 0);
}

#[tokio::test]
async fn closing_an_idle_link_is_a_failure_at_neither_end() {
    let (host, mut a, mut b) = (Cluster::new().host(), End::new(A), End::new(B));
    let dial = a.next_dial(numbered(0));
    let (dialled, answered) = link(&host, &host, B).await.unwrap();
    a.links.handle_dialled(dial, Ok(dialled), &mut a.buffers);
    b.links.handle_answered(answered, &mut b.buffers);
    while a.turn().len() + b.turn().len() == 0 {}
    let without = |other: Incarnation| Cell::all(1).find(|cell| !cell.contains(other.host)).unwrap();
    a.links.tidy(without(B));
    b.links.tidy(without(A));
    a.links.tidy(without(B));
    while b.links.stats().open > 0 {
        b.turn();
    }
    assert_eq!([a, b].map(|end| (end.links.stats().open, end.links.stats().failures)), [(0, 0); 2]);
}

#[test]
fn each_failed_dial_is_reported_and_the_next_waits_longer_up_to_a_bound() {
    let mut a = End::new(A);
    let mut fail = || {
        let dial = a.next_dial(numbered(0));
        a.links.handle_dialled(dial, Err(io::ErrorKind::ConnectionRefused.into()), &mut a.buffers);
        assert!(matches!(a.turn()[..], [Input::LinkDown { peer: B }]));
        dial.after.as_millis()
    };
    let waits: Vec<_> = (0..50).map(|_| fail()).collect();
    assert!(waits.is_sorted() && waits[0] == 0 && (100..=250).contains(&waits[49]), "{waits:?}");
}

#[tokio::test]
async fn a_crowd_whose_handshakes_are_long_is_let_in() {
    let host = Cluster::new().host();
    let mut config = rustls::ClientConfig::clone(&host.client().unwrap());
    // A hello of 20 KiB.
    config.alpn_protocols = vec![vec![b'x'; 255]; 80];
    let (config, mut calls) = (std::sync::Arc::new(config), tokio::task::JoinSet::new());
    for _ in 0..50 {
        let (host, config) = (host.clone(), config.clone());
        calls.spawn(
            async move { meet(&host, async |address| links::dial(config, address, A, B, Lane::Pool).await).await },
        );
    }
    assert!(calls.join_all().await.iter().all(|(dialled, answered)| dialled.is_ok() && answered.is_ok()));
}

#[tokio::test]
async fn a_handshake_between_hosts_takes_one_round_trip_and_the_fast_curve() {
    let host = Cluster::new().host();
    let (call, _) = meet(&host, async |address| {
        let socket = tokio::net::TcpStream::connect(address).await.unwrap();
        let connector = tokio_rustls::TlsConnector::from(host.client().unwrap());
        let stream = connector.connect(CertRole::Host.server_name(), socket).await.unwrap();
        let tls = stream.get_ref().1;
        (tls.handshake_kind(), tls.negotiated_key_exchange_group().map(|group| group.name()))
    })
    .await;
    assert_eq!(call, (Some(rustls::HandshakeKind::Full), Some(rustls::NamedGroup::X25519)));
}
