//! Bad input gets a clear error, and disturbs nothing else.

use crate::harness::nbd::{self, Client};
use crate::harness::{Cluster, MIB, Run, Workload, assert_same, libnbd, program, random_bytes, tool};
use std::process::Command;

/// Runs `abuse` while a bystander uses host 0, and checks that the bystander, the disk `vm` and the image `golden`
/// are none the worse.
fn beside_a_bystander(abuse: impl FnOnce(&Cluster)) {
    let cluster = Cluster::start();
    let image = random_bytes(1, 4 * MIB);
    cluster.import("golden", &image);
    cluster.ok("disk clone vm --from golden");
    cluster.ok("disk clone bystander --from golden");
    let bystander = Workload::start(cluster.start_guest(0, "bystander"), image.clone(), 2);
    bystander.goes_on();
    abuse(&cluster);
    bystander.goes_on();
    cluster.assert_holds(1, "bystander", &bystander.stop());
    cluster.assert_holds(0, "vm", &image);
    assert_same("the image", &cluster.content(&cluster.uri(0, "golden")), &image);
    assert_same("the image's volume", &cluster.content(&cluster.array_uri("golden")), &image);
}

#[test]
fn an_unknown_export_is_refused() {
    beside_a_bystander(|cluster| {
        let refusal = tool("qemu-img").args(["info", &cluster.uri(0, "absent")]).start().finish();
        assert!(!refusal.status.success() && refusal.stderr.contains("absent"), "{refusal:?}");

        let mut client = Client::negotiating(&cluster.socket(0));
        for name in [&b"absent"[..], b"", b"../vm", b"vm\0", b"vm@", b"vm@0123456789abcdef", b"\xff\xfe", &[b'a'; 4000]]
        {
            assert!(client.go(name).unwrap() >= 1 << 31, "{name:?} should be refused");
        }
        assert_eq!(client.go(b"vm").unwrap(), nbd::REPLY_ACK);
    });
}

#[test]
fn a_request_past_the_end_or_a_write_to_an_image_fails_and_the_connection_goes_on() {
    let script = r#"
for structured in (True, False):
    disk, image = connect(0, structured), connect(1, structured)
    end = disk.get_size()
    for at in (end - 511, end, 2**63, 2**64 - 1):
        assert error(lambda: disk.pread(512, at)) == "EINVAL"
        assert error(lambda: image.pread(512, at)) == "EINVAL"
        assert error(lambda: disk.pwrite(b"x" * 512, at)) in ("EINVAL", "ENOSPC")
        assert error(lambda: disk.zero(512, at)) in ("EINVAL", "ENOSPC")
        assert error(lambda: disk.trim(512, at)) in ("EINVAL", "ENOSPC")
    assert error(lambda: image.pwrite(b"x" * 512, 0)) == "EPERM"
    assert error(lambda: image.zero(512, 0)) == "EPERM"
    assert error(lambda: image.trim(512, 0)) == "EPERM"
    assert disk.pread(512, end - 512) == image.pread(512, end - 512)
"#;
    beside_a_bystander(|cluster| {
        libnbd(&[&cluster.attach_on(0, "vm").uri, &cluster.uri(0, "golden")], script);
    });
}

#[test]
fn a_malformed_handshake_is_refused() {
    beside_a_bystander(|cluster| {
        let socket = cluster.socket(0);
        let mut client = Client::greeted(&socket);
        client.send(b"GET / HTTP/1.1\r\nHost: x\r\n\r\n").unwrap();
        assert!(client.is_hung_up_on());

        for bytes in [vec![0; 16], nbd::option_header(nbd::OPTION_GO, u32::MAX)] {
            let mut client = Client::negotiating(&socket);
            client.send(&bytes).unwrap();
            assert!(client.is_hung_up_on(), "after {bytes:?}");
        }

        let mut client = Client::negotiating(&socket);
        let name_longer_than_the_option = [0xff, 0xff, 0xff, 0xff, b'v', b'm', 0, 0];
        for (option, data) in
            [(9999, &b"abc"[..]), (nbd::OPTION_GO, b""), (nbd::OPTION_GO, &name_longer_than_the_option)]
        {
            assert!(client.option(option, data).unwrap() >= 1 << 31, "option {option} with {data:?}");
        }
        assert_eq!(client.go(b"vm").unwrap(), nbd::REPLY_ACK);
    });
}

#[test]
fn a_malformed_or_oversized_request_is_refused() {
    beside_a_bystander(|cluster| {
        cluster.ok("disk create large --size 8GiB");
        let mut client = cluster.start_guest(0, "large");
        let oversized_write = [nbd::request(nbd::WRITE, 0, 65 << 20), vec![1; 65 << 20]].concat();
        for bad in [nbd::request(999, 0, 512), nbd::request(nbd::READ, 0, u32::MAX), oversized_write] {
            client.send(&bad).unwrap();
            assert_ne!(client.reply().unwrap(), 0, "{:?} should fail", &bad[..28]);
        }
        assert_eq!(client.read(0, 8), [0; 8]);
        client.send(&[0x5a; 28]).unwrap();
        assert!(client.is_hung_up_on());

        let vm = cluster.attach_multi_conn(0, "vm").export;
        let mut endless = cluster.connect(0, &vm);
        endless.send(&nbd::request(nbd::WRITE, 0, u32::MAX)).unwrap();

        // Half a write must not be applied, and a client that stops in the middle of one must hold up nobody.
        let half = [nbd::request(nbd::WRITE, 0, 8192), vec![1; 4096]].concat();
        cluster.connect(0, &vm).send(&half).unwrap();
        let mut stalled = cluster.connect(0, &vm);
        stalled.send(&half).unwrap();
        cluster.write(0, "large", 0, b"still served");
    });
}

#[test]
fn a_client_that_never_takes_its_replies_holds_up_nobody() {
    let mut deaf = None;
    beside_a_bystander(|cluster| {
        let client = deaf.insert(cluster.connect(0, "golden"));
        client.send(&nbd::request(nbd::READ, 0, 4 << 20).repeat(1000)).unwrap();
    });
}

#[test]
fn noise_on_any_port_is_ignored() {
    beside_a_bystander(|cluster| {
        let metrics = cluster.hosts()[0].metrics.split('/').nth(2).unwrap().to_owned();
        let vm = cluster.attach_on(0, "vm").export;
        for seed in 0..100 {
            let noise = random_bytes(seed, 1 + seed as usize * 97);
            let _ = Client::negotiating(&cluster.socket(0)).send(&noise);
            let _ = cluster.connect(0, &vm).send(&noise);
            let _ = std::io::Write::write_all(&mut std::net::TcpStream::connect(&metrics).unwrap(), &noise);
        }
        assert!(!cluster.metrics(0).0.is_empty());
    });
}

#[test]
fn a_name_that_exists_or_tries_to_leave_its_folder_is_refused() {
    beside_a_bystander(|cluster| {
        let file = cluster.file("other.raw", &[9; 4096]);
        let too_long = "a".repeat(300);
        let before = cluster.ok("disk list --json").matches("\"name\"").count();
        for name in ["vm", "golden", "../escape", "/tmp/escape", "a/b", "..", ".", "", "a\nb", &too_long] {
            for command in [
                format!("disk create {name} --size 1MiB"),
                format!("disk clone {name} --from golden"),
                format!("image import {name} {file}"),
            ] {
                let complaint = cluster.fails(&command);
                assert!(complaint.contains("name") || complaint.contains("exists"), "{command}: {complaint}");
            }
        }
        assert!(cluster.fails("disk clone new --from absent").contains("absent"));
        assert!(cluster.fails("disk clone new --from vm").contains("image"));
        assert!(cluster.fails("image import new /absent.raw").contains("/absent.raw"));
        assert!(cluster.fails("drain absent").contains("absent"));
        assert!(cluster.fails("fence absent --powered-off").contains("absent"));
        cluster.fails("disk create new --size 0");
        cluster.fails("disk create new --size lots");
        cluster.fails("disk reopen vm");
        assert_eq!(cluster.ok("disk list --json").matches("\"name\"").count(), before);
        cluster.ok("disk create new --size 1MiB");
    });
}

#[test]
fn a_bad_configuration_is_named_with_what_is_wrong() {
    let cluster = Cluster::start();
    let good = std::fs::read_to_string(cluster.config_path()).unwrap();
    let path = cluster.config_path().with_file_name("bad.toml");
    let blockpool = |command: &str| Command::new(program("blockpool")).arg("--config").arg(&path).arg(command).fails();

    assert!(blockpool("status").contains("bad.toml"));
    assert!(good.contains("replicas = 1"));
    for (text, word) in [
        ("this is not TOML".to_owned(), "line 1"),
        (String::new(), "etcd"),
        (format!("replcias = 2\n{good}"), "replcias"),
        (good.replace("replicas = 1", "replicas = -1"), "line"),
        (good.replace("replicas = 1", "replicas = 0"), "replicas"),
        (good.replace("replicas = 1", "replicas = 64"), "replicas"),
        (format!("{good}\n[host]\nname = 7"), "line"),
    ] {
        std::fs::write(&path, text).unwrap();
        for command in ["status", "host"] {
            let complaint = blockpool(command);
            assert!(complaint.contains(word), "{complaint:?} should mention {word:?}");
        }
    }
}

#[test]
fn n_must_be_less_than_the_number_of_hosts() {
    let dir = tempfile::tempdir().unwrap();
    for replicas in ["2", "3"] {
        let mut up = Command::new(program("blockpool-lab"));
        up.arg("up").arg(dir.path().join("lab")).args(["--hosts", "2", "--memory", "64MiB", "--replicas", replicas]);
        assert!(up.fails().contains("hosts"));
        assert!(!dir.path().join("lab/lab.json").exists());
    }
}
