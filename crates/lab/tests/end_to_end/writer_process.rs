//! The writer process, sessions and hung volumes, on the lab's mount, which behaves as NFS does.

use crate::harness::{Background, Cluster, MIB, Run, assert_same, nbd, random_bytes, tool, wait_until};
use blockpool_array::{Array, ArrayConfig, FenceConfig};
use blockpool_block::SessionId;
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::{Backend, Node, OPERATORS_MOUNT};
use std::fs;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

const OWNER: Node = Node::Host(0);

fn cluster() -> Option<Cluster> {
    Ability::Fuse.is_here_or_skip().then(|| Cluster::with(|spec| spec.backend = Backend::Mount))
}

/// A disk that its owner has written to the array before, and that stays connected.
fn used_disk(cluster: &Cluster, name: &str) -> nbd::Client {
    cluster.ok(&format!("disk create {name} --size 1MiB"));
    let mut client = cluster.start_guest(0, name);
    client.write(0, &random_bytes(1, MIB));
    cluster.ok(&format!("drain {name}"));
    client
}

/// Leaves the owner with writes to this disk in flight, which land when the mounts are healed, even if it is dead then.
fn hang_writes(cluster: &Cluster, name: &str, client: &mut nbd::Client, content: &[u8]) -> Background {
    let scope = Scope { mount: Some(OWNER.to_string()), volume: Some(name.into()) };
    cluster.break_mount(MountFault::LateWrites, scope).unwrap();
    client.write(0, content);
    let drain = cluster.command(&["drain", name]).start();
    wait_until("a write hangs in the writer", || cluster.is_in_a_write(OWNER));
    sleep(Duration::from_millis(500));
    drain
}

/// Writes through another host, which takes the disk over.
#[track_caller]
fn move_and_write(cluster: &Cluster, name: &str, content: &[u8]) {
    tool("nbdcopy")
        .args([cluster.file(&format!("{name}.new"), content), cluster.attach_multi_conn(1, name).uri])
        .succeeds();
}

/// The same while old writes can still land. The new ones are served, and are kept off the volume.
#[track_caller]
fn move_without_a_fence(cluster: &Cluster, name: &str, content: &[u8]) {
    move_and_write(cluster, name, content);
    cluster.assert_waits_for_a_fence(name);
    assert_same("the disk", &cluster.content(&cluster.uri(1, name)), content);
}

#[track_caller]
fn assert_file_holds(cluster: &Cluster, name: &str, expected: &[u8]) {
    cluster.ok(&format!("drain {name}"));
    assert_same("the volume's file", &fs::read(cluster.volumes_dir().join(name)).unwrap(), expected);
}

#[test]
fn a_daemon_killed_with_writes_in_flight_holds_up_the_drain_of_only_their_disk() {
    let Some(cluster) = cluster() else { return };
    let (mut stuck, mut sound) = (used_disk(&cluster, "stuck"), used_disk(&cluster, "sound"));
    let (old, new) = (random_bytes(2, MIB), random_bytes(3, MIB));
    let _drain = hang_writes(&cluster, "stuck", &mut stuck, &old);
    sound.write(0, &old);
    // What systemd or a terminal may send to all that the daemon has started.
    for signal in ["-TERM", "-INT", "-HUP"] {
        tool("kill").args([signal, &cluster.writer_pids(OWNER)[0].to_string()]).succeeds();
    }
    cluster.kill_daemon(OWNER).unwrap();

    assert_same("the sound disk", &cluster.content(&cluster.uri(1, "sound")), &old);
    assert_file_holds(&cluster, "sound", &old);
    move_without_a_fence(&cluster, "stuck", &new);
    cluster.assert_waits_for_a_fence("stuck");

    cluster.heal_mounts(None).unwrap();
    assert_file_holds(&cluster, "stuck", &new);
    wait_until("the writer has ended", || cluster.writer_pids(OWNER).is_empty());
}

#[test]
fn the_writer_answers_for_a_paused_daemon() {
    let Some(cluster) = cluster() else { return };
    let (mut client, old, new) = (used_disk(&cluster, "vm"), random_bytes(2, MIB), random_bytes(3, MIB));
    client.write(0, &old);
    cluster.pause_daemon(OWNER);
    assert_same("the disk", &cluster.content(&cluster.uri(1, "vm")), &old);
    move_and_write(&cluster, "vm", &new);
    assert_file_holds(&cluster, "vm", &new);

    cluster.resume(OWNER);
    used_disk(&cluster, "next");
    assert_file_holds(&cluster, "vm", &new);
}

#[test]
fn a_killed_writers_unanswered_write_holds_up_its_disks_drain_until_a_reboot_and_no_other() {
    let Some(cluster) = cluster() else { return };
    let (mut stuck, mut sound) = (used_disk(&cluster, "stuck"), used_disk(&cluster, "sound"));
    let (old, new) = (random_bytes(2, MIB), random_bytes(3, MIB));
    let mut drain = hang_writes(&cluster, "stuck", &mut stuck, &old);
    cluster.kill_writers(OWNER).unwrap();

    sound.write(0, &old);
    assert_file_holds(&cluster, "sound", &old);
    cluster.heal_mounts(None).unwrap();
    sleep(Duration::from_secs(2));
    assert!(drain.is_running(), "the disk was written again with no proof that the lost write is over");
    move_without_a_fence(&cluster, "stuck", &new);

    cluster.restart(OWNER).unwrap();
    assert_file_holds(&cluster, "stuck", &new);
}

#[test]
fn a_write_that_the_mount_has_given_up_holds_up_its_disks_drain_until_a_reboot_and_no_other() {
    let Some(cluster) = cluster() else { return };
    let (mut stuck, mut sound) = (used_disk(&cluster, "stuck"), used_disk(&cluster, "sound"));
    let (old, new) = (random_bytes(2, MIB), random_bytes(3, MIB));
    let scope = Scope { volume: Some("stuck".into()), ..Scope::mount(OWNER) };
    cluster.break_mount(MountFault::AbandonedWrites, scope).unwrap();
    stuck.write(0, &old);
    let drain = cluster.command(&["drain", "stuck"]).start();
    wait_until("a write has failed", || cluster.metrics(0).sum("blockpool_volumes_in_trouble") >= 1.0);
    drop(drain);
    sound.write(0, &old);
    assert_file_holds(&cluster, "sound", &old);

    // The next daemon learns of the write from the writer's list.
    cluster.restart_daemon(OWNER).unwrap();
    move_without_a_fence(&cluster, "stuck", &new);
    cluster.heal_mounts(None).unwrap();
    cluster.restart(OWNER).unwrap();
    assert_file_holds(&cluster, "stuck", &new);
}

/// As `systemctl kill` and a restart of the unit do: the daemon and its writer end together, and the machine stays up.
fn kill_unit_and_start_it(cluster: &Cluster) {
    cluster.pause(OWNER);
    cluster.signal(OWNER, libc::SIGKILL);
    cluster.kill_writers(OWNER).unwrap();
    cluster.restart_daemon(OWNER).unwrap();
}

#[test]
fn an_idle_writer_that_is_killed_with_its_daemon_holds_up_no_disk() {
    let Some(cluster) = cluster() else { return };
    let (_client, new) = (used_disk(&cluster, "vm"), random_bytes(3, MIB));
    sleep(Duration::from_secs(1));
    kill_unit_and_start_it(&cluster);
    assert_same("the disk", &cluster.content(&cluster.uri(0, "vm")), &random_bytes(1, MIB));
    move_and_write(&cluster, "vm", &new);
    assert_file_holds(&cluster, "vm", &new);
    let holders = || fs::read_dir(cluster.volumes_dir().join(".sessions/v2/holders")).unwrap().flatten();
    let is_owners = |holder: &fs::DirEntry| holder.file_name().to_string_lossy().ends_with(".host-0");
    wait_until("the dead writer's files are cleared away", || holders().filter(is_owners).count() == 1);
}

#[test]
fn a_writer_that_is_killed_in_a_write_with_its_daemon_holds_up_that_disks_drain_until_a_reboot_and_no_other() {
    let Some(cluster) = cluster() else { return };
    let (_sound, mut stuck) = (used_disk(&cluster, "sound"), used_disk(&cluster, "stuck"));
    let (old, new) = (random_bytes(2, MIB), random_bytes(3, MIB));
    let _drain = hang_writes(&cluster, "stuck", &mut stuck, &old);
    kill_unit_and_start_it(&cluster);

    move_without_a_fence(&cluster, "stuck", &new);
    move_and_write(&cluster, "sound", &new);
    assert_file_holds(&cluster, "sound", &new);
    cluster.assert_waits_for_a_fence("stuck");

    cluster.heal_mounts(None).unwrap();
    cluster.restart(OWNER).unwrap();
    assert_file_holds(&cluster, "stuck", &new);
}

/// Pauses the owner until `report_off` has let another host drain a disk that was its. Once the owner is awake again,
/// a drain after a migration from it must still wait for a slow write.
fn assert_fencing_outlasts_a_false_report(cluster: &Cluster, report_off: impl FnOnce()) {
    let (old, new) = (random_bytes(2, MIB), random_bytes(3, MIB));
    let first = used_disk(cluster, "first");
    cluster.pause(OWNER);
    move_and_write(cluster, "first", &new);
    report_off();
    assert_file_holds(cluster, "first", &new);
    cluster.resume(OWNER);
    drop(first);

    let mut client = used_disk(cluster, "vm");
    let _drain = hang_writes(cluster, "vm", &mut client, &old);
    drop(client);
    move_without_a_fence(cluster, "vm", &new);
    cluster.assert_waits_for_a_fence("vm");
    cluster.heal_mounts(None).unwrap();
    assert_file_holds(cluster, "vm", &new);
}

#[test]
fn an_agent_that_once_reports_a_live_host_off_leaves_its_later_sessions_to_be_fenced() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let agent = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&agent, "echo Status: OFF; exit 2").unwrap();
    let cluster = Cluster::with(|spec| {
        spec.backend = Backend::Mount;
        spec.settings.push(format!("array.fence.command = ['sh', {:?}]", agent.path()));
        spec.settings.extend(["array.fence.supports_status = true".into(), "array.fence.grace_seconds = 2".into()]);
    });
    assert_fencing_outlasts_a_false_report(&cluster, || {});
}

#[test]
fn the_operators_word_counts_only_once_it_is_on_the_array_where_a_live_host_finds_it() {
    let Some(cluster) = cluster() else { return };
    assert_fencing_outlasts_a_false_report(&cluster, || {
        cluster.break_mount(MountFault::Vanish, Scope::mount(OPERATORS_MOUNT)).unwrap();
        wait_until("the host is no member", || {
            let complaint = cluster.fails("fence host-0 --powered-off");
            assert!(complaint.contains("still a member") || complaint.contains("can't mark"), "{complaint}");
            complaint.contains("can't mark")
        });
        cluster.heal_mounts(None).unwrap();
        cluster.ok("fence host-0 --powered-off");
    });
}

#[test]
fn the_operators_word_does_not_fence_a_writer_that_answers() {
    let Some(cluster) = cluster() else { return };
    let (mut client, old, new) = (used_disk(&cluster, "vm"), random_bytes(2, MIB), random_bytes(3, MIB));
    let _drain = hang_writes(&cluster, "vm", &mut client, &old);
    cluster.kill_daemon(OWNER).unwrap();
    move_without_a_fence(&cluster, "vm", &new);

    wait_until("the word is refused for the writer's sake", || {
        cluster.fails("fence host-0 --powered-off").contains("not off")
    });
    cluster.assert_waits_for_a_fence("vm");
    cluster.start(OWNER).and_then(|()| cluster.wait_until_serving(OWNER)).unwrap();
    assert!(cluster.fails("fence host-0 --powered-off").contains("host-0"));
    cluster.assert_waits_for_a_fence("vm");
    cluster.heal_mounts(None).unwrap();
    assert_file_holds(&cluster, "vm", &new);
}

#[test]
fn the_operator_is_led_from_a_killed_writer_to_a_reboot_that_loses_nothing() {
    let Some(cluster) = cluster() else { return };
    let (mut stuck, mut sound) = (used_disk(&cluster, "stuck"), used_disk(&cluster, "sound"));
    let content = random_bytes(2, MIB);
    let _drain = hang_writes(&cluster, "stuck", &mut stuck, &content);
    cluster.kill_writers(OWNER).unwrap();
    cluster.heal_mounts(None).unwrap();
    sound.write(0, &content);

    // A failed request is remembered for 10 s.
    sleep(Duration::from_secs(11));
    let status = cluster.command(&["status"]).start().finish().stdout;
    assert!(
        status.contains("[critical] stuck: its volume can't be written") && status.contains("evacuate HOST"),
        "{status}"
    );
    assert_eq!(cluster.metrics(0).sum("blockpool_volumes_in_trouble"), 1.0);
    let advice = cluster.ok("evacuate host-0 --disconnect");
    assert!(advice.contains("a write to stuck may") && advice.contains("reboot it now"), "{advice}");

    cluster.restart(OWNER).unwrap();
    ["stuck", "sound"].iter().for_each(|disk| assert_file_holds(&cluster, disk, &content));
}

#[test]
fn hung_volumes_with_deep_queues_stop_no_other_disk() {
    const READ: u16 = 0;
    let Some(cluster) = cluster() else { return };
    let mut sound = used_disk(&cluster, "sound");
    cluster.ok("disk create unread --size 1MiB");
    let mut readers = Vec::new();
    for name in ["hung-0", "hung-1", "hung-2", "hung-3"] {
        cluster.ok(&format!("disk create {name} --size 1GiB"));
        let mut reader = cluster.start_guest(0, name);
        reader.read(0, 4096);
        cluster.break_mount(MountFault::Hang, Scope::volume(name)).unwrap();
        let reads: Vec<u8> = (1..1000).flat_map(|mib| nbd::request(READ, mib << 20, 4096)).collect();
        reader.send(&reads).unwrap();
        readers.push(reader);
    }
    sleep(Duration::from_secs(1));

    assert_same("a disk that was never read", &cluster.content(&cluster.uri(0, "unread")), &vec![0; MIB]);
    sound.write(0, &random_bytes(2, MIB));
    assert_file_holds(&cluster, "sound", &random_bytes(2, MIB));
    cluster.heal_mounts(None).unwrap();
}

#[test]
fn sessions_end_and_begin_on_a_full_array() {
    let Some(cluster) = cluster() else { return };
    let (mut first, mut second) = (used_disk(&cluster, "first"), used_disk(&cluster, "second"));
    let (old, new) = (random_bytes(2, MIB), random_bytes(3, MIB));
    cluster.break_mount(MountFault::Full, Scope::default()).unwrap();
    first.write(0, &old);
    cluster.pause_daemon(OWNER);
    move_and_write(&cluster, "first", &new);
    assert_same("the disk", &cluster.content(&cluster.uri(1, "first")), &new);
    // Logging needs room, but the sessions' marks and the volumes get none.
    cluster.heal_mounts(None).unwrap();
    for path in [".sessions", "first", "second"] {
        cluster.break_mount(MountFault::Full, Scope::volume(path)).unwrap();
    }
    assert_file_holds(&cluster, "first", &new);

    // Its session was fenced meanwhile.
    cluster.resume(OWNER);
    drop((first, std::mem::replace(&mut second, cluster.start_guest(0, "second"))));
    second.write(0, &new);
    assert_file_holds(&cluster, "second", &new);
}

#[test]
fn a_writer_whose_mount_has_vanished_fences_its_sessions_once_that_is_back() {
    let Some(cluster) = cluster() else { return };
    let (mut client, content) = (used_disk(&cluster, "vm"), random_bytes(2, MIB));
    client.write(0, &content);
    cluster.break_mount(MountFault::Vanish, Scope::mount("host-0")).unwrap();
    cluster.kill_daemon(OWNER).unwrap();
    sleep(Duration::from_secs(1));
    assert_eq!(cluster.writer_pids(OWNER).len(), 1);
    cluster.heal_mounts(None).unwrap();
    assert_same("the disk", &cluster.content(&cluster.uri(1, "vm")), &content);
    assert_file_holds(&cluster, "vm", &content);
}

#[test]
fn time_in_which_the_array_hangs_is_not_held_against_a_host() {
    let Some(cluster) = cluster() else { return };
    used_disk(&cluster, "vm");
    cluster.kill(OWNER).unwrap();
    let marks = cluster.volumes_dir().join(".sessions/v2");
    let holders = fs::read_dir(marks.join("holders")).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    let writer = holders.filter(|name| name.ends_with(".host-0")).last().unwrap()[..13].to_owned();
    let session = SessionId(u64::from_str_radix(&format!("{writer}000"), 16).unwrap());
    let request = || marks.join("revoked").join(&writer).metadata().unwrap().len();
    let no_request = request();

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let array_at = |directory: &Path| {
        let (command, options, hosts) = Default::default();
        let fence = Some(FenceConfig { command, grace_seconds: 4, supports_status: false, options, hosts });
        let config = ArrayConfig::Files { directory: directory.into(), fence };
        Array::new(&config, runtime.block_on(Array::new(&config, None).read_marker()).unwrap())
    };
    let (asker, server) = (array_at(&cluster.mount_point(None)), array_at(&cluster.volumes_dir()));
    let fence = runtime.spawn(async move { asker.fence(session).await });
    wait_until("the holder has been asked", || request() != no_request);
    cluster.break_mount(MountFault::Hang, Scope::default()).unwrap();
    sleep(Duration::from_secs(5));
    cluster.heal_mounts(None).unwrap();
    sleep(Duration::from_millis(500));
    runtime.block_on(server.mark_fenced(session)).unwrap();
    assert_eq!(runtime.block_on(fence).unwrap(), Ok(()));
}
