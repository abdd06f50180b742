//! Saved memory can be restored until its guest has run, and no other memory can.

use super::*;

#[test]
fn a_save_that_was_waiting_for_a_migration_is_restored() {
    let cluster = cluster();
    let [source, destination] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS));
    for is_ahead_of_handover in [false, true] {
        let xml = destination.calls(&destination.xml(&source.start()), &["migrate", "prepare", "started"]).unwrap();
        if !is_ahead_of_handover {
            source.release("migrated");
        }
        destination.release_with(&xml, "saved");
        source.release("migrated");
        destination.calls(&xml, &["restore", "prepare", "started"]).unwrap();
        destination.assert_writes(1);
        destination.release("shutdown");
    }
}

#[test]
fn the_restore_call_never_fails_and_prepare_refuses_in_its_place() {
    let cluster = cluster_of_clones();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS);
    libvirt.start();
    libvirt.assert_writes(1);
    let saved = libvirt.save();
    let mut call = libvirt.call(&libvirt.xml(&saved), "restore", "-");
    let unnoted = call.env("BLOCKPOOL_CONFIG", cluster.path("missing")).succeeds();
    assert_refused(libvirt.calls(&unnoted, &LAUNCH).map(drop), "no note of this restore");
    for metadata in ["", "<metadata/>", "<metadata> </metadata>"] {
        let unstamped = libvirt.calls(&libvirt.xml("").replace("<metadata></metadata>", metadata), &["restore"]);
        assert_refused(libvirt.calls(&unstamped.unwrap(), &LAUNCH).map(drop), "names no token");
    }
    libvirt.calls("<domain", &["restore"]).unwrap();
    libvirt.launch(Some("restore"), &saved).unwrap();
    assert_eq!(bytes_of_disks(&cluster), [1, 1]);
}

#[test]
fn a_restore_that_is_cut_short_can_be_repeated_on_any_host() {
    let cluster = cluster_of_clones();
    let [first, second] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS));
    first.start();
    first.assert_writes(1);
    let saved = first.save();
    // With no reason libvirt, the hook or the host has died.
    for reason in [None, Some("unknown"), Some("destroyed"), Some("failed"), None] {
        let xml = first.calls(&first.xml(&saved), &["restore", "prepare"]).unwrap();
        reason.inspect(|reason| first.release_with(&xml, reason));
    }
    second.launch(Some("restore"), &saved).unwrap();
    assert_eq!(bytes_of_disks(&cluster), [1, 1]);
    // The first host was only slow.
    assert!(first.call(&first.xml(&saved), "started", "-").fails().contains("has been taken"));
    first.release("failed");
    second.assert_writes(2);
    second.release("failed");
    assert_refused(first.launch(Some("restore"), &saved), CHANGED);
}

#[test]
fn of_two_restores_at_once_neither_passes_for_a_start() {
    let cluster = cluster();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS);
    libvirt.start();
    let stale = libvirt.xml(&libvirt.save());
    libvirt.start();
    libvirt.release("shutdown");
    for xml in [(); 2].map(|()| libvirt.calls(&stale, &["restore"]).unwrap()) {
        assert_refused(libvirt.calls(&xml, &LAUNCH).map(drop), CHANGED);
    }
}

#[test]
fn a_snapshot_of_the_memory_does_not_pass_for_a_later_save() {
    let cluster = cluster();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS);
    libvirt.start();
    let snapshots = [(); 3].map(|()| {
        let snapshot = libvirt.metadata();
        libvirt.tell("lifecycle", "Suspended Paused");
        wait_until("the stamp has changed", || libvirt.metadata_now() != snapshot);
        snapshot
    });
    let saved = libvirt.save();
    snapshots.iter().for_each(|snapshot| assert_refused(libvirt.launch(Some("restore"), snapshot), CHANGED));
    libvirt.launch(Some("restore"), &saved).unwrap();
}

#[test]
fn memory_that_comes_with_no_restore_call_is_refused_before_it_runs() {
    let cluster = cluster();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS);
    let mut qemu = Command::new("sh");
    qemu.args(["-c", "read -r line", "-incoming"]).stdin(std::process::Stdio::piped());
    let mut qemu = qemu.spawn().unwrap();
    let words = format!("/proc/{}/cmdline", qemu.id());
    wait_until("it runs", || fs::read_to_string(&words).unwrap().contains("-incoming"));
    libvirt.put(&format!("run/libvirt/qemu/{VM}.pid"), &qemu.id().to_string());
    let outcome = libvirt.launch(None, "");
    qemu.wait().unwrap();
    assert_refused(outcome, "a snapshot of the memory alone");
}

#[test]
fn a_save_that_libvirt_has_not_told_of_keeps_its_disks_and_can_be_confirmed() {
    let cluster = cluster_of_clones();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    libvirt.start();
    libvirt.assert_writes(1);
    for reason in [Some("unknown"), Some("crashed"), None] {
        let saved = libvirt.metadata();
        reason.inspect(|reason| libvirt.release_with(&libvirt.xml(&saved), reason));
        let refusal = libvirt.launch(Some("restore"), &saved).unwrap_err();
        libvirt.release("failed");
        assert_eq!(bytes_of_disks(&cluster)[0], 1);
        let advice = refusal.split('`').nth(1).unwrap().strip_prefix("blockpool libvirt ").unwrap();
        libvirt.blockpool(&[]).args(advice.split(' ')).succeeds();
        libvirt.launch(Some("restore"), &saved).unwrap();
    }
}

/// As the last release leaves things: a stamp with no serial number, an owed detach, and a failed restore's token.
#[test]
fn a_save_of_the_last_release_is_restored() {
    let cluster = cluster();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    let (disk, ledger) = (DISKS[0], cluster.socket(0).with_added_extension("libvirt"));
    let note = |file: &str, text: &str| libvirt.put(ledger.join(file).to_str().unwrap(), text);
    for replaced in [None, Some(0xab_u64)] {
        cluster.ok(&format!("disk attach {disk} --host host-0 --as vm"));
        let token = cluster.current_token(disk).0;
        note(&format!("detach/{token:016x}"), &format!("{disk:?}"));
        if let Some(saved) = replaced {
            note(&format!("stand-ins/{UUID}"), &format!(r#"{{"{disk}":{{"saved":{saved},"token":{token}}}}}"#));
        }
        let entry = format!("<disk name='{disk}' token='{:016x}'/>", replaced.unwrap_or(token));
        let saved = format!("<attachments xmlns='urn:blockpool:libvirt:1'>{entry}</attachments>");
        libvirt.launch(Some("restore"), &saved).unwrap();
        libvirt.release("shutdown");
        assert_refused(libvirt.launch(Some("restore"), &saved), CHANGED);
    }
}

#[test]
fn a_daemon_that_starts_takes_the_steps_that_its_host_owes() {
    let cluster = cluster();
    let (libvirt, disk) = (Libvirt::new(&cluster, 0, &[]), DISKS[0]);
    cluster.ok(&format!("disk attach {disk} --host host-0"));
    let token = cluster.current_token(disk).0;
    let owed = cluster.socket(0).with_added_extension("libvirt").join(format!("owed/{token:016x}"));
    libvirt.put(owed.to_str().unwrap(), &format!(r#"["Detach",{{"disk":"{disk}","token":{token}}}]"#));
    cluster.restart(Node::Host(0)).unwrap();
    wait_until("the disk is detached", || is_detached(&cluster));
}

#[test]
fn a_restore_that_a_later_hook_fails_can_be_repeated() {
    let cluster = cluster();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS);
    libvirt.start();
    let saved = libvirt.save();
    libvirt.release_with(&libvirt.calls(&libvirt.xml(&saved), &["restore", "prepare", "started"]).unwrap(), "failed");
    libvirt.launch(Some("restore"), &saved).unwrap();
    libvirt.assert_writes(1);
}

#[test]
fn a_restore_goes_by_the_stamp_of_its_file_whatever_xml_it_is_given() {
    let cluster = cluster();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS);
    let [older, newer] = [(); 2].map(|()| {
        libvirt.start();
        libvirt.save()
    });
    // The shell stands for libvirt, which has the file open.
    let restore = |in_file: &str, given: &str| {
        libvirt.put("save", &format!("{:\0<92}{}\0", "LibvirtQemudSave", libvirt.xml(in_file)));
        libvirt.put("given", &libvirt.xml(given));
        let mut shell = libvirt.command("/bin/sh");
        shell.args(["-c", "exec 7<save; blockpool libvirt hook vm restore begin - <given; true"]);
        libvirt.calls(&shell.current_dir(&libvirt.folder).succeeds(), &LAUNCH).map(drop)
    };
    assert_refused(restore(&older, &newer), CHANGED);
    restore(&newer, &older).unwrap();
}

#[test]
fn a_restore_notices_that_a_read_only_disk_has_changed() {
    let cluster = cluster();
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[1..]);
    libvirt.devices = libvirt.devices.replace("@vm", "").replace("</disk>", "<readonly/></disk>");
    libvirt.add_disk(DISKS[0], &[]);
    libvirt.start();
    cluster.write(2, DISKS[1], 0, &[1; 512]);
    libvirt.launch(Some("restore"), &libvirt.save()).unwrap();
    let saved = libvirt.save();
    cluster.write(2, DISKS[1], 0, &[2; 512]);
    assert_refused(libvirt.launch(Some("restore"), &saved), &format!("or {} {CHANGED}", DISKS[1]));
}

#[test]
fn a_restore_judges_only_the_read_only_disks_that_the_vm_still_has() {
    let cluster = cluster();
    cluster.ok("disk create cd --size 1MiB");
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    let [kept, cd] = [DISKS[1], "cd"].map(|disk| {
        let xml = libvirt.blockpool(&["xml", disk, "--as", "vm"]).succeeds();
        xml.replace("@vm", "").replace("</disk>", "<readonly/></disk>")
    });
    libvirt.devices += &(kept + &cd);
    let restore_without_cd = |changed| {
        libvirt.start();
        let ejected = libvirt.xml(&libvirt.save()).replace(&cd, "");
        cluster.write(2, changed, 0, &[1; 512]);
        libvirt.calls(&ejected, &["restore", "prepare", "started"]).map(drop)
    };
    assert_refused(restore_without_cd(DISKS[1]), CHANGED);
    restore_without_cd("cd").unwrap();
}

#[test]
fn a_restart_of_libvirt_changes_the_stamp_only_if_the_memory_may_have_been_copied() {
    let cluster = cluster();
    for (host, missed_job) in ["None", "Completed"].into_iter().enumerate() {
        let libvirt = Libvirt::new(&cluster, host, &DISKS[host..=host]);
        let wait_for_looks = |count| {
            let asked = || fs::read_to_string(libvirt.folder.join("asked")).unwrap_or_default();
            wait_until("the watcher has looked for missed jobs", || asked().matches("--completed").count() >= count);
        };
        libvirt.start();
        wait_for_looks(1);
        let dumped = libvirt.metadata();

        libvirt.put("down", "");
        fs::remove_file(libvirt.folder.join("events")).unwrap();
        let note = cluster.socket(host).with_added_extension("libvirt").join("uncopied").join(UUID);
        wait_until("the watcher has lost libvirt", || note.exists());
        libvirt.put("job", missed_job);
        libvirt.call(&libvirt.xml(&dumped), "reconnect", "-").succeeds();
        libvirt.put("events", "");
        fs::remove_file(libvirt.folder.join("down")).unwrap();

        if missed_job == "None" {
            wait_for_looks(3);
            assert_eq!(libvirt.metadata(), dumped);
        } else {
            wait_until("the stamp has changed", || libvirt.metadata_now() != dumped);
        }
    }
}

#[test]
fn the_package_gives_each_running_vm_a_new_watcher() {
    let cluster = cluster();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    let (earlier, note) =
        (libvirt.start(), cluster.socket(0).with_added_extension("libvirt").join("watcher").join(UUID));
    let watcher = fs::read_to_string(&note).unwrap();
    let postinst = fs::read_to_string(repository().join("packaging/debian/postinst")).unwrap();
    assert!(postinst.contains("blockpool libvirt watch-older"));
    libvirt.blockpool(&["watch-older"]).succeeds();
    assert_ne!(fs::read_to_string(note).unwrap(), watcher);
    wait_until("the stamp has changed", || libvirt.metadata_now() != earlier);
    let saved = libvirt.save();
    assert_refused(libvirt.launch(Some("restore"), &earlier), CHANGED);
    libvirt.launch(Some("restore"), &saved).unwrap();
}

#[test]
fn a_saved_vms_disk_is_deleted_only_by_force() {
    let cluster = cluster();
    let [saved, stopped] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS[host..=host]));
    saved.start();
    saved.save();
    stopped.start();
    stopped.release("shutdown");
    assert!(cluster.fails(&format!("disk delete {}", DISKS[0])).contains("a saved VM may need"));
    cluster.ok(&format!("disk delete {} --force", DISKS[0]));
    cluster.ok(&format!("disk delete {}", DISKS[1]));
}

#[test]
fn a_snapshot_of_the_memory_does_not_pass_for_a_save_that_was_waiting_behind_it() {
    let cluster = cluster();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    let snapshot = outrun_stamp(&libvirt);
    assert_eq!(libvirt.save(), snapshot);
    fs::remove_file(libvirt.folder.join("busy")).unwrap();
    assert_refused(libvirt.launch(Some("restore"), &snapshot), "confirm-save");
}

#[test]
fn a_save_after_the_watchers_death_must_be_confirmed() {
    let cluster = cluster();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    let snapshot = libvirt.start();
    libvirt.put("kill-caller", "");
    libvirt.tell("lifecycle", "Suspended Paused");
    let watching = cluster.socket(0).with_added_extension("libvirt").join("watching");
    let lock = fs::File::open(fs::read_dir(watching).unwrap().next().unwrap().unwrap().path()).unwrap();
    wait_until("the watcher has ended", || lock.try_lock().is_ok());
    lock.unlock().unwrap();
    fs::remove_file(libvirt.folder.join("kill-caller")).unwrap();
    assert_eq!(libvirt.save(), snapshot);
    assert_refused(libvirt.launch(Some("restore"), &snapshot), "confirm-save");
}

#[test]
fn a_restore_judges_a_read_only_disk_although_etcd_was_down_at_the_save() {
    let cluster = cluster();
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[1..]);
    libvirt.devices = libvirt.devices.replace("@vm", "").replace("</disk>", "<readonly/></disk>");
    libvirt.add_disk(DISKS[0], &[]);
    let saved = libvirt.start();
    cluster.kill(Node::Etcd(0)).unwrap();
    libvirt.release("saved");
    cluster.restart(Node::Etcd(0)).unwrap();
    wait_until("the disk is detached", || is_detached(&cluster));
    libvirt.release_with(&libvirt.calls(&libvirt.xml(&saved), &["restore", "prepare"]).unwrap(), "failed");
    cluster.write(2, DISKS[1], 0, &[2; 512]);
    assert_refused(libvirt.launch(Some("restore"), &saved), &format!("or {} {CHANGED}", DISKS[1]));
    confirm(&libvirt, &saved);
    libvirt.launch(Some("restore"), &saved).unwrap();
}

/// As the refusal of its restore says.
fn confirm(libvirt: &Libvirt, saved: &str) {
    let refusal = libvirt.launch(Some("restore"), saved).unwrap_err();
    let advice = refusal.split('`').nth(1).unwrap().strip_prefix("blockpool libvirt ").unwrap();
    libvirt.blockpool(&[]).args(advice.split(' ')).succeeds();
}

/// Starts the VM, whose memory is copied and which runs on while libvirt holds its new stamp back. Gives the old one.
fn outrun_stamp(libvirt: &Libvirt) -> String {
    let stamp = libvirt.start();
    libvirt.put("busy", "");
    libvirt.tell("lifecycle", "Suspended Paused");
    libvirt.tell("job-completed", "\n\toperation: 6");
    libvirt.tell("lifecycle", "Resumed Unpaused");
    let note = libvirt.cluster.socket(0).with_added_extension("libvirt").join("outrun").join(UUID);
    wait_until("the watcher has seen the guest run on", || note.exists());
    stamp
}

#[test]
fn a_confirmed_save_is_still_judged_by_its_read_only_disks() {
    let cluster = cluster();
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[1..]);
    libvirt.devices = libvirt.devices.replace("@vm", "").replace("</disk>", "<readonly/></disk>");
    libvirt.add_disk(DISKS[0], &[]);
    outrun_stamp(&libvirt);
    let saved = libvirt.save();
    confirm(&libvirt, &saved);
    cluster.write(2, DISKS[1], 0, &[2; 512]);
    assert_refused(libvirt.launch(Some("restore"), &saved), CHANGED);
}

#[test]
fn a_managed_save_that_may_share_its_stamp_is_known_by_its_file() {
    let cluster = cluster();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    let (stamp, managed) = (outrun_stamp(&libvirt), format!("var/lib/libvirt/qemu/save/{VM}.save"));
    libvirt.put(&managed, "");
    libvirt.save();
    assert_refused(libvirt.launch(Some("restore"), &stamp), CHANGED);
    // This process is the hook's parent, as libvirt is.
    let _open = fs::File::open(libvirt.folder.join(managed)).unwrap();
    libvirt.launch(Some("restore"), &stamp).unwrap();
}

#[test]
fn a_copy_of_the_memory_is_noticed_while_the_watcher_waits_for_the_cluster() {
    let cluster = cluster();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    libvirt.start();
    cluster.kill(Node::Etcd(0)).unwrap();
    let backing = libvirt.devices.replace("<disk ", "<backingStore ").replace("</disk>", "</backingStore>");
    libvirt.put("devices", &format!("<disk>{backing}</disk>"));
    libvirt.put("busy", "");
    libvirt.tell("block-job-2", "ready");
    libvirt.tell("lifecycle", "Suspended Paused");
    libvirt.tell("job-completed", "\n\toperation: 6");
    libvirt.tell("lifecycle", "Resumed Unpaused");
    let note = cluster.socket(0).with_added_extension("libvirt").join("outrun").join(UUID);
    wait_until("the watcher has seen the guest run on", || note.exists());
}

#[test]
fn a_save_under_a_stamp_that_an_earlier_run_has_sent_is_restored() {
    let cluster = cluster();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    libvirt.start();
    libvirt.put("busy", "");
    libvirt.tell("lifecycle", "Suspended Paused");
    wait_until("the stamp is on its way", || libvirt.folder.join("waiting").exists());
    let late = fs::read_to_string(libvirt.folder.join("waiting")).unwrap();
    let first = libvirt.save();
    libvirt.launch(Some("restore"), &first).unwrap();
    libvirt.release_with(&libvirt.xml(&late), "saved");
    fs::remove_file(libvirt.folder.join("busy")).unwrap();
    assert_refused(libvirt.launch(Some("restore"), &first), CHANGED);
    libvirt.launch(Some("restore"), &late).unwrap();
}

#[test]
fn a_restore_notices_that_a_snapshot_which_the_vm_reads_was_replaced() {
    let cluster = cluster();
    cluster.ok("disk create apps --layered --size 1MiB");
    cluster.ok("disk snapshot apps stable");
    let mut libvirt = Libvirt::new(&cluster, 0, &["apps"]);
    libvirt.devices = libvirt.devices.replace("@vm", "/stable").replace("</disk>", "<readonly/></disk>");
    libvirt.add_disk(DISKS[0], &[]);
    libvirt.start();
    libvirt.launch(Some("restore"), &libvirt.save()).unwrap();
    let saved = libvirt.save();
    assert!(cluster.fails("disk delete-snapshot apps stable").contains("a saved VM reads"));
    cluster.ok("disk delete-snapshot apps stable --force");
    cluster.ok("disk snapshot apps stable");
    assert_refused(libvirt.launch(Some("restore"), &saved), &format!("or apps/stable {CHANGED}"));
}

#[test]
fn a_managed_save_from_before_the_first_stamp_is_restored_and_no_other_unstamped_file_is() {
    let cluster = cluster();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS);
    let (managed, xml) = (format!("var/lib/libvirt/qemu/save/{VM}.save"), libvirt.xml(""));
    libvirt.start();
    ["other", &managed].iter().for_each(|file| libvirt.put(file, &format!("{:\0<92}{xml}\0", "LibvirtQemudSave")));
    libvirt.release_with(&xml, "saved");
    let restore = |file: &str| {
        libvirt.put("given", &xml);
        let mut shell = libvirt.command("/bin/sh");
        shell.args(["-c", r#"exec 7<"$0"; blockpool libvirt hook -- "$1" restore begin - <given; true"#, file, VM]);
        libvirt.calls(&shell.current_dir(&libvirt.folder).succeeds(), &LAUNCH).map(drop)
    };
    assert_refused(restore("other"), "names no token");
    restore(&managed).unwrap();
    // That file stays, and this run is saved to another.
    libvirt.release_with(&xml, "saved");
    assert_refused(restore(&managed), CHANGED);
}

#[test]
fn a_guest_that_runs_without_the_call_of_started_outdates_its_save() {
    let cluster = cluster();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    libvirt.start();
    let older = libvirt.save();
    libvirt.calls(&libvirt.xml(&older), &["restore", "prepare"]).unwrap();
    libvirt.put("state", "running (unpaused)");
    libvirt.assert_writes(1);
    let newer = libvirt.save();
    assert_refused(libvirt.launch(Some("restore"), &older), CHANGED);
    libvirt.launch(Some("restore"), &newer).unwrap();
}

#[test]
fn a_restore_whose_host_dies_after_started_can_be_repeated_unless_a_disk_was_written() {
    let cluster = cluster();
    let [first, second, third] = [0, 1, 2].map(|host| Libvirt::new(&cluster, host, &DISKS));
    first.start();
    first.assert_writes(1);
    let saved = first.save();
    first.launch(Some("restore"), &saved).unwrap();
    let mut qemu = first.connect(DISKS[0]);
    qemu.read(0, 4096);
    assert_refused(second.launch(Some("restore"), &saved), "is in use on host-0");
    cluster.kill(Node::Host(0)).unwrap();
    second.launch(Some("restore"), &saved).unwrap();
    assert_eq!(bytes_of_disks(&cluster), [1, 1]);

    second.connect(DISKS[1]).write(0, &[2; 512]);
    DISKS.iter().for_each(|disk| cluster.detach_all(disk));
    assert_refused(third.launch(Some("restore"), &saved), &format!("disk {} {CHANGED}", DISKS[1]));
}

#[test]
fn a_refused_restore_leaves_all_disks_to_a_restored_vm_whose_host_is_silent() {
    let cluster = cluster();
    let [first, second] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS));
    first.start();
    let saved = first.save();
    first.launch(Some("restore"), &saved).unwrap();
    let mut qemu = DISKS.map(|disk| first.connect(disk));
    qemu[1].write(0, &[1; 512]);
    cluster.pause(Node::Host(0));
    assert_refused(second.launch(Some("restore"), &saved), &format!("disk {} {CHANGED}", DISKS[1]));
    cluster.resume(Node::Host(0));
    DISKS.iter().for_each(|disk| assert_eq!(attachments(&cluster, disk), ["current on host-0"]));
    drop(qemu);
    first.assert_writes(2);
}

#[test]
fn a_write_uses_the_save_up_although_the_disk_is_detached_while_no_host_runs() {
    let cluster = cluster_of_clones();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[1..]);
    let saved = libvirt.start();
    libvirt.release_with(&libvirt.xml(&saved), "saved");
    libvirt.launch(Some("restore"), &saved).unwrap();
    libvirt.assert_writes(1);
    cluster.kill(Node::Etcd(0)).unwrap();
    let hosts = [0, 1, 2].map(Node::Host);
    hosts.iter().for_each(|host| cluster.signal(*host, libc::SIGTERM));
    wait_until("the hosts have ended", || !hosts.iter().any(|host| cluster.is_running(*host)));
    cluster.restart(Node::Etcd(0)).unwrap();
    cluster.detach_all(DISKS[1]);
    hosts.iter().for_each(|host| cluster.restart(*host).unwrap());
    assert_refused(libvirt.launch(Some("restore"), &saved), CHANGED);
}

#[test]
fn a_restore_without_a_write_can_be_repeated_although_only_a_rescue_file_is_left() {
    let cluster = cluster_of_clones();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[1..]);
    let saved = libvirt.start();
    libvirt.assert_writes(1);
    libvirt.release_with(&libvirt.xml(&saved), "saved");
    libvirt.launch(Some("restore"), &saved).unwrap();
    cluster.kill(Node::Etcd(0)).unwrap();
    let hosts = [0, 1, 2].map(Node::Host);
    hosts.iter().for_each(|host| cluster.signal(*host, libc::SIGTERM));
    wait_until("the hosts have ended", || !hosts.iter().any(|host| cluster.is_running(*host)));
    std::iter::once(Node::Etcd(0)).chain(hosts).for_each(|node| cluster.restart(node).unwrap());
    libvirt.launch(Some("restore"), &saved).unwrap();
    assert_eq!(bytes_of_disks(&cluster)[1], 1);
}

#[test]
fn a_disk_that_a_vm_has_got_while_etcd_is_down_is_saved_with_it() {
    let cluster = cluster();
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    libvirt.start();
    cluster.ok(&format!("disk attach {} --host host-0 --as vm", DISKS[1]));
    libvirt.add_disk(DISKS[1], &[]);
    let (token, qemu) = (cluster.current_token(DISKS[1]).to_string(), libvirt.connect(DISKS[1]));
    cluster.kill(Node::Etcd(0)).unwrap();
    libvirt.put("devices", &libvirt.devices);
    libvirt.put("run/libvirt/qemu/vm.xml", "");
    wait_until("the stamp has the new token", || libvirt.metadata_now().contains(&token));
    drop(qemu);
    let saved = libvirt.metadata_now();
    libvirt.release_with(&libvirt.xml(&saved), "saved");
    cluster.restart(Node::Etcd(0)).unwrap();
    wait_until("the disks are detached", || is_detached(&cluster));
    libvirt.launch(Some("restore"), &saved).unwrap();
}

#[test]
fn a_save_that_is_ahead_of_its_stamp_can_be_confirmed() {
    let cluster = cluster();
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    let save_and_restore = |libvirt: &Libvirt, stamp: &str| {
        libvirt.release_with(&libvirt.xml(stamp), "saved");
        wait_until("the disks are detached", || is_detached(&cluster));
        confirm(libvirt, stamp);
        libvirt.launch(Some("restore"), stamp).unwrap();
        libvirt.assert_writes(1);
    };
    libvirt.start();
    save_and_restore(&libvirt, "");

    let stamp = libvirt.metadata();
    cluster.ok(&format!("disk attach {} --host host-0 --as vm", DISKS[1]));
    libvirt.add_disk(DISKS[1], &[]);
    libvirt.put("devices", &libvirt.devices);
    libvirt.put("run/libvirt/qemu/vm.xml", "");
    libvirt.metadata();
    save_and_restore(&libvirt, &stamp);
}

#[test]
fn a_backup_job_leaves_the_stamp_and_any_other_job_does_not() {
    let cluster = cluster();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    let stamp = libvirt.start();
    let end_job = |operation: u8| {
        let mut events = fs::File::options().append(true).open(libvirt.folder.join("events")).unwrap();
        events
            .write_all(format!("event 'job-completed' for domain 'vm':\n\toperation: {operation}\n").as_bytes())
            .unwrap();
    };
    end_job(9);
    // The watcher asks for the state at this event, and so has dealt with the job by then.
    libvirt.put("state", "paused (user)");
    libvirt.put("virsh.next", &VIRSH.replace("domstate)", "domstate) touch seen;"));
    fs::set_permissions(libvirt.folder.join("virsh.next"), fs::Permissions::from_mode(0o755)).unwrap();
    fs::rename(libvirt.folder.join("virsh.next"), libvirt.folder.join("virsh")).unwrap();
    libvirt.tell("lifecycle", "Suspended Paused");
    wait_until("the watcher has seen the pause", || libvirt.folder.join("seen").exists());
    assert_eq!(libvirt.metadata_now(), stamp);
    end_job(6);
    wait_until("the stamp has changed", || libvirt.metadata_now() != stamp);
}

#[test]
fn a_used_save_stays_refused_if_its_guest_may_have_written_to_a_local_disk() {
    let cluster = cluster();
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    libvirt.devices += "<disk><source file='/local'/><target dev='vdb'/></disk>";
    libvirt.start();
    let saved = libvirt.save();
    libvirt.launch(Some("restore"), &saved).unwrap();
    libvirt.release_with(&libvirt.xml(&libvirt.metadata()), "crashed");
    assert_refused(libvirt.launch(Some("restore"), &saved), CHANGED);
}

#[test]
fn a_core_dump_and_a_pause_that_is_over_leave_the_stamp() {
    const PAUSED: &str = "event 'lifecycle' for domain 'vm': Suspended Paused\n";
    const DUMPED: &str = "event 'job-completed' for domain 'vm':\n\toperation: 8\n";
    const RESUMED: &str = "event 'lifecycle' for domain 'vm': Resumed Unpaused\n";
    let cluster = cluster();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    let stamp = libvirt.start();
    for (state, job) in [("paused (dumping)", DUMPED), ("running (unpaused)", DUMPED), ("running (unpaused)", "")] {
        libvirt.put("state", state);
        _ = fs::remove_file(libvirt.folder.join("states"));
        // The watcher asks for the state at each pause, so at the second it has dealt with the first.
        let mut events = fs::File::options().append(true).open(libvirt.folder.join("events")).unwrap();
        events.write_all([PAUSED, job, RESUMED, PAUSED, RESUMED].concat().as_bytes()).unwrap();
        let states = || fs::read_to_string(libvirt.folder.join("states")).unwrap_or_default();
        wait_until("the watcher has seen both pauses", || {
            states().lines().count() >= 2 || libvirt.metadata_now() != stamp
        });
        assert_eq!(libvirt.metadata_now(), stamp, "{state} {job}");
    }
}

#[test]
fn a_revert_notices_that_a_read_only_disk_has_changed() {
    let cluster = cluster();
    for (host, is_inserted_later) in [false, true].into_iter().enumerate() {
        let shared = format!("shared{host}");
        cluster.ok(&format!("disk create {shared} --size 1MiB"));
        let mut libvirt = Libvirt::new(&cluster, host, &DISKS[host..=host]);
        let xml = libvirt.blockpool(&["xml", &shared, "--as", "vm"]).succeeds();
        let device = xml.replace("@vm", "").replace("</disk>", "<readonly/></disk>");
        if is_inserted_later {
            let serial = libvirt.start().split("serial=").nth(1).unwrap().split('>').next().unwrap().to_owned();
            libvirt.devices += &device;
            libvirt.put("devices", &libvirt.devices);
            libvirt.put("run/libvirt/qemu/vm.xml", "");
            wait_until("the stamp names the disk", || libvirt.metadata_now().contains(&shared));
            assert!(libvirt.metadata_now().contains(&serial));
        } else {
            libvirt.devices += &device;
            libvirt.start();
        }
        let snapshot = libvirt.metadata();
        let path = format!("var/lib/libvirt/qemu/snapshot/{VM}/before.xml");
        libvirt.put(&path, &snapshot);
        libvirt.release("from-snapshot");
        libvirt.launch(None, &snapshot).unwrap();

        libvirt.release("destroyed");
        cluster.write(2, &shared, 0, &[1; 512]);
        assert_refused(libvirt.launch(None, &snapshot), &format!("{shared} has changed"));
        libvirt.start();
        // Without the snapshot this is a boot from dumped XML.
        libvirt.release("shutdown");
        fs::remove_file(libvirt.folder.join(path)).unwrap();
        libvirt.launch(None, &snapshot).unwrap();
    }
}

#[test]
fn a_used_save_stays_refused_if_its_guest_has_got_another_disk() {
    let cluster = cluster();
    cluster.ok("disk create other --size 1MiB");
    let local = "<disk><source file='/local'/><target dev='vdb'/></disk>";
    for (host, is_seen_by_watcher) in [false, true].into_iter().enumerate() {
        let mut libvirt = Libvirt::new(&cluster, host, &DISKS[host..=host]);
        libvirt.start();
        let saved = libvirt.save();
        libvirt.launch(Some("restore"), &saved).unwrap();
        if is_seen_by_watcher {
            // The stamp gets this disk's token once the watcher has been through the new XML. Then the host dies.
            cluster.ok(&format!("disk attach other --host host-{host} --as vm"));
            libvirt.add_disk("other", &["--target", "vdb"]);
            libvirt.put("devices", &libvirt.devices);
            libvirt.put("run/libvirt/qemu/vm.xml", "");
            libvirt.metadata();
        } else {
            libvirt.devices += local;
            libvirt.release_with(&libvirt.xml(&libvirt.metadata()), "crashed");
            wait_until("the disk is detached", || is_detached(&cluster));
        }
        let elsewhere = Libvirt::new(&cluster, 2, &DISKS[host..=host]);
        assert_refused(elsewhere.launch(Some("restore"), &saved), CHANGED);
    }
}

#[test]
fn a_local_disk_uses_the_save_up_while_etcd_is_down() {
    let cluster = cluster_of_clones();
    let [libvirt, elsewhere] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS[1..]));
    libvirt.start();
    let saved = libvirt.save();
    libvirt.launch(Some("restore"), &saved).unwrap();
    libvirt.metadata();
    let mut qemu = libvirt.connect(DISKS[1]);
    qemu.read(0, 4096);
    cluster.kill(Node::Etcd(0)).unwrap();
    libvirt.put("devices", &format!("{}<disk><source file='/local'/><target dev='vdb'/></disk>", libvirt.devices));
    libvirt.put("run/libvirt/qemu/vm.xml", "");
    wait_until("the owner has written", || cluster.metrics(0).sum("blockpool_logged_blocks_total") > 0.0);
    drop(libvirt);
    cluster.kill(Node::Host(0)).unwrap();
    cluster.restart(Node::Etcd(0)).unwrap();
    assert_refused(elsewhere.launch(Some("restore"), &saved), CHANGED);
}

#[test]
fn a_cd_that_is_inserted_again_between_two_looks_gets_its_present_version() {
    let cluster = cluster();
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    libvirt.start();
    let (own, cd) = (libvirt.devices.clone(), libvirt.blockpool(&["xml", DISKS[1], "--as", "vm"]).succeeds());
    let cd = cd.replace("@vm", "").replace("</disk>", "<readonly/></disk>");
    let version = |metadata: String| metadata.split("version=").nth(1).map(str::to_owned);
    for index in [1, 2] {
        let before = version(libvirt.metadata_now());
        cluster.write(2, DISKS[1], 0, &[index; 512]);
        libvirt.devices = own.clone() + &cd.replace("<source ", &format!("<source index='{index}' "));
        libvirt.put("devices", &libvirt.devices);
        libvirt.tell("device-added", "cd");
        wait_until("the stamp has the new version", || version(libvirt.metadata_now()) != before);
    }
    let snapshot = libvirt.metadata();
    libvirt.put(&format!("var/lib/libvirt/qemu/snapshot/{VM}/before.xml"), &snapshot);
    libvirt.release("from-snapshot");
    libvirt.launch(None, &snapshot).unwrap();
}
