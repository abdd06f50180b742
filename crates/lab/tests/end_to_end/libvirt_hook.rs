//! The packaged hook, called as libvirt calls it, on a real cluster. `make check-libvirt` has the real libvirt.

mod failed_boots;
mod migrations;
mod pins;
mod resets;
mod saves;

use crate::harness::{Cluster, MIB, Run, nbd, program, repository, tool, wait_until};
use blockpool_lab::cluster::Node;
use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixDatagram;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

const UUID: &str = "0f5a1c52-7d3e-4b8a-9c41-6e2d8b7f3a90";
/// Looks like an option, and needs quoting everywhere.
const VM: &str = "--it's <007>";
const LAUNCH: [&str; 3] = ["prepare", "start", "started"];
const EPERM: u32 = 1;
const CHANGED: &str = "has been in use since this memory was saved";

/// Keeps the VM's state and metadata in files beside itself.
const VIRSH: &str = r#"#!/bin/sh
cd "$(dirname "$0")" || exit
for last; do :; done
[ ! -e down ] || exit
[ "$last" != --remove ] || exec rm etc/libvirt/qemu/vm.xml
case $3 in
    --version) cat version ;;
    domuuid) cat uuid ;;
    list) cat uuid ;;
    define) cat >defined ;;
    domid) echo 7 ;;
    destroy) touch "destroyed-$last" ;;
    domstate) [ ! -e kill-caller ] || kill -9 $PPID; cat state; echo >>states ;;
    domjobinfo) echo "Job type: $(cat job || echo None)   "; echo "$4" >>asked ;;
    set-lifecycle-action) echo "<on_poweroff>$last</on_poweroff>" >actions ;;
    metadata) echo "$last" | sed 's|<attachments|& xmlns="urn:blockpool:libvirt:1"|' >next.$$
        [ ! -e busy ] || ln next.$$ waiting; while [ -e busy ]; do sleep 0.05; done; mv next.$$ metadata ;;
    dumpxml) echo "<domain><name>vm</name><uuid>$(cat uuid)</uuid><metadata>$(cat metadata)</metadata>"
        echo "$(cat actions)<devices>$(cat devices device)</devices></domain>" ;;
    snapshot-dumpxml) cat "var/lib/libvirt/qemu/snapshot/vm/$last.xml" ;;
    snapshot-create) cat >redefining; mv redefining "var/lib/libvirt/qemu/snapshot/vm/early.xml" ;;
    event) exec tail --follow=name events ;;
    attach-device) [ ! -e device ] || { echo 'error: the target is in use' >&2; exit 1; }; cat >device ;;
esac
"#;

/// Has the packaged hook look for libvirt's files beside this script.
const BLOCKPOOL: &str = r#"#!/bin/sh
group=$1 verb=$2; shift 2
exec 'PROGRAM' "$group" "$verb" --root "$(dirname "$0")" "$@"
"#;

/// One host's libvirt, with one VM.
struct Libvirt<'a> {
    cluster: &'a Cluster,
    host: usize,
    folder: PathBuf,
    disks: Vec<String>,
    devices: String,
}

impl<'a> Libvirt<'a> {
    fn new(cluster: &'a Cluster, host: usize, disks: &[&str]) -> Libvirt<'a> {
        let folder = PathBuf::from(cluster.path(&format!("libvirt-{host}")));
        let mut libvirt = Libvirt { cluster, host, folder, disks: Vec::new(), devices: String::new() };
        fs::create_dir_all(&libvirt.folder).unwrap();
        for (file, text) in [("virsh", VIRSH), ("version", "11.3.0"), ("uuid", UUID), ("state", "running (booted)")] {
            libvirt.put(file, text);
        }
        libvirt.put("blockpool", &BLOCKPOOL.replace("PROGRAM", program("blockpool").to_str().unwrap()));
        for script in ["virsh", "blockpool"] {
            fs::set_permissions(libvirt.folder.join(script), fs::Permissions::from_mode(0o755)).unwrap();
        }
        disks.iter().for_each(|disk| libvirt.add_disk(disk, &[]));
        libvirt
    }

    fn add_disk(&mut self, disk: &str, options: &[&str]) {
        self.devices += &self.blockpool(&["xml", disk, "--as", "vm"]).args(options).succeeds();
        self.disks.push(disk.into());
    }

    fn put(&self, file: &str, text: &str) {
        let next = self.folder.join("next");
        fs::create_dir_all(self.folder.join(file).parent().unwrap()).unwrap();
        fs::write(&next, text).and_then(|()| fs::rename(next, self.folder.join(file))).unwrap();
    }

    fn command(&self, path: impl AsRef<std::ffi::OsStr>) -> Command {
        let mut command = Command::new(path);
        let programs = program("blockpool").with_file_name("");
        command.env("PATH", format!("{}:{}:/usr/bin:/bin", self.folder.display(), programs.display()));
        command.env("BLOCKPOOL_CONFIG", self.cluster.dir().join(format!("config/host-{}.toml", self.host)));
        command
    }

    fn blockpool(&self, words: &[&str]) -> Command {
        let mut command = self.command(program("blockpool"));
        command.arg("libvirt").args(words);
        command
    }

    fn xml(&self, metadata: &str) -> String {
        let devices = &self.devices;
        format!("<domain><uuid>{UUID}</uuid><metadata>{metadata}</metadata><devices>{devices}</devices></domain>")
    }

    fn call(&self, xml: &str, operation: &str, reason: &str) -> Command {
        self.put("input", xml);
        let mut command = self.command("/bin/sh");
        command.args(["-c", r#"exec "$@" <"$0""#]).arg(self.folder.join("input"));
        let phase = if ["stopped", "release"].contains(&operation) { "end" } else { "begin" };
        command.arg(repository().join("packaging/libvirt-hook")).args([VM, operation, phase, reason]);
        command
    }

    /// The calls of a start, after `first` if that is `migrate` or `restore`. Gives the hook's complaint.
    fn launch(&self, first: Option<&str>, metadata: &str) -> Result<(), String> {
        let operations = Vec::from_iter(first.into_iter().chain(LAUNCH));
        self.calls(&self.xml(metadata), &operations).map(drop)
    }

    /// Gives the XML as the hook has left it.
    fn calls(&self, xml: &str, operations: &[&str]) -> Result<String, String> {
        let mut xml = xml.to_owned();
        _ = fs::remove_file(self.folder.join("metadata"));
        self.put("events", "");
        self.put("devices", &self.devices);
        let is_migration = operations.contains(&"migrate");
        self.put("state", if is_migration { "paused (migrating)" } else { "paused (starting up)" });
        for operation in operations {
            let answer = self.call(&xml, operation, "-").start().finish();
            if !answer.status.success() {
                assert_eq!(answer.stderr.lines().count(), 1, "{answer:?}");
                return Err(answer.stderr);
            }
            xml = if answer.stdout.is_empty() { xml } else { answer.stdout };
        }
        if !is_migration && operations.last().is_none_or(|last| *last == "started") {
            self.put("state", "running (booted)");
        }
        Ok(xml)
    }

    /// Gives the metadata, as a save file or a migration would carry it.
    fn start(&self) -> String {
        self.launch(None, &self.stamp_for_plain_names()).unwrap();
        self.metadata()
    }

    /// A VM that reads plain names stands for one that 0.3.0 has started. Only a stamp that lists them lets it start now.
    fn stamp_for_plain_names(&self) -> String {
        let exports = self.devices.split(r#"protocol="nbd" name=""#).skip(1).filter_map(|rest| rest.split('"').next());
        let entry = |name| format!("<shared name='{name}' version='0000000000000000'/>");
        let entries = String::from_iter(exports.filter(|name| !name.contains('@')).map(entry));
        if entries.is_empty() {
            entries
        } else {
            format!("<attachments xmlns='urn:blockpool:libvirt:1'>{entries}</attachments>")
        }
    }

    fn finish_migration(&self) -> String {
        self.put("state", "running (migrated)");
        self.metadata()
    }

    fn metadata(&self) -> String {
        let host = format!("host-{}", self.host);
        let rows = Vec::from_iter(self.disks.iter().map(|disk| self.cluster.disk(disk)));
        let own = rows.iter().flat_map(|row| row["attachments"].as_array().unwrap()).filter(|it| it["host"] == *host);
        let tokens = Vec::from_iter(own.map(|it| it["token"].as_str().unwrap()));
        let mut metadata = String::new();
        wait_until("the VM has its stamp", || {
            metadata = self.metadata_now();
            !metadata.is_empty() && tokens.iter().all(|token| metadata.contains(token))
        });
        metadata
    }

    fn metadata_now(&self) -> String {
        fs::read_to_string(self.folder.join("metadata")).unwrap_or_default()
    }

    fn tell(&self, event: &str, detail: &str) {
        let mut events = fs::File::options().append(true).open(self.folder.join("events")).unwrap();
        writeln!(events, "event '{event}' for domain '{VM}': {detail}").unwrap();
    }

    /// Gives the metadata of the save file.
    fn save(&self) -> String {
        let metadata = self.metadata();
        self.release_with(&self.xml(&metadata), "saved");
        metadata
    }

    fn release(&self, reason: &str) {
        self.release_with(&self.xml(&self.metadata_now()), reason);
    }

    fn release_with(&self, xml: &str, reason: &str) {
        for (operation, reason) in [("stopped", "-"), ("release", reason)] {
            assert_eq!(self.call(xml, operation, reason).succeeds(), "");
        }
    }

    fn connect(&self, disk: &str) -> nbd::Client {
        self.cluster.connect(self.host, &format!("{disk}@vm"))
    }

    fn assert_writes(&self, byte: u8) {
        for disk in &self.disks {
            self.connect(disk).write(MIB / 2, &[byte; 4096]);
            assert_eq!(self.cluster.connect(2, disk).read(MIB / 2, 4096), [byte; 4096]);
            assert_eq!(attachments(self.cluster, disk), [format!("current on host-{}", self.host)]);
        }
    }
}

/// Ends the hook's processes that watch the VM.
impl Drop for Libvirt<'_> {
    fn drop(&mut self) {
        _ = fs::remove_dir_all(self.cluster.socket(self.host).with_added_extension("libvirt"));
    }
}

/// Their names would be numbers to a careless reader.
const DISKS: [&str; 2] = ["007", "1e3"];

fn cluster() -> Cluster {
    let cluster = Cluster::start();
    DISKS.iter().for_each(|disk| drop(cluster.ok(&format!("disk create {disk} --size 1MiB"))));
    cluster
}

fn attachments(cluster: &Cluster, disk: &str) -> Vec<String> {
    let row = cluster.disk(disk);
    let words =
        |it: &serde_json::Value| format!("{} on {}", it["state"].as_str().unwrap(), it["host"].as_str().unwrap());
    row["attachments"].as_array().unwrap().iter().map(words).collect()
}

fn is_detached(cluster: &Cluster) -> bool {
    DISKS.iter().all(|disk| attachments(cluster, disk).is_empty())
}

#[track_caller]
fn assert_refused(outcome: Result<(), String>, reason: &str) {
    assert!(outcome.as_ref().is_err_and(|complaint| complaint.contains(reason)), "{outcome:?}");
}

#[test]
fn a_vm_with_two_disks_starts_migrates_there_and_back_and_stops() {
    let cluster = cluster();
    let hosts = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS));
    let mut metadata = hosts[0].start();
    hosts[0].assert_writes(1);
    for (source, destination, byte) in [(&hosts[0], &hosts[1], 2), (&hosts[1], &hosts[0], 4)] {
        destination.launch(Some("migrate"), &metadata).unwrap();
        metadata = destination.finish_migration();
        let mut arrived = destination.connect(DISKS[1]);
        arrived.start_write(0, &[byte; 4096]);
        source.connect(DISKS[1]).write(0, &[9; 4096]);
        assert_eq!(cluster.connect(2, DISKS[1]).read(0, 4096), [9; 4096]);
        source.release("migrated");
        assert_eq!(arrived.reply().unwrap(), 0);
        assert_eq!(arrived.read(0, 4096), [byte; 4096]);
        destination.assert_writes(byte + 1);
    }
    hosts[0].release("shutdown");
    assert!(is_detached(&cluster));
}

#[test]
fn a_migration_that_fails_leaves_the_disks_with_the_source() {
    let cluster = cluster();
    let [source, destination, third] = [0, 1, 2].map(|host| Libvirt::new(&cluster, host, &DISKS));
    let metadata = source.start();
    destination.launch(Some("migrate"), &metadata).unwrap();
    let mut arrived = destination.connect(DISKS[0]);
    arrived.start_write(0, &[1; 4096]);
    destination.release("failed");
    assert_eq!(arrived.reply().unwrap(), EPERM);
    source.assert_writes(2);

    // This destination's host dies, so that its hook is never called again.
    destination.launch(Some("migrate"), &metadata).unwrap();
    third.launch(Some("migrate"), &metadata).unwrap();
    source.release("migrated");
    third.assert_writes(3);
    // A copy that has lost the disks can't get them by migrating.
    assert_refused(source.launch(Some("migrate"), &metadata), "is not the current one");
    third.assert_writes(4);
}

#[test]
fn a_source_that_ends_for_another_reason_hands_nothing_over() {
    let cluster = cluster();
    let [source, destination] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS));
    for reason in ["unknown", "destroyed", "-"] {
        destination.launch(Some("migrate"), &source.start()).unwrap();
        source.release(reason);
        assert_eq!(attachments(&cluster, DISKS[0]), ["incoming on host-1"]);
    }
}

#[test]
fn a_vm_starts_after_an_offline_migration_and_an_old_libvirt_migrates_none() {
    let cluster = cluster();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS);
    libvirt.call(&libvirt.xml(""), "migrate", "-").succeeds();
    libvirt.start();
    libvirt.assert_writes(1);

    let old = Libvirt::new(&cluster, 1, &DISKS);
    old.put("version", "9.10.0");
    assert_refused(old.launch(Some("migrate"), &libvirt.metadata()), "before 10.5");
}

#[test]
fn saved_memory_is_restored_only_onto_the_disks_as_it_has_left_them() {
    let cluster = cluster();
    let [first, second] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS));
    let [older, newer] = [1, 2].map(|byte| {
        first.start();
        first.assert_writes(byte);
        first.save()
    });
    for libvirt in [&first, &second] {
        assert_refused(libvirt.launch(Some("restore"), &older), CHANGED);
        assert_refused(libvirt.launch(Some("restore"), ""), "names no token");
    }
    second.launch(Some("restore"), &newer).unwrap();
    second.assert_writes(3);
    let newest = second.save();
    assert_refused(second.launch(Some("restore"), &newer), CHANGED);

    cluster.write(2, DISKS[1], 0, &[4; 512]);
    assert_refused(second.launch(Some("restore"), &newest), &format!("disk {} {CHANGED}", DISKS[1]));
    assert!(is_detached(&cluster));
    // As after `virsh dumpxml` and `virsh define`.
    second.launch(None, &newest).unwrap();
    second.assert_writes(5);

    // libvirt gives up the restore of a VM that is running only after it has called the hook.
    second.call(&second.xml(&newest), "restore", "-").succeeds();
    second.release("shutdown");
    second.start();
}

#[test]
fn a_snapshot_of_the_memory_of_a_vm_that_ran_on_is_not_restored() {
    let cluster = cluster();
    let [first, second] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS));
    let snapshot = first.start();
    first.assert_writes(1);
    // As if its host had died.
    assert_refused(second.launch(Some("restore"), &snapshot), "is still attached");
    first.release("shutdown");
    assert!(is_detached(&cluster));
    assert_refused(second.launch(Some("restore"), &snapshot), CHANGED);
}

#[test]
fn a_restore_whose_qemu_fails_to_start_can_be_repeated() {
    let cluster = cluster();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS);
    libvirt.start();
    let saved = libvirt.save();
    for _ in 0..2 {
        libvirt.calls(&libvirt.xml(&saved), &["restore", "prepare"]).unwrap();
        libvirt.release("failed");
    }
    libvirt.launch(Some("restore"), &saved).unwrap();
    libvirt.assert_writes(1);
    libvirt.release("destroyed");
    assert_refused(libvirt.launch(Some("restore"), &saved), CHANGED);
}

#[test]
fn a_failed_prepare_leaves_nothing_attached() {
    let cluster = cluster();
    let mut user = cluster.start_guest(1, DISKS[1]);
    let libvirt = Libvirt::new(&cluster, 0, &DISKS);
    assert_refused(libvirt.launch(None, ""), "in use on host-1");
    assert!(attachments(&cluster, DISKS[0]).is_empty());
    libvirt.release("failed");
    user.write(0, &[1; 512]);
}

#[test]
fn a_handover_and_a_detach_are_retried_until_etcd_is_back() {
    let cluster = cluster();
    let [source, destination] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS[..1]));
    let stopping = Libvirt::new(&cluster, 2, &DISKS[1..]);
    stopping.start();
    destination.launch(Some("migrate"), &source.start()).unwrap();
    destination.finish_migration();
    cluster.kill(Node::Etcd(0)).unwrap();
    source.release("migrated");
    stopping.release("shutdown");
    cluster.start(Node::Etcd(0)).unwrap();
    destination.connect(DISKS[0]).write(0, &[1; 512]);
    wait_until("the stopped VM's disk is detached", || attachments(&cluster, DISKS[1]).is_empty());
}

#[test]
fn other_vms_are_left_alone_with_no_cluster_and_with_no_configuration() {
    let cluster = cluster();
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    let ours = libvirt.devices.clone();
    cluster.kill(Node::Etcd(0)).unwrap();
    // A user's own libvirt runs the hook too, and can't open that folder.
    fs::write(cluster.socket(0).with_added_extension("libvirt"), "").unwrap();
    let (plain, foreign) = (ours.replace("@vm", ""), ours.replace(".sock", ".other"));
    let devices = [
        ("<disk type='file'><source file='/vm@vm'/></disk>".to_owned(), true),
        (plain.replace("</disk>", "<readonly/></disk>"), true),
        (ours.replace("@vm", "@00000000000000ab"), true),
        (foreign, false),
    ];
    for (device, needs_no_configuration) in devices {
        libvirt.devices = device;
        for operation in ["migrate", "restore", "prepare", "start", "started", "reconnect", "stopped", "release"] {
            let mut call = libvirt.call(&libvirt.xml(""), operation, "-");
            assert_eq!(call.succeeds(), "");
            if needs_no_configuration {
                assert_eq!(call.env("BLOCKPOOL_CONFIG", cluster.path("missing")).succeeds(), "");
            }
        }
    }
}

#[test]
fn other_programs_metadata_need_not_declare_its_prefixes() {
    const ODD: &str = "<a:b xmlns:a='urn:a'><a:c xsi:nil='true'>\u{e9}</a:c></a:b><d:e xmlns:d='urn:d' f:g=''/>";
    let cluster = cluster();
    Libvirt::new(&cluster, 1, &[]).launch(None, ODD).unwrap();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS);
    libvirt.launch(None, ODD).unwrap();
    let saved = libvirt.xml(&format!("{ODD}{}", libvirt.save()));
    assert!(libvirt.calls(&saved, &["restore", "prepare", "started"]).unwrap().contains(ODD));
    libvirt.assert_writes(1);
}

#[test]
fn a_daemon_that_waits_for_etcd_lets_libvirt_start() {
    let cluster = Cluster::start();
    let libvirt = Libvirt::new(&cluster, 0, &[]);
    libvirt.put("systemctl", "#!/bin/sh\necho '1 blockpool.service start running\n2 libvirtd.service start waiting'");
    fs::set_permissions(libvirt.folder.join("systemctl"), fs::Permissions::from_mode(0o755)).unwrap();
    [Node::Etcd(0), Node::Host(0)].into_iter().for_each(|node| cluster.kill(node).unwrap());
    let path = cluster.socket(0).with_added_extension("n");
    let systemd = UnixDatagram::bind(&path).unwrap();
    systemd.set_read_timeout(Some(Duration::from_secs(150))).unwrap();
    let mut daemon = libvirt.command(program("blockpool")).arg("host").env("NOTIFY_SOCKET", path).spawn().unwrap();
    let mut message = [0; 7];
    let heard = systemd.recv(&mut message);
    daemon.kill().and(daemon.wait()).and(heard).unwrap();
    assert_eq!(&message, b"READY=1");
}

#[test]
fn bad_xml_is_refused_in_a_line_but_never_kills_a_running_vm() {
    let cluster = cluster();
    let libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    let xml = libvirt.xml("");
    for (bad, reason) in [
        (xml.replace("@vm", ""), "blockpool libvirt xml 007"),
        (xml.replace("007@", "008@"), "no disk named \"008\""),
        (xml.replace("</devices>", &format!("{}</devices>", libvirt.devices)), "twice"),
        (xml.replace(UUID, "../vm"), "is not a UUID"),
        (xml.replace("</domain>", ""), "can't read the VM's XML"),
    ] {
        assert!(libvirt.call(&bad, "prepare", "-").fails().contains(reason), "{bad}");
        libvirt.call(&bad, "reconnect", "-").succeeds();
    }
    assert!(is_detached(&cluster));
    assert!(libvirt.blockpool(&["xml", "008"]).fails().contains("no disk named"));
    assert!(libvirt.blockpool(&["xml", "007", "--as", "a b"]).fails().contains("--as"));
    assert!(libvirt.blockpool(&["xml", "007", "--backing", "1e3"]).fails().contains("not an image"));
}

#[test]
fn a_plugged_disk_is_treated_like_the_others() {
    let cluster = cluster();
    let mut libvirt = Libvirt::new(&cluster, 0, &DISKS[..1]);
    libvirt.start();
    let mut plug = libvirt.blockpool(&["plug", "--target", "vdb", "--as", "vm", "--", VM, DISKS[1]]);
    libvirt.put("device", "");
    assert!(plug.fails().contains("the target is in use"));
    assert!(attachments(&cluster, DISKS[1]).is_empty());
    fs::remove_file(libvirt.folder.join("device")).unwrap();
    plug.succeeds();
    libvirt.devices += &fs::read_to_string(libvirt.folder.join("device")).unwrap();
    libvirt.disks.push(DISKS[1].into());
    libvirt.assert_writes(1);

    let saved = libvirt.save();
    assert!(is_detached(&cluster));
    libvirt.put("state", "shut off (saved)");
    assert!(plug.fails().contains("is not running"));
    libvirt.launch(Some("restore"), &saved).unwrap();
    libvirt.assert_writes(2);
}

#[test]
fn an_overlay_migrates_unless_it_has_a_persistent_bitmap() {
    let cluster = cluster();
    cluster.import("gold", &[7; MIB / 2]);
    let [source, destination] = [0, 1].map(|host| {
        let mut libvirt = Libvirt::new(&cluster, host, &[]);
        libvirt.add_disk(DISKS[0], &["--backing", "gold"]);
        libvirt
    });
    assert!(source.devices.contains(&cluster.pinned_name("gold")), "{}", source.devices);
    let (metadata, overlay) = (source.start(), cluster.uri(0, "007@vm"));
    let backing = cluster.uri(0, &cluster.pinned_name("gold"));
    tool("qemu-img").args(["create", "-f", "qcow2", "-F", "raw", "-b", &backing, &overlay]).succeeds();

    // The source stores its bitmap in the last step, and the destination then marks it as in use.
    destination.launch(Some("migrate"), &metadata).unwrap();
    tool("qemu-img").args(["bitmap", "--add", &overlay, "backup"]).succeeds();
    let mut arrived = destination.connect(DISKS[0]);
    arrived.start_write(0, &[1; 512]);
    assert_eq!(arrived.reply().unwrap(), EPERM);
    destination.release("failed");
    assert_refused(destination.launch(Some("migrate"), &metadata), "has a persistent bitmap");
    assert_eq!(attachments(&cluster, DISKS[0]), ["current on host-0"]);

    tool("qemu-img").args(["bitmap", "--remove", &overlay, "backup"]).succeeds();
    destination.launch(Some("migrate"), &metadata).unwrap();
    source.release("migrated");
    destination.assert_writes(1);
}

/// The first disk has auto-reset. Each image's bytes are its number.
fn cluster_of_clones() -> Cluster {
    let cluster = Cluster::with(|spec| spec.backend = blockpool_lab::cluster::Backend::Files);
    [100, 101].iter().for_each(|byte| cluster.import(&format!("v{byte}"), &[*byte; MIB]));
    cluster.ok(&format!("disk clone {} --from v100", DISKS.join(" ")));
    cluster.ok(&format!("disk auto-reset {} on", DISKS[0]));
    cluster
}

/// Where `assert_writes` writes.
fn bytes_of_disks(cluster: &Cluster) -> [u8; 2] {
    DISKS.map(|disk| cluster.connect(2, disk).read(MIB / 2, 4096)[0])
}

#[test]
fn a_marked_disk_is_reset_by_a_shutdown_and_by_nothing_else() {
    let cluster = cluster_of_clones();
    let [first, second] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS));
    let metadata = first.start();
    first.assert_writes(1);
    cluster.ok(&format!("disk reset {} --to v101", DISKS[0]));

    cluster.restart(Node::Host(0)).unwrap();
    first.call(&first.xml(&metadata), "reconnect", "-").succeeds();
    second.launch(Some("migrate"), &metadata).unwrap();
    second.release("destroyed");
    assert_eq!(bytes_of_disks(&cluster), [1, 1]);
    second.launch(Some("migrate"), &metadata).unwrap();
    second.finish_migration();
    first.release("migrated");
    first.launch(Some("restore"), &second.save()).unwrap();
    assert_eq!(bytes_of_disks(&cluster), [1, 1]);

    first.release("shutdown");
    wait_until("the disks are detached, and one is reset", || {
        is_detached(&cluster) && cluster.disk(DISKS[0])["image"] == "v101"
    });
    assert_eq!(bytes_of_disks(&cluster), [101, 1]);
    // What a tool prepares for the next boot stays.
    cluster.write(2, DISKS[0], MIB / 2, &[2; 4096]);
    second.start();
    assert_eq!(bytes_of_disks(&cluster), [2, 1]);
}

#[test]
fn a_marked_disk_whose_shutdown_went_unseen_is_reset_when_its_vm_boots() {
    let cluster = cluster_of_clones();
    let [first, second] = [0, 1].map(|host| Libvirt::new(&cluster, host, &DISKS));
    first.start();
    first.assert_writes(1);
    second.start();
    assert_eq!(bytes_of_disks(&cluster), [100, 1]);
    second.assert_writes(2);
    first.release("unknown");
    assert_eq!(bytes_of_disks(&cluster), [2, 2]);

    second.put("version", "9.0.0");
    second.release("-");
    assert_eq!(bytes_of_disks(&cluster), [2, 2]);
    second.start();
    assert_eq!(bytes_of_disks(&cluster), [100, 2]);

    second.put("version", "11.3.0");
    second.assert_writes(3);
    let mut guest = second.connect(DISKS[0]);
    guest.write(0, &[3; 4096]);
    cluster.ok("drain");
    cluster.cut_power();
    cluster.wait_for_state(DISKS[0], "waiting");
    cluster.ok("disk reopen --all --accept-data-loss");
    first.start();
    assert_eq!(bytes_of_disks(&cluster), [100, 3]);
}
