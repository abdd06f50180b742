//! Only commands change who may write to a disk (A1 to A6).

use crate::harness::nbd::{self, Client};
use crate::harness::{Cluster, Held, MIB, Run, assert_same, libnbd, random_bytes, tool, wait_until};
use blockpool_config::Config;
use blockpool_lab::abilities::Ability;
use blockpool_lab::cluster::{Backend, Node};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::fs;
use std::net::TcpListener;
use std::path::Path;

const BLOCK: usize = 4096;
const SIZE: usize = 16 * MIB;

fn with_disk(backend: Backend) -> Cluster {
    let cluster = Cluster::with(|spec| spec.backend = backend);
    cluster.ok(&format!("disk create vm --size {SIZE}"));
    cluster
}

/// Runs the test on the stand-in array and on files.
fn on_both_arrays(test: impl Fn(Cluster)) {
    [Backend::StandIn, Backend::Files].into_iter().for_each(|backend| test(with_disk(backend)));
}

/// The disk's content if its first blocks are filled with these bytes.
fn blocks(bytes: &[u8]) -> Vec<u8> {
    let mut content = vec![0; SIZE];
    content.chunks_mut(BLOCK).zip(bytes).for_each(|(block, byte)| block.fill(*byte));
    content
}

#[track_caller]
fn assert_is_revoked(client: &mut Client) {
    client.start_write(0, &[0xee; BLOCK]);
    assert_eq!(client.reply().unwrap(), nbd::EPERM, "the error of a write");
    client.send(&nbd::request(nbd::READ, 0, BLOCK as u32)).unwrap();
    assert_eq!(client.reply().unwrap(), nbd::EPERM, "the error of a read");
    client.flush();
}

fn status(cluster: &Cluster) -> String {
    cluster.command(&["status"]).start().finish().stdout
}

fn log(cluster: &Cluster, host: usize) -> String {
    fs::read_to_string(cluster.log_path(Node::Host(host))).unwrap()
}

fn host_config(cluster: &Cluster, host: usize) -> std::path::PathBuf {
    cluster.dir().join(format!("config/host-{host}.toml"))
}

#[test]
fn the_plain_name_is_read_only_and_the_log_says_how_to_write() {
    let cluster = with_disk(Backend::StandIn);
    let mut guest = cluster.start_guest(0, "vm");
    guest.write(0, &[1; BLOCK]);
    let (attachments, hints) = (cluster.disk("vm")["attachments"].clone(), |host| {
        log(&cluster, host).matches("`blockpool disk attach vm`").count()
    });
    assert_same("the plain name", &cluster.content(&cluster.uri(0, "vm"))[..BLOCK], &[1; BLOCK]);

    // QEMU gives up at the handshake, and other clients send their writes.
    for _ in 0..3 {
        let qemu = tool("qemu-io").args(["-f", "raw", "-c", "write 0 4k", &cluster.uri(1, "vm")]).start().finish();
        assert!(!qemu.status.success(), "{qemu:?}");
    }
    let script = "h = connect()
assert h.is_read_only()
for change in [lambda: h.pwrite(b'x', 0), lambda: h.trim(KIB, 0), lambda: h.zero(KIB, 0)]:
    assert error(change) == 'EPERM'
assert h.pread(1, 0) == h.pread(1, 1) == b'\\x01'";
    libnbd(&[&cluster.uri(2, "vm")], script);
    wait_until("both hosts have given the hint", || [1, 2].map(hints) == [1, 1]);

    guest.write(BLOCK, &[2; BLOCK]);
    assert_eq!(cluster.disk("vm")["attachments"], attachments);
    cluster.assert_holds(2, "vm", &blocks(&[1, 2]));
}

#[test]
fn an_attach_ends_every_earlier_token_but_takes_a_disk_in_use_only_by_force() {
    on_both_arrays(|cluster| {
        for (first_host, second_host) in [(0, 0), (0, 1)] {
            let first = cluster.attach("vm", first_host, &[]).unwrap();
            let mut old = cluster.connect(first_host, &first.export);
            old.write(0, &[1; BLOCK]);
            let incoming = cluster.attach_incoming(2, "vm");
            let refusal = cluster.fails(&format!("disk attach vm --host host-{second_host}"));
            assert!(refusal.contains("in use on host-0") && refusal.contains("--force"), "{refusal}");
            old.write(BLOCK, &[2; BLOCK]);

            let mut new = cluster.start_guest(second_host, "vm");
            assert_is_revoked(&mut old);
            assert!(!cluster.is_exported(first_host, &first.export) && !cluster.is_exported(2, &incoming.export));
            new.write(2 * BLOCK, &[3; BLOCK]);
            cluster.assert_holds(2, "vm", &blocks(&[1, 2, 3]));
        }
    });
}

#[test]
fn a_paused_host_holds_up_no_attach_and_what_its_guest_sends_never_lands() {
    let cluster = with_disk(Backend::StandIn);
    let mut old = cluster.start_guest(0, "vm");
    old.write(0, &[1; BLOCK]);
    cluster.pause(Node::Host(0));
    old.start_write(BLOCK, &[0xee; BLOCK]);
    let attached = cluster.attach("vm", 1, &[]).unwrap();
    cluster.resume(Node::Host(0));
    assert!(old.reply().ok().is_none_or(|error| error == nbd::EPERM), "a revoked write was acknowledged");
    cluster.connect(1, &attached.export).write(2 * BLOCK, &[3; BLOCK]);
    cluster.assert_holds(0, "vm", &blocks(&[1, 0, 3]));
}

#[test]
fn a_token_works_on_its_own_host_and_a_name_only_at_its_socket() {
    let cluster = with_disk(Backend::StandIn);
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let mut config = Config::load(&host_config(&cluster, 0)).unwrap();
    config.host.as_mut().unwrap().nbd_listen = Some(address);
    fs::write(host_config(&cluster, 0), config.to_toml()).unwrap();
    cluster.restart(Node::Host(0)).unwrap();
    let writes = |uri: &str, block: usize| {
        let write = format!("write -P {block} {} 4k", (block - 1) * BLOCK);
        tool("qemu-io").args(["-f", "raw", "-c", &write, uri]).start().finish().status.success()
    };

    // The configuration says which host this machine is.
    let mut attach = cluster.command(&["disk", "attach", "vm", "--as", "guest-1"]);
    let uri = attach.env("BLOCKPOOL_CONFIG", host_config(&cluster, 0)).succeeds();
    assert_eq!(uri, cluster.uri(0, "vm@guest-1") + "\n");
    let (token, export) = (cluster.current_token("vm").to_string(), cluster.attached_export("vm"));
    let listed = &cluster.disk("vm")["attachments"][0];
    let fields = ["token", "host", "state", "multi_conn", "named"].map(|field| listed[field].clone());
    assert_eq!(json!(fields), json!([token, "host-0", "current", false, true]));
    assert!(writes(uri.trim(), 1) && writes(&cluster.uri(0, &export), 2));
    assert!(writes(&format!("nbd://{address}/{export}"), 3));
    assert!(!writes(&format!("nbd://{address}/vm@guest-1"), 4));
    assert!(!writes(&cluster.uri(1, &export), 4) && !writes(&cluster.uri(1, "vm@guest-1"), 4));

    // A connection keeps the token that the name meant at its handshake.
    let mut old = cluster.connect(0, "vm@guest-1");
    cluster.attach("vm", 0, &["--as", "guest-1", "--force"]).unwrap();
    assert_is_revoked(&mut old);
    assert!(writes(uri.trim(), 4));
    cluster.assert_holds(1, "vm", &blocks(&[1, 2, 3, 4]));
}

#[test]
fn a_new_connection_ends_its_tokens_earlier_ones_unless_it_allows_several() {
    let cluster = with_disk(Backend::StandIn);
    let offers_several = |uri: &str| libnbd(&[uri], "print(connect().can_multi_conn())").trim() == "True";
    let single = cluster.attach_on(0, "vm");
    assert!(!offers_several(&single.uri));
    let mut old = cluster.connect(0, &single.export);
    old.write(0, &[1; BLOCK]);
    cluster.connect(0, &single.export).write(BLOCK, &[2; BLOCK]);
    assert!(old.is_hung_up_on());
    let says_why = |line: &str| line.contains("vm") && line.contains("a newer connection has the same token");
    wait_until("the log says why", || log(&cluster, 0).lines().any(says_why));

    let several = cluster.attach_multi_conn(0, "vm");
    assert!(offers_several(&several.uri));
    let mut clients = [(); 2].map(|()| cluster.connect(0, &several.export));
    clients[1].write(2 * BLOCK, &[3; BLOCK]);
    clients[0].write(3 * BLOCK, &[4; BLOCK]);
    cluster.assert_holds(1, "vm", &blocks(&[1, 2, 3, 4]));
}

#[test]
fn a_token_outlives_its_daemon_and_keeps_its_disk_from_being_removed() {
    on_both_arrays(|cluster| {
        let attached = cluster.attach("vm", 0, &["--as", "guest"]).unwrap();
        cluster.connect(0, &attached.export).write(0, &[1; BLOCK]);
        cluster.restart(Node::Host(0)).unwrap();
        let detach = format!("disk detach vm {}", attached.token);
        for removal in ["disk delete vm", "disk release vm"] {
            let refusal = cluster.fails(removal);
            assert!(refusal.contains(&format!("`blockpool {detach}`")) && refusal.contains("host-0"), "{refusal}");
        }
        cluster.connect(0, "vm@guest").write(BLOCK, &[2; BLOCK]);
        cluster.terminate(Node::Host(0)).unwrap();
        cluster.start(Node::Host(0)).unwrap();
        cluster.wait_until_serving(Node::Host(0)).unwrap();
        let mut guest = cluster.connect(0, &attached.export);
        guest.write(2 * BLOCK, &[3; BLOCK]);
        cluster.assert_holds(1, "vm", &blocks(&[1, 2, 3]));

        cluster.ok(&detach);
        assert_is_revoked(&mut guest);
        let mut reader = cluster.connect(2, "vm");
        assert_eq!(reader.read(0, BLOCK), [1; BLOCK]);
        assert!(cluster.fails("disk delete vm").contains("is being read"));
        cluster.ok("disk delete vm --force");
        cluster.ok(&detach);
        cluster.ok(&format!("disk create vm --size {SIZE} --reuse-name"));
        assert!(!cluster.is_exported(0, &attached.export) && !cluster.is_exported(0, "vm@guest"));
    });
}

#[test]
fn after_an_attach_a_guest_connects_and_writes_without_etcd() {
    let cluster = with_disk(Backend::StandIn);
    cluster.attach("vm", 1, &["--as", "guest"]).unwrap();
    cluster.kill(Node::Etcd(0)).unwrap();
    let mut guest = cluster.connect(1, "vm@guest");
    guest.write(0, &[1; BLOCK]);
    assert_eq!(guest.read(0, BLOCK), [1; BLOCK]);
    assert!(cluster.fails("disk attach vm --host host-0 --force").contains("etcd"));
    guest.write(BLOCK, &[2; BLOCK]);
    cluster.start(Node::Etcd(0)).unwrap();
    cluster.wait_until_serving(Node::Etcd(0)).unwrap();
    cluster.assert_holds(0, "vm", &blocks(&[1, 2]));
}

#[test]
fn a_destinations_writes_wait_for_the_handover_and_hold_up_nothing_else() {
    on_both_arrays(|cluster| {
        cluster.ok("disk create neighbour --size 8MiB");
        let mut source = cluster.start_guest(0, "vm");
        source.write(0, &[1; BLOCK]);
        let (source_token, incoming) = (cluster.current_token("vm"), cluster.attach_incoming(1, "vm"));
        let mut destination = cluster.connect(1, &incoming.export);
        destination.write(0, &[1; BLOCK]);

        // More than the host has for all its other guests' writes.
        let (mut expected, waiting) = (blocks(&[2]), random_bytes(1, 12 * MIB));
        waiting.chunks(MIB).zip(1..).for_each(|(data, mib)| destination.start_write(mib * MIB, data));
        destination.flush();
        source.write(0, &[2; BLOCK]);
        assert_eq!(destination.read(0, BLOCK), [2; BLOCK]);
        cluster.write(1, "neighbour", 0, &random_bytes(2, 8 * MIB));
        cluster.assert_holds(2, "vm", &expected);

        cluster.handover("vm", source_token).unwrap();
        (0..12).for_each(|_| assert_eq!(destination.reply().unwrap(), 0));
        assert_is_revoked(&mut source);
        // These are late.
        cluster.handover("vm", source_token).unwrap();
        cluster.detach("vm", source_token).unwrap();
        cluster.ok(&format!("disk handover vm --to {}", incoming.token));
        destination.write(0, &[3; BLOCK]);
        expected[..BLOCK].fill(3);
        expected[MIB..13 * MIB].copy_from_slice(&waiting);
        cluster.assert_holds(2, "vm", &expected);
    });
}

#[test]
fn a_failed_migration_leaves_the_source_its_disk() {
    on_both_arrays(|cluster| {
        let mut source = cluster.start_guest(0, "vm");
        let incoming = cluster.attach_incoming(1, "vm");
        let mut destination = cluster.connect(1, &incoming.export);
        destination.start_write(BLOCK, &[0xee; BLOCK]);
        // Neither names the token that it takes for a handover. The second can't be told from a late one.
        let refusal = format!("{:#}", cluster.handover("vm", incoming.token).unwrap_err());
        assert!(refusal.contains(&format!("--to {}", incoming.token)), "{refusal}");
        cluster.ok(&format!("disk handover vm --to {}", cluster.current_token("vm")));
        source.write(0, &[1; BLOCK]);

        cluster.detach("vm", incoming.token).unwrap();
        assert_eq!(destination.reply().unwrap(), nbd::EPERM);
        cluster.ok(&format!("disk handover vm --to {}", incoming.token));
        assert_is_revoked(&mut destination);
        source.write(2 * BLOCK, &[3; BLOCK]);
        cluster.assert_holds(1, "vm", &blocks(&[1, 0, 3]));
    });
}

#[test]
fn a_migration_needs_the_source_that_it_names_and_no_rival() {
    let cluster = with_disk(Backend::StandIn);
    let refusal = |options: &str| cluster.fails(&format!("disk attach vm --incoming {options}"));
    assert!(refusal("--host host-1").contains("no current attachment"));
    cluster.attach("vm", 0, &["--as", "guest"]).unwrap();
    assert!(refusal("--host host-0 --as guest").contains("same host and name"));
    assert!(refusal("--host host-1 --from host-2").contains("another host than the source"));
    let incoming = cluster.attach("vm", 1, &["--incoming", "--from", "host-0", "--as", "guest"]).unwrap();
    assert!(refusal("--host host-2").contains(&format!("blockpool disk detach vm {}", incoming.token)));
    assert_eq!(cluster.disk("vm")["attachments"][1]["state"], "incoming");
}

#[test]
fn saved_memory_is_resumed_only_on_the_disk_as_it_was_left() {
    let cluster = with_disk(Backend::StandIn);
    let saved = cluster.attach_on(0, "vm").token;
    cluster.detach("vm", saved).unwrap();
    cluster.content(&cluster.uri(2, "vm"));
    let resumed = cluster.attach("vm", 1, &["--after", &saved.to_string()]).unwrap();
    cluster.connect(1, &resumed.export).write(0, &[1; BLOCK]);
    assert!(cluster.fails(&format!("disk attach vm --host host-0 --after {saved}")).contains("another writer"));
    assert_eq!(cluster.current_token("vm"), resumed.token);
}

#[test]
fn status_and_metrics_name_an_overdue_handover_and_a_host_that_is_gone() {
    let cluster = with_disk(Backend::StandIn);
    let mut source = cluster.start_guest(2, "vm");
    source.write(0, &[1; BLOCK]);
    let incoming = cluster.attach_incoming(1, "vm");
    let mut destination = cluster.connect(1, &incoming.export);
    assert!(status(&cluster).starts_with("OK"));
    destination.start_write(BLOCK, &[2; BLOCK]);
    cluster.kill(Node::Host(2)).unwrap();

    let advice = format!("disk handover vm --to {}", incoming.token);
    wait_until("the handover is overdue", || status(&cluster).contains(&advice));
    let labels = format!("disk=\"vm\",token=\"{}\"", incoming.token);
    assert!(cluster.metrics(1).get("blockpool_handover_wait_seconds", &labels) >= 10.0);
    let said = status(&cluster);
    assert!(said.starts_with("CRITICAL") && said.contains("vm: attached on host-2, which is gone"), "{said}");
    let stranded = |host| cluster.metrics(host).get("blockpool_stranded_attachments", "attached_host=\"host-2\"");
    wait_until("a host reports the stranded attachment", || stranded(0) + stranded(1) == 1.0);

    cluster.ok(&advice);
    assert_eq!(destination.reply().unwrap(), 0);
    let said = status(&cluster);
    assert!(!said.contains("handover") && !said.contains("attached on"), "{said}");
    wait_until("no attachment is stranded", || stranded(0) + stranded(1) == 0.0);
    cluster.assert_holds(0, "vm", &blocks(&[1, 2]));
}

#[test]
fn a_disk_that_waits_is_neither_attached_nor_detached_until_it_is_reopened() {
    let cluster = with_disk(Backend::StandIn);
    cluster.ok("disk create scrap --size 1MiB");
    let [vm, scrap] = ["vm", "scrap"].map(|disk| cluster.attach_on(0, disk));
    let _guests = [&vm, &scrap].map(|attached| {
        let mut guest = cluster.connect(0, &attached.export);
        guest.write(0, &[1; BLOCK]);
        guest
    });
    cluster.ok("drain");
    cluster.kill_all_hosts().unwrap();
    cluster.start_all_hosts().unwrap();
    cluster.wait_for_state("vm", "waiting");
    assert!(cluster.fails("disk attach vm --host host-1").contains("blockpool disk reopen vm"));
    assert!(cluster.fails(&format!("disk detach scrap {}", scrap.token)).contains("blockpool disk reopen scrap"));
    cluster.ok("disk reopen scrap --accept-data-loss");
    cluster.detach("scrap", scrap.token).unwrap();
    cluster.ok("disk delete scrap");

    let survivor = cluster.connect(0, &vm.export);
    assert!(cluster.fails("disk reopen vm --accept-data-loss").contains("stop its VM first"));
    drop(survivor);
    cluster.ok("disk reopen vm --accept-data-loss");
    assert!(cluster.disk("vm")["attachments"] == json!([]) && !cluster.is_exported(0, &vm.export));
    assert!(cluster.fails(&format!("disk attach vm --host host-0 --after {}", vm.token)).contains("afresh"));
    cluster.assert_holds(1, "vm", &blocks(&[1]));
}

#[test]
fn a_disk_is_detached_and_released_with_no_host_running() {
    let cluster = with_disk(Backend::Files);
    cluster.start_guest(0, "vm").write(0, &[1; BLOCK]);
    wait_until("the disk is clean", || cluster.ok("drain").is_empty() && cluster.disk("vm")["state"] == "clean");
    (0..3).for_each(|host| _ = cluster.terminate(Node::Host(host)).unwrap());
    cluster.detach_all("vm");
    cluster.ok("disk release vm");
    assert_same("the released volume", &cluster.volume("vm"), &blocks(&[1]));
}

#[test]
fn of_an_attach_and_a_delete_that_race_exactly_one_succeeds() {
    let cluster = Cluster::start();
    for round in 0..40 {
        let disk = format!("vm{round}");
        cluster.ok(&format!("disk create {disk} --size 1MiB"));
        if round % 2 == 1 {
            cluster.write(1, &disk, 0, &[1; BLOCK]);
        }
        let mut delete = cluster.command(&["disk", "delete", &disk]).start();
        std::thread::sleep(std::time::Duration::from_millis(round));
        let (attached, deleted) = (cluster.attach(&disk, 0, &[]), delete.finish());
        assert!(attached.is_ok() != deleted.status.success(), "{attached:?} {deleted:?}");
        attached.iter().for_each(|attached| cluster.connect(0, &attached.export).write(0, &[2; BLOCK]));
    }
}

#[test]
fn an_attach_amid_a_release_keeps_the_disk() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let cluster = Cluster::with(|spec| spec.backend = Backend::Mount);
    cluster.import("golden", &blocks(&[1, 1]));
    cluster.ok("disk clone vm --from golden");
    let release = Held::when(&cluster, "disk release vm", |change| change.contains("draft"));
    let attached = cluster.attach_on(0, "vm");
    let refused = release.resume().finish();
    assert!(!refused.status.success() && refused.stderr.contains("disk detach vm"), "{refused:?}");
    cluster.connect(0, &attached.export).write(BLOCK, &[2; BLOCK]);
    cluster.assert_holds(1, "vm", &blocks(&[1, 2]));
}

#[test]
fn run_detaches_however_its_command_ends() {
    on_both_arrays(|cluster| {
        let run =
            |command: &[&str]| cluster.command(&["disk", "run", "vm", "--host", "host-0", "--"]).args(command).start();
        let is_detached = || cluster.disk("vm")["attachments"] == json!([]);
        let content = random_bytes(1, SIZE);
        run(&["nbdcopy", "--connections=4", &cluster.file("new.raw", &content), "{}"]).succeeds();
        assert!(is_detached());
        let said = run(&["echo", "a={},b={}", "$HOME {"]).succeeds();
        assert!(said.matches("nbd+unix:///vm@").count() == 2 && said.ends_with(" $HOME {\n"), "{said}");

        for (command, status) in [(["sh", "-c", "exit 7"], 7), (["sh", "-c", "kill -KILL $$"], 137), (["/", "", ""], 1)]
        {
            assert_eq!(run(&command).finish().status.code(), Some(status));
            assert!(is_detached());
        }
        let ready = cluster.path("ready");
        let mut running = run(&["sh", "-c", "trap 'exit 9' TERM; : >\"$0\"; while :; do sleep 0.1; done", &ready]);
        wait_until("the command runs", || Path::new(&ready).exists());
        running.signal(Signal::TERM);
        assert_eq!(running.finish().status.code(), Some(9));
        assert!(is_detached());

        let _guest = cluster.start_guest(1, "vm");
        let refused = run(&["rm", &ready]).finish();
        assert!(refused.stderr.contains("in use on host-1") && Path::new(&ready).exists(), "{refused:?}");
        cluster.assert_holds(2, "vm", &content);
    });
}

#[test]
fn bad_input_gets_one_line_and_leaves_the_guest_its_disk() {
    on_both_arrays(|cluster| {
        cluster.import("golden", &[1; BLOCK]);
        let mut guest = cluster.start_guest(0, "vm");
        let (before, token): (Value, _) = (cluster.disk("vm")["attachments"].clone(), cluster.current_token("vm"));
        let long_name = format!("attach vm --host host-1 --force --as {}", "x".repeat(65));
        for (command, complaint) in [
            ("attach vm --force", "--host"),
            ("attach vm --host nowhere --force", "no host named"),
            ("attach vm --host host-1 --incoming --from nowhere", "no host named"),
            ("attach vm --host host-1 --force --from host-0", "--incoming"),
            ("attach vm --host host-1 --incoming --after 0123456789abcdef", "--after"),
            ("attach vm --host host-1 --force --as a/b", "letters, digits"),
            ("attach vm --host host-1 --force --as 0123456789abcdef", "taken for a token"),
            (&long_name, "1 to 64"),
            ("attach nothing --host host-1", "no disk named"),
            ("attach vm@guest --host host-1", "no disk named"),
            ("attach golden --host host-1", "is an image"),
            ("detach vm 123", "16 hexadecimal digits"),
            ("detach vm +123456789abcdef", "16 hexadecimal digits"),
            ("detach nothing 0123456789abcdef", "no disk named"),
            ("handover vm", "TOKEN"),
            ("handover vm 0123456789abcdef --to 0123456789abcdef", "--to"),
            ("run vm --host host-1 --force", "COMMAND"),
        ] {
            let said = cluster.fails(&format!("disk {command}"));
            assert!(said.contains(complaint), "`disk {command}` said: {said}");
        }
        let exports = ["vm@", "vm@@", "@", "vm@guest", "vm@0123456789abcdef", "vm@é", "golden@guest"].map(String::from);
        for export in
            exports.into_iter().chain([format!("golden@{token}"), format!("vm@{token}0"), format!("@{token}")])
        {
            assert!(!cluster.is_exported(0, &export), "{export} is served");
        }
        cluster.ok("disk detach vm 0123456789abcdef");
        assert_eq!(cluster.disk("vm")["attachments"], before);
        guest.write(0, &[1; BLOCK]);
        cluster.assert_holds(1, "vm", &blocks(&[1]));
    });
}
