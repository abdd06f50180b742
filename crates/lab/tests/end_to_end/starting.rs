//! Who may start under a host's name, and with what settings, clock and log.

use crate::harness::{Background, Cluster, MIB, PATIENCE, Run, assert_same, program, random_bytes, tool, wait_until};
use blockpool_config::{Config, HostConfig};
use blockpool_lab::cluster::Node;
use rustix::process::Signal;
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::net::UnixStream;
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
fn a_cache_that_is_larger_than_the_machine_is_refused() {
    let cluster = Cluster::start();
    cluster.kill(Node::Host(0)).unwrap();
    let all = <procfs::Meminfo as procfs::Current>::current().unwrap().mem_total;
    assert!(refusal(&configuration(&cluster, "large", |host| host.memory = all)).contains("lower host.memory"));
}

#[test]
fn a_second_daemon_keeps_off_a_hosts_socket_also_once_that_has_been_removed() {
    let cluster = Cluster::start();
    let intruder = configuration(&cluster, "intruder", |host| {
        move_elsewhere(host);
        (host.name, host.nbd_socket) = ("intruder".into(), cluster.socket(0));
    });
    assert!(refusal(&intruder).contains("another daemon is using that socket"));
    UnixStream::connect(cluster.socket(0)).unwrap();
    std::fs::remove_file(cluster.socket(0)).unwrap();
    assert!(refusal(&intruder).contains("another daemon is using that socket"));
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
    wait_until("host 0 is forgotten", || {
        cluster.command(&["forget", "host-0", "--keep-certificate"]).start().finish().status.success()
    });
    wait_until_all_are_up(&cluster, &mut daemon(&moved).start());
}

#[test]
fn a_host_whose_clock_says_1970_starts_and_serves() {
    let cluster = Cluster::start();
    cluster.ok("disk create vm --size 1MiB");
    let same = configuration(&cluster, "same", |_| {});
    cluster.kill(Node::Host(0)).unwrap();
    // Not the `faketime` command, which fails if a killed process with its pid has left a semaphore behind.
    let library = "/usr/$LIB/faketime/libfaketimeMT.so.1";
    let in_1970 = |command: &mut Command| {
        command.env("LD_PRELOAD", library).env("FAKETIME", "@1970-01-01 00:00:01").env("TZ", "UTC");
        command.env("FAKETIME_DONT_FAKE_MONOTONIC", "1").env("FAKETIME_FORCE_MONOTONIC_FIX", "0").start()
    };
    assert_eq!(in_1970(Command::new("date").arg("+%Y")).succeeds(), "1970\n");
    let mut started = in_1970(&mut daemon(&same));
    wait_until_all_are_up(&cluster, &mut started);
    let mut client = cluster.start_guest(0, "vm");
    client.write(0, &[1; 1 << 20]);
    cluster.assert_holds(1, "vm", &[1; 1 << 20]);
}

/// The path of a copy of host 0's configuration, with another N.
fn with_replicas(cluster: &Cluster, replicas: usize, name: &str, change: impl FnOnce(&mut HostConfig)) -> String {
    let path = configuration(cluster, name, change);
    let config = Config { replicas, ..Config::load(path.as_ref()).unwrap() };
    cluster.file(&format!("{name}.toml"), config.to_toml().as_bytes())
}

#[test]
fn n_is_changed_only_once_every_host_has_been_started_with_the_new_one() {
    let cluster = Cluster::start();
    let old_host = with_replicas(&cluster, 2, "old", |_| {});
    let new_host = with_replicas(&cluster, 2, "new", |host| {
        move_elsewhere(host);
        host.name = "newcomer".into();
    });
    let others = [Node::Host(1), Node::Host(2)];
    let wait_for = |words| wait_until(words, || cluster.command(&["status"]).start().finish().stdout.contains(words));
    let has_no_members = || cluster.etcdctl().args(["get", "--prefix", "/blockpool/members/"]).succeeds().is_empty();

    cluster.kill(Node::Host(0)).unwrap();
    others.into_iter().for_each(|host| cluster.pause(host));
    wait_until("every lease has ended", has_no_members);
    assert!(refusal(&old_host).contains("replicas is 2 here but 1"));
    others.into_iter().for_each(|host| cluster.resume(host));
    wait_for("2 of 3 hosts up");

    others.into_iter().for_each(|host| cluster.kill(host).unwrap());
    wait_until("every lease has ended", has_no_members);
    assert!(refusal(&new_host).contains("replicas is 2 here but 1"));
    assert!(refusal(&old_host).contains("replicas is 2 here but 1"));

    let [second, third] = [1, 2].map(|host| {
        let config = Config::load(&cluster.dir().join(format!("config/host-{host}.toml"))).unwrap();
        cluster.file(&format!("changed-{host}.toml"), Config { replicas: 2, ..config }.to_toml().as_bytes())
    });
    assert!(refusal(&second).contains("host-2 has not"));
    let _last = daemon(&third).start();
    wait_for("1 of 3 hosts up, N=2");
    let _restarted = [old_host, second].map(|host| daemon(&host).start());
    wait_for("3 of 3 hosts up, N=2");
}

#[test]
fn a_host_that_does_not_share_its_cache_neither_gives_hits_nor_gets_them() {
    let cluster = Cluster::with(|spec| spec.hosts = 2);
    cluster.kill(Node::Host(0)).unwrap();
    let mut unshared = daemon(&configuration(&cluster, "unshared", |host| host.sharing = false)).start();
    wait_until("both hosts serve", || {
        assert!(unshared.is_running());
        UnixStream::connect(cluster.socket(0)).is_ok()
            && cluster.command(&["status"]).start().finish().stdout.contains("OK: 2 of 2 hosts up")
    });
    let read_bytes = || cluster.array_metrics().get("array_bytes_total", "op=\"read\"") as usize;
    for (seed, hosts) in [(1, [0, 1]), (2, [1, 0])] {
        let (name, image) = (format!("image-{seed}"), random_bytes(seed, 16 * MIB));
        cluster.import(&name, &image);
        for host in hosts {
            let before = read_bytes();
            assert_same(&name, &cluster.content(&cluster.uri(host, &name)), &image);
            assert!(read_bytes() - before >= image.len(), "host {host} had hits in {name}");
        }
    }
}

#[test]
fn a_daemon_whose_log_nobody_reads_goes_on_serving() {
    let cluster = Cluster::start();
    cluster.ok("disk create vm --size 1MiB");
    let same = configuration(&cluster, "same", |_| {});
    cluster.kill(Node::Host(0)).unwrap();
    let pipe = cluster.path("journal");
    tool("mkfifo").arg(&pipe).succeeds();
    let _unread = std::fs::File::options().read(true).write(true).open(&pipe).unwrap();
    let mut shell = Command::new("sh");
    shell.args(["-c", r#"exec "$0" --config "$1" host 2>"$2""#]).arg(program("blockpool")).args([&same, &pipe]);
    let mut started = shell.start();
    wait_until("host 0 listens", || UnixStream::connect(cluster.socket(0)).is_ok());
    wait_until_all_are_up(&cluster, &mut started);

    // Each refusal is a line, and together they are several times what a pipe holds.
    let port = Config::load(same.as_ref()).unwrap().host.unwrap().listen;
    for _ in 0..2000 {
        let mut stranger = TcpStream::connect(port).unwrap();
        stranger.set_read_timeout(Some(PATIENCE)).unwrap();
        stranger.write_all(b"GET / HTTP/1.0\r\n\r\n").unwrap();
        let hung_up = stranger.read_to_end(&mut Vec::new());
        assert!(!hung_up.is_err_and(|error| error.kind() == ErrorKind::WouldBlock), "the daemon hangs");
    }
    cluster.write(0, "vm", 0, &[1; MIB]);
    cluster.assert_holds(0, "vm", &[1; MIB]);
    started.signal(Signal::TERM);
    started.succeeds();
}

#[test]
fn a_daemon_that_fails_ends_although_nobody_reads_its_log() {
    let cluster = Cluster::start();
    let twin = configuration(&cluster, "twin", move_elsewhere);
    let (_unread, mut pipe) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&pipe, true).unwrap();
    while pipe.write(&[0; 4096]).is_ok() {}
    rustix::io::ioctl_fionbio(&pipe, false).unwrap();
    let mut started = daemon(&twin).stderr(pipe).spawn().unwrap();
    wait_until("the daemon has ended", || started.try_wait().unwrap().is_some());
    assert!(!started.wait().unwrap().success());
}
