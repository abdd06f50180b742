//! One emulated VM, driven through a shell on its serial port and through QEMU's monitor.

use crate::harness::{Background, Cluster, PATIENCE, Run, target_dir, tool, wait_until};
use blockpool_lab::cluster::Attached;
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

/// A file of the guest that `scripts/build-guest` made.
pub fn guest_file(name: &str) -> String {
    let dir = std::env::var_os("BLOCKPOOL_TEST_GUEST").map_or(target_dir().join("guest"), PathBuf::from);
    assert!(dir.join(name).exists(), "{} has no {name}: run `make guest`", dir.display());
    dir.join(name).to_str().unwrap().to_owned()
}

/// How a VM's disk is laid out on blockpool.
#[derive(Clone, Copy, PartialEq)]
pub enum Layout {
    /// The disk `vm` is a clone of the image `golden`.
    Raw,
    /// The disk `vm` holds a qcow2 file, whose backing file is the image `golden`.
    Overlay,
    /// As `Raw`, over vhost-user with two queues.
    VhostUser,
}

impl Layout {
    fn attach(self, cluster: &Cluster, host: usize, option: &str) -> Attached {
        let options: &[&str] = if self == Layout::VhostUser { &[option, "--vhost-user"] } else { &[option] };
        cluster.attach("vm", host, options).unwrap()
    }

    /// The `-blockdev`s that docs/vms.md recommends.
    fn blockdevs(self, socket: &Path, export: &str, image: &str) -> Vec<String> {
        let server = format!("file.server.type=unix,file.server.path={}", socket.display());
        let nbd = format!("file.driver=nbd,{server},file.reconnect-delay=600");
        let disk = format!("node-name=disk,discard=unmap,cache.direct=on,{nbd},file.export={export}");
        match self {
            Layout::Raw => vec![format!("driver=raw,{disk}")],
            Layout::VhostUser => Vec::new(),
            Layout::Overlay => vec![
                format!("driver=raw,node-name=image,read-only=on,{nbd},file.export={image}"),
                format!("driver=qcow2,backing=image,{disk}"),
            ],
        }
    }
}

pub struct Vm {
    console: BufReader<UnixStream>,
    monitor: BufReader<UnixStream>,
    migration_socket: String,
    qemu: Background,
}

impl Vm {
    pub fn boot(cluster: &Cluster, host: usize, layout: Layout) -> Vm {
        Vm::start(cluster, host, &layout.attach(cluster, host, "--force"), layout, false).booted()
    }

    /// Waits for the guest's shell.
    pub fn booted(self) -> Vm {
        let mut vm = self;
        // What is typed before the shell has started may be lost, so keep asking.
        vm.console.get_ref().set_read_timeout(Some(Duration::from_secs(1))).unwrap();
        let mut said = Vec::new();
        wait_until("the guest has booted", || {
            writeln!(vm.console.get_mut(), "stty -echo; PS1=; echo boot''ed").unwrap();
            while vm.console.read_until(b'\n', &mut said).is_ok_and(|length| length > 0) {}
            let said = String::from_utf8_lossy(&said);
            assert!(!said.contains("Kernel panic"), "{said}");
            said.contains("booted")
        });
        vm.console.get_ref().set_read_timeout(Some(PATIENCE)).unwrap();
        vm
    }

    fn start(cluster: &Cluster, host: usize, attached: &Attached, layout: Layout, incoming: bool) -> Vm {
        static STARTED: AtomicU32 = AtomicU32::new(0);
        let number = STARTED.fetch_add(1, Relaxed);
        let [console, monitor, migration_socket] =
            ["console", "monitor", "migration"].map(|name| cluster.path(&format!("{name}-{number}")));

        let mut command = tool("qemu-system-x86_64");
        command.args("-machine q35 -accel tcg -cpu Nehalem -m 384 -nodefaults -display none -no-reboot".split(' '));
        command.args(["-kernel", &guest_file("vmlinuz"), "-initrd", &guest_file("initrd.img")]);
        // On a busy machine an emulated timer is late, which the kernel would take for broken hardware.
        command.args(["-append", "root=/dev/vda ro console=ttyS0 quiet no_timer_check"]);
        for blockdev in layout.blockdevs(&cluster.socket(host), &attached.export, &cluster.pinned_name("golden")) {
            command.args(["-blockdev", &blockdev]);
        }
        if let Some(socket) = &attached.vhost_user_socket {
            command
                .args("-object memory-backend-memfd,id=ram,size=384M,share=on -machine memory-backend=ram".split(' '));
            command.args(["-chardev", &format!("socket,id=disk,path={socket},reconnect=1")]);
            command.args(["-device", "vhost-user-blk-pci,chardev=disk,num-queues=2", "-smp", "2"]);
        } else {
            // Errors go to the guest and are counted, where an operator would have the VM paused.
            command.args(["-device", "virtio-blk-pci,drive=disk,werror=report,rerror=report"]);
        }
        command.args(["-serial", &format!("unix:{console},server=on,wait=off")]);
        command.args(["-qmp", &format!("unix:{monitor},server=on,wait=off")]);
        if incoming {
            command.args(["-incoming", &format!("unix:{migration_socket}")]);
        }
        Vm { migration_socket, ..Vm::attach(command.start(), &console, &monitor) }
    }

    /// Takes charge of a QEMU that has its serial port and its monitor at these sockets.
    pub fn attach(mut qemu: Background, console: &str, monitor: &str) -> Vm {
        let [console, monitor] = [console, monitor].map(|path| connect(&mut qemu, path));
        let mut vm = Vm { console, monitor, migration_socket: String::new(), qemu };
        vm.ask("qmp_capabilities", json!({}));
        vm
    }

    /// Runs a line in the guest's shell, which must succeed, and gives its output.
    #[track_caller]
    pub fn run(&mut self, line: &str) -> String {
        writeln!(self.console.get_mut(), "echo be''gin; {line}; s=$?; echo; echo sta''tus=$s").unwrap();
        let mut output = String::new();
        loop {
            let mut said = Vec::new();
            let length = self.console.read_until(b'\n', &mut said).unwrap_or(0);
            assert!(length > 0, "the guest didn't finish `{line}`:\n{output}");
            match String::from_utf8_lossy(&said).trim() {
                begin if begin.ends_with("begin") => output.clear(),
                "status=0" => return output.trim().to_owned(),
                status if status.starts_with("status=") => panic!("`{line}` ended with {status}:\n{output}"),
                text => output += &format!("{text}\n"),
            }
        }
    }

    /// Moves the running VM. The disk is handed over once the source has ended, as libvirt's hook does it.
    pub fn migrate(mut self, cluster: &Cluster, host: usize, layout: Layout) -> Vm {
        let source = cluster.current_token("vm");
        let mut target = Vm::start(cluster, host, &layout.attach(cluster, host, "--incoming"), layout, true);
        self.ask("migrate-set-parameters", json!({"max-bandwidth": 1u64 << 32, "downtime-limit": 2000}));
        self.ask("migrate", json!({"uri": format!("unix:{}", target.migration_socket)}));
        wait_until("the migration is complete", || {
            let progress = self.ask("query-migrate", json!({}));
            assert_ne!(progress["status"], "failed", "{progress}");
            progress["status"] == "completed"
        });
        wait_until("the target runs", || target.ask("query-status", json!({}))["running"] == true);
        // The source flushes as it quits. The target runs by then, and its writes wait.
        self.quit();
        cluster.handover("vm", source).unwrap();
        target.run("echo >/moved && sync");
        target
    }

    /// Ends QEMU in order.
    pub fn quit(mut self) {
        self.ask("quit", json!({}));
        self.qemu.succeeds();
    }

    /// How many of the guest's requests have failed. Over vhost-user only the guest knows.
    pub fn failed_requests(&mut self) -> u64 {
        let devices = self.ask("query-blockstats", json!({}));
        if devices[0].is_null() {
            return self.run("dmesg").matches("I/O error").count() as u64;
        }
        let count = |kind| devices[0]["stats"][format!("failed_{kind}_operations")].as_u64().unwrap();
        ["rd", "wr", "flush", "unmap"].map(count).iter().sum()
    }

    pub fn ask(&mut self, command: &str, arguments: Value) -> Value {
        let request = json!({"execute": command, "arguments": arguments}).to_string();
        self.monitor.get_mut().write_all(request.as_bytes()).unwrap();
        loop {
            let mut line = String::new();
            self.monitor.read_line(&mut line).unwrap();
            let mut reply: Value = serde_json::from_str(&line).expect("QEMU should answer");
            assert!(reply.get("error").is_none(), "{command}: {reply}");
            if let Some(result) = reply.get_mut("return") {
                return result.take();
            }
        }
    }
}

fn connect(qemu: &mut Background, path: &str) -> BufReader<UnixStream> {
    let mut stream = None;
    wait_until("QEMU listens", || {
        assert!(qemu.is_running(), "QEMU has ended");
        stream = UnixStream::connect(path).ok();
        stream.is_some()
    });
    let stream = stream.unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    BufReader::new(stream)
}
