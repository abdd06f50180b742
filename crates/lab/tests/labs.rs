//! Starting, cutting and ending labs, which every other test relies on.

use blockpool_lab::abilities::Ability;
use blockpool_lab::cluster::{Lab, LabSpec, Node};
use std::process::{Command, Stdio};

fn small() -> LabSpec {
    LabSpec { hosts: 2, memory_bytes: 32 << 20, ..LabSpec::default() }
}

fn is_down(lab: &Lab) -> bool {
    !lab.nodes().into_iter().any(|node| lab.is_running(node))
}

#[test]
fn labs_start_side_by_side_in_folders_of_any_name() {
    let root = tempfile::tempdir().unwrap();
    std::thread::scope(|scope| {
        for name in ["short", "with a space & more", &"long".repeat(40)] {
            let dir = root.path().join(name);
            scope.spawn(move || {
                let lab = Lab::up(&dir, &small()).unwrap();
                lab.run(&["disk", "create", "vm", "--size", "1MiB"]).unwrap();
                let host = lab.host(1);
                let uri = host.nbd.replace("{disk}", "vm");
                assert!(Command::new("nbdinfo").arg(uri).stdout(Stdio::null()).status().unwrap().success());
                drop(lab);
                assert!(!host.socket.exists());
            });
        }
    });
}

#[test]
fn a_failed_start_says_why_and_leaves_nothing_running() {
    let dir = tempfile::tempdir().unwrap();
    let error = Lab::up(dir.path(), &LabSpec { settings: vec!["host.colour=1".into()], ..small() }).err().unwrap();
    assert!(error.to_string().contains("colour"), "{error}");
    assert!(is_down(&Lab::open(dir.path()).unwrap()));
}

#[test]
fn a_folder_is_used_again_only_once_its_lab_is_down() {
    let dir = tempfile::tempdir().unwrap();
    let array_only = LabSpec { hosts: 0, ..small() };
    let first = Lab::up(dir.path(), &array_only).unwrap();
    assert!(Lab::up(dir.path(), &array_only).is_err());
    assert!(first.is_running(Node::Array));
    drop(first);
    Lab::up(dir.path(), &array_only).unwrap();
}

#[test]
fn files_that_are_not_a_labs_are_never_deleted() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::create_dir(dir.path().join("volumes")).unwrap();
    assert!(Lab::up(dir.path(), &small()).is_err());
    assert!(dir.path().join("volumes").exists());
}

#[test]
fn a_cut_loses_packets_one_way_until_it_is_healed() {
    if !Ability::Namespaces.is_here_or_skip() {
        return;
    }
    let dir = tempfile::tempdir().unwrap();
    let lab = Lab::up(dir.path(), &LabSpec { namespaces: true, ..small() }).unwrap();
    let bind = |index| {
        let namespace = std::fs::File::open(format!("/proc/{}/ns/net", lab.pid(Node::Host(index)))).unwrap();
        let address = (lab.host(index).address.ip(), 9);
        let inside = std::thread::spawn(move || {
            // SAFETY: `setns` takes no pointers.
            assert_eq!(unsafe { libc::setns(std::os::fd::AsRawFd::as_raw_fd(&namespace), libc::CLONE_NEWNET) }, 0);
            std::net::UdpSocket::bind(address).unwrap()
        });
        inside.join().unwrap()
    };
    let (left, right) = (bind(0), bind(1));
    let pass = |from: &std::net::UdpSocket, to: &std::net::UdpSocket, byte: u8| {
        from.send_to(&[byte], to.local_addr().unwrap()).unwrap();
        to.set_read_timeout(Some(std::time::Duration::from_secs(3))).unwrap();
        let mut received = [0];
        to.recv(&mut received).is_ok() && received == [byte]
    };
    lab.cut_one_way(&[Node::Host(0)], &[Node::Host(1)]).unwrap();
    assert!(!pass(&left, &right, 1) && pass(&right, &left, 2));
    lab.heal().unwrap();
    assert!(pass(&left, &right, 3));
}
