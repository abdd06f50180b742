//! Machines with other mounts than the lab gives them, and servers that lose what they have answered.

use crate::harness::{Background, Cluster, LAYOUTS, MIB, Run, assert_same, program, random_bytes, tool, wait_until};
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::{Backend, Node};
use std::fs;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

const HOST: Node = Node::Host(0);

/// Its host 0 has ended, and has left no writer behind.
fn cluster() -> Option<Cluster> {
    let cluster = Ability::Fuse.is_here_or_skip().then(|| Cluster::with(|spec| spec.backend = Backend::Mount))?;
    cluster.terminate(HOST).unwrap();
    wait_until("the writer has ended", || cluster.writer_pids(HOST).is_empty());
    Some(cluster)
}

/// Starts host 0 in a mount namespace of its own, once the script has run there in the lab's folder. All its processes
/// end with the one that this gives.
fn start_after(cluster: &Cluster, script: &str) -> Background {
    let daemon = format!("{} --config config/host-0.toml host", program("blockpool").display());
    let mut unshare = tool("unshare");
    unshare.args(["--mount", "--pid", "--kill-child", "--mount-proc", "bash", "-ec"]);
    let mut running = unshare.arg(format!("{script}; exec {daemon}")).current_dir(cluster.dir()).start();
    wait_until("the daemon serves", || {
        assert!(running.is_running(), "{:?}", running.finish());
        UnixStream::connect(cluster.socket(0)).is_ok()
    });
    running
}

#[test]
fn a_container_that_starts_again_with_a_new_boot_id_has_not_rebooted() {
    const CONTAINER: &str = "cat /proc/sys/kernel/random/uuid >boot-id
        mount --bind boot-id /proc/sys/kernel/random/boot_id";
    let Some(cluster) = cluster() else { return };
    let (container, old, new) = (start_after(&cluster, CONTAINER), random_bytes(1, MIB), random_bytes(2, MIB));
    cluster.ok("disk create vm --size 1MiB");
    let mut guest = cluster.start_guest(0, "vm");
    // Only in a first write-back does no read of a sample hang before the write.
    cluster.break_mount(MountFault::LateWrites, Scope { volume: Some("vm".into()), ..Scope::mount(HOST) }).unwrap();
    guest.write(0, &old);
    let drain = cluster.command(&["drain", "vm"]).start();
    wait_until("its volume hangs", || cluster.metrics(0).get("blockpool_volumes_in_trouble", "hung") >= 1.0);
    let kill = |container: Background| {
        drop(container);
        wait_until("the daemon has ended", || UnixStream::connect(cluster.socket(0)).is_err());
    };
    drop(drain);
    kill(container);

    let container = start_after(&cluster, CONTAINER);
    cluster.write(1, "vm", 0, &new);
    cluster.assert_waits_for_a_fence("vm");
    cluster.heal_mounts(None).unwrap();
    kill(container);
    let report = || cluster.command(&["fence", "host-0", "--powered-off"]).start().finish();
    wait_until("the host is reported off", || {
        let report = report();
        eprint!("{}", report.stderr);
        report.status.success()
    });
    cluster.ok("drain vm");
    assert_same("the volume", &cluster.stored("vm"), &new);
}

#[test]
fn a_mount_whose_path_is_not_utf_8_does_not_hide_the_array() {
    let Some(cluster) = cluster() else { return };
    let _daemon = start_after(&cluster, r"mkdir $'Donn\xe9es'; mount -t tmpfs stick $'Donn\xe9es'");
    let content = random_bytes(1, MIB);
    cluster.ok("disk create vm --size 1MiB");
    cluster.write(0, "vm", 0, &content);
    cluster.assert_holds(0, "vm", &content);
}

#[test]
fn a_new_mount_is_found_while_the_old_one_hangs() {
    let Some(cluster) = cluster() else { return };
    let daemon = start_after(&cluster, "true");
    let content = random_bytes(1, MIB);
    cluster.ok("disk create vm --size 1MiB");
    cluster.write(1, "vm", 0, &content);
    cluster.ok("drain vm");
    cluster.break_mount(MountFault::Hang, Scope::mount(HOST)).unwrap();
    let misses_the_array = || cluster.metrics(0).sum("blockpool_array_trouble") >= 1.0;
    wait_until("the host misses the array", misses_the_array);

    let [hung, sound] = [HOST, Node::Host(2)].map(|host| cluster.mount_point(Some(host)).display().to_string());
    let replace = format!("umount --lazy --no-canonicalize {hung}; mount --bind {sound} {hung}");
    let namespaces =
        [format!("--target={}", daemon.pid()), format!("--pid=/proc/{}/ns/pid_for_children", daemon.pid())];
    tool("nsenter").args(namespaces).args(["--mount", "sh", "-ec", &replace]).succeeds();
    wait_until("the host has found the array", || !misses_the_array());
    assert_same("the disk", &cluster.content(&cluster.uri(0, "vm")), &content);
}

/// What a server does that answers a change of names before that is durable, and then loses its power.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Lost {
    Creates,
    Renames,
    Both,
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.is_file() && !path.file_name().unwrap().as_encoded_bytes().starts_with(b".")).collect()
}

/// A host gives this content, or none.
#[track_caller]
fn is_served_as(cluster: &Cluster, disk: &str, content: &[u8]) -> bool {
    let file = cluster.path("seen");
    let copy = tool("timeout").args(["3", "nbdcopy", &cluster.uri(1, disk), &file]).start().finish();
    copy.status.success().then(|| assert_same(disk, &fs::read(file).unwrap(), content)).is_some()
}

/// Each disk's last writes were reported as durable: by a drain, or else by a flush.
fn lose_names(is_drained: bool) {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    let (old, new, mut disks) = (random_bytes(1, MIB), random_bytes(2, MIB), Vec::new());
    for (layout, lost) in
        LAYOUTS.into_iter().flat_map(|it| [Lost::Creates, Lost::Renames, Lost::Both].map(|lost| (it, lost)))
    {
        let disk = format!("{lost:?}{layout}");
        cluster.ok(&format!("disk create {disk} --size 1MiB {layout}"));
        cluster.ok(&format!("disk durable-flush {disk} on"));
        cluster.write(0, &disk, 0, &old);
        cluster.ok(&format!("drain {disk}"));
        let folder = cluster.folder(&disk);
        let (files, head) = (files_in(&folder), files_in(&folder.join("head")).remove(0));
        let mut guest = cluster.start_guest(0, &disk);
        let records = || fs::read(cluster.socket(0).with_added_extension("records")).ok();
        let earlier = records();
        guest.write(0, &new);
        guest.flush();
        // The flush waits for this too, unless the machine's own disk takes over a second (D3).
        wait_until("the owner has its copy of the record", || records() != earlier);
        if is_drained {
            cluster.detach_all(&disk);
            cluster.ok(&format!("drain {disk}"));
        }
        disks.push((disk, lost, folder, files, head, guest));
    }
    cluster.kill_all_hosts().unwrap();
    for (_, lost, folder, files, head, _) in &disks {
        if *lost != Lost::Renames {
            files_in(folder).iter().filter(|it| !files.contains(it)).for_each(|it| fs::remove_file(it).unwrap());
        }
        if *lost != Lost::Creates {
            fs::rename(files_in(&folder.join("head")).remove(0), head).unwrap();
        }
    }
    cluster.start_all_hosts().unwrap();
    for (disk, ..) in &disks {
        // A reopen must refuse too.
        _ = cluster.run(&["disk", "reopen", disk, "--accept-data-loss"]);
        if !is_served_as(&cluster, disk, &new) {
            assert_eq!(cluster.disk(disk)["state"], "waiting", "{disk}");
        }
    }
}

#[test]
fn a_drained_disk_whose_creates_or_renames_are_lost_is_never_served_older() {
    lose_names(true);
}

#[test]
fn a_flushed_disk_whose_creates_or_renames_are_lost_is_never_served_older() {
    lose_names(false);
}

#[test]
fn a_create_that_is_lost_under_a_running_guest_is_noticed() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    cluster.ok("disk create vm --size 1MiB --layered");
    cluster.ok("disk durable-flush vm on");
    let (files, content) = (files_in(&cluster.folder("vm")), random_bytes(1, MIB));
    let mut guest = cluster.start_guest(0, "vm");
    guest.write(0, &content);
    guest.flush();
    files_in(&cluster.folder("vm")).iter().filter(|it| !files.contains(it)).for_each(|it| _ = fs::remove_file(it));
    guest.write(0, &content[..4096]);
    wait_until("the loss is noticed", || cluster.disk("vm")["trouble"].is_string());
    is_served_as(&cluster, "vm", &content);
    cluster.fails("drain vm");
}

#[test]
fn an_image_or_a_volume_whose_links_are_lost_is_never_served_from_the_file_that_had_its_name() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    let (array, content) = (cluster.volumes_dir(), random_bytes(1, MIB));
    cluster.import("golden", &content);
    cluster.ok("disk clone clone --from golden");
    cluster.ok("disk create plain --size 1MiB");
    cluster.write(0, "plain", 0, &content);
    cluster.ok("drain");
    cluster.kill_all_hosts().unwrap();
    files_in(&array.join(".blockpool/volumes")).iter().for_each(|link| fs::remove_file(link).unwrap());
    for name in ["golden", "plain"] {
        fs::remove_file(array.join(name)).and_then(|()| fs::write(array.join(name), random_bytes(2, MIB))).unwrap();
    }
    cluster.start_all_hosts().unwrap();
    ["golden", "clone", "plain"].iter().for_each(|name| assert!(!is_served_as(&cluster, name, &content), "{name}"));
    assert!(cluster.run(&["disk", "check", "plain"]).is_err());
}
