//! Sites that `blockpool init` and `join` set up, whose etcd and authority are blockpool's.

use super::guest::{Guest, assert_nothing_lost, start_guests};
use super::page::{Code, Procedure};
use super::site::{ADMIN, ANY, HOSTS, Site, wait_for_file};
use super::trouble::start_afresh;
use super::{GETTING_STARTED, running_vms};
use crate::harness::Background;
use crate::virtual_machines::qemu::guest_file;
use blockpool_lab::abilities::Ability;

const ARRAY: &str = "/srv/blockpool";
const LITTLE_MEMORY: &str = "--memory 128MiB";
const HOSTS_KEY: &str = "/etc/blockpool/tls";

/// Three hosts, with no fence agent.
pub fn managed_site() -> Site {
    site_by(installing(&Procedure::read(GETTING_STARTED, &["Installing"])))
}

pub fn installing(guide: &Procedure) -> [Code; 3] {
    ["apt install", "blockpool init", "blockpool join"].map(|words| guide.next(words))
}

fn site_by(steps: [Code; 3]) -> Site {
    let site = Site::empty();
    site.start_file_server("array");
    init_and_join(&site, steps);
    site.wait_until_healthy();
    site
}

/// On new machines. The second and the third join at the same time.
pub fn init_and_join(site: &Site, [install, init, join]: [Code; 3]) {
    site.start_bare(&HOSTS);
    site.mount("array", ARRAY);
    site.run(install);
    let invitation = site.run(init.with("blockpool init", &format!("blockpool init {LITTLE_MEMORY}")));
    site.run(with_token(join, &invitation));
    HOSTS.iter().for_each(|host| admit_qemu(site, host));
}

fn token(invitation: &str) -> &str {
    invitation.rsplit_once("blockpool join ").expect("it should print the command").1.trim()
}

fn with_token(join: Code, invitation: &str) -> Code {
    join.with("TOKEN", &format!("{} {LITTLE_MEMORY}", token(invitation)))
}

fn admit_qemu(site: &Site, host: &str) {
    site.sh(host, "usermod -aG blockpool libvirt-qemu");
}

/// Until `host` knows these to be etcd's voting members, by the last parts of their addresses.
fn wait_for_members(site: &Site, host: &str, numbers: [u8; 3]) {
    let urls = serde_json::json!(numbers.map(|number| format!("https://192.0.2.{number}:2379")));
    site.sh(host, &format!("until grep -qxF '{urls}' /var/lib/blockpool/endpoints.json; do sleep 0.2; done"));
}

/// Returns once the other two have a leader, for which a command waits.
fn stop_member(site: &Site, host: &str) {
    site.sh(host, "systemctl stop blockpool-etcd; blockpool disk list");
}

#[track_caller]
fn assert_refused(site: &Site, machine: &str, arguments: &str, words: &str) {
    let ended = site.start(machine, &format!("blockpool {arguments}")).finish();
    assert!(!ended.status.success() && ended.stderr.contains(words), "{arguments}: {ended:?}");
}

/// An open connection to a port of hv2's member of etcd, on which that has answered.
pub struct EtcdCaller {
    machine: &'static str,
    ask_once: String,
    open: Background,
}

impl EtcdCaller {
    pub fn connect(site: &Site, machine: &'static str, tls_dir: &str, port: u16) -> EtcdCaller {
        let ask = format!(
            "import http.client, ssl
tls = ssl.create_default_context(cafile='{tls_dir}/ca.pem')
tls.load_cert_chain('{tls_dir}/cert.pem', '{tls_dir}/key.pem')
etcd = http.client.HTTPSConnection('192.0.2.2', {port}, context=tls)
etcd.connect()
etcd.auto_open = False
def ask():
    etcd.request('GET', '/version')
    assert b'etcdserver' in etcd.getresponse().read()
ask()"
        );
        let keep_asking = format!(
            "open('answered-{port}', 'w')
import contextlib, time
with contextlib.suppress(OSError, http.client.HTTPException):
    while True:
        time.sleep(0.1)
        ask()"
        );
        let mut open = site.start(machine, &format!("python3 -c \"{ask}\n{keep_asking}\""));
        wait_for_file(&mut open, &site.home(machine).join(format!("answered-{port}")));
        EtcdCaller { machine, ask_once: format!("python3 -c \"{ask}\""), open }
    }

    /// Its connection ends, and it gets no other.
    #[track_caller]
    pub fn assert_shut_out(mut self, site: &Site) {
        self.open.succeeds();
        let again = site.start(self.machine, &self.ask_once).finish();
        assert!(!again.status.success() && !again.stderr.contains("ConnectionRefused"), "{again:?}");
    }
}

pub fn eight_commands_lead_to_a_running_vm(guide: &Procedure) {
    if !Ability::Qemu.is_here_or_skip() {
        return guide.skip();
    }
    let (steps, first_vm) = (installing(guide), guide.next("qemu-system"));
    let commands = |code: &Code| code.text.lines().filter(|line| !line.starts_with(['#', ' '])).count();
    let typed = steps.iter().chain([&first_vm]).zip([3, 1, 2, 1]).map(|(code, hosts)| commands(code) * hosts);
    assert_eq!(typed.sum::<usize>(), 8);

    let site = site_by(steps);
    wait_for_members(&site, "hv1", [1, 2, 3]);
    std::fs::copy(guest_file("disk.raw"), site.home(ANY).join("installer.iso")).unwrap();
    // The tests' QEMU has no screen.
    let mut vm = running_vms::boot(&site, ANY, &first_vm.with("-vnc localhost:0", ""));
    vm.run("yes | head -c 65536 | tr 'y\\n' 77 >/dev/vdb; sync");
    site.sh("hv3", "qemu-io -r -f raw -c 'read -P 0x37 0 64k' 'nbd+unix:///vm1?socket=/run/blockpool/nbd.sock'");
    vm.quit();
}

pub fn the_first_host_dies_and_is_replaced(guide: &Procedure) {
    let site = managed_site();
    let [vm1, vm2, vm3] = start_guests(&site);
    site.sh("hv1", &format!("scp -r {HOSTS_KEY} hv3:"));
    let mut callers = [2379, 2380].map(|port| EtcdCaller::connect(&site, "hv3", "tls", port));
    site.power_off(&["hv1"]);
    let dead = vm1.died();
    site.sh(ANY, "until grep -q 'hv1: down' <(blockpool status); do sleep 0.5; done");
    assert!(callers.iter_mut().all(|caller| caller.open.is_running()));
    let invitation = site.run(guide.next("forget"));
    callers.into_iter().for_each(|caller| caller.assert_shut_out(&site));

    site.start_bare(&["hv1"]);
    site.mount_on("hv1", "array", ARRAY);
    site.run(with_token(guide.next("join"), &invitation));
    admit_qemu(&site, "hv1");
    // Only the new member makes a quorum now, also for daemons that started before it.
    wait_for_members(&site, "hv2", [1, 2, 3]);
    stop_member(&site, "hv2");
    assert_nothing_lost(&site, "array", [start_afresh(&site, "hv1", &dead, dead.acknowledged), vm2, vm3]);
}

pub fn a_fourth_host_takes_the_place_of_one_that_leaves(guide: &Procedure) {
    let site = managed_site();
    let [vm1, vm2, vm3] = start_guests(&site);
    site.start_bare(&[ADMIN]);
    site.mount_on(ADMIN, "array", ARRAY);
    site.sh(ADMIN, "apt install ./blockpool_*.deb");
    site.sh(ANY, "sed -i '/^directory/a fence.command = [\"/usr/sbin/fence_ipmilan\"]' /etc/blockpool/blockpool.toml");
    let invitation = site.run(guide.next("invite"));
    let join = with_token(guide.next("join"), &invitation);
    site.run(join.clone());
    site.sh(ADMIN, "grep fence_ipmilan /etc/blockpool/blockpool.toml; grep None /var/lib/blockpool/seat.json");

    let (_, content) = vm3.stop();
    let taking_out = Procedure::read(super::HOSTS, &["Taking a host out"]);
    site.run(taking_out.next("evacuate"));
    site.run(taking_out.next("forget"));
    wait_for_members(&site, ANY, [1, 2, 9]);
    assert_refused(&site, "hv3", "disk delete vm3", "revoked");

    site.sh("hv3", join.script());
    site.wait_until_healthy();
    assert_nothing_lost(&site, "array", [vm1, vm2, Guest::start(&site, "hv3", "vm3", content)]);
}

pub fn a_lost_certificate_assert_shut_out_of_etcd(guide: &Procedure) {
    let site = managed_site();
    site.run(guide.next("ca enrol"));
    let caller = EtcdCaller::connect(&site, ANY, "laptop", 2379);
    assert!(!site.start(ANY, &caller.ask_once.replace("2379", "2380")).finish().status.success());
    let list = site.run(guide.next("ca revoke"));
    assert!(list.lines().all(|line| line.starts_with("laptop") == line.ends_with("revoked")), "{list}");
    caller.assert_shut_out(&site);
}

#[test]
fn init_and_join_refuse_mistakes_and_are_finished_after_a_kill_at_any_step() {
    if !Ability::Namespaces.is_here_or_skip() || !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let site = Site::empty();
    site.start_file_server("array");
    site.start_bare(&HOSTS);
    site.run(Procedure::read(GETTING_STARTED, &["Installing"]).next("apt install"));
    let init = format!("init --address 192.0.2.1 {LITTLE_MEMORY}");
    site.sh("hv1", &format!("mkdir -p {ARRAY}"));
    assert_refused(&site, "hv1", &init, "nothing is mounted");
    site.mount("array", ARRAY);
    for (mistake, words) in [
        ("192.0.2.7", "check --address"),
        ("127.0.0.1", "other hosts can't reach"),
        ("192.0.2.1 --replicas 0", "at least 1"),
        ("192.0.2.1 --memory 1M", "at least 16"),
        ("192.0.2.1 --name 'a\"b,c'", "letters, digits"),
        ("192.0.2.1 --recover", "nothing to recover"),
    ] {
        assert_refused(&site, "hv1", &format!("init --address {mistake}"), words);
    }
    site.sh("hv1", "printf '#!/bin/sh\\necho etcd Version: 3.3.25\\n' >/usr/sbin/etcd; chmod +x /usr/sbin/etcd");
    assert_refused(&site, "hv1", &init, "etcd 3.3.25 is too old");

    let invitation = kill_at_each_step(&site, "hv1", &init);
    assert_refused(&site, "hv1", "init --address 192.0.2.1 --memory 1G", "with another --memory");
    assert_refused(&site, "hv2", "init --address 192.0.2.2", "this array has a cluster");
    let join = format!("join {} {LITTLE_MEMORY}", token(&invitation));
    assert_refused(&site, "hv2", &format!("{join} --name hv1"), "has a host hv1");
    assert_refused(&site, "hv2", &format!("{join} --array /tmp"), "no invitation");
    assert_refused(&site, "hv2", "join 12345", "no join token");
    let brief = site.sh("hv1", "blockpool invite --valid-for 1s");
    let (expiry, secret) = token(&brief).split_once('-').unwrap();
    site.sh("hv2", &format!("until [ $EPOCHSECONDS -ge {expiry} ]; do sleep 0.1; done"));
    assert_refused(&site, "hv2", &format!("join {expiry}-{secret}"), "expired");
    assert_refused(&site, "hv2", &format!("join {expiry}0-{secret}"), "no invitation");

    kill_at_each_step(&site, "hv2", &join);
    site.sh("hv3", &format!("blockpool {join}"));
    HOSTS.iter().for_each(|host| admit_qemu(&site, host));
    let guests = start_guests(&site);
    for (host, again) in [("hv1", &init), ("hv2", &join)] {
        let look = "cat /etc/blockpool/{*.toml,tls/*} /var/lib/blockpool/seat.json /run/systemd/blockpool*.state";
        assert_eq!(site.sh(host, look), site.sh(host, &format!("blockpool {again} >&2; {look}")));
    }

    // The first member loses its data. It must come back as a new member, and not as a new etcd.
    let seat = "jq -e .Voting.member_id /var/lib/blockpool/seat.json";
    let before = site.sh("hv1", seat);
    site.sh("hv1", "systemctl stop blockpool-etcd; rm -r /var/lib/blockpool/etcd; systemctl start blockpool-etcd");
    site.sh("hv1", &format!("until {seat} | grep -vxF {}; do sleep 0.2; done", before.trim()));
    stop_member(&site, "hv3");
    assert_nothing_lost(&site, "array", guests);
}

/// Kills the command at its first flush, then at its second, and so on until the machine is marked as set up. Then it
/// does the same for each message and each program that it waits for, until the command ends. etcd's service is killed
/// too, as it first starts its member. Gives what the last run has printed.
fn kill_at_each_step(site: &Site, host: &str, arguments: &str) -> String {
    let script = format!(
        r#"cat >/usr/sbin/etcd <<'END'
#!/bin/sh
[ "$1" != --version ] || exit 0
rm "$0"
/usr/bin/etcd "$@" &
until [ -e clients:0 ]; do sleep 0.01; done
kill -KILL $! "$PPID"
END
        chmod +x /usr/sbin/etcd
        is_killed() {{
            local status=0
            strace -o /dev/null -e "trace=$1" -e "inject=$1:signal=KILL:when=$2" blockpool {arguments} >said 2>complaint || status=$?
            # The service may have been killed before systemctl had seen it start.
            if grep -q 'Job for blockpool-etcd' complaint; then
                until systemctl is-active blockpool-etcd; do sleep 0.1; done
                return 0
            fi
            case $status in 0) return 1 ;; 137) return 0 ;; *) cat complaint; exit 1 ;; esac
        }}
        flushes=0 messages=0
        until [ -e /var/lib/blockpool/vault-secret.json ]; do is_killed fsync $((++flushes)); done
        while is_killed writev,wait4,waitid $((++messages)); do :; done
        ((flushes > 10 && messages > 2))
        test ! -e /usr/sbin/etcd
        cat said"#
    );
    site.sh(host, &script)
}
