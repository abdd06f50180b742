//! The storage goes away, wholly or for one host, or has no room.

use crate::harness::{LAYOUTS, MIB, Run, Workload, assert_same, random_bytes, tool, wait_until};
use crate::nfs::site::{HOSTS, PAST_A_TAKEOVER, Site, nfsctl};
use blockpool_lab::cluster::Node;
use std::time::Duration;
use std::{fs, thread};

/// For how long a scene gives the hosts the chance to do something wrong.
const A_WHILE: Duration = Duration::from_secs(4);

#[test]
#[ignore = "played inside the NFS machine"]
fn the_server_loses_power_under_load() {
    let site = Site::start();
    let golden = random_bytes(1, 4 * MIB);
    site.import("golden", &golden);
    let disks = ["vm-0", "vm-1", "vm-2"];
    for disk in disks.iter().chain(&["moving"]) {
        site.ok(&format!("disk clone {disk} --from golden"));
    }
    // Every write to this one goes to the server at once.
    site.ok("disk write-through vm-0 on");
    let pause = Duration::from_millis(50);
    let start =
        |host: usize| Workload::with_pauses(site.start_guest(host, disks[host]), golden.clone(), host as u64, pause);
    let workloads: Vec<Workload> = (0..HOSTS).map(start).collect();
    workloads.iter().for_each(|workload| workload.goes_on_for(30));

    // What a drain has reported must outlive the server's memory.
    let mut moving = random_bytes(2, 4 * MIB);
    site.write(1, "moving", 0, &moving);
    site.ok("drain moving");
    nfsctl("crash");

    // A disk changes hands while the server is away for longer than hosts wait for each other.
    moving[..MIB].fill(7);
    let mut mover = site.command(&["disk", "run", "moving", "--host", "host-2", "--"]);
    let mut mover = mover.args(["qemu-io", "-f", "raw", "-c", "write -P 7 0 1M", "{}"]).start();
    thread::sleep(PAST_A_TAKEOVER + A_WHILE);
    nfsctl("start");
    mover.succeeds();

    workloads.iter().for_each(|workload| workload.goes_on_for(30));
    let contents: Vec<Vec<u8>> = workloads.into_iter().map(Workload::stop).collect();
    for (host, content) in contents.iter().enumerate() {
        site.assert_holds((host + 1) % HOSTS, disks[host], content);
    }
    site.assert_holds(0, "moving", &moving);
    site.assert_exports("golden", &golden);
    site.finish();
}

/// Checks that nothing was made or changed under a bare mount point, where there is only an old copy of a volume.
#[track_caller]
fn assert_untouched(mount_point: &str, old_copy: &[u8]) {
    let names: Vec<_> = fs::read_dir(mount_point).unwrap().map(|entry| entry.unwrap().file_name()).collect();
    assert_eq!(names, ["vm"], "what is under the bare {mount_point}");
    assert_same("the file under the mount point", &fs::read(format!("{mount_point}/vm")).unwrap(), old_copy);
}

#[test]
#[ignore = "played inside the NFS machine"]
fn a_mount_goes_missing_and_comes_back() {
    let site = Site::start();
    site.ok("disk create vm --size 2MiB");
    let mut content = random_bytes(1, 2 * MIB);
    let mut guest = site.start_guest(0, "vm");
    guest.write(0, &content);
    site.ok("drain");

    let old_copy = vec![0xee; 2 * MIB];
    let unmount = |client: &str| {
        nfsctl(&format!("unmount {client}"));
        fs::write(format!("/nfs/{client}/vm"), &old_copy).unwrap();
    };
    let mount = |client: &str| {
        assert_untouched(&format!("/nfs/{client}"), &old_copy);
        nfsctl(&format!("mount {client}"));
    };

    // Under a host that is in use. A drain may wait for the mount, but must not report writes to the wrong file.
    unmount("host-0");
    content[..MIB].copy_from_slice(&random_bytes(2, MIB));
    guest.write(0, &content[..MIB]);
    let mut drain = site.command(&["drain"]).start();
    thread::sleep(A_WHILE);
    mount("host-0");
    drain.succeeds();
    site.assert_exports("vm", &content);
    site.stop_guest(guest, "vm");

    // Under a host that starts, as after a boot at which the server was away. Its guest tries until it is served.
    site.terminate(Node::Host(1)).unwrap();
    unmount("host-1");
    site.start(Node::Host(1)).unwrap();
    content[MIB..].fill(7);
    thread::scope(|scope| {
        let run = ["disk", "run", "vm", "--host", "host-1", "--", "qemu-io", "-fraw", "-c", "write -P 7 1M 1M", "{}"];
        let site = &site;
        let write = move || site.command(&run).start();
        scope.spawn(move || wait_until("host 1 serves", || write().finish().status.success()));
        thread::sleep(2 * A_WHILE);
        mount("host-1");
        // As systemd would.
        if !site.is_running(Node::Host(1)) {
            site.start(Node::Host(1)).unwrap();
        }
    });
    site.assert_holds(1, "vm", &content);

    // Under the operator.
    unmount("operator");
    site.fails("disk create other --size 1MiB");
    site.fails("disk delete vm");
    assert_untouched("/nfs/operator", &old_copy);
    nfsctl("mount operator soft");
    assert!(site.fails("disk create other --size 1MiB").contains("mount it `hard`"));
    unmount("operator");
    mount("operator");
    site.assert_holds(2, "vm", &content);
    site.finish();
}

#[test]
#[ignore = "played inside the NFS machine"]
fn the_whole_site_loses_power() {
    let site = Site::start();
    let (golden, disks) = (random_bytes(1, 2 * MIB), LAYOUTS.map(|layout| &layout[2..]));
    site.import("golden", &golden);
    let flushed = [&random_bytes(2, MIB), &golden[MIB..]].concat();
    let latest = [&flushed[..MIB], &[7; 4096], &flushed[MIB + 4096..]].concat();
    let mut guests = disks.map(|disk| {
        site.ok(&format!("disk clone {disk} --from golden --{disk}"));
        site.ok(&format!("disk durable-flush {disk} on"));
        let mut guest = site.start_guest(0, disk);
        guest.write(0, &flushed[..MIB]);
        guest
    });
    guests.iter_mut().for_each(|guest| guest.flush());
    guests.iter_mut().for_each(|guest| guest.write(MIB, &[7; 4096]));
    site.kill_all_hosts().unwrap();
    ["crash", "start"].into_iter().for_each(|step| _ = nfsctl(step));
    site.cut_power();

    for disk in disks {
        site.wait_for_state(disk, "waiting");
        site.ok(&format!("disk reopen {disk} --accept-data-loss"));
        let mut content = site.content(&site.uri(1, disk));
        assert!(content == flushed || content == latest, "{disk} is in no state that it has had since its flush");
        content[..4096].fill(9);
        site.write(2, disk, 0, &content[..4096]);
        site.assert_holds(0, disk, &content);
    }
    site.finish();
}

/// Deleting it frees more than the room that batches leave to the cleaner (D6).
fn create_junk(site: &Site) {
    site.ok("disk create junk --size 512MiB");
    tool("fallocate").arg("--length=512MiB").arg(site.on_server("junk")).succeeds();
}

#[test]
#[ignore = "played inside the NFS machine"]
fn a_layered_disk_moves_and_fails_over_on_a_full_export() {
    let site = Site::start();
    site.import("golden", &random_bytes(1, 2 * MIB));
    site.ok("disk clone vm --from golden");
    create_junk(&site);
    site.write(1, "junk", 0, &random_bytes(2, 8 * MIB));
    site.ok("drain");

    nfsctl("fill");
    let mut content = random_bytes(3, 2 * MIB);
    site.write(1, "vm", 0, &content);
    content[..4096].fill(1);
    site.start_guest(0, "vm").write(0, &content[..4096]);
    site.kill(Node::Host(0)).unwrap();
    content[MIB..][..4096].fill(2);
    site.write(2, "vm", MIB, &content[MIB..][..4096]);
    site.assert_serves(1, "vm", &content);

    site.ok("disk delete junk");
    site.assert_holds(2, "vm", &content);
    site.ok("disk check vm");
    site.finish();
}

#[test]
#[ignore = "played inside the NFS machine"]
fn the_export_fills_up() {
    let site = Site::start();
    create_junk(&site);
    site.ok("disk create vm --size 4MiB");
    site.write(1, "junk", 0, &random_bytes(1, 8 * MIB));
    let mut guest = site.start_guest(0, "vm");
    guest.write(0, &[1; 4096]);
    site.ok("drain");

    nfsctl("fill");
    let content = random_bytes(2, 4 * MIB);
    guest.write(0, &content);
    site.write(1, "junk", 8 * MIB, &random_bytes(3, MIB));
    let mut drain = site.command(&["drain", "vm"]).start();
    site.fails(&format!("image import golden {}", site.file("golden.raw", &content)));
    thread::sleep(A_WHILE);
    assert!(drain.is_running() || !drain.finish().status.success(), "a drain succeeded with no room for its data");
    site.assert_serves(0, "vm", &content);

    // The only way to make room, and this disk too has dirty data that can't be written.
    site.ok("disk delete junk");
    site.assert_holds(2, "vm", &content);
    assert!(!site.on_server("golden").exists());
    site.finish();
}
