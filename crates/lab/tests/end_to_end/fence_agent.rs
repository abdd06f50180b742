//! The fence agent is only asked whether a silent host is off (R12), and no disk waits for it to be served (S13).

use crate::harness::{Cluster, Run, nbd, program, tool, wait_until};
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::{Backend, LabSpec, Node};
use serde_json::json;
use std::fs;
use std::thread::sleep;
use std::time::Duration;
use tempfile::TempDir;

/// Notes each request. Files beside it make it wait, fail, or report a host as off.
const AGENT: &str = r#"
here=$(dirname "$0"); eval "$(grep -E '^(action|nodename)=')"
echo "$action $nodename" >>"$here/asked"
while [ -e "$here/$nodename-hangs" ]; do sleep 0.1; done
[ -e "$here/fails" ] && exit 1
[ -e "$here/$nodename-is-off" ] && echo 'Status: OFF' && exit 2
exit 0
"#;
const GRACE: Duration = Duration::from_secs(2);
const VOUCH: &str = "`blockpool fence host-0 --powered-off`";
const WRITTEN: [u8; 4096] = [7; 4096];

struct Site {
    cluster: Cluster,
    agent: TempDir,
    /// Each disk and its guest, which has had a write acknowledged that the array lacks.
    guests: Vec<(String, nbd::Client)>,
}

impl Site {
    fn start(owners: &[usize]) -> Site {
        Site::with(owners, |_| {})
    }

    /// Four hosts and N=1. Each of the `owners` has three disks, so that every host that can be its peer is one.
    fn with(owners: &[usize], change: impl FnOnce(&mut LabSpec)) -> Site {
        let agent = tempfile::tempdir().unwrap();
        let script = agent.path().join("agent");
        fs::write(&script, AGENT).unwrap();
        let cluster = Cluster::with(|spec| {
            (spec.hosts, spec.backend) = (4, Backend::Files);
            spec.settings.push(format!("array.fence.command = ['sh', {script:?}]"));
            spec.settings.push(format!("array.fence.grace_seconds = {}", GRACE.as_secs()));
            spec.settings.push("array.fence.supports_status = true".into());
            change(spec);
        });
        let mut guests = Vec::new();
        for (&host, number) in owners.iter().flat_map(|host| [(host, 0), (host, 1), (host, 2)]) {
            let disk = format!("d{host}{number}");
            cluster.ok(&format!("disk create {disk} --size 1MiB"));
            let mut guest = cluster.start_guest(host, &disk);
            // Only an owner that has written the volume needs a fence.
            guest.write(0, &[1; 4096]);
            cluster.ok(&format!("drain {disk}"));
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

    fn requests(&self) -> Vec<String> {
        let text = fs::read_to_string(self.agent.path().join("asked")).unwrap_or_default();
        text.lines().map(str::to_owned).collect()
    }

    /// Each distinct request, in alphabetical order.
    fn asked(&self) -> Vec<String> {
        Vec::from_iter(std::collections::BTreeSet::from_iter(self.requests()))
    }

    fn status(&self) -> String {
        self.cluster.command(&["status"]).start().finish().stdout
    }

    fn has_logged(&self, text: &str) -> bool {
        (0..4).any(|host| fs::read_to_string(self.cluster.log_path(Node::Host(host))).unwrap().contains(text))
    }

    /// The disks whose only holders are hosts 0 and 1, and the others.
    fn disks_shared_by_0_and_1(&self) -> (Vec<String>, Vec<String>) {
        let is_shared =
            |disk: &String| ["host-0", "host-1"].iter().any(|host| self.cluster.disk(disk)["peers"][0] == *host);
        let (shared, others): (Vec<_>, _) = self.guests.iter().map(|(disk, _)| disk.clone()).partition(is_shared);
        assert!(!shared.is_empty(), "the test needs a log that only those two hold");
        (shared, others)
    }

    /// Starts a guest on host 3 that writes to the disk.
    fn move_guest(&self, disk: &str) -> nbd::Client {
        let mut guest = self.cluster.start_guest(3, disk);
        guest.write(4096, &WRITTEN);
        guest
    }

    #[track_caller]
    fn assert_is_served_unfenced(&self, disk: &str, former_owner: &str) {
        wait_until("its write-back waits", || self.cluster.disk(disk)["unfenced"] != json!([]));
        let row = self.cluster.disk(disk);
        assert!(row["state"] == "dirty" && row["unfenced"] == json!([former_owner]), "{row}");
    }

    #[track_caller]
    fn assert_nothing_is_lost(&self) {
        self.cluster.ok("drain");
        for (disk, _) in &self.guests {
            assert_eq!(self.cluster.connect(3, disk).read(0, WRITTEN.len()), WRITTEN, "{disk}");
            assert_eq!(self.cluster.stored(disk)[..WRITTEN.len()], WRITTEN, "{disk}");
        }
    }
}

#[test]
fn a_dead_host_that_is_reported_off_is_fenced_unattended() {
    let site = Site::start(&[0, 1]);
    site.cluster.kill(Node::Host(0)).unwrap();
    site.set("host-0-is-off");
    site.assert_nothing_is_lost();
    assert_eq!(site.asked(), ["status host-0"]);

    site.cluster.restart(Node::Host(0)).unwrap();
    site.cluster.write(0, "d00", 4096, &WRITTEN);
}

#[test]
fn an_agent_that_says_on_or_fails_fences_nothing_and_is_asked_again() {
    let site = Site::start(&[0]);
    site.cluster.kill(Node::Host(0)).unwrap();
    let _guest = site.move_guest("d00");
    wait_until("the agent has said on", || site.has_logged("a silent host is on"));
    site.set("fails");
    site.set("host-0-is-off");
    wait_until("the agent has failed", || site.has_logged("the fence agent failed"));
    sleep(2 * GRACE);
    site.assert_is_served_unfenced("d00", "host-0");

    site.clear("fails");
    wait_until("the host is fenced", || site.cluster.disk("d00")["unfenced"] == json!([]));
    site.assert_nothing_is_lost();
    assert_eq!(site.asked(), ["status host-0"]);
}

#[test]
fn an_agent_that_hangs_fences_nothing_and_holds_up_no_other_host() {
    let site = Site::with(&[0, 2], |spec| spec.failure_domains = Some(2));
    ["host-0-hangs", "host-0-is-off", "host-2-is-off"].iter().for_each(|flag| site.set(flag));
    [0, 2].into_iter().for_each(|host| site.cluster.kill(Node::Host(host)).unwrap());
    let _guests = ["d00", "d01", "d20"].map(|disk| site.move_guest(disk));
    wait_until("both hosts are asked about", || site.asked() == ["status host-0", "status host-2"]);
    site.cluster.ok("drain d20");
    sleep(4 * GRACE);
    site.assert_is_served_unfenced("d00", "host-0");
    let runs = site.requests().iter().filter(|request| *request == "status host-0").count();
    assert!(runs <= 2, "two daemons have started {runs} agents for one host");

    site.clear("host-0-hangs");
    site.assert_nothing_is_lost();
}

#[test]
fn a_report_covers_no_session_that_was_opened_after_the_question() {
    let site = Site::start(&[0]);
    let cluster = &site.cluster;
    ["host-0-hangs", "host-0-is-off"].iter().for_each(|flag| site.set(flag));
    cluster.kill(Node::Host(0)).unwrap();
    wait_until("the agent is asked", || !site.asked().is_empty());
    cluster.restart(Node::Host(0)).unwrap();
    cluster.ok("disk create later --size 1MiB");
    let mut guest = cluster.start_guest(0, "later");
    let mut sessions_after_a_write = |offset| {
        guest.write(offset, &WRITTEN);
        cluster.ok("drain later");
        cluster.metrics(0).sum("blockpool_array_sessions_total")
    };
    let before = sessions_after_a_write(0);

    site.clear("host-0-hangs");
    wait_until("the agent has said off", || site.has_logged("a silent host is off"));
    sleep(GRACE);
    assert_eq!(sessions_after_a_write(4096), before);
    site.assert_nothing_is_lost();
}

#[test]
fn a_member_that_is_silent_on_the_mount_is_not_asked_about() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let site = Site::with(&[0], |spec| spec.backend = Backend::Mount);
    let cluster = &site.cluster;
    site.set("host-0-is-off");
    // With a write that hangs, the host can't say over the network that it is quiet.
    cluster.break_mount(MountFault::Hang, Scope { mount: Some("host-0".into()), volume: Some("d00".into()) }).unwrap();
    let _drain = cluster.command(&["drain", "d00"]).start();
    wait_until("its volume hangs", || cluster.metrics(0).get("blockpool_volumes_in_trouble", "hung") >= 1.0);
    cluster.break_mount(MountFault::Hang, Scope::mount("host-0")).unwrap();
    let _guest = site.move_guest("d00");
    sleep(4 * GRACE);
    let (row, status) = (cluster.disk("d00"), site.status());
    assert!(cluster.fails("fence host-0 --powered-off").contains("is running"));
    cluster.heal_mounts(None).unwrap();

    assert!(row["state"] == "dirty" && row["unfenced"] == json!(["host-0"]), "{row}");
    assert!(status.contains("host-0 is alive") && !status.contains("--powered-off"), "{status}");
    site.assert_nothing_is_lost();
    assert_eq!(site.asked(), [""; 0]);
}

#[test]
fn a_host_that_was_paused_while_its_agent_failed_takes_writes_again() {
    let site = Site::start(&[0]);
    site.set("fails");
    site.cluster.pause(Node::Host(0));
    wait_until("the agent has failed", || site.has_logged("the fence agent failed"));
    site.cluster.resume(Node::Host(0));
    site.cluster.ok("disk create own --size 1MiB");
    site.cluster.write(0, "own", 0, &WRITTEN);
    site.assert_nothing_is_lost();
}

#[test]
fn two_hosts_that_are_off_hold_up_only_the_disks_that_they_shared() {
    let site = Site::start(&[0, 1]);
    let (shared, others) = site.disks_shared_by_0_and_1();
    // Paused first, or the second would replace its peer in the moment that it outlives the first.
    (0..2).for_each(|host| site.cluster.pause(Node::Host(host)));
    (0..2).for_each(|host| site.cluster.kill(Node::Host(host)).unwrap());
    ["host-0-is-off", "host-1-is-off"].iter().for_each(|flag| site.set(flag));
    for disk in &others {
        site.cluster.ok(&format!("drain {disk}"));
        assert_eq!(site.cluster.stored(disk)[..WRITTEN.len()], WRITTEN, "{disk}");
    }
    shared.iter().for_each(|disk| site.cluster.wait_for_state(disk, "waiting"));
}

#[test]
fn the_operator_is_warned_not_to_power_off_two_paused_hosts_that_share_a_log() {
    let site = Site::start(&[0, 1]);
    let (shared, _) = site.disks_shared_by_0_and_1();
    (0..2).for_each(|host| site.cluster.pause(Node::Host(host)));
    wait_until("both are asked about", || site.asked() == ["status host-0", "status host-1"]);

    let status = site.status();
    let warning = format!("if it may still be running: that could lose the latest writes to {}", shared[0]);
    for host in ["host-0", "host-1"] {
        assert!(status.contains(&format!("don't power off or restart {host} {warning}")), "{status}");
    }
    assert!(!status.contains("make sure that it is off") && !status.contains("start its daemon"), "{status}");

    (0..2).for_each(|host| site.cluster.resume(Node::Host(host)));
    site.assert_nothing_is_lost();
}

/// The configuration is one that 0.1.0 took, so the operator has to vouch for the host.
#[test]
fn an_agent_that_may_cut_power_is_never_run_and_all_that_waits_names_the_unfenced_host() {
    let site = Site::with(&[0], |spec| spec.settings.retain(|setting| !setting.contains("supports_status")));
    let cluster = &site.cluster;
    assert!(site.has_logged("the fence agent is never run"));
    cluster.kill(Node::Host(0)).unwrap();
    wait_until("the host is missed", || site.status().contains("host-0: down"));
    let mut guest = site.move_guest("d00");
    guest.write(0, &WRITTEN);
    guest.write(8192, &WRITTEN);
    wait_until("its writes are logged", || cluster.disk("d00")["unlogged_bytes"] == 0);

    site.assert_is_served_unfenced("d00", "host-0");
    assert!(cluster.ok("disk list").contains("can't drain until host-0 is fenced"));
    let status = site.status();
    assert!(status.contains("served, but waiting for host-0 to be fenced") && status.contains(VOUCH), "{status}");
    let metrics = cluster.metrics(3);
    assert!(metrics.get("blockpool_unfenced_disks", "former_owner=\"host-0\"") >= 1.0);
    assert!(metrics.get("blockpool_disks", "unfenced") >= 1.0 && metrics.get("blockpool_disks", "waiting") == 0.0);

    ["d01", "d02"].iter().for_each(|disk| cluster.detach_all(disk));
    let commands = ["drain d00", "disk delete d01", "disk release d02"];
    for mut command in commands.map(|words| cluster.command(&Vec::from_iter(words.split(' '))).start()) {
        let finished = command.finish();
        let names_it = finished.stderr.contains("host-0 to be fenced") && finished.stderr.contains(VOUCH);
        assert!(!finished.status.success() && names_it, "{finished:?}");
    }
    // Neither the delete nor the release has left its disk unusable.
    let _guests = ["d01", "d02"].map(|disk| site.move_guest(disk));
    assert!(cluster.ok("forget host-0").contains(VOUCH));

    cluster.ok("fence host-0 --powered-off");
    site.assert_nothing_is_lost();
    assert_eq!(cluster.metrics(3).series("blockpool_unfenced_disks").count(), 0);
    assert_eq!(site.asked(), [""; 0]);
}

#[test]
fn the_last_host_logs_what_it_has_inherited_and_leaves_before_the_other_is_fenced() {
    let site = last_host_beside_a_dead_one(Backend::Files);
    site.cluster.ok("evacuate host-1");
    assert_drains_once_it_is_back(&site);
}

fn assert_drains_once_it_is_back(site: &Site) {
    let cluster = &site.cluster;
    assert!(cluster.wait_for_exit(Node::Host(1)).unwrap().unwrap().success());
    cluster.restart(Node::Host(1)).unwrap();
    cluster.ok("fence host-0 --powered-off");
    cluster.ok("drain");
    site.guests.iter().for_each(|(disk, _)| assert_eq!(cluster.stored(disk)[..WRITTEN.len()], WRITTEN));
}

/// Its disks' writes are not logged when the other dies. On a mount, it has no room for them.
fn last_host_beside_a_dead_one(backend: Backend) -> Site {
    let site = Site::with(&[0], |spec| {
        (spec.hosts, spec.backend) = (2, backend);
        spec.settings.push("redo.interval = '1h'".into());
    });
    if backend == Backend::Mount {
        site.cluster.break_mount(MountFault::Full, Scope::mount(Node::Host(1))).unwrap();
    }
    site.cluster.kill(Node::Host(0)).unwrap();
    wait_until("the host is missed", || site.status().contains("host-0: down"));
    site
}

#[test]
fn the_last_host_that_has_no_room_to_log_says_so_and_leaves_once_it_has() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let site = last_host_beside_a_dead_one(Backend::Mount);
    let cluster = &site.cluster;
    let mut evacuation = cluster.command(&["evacuate", "host-1"]).start();
    // The command speaks after 5 s.
    sleep(Duration::from_secs(20));
    assert!(evacuation.is_running(), "the host has left with writes that the array lacks");

    cluster.heal_mounts(None).unwrap();
    let said = evacuation.succeeds();
    assert!(said.contains("host-1 is still leaving") && said.contains("the array is full"), "{said}");
    assert_drains_once_it_is_back(&site);
}

#[test]
fn a_daemon_whose_fence_agent_is_missing_does_not_start() {
    let site = Site::start(&[]);
    site.cluster.kill(Node::Host(0)).unwrap();
    let original = site.cluster.dir().join("config/host-0.toml");
    let broken = original.with_extension("broken");
    fs::write(&broken, fs::read_to_string(original).unwrap().replace("[\"sh\"", "[\"/no/such/agent\"")).unwrap();
    let complaint = tool(program("blockpool").to_str().unwrap()).arg("--config").arg(broken).arg("host").fails();
    assert!(complaint.contains("/no/such/agent") && complaint.contains("array.fence.command"), "{complaint}");
}
