//! Thousands of abusive connections neither take a host's memory nor lock honest callers out.

use crate::harness::{Cluster, MIB, Run, Workload, assert_same, nbd, random_bytes, tool, wait_until};
use blockpool_cluster::links::HostClient;
use blockpool_config::Config;
use blockpool_lab::cluster::Node;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

const MEMORY: usize = 64 * MIB;
/// What the guide allows on top of the configured memory.
const ALLOWANCE: usize = 48 * MIB;

fn small_cluster() -> Cluster {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    Cluster::with(|spec| spec.memory_bytes = MEMORY as u64)
}

#[track_caller]
fn assert_kept_to_its_memory(cluster: &Cluster) {
    let peak = cluster.metrics(0).sum("process_resident_memory_max_bytes") as usize;
    println!("the peak was {} MiB", peak / MIB);
    assert!(peak <= MEMORY + ALLOWANCE, "the host took {} MiB", peak / MIB);
}

#[test]
fn abusive_nbd_clients_are_bounded_and_guests_are_still_served() {
    let cluster = small_cluster();
    let image = random_bytes(1, 32 * MIB);
    cluster.import("golden", &image);
    for disk in ["abused", "early", "late"] {
        cluster.ok(&format!("disk clone {disk} --from golden"));
    }
    cluster.import("fills-the-cache", &random_bytes(2, 2 * MEMORY));
    cluster.content(&cluster.uri(0, "fills-the-cache"));
    let early = Workload::start(cluster.start_guest(0, "early"), image.clone(), 2);
    let half_a_write = [nbd::request(nbd::WRITE, 0, 128 << 10), vec![1; 127 << 10]].concat();
    let abuses = [
        nbd::request(nbd::READ, 0, 128 << 10).repeat(6000),
        nbd::request(nbd::READ, 0, 1 << 20).repeat(6000),
        nbd::request(999, 0, 512).repeat(6000),
        half_a_write,
    ];
    let abused = cluster.attach_multi_conn(0, "abused").export;
    let abuse = |bytes: &Vec<u8>| {
        let mut client = cluster.connect(0, &abused);
        client.stream.set_nonblocking(true).unwrap();
        let _ = client.send(bytes);
        client
    };
    let abusers: Vec<_> = abuses.iter().cycle().take(3000).map(abuse).collect();

    let mut late = cluster.start_guest(0, "late");
    late.write(1000, &[7; MIB]);
    assert_same("a newcomer's read", &late.read(1000, MIB), &[7; MIB]);
    early.goes_on();
    assert_kept_to_its_memory(&cluster);
    wait_until("stalled clients have lost their memory", || {
        cluster.metrics(0).series("blockpool_buffer_bytes").all(|(_, bytes)| bytes < (7 * MIB) as f64)
    });
    drop(abusers);
    cluster.assert_holds(1, "early", &early.stop());
}

#[test]
fn strangers_who_never_finish_are_bounded_on_every_listener() {
    let cluster = small_cluster();
    cluster.ok("disk create vm --size 1MiB");
    let vm = cluster.attach_on(0, "vm").export;
    let host = Config::load(&cluster.dir().join("config/host-0.toml")).unwrap().host.unwrap();
    let flood = |address: SocketAddr, bytes: &[u8]| -> Vec<TcpStream> {
        let connect = |_| {
            let mut stranger = TcpStream::connect(address).unwrap();
            stranger.set_nonblocking(true).unwrap();
            let _ = stranger.write_all(bytes);
            stranger
        };
        (0..1000).map(connect).collect()
    };
    let header = |bytes| [&b"GET /metrics HTTP/1.1\r\nX: "[..], &vec![b'a'; bytes]].concat();
    let most_of_a_tls_record = [&[22, 3, 1, 0x40, 0][..], &[1; 16_000]].concat();
    let mut strangers = flood(host.metrics_listen.unwrap(), &header(400_000));
    strangers.extend(flood(host.metrics_listen.unwrap(), &header(8000)));
    strangers.extend(flood(host.listen, &most_of_a_tls_record));
    // So many that a newcomer who waited for their time limits would outlast the test's patience.
    let mute: Vec<_> = (0..2500).map(|_| UnixStream::connect(cluster.socket(0)).unwrap()).collect();

    cluster.connect(0, &vm).write(0, &[1; 4096]);
    cluster.ok("drain");
    assert_kept_to_its_memory(&cluster);
    drop(mute);
    wait_until("every stranger has been hung up on", || {
        let is_open = |stranger: &mut TcpStream| {
            stranger.read_to_end(&mut Vec::new()).is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
        };
        strangers.retain_mut(is_open);
        strangers.is_empty()
    });
}

/// Each handshake waits for etcd, as during an election, so more are under way than have places.
#[test]
fn no_vm_of_a_crowd_is_hung_up_on_while_the_host_is_slow_to_find_its_disk() {
    const VMS: usize = 600;
    const PLACES: usize = 512;
    let cluster = small_cluster();
    cluster.import("golden", &[7; 4096]);
    let (socket, greeted) = (cluster.socket(0), AtomicUsize::new(0));
    cluster.pause(Node::Etcd(0));
    std::thread::scope(|scope| {
        for _ in 0..VMS {
            scope.spawn(|| {
                let mut vm = nbd::Client::negotiating(&socket);
                greeted.fetch_add(1, Ordering::Relaxed);
                vm.go(b"golden").unwrap();
                assert_eq!(vm.read(0, 4096), [7; 4096]);
            });
        }
        wait_until("all places are taken", || greeted.load(Ordering::Relaxed) >= PLACES);
        // The length of the fault, which is more than any caller may dawdle for.
        std::thread::sleep(std::time::Duration::from_secs(6));
        cluster.resume(Node::Etcd(0));
    });
}

#[test]
fn silent_strangers_who_always_call_again_do_not_keep_the_operator_out() {
    // Enough to fill the daemon's places, and most of the kernel's backlog.
    const STRANGERS: usize = 4500;
    let cluster = small_cluster();
    let port = Config::load(&cluster.dir().join("config/host-0.toml")).unwrap().host.unwrap().listen;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let calls = Arc::new(AtomicUsize::new(0));
    for calls in std::iter::repeat_n(calls.clone(), STRANGERS) {
        runtime.spawn(async move {
            loop {
                let Ok(stranger) = tokio::net::TcpStream::connect(port).await else { continue };
                // Otherwise each call would take a port for a minute.
                stranger.set_zero_linger().unwrap();
                calls.fetch_add(1, Ordering::Relaxed);
                let _ = stranger.peek(&mut [0]).await;
            }
        });
    }
    wait_until("the flood has built up", || calls.load(Ordering::Relaxed) > 2 * STRANGERS);
    wait_until("status reaches every host", || {
        cluster.command(&["status"]).start().finish().stdout.contains("OK: 3 of 3 hosts up")
    });
    assert_kept_to_its_memory(&cluster);
}

/// A relay passes the operator's first message on, and the rest only after more strangers have called than have places.
#[test]
fn strangers_who_speak_from_the_operators_own_machine_do_not_push_its_handshake_out() {
    let cluster = small_cluster();
    let config = Config::load(&cluster.dir().join("config/host-0.toml")).unwrap();
    let (port, credentials) = (config.host().unwrap().listen, config.credentials().unwrap());
    let relay = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = relay.local_addr().unwrap();
    std::thread::spawn(move || {
        let (mut operator, mut host) = (relay.accept().unwrap().0, TcpStream::connect(port).unwrap());
        let mut hello = [0; 4096];
        let length = operator.read(&mut hello).unwrap();
        host.write_all(&hello[..length]).unwrap();
        let call = |words: &[u8]| {
            let mut stranger = TcpStream::connect(port).unwrap();
            _ = stranger.write_all(words);
            stranger
        };
        let _strangers = Vec::from_iter((0..600).map(|_| call(&hello[..5])));
        // The last of them has been accepted once a later call has ended.
        _ = call(b"GET / HTTP/1.0\r\n\r\n").read(&mut [0]);
        std::thread::scope(|scope| {
            scope.spawn(|| std::io::copy(&mut &host, &mut &operator));
            _ = std::io::copy(&mut &operator, &mut &host);
        });
    });
    let status = async { HostClient::connect(address, &credentials).await?.status().await };
    assert_eq!(tokio::runtime::Runtime::new().unwrap().block_on(status).unwrap().name, "host-0");
}

/// A guest's read of the array waits for the background thread, and waited there behind every stranger's handshake.
#[test]
fn replayed_tls_hellos_leave_the_background_thread_alone() {
    let cluster = small_cluster();
    let port = Config::load(&cluster.dir().join("config/host-0.toml")).unwrap().host.unwrap().listen.port();
    let daemon = procfs::process::Process::new(cluster.pid(Node::Host(0)).cast_signed()).unwrap();
    let ticks = || {
        let threads = daemon.tasks().unwrap().filter_map(|thread| thread.ok()?.stat().ok());
        let background = threads.filter(|stat| stat.comm == "background").map(|stat| stat.utime + stat.stime).sum();
        [background, daemon.stat().map(|stat| stat.utime + stat.stime).unwrap()]
    };
    let before: [u64; 2] = ticks();
    let replay = format!(
        "import contextlib, socket, ssl, struct
out = ssl.MemoryBIO()
with contextlib.suppress(ssl.SSLWantReadError):
    ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), out, server_hostname='host').do_handshake()
hello = out.read()
for _ in range(5000):
    with socket.create_connection(('127.0.0.1', {port})) as stranger:
        stranger.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))
        stranger.send(hello)
        assert stranger.recv(1) == hello[:1]"
    );
    tool("/usr/bin/python3").args(["-c", &replay]).succeeds();
    let [background, all] = [0, 1].map(|index| ticks()[index].saturating_sub(before[index]));
    println!("the background thread ran for {background} of the daemon's {all} ticks");
    assert!(2 * background < all);
}
