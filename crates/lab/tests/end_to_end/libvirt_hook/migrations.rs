//! A migration is told from a start, and is refused or ended if it could only hang.

use super::*;

#[test]
fn a_live_migration_whose_xml_has_no_stamp_gets_no_disk_that_was_ever_attached() {
    let cluster = cluster();
    let [source, destination] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS));
    // This one copies its storage to new disks.
    source.launch(Some("migrate"), "").unwrap();
    source.assert_writes(1);
    assert_refused(destination.launch(Some("migrate"), ""), "names no token");
    destination.start();
    destination.release("shutdown");
    assert_refused(destination.launch(Some("migrate"), ""), "names no token");
}

#[test]
fn a_start_after_an_offline_migration_is_a_start() {
    let cluster = cluster_of_clones();
    let [source, destination] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS));
    source.start();
    source.assert_writes(1);
    let definition = destination.calls(&destination.xml(""), &["migrate"]).unwrap();
    destination.put(&format!("etc/libvirt/qemu/{VM}.xml"), &definition);
    // The source boots from a copy of that XML, as by `virsh create`.
    for libvirt in [&destination, &source] {
        libvirt.calls(&definition.replace(&destination.devices, &libvirt.devices), &LAUNCH).unwrap();
        assert_eq!(bytes_of_disks(&cluster), [100, 1]);
        libvirt.assert_writes(1);
    }
}

#[test]
fn a_restored_vms_destination_that_fails_before_it_runs_leaves_no_token() {
    let cluster = cluster();
    let [source, destination] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS));
    source.start();
    source.launch(Some("restore"), &source.save()).unwrap();
    let xml = destination.calls(&destination.xml(&source.metadata()), &["migrate", "prepare"]).unwrap();
    destination.release_with(&xml, "failed");
    assert_eq!(DISKS.map(|disk| attachments(&cluster, disk).len()), [1, 1]);
    source.assert_writes(1);
}

#[test]
fn a_write_that_blocks_a_migration_ends_it() {
    let cluster = cluster();
    let [source, destination] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS));
    destination.launch(Some("migrate"), &source.start()).unwrap();
    let mut copy = destination.connect(DISKS[0]);
    copy.start_write(0, &[1; 512]);
    assert_eq!(copy.reply().unwrap(), EPERM);
    wait_until("the destination has no token", || attachments(&cluster, DISKS[1]).len() == 1);
    wait_until("its copy is destroyed", || destination.folder.join("destroyed-7").exists());
    source.assert_writes(2);
}

#[test]
fn firmware_variables_migrate_only_if_they_are_raw() {
    let cluster = cluster();
    let [source, destination] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS[..1]));
    let xml = destination.xml(&source.start()).replace("<disk type", "<nvram type").replace("</disk>\n", "</nvram>");
    assert_refused(
        destination.calls(&xml.replace("\"raw\"", "\"qcow2\""), &["migrate", "prepare"]).map(drop),
        "variables",
    );
    destination.calls(&xml, &["migrate", "prepare"]).unwrap();
}

#[test]
fn a_disk_that_the_vm_has_got_by_a_block_copy_is_handed_over() {
    let cluster = cluster();
    let [mut source, destination] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS[..=host]));
    let before = source.start();
    cluster.ok(&format!("disk attach {} --host host-0 --as vm", DISKS[1]));
    assert_refused(destination.launch(Some("migrate"), &before), "names no token");
    source.add_disk(DISKS[1], &[]);
    source.put("devices", &source.devices);
    source.tell("block-job-2", "Block Copy for vdb completed");
    destination.launch(Some("migrate"), &source.metadata()).unwrap();
    source.release("migrated");
    destination.assert_writes(1);
}

#[test]
fn a_disk_that_was_unplugged_is_not_handed_to_a_stray_copy_and_is_reset_later() {
    let cluster = cluster_of_clones();
    let [source, stray] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS));
    let (metadata, destination) = (source.start(), Libvirt::new(&cluster, 2, &DISKS[1..]));
    stray.launch(Some("migrate"), &metadata).unwrap();
    destination.launch(Some("migrate"), &metadata).unwrap();
    let unplugged = source.blockpool(&["xml", DISKS[0], "--as", "vm"]).succeeds();
    source.release_with(&source.xml(&metadata).replace(&unplugged, ""), "migrated");
    destination.assert_writes(1);
    assert_eq!(attachments(&cluster, DISKS[0]), ["incoming on host-1"]);
    destination.release("shutdown");
    cluster.write(2, DISKS[0], MIB / 2, &[2; 4096]);
    source.start();
    assert_eq!(bytes_of_disks(&cluster), [100, 1]);
}

#[test]
fn a_vm_does_not_migrate_away_from_an_old_libvirt() {
    let cluster = cluster();
    let [source, destination] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS));
    source.put("version", "9.0.0");
    assert_refused(destination.launch(Some("migrate"), &source.start()), "before 10.5");
}

#[test]
fn a_handover_waits_until_the_configuration_is_mended() {
    let cluster = cluster();
    let [source, destination] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS));
    destination.launch(Some("migrate"), &source.start()).unwrap();
    destination.finish_migration();
    let path = cluster.dir().join("config/host-0.toml");
    let (config, path) = (fs::read_to_string(&path).unwrap(), path.to_str().unwrap());
    source.put(path, "[host");
    source.release("migrated");
    source.put(path, &config);
    destination.connect(DISKS[0]).write(0, &[1; 512]);
}

#[test]
fn a_disk_does_not_grow_during_a_migration() {
    let cluster = cluster_of_clones();
    let [source, destination] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS));
    destination.launch(Some("migrate"), &source.start()).unwrap();
    let grow = format!("disk resize {} --size 2MiB", DISKS[0]);
    assert!(cluster.fails(&grow).contains("is being migrated"));
    source.release("migrated");
    cluster.ok(&grow);
}

#[test]
fn a_guest_writes_as_soon_as_it_runs_in_postcopy() {
    let cluster = cluster();
    let [source, destination] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS));
    destination.launch(Some("migrate"), &source.start()).unwrap();
    destination.put("state", "running (post-copy)");
    DISKS.iter().for_each(|disk| destination.connect(disk).write(0, &[1; 512]));
    source.release("migrated");
    destination.assert_writes(2);
}

#[test]
fn a_migration_that_copies_storage_to_a_new_disk_can_be_repeated_until_it_succeeds() {
    let cluster = cluster();
    let destination = Libvirt::new(&cluster, 1, &DISKS);
    // A tool has formatted one.
    cluster.write(2, DISKS[1], 0, &[1; 512]);
    let migrate = |xml: &str| destination.calls(xml, &["migrate", "prepare", "started"]);
    let xml = destination.xml("");
    for reason in ["failed", "destroyed"] {
        destination.release_with(&migrate(&xml).unwrap(), reason);
    }
    let other_vm = xml.replace(UUID, &UUID.replace('0', "1"));
    assert_refused(migrate(&other_vm).map(drop), "names no token");
    migrate(&xml).unwrap();
    destination.finish_migration();
    destination.assert_writes(2);
    destination.release("failed");
    assert_refused(migrate(&xml).map(drop), "names no token");
}

#[test]
fn a_vm_that_is_copied_back_to_its_first_disk_is_saved_and_restored() {
    let cluster = cluster();
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    libvirt.start();
    for disk in [DISKS[1], DISKS[0]] {
        cluster.ok(&format!("disk attach {disk} --host host-0 --as vm"));
        (libvirt.disks, libvirt.devices) = Default::default();
        libvirt.add_disk(disk, &[]);
        libvirt.put("devices", &libvirt.devices);
        libvirt.tell("block-job-2", "Block Copy for vda completed");
        libvirt.metadata();
    }
    libvirt.launch(Some("restore"), &libvirt.save()).unwrap();
    libvirt.assert_writes(1);
}

#[test]
fn a_migration_that_copies_storage_can_be_repeated_after_its_destination_has_died() {
    let cluster = cluster();
    Libvirt::new(&cluster, 1, &DISKS).launch(Some("migrate"), "").unwrap();
    let destination = Libvirt::new(&cluster, 1, &DISKS);
    destination.launch(Some("migrate"), "").unwrap();
    destination.finish_migration();
    destination.launch(Some("restore"), &destination.save()).unwrap();
    destination.assert_writes(1);
}

#[test]
fn a_vm_that_gets_its_first_disk_by_a_copy_is_saved_and_restored() {
    let cluster = cluster();
    let (libvirt, disk) = (Libvirt::new(&cluster, 0, &DISKS[..1]), DISKS[0]);
    libvirt.calls("", &[]).unwrap();
    cluster.ok(&format!("disk attach {disk} --host host-0 --as vm"));
    libvirt.put("run/libvirt/qemu/vm.xml", &format!("<source protocol='nbd' name='{disk}@vm'>"));
    let token = cluster.current_token(disk).to_string();
    libvirt.blockpool(&["await-vm", disk, "vm", &token, "--root"]).arg(&libvirt.folder).succeeds();
    libvirt.launch(Some("restore"), &libvirt.save()).unwrap();
}

#[test]
fn a_new_watcher_sends_no_stamp_that_would_wait_for_a_migration() {
    let cluster = cluster();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    libvirt.put("job", "Unbounded\nOperation: Outgoing migration");
    let stamp = libvirt.start();
    let looks = || fs::read_to_string(libvirt.folder.join("asked")).unwrap_or_default().lines().count();
    wait_until("the watcher has looked again", || looks() >= 3 || libvirt.metadata_now() != stamp);
    assert_eq!(libvirt.metadata_now(), stamp);
    libvirt.put("job", "Failed");
    wait_until("the stamp has changed", || libvirt.metadata_now() != stamp);
}
