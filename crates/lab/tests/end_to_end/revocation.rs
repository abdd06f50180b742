//! A revoked certificate gets nothing more from hosts. `guide::` has the tests for etcd's ports.

use crate::harness::{Cluster, MIB, Run, libnbd, program, random_bytes, wait_until};
use blockpool_block::{HostId, Incarnation};
use blockpool_cluster::etcd::Etcd;
use blockpool_cluster::links::{HostClient, Lane, dial};
use blockpool_cluster::tls::Credentials;
use blockpool_config::Config;
use blockpool_lab::cluster::Node;
use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;

fn enrol(cluster: &Cluster, name: &str, role: &str) -> PathBuf {
    let (ca, out) = (cluster.dir().join("tls/authority"), cluster.dir().join("tls").join(name));
    cluster.ok(&format!("ca enrol {name} --role {role} --ca {} --out {}", ca.display(), out.display()));
    out
}

fn config_path(cluster: &Cluster, host: usize) -> PathBuf {
    cluster.dir().join(format!("config/host-{host}.toml"))
}

fn config(cluster: &Cluster, host: usize) -> Config {
    Config::load(&config_path(cluster, host)).unwrap()
}

fn restart_with(cluster: &Cluster, host: usize, change: impl FnOnce(&mut Config)) {
    let mut config = config(cluster, host);
    change(&mut config);
    std::fs::write(config_path(cluster, host), config.to_toml()).unwrap();
    cluster.restart(Node::Host(host)).unwrap();
}

fn port(cluster: &Cluster, host: usize) -> SocketAddr {
    config(cluster, host).host().unwrap().advertised()
}

async fn is_answered(cluster: &Cluster, host: usize, credentials: &Credentials) -> bool {
    async { HostClient::connect(port(cluster, host), credentials).await?.status().await }.await.is_ok()
}

#[tokio::test]
async fn a_forgotten_hosts_certificate_is_refused_at_once_and_after_a_recovery_and_its_name_can_be_enrolled_again() {
    let cluster = Cluster::start();
    cluster.ok("disk create vm --size 1MiB");
    let old = config(&cluster, 2).credentials().unwrap();
    let open = HostClient::connect(port(&cluster, 0), &old).await.unwrap();
    let (from, to) = (Incarnation { host: HostId(900), run: 1 }, open.status().await.unwrap().id);
    let links = async || dial(old.client().unwrap(), port(&cluster, 0), from, to, Lane::Pool).await.is_ok();
    cluster.ok("evacuate host-2");
    assert!(links().await);

    cluster.ok("forget host-2");
    assert!(open.status().await.is_err());
    assert!(!links().await && !is_answered(&cluster, 1, &old).await);
    let delete = format!("disk delete vm --config {}", config_path(&cluster, 2).display());
    assert!(cluster.fails(&delete).contains("revoked"));

    [0, 1].into_iter().for_each(|host| _ = cluster.terminate(Node::Host(host)).unwrap());
    cluster.lose_etcd();
    cluster.ok("recover");
    [0, 1].into_iter().for_each(|host| cluster.restart(Node::Host(host)).unwrap());
    assert!(!is_answered(&cluster, 0, &old).await && cluster.fails(&delete).contains("revoked"));

    enrol(&cluster, "host-2", "host");
    cluster.restart(Node::Host(2)).unwrap();
    cluster.write(2, "vm", 0, &[7; MIB]);
    cluster.assert_holds(0, "vm", &[7; MIB]);
    assert!(!is_answered(&cluster, 2, &old).await);
}

#[test]
fn a_forgotten_host_that_was_only_paused_leaves_and_loses_nothing() {
    let (cluster, content) = (Cluster::start(), random_bytes(1, MIB));
    cluster.ok("disk create vm --size 1MiB");
    cluster.write(2, "vm", 0, &content);
    cluster.pause(Node::Host(2));
    wait_until("the host is forgotten", || cluster.run(&["forget", "host-2"]).is_ok());
    cluster.resume(Node::Host(2));
    cluster.wait_for_exit(Node::Host(2)).unwrap();
    assert!(cluster.last_words(Node::Host(2)).contains("revoked"));
    let again = cluster.command(&["host", "--config"]).arg(config_path(&cluster, 2)).start().finish();
    assert!(!again.status.success() && again.stderr.contains("revoked"), "{again:?}");
    cluster.assert_holds(0, "vm", &content);
    wait_until("it is not missed", || cluster.run(&["status"]).is_ok_and(|said| said.contains("2 of 2 hosts up")));
}

#[tokio::test]
async fn a_lost_certificate_is_revoked_by_its_copy_and_none_that_is_in_use() {
    let cluster = Cluster::start();
    let [lost, kept] = ["laptop", "desk"].map(|name| Credentials::load(&enrol(&cluster, name, "operator")).unwrap());
    let tls = cluster.dir().join("tls").display().to_string();
    let revoke = format!("ca revoke --certificate {tls}/authority/issued/laptop.{}.pem", lost.serial().unwrap());
    assert!(is_answered(&cluster, 0, &lost).await);
    cluster.ok(&revoke);
    cluster.ok(&revoke);
    assert!(!is_answered(&cluster, 0, &lost).await && is_answered(&cluster, 0, &kept).await);
    // A command checks the hosts that it calls against the list too.
    let etcd = Etcd::connect(&config(&cluster, 0).etcd.urls().unwrap(), &kept).await.unwrap();
    blockpool_admin::Operator::with_etcd(&config(&cluster, 0), etcd, kept.clone()).await.unwrap();
    assert!(kept.gate.revoked().contains(&lost.serial().unwrap()));

    for (whose, words) in [
        ("host-1".to_owned(), "blockpool forget host-1"),
        ("nobody".to_owned(), "no certificate is recorded"),
        (format!("--certificate {tls}/host-1/cert.pem"), "blockpool forget host-1"),
        (format!("--certificate {tls}/operator/cert.pem"), "this command uses"),
        (format!("--certificate {tls}/desk/key.pem"), "is no certificate"),
    ] {
        assert!(cluster.fails(&format!("ca revoke {whose}")).contains(words), "{whose}");
    }

    // Nothing keeps a site from giving two hosts one certificate.
    restart_with(&cluster, 2, |copied| copied.tls = config(&cluster, 1).tls);
    cluster.ok("evacuate host-2");
    assert!(cluster.ok("forget host-2").contains("host-1 uses it too"));
    assert!(is_answered(&cluster, 0, &config(&cluster, 1).credentials().unwrap()).await);
}

#[test]
fn an_nbd_client_loses_its_connection_and_gets_no_other() {
    let cluster = Cluster::start();
    cluster.import("gold", &[7; MIB]);
    let port = TcpListener::bind("0.0.0.0:0").unwrap().local_addr().unwrap().port();
    restart_with(&cluster, 0, |config| config.host.as_mut().unwrap().nbd_listen = Some(([0, 0, 0, 0], port).into()));
    let [lost, kept] = ["lost", "kept"].map(|name| enrol(&cluster, name, "nbd-client"));
    let (blockpool, config, certificate) = (program("blockpool"), cluster.config_path(), lost.join("client-cert.pem"));
    let script = format!(
        r#"
import subprocess
def connect(folder):
    client = nbd.NBD()
    client.set_tls(nbd.TLS_REQUIRE)
    client.set_tls_certificates(folder)
    client.set_export_name("gold")
    client.connect_tcp("127.0.0.1", "{port}")
    return client
def reads(client):
    try:
        return client().pread(512, 0) == bytes([7] * 512)
    except nbd.Error:
        return False
lost, kept = connect({lost:?}), connect({kept:?})
clients = [lambda: lost, lambda: connect({lost:?}), lambda: kept, lambda: connect({kept:?})]
print(*map(reads, clients))
subprocess.check_output([{blockpool:?}, "--config", {config:?}, "ca", "revoke", "--certificate", {certificate:?}])
print(*map(reads, clients))
"#
    );
    assert_eq!(libnbd(&[], &script), "True True True True\nFalse False True True\n");
}
