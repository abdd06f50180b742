//! A stranger, or a host of another cluster, gets nothing. Each refusal is paired with the same request succeeding.

use crate::harness::{Cluster, MIB, Run, assert_same, random_bytes, tool};
use blockpool_block::{HostId, Incarnation};
use blockpool_cluster::links::{HostClient, Lane, dial};
use blockpool_cluster::tls::Credentials;
use blockpool_config::Config;
use blockpool_lab::cluster::Node;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

/// The folder of a new certificate from this cluster's authority.
fn ours(cluster: &Cluster, role: &str) -> PathBuf {
    enrol(cluster, &cluster.dir().join("tls/authority"), "ours", role)
}

/// From another cluster's. Its holder knows our public root, and so has no reason to hang up first.
fn theirs(cluster: &Cluster, role: &str) -> PathBuf {
    let authority = cluster.path(&format!("authority-of-their-{role}"));
    cluster.ok(&format!("ca create {authority}"));
    let (dir, genuine) = (enrol(cluster, Path::new(&authority), "theirs", role), ours(cluster, role));
    let roots = if role == "nbd-client" { "ca-cert.pem" } else { "ca.pem" };
    std::fs::write(dir.join(roots), [&genuine, &dir].map(|dir| std::fs::read(dir.join(roots)).unwrap()).concat())
        .unwrap();
    dir
}

fn enrol(cluster: &Cluster, authority: &Path, whose: &str, role: &str) -> PathBuf {
    let out = cluster.path(&format!("{whose}-{role}"));
    cluster.ok(&format!("ca enrol somebody --role {role} --ca {} --out {out}", authority.display()));
    out.into()
}

/// Our own NBD client's certificate, laid out as a host's.
fn misused_nbd_certificate(cluster: &Cluster) -> PathBuf {
    let dir = ours(cluster, "nbd-client");
    for (from, to) in [("ca-cert.pem", "ca.pem"), ("client-cert.pem", "cert.pem"), ("client-key.pem", "key.pem")] {
        std::fs::copy(dir.join(from), dir.join(to)).unwrap();
    }
    dir
}

#[tokio::test]
async fn a_host_answers_only_its_own_cluster_and_links_only_with_hosts() {
    let cluster = Cluster::start();
    let target = cluster.connect_etcd().await.hosts().await.unwrap().remove(0);
    let admitted = async |dir: PathBuf| {
        let credentials = Credentials::load(&dir).unwrap();
        let status = async { HostClient::connect(target.address, &credentials).await?.status().await };
        let from = Incarnation { host: HostId(900), run: 1 };
        let link = dial(credentials.client().unwrap(), target.address, from, target.id, Lane::Pool);
        (status.await.is_ok(), link.await.is_ok())
    };
    assert_eq!(admitted(theirs(&cluster, "host")).await, (false, false));
    assert_eq!(admitted(theirs(&cluster, "operator")).await, (false, false));
    assert_eq!(admitted(misused_nbd_certificate(&cluster)).await, (false, false));
    assert_eq!(admitted(ours(&cluster, "operator")).await, (true, false));
    assert_eq!(admitted(ours(&cluster, "host")).await, (true, true));

    let mut stranger = TcpStream::connect(target.address).unwrap();
    stranger.write_all(b"\0\0\0\x22{\"version\":1,\"purpose\":\"Operator\"}").unwrap();
    let mut answer = Vec::new();
    let _ = stranger.read_to_end(&mut answer);
    assert!(answer.len() <= 7, "more than a TLS alert: {answer:?}");
}

#[test]
fn etcd_answers_only_its_own_cluster() {
    let cluster = Cluster::start();
    let lists_disks = |dir: PathBuf| {
        let mut config = cluster.config();
        config.tls.dir = dir;
        let path = cluster.file("other.toml", config.to_toml().as_bytes());
        cluster.command(&["disk", "list", "--config", &path]).start().finish().status.success()
    };
    assert!(!lists_disks(theirs(&cluster, "host")));
    assert!(!lists_disks(misused_nbd_certificate(&cluster)));
    assert!(lists_disks(ours(&cluster, "operator")));

    let get = ["get", "--prefix", "/blockpool"];
    let mut stranger = tool("etcdctl");
    stranger.args(["--insecure-skip-tls-verify", "--command-timeout=2s", "--endpoints", &cluster.etcd()[0].endpoint]);
    assert_eq!(stranger.args(get).start().finish().stdout, "");
    assert!(cluster.etcdctl().args(get).succeeds().contains("host-0"));
}

#[test]
fn nbd_is_closed_to_other_users_and_beyond_loopback_needs_a_client_certificate() {
    let cluster = Cluster::start();
    let image = random_bytes(1, MIB);
    cluster.import("secret", &image);
    assert_eq!(std::fs::metadata(cluster.socket(0)).unwrap().permissions().mode() & 0o007, 0);

    let port = TcpListener::bind("0.0.0.0:0").unwrap().local_addr().unwrap().port();
    let path = cluster.dir().join("config/host-0.toml");
    let mut config = Config::load(&path).unwrap();
    config.host.as_mut().unwrap().nbd_listen = Some(([0, 0, 0, 0], port).into());
    std::fs::write(&path, config.to_toml()).unwrap();
    cluster.restart(Node::Host(0)).unwrap();

    let copy = cluster.path("copy.raw");
    let reads = |dir: Option<&Path>| {
        let mut convert = tool("qemu-img");
        let mut options = format!("driver=nbd,host=127.0.0.1,port={port},export=secret");
        convert.args(["convert", "--image-opts", "-Oraw"]);
        if let Some(dir) = dir {
            convert.arg("--object").arg(format!("tls-creds-x509,id=tls,endpoint=client,dir={}", dir.display()));
            options += ",tls-creds=tls";
        }
        convert.args([&options, &copy]).start().finish().status.success()
    };
    assert!(!reads(None));
    assert!(
        !tool("nbdinfo")
            .args(["--list", &format!("nbd://127.0.0.1:{port}")])
            .start()
            .finish()
            .stdout
            .contains("secret")
    );
    assert!(!reads(Some(&theirs(&cluster, "nbd-client"))));
    let dir = ours(&cluster, "nbd-client");
    assert!(reads(Some(&dir)));
    assert_same("what was read over TLS", &std::fs::read(&copy).unwrap(), &image);
    ["client-cert.pem", "client-key.pem"].iter().for_each(|file| std::fs::remove_file(dir.join(file)).unwrap());
    assert!(!reads(Some(&dir)));
}
