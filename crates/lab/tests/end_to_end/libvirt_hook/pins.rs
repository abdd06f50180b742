//! What a VM only reads has a pinned name (R36).

use super::*;

const CD: &str = DISKS[1];
const PLAIN: &str = "by its plain name";

fn plain_drive(libvirt: &Libvirt, name: &str) -> String {
    let xml = libvirt.blockpool(&["xml", CD, "--as", "vm"]).succeeds();
    xml.replace(&format!("{CD}@vm"), name).replace("</disk>", "<readonly/></disk>")
}

fn pinned_export(cluster: &Cluster, name: &str) -> String {
    cluster.ok(&format!("disk uri {name} --host host-0")).trim().parse::<blockpool_nbd::Uri>().unwrap().export
}

fn opens(cluster: &Cluster, host: usize, export: &str) -> bool {
    nbd::Client::negotiating(&cluster.socket(host)).go(export.as_bytes()).unwrap() == nbd::REPLY_ACK
}

/// Runs `libvirt pin`, and takes on the definition that it has left.
fn pin(libvirt: &mut Libvirt) -> String {
    libvirt.put("devices", &libvirt.devices);
    let said = libvirt.blockpool(&["pin", "--", VM]).succeeds();
    let defined = fs::read_to_string(libvirt.folder.join("defined")).unwrap();
    libvirt.devices = defined.split_once("<devices>").unwrap().1.split_once("</devices>").unwrap().0.into();
    said
}

#[test]
fn a_boot_needs_pinned_names_and_pin_puts_them_into_the_definition() {
    let cluster = cluster();
    cluster.ok("disk create apps --layered --size 1MiB");
    cluster.ok("disk snapshot apps stable");
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    let (own, names) = (libvirt.devices.clone(), [CD, "apps/stable"]);
    libvirt.devices += &names.map(|name| plain_drive(&libvirt, name)).concat();
    assert_refused(libvirt.launch(None, ""), &format!("blockpool libvirt pin {UUID}"));
    assert!(is_detached(&cluster));

    let lines = names.map(|name| format!("{name} is now {}", pinned_export(&cluster, name)));
    assert_eq!(Vec::from_iter(pin(&mut libvirt).lines()), lines);
    assert!(libvirt.devices.starts_with(&own), "{}", libvirt.devices);
    assert_eq!(pin(&mut libvirt), "");

    // A rollout.
    let old = pinned_export(&cluster, CD);
    cluster.write(2, CD, 0, &[1; 512]);
    assert!(libvirt.devices.contains(&old) && !opens(&cluster, 0, &old));
    let new = pinned_export(&cluster, CD);
    assert_eq!(pin(&mut libvirt).trim(), format!("{old} is now {new}"));
    assert!(libvirt.devices.contains(&new));
    assert_eq!(cluster.connect(0, &new).read(0, 512), [1; 512]);
    libvirt.launch(None, "").unwrap();
}

#[test]
fn a_vm_with_no_disk_to_attach_needs_pinned_names_at_a_boot() {
    let cluster = cluster();
    let mut libvirt = Libvirt::new(&cluster, 0, &[]);
    libvirt.devices = plain_drive(&libvirt, CD);
    libvirt.put(&format!("run/libvirt/qemu/{VM}.xml"), "<job type='none' async='start'/>");
    assert_refused(libvirt.launch(None, ""), PLAIN);
    libvirt.devices = libvirt.blockpool(&["xml", CD, "--read-only"]).succeeds();
    libvirt.launch(None, "").unwrap();
}

#[test]
fn a_revert_is_refused_if_the_snapshots_stamp_has_missed_a_cd_with_a_plain_name() {
    let cluster = cluster();
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    let snapshot = libvirt.start();
    libvirt.put(&format!("var/lib/libvirt/qemu/snapshot/{VM}/before.xml"), &snapshot);
    libvirt.release("destroyed");
    libvirt.devices += &plain_drive(&libvirt, CD);
    cluster.write(2, CD, 0, &[1; 512]);
    assert_refused(libvirt.launch(None, &snapshot), PLAIN);
}

#[test]
fn a_saved_vm_keeps_its_pinned_disk_and_is_not_restored_once_that_has_changed() {
    let cluster = cluster();
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    libvirt.devices += &libvirt.blockpool(&["xml", CD, "--read-only", "--target", "vdb"]).succeeds();
    let export = pinned_export(&cluster, CD);
    assert!(libvirt.devices.contains(&export) && libvirt.devices.contains("<readonly/>"), "{}", libvirt.devices);
    libvirt.start();
    libvirt.launch(Some("restore"), &libvirt.save()).unwrap();
    let saved = libvirt.save();
    wait_until("the disk is detached", || is_detached(&cluster));
    assert!(cluster.fails(&format!("disk delete {CD}")).contains("a saved VM reads"));
    cluster.write(2, CD, 0, &[1; 512]);
    assert_refused(libvirt.launch(Some("restore"), &saved), CHANGED);
    // No hook is needed for that, so it also holds for a save or a migration that a daemon has missed.
    assert!((0..3).all(|host| !opens(&cluster, host, &export)));
}

#[test]
fn a_saved_vm_keeps_the_image_and_the_snapshot_that_it_reads_by_pinned_names() {
    let cluster = cluster_of_clones();
    cluster.ok(&format!("disk snapshot {CD} stable"));
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    for name in ["v101".into(), format!("{CD}/stable")] {
        libvirt.devices += &libvirt.blockpool(&["xml", &name, "--read-only"]).succeeds();
    }
    libvirt.start();
    let saved = libvirt.save();
    wait_until("the disk is detached", || is_detached(&cluster));
    for command in ["image delete v101".into(), format!("disk delete-snapshot {CD} stable")] {
        assert!(cluster.fails(&command).contains("a saved VM reads"), "{command}");
    }
    libvirt.launch(Some("restore"), &saved).unwrap();
}

#[test]
fn a_saved_vm_keeps_what_it_reads_through_a_recovery_with_or_without_a_disk_of_its_own() {
    for own in [&DISKS[..1], &[]] {
        let cluster = cluster_of_clones();
        let mut libvirt = Libvirt::new(&cluster, 0, own);
        for name in ["v101", CD] {
            libvirt.devices += &libvirt.blockpool(&["xml", name, "--read-only"]).succeeds();
        }
        let discards = ["image delete v101".into(), format!("disk reset {CD}")];
        let assert_are_refused = || {
            discards.iter().for_each(|it| assert!(cluster.fails(it).contains("a saved VM reads"), "{it}"));
        };
        libvirt.launch(None, "").unwrap();
        let saved = if own.is_empty() { String::new() } else { libvirt.metadata() };
        libvirt.release_with(&libvirt.xml(&saved), "saved");
        wait_until("the disk is detached", || is_detached(&cluster));
        assert_are_refused();
        cluster.ok("drain");
        cluster.kill_all_hosts().unwrap();
        cluster.lose_etcd();
        cluster.ok("recover --abandon-hosts");
        cluster.start_all_hosts().unwrap();
        assert_are_refused();
        libvirt.launch(Some("restore"), &saved).unwrap();
        libvirt.release("shutdown");
        discards.iter().for_each(|it| {
            wait_until("what it has read is free", || cluster.run(&Vec::from_iter(it.split(' '))).is_ok())
        });
    }
}

#[test]
fn a_start_ends_the_note_of_a_save_even_if_the_vm_no_longer_reads_the_image() {
    let cluster = cluster_of_clones();
    let mut libvirt = Libvirt::new(&cluster, 0, &[]);
    libvirt.devices = libvirt.blockpool(&["xml", "v101", "--read-only"]).succeeds();
    libvirt.launch(None, "").unwrap();
    libvirt.release_with(&libvirt.xml(""), "saved");
    assert!(cluster.fails("image delete v101").contains("a saved VM reads"));
    libvirt.devices.clear();
    libvirt.launch(None, "").unwrap();
    libvirt.release("shutdown");
    wait_until("the image is free", || cluster.run(&["image", "delete", "v101"]).is_ok());
}

#[test]
fn the_save_of_a_vm_with_no_disk_of_its_own_is_noted_once_etcd_is_back() {
    let cluster = cluster_of_clones();
    let mut libvirt = Libvirt::new(&cluster, 0, &[]);
    libvirt.devices = libvirt.blockpool(&["xml", "v101", "--read-only"]).succeeds();
    libvirt.launch(None, "").unwrap();
    cluster.kill(Node::Etcd(0)).unwrap();
    libvirt.release_with(&libvirt.xml(""), "saved");
    cluster.start(Node::Etcd(0)).unwrap();
    let owed = cluster.socket(0).with_added_extension("libvirt").join("saves").join(UUID);
    wait_until("the site has been told", || !owed.exists());
    assert!(cluster.fails("image delete v101").contains("a saved VM reads"));
}

#[test]
fn a_read_only_disk_is_plugged_in_by_its_pinned_name_with_no_attachment() {
    let cluster = cluster();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    libvirt.start();
    libvirt.blockpool(&["plug", "--read-only", "--target", "vdb", "--", VM, CD]).succeeds();
    assert!(fs::read_to_string(libvirt.folder.join("device")).unwrap().contains(&pinned_export(&cluster, CD)));
    assert!(attachments(&cluster, CD).is_empty());
}

#[test]
fn a_pinned_name_outlives_the_end_of_its_disks_vm_and_never_comes_back() {
    let cluster = cluster();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    let mut earlier = Vec::new();
    for reason in ["from-snapshot", "from-snapshot", "saved", "shutdown"] {
        libvirt.start();
        let pinned = pinned_export(&cluster, DISKS[0]);
        libvirt.release(reason);
        wait_until("the disk is detached", || is_detached(&cluster));
        assert!(opens(&cluster, 1, &pinned), "{reason}");
        assert!(earlier.iter().all(|old: &String| !opens(&cluster, 1, old)), "{reason}");
        earlier.push(pinned);
    }
    libvirt.calls(&libvirt.xml(""), &["prepare"]).unwrap();
    libvirt.release("failed");
    wait_until("the disk is detached", || is_detached(&cluster));
    assert!(opens(&cluster, 1, earlier.last().unwrap()), "a failed start has ended the name");
}

#[test]
fn a_revert_notices_a_writer_of_an_attached_disk_that_its_snapshot_does_not_hold() {
    let cluster = cluster();
    for (host, is_overlaid) in [false, true].into_iter().enumerate() {
        let mut libvirt = Libvirt::new(&cluster, host, &DISKS[host..=host]);
        let (begin, end) = (libvirt.devices.find("<source").unwrap(), libvirt.devices.find("<target").unwrap());
        libvirt.devices = match is_overlaid {
            false => libvirt.devices.replace("</disk>", "<readonly/></disk>"),
            true => format!(
                "<disk type='file'><source file='/top'/><backingStore type='network'>{}</backingStore>\
                 <target dev='vda'/></disk>",
                &libvirt.devices[begin..end]
            ),
        };
        let (snapshot, place) = (libvirt.start(), if is_overlaid { "external" } else { "internal" });
        let path = format!("var/lib/libvirt/qemu/snapshot/{VM}/before.xml");
        libvirt.put(&path, &format!("<memory snapshot='{place}'/>{snapshot}"));

        // The VM's own attaches are no change.
        libvirt.release("from-snapshot");
        libvirt.launch(None, &snapshot).unwrap();
        libvirt.release("destroyed");
        libvirt.start();
        libvirt.launch(Some("restore"), &libvirt.save()).unwrap();
        libvirt.release("destroyed");
        libvirt.launch(None, &snapshot).unwrap();

        libvirt.release("destroyed");
        wait_until("the disk is detached", || is_detached(&cluster));
        cluster.write(2, DISKS[host], 0, &[1; 512]);
        assert_refused(libvirt.launch(None, &snapshot), "has had a writer since this snapshot");
        libvirt.start();
        libvirt.release("destroyed");
        assert_refused(libvirt.launch(None, &snapshot), "has had a writer since this snapshot");
        libvirt.launch(None, &snapshot.replace("lineage=\"yes\"", "")).unwrap();
        libvirt.release("destroyed");
    }
}
