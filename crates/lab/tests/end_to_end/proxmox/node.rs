//! A Proxmox node: its files, its calls of the plug-in in qemu-server's order, and QEMUs without a CPU as its VMs.

use crate::harness::{Background, Cluster, Run, nbd, program, repository, tool, wait_until};
use serde_json::{Value, json};
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::Command;

pub struct Pve<'a> {
    cluster: &'a Cluster,
    host: usize,
    root: PathBuf,
}

/// It has one drive, which its guest reaches over NBD. It is killed when this is dropped.
pub struct Vm {
    _qemu: Background,
    files: PathBuf,
}

impl<'a> Pve<'a> {
    pub fn nodes(cluster: &'a Cluster) -> [Pve<'a>; 3] {
        [0, 1, 2].map(|host| {
            let root = PathBuf::from(cluster.path(&format!("pve{host}")));
            for folder in ["etc/pve/qemu-server", "run/qemu-server"] {
                fs::create_dir_all(root.join(folder)).unwrap();
            }
            Pve { cluster, host, root }
        })
    }

    /// One process makes all these calls, with taint checks, as Proxmox's daemons do.
    pub fn task(&self, calls: Value) -> Command {
        let (mut perl, harness) = (tool("perl"), repository().join("crates/lab/tests/end_to_end/proxmox/perl"));
        perl.args(["-T", "-I"]).arg(&harness).arg(harness.join("task.pl"));
        perl.arg(repository().join("packaging/proxmox/BlockpoolPlugin.pm")).arg(calls.to_string());
        perl.arg(program("blockpool")).args(["proxmox", "call", "--root"]).arg(&self.root);
        perl.env("BLOCKPOOL_CONFIG", self.cluster.dir().join(format!("config/host-{}.toml", self.host)));
        perl
    }

    /// Gives the first value that it returns.
    #[track_caller]
    pub fn call(&self, call: Value) -> Value {
        serde_json::from_str::<Value>(&self.task(json!([call])).succeeds()).unwrap()[0].clone()
    }

    #[track_caller]
    pub fn text(&self, call: Value) -> String {
        self.call(call).as_str().unwrap().into()
    }

    #[track_caller]
    pub fn refuses(&self, call: Value, reason: &str) {
        assert_refused(self.task(json!([call])), reason);
    }

    pub fn volumes(&self, storage: &str, vm: Option<u32>) -> Vec<String> {
        let rows = self.call(json!(["vdisk_list", storage, vm]));
        rows[storage].as_array().unwrap().iter().map(|row| row["volid"].as_str().unwrap().into()).collect()
    }

    /// As `qm disk import` or a restore does. The volume becomes the VM's drive.
    pub fn import(&self, vm: u32, content: &[u8]) -> String {
        let volume = self.text(json!(["vdisk_alloc", "pool", vm, "raw", null, content.len() / 1024]));
        let target = format!("--target-is-zero -n -f raw -O raw {}", self.cluster.file("import", content));
        let path = self.text(json!(["path", volume]));
        self.call(json!(["activate_volumes", [volume]]));
        tool("qemu-img").arg("convert").args(target.split(' ')).arg(path).succeeds();
        self.deactivate(&volume);
        self.configure(vm, &volume, "");
        volume
    }

    /// As a full clone reads it.
    pub fn copy(&self, volume: &str, snapshot: Option<&str>) -> Vec<u8> {
        self.call(json!(["activate_volumes", [volume], snapshot]));
        let (path, file) = (self.text(json!(["path", volume, snapshot])), self.cluster.path("copy"));
        tool("qemu-img").args(["convert", "-f", "raw", "-O", "raw", &path, &file]).succeeds();
        self.call(json!(["deactivate_volumes", [volume], snapshot]));
        fs::read(file).unwrap()
    }

    pub fn configure(&self, vm: u32, volume: &str, more: &str) {
        fs::write(self.configuration(vm), format!("{more}\nscsi0: {volume},discard=on\n")).unwrap();
    }

    pub fn move_configuration(&self, vm: u32, to: &Pve) {
        fs::rename(self.configuration(vm), to.configuration(vm)).unwrap();
    }

    fn configuration(&self, vm: u32) -> PathBuf {
        self.root.join(format!("etc/pve/qemu-server/{vm}.conf"))
    }

    /// The activation for a VM's start, after the calls `before`.
    pub fn prepare(&self, before: &[Value], volume: &str, migrated_from: Option<&Pve>) -> Command {
        let activation = json!(["activate_volumes", [volume], null, { "plugin-may-deactivate-volume": 1 }]);
        let mut task = self.task(json!([before, &[activation]].concat()));
        task.env("PVE_MIGRATED_FROM", migrated_from.map(|node| format!("host-{}", node.host)).unwrap_or_default());
        task
    }

    pub fn start(&self, vm: u32, volume: &str, migrated_from: Option<&Pve>) -> Vm {
        self.prepare(&[], volume, migrated_from).succeeds();
        self.run_qemu(vm, volume)
    }

    pub fn run_qemu(&self, vm: u32, volume: &str) -> Vm {
        let mut file = self.call(json!(["qemu_blockdev_options", volume, "10.0", {}]));
        file["node-name"] = "file".into();
        self.run_qemu_with(
            vm,
            ["-blockdev", &json!({ "driver": "raw", "node-name": "drive", "file": file }).to_string()],
        )
    }

    /// As for a machine version before 10.0.
    pub fn run_old_qemu(&self, vm: u32, volume: &str) -> Vm {
        let path = self.text(json!(["path", volume]));
        self.run_qemu_with(vm, ["-drive", &format!("if=none,format=raw,node-name=drive,file={path}")])
    }

    fn run_qemu_with(&self, vm: u32, drive: [&str; 2]) -> Vm {
        let files = self.root.join(format!("run/qemu-server/{vm}"));
        let options = format!(
            "-machine none -nodefaults -display none -qmp unix:{0}.qmp,server=on,wait=off -pidfile {0}.pid",
            files.display()
        );
        let mut qemu = tool("qemu-system-x86_64").args(drive).args(options.split(' ')).start();
        wait_until("QEMU runs", || {
            assert!(qemu.is_running(), "{:?}", qemu.finish());
            // If a caller leaves before its greeting, QEMU may hang up on the next one.
            let greeting = |socket| BufReader::new(socket).read_line(&mut String::new());
            UnixStream::connect(files.with_extension("qmp")).and_then(greeting).is_ok_and(|bytes| bytes > 0)
        });
        let (address, vm) = (json!({ "path": files.with_extension("nbd") }), Vm { _qemu: qemu, files });
        vm.monitor("nbd-server-start", json!({ "addr": { "type": "unix", "data": address } }));
        vm.plug_guest_in();
        vm
    }

    pub fn stop(&self, vm: Vm, volume: &str) {
        drop(vm);
        self.deactivate(volume);
    }

    pub fn deactivate(&self, volume: &str) {
        self.call(json!(["deactivate_volumes", [volume]]));
    }
}

/// Ends the plug-in's processes that watch or retry.
impl Drop for Pve<'_> {
    fn drop(&mut self) {
        _ = fs::remove_dir_all(self.cluster.socket(self.host).with_added_extension("proxmox"));
    }
}

impl Vm {
    pub fn guest(&self) -> nbd::Client {
        nbd::Client::connect(&self.files.with_extension("nbd"), "drive")
    }

    fn plug_guest_in(&self) {
        self.monitor(
            "block-export-add",
            json!({ "type": "nbd", "id": "guest", "node-name": "drive", "writable": true }),
        );
    }

    /// An export keeps its drive from being resized, which a real guest doesn't.
    pub fn block_resize(&self, size_bytes: usize) {
        self.monitor("block-export-del", json!({ "id": "guest", "mode": "hard" }));
        wait_until("the export has ended", || self.monitor("query-block-exports", json!({})) == json!([]));
        self.monitor("block_resize", json!({ "node-name": "drive", "size": size_bytes }));
        self.plug_guest_in();
    }

    #[track_caller]
    pub fn monitor(&self, command: &str, arguments: Value) -> Value {
        let mut socket = UnixStream::connect(self.files.with_extension("qmp")).unwrap();
        let request = json!({ "execute": command, "arguments": arguments, "id": 1 });
        writeln!(socket, "{}{request}", json!({ "execute": "qmp_capabilities" })).unwrap();
        let mut replies = BufReader::new(socket).lines().map(|line| line.unwrap().parse::<Value>().unwrap());
        let reply = replies.find(|reply| reply["id"] == 1).unwrap();
        assert!(reply["error"].is_null(), "{command}: {reply}");
        reply["return"].clone()
    }
}

#[track_caller]
pub fn assert_refused(mut task: Command, reason: &str) {
    let complaint = task.fails();
    assert!(complaint.contains(reason), "{complaint}");
}
