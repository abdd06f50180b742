//! Who may start under a host's name, and with what clock.

use crate::harness::{Background, Cluster, Run, program, tool, wait_until};
use blockpool::config::{Config, HostConfig};
use blockpool_lab::cluster::Node;
use std::net::{SocketAddr, TcpListener};
use std::process::Command;

/// The path of a changed copy of host 0's configuration.
fn configuration(cluster: &Cluster, name: &str, change: impl FnOnce(&mut HostConfig)) -> String {
    let mut config = Config::load(&cluster.dir().join("config/host-0.toml")).unwrap();
    change(config.host.as_mut().unwrap());
    cluster.file(&format!("{name}.toml"), config.to_toml().as_bytes())
}

/// As on another machine, to which the configuration was copied.
fn move_elsewhere(host: &mut HostConfig) {
    host.listen = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    host.nbd_socket.set_extension("other");
    (host.advertise, host.nbd_listen, host.metrics_listen) = (None, None, None);
}

fn daemon(configuration: &str) -> Command {
    let mut command = Command::new(program("blockpool"));
    command.args(["--config", configuration, "host"]);
    command
}

#[track_caller]
fn refusal(configuration: &str) -> String {
    let finished = daemon(configuration).start().finish();
    assert_eq!(finished.status.code(), Some(1), "{finished:?}");
    finished.stderr.lines().last().unwrap().to_owned()
}

#[track_caller]
fn wait_until_all_are_up(cluster: &Cluster, started: &mut Background) {
    wait_until("all hosts are up", || {
        assert!(started.is_running());
        cluster.command(&["status"]).start().finish().stdout.contains("OK: 3 of 3 hosts up")
    });
}

#[test]
fn a_configuration_that_asks_for_polling_starts_with_a_warning() {
    let cluster = Cluster::with(|spec| spec.settings.push("host.polling = true".to_owned()));
    let log = std::fs::read_to_string(cluster.dir().join("logs/host-0.log")).unwrap();
    assert!(log.contains("host.polling has no effect"), "{log}");
}

#[test]
fn a_second_daemon_with_a_hosts_name_is_refused_whether_that_host_answers_or_not() {
    let cluster = Cluster::start();
    let twin = configuration(&cluster, "twin", move_elsewhere);
    let twin_with_its_address = configuration(&cluster, "twin-with-its-address", |host| {
        let address = host.advertised();
        move_elsewhere(host);
        host.advertise = Some(address);
    });
    assert!(refusal(&twin).contains("choose another host.name"));
    assert!(refusal(&twin_with_its_address).contains("already running"));

    cluster.pause(Node::Host(0));
    assert!(refusal(&twin_with_its_address).contains("may still run there"));
    wait_until("host 0 is down", || cluster.command(&["status"]).start().finish().stdout.contains("host-0: down"));
    assert!(refusal(&twin).contains("choose another host.name"));
    cluster.resume(Node::Host(0));
    wait_until("host 0 is back", || cluster.command(&["status"]).start().finish().stdout.contains("3 of 3 hosts up"));
}

#[test]
fn a_host_restarts_on_a_wildcard_address_and_moves_once_it_is_forgotten() {
    let cluster = Cluster::start();
    let on_every_address = configuration(&cluster, "wildcard", |host| {
        host.advertise = Some(host.advertised());
        host.listen = SocketAddr::from(([0, 0, 0, 0], host.listen.port()));
    });
    cluster.kill(Node::Host(0)).unwrap();
    wait_until_all_are_up(&cluster, &mut daemon(&on_every_address).start());

    let moved = configuration(&cluster, "moved", move_elsewhere);
    assert!(refusal(&moved).contains("blockpool forget host-0"));
    wait_until("host 0 is forgotten", || cluster.command(&["forget", "host-0"]).start().finish().status.success());
    wait_until_all_are_up(&cluster, &mut daemon(&moved).start());
}

#[test]
fn a_host_whose_clock_says_1970_starts_and_serves() {
    let cluster = Cluster::start();
    cluster.ok("disk create vm --size 1MiB");
    let same = configuration(&cluster, "same", |_| {});
    cluster.kill(Node::Host(0)).unwrap();
    // The `faketime` command would leave the daemon behind when it is killed, so only its library is borrowed.
    let library = tool("faketime").args(["-m", "now", "printenv", "LD_PRELOAD"]).succeeds();
    let in_1970 = |command: &mut Command| {
        command.env("LD_PRELOAD", library.trim()).env("FAKETIME", "@1970-01-01 00:00:01").env("TZ", "UTC");
        command.env("FAKETIME_DONT_FAKE_MONOTONIC", "1").env("FAKETIME_FORCE_MONOTONIC_FIX", "0").start()
    };
    assert_eq!(in_1970(Command::new("date").arg("+%Y")).succeeds(), "1970\n");
    let mut started = in_1970(&mut daemon(&same));
    wait_until_all_are_up(&cluster, &mut started);
    let mut client = cluster.connect(0, "vm");
    client.write(0, &[1; 1 << 20]);
    cluster.assert_holds(1, "vm", &[1; 1 << 20]);
}
