//! The guide's example site: the hosts hv1 to hv3, a machine that keeps the CA, and a file server.
//!
//! Each machine is a container (`machine/boot`) with the guide's own addresses and paths. It has its own mount of the
//! lab's slow file server, on which, as on NFS, a write may outlive its process. These are all that stand between a page
//! and the shell:
//!
//! | On the page | In the test |
//! |---|---|
//! | A line `# On …` | Chooses the machines for the lines that follow: see [`Site::machines_for`] |
//! | `address=192.0.2.1` | Each host's own address |
//! | `blockpool init`, `blockpool join` | The same with little memory |
//! | A placeholder such as `NAME` | What the test gives to [`Code::with`] |
//! | `apt`, `systemctl`, `scp`, `make`, QEMU with KVM, the fence agent | The stand-ins in `machine/bin` |

use super::page::{Code, Procedure};
use crate::harness::{Background, Cluster, Run, assert_same, program, repository, target_dir, tool, wait_until};
use blockpool_lab::array::{Control, Loss};
use blockpool_lab::cluster::move_writers_to_earlier_boot;
use rustix::process::Signal;
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use serde_json::Value;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::OnceLock;
use tempfile::TempDir;

pub const HOSTS: [&str; 3] = ["hv1", "hv2", "hv3"];
pub const ADMIN: &str = "admin";
const MACHINES: [&str; 4] = [ADMIN, "hv1", "hv2", "hv3"];
/// Stands for "any host".
pub const ANY: &str = "hv2";

/// The folders that file servers can serve. The first is the array.
const FOLDERS: [&str; 3] = ["array", "second", "third"];

/// For a site with its own etcd.
pub const INSTALLING: [&str; 4] = ["1. The package", "2. Certificates", "3. etcd", "4. blockpool"];

#[derive(Clone, Copy, PartialEq)]
pub enum FenceAgent {
    Configured,
    None,
}

pub struct Site {
    // In the order that they must be dropped.
    machines: RefCell<BTreeMap<String, Background>>,
    file_servers: RefCell<BTreeMap<String, Background>>,
    /// Holds the site's network, and the mounts that its machines share.
    hub: Background,
    dir: TempDir,
    _slot: File,
}

impl Site {
    /// No machine is on yet.
    pub fn empty() -> Site {
        let slot = Cluster::slot();
        let dir = tempfile::Builder::new().prefix("bp-").tempdir().unwrap();
        let script = "mkdir layers && mount -t tmpfs layers layers && mount --rbind . . && mount --make-shared $PWD \
            && ip link add name hub type bridge && ip link set hub up && ip link set lo up \
            && touch ready && exec sleep infinity";
        let mut hub = ends_with_test("unshare");
        let mut hub = hub.args(["--mount", "--net", "sh", "-c", script]).current_dir(&dir).start();
        wait_for_file(&mut hub, &dir.path().join("ready"));
        Site { machines: RefCell::default(), file_servers: RefCell::default(), hub, dir, _slot: slot }
    }

    /// A cluster with its own etcd, and a fence agent.
    pub fn install() -> Site {
        Site::install_with(FenceAgent::Configured)
    }

    pub fn install_with(agent: FenceAgent) -> Site {
        Site::install_by(&Procedure::read(super::OWN_ETCD, &INSTALLING), agent)
    }

    /// Takes bare machines through the guide's steps for installing.
    pub fn install_by(guide: &Procedure, agent: FenceAgent) -> Site {
        let site = Site::empty();
        site.start_file_server("array");
        site.set_up_machines(guide, agent);
        site.run(guide.next("array init"));
        site.wait_until_healthy();
        site
    }

    /// Starts new machines in the place of any that there were, and installs up to the last step.
    pub fn set_up_machines(&self, guide: &Procedure, agent: FenceAgent) {
        self.start_bare(&MACHINES);
        self.run(guide.next("apt install"));
        self.run(guide.next("ca create"));
        self.run(guide.next("/etc/default/etcd"));
        self.mount("array", "/srv/blockpool");
        self.configure(agent);
    }

    /// Starts new machines in the place of any that had these names. Each has the package in its home folder.
    pub fn start_bare(&self, machines: &[&str]) {
        self.power_off(machines);
        for machine in machines {
            self.in_hub("rm").arg("-rf").args([self.path("layers").join(machine), self.home(machine)]).succeeds();
        }
        self.power_on(machines);
        machines.iter().for_each(|machine| self.give_package(machine, "blockpool_0_all.deb"));
    }

    /// Edits the packaged configuration, as the guide tells its reader to.
    fn configure(&self, agent: FenceAgent) {
        for host in HOSTS {
            let mut edits = format!("s/^memory = .*/memory = \"128MiB\"/; /listen = /s/192.0.2.1/{}/", address(host));
            if agent == FenceAgent::Configured {
                edits += "; s/^#fence.command/fence.command/; s/^#fence.supports_status/fence.supports_status/";
            }
            self.sh(host, &format!("sed -i '{edits}' /etc/blockpool/blockpool.toml"));
        }
    }

    /// Puts the package of the program under test in a machine's home folder.
    pub fn give_package(&self, machine: &str, file_name: &str) {
        static PACKAGE: OnceLock<Vec<u8>> = OnceLock::new();
        let package = PACKAGE.get_or_init(|| {
            let out = tempfile::tempdir().unwrap();
            let mut build = Command::new(repository().join("packaging/build-deb"));
            build.arg("--debug-build").arg(program("blockpool")).arg(out.path()).succeeds();
            fs::read(fs::read_dir(&out).unwrap().next().unwrap().unwrap().path()).unwrap()
        });
        fs::write(self.home(machine).join(file_name), package).unwrap();
    }

    /// Machines find this folder at `/site`.
    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// Where commands run.
    pub fn home(&self, machine: &str) -> PathBuf {
        self.path(machine).join("home")
    }

    /// Runs a block or a command of the guide where it says, and gives its output. Every command in it must succeed.
    #[track_caller]
    pub fn run(&self, code: Code) -> String {
        let mut output = String::new();
        for (place, script) in parts(code.script()) {
            eprintln!("{}, on {place}:\n{script}", code.place);
            for together in self.machines_for(place) {
                let start = |machine| {
                    self.start(machine, &script.replace("address=192.0.2.1", &format!("address={}", address(machine))))
                };
                for mut shell in together.into_iter().map(start).collect::<Vec<_>>() {
                    output += &shell.succeeds();
                }
            }
        }
        output
    }

    /// The machines that a line `# On PLACE` means, in groups that run one after the other.
    #[track_caller]
    fn machines_for(&self, place: &str) -> Vec<Vec<&'static str>> {
        let mut places = vec![
            ("any host", vec![vec![ANY]]),
            ("every host", vec![HOSTS.into_iter().filter(|host| self.is_on(host)).collect()]),
            ("each host in turn", HOSTS.map(|host| vec![host]).to_vec()),
            ("each other host", vec![HOSTS[1..].to_vec()]),
            ("the new machine", vec![vec![ADMIN]]),
            ("the admin machine", vec![vec![ADMIN]]),
        ];
        places.extend(HOSTS.map(|host| (host, vec![vec![host]])));
        let found = places.into_iter().find(|(words, _)| place.starts_with(words));
        found.unwrap_or_else(|| panic!("the site has no machines called \"{place}\"")).1
    }

    /// Runs the test's own commands.
    #[track_caller]
    pub fn sh(&self, machine: &str, script: &str) -> String {
        self.start(machine, script).succeeds()
    }

    #[track_caller]
    pub fn start(&self, machine: &str, script: &str) -> Background {
        let pid = self.machines.borrow().get(machine).expect("the machine should be on").pid();
        let mut shell = tool("nsenter");
        shell.args([format!("--target={pid}"), format!("--pid=/proc/{pid}/ns/pid_for_children")]);
        shell.args(["--mount", "--net", "--uts", "env", "--ignore-environment"]);
        // Only a machine of the site has this folder, so that a script can never run on the real one.
        shell.args([format!("--chdir=/site/{machine}/home"), format!("HOME=/site/{machine}/home")]);
        shell.args(["PATH=/stand-ins:/usr/sbin:/usr/bin:/sbin:/bin", "bash", "-euo", "pipefail", "-c", script]).start()
    }

    fn in_hub(&self, program: impl AsRef<Path>) -> Command {
        let mut command = ends_with_test("nsenter");
        command.arg(format!("--target={}", self.hub.pid())).args(["--mount", "--net"]).arg(program.as_ref());
        command
    }

    /// Returns when the machines take commands. Their enabled services are still starting then.
    pub fn power_on(&self, machines: &[&str]) {
        let boot = |machine: &&str| {
            let own = self.path(machine);
            if !own.exists() {
                fs::create_dir(&own).unwrap();
                tool("mkfifo").arg(own.join("switch")).succeeds();
            }
            _ = fs::remove_file(own.join("booted"));
            // The kernel and its boot id stay the same, so the id that the machine has left on the array changes instead.
            for folder in FOLDERS.iter().chain(&["snapshot"]) {
                move_writers_to_earlier_boot(&self.path(folder), machine).unwrap();
            }
            let mut boot = self.in_hub(repository().join("crates/lab/tests/end_to_end/guide/machine/boot"));
            boot.arg(self.dir.path()).args([machine, &*number(machine).to_string(), &*self.hub.pid().to_string()]);
            boot.args([repository(), target_dir(), program("blockpool").parent().unwrap()]).start()
        };
        for (machine, mut running) in machines.iter().zip(machines.iter().map(boot).collect::<Vec<_>>()) {
            wait_for_file(&mut running, &self.path(machine).join("booted"));
            self.machines.borrow_mut().insert(machine.to_string(), running);
        }
    }

    /// Cuts their power at the same moment.
    pub fn power_off(&self, machines: &[&str]) {
        for machine in machines.iter().filter(|machine| self.is_on(machine)) {
            let switch = File::options().read(true).write(true).open(self.path(machine).join("switch"));
            switch.unwrap().write_all(b"off\n").unwrap();
        }
        machines.iter().for_each(|machine| wait_until("the machine is off", || !self.is_on(machine)));
    }

    pub fn is_on(&self, machine: &str) -> bool {
        self.machines.borrow_mut().get_mut(machine).is_some_and(Background::is_running)
    }

    /// Serves the folder of this name to every host.
    pub fn start_file_server(&self, folder: &str) {
        fs::create_dir_all(self.path(folder)).unwrap();
        let mut server = self.in_hub(program("blockpool-lab"));
        server.args(["array", "--latency=200us", "--iops=100000", "--volatile-cache"]);
        server.arg(format!("--listen={}", control_address(folder)));
        server.arg("--dir").arg(self.path(&format!("{folder}-state"))).arg("--export").arg(self.path(folder));
        let mounts = MACHINES.map(|host| self.path(&format!("mounts/{folder}/{host}")));
        let mut server = server.args(mounts.iter().flat_map(|mount| ["--mount".as_ref(), mount.as_os_str()])).start();
        wait_until("the file server has mounted its folder", || {
            assert!(server.is_running(), "the file server has ended");
            mounts.iter().all(|mount| self.in_hub("mountpoint").arg(mount).start().finish().status.success())
        });
        self.file_servers.borrow_mut().insert(folder.to_owned(), server);
    }

    /// Gives an order to the file server of this folder.
    pub fn control<T: Send>(&self, folder: &str, order: impl AsyncFnOnce(Control) -> anyhow::Result<T> + Send) -> T {
        let network = File::open(format!("/proc/{}/ns/net", self.hub.pid())).unwrap();
        let give = || {
            move_into_link_name_space(network.as_fd(), Some(LinkNameSpaceType::Network))?;
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(async { order(Control::connect(control_address(folder)).await?).await })
        };
        std::thread::scope(|scope| scope.spawn(give).join().unwrap()).unwrap()
    }

    /// The hosts lose power, and the array loses what was not flushed.
    pub fn cut_power(&self) {
        self.power_off(&HOSTS);
        self.lose_unflushed("array");
    }

    /// Whatever has this folder mounted must mount it again afterwards.
    pub fn lose_unflushed(&self, folder: &str) {
        self.control(folder, async |server| server.cut_mounts_power(Loss::default()).await);
    }

    /// Mounts a file server's folder on every host, now and at each boot, in the place of what was there.
    pub fn mount(&self, folder: &str, at: &str) {
        HOSTS.iter().for_each(|host| self.mount_on(host, folder, at));
    }

    pub fn mount_on(&self, machine: &str, folder: &str, at: &str) {
        let script = format!(
            "! grep -q ' {at} ' /etc/fstab || umount --lazy --no-canonicalize {at}; mkdir -p {at}
            sed -i '\\| {at} |d' /etc/fstab
            echo /site/mounts/{folder}/{machine} {at} none bind >>/etc/fstab; mount {at}"
        );
        self.sh(machine, &script);
    }

    /// Copies the array's folder as it is at one instant. Hosts find the copy at `/snapshot`.
    pub fn snapshot_array(&self) {
        let server = &self.file_servers.borrow()["array"];
        server.signal(Signal::STOP);
        let threads = || procfs::process::Process::new(server.pid().cast_signed()).unwrap().tasks().unwrap();
        wait_until("the file server stands still", || {
            threads().flatten().flat_map(|it| it.stat()).all(|it| it.state == 'T')
        });
        _ = fs::remove_dir_all(self.path("snapshot"));
        tool("cp").arg("-a").args([self.path("array"), self.path("snapshot")]).succeeds();
        server.signal(Signal::CONT);
        HOSTS.iter().for_each(|host| _ = self.sh(host, "ln -sfn /site/snapshot /snapshot"));
    }

    pub fn wait_until_serving(&self, hosts: &[&str]) {
        hosts.iter().for_each(|host| _ = self.sh(host, "until systemctl is-active blockpool; do sleep 0.2; done"));
    }

    #[track_caller]
    pub fn wait_until_healthy(&self) {
        self.sh(ANY, "until blockpool status >&2; do sleep 0.5; done");
    }

    /// Its row of `blockpool disk list --json`, or of `image list`.
    #[track_caller]
    pub fn listed(&self, kind: &str, name: &str) -> Option<Value> {
        let rows: Vec<Value> = serde_json::from_str(&self.sh(ANY, &format!("blockpool {kind} list --json"))).unwrap();
        rows.into_iter().find(|row| row["name"] == name)
    }

    #[track_caller]
    pub fn disk(&self, name: &str) -> Value {
        self.listed("disk", name).expect("the disk should be listed")
    }

    /// Gives the export to write to. Version 0.1.0 has no attachments, and takes writes by the plain name.
    #[track_caller]
    pub fn attach(&self, host: &str, disk: &str) -> String {
        let script = format!(
            "if blockpool disk attach --help &>/dev/null; then blockpool disk attach {disk} --json | jq -j .export
            else echo -n {disk}; fi"
        );
        self.sh(host, &script)
    }

    /// For a disk whose VM has stopped.
    #[track_caller]
    pub fn detach(&self, disk: &str) {
        for attachment in self.disk(disk)["attachments"].as_array().into_iter().flatten() {
            self.sh(ANY, &format!("blockpool disk detach {disk} {}", attachment["token"]));
        }
    }

    /// All of a disk or an image, read through a host.
    #[track_caller]
    pub fn content(&self, host: &str, export: &str) -> Vec<u8> {
        self.sh(host, &format!("nbdcopy 'nbd+unix:///{export}?socket=/run/blockpool/nbd.sock' content"));
        fs::read(self.home(host).join("content")).unwrap()
    }

    #[track_caller]
    pub fn assert_holds(&self, host: &str, export: &str, expected: &[u8]) {
        assert_same(&format!("{export} through {host}"), &self.content(host, export), expected);
    }

    /// Checks a file on the array, past every host.
    #[track_caller]
    pub fn assert_file_holds(&self, path: &str, expected: &[u8]) {
        assert_same(path, &fs::read(self.path(path)).expect(path), expected);
    }
}

impl Drop for Site {
    /// Shows the hosts' logs after a failure. A daemon that panicked fails a test that would otherwise have passed.
    fn drop(&mut self) {
        let files =
            MACHINES.map(|host| ["blockpool", "blockpool-etcd"].map(|unit| format!("{host}/{unit}.log"))).concat();
        let logs = Vec::from_iter(files.iter().map(|file| fs::read_to_string(self.path(file)).unwrap_or_default()));
        let (failed, panicked) = (std::thread::panicking(), logs.iter().any(|log| log.contains("panicked at")));
        for (file, log) in files.iter().zip(&logs).filter(|_| failed || panicked) {
            let lines: Vec<&str> = log.lines().collect();
            eprintln!("--- {file}\n{}", lines[lines.len().saturating_sub(30)..].join("\n"));
        }
        assert!(failed || !panicked, "a daemon panicked");
    }
}

/// Splits a script at its lines `# On PLACE`.
fn parts(script: &str) -> Vec<(&str, String)> {
    let mut parts = vec![("any host", String::new())];
    for line in script.lines() {
        match line.strip_prefix("# On ") {
            Some(place) => parts.push((place, String::new())),
            None => parts.last_mut().unwrap().1 += &format!("{line}\n"),
        }
    }
    parts.retain(|(_, script)| !script.trim().is_empty());
    parts
}

fn number(machine: &str) -> usize {
    HOSTS.iter().position(|host| *host == machine).map_or(9, |index| index + 1)
}

fn address(machine: &str) -> String {
    format!("192.0.2.{}", number(machine))
}

fn control_address(folder: &str) -> SocketAddr {
    ([127, 0, 0, 1], 10809 + FOLDERS.iter().position(|it| *it == folder).unwrap() as u16).into()
}

/// The kernel kills this program when the test's thread ends, however that happens.
fn ends_with_test(program: &str) -> Command {
    let mut command = tool("setpriv");
    command.args(["--pdeathsig=KILL", program]);
    command
}

#[track_caller]
pub fn wait_for_file(maker: &mut Background, file: &Path) {
    wait_until(&format!("there is {}", file.display()), || {
        assert!(maker.is_running(), "{} was not made", file.display());
        file.exists()
    });
}
