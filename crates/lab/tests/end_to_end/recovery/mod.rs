//! `blockpool recover` (R27): an empty etcd is rebuilt from the array, whatever state the old cluster is in.

mod findings;
mod interruptions;
mod old_etcd;
mod old_hosts;
mod rescues;
mod restored_etcd;

use crate::harness::{Background, Cluster, MIB, Run, assert_same, nbd, random_bytes, tool, wait_until};
use blockpool_lab::abilities::Ability;
use blockpool_lab::cluster::{ArraySpec, Backend, Node};
use std::net::TcpListener;
use std::thread::JoinHandle;

const REOPEN: &str = "disk reopen --all --accept-data-loss";
const ALL_LEFT: &str = "Daemons that have left in order: 3 of 3.";
const NONE_WAITS: &str = "No disk waits for a host.";

/// No timer logs a write here, so whatever reaches the array was asked for.
fn never_logging(backend: Backend) -> Cluster {
    Cluster::with(|spec| {
        spec.backend = backend;
        spec.settings = vec!["redo.interval='1h'".into()];
    })
}

fn on_mount() -> Option<Cluster> {
    Ability::Fuse.is_here_or_skip().then(|| never_logging(Backend::Mount))
}

fn stop_site(cluster: &Cluster) {
    cluster.ok("drain");
    (0..3).for_each(|host| _ = cluster.terminate(Node::Host(host)).unwrap());
}

/// Does what systemd would for old daemons that end.
fn restart_ended_daemons(cluster: &Cluster, hosts: &[usize]) {
    for host in hosts.iter().copied().map(Node::Host) {
        let status = cluster.wait_for_exit(host).unwrap();
        assert!(status.is_none_or(|status| status.code() == Some(1)), "{host} wouldn't be restarted: {status:?}");
        cluster.start(host).unwrap();
    }
    hosts.iter().for_each(|host| cluster.wait_until_serving(Node::Host(*host)).unwrap());
}

fn keys(cluster: &Cluster, prefix: &str) -> String {
    cluster.etcdctl().args(["get", "--prefix", prefix]).succeeds()
}

/// An empty etcd beside the lab's own, and a configuration for the operator that names it.
struct SpareEtcd {
    config: String,
    _process: Background,
}

impl SpareEtcd {
    fn start(cluster: &Cluster) -> SpareEtcd {
        let ports = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [url, peer] = ports.map(|port| format!("http://{}", port.local_addr().unwrap()));
        let mut etcd = tool("etcd");
        etcd.args(["--data-dir", &cluster.path("spare-etcd"), "--listen-peer-urls", &peer]);
        let process = etcd.args(["--listen-client-urls", &url, "--advertise-client-urls", &url]).start();
        let is_healthy = || tool("etcdctl").args(["--endpoints", &url, "endpoint", "health"]).start().finish();
        wait_until("the spare etcd answers", || is_healthy().status.success());
        let text = std::fs::read_to_string(cluster.config_path()).unwrap().replace(&cluster.etcd()[0].endpoint, &url);
        SpareEtcd { config: cluster.file("spare.toml", text.as_bytes()), _process: process }
    }

    fn command(&self, words: &str) -> String {
        format!("--config {} {words}", self.config)
    }
}

/// Writes a rising number to the first 16 blocks in turn until it is hung up on, and gives the last one acknowledged.
fn write_until_closed(mut client: nbd::Client) -> JoinHandle<u32> {
    std::thread::spawn(move || {
        let write = |number: &u32| {
            let header = nbd::request(nbd::WRITE, u64::from(number % 16) * 4096, 4096);
            std::thread::sleep(std::time::Duration::from_millis(1));
            let sent = client.send(&[header, number.to_le_bytes().repeat(1024)].concat());
            sent.and_then(|()| client.reply()).inspect(|error| assert_eq!(*error, 0)).is_ok()
        };
        (1..).take_while(write).last().unwrap()
    })
}

#[test]
fn losing_only_etcd_under_running_guests_loses_no_write_on_the_stand_in() {
    lose_only_etcd(never_logging(Backend::StandIn));
}

#[test]
fn losing_only_etcd_under_running_guests_loses_no_write_on_a_mount() {
    let Some(cluster) = on_mount() else { return };
    lose_only_etcd(cluster);
}

fn lose_only_etcd(cluster: Cluster) {
    let image = random_bytes(1, MIB);
    cluster.import("golden", &image);
    cluster.ok("disk clone vm0 vm1 vm2 careful gone --from golden");
    cluster.ok("disk delete gone");
    cluster.ok("disk durable-flush careful on");
    [1, 2, 1, 2].into_iter().for_each(|host| cluster.write(host, "vm0", 0, &[0; 4096]));
    let guests = [0, 1, 2].map(|host| {
        let mut client = cluster.start_guest(host, &format!("vm{host}"));
        client.write(0, &[0; 4096]);
        write_until_closed(client)
    });
    let (pinned_name, old_epoch) = (cluster.pinned_name("golden"), cluster.disk("vm0")["epoch"].as_u64());
    let exports = ["vm0", "vm1", "vm2"].map(|disk| cluster.attached_export(disk));

    cluster.lose_etcd();
    for command in ["status", "disk adopt vm0", "array init", "array init --take-over"] {
        assert!(cluster.fails(command).contains("`blockpool recover`"), "{command}");
    }
    assert!(guests.iter().all(|guest| !guest.is_finished()));
    let said = cluster.ok("recover");
    for words in ["images: 1, disks: 4", ALL_LEFT, NONE_WAITS, "an old copy"] {
        assert!(said.contains(words) && !said.contains("Warning") && !said.contains("host-"), "{said}");
    }
    let acknowledged = guests.map(|guest| guest.join().unwrap());
    restart_ended_daemons(&cluster, &[0, 1, 2]);

    let records = keys(&cluster, "/blockpool/names/");
    assert!(cluster.ok("recover --accept-data-loss").contains("nothing is changed"));
    assert_eq!(keys(&cluster, "/blockpool/names/"), records);
    assert_eq!(cluster.disk("careful")["state"], "clean");
    for (disk, last) in acknowledged.into_iter().enumerate() {
        let content = cluster.connect(2 - disk, &format!("vm{disk}")).read(0, MIB);
        for number in last - 15..=last {
            let holds =
                |number: u32| content[number as usize % 16 * 4096..][..4096] == number.to_le_bytes().repeat(1024);
            assert!(holds(number) || number + 15 == last && holds(last + 1), "vm{disk} has lost write {number}");
        }
        assert_same("the rest of the clone", &content[16 * 4096..], &image[16 * 4096..]);
        // The VM reconnects with the token that it had.
        cluster.connect(disk, &exports[disk]).write(0, &[9; 4096]);
    }
    assert!(cluster.disk("vm0")["epoch"].as_u64() > old_epoch);
    assert_eq!(
        (cluster.disk("careful")["durable_flush"].as_bool(), cluster.pinned_name("golden")),
        (Some(true), pinned_name)
    );
    assert!(cluster.fails("image delete golden").contains("4 clones"));
    cluster.ok("disk clone later --from golden");
    cluster.ok("status");
}

#[test]
fn with_etcd_and_all_hosts_gone_a_disk_comes_back_with_all_that_was_logged() {
    // Applying 2,000 scattered blocks takes this array 20 s.
    let cluster = Cluster::with(|spec| spec.array.iops = 100);
    let mut content = vec![0; 256 * MIB];
    cluster.ok("disk create vm --size 256MiB");
    cluster.ok("disk create unwanted --size 1MiB");
    cluster.ok("disk durable-flush vm on");
    let mut client = cluster.start_guest(0, "vm");
    for (index, offset) in (0..content.len()).step_by(128 << 10).enumerate() {
        content[offset..][..4096].copy_from_slice(&random_bytes(index as u64, 4096));
        client.write(offset, &content[offset..][..4096]);
    }
    client.flush();
    cluster.kill_all_hosts().unwrap();
    cluster.restart_array_as(ArraySpec { iops: 100_000, ..cluster.spec().array.clone() }).unwrap();
    assert!(cluster.volume("vm") != content, "the volume has everything already");

    cluster.lose_etcd();
    // These daemons wait, and join by themselves.
    (0..3).for_each(|host| cluster.start(Node::Host(host)).unwrap());
    let said = cluster.ok("recover --abandon-hosts");
    assert!(said.contains("no answer from host-0, host-1, host-2") && said.contains("or gone: vm."), "{said}");
    cluster.wait_for_all_hosts().unwrap();
    // A reader waits in its handshake.
    let mut early = nbd::Client::negotiating(&cluster.socket(0));
    let early = std::thread::spawn(move || (early.go(b"vm").unwrap(), early));
    assert!(cluster.fails("disk attach vm --host host-0").contains("reopen"));
    assert_eq!(cluster.disk("vm")["state"], "waiting");
    cluster.ok("disk delete unwanted");

    assert!(!early.is_finished(), "the reader of a waiting disk has an answer");
    cluster.ok(REOPEN);
    let (reply, mut early) = early.join().unwrap();
    assert_eq!(reply, nbd::REPLY_ACK);
    assert!(early.read(0, 4096) == content[..4096]);
    drop(early);
    cluster.write(0, "vm", 8192, &[9; 4096]);
    content[8192..12288].fill(9);
    cluster.assert_holds(1, "vm", &content);
}

#[test]
fn the_cost_of_a_recovery_grows_only_with_the_number_of_disks_and_no_volume_is_read() {
    let Some(cluster) = on_mount() else { return };
    cluster.import("golden", &random_bytes(1, 64 << 10));
    let mut disks = 0;
    for more in [20, 180] {
        let names: Vec<String> = (disks..disks + more).map(|number| format!("vm{number}")).collect();
        cluster.ok(&format!("disk clone {} --from golden", names.join(" ")));
        disks += more;
        stop_site(&cluster);
        cluster.lose_etcd();
        let before = cluster.array_metrics();
        assert!(cluster.ok("recover --accept-data-loss").contains(&format!("disks: {disks}.")));
        let spent = |name: &str| cluster.array_metrics().sum(name) - before.sum(name);
        let (ops, bytes) = (spent("array_ops_total"), spent("array_bytes_total"));
        assert!(ops <= f64::from(400 + 30 * disks), "{ops} ops for {disks} disks");
        assert!(bytes <= f64::from((128 << 10) + (4 << 10) * disks), "{bytes} bytes for {disks} disks");
        cluster.start_all_hosts().unwrap();
    }
}
