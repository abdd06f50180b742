//! No guest boots from what another run has written to a disk with auto-reset, and no reset hits a disk that is needed.

use super::*;

#[test]
fn a_used_disk_is_reset_at_the_next_boot_however_its_token_has_gone() {
    let cluster = cluster_of_clones();
    let [first, mut second] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS[..1]));
    let boot_and_write = |libvirt: &Libvirt| {
        let metadata = libvirt.start();
        assert_eq!(bytes_of_disks(&cluster)[0], 100);
        libvirt.assert_writes(1);
        metadata
    };
    second.launch(Some("migrate"), &boot_and_write(&first)).unwrap();
    first.release("shutdown");
    second.release("failed");

    boot_and_write(&first);
    cluster.detach_all(DISKS[0]);

    // Its host had an old libvirt then.
    boot_and_write(&first);
    first.release("-");

    boot_and_write(&first);
    second.devices = second.devices.replace("@vm", "@anew");
    second.start();
    assert_eq!(bytes_of_disks(&cluster)[0], 100);
}

#[test]
fn a_plugged_disk_is_reset_unless_this_run_has_written_it() {
    let cluster = cluster_of_clones();
    let [first, second] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS[host..]));
    first.start();
    first.assert_writes(1);
    second.start();
    let mut plug = second.blockpool(&["plug", "--target", "vdb", "--as", "vm", "--", VM, DISKS[0]]);
    plug.succeeds();
    assert_eq!(bytes_of_disks(&cluster), [100, 1]);
    assert!(plug.fails().contains("already"));
    second.connect(DISKS[0]).write(MIB / 2, &[2; 4096]);
    fs::remove_file(second.folder.join("device")).unwrap();
    plug.succeeds();
    assert_eq!(bytes_of_disks(&cluster), [2, 1]);
}

#[test]
fn a_start_that_is_refused_or_fails_costs_no_disk_its_content() {
    let cluster = cluster_of_clones();
    let [first, second] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS));
    cluster.write(2, DISKS[0], MIB / 2, &[2; 4096]);
    first.calls(&first.xml(""), &["prepare"]).unwrap();
    first.release("failed");
    first.start();
    assert_eq!(bytes_of_disks(&cluster), [2, 100]);

    let mut guest = first.connect(DISKS[1]);
    guest.write(MIB / 2, &[3; 4096]);
    assert_refused(second.launch(None, ""), "in use on host-0");
    assert_eq!(bytes_of_disks(&cluster), [2, 3]);
}

#[test]
fn a_rollout_waits_for_a_saved_vm() {
    let cluster = cluster_of_clones();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS);
    libvirt.start();
    libvirt.assert_writes(1);
    let saved = libvirt.save();
    assert!(cluster.fails("disk reset --clones-of v100 --to v101").contains("saved"));
    libvirt.launch(Some("restore"), &saved).unwrap();
    assert_eq!(bytes_of_disks(&cluster), [1, 1]);

    // This save is deleted, of which no hook is told.
    libvirt.save();
    cluster.ok(&format!("disk reset {} --force", DISKS[1]));
    libvirt.start();
    assert_eq!(bytes_of_disks(&cluster), [101, 100]);
    libvirt.save();
    libvirt.start();
    libvirt.release("shutdown");
    wait_until("the disks are detached", || is_detached(&cluster));
    cluster.ok(&format!("disk reset {}", DISKS[1]));
}

#[test]
fn nothing_resets_a_disk_under_an_overlay() {
    let cluster = cluster_of_clones();
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    libvirt.start();
    libvirt.assert_writes(1);
    let bare = libvirt.devices.clone();
    libvirt.devices = bare.replace("<source", "<backingStore><source").replace("</source>", "</source></backingStore>");
    libvirt.release("shutdown");
    cluster.ok(&format!("disk reset {} --to v101", DISKS[0]));
    assert!(cluster.fails(&format!("disk reset {} --force", DISKS[0])).contains("overlay"));
    libvirt.start();
    libvirt.release("shutdown");
    assert_eq!(bytes_of_disks(&cluster)[0], 1);
    libvirt.devices = bare;
    libvirt.start();
    assert_eq!(bytes_of_disks(&cluster)[0], 101);
}

#[test]
fn a_revert_to_a_snapshot_keeps_the_disk_and_a_boot_after_a_halting_one_does_not() {
    let cluster = cluster_of_clones();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS);
    let snapshot = libvirt.start();
    libvirt.assert_writes(1);
    for _ in 0..2 {
        libvirt.release("from-snapshot");
        libvirt.launch(None, &snapshot).unwrap();
        assert_eq!(bytes_of_disks(&cluster), [1, 1]);
    }
    libvirt.release("from-snapshot");
    libvirt.start();
    assert_eq!(bytes_of_disks(&cluster), [100, 1]);
}

#[test]
fn a_vm_whose_shutdowns_would_go_unseen_gets_no_disk_with_auto_reset() {
    let cluster = cluster_of_clones();
    let [marked, other] = [0, 1].map(|host| {
        let libvirt = Libvirt::new(&cluster, host, &DISKS[host..]);
        let xml = libvirt.xml("").replace("<devices>", "<on_poweroff>restart</on_poweroff><devices>");
        libvirt.calls(&xml, &LAUNCH).map(drop)
    });
    assert_refused(marked, "on_poweroff");
    other.unwrap();
}

#[test]
fn a_rollout_spares_the_disk_under_an_overlay_although_its_vm_has_ended_with_no_hook() {
    let cluster = cluster_of_clones();
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    libvirt.start();
    libvirt.assert_writes(1);
    libvirt.devices =
        libvirt.devices.replace("<source", "<backingStore><source").replace("</source>", "</source></backingStore>");
    // The stamp gets this disk's token once the watcher has been through the new XML.
    cluster.ok(&format!("disk attach {} --host host-0 --as vm", DISKS[1]));
    libvirt.add_disk(DISKS[1], &[]);
    libvirt.put("devices", &libvirt.devices);
    libvirt.put("run/libvirt/qemu/vm.xml", "");
    libvirt.metadata();

    cluster.detach_all(DISKS[0]);
    cluster.ok(&format!("disk reset {} --to v101", DISKS[0]));
    assert_eq!(bytes_of_disks(&cluster)[0], 1);
}

#[test]
fn a_running_desktop_is_not_left_to_restart_at_its_poweroff() {
    let cluster = cluster_of_clones();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS);
    libvirt.start();
    libvirt.put("actions", "<on_poweroff>restart</on_poweroff>");
    libvirt.put("run/libvirt/qemu/vm.xml", "");
    let actions = || fs::read_to_string(libvirt.folder.join("actions")).unwrap();
    wait_until("the action is set back", || actions().contains("destroy"));
}

#[test]
fn a_running_vm_keeps_its_disks_while_its_daemon_is_down() {
    let cluster = cluster_of_clones();
    let [first, second] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS[..1]));
    first.start();
    first.assert_writes(1);
    let mut qemu =
        Command::new("sh").args(["-c", "read -r line", UUID]).stdin(std::process::Stdio::piped()).spawn().unwrap();
    first.put("run/libvirt/qemu/vm.pid", &qemu.id().to_string());
    cluster.kill(Node::Host(0)).unwrap();
    let vouchers = || cluster.etcdctl().args(["get", "--prefix", "/blockpool/vouched/"]).succeeds();
    wait_until("its watcher vouches for it", || !vouchers().is_empty());
    assert_refused(second.launch(None, ""), "in use on host-0");
    assert_eq!(bytes_of_disks(&cluster)[0], 1);
    qemu.wait().unwrap();
    second.start();
    assert_eq!(bytes_of_disks(&cluster)[0], 100);
}

#[test]
fn a_disk_whose_overlay_was_committed_can_be_reset() {
    let cluster = cluster_of_clones();
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    let committed = libvirt.xml("");
    let backing = libvirt.devices.replace("<disk ", "<backingStore ").replace("</disk>", "</backingStore>");
    libvirt.devices = format!("<disk>{backing}</disk>");
    libvirt.start();
    libvirt.assert_writes(1);
    libvirt.release_with(&committed, "shutdown");
    wait_until("the disk is detached", || is_detached(&cluster));
    cluster.ok(&format!("disk reset {}", DISKS[0]));
}

#[test]
fn a_revert_of_a_saved_vm_keeps_the_disk_and_a_boot_from_other_live_xml_does_not() {
    let cluster = cluster_of_clones();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS);
    libvirt.start();
    libvirt.assert_writes(1);
    let snapshot = libvirt.save();
    libvirt.put(&format!("var/lib/libvirt/qemu/snapshot/{VM}/before.xml"), &snapshot);
    libvirt.launch(None, &snapshot).unwrap();
    assert_eq!(bytes_of_disks(&cluster), [1, 1]);
    libvirt.launch(None, &libvirt.save()).unwrap();
    assert_eq!(bytes_of_disks(&cluster), [100, 1]);
}

#[test]
fn a_definition_that_is_made_from_live_xml_loses_its_stamp() {
    let cluster = cluster();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    libvirt.put("etc/libvirt/qemu/vm.xml", &libvirt.start());
    libvirt.tell("lifecycle", "Defined Updated");
    wait_until("the stamp is removed", || !libvirt.folder.join("etc/libvirt/qemu/vm.xml").exists());
}

#[test]
fn a_refused_plug_does_not_cost_a_vm_what_it_has_written() {
    let cluster = cluster_of_clones();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    libvirt.start();
    libvirt.assert_writes(1);
    ["devices", "device"].iter().for_each(|file| libvirt.put(file, ""));
    let mut plug = libvirt.blockpool(&["plug", "--as", "vm", "--", VM, DISKS[0]]);
    assert!(plug.fails().contains("the target is in use"));
    fs::remove_file(libvirt.folder.join("device")).unwrap();
    plug.succeeds();
    assert_eq!(bytes_of_disks(&cluster)[0], 1);
}

#[test]
fn a_rollout_waits_for_a_save_that_libvirt_has_not_told_of() {
    let cluster = cluster_of_clones();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    libvirt.start();
    libvirt.assert_writes(1);
    libvirt.release("crashed");
    wait_until("the disk is detached", || is_detached(&cluster));
    cluster.import("later", &[102; MIB]);
    cluster.ok(&format!("disk reset {} --to later", DISKS[0]));
    assert_eq!(bytes_of_disks(&cluster)[0], 1);
}

#[test]
fn a_boot_from_the_xml_of_a_snapshot_does_not_pass_for_a_revert() {
    let cluster = cluster_of_clones();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS);
    let dump = libvirt.start();
    let end = |reason| {
        libvirt.release(reason);
        wait_for_steps(&libvirt);
    };
    let crash_and_launch = |memory: &str, job: &str| {
        libvirt.assert_writes(1);
        end("crashed");
        let snapshot = format!("<memory snapshot='{memory}'/>{dump}");
        libvirt.put(&format!("var/lib/libvirt/qemu/snapshot/{VM}/before.xml"), &snapshot);
        libvirt.put(&format!("run/libvirt/qemu/{VM}.xml"), &format!("<job type='none' async='{job}'/>"));
        libvirt.launch(None, &dump)
    };
    crash_and_launch("no", "start").unwrap();
    assert_eq!(bytes_of_disks(&cluster), [100, 1]);
    crash_and_launch("internal", "snapshot").unwrap();
    assert_eq!(bytes_of_disks(&cluster), [1, 1]);
    assert_refused(crash_and_launch("internal", "start"), "repeat it");
    end("failed");
    libvirt.launch(None, &dump).unwrap();
    assert_eq!(bytes_of_disks(&cluster), [100, 1]);
}

fn wait_for_steps(libvirt: &Libvirt) {
    let owed = libvirt.cluster.socket(libvirt.host).with_added_extension("libvirt").join("owed");
    wait_until("no step is owed", || fs::read_dir(&owed).unwrap().next().is_none());
}

#[test]
fn the_disk_under_a_transient_overlay_is_kept() {
    let cluster = cluster_of_clones();
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    libvirt.start();
    libvirt.assert_writes(1);
    libvirt.devices = (libvirt.devices.replace("<source", "<transient/><backingStore><source"))
        .replace("</source>", "</source></backingStore>");
    libvirt.release("shutdown");
    wait_for_steps(&libvirt);
    libvirt.start();
    assert_eq!(bytes_of_disks(&cluster)[0], 1);
}

#[test]
fn a_boot_that_libvirt_gives_up_before_qemu_keeps_the_save() {
    let cluster = cluster_of_clones();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS);
    libvirt.start();
    libvirt.assert_writes(1);
    let saved = libvirt.save();
    wait_for_steps(&libvirt);
    libvirt.release_with(&libvirt.calls(&libvirt.xml(""), &["prepare"]).unwrap(), "failed");
    libvirt.launch(Some("restore"), &saved).unwrap();
    assert_eq!(bytes_of_disks(&cluster), [1, 1]);
}

#[test]
fn a_revert_keeps_the_disk_despite_a_rollout_and_even_if_its_snapshot_has_no_stamp() {
    let cluster = cluster_of_clones();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    let stamp = libvirt.start();
    libvirt.assert_writes(1);
    for snapshot in [&*stamp, ""] {
        libvirt.put(&format!("var/lib/libvirt/qemu/snapshot/{VM}/before.xml"), &libvirt.xml(snapshot));
        libvirt.release("from-snapshot");
        wait_for_steps(&libvirt);
        cluster.ok(&format!("disk reset {} --to v101", DISKS[0]));
        libvirt.launch(None, snapshot).unwrap();
        assert_eq!(bytes_of_disks(&cluster)[0], 1);
    }
}

#[test]
fn auto_reset_is_refused_for_as_long_as_the_vm_restarts_at_its_poweroff() {
    let cluster = cluster_of_clones();
    let (libvirt, restart) = (Libvirt::new(&cluster, 0, &DISKS[1..]), "<on_poweroff>restart</on_poweroff>");
    let (xml, switch) = (
        libvirt.xml("").replace("<devices>", &format!("{restart}<devices>")),
        format!("disk auto-reset {} on", DISKS[1]),
    );
    libvirt.put("actions", restart);
    // No watcher can have seen the setting while libvirt is down.
    libvirt.put("down", "");
    libvirt.calls(&xml, &LAUNCH).unwrap();
    assert!(cluster.fails(&switch).contains("on_poweroff"));
    fs::remove_file(libvirt.folder.join("down")).unwrap();
    libvirt.release_with(&xml, "shutdown");
    wait_for_steps(&libvirt);
    cluster.ok(&switch);
    cluster.ok(&switch.replace(" on", " off"));

    // The watcher removes this stamp once it has been through the XML.
    let watcher_looks = || {
        libvirt.put("etc/libvirt/qemu/vm.xml", "urn:blockpool:libvirt:1");
        libvirt.tell("lifecycle", "Defined Updated");
        libvirt.put("run/libvirt/qemu/vm.xml", "");
        wait_until("the watcher has looked", || !libvirt.folder.join("etc/libvirt/qemu/vm.xml").exists());
    };
    libvirt.start();
    watcher_looks();
    assert!(cluster.fails(&switch).contains("on_poweroff"));
    libvirt.put("actions", "");
    (0..2).for_each(|_| watcher_looks());
    cluster.ok(&switch);
}

#[test]
fn a_boot_that_fails_after_its_reset_keeps_the_save_and_the_rollout() {
    let cluster = cluster_of_clones();
    let [first, second] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS[..1]));
    first.start();
    first.assert_writes(1);
    let saved = first.save();
    wait_for_steps(&first);
    cluster.ok(&format!("disk reset {} --to v101", DISKS[0]));
    first.release_with(&first.calls(&first.xml(""), &["prepare", "start"]).unwrap(), "failed");
    assert_eq!(bytes_of_disks(&cluster)[0], 1);

    // This time the host dies, so nothing gives the disk back.
    first.calls(&first.xml(""), &["prepare", "start"]).unwrap();
    assert_eq!(bytes_of_disks(&cluster)[0], 101);
    cluster.detach_all(DISKS[0]);
    assert!(!cluster.ok(&format!("disk snapshots {}", DISKS[0])).contains("kept"));
    cluster.ok(&format!("disk delete-snapshot {} kept:", DISKS[0]));
    for command in ["disk delete", "disk reset"] {
        assert!(cluster.fails(&format!("{command} {}", DISKS[0])).contains("a saved VM may need"));
    }
    second.launch(Some("restore"), &saved).unwrap();
    assert_eq!(bytes_of_disks(&cluster)[0], 1);
    second.release_with(&second.xml(&second.metadata()), "shutdown");
    wait_for_steps(&second);
    assert_eq!(bytes_of_disks(&cluster)[0], 101);
    assert_refused(second.launch(Some("restore"), &saved), CHANGED);
}

#[test]
fn a_boot_that_has_started_or_written_uses_the_save_up() {
    let cluster = cluster_of_clones();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    for has_started in [false, true] {
        libvirt.start();
        let saved = libvirt.save();
        libvirt.calls(&libvirt.xml(""), &LAUNCH[..2 + usize::from(has_started)]).unwrap();
        if !has_started {
            libvirt.assert_writes(2);
        }
        assert_refused(libvirt.launch(Some("restore"), &saved), CHANGED);
        assert_eq!(bytes_of_disks(&cluster)[0], if has_started { 100 } else { 2 });
    }
}

#[test]
fn a_plug_whose_target_is_taken_resets_nothing() {
    let cluster = cluster_of_clones();
    let [first, second] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS[host..=host]));
    first.start();
    first.assert_writes(1);
    let saved = first.save();
    wait_for_steps(&first);
    second.start();
    second.put("device", "");
    second.blockpool(&["plug", "--as", "vm", "--", VM, DISKS[0]]).fails();
    first.launch(Some("restore"), &saved).unwrap();
    assert_eq!(bytes_of_disks(&cluster)[0], 1);
}

#[test]
fn a_disk_is_let_go_once_its_overlay_is_whole_and_not_if_that_has_only_left_the_vm() {
    let cluster = cluster_of_clones();
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    let backing = libvirt.devices.replace("<disk ", "<backingStore ").replace("</disk>", "</backingStore>");
    let mut run_and_end_with = |file: &str| {
        libvirt.devices = format!("<disk><source file='/overlay'/>{backing}</disk>");
        libvirt.start();
        libvirt.devices = format!("<disk><source file='{file}'/><backingStore/></disk>");
        libvirt.release("shutdown");
        wait_for_steps(&libvirt);
    };
    run_and_end_with("/copy");
    assert!(cluster.fails(&format!("disk reset {}", DISKS[0])).contains("overlay"));
    run_and_end_with("/overlay");
    cluster.ok(&format!("disk reset {}", DISKS[0]));
}

#[test]
fn an_unplugged_disk_stays_its_vms_own_through_migrations_and_a_save_but_not_a_boot() {
    let cluster = cluster_of_clones();
    let [mut first, second, third] = [0, 1, 2].map(|host| Libvirt::new(&cluster, host, &DISKS[1..]));
    let remaining = first.devices.clone();
    first.add_disk(DISKS[0], &[]);
    let mut metadata = first.start();
    first.assert_writes(1);
    first.devices = remaining;
    for (source, destination) in [(&first, &second), (&second, &third)] {
        destination.launch(Some("migrate"), &metadata).unwrap();
        metadata = destination.finish_migration();
        source.release("migrated");
        wait_for_steps(source);
    }
    third.launch(Some("restore"), &third.save()).unwrap();
    let plug_and_unplug = || {
        third.blockpool(&["plug", "--target", "vdb", "--as", "vm", "--", VM, DISKS[0]]).succeeds();
        fs::remove_file(third.folder.join("device")).unwrap();
        bytes_of_disks(&cluster)[0]
    };
    assert_eq!(plug_and_unplug(), 1);

    third.launch(Some("restore"), &third.save()).unwrap();
    let dump = third.metadata();
    third.release("shutdown");
    third.launch(None, &dump).unwrap();
    assert_eq!(plug_and_unplug(), 100);
}

#[test]
fn a_snapshot_from_before_the_stamp_gets_one_so_that_a_revert_is_told_from_a_boot() {
    let cluster = cluster_of_clones();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    // The stand-in for virsh calls the VM "vm", and the hook's calls have another name.
    let [stored, as_hook_sees] = ["vm", VM].map(|name| format!("var/lib/libvirt/qemu/snapshot/{name}/early.xml"));
    let xml = libvirt.xml("").replace("<domain>", "\n  <domain >").replace("</domain>", "\n  </domain>");
    libvirt.put(&stored, &format!("<domainsnapshot>{xml}</domainsnapshot>"));
    libvirt.start();
    let snapshot = || fs::read_to_string(libvirt.folder.join(&stored)).unwrap();
    wait_until("the snapshot has a stamp", || snapshot().contains("urn:blockpool"));
    libvirt.put(&as_hook_sees, &snapshot());
    libvirt.assert_writes(1);
    libvirt.save();
    wait_for_steps(&libvirt);
    libvirt.calls(&snapshot().replace("<domainsnapshot>", "").replace("</domainsnapshot>", ""), &LAUNCH).unwrap();
    assert_eq!(bytes_of_disks(&cluster)[0], 1);

    libvirt.release("from-snapshot");
    wait_for_steps(&libvirt);
    libvirt.put(&format!("run/libvirt/qemu/{VM}.xml"), "<job type='none' async='start'/>");
    libvirt.start();
    assert_eq!(bytes_of_disks(&cluster)[0], 100);
}

#[test]
fn a_boot_that_libvirt_gives_up_before_qemu_keeps_an_overlays_base() {
    let cluster = cluster_of_clones();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    libvirt.start();
    libvirt.assert_writes(1);
    let overlaid =
        libvirt.xml("").replace("<source", "<backingStore><source").replace("</source>", "</source></backingStore>");
    libvirt.release_with(&overlaid, "shutdown");
    wait_for_steps(&libvirt);
    libvirt.release_with(&libvirt.calls(&libvirt.xml(""), &["prepare"]).unwrap(), "failed");
    assert_eq!(bytes_of_disks(&cluster)[0], 1);
    libvirt.start();
    assert_eq!(bytes_of_disks(&cluster)[0], 100);
}

#[test]
fn a_disk_is_let_go_once_the_top_of_its_chain_is_whole() {
    let cluster = cluster_of_clones();
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    let backing = libvirt.devices.replace("<disk ", "<backingStore ").replace("</disk>", "</backingStore>");
    libvirt.devices =
        format!("<disk><source file='/top'/><backingStore><source file='/lower'/>{backing}</backingStore></disk>");
    libvirt.start();
    libvirt.devices = "<disk><source file='/top'/><backingStore/></disk>".into();
    libvirt.release("shutdown");
    wait_for_steps(&libvirt);
    cluster.ok(&format!("disk reset {}", DISKS[0]));
}

#[test]
fn a_save_for_which_libvirt_gives_no_reason_keeps_a_disk_without_auto_reset() {
    let cluster = cluster_of_clones();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[1..]);
    let reset = format!("disk reset {}", DISKS[1]);
    let run_and_end = |reason, job| {
        libvirt.start();
        libvirt.put(&format!("run/libvirt/qemu/{VM}.xml"), &format!("<job type='none' async='{job}'/>"));
        libvirt.release(reason);
        wait_for_steps(&libvirt);
    };
    for reason in ["-", "crashed"] {
        run_and_end(reason, "save");
        assert!(cluster.fails(&reset).contains("a saved VM may need"));
        run_and_end(reason, "none");
        cluster.ok(&reset);
    }
}

#[test]
fn a_disk_that_a_saved_vm_reads_is_kept_until_that_has_run_again() {
    let cluster = cluster_of_clones();
    cluster.ok(&format!("disk snapshot {} before", DISKS[1]));
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[1..]);
    libvirt.devices = libvirt.devices.replace("@vm", "").replace("</disk>", "<readonly/></disk>");
    libvirt.add_disk(DISKS[0], &[]);
    libvirt.start();
    let saved = libvirt.save();
    wait_for_steps(&libvirt);
    for command in ["disk reset --clones-of v100 --to v101".into(), format!("disk revert {} before", DISKS[1])] {
        assert!(cluster.fails(&command).contains("a saved VM reads"));
    }
    libvirt.launch(Some("restore"), &saved).unwrap();
    libvirt.release("shutdown");
    wait_for_steps(&libvirt);
    cluster.ok(&format!("disk reset {}", DISKS[1]));
}

#[test]
fn an_unplugged_disk_stays_its_vms_own_through_a_revert_but_not_a_boot_that_looks_like_one() {
    let cluster = cluster_of_clones();
    cluster.ok("disk create system --size 1MiB");
    for (host, (job, byte)) in [("snapshot", 1), ("start", 100)].into_iter().enumerate() {
        let mut libvirt = Libvirt::new(&cluster, host, &["system"]);
        let remaining = libvirt.devices.clone();
        libvirt.add_disk(DISKS[0], &["--target", "vdb"]);
        let snapshot = libvirt.start();
        libvirt.assert_writes(1);
        libvirt.devices = remaining;
        libvirt.put(&format!("var/lib/libvirt/qemu/snapshot/{VM}/before.xml"), &snapshot);
        libvirt.release("from-snapshot");
        wait_for_steps(&libvirt);
        libvirt.put(&format!("run/libvirt/qemu/{VM}.xml"), &format!("<job type='none' async='{job}'/>"));
        libvirt.launch(None, &snapshot).unwrap();
        libvirt.blockpool(&["plug", "--target", "vdb", "--as", "vm", "--", VM, DISKS[0]]).succeeds();
        assert_eq!(bytes_of_disks(&cluster)[0], byte);
        libvirt.release("shutdown");
        wait_for_steps(&libvirt);
    }
}

#[test]
fn a_disk_is_not_deleted_while_a_saved_vm_reads_it_and_is_free_once_that_is_saved_without_it() {
    let cluster = cluster();
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    let (own, cd) = (libvirt.devices.clone(), libvirt.blockpool(&["xml", DISKS[1], "--as", "vm"]).succeeds());
    libvirt.devices += &cd.replace("@vm", "").replace("</disk>", "<readonly/></disk>");
    libvirt.start();
    let saved = libvirt.save();
    wait_for_steps(&libvirt);
    let delete = format!("disk delete {}", DISKS[1]);
    assert!(cluster.fails(&delete).contains("a saved VM reads"));
    libvirt.launch(Some("restore"), &saved).unwrap();
    libvirt.devices = own;
    let saved = libvirt.save();
    wait_for_steps(&libvirt);
    cluster.ok(&delete);
    libvirt.launch(Some("restore"), &saved).unwrap();
}

#[test]
fn an_image_that_a_saved_vm_reads_is_kept() {
    let cluster = cluster_of_clones();
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[1..]);
    let own = format!("{}@vm", DISKS[1]);
    libvirt.devices = libvirt.devices.replace(&own, "v101").replace("</disk>", "<readonly/></disk>");
    libvirt.add_disk(DISKS[0], &[]);
    libvirt.start();
    libvirt.save();
    wait_for_steps(&libvirt);
    for verb in ["delete", "release"] {
        assert!(cluster.fails(&format!("image {verb} v101")).contains("a saved VM reads v101"));
    }
    cluster.ok("image delete v101 --force");
}

#[test]
fn restoring_a_desktop_with_auto_reset_needs_a_choice() {
    let cluster = cluster_of_clones();
    let (libvirt, disk) = (Libvirt::new(&cluster, 0, &DISKS), DISKS[0]);
    libvirt.start();
    libvirt.assert_writes(1);
    cluster.ok("drain");
    crate::harness::copy_array_folder(cluster.volumes_dir(), cluster.path("backup"));
    let restore = format!("disk restore {disk} --from {}", cluster.path("backup"));
    libvirt.release("shutdown");
    wait_for_steps(&libvirt);

    assert!(cluster.fails(&format!("{restore} --as copy")).contains("--auto-reset off"));
    cluster.ok(&format!("{restore} --as copy --auto-reset off"));
    assert_eq!(cluster.disk("copy")["auto_reset"], false);
    cluster.ok(&format!("disk delete {disk}"));
    assert!(cluster.fails(&restore).contains("--auto-reset off"));
    cluster.ok(&format!("{restore} --auto-reset on"));
    assert_eq!(bytes_of_disks(&cluster)[0], 1);
    libvirt.start();
    assert_eq!(bytes_of_disks(&cluster)[0], 100, "the next user has booted from the last one's data");
}

#[test]
fn a_disk_that_a_halted_vm_reads_is_kept_until_that_has_run_again() {
    let cluster = cluster_of_clones();
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[1..]);
    libvirt.devices = libvirt.devices.replace("@vm", "").replace("</disk>", "<readonly/></disk>");
    libvirt.add_disk(DISKS[0], &[]);
    libvirt.start();
    libvirt.release("from-snapshot");
    wait_for_steps(&libvirt);
    let reset = format!("disk reset {}", DISKS[1]);
    assert!(cluster.fails(&reset).contains("a saved VM reads"));
    libvirt.start();
    libvirt.release("shutdown");
    wait_for_steps(&libvirt);
    cluster.ok(&reset);
}

#[test]
fn a_desktop_whose_end_has_no_reason_keeps_what_it_reads_only_if_it_was_being_saved() {
    let cluster = cluster_of_clones();
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[1..]);
    libvirt.devices = libvirt.devices.replace("@vm", "").replace("</disk>", "<readonly/></disk>");
    libvirt.add_disk(DISKS[0], &[]);
    let run_and_end = |job| {
        libvirt.start();
        libvirt.put(&format!("run/libvirt/qemu/{VM}.xml"), &format!("<job type='none' async='{job}'/>"));
        libvirt.release("-");
        wait_for_steps(&libvirt);
    };
    let reset = format!("disk reset {}", DISKS[1]);
    run_and_end("save");
    assert!(cluster.fails(&reset).contains("a saved VM reads"));
    run_and_end("none");
    cluster.ok(&reset);
}

#[test]
fn a_disk_that_a_saved_vm_reads_is_kept_although_etcd_was_down_at_the_save() {
    let cluster = cluster_of_clones();
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[1..]);
    libvirt.devices = libvirt.devices.replace("@vm", "").replace("</disk>", "<readonly/></disk>");
    libvirt.add_disk(DISKS[0], &[]);
    let saved = libvirt.start();
    cluster.kill(Node::Etcd(0)).unwrap();
    libvirt.release("saved");
    cluster.restart(Node::Etcd(0)).unwrap();
    wait_for_steps(&libvirt);
    assert!(cluster.fails(&format!("disk reset {}", DISKS[1])).contains("a saved VM reads"));
    libvirt.launch(Some("restore"), &saved).unwrap();
}

#[test]
fn a_disk_that_a_vm_reads_since_its_restore_is_kept_although_etcd_was_down_at_the_save() {
    let cluster = cluster_of_clones();
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    libvirt.start();
    libvirt.launch(Some("restore"), &libvirt.save()).unwrap();
    libvirt.metadata();
    libvirt.devices += &libvirt.blockpool(&["xml", DISKS[1], "--read-only", "--target", "vdb"]).succeeds();
    libvirt.put("devices", &libvirt.devices);
    libvirt.put("run/libvirt/qemu/vm.xml", "");
    wait_until("the stamp has the new disk", || libvirt.metadata_now().contains("<shared"));
    let saved = libvirt.metadata_now();
    cluster.kill(Node::Etcd(0)).unwrap();
    libvirt.release("saved");
    cluster.restart(Node::Etcd(0)).unwrap();
    wait_for_steps(&libvirt);
    assert!(cluster.fails(&format!("disk reset {}", DISKS[1])).contains("a saved VM reads"));
    libvirt.launch(Some("restore"), &saved).unwrap();
}
