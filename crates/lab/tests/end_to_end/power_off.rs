//! A power-off is a crash (R20), so the fence agent runs only when that loses nothing. The agent here really kills.

use crate::harness::{Cluster, Run, nbd, program, tool, wait_until};
use blockpool_block::{HostId, Incarnation};
use blockpool_cluster::etcd::Etcd;
use blockpool_host::Export;
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::{Backend, LabSpec, Node};
use blockpool_log::{EtcdOp, EtcdReply, NewLog, PowerOffOrder, Revision};
use std::fs;
use std::time::Duration;
use tempfile::TempDir;

/// Notes each request. Files beside it make it wait, fail, or report a host as off.
const AGENT: &str = r#"
here=$(dirname "$0"); eval "$(grep -E '^(action|nodename)=')"
echo "$action $nodename" >>"$here/asked"
while [ -e "$here/wait" ]; do sleep 0.1; done
[ -e "$here/fail" ] && exit 1
if [ "$action" = status ]; then [ -e "$here/$nodename-is-off" ] && exit 2; exit 0; fi
exec "$1" power-off "$(cat "$here/lab")" "$nodename"
"#;
const GRACE: Duration = Duration::from_secs(2);
const WRITTEN: [u8; 4096] = [7; 4096];

struct Site {
    cluster: Cluster,
    agent: TempDir,
    /// Each disk and its guest, which has had a write acknowledged that the array lacks.
    guests: Vec<(String, nbd::Client)>,
}

impl Site {
    /// Four hosts and N=1. Each of the `owners` has three disks, so that every host that can be its peer is one.
    fn start(owners: &[usize], change: impl FnOnce(&mut LabSpec)) -> Site {
        let agent = tempfile::tempdir().unwrap();
        let script = agent.path().join("agent");
        fs::write(&script, AGENT).unwrap();
        let cluster = Cluster::with(|spec| {
            (spec.hosts, spec.backend) = (4, Backend::Files);
            spec.settings.push(format!("array.fence.command = ['sh', {script:?}, {:?}]", program("blockpool-lab")));
            spec.settings.push(format!("array.fence.grace_seconds = {}", GRACE.as_secs()));
            change(spec);
        });
        fs::write(agent.path().join("lab"), cluster.dir().to_str().unwrap()).unwrap();
        let mut guests = Vec::new();
        for (&host, number) in owners.iter().flat_map(|host| [(host, 0), (host, 1), (host, 2)]) {
            let disk = format!("d{host}{number}");
            cluster.ok(&format!("disk create {disk} --size 1MiB"));
            let mut guest = cluster.connect(host, &disk);
            guest.write(0, &WRITTEN);
            guests.push((disk, guest));
        }
        Site { cluster, agent, guests }
    }

    fn set(&self, flag: &str) {
        fs::write(self.agent.path().join(flag), "").unwrap();
    }

    fn clear(&self, flag: &str) {
        fs::remove_file(self.agent.path().join(flag)).unwrap();
    }

    /// Each distinct request, in alphabetical order.
    fn asked(&self) -> Vec<String> {
        let text = fs::read_to_string(self.agent.path().join("asked")).unwrap_or_default();
        Vec::from_iter(std::collections::BTreeSet::from_iter(text.lines().map(str::to_owned)))
    }

    fn status(&self) -> String {
        self.cluster.command(&["status"]).start().finish().stdout
    }

    /// The disks whose only holders are hosts 0 and 1, and the others.
    fn disks_shared_by_0_and_1(&self) -> (Vec<String>, Vec<String>) {
        let is_shared =
            |disk: &String| ["host-0", "host-1"].iter().any(|host| self.cluster.disk(disk)["peers"][0] == *host);
        let (shared, others): (Vec<_>, _) = self.guests.iter().map(|(disk, _)| disk.clone()).partition(is_shared);
        assert!(!shared.is_empty(), "the test needs a log that only those two hold");
        (shared, others)
    }

    fn has_been_spared(&self, host: &str) -> bool {
        let log = |other| fs::read_to_string(self.cluster.log_path(Node::Host(other))).unwrap();
        (0..4).any(|other| log(other).lines().any(|line| line.contains("keeps its power") && line.contains(host)))
    }

    #[track_caller]
    fn assert_nothing_is_lost(&self, through: usize) {
        for (disk, _) in &self.guests {
            assert_eq!(self.cluster.connect(through, disk).read(0, WRITTEN.len()), WRITTEN, "{disk}");
        }
    }

    fn wait_until_no_order_stands(&self) {
        wait_until("the orders have ended", || !self.status().contains("power-off order"));
    }
}

#[test]
fn two_paused_hosts_that_share_a_log_both_keep_their_power() {
    let site = Site::start(&[0, 1], |_| {});
    let (shared, _) = site.disks_shared_by_0_and_1();
    (0..2).for_each(|host| site.cluster.pause(Node::Host(host)));
    let are_both_spared = || site.has_been_spared("host-0") && site.has_been_spared("host-1");
    wait_until("both cases are decided", || are_both_spared() || !site.asked().is_empty());

    let status = site.status();
    let warning = format!("if it may still be running: that could lose the latest writes to {}", shared[0]);
    for host in ["host-0", "host-1"] {
        assert!(status.contains(&format!("don't power off or restart {host} {warning}")), "{status}");
    }
    assert!(!status.contains("make sure that it is off") && !status.contains("start its daemon"), "{status}");

    (0..2).for_each(|host| site.cluster.resume(Node::Host(host)));
    assert_eq!(site.asked(), [""; 0]);
    site.assert_nothing_is_lost(3);
    assert_eq!(site.asked(), [""; 0]);
}

#[test]
fn hosts_whose_writes_hang_keep_their_power_while_their_disks_move() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let site = Site::start(&[0, 1], |spec| spec.backend = Backend::Mount);
    let cluster = &site.cluster;
    site.guests.iter().for_each(|(disk, _)| cluster.break_mount(MountFault::Hang, Scope::volume(disk)).unwrap());
    let _drain = cluster.command(&["drain"]).start();
    let writes = |host| cluster.metrics(host).get("blockpool_array_ops_total", "write");
    wait_until("every disk's destage hangs", || writes(0) >= 3.0 && writes(1) >= 3.0);

    let mut moved = [(2, "d00"), (3, "d10")].map(|(host, disk)| cluster.connect(host, disk));
    moved.iter_mut().for_each(|guest| guest.start_write(4096, &WRITTEN));
    ["d00", "d10"].iter().for_each(|disk| cluster.wait_for_state(disk, "waiting"));
    std::thread::sleep(4 * GRACE);
    let status = site.status();
    assert!(status.contains("host-0 is alive") && !status.contains("--powered-off"), "{status}");

    cluster.heal_mounts(None).unwrap();
    assert_eq!(site.asked(), [""; 0]);
    moved.iter_mut().for_each(|guest| assert_eq!(guest.reply().unwrap(), 0));
    site.assert_nothing_is_lost(3);
    assert_eq!(site.asked(), [""; 0]);
}

#[test]
fn a_dead_host_fails_over_unattended_and_takes_logs_again_when_it_is_back() {
    let site = Site::start(&[0, 1], |_| {});
    site.cluster.kill(Node::Host(0)).unwrap();
    site.assert_nothing_is_lost(3);
    assert_eq!(site.asked(), ["off host-0"]);

    site.wait_until_no_order_stands();
    site.cluster.restart(Node::Host(0)).unwrap();
    site.cluster.connect(0, "d00").write(4096, &WRITTEN);
}

#[test]
fn a_dead_rack_fails_over_unattended_with_its_agents_side_by_side() {
    let site = Site::start(&[0, 1, 2], |spec| spec.failure_domains = Some(2));
    site.set("wait");
    [0, 2].into_iter().for_each(|host| site.cluster.kill(Node::Host(host)).unwrap());
    wait_until("both agents run", || site.asked() == ["off host-0", "off host-2"]);
    site.clear("wait");
    site.assert_nothing_is_lost(3);
    site.wait_until_no_order_stands();
}

#[test]
fn two_hosts_that_are_off_hold_up_only_the_disks_that_they_shared() {
    let site = Site::start(&[0, 1], |spec| spec.settings.push("array.fence.supports_status = true".into()));
    let (shared, others) = site.disks_shared_by_0_and_1();
    // Paused first, or the second would replace its peer in the moment that it outlives the first.
    (0..2).for_each(|host| site.cluster.pause(Node::Host(host)));
    (0..2).for_each(|host| site.cluster.kill(Node::Host(host)).unwrap());
    ["host-0-is-off", "host-1-is-off"].iter().for_each(|flag| site.set(flag));
    for disk in &others {
        assert_eq!(site.cluster.connect(3, disk).read(0, WRITTEN.len()), WRITTEN, "{disk}");
    }
    assert_eq!(site.asked(), ["status host-0", "status host-1"]);
    shared.iter().for_each(|disk| site.cluster.wait_for_state(disk, "waiting"));
}

#[test]
fn a_host_whose_agent_failed_takes_no_log_after_a_restart_until_the_operators_word() {
    let site = Site::start(&[0], |_| {});
    let cluster = &site.cluster;
    site.set("fail");
    cluster.kill(Node::Host(0)).unwrap();
    wait_until("the agent has failed", || !site.asked().is_empty());
    cluster.restart(Node::Host(0)).unwrap();
    site.assert_nothing_is_lost(3);

    let mut guests = Vec::new();
    for disk in ["new-0", "new-1", "new-2"] {
        cluster.ok(&format!("disk create {disk} --size 1MiB"));
        guests.push(cluster.connect(1, disk));
        guests.last_mut().unwrap().write(0, &WRITTEN);
        assert_ne!(cluster.disk(disk)["peers"][0], "host-0");
    }
    cluster.ok("disk create own --size 1MiB");
    let mut guest = cluster.connect(0, "own");
    guest.start_write(0, &WRITTEN);
    wait_until("the write waits for peers", || cluster.disk("own")["throttled"] == "NoPeers");
    let status = site.status();
    assert!(status.contains("host-0: under a power-off order that no agent has confirmed"), "{status}");

    assert_eq!(cluster.metrics(0).sum("blockpool_power_off_orders"), 1.0);

    cluster.ok("fence host-0 --powered-off");
    assert_eq!(guest.reply().unwrap(), 0);
    assert_eq!(cluster.metrics(0).sum("blockpool_power_off_orders"), 0.0);
    assert!(cluster.is_running(Node::Host(0)) && !site.status().contains("power-off order"));
}

#[test]
fn another_host_takes_up_an_order_whose_issuer_has_died() {
    let site = Site::start(&[0], |spec| (spec.replicas, spec.hosts) = (2, 5));
    let cluster = &site.cluster;
    site.set("wait");
    cluster.kill(Node::Host(0)).unwrap();
    wait_until("an agent runs", || !site.asked().is_empty());
    let is_issuer =
        |host: &usize| fs::read_to_string(cluster.log_path(Node::Host(*host))).unwrap().contains("powering off");
    let issuer = (1..5).find(is_issuer).unwrap();
    cluster.kill(Node::Host(issuer)).unwrap();
    site.clear("wait");
    site.assert_nothing_is_lost(issuer % 4 + 1);

    // Nobody has heard how the first agent ended.
    wait_until("only the first issuer is left", || site.status().contains("that no agent has confirmed"));
    cluster.ok("fence host-0 --powered-off");
    site.wait_until_no_order_stands();
}

#[test]
fn a_daemon_whose_fence_agent_is_missing_does_not_start() {
    let site = Site::start(&[], |_| {});
    site.cluster.kill(Node::Host(0)).unwrap();
    let original = site.cluster.dir().join("config/host-0.toml");
    let broken = original.with_extension("broken");
    fs::write(&broken, fs::read_to_string(original).unwrap().replace("[\"sh\"", "[\"/no/such/agent\"")).unwrap();
    let complaint = tool(program("blockpool").to_str().unwrap()).arg("--config").arg(broken).arg("host").fails();
    assert!(complaint.contains("/no/such/agent") && complaint.contains("array.fence.command"), "{complaint}");
}

/// Whether etcd accepts an order for the host, on facts that were read at `since`.
async fn is_order_placed(etcd: &Etcd, host: HostId, since: Revision) -> bool {
    let before = etcd.orders().await.unwrap();
    let order = PowerOffOrder { host, issuers: vec![Incarnation { host: HostId(99), run: 1 }], failed_at: None };
    etcd.swap_orders(before.revision, &[order], Some((host, since))).await.unwrap().revision != before.revision
}

#[tokio::test]
async fn an_order_and_a_new_log_cannot_pass_each_other_in_etcd() {
    let cluster = Cluster::start();
    cluster.ok("disk create vm --size 1MiB");
    let etcd = cluster.connect_etcd().await;
    let (host, _membership) = crate::records::start(&etcd, "suspect").await;
    let read_facts = async || etcd.host_facts(host.host).await.unwrap().unwrap().revision;
    let give_log = async |orders| {
        let Some(Export::Disk(disk)) = etcd.lookup("vm").await.unwrap() else { panic!("it should be a disk") };
        let new_log = Some(NewLog { hosts: vec![host.host], orders });
        etcd.execute(EtcdOp::Swap { expected: disk.revision, record: Box::new(disk.record), new_log }).await
    };

    let before_the_log = read_facts().await;
    assert!(matches!(give_log(Revision(0)).await, EtcdReply::Record(_)));
    assert!(!is_order_placed(&etcd, host.host, before_the_log).await);

    let before_the_restart = read_facts().await;
    let _restarted = crate::records::start(&etcd, "suspect").await;
    assert!(!is_order_placed(&etcd, host.host, before_the_restart).await);

    let before_the_order = read_facts().await;
    assert!(is_order_placed(&etcd, host.host, before_the_order).await);
    assert!(!is_order_placed(&etcd, host.host, before_the_order).await, "a second issuer must read the facts again");
    assert!(matches!(give_log(Revision(0)).await, EtcdReply::Orders(orders) if orders.cover(host)));
    assert_eq!(etcd.swap_orders(Revision(0), &[], None).await.unwrap().list.len(), 1);
}
