//! `disk export` and `disk check`. The sweep has what damage does to them.

use super::*;
use crate::harness::{LAYOUTS, MIB, assert_same, program, random_bytes};
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::{Node, OPERATORS_MOUNT};
use serde_json::{Value, json};
use std::os::unix::fs::{MetadataExt, symlink};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

#[test]
fn an_export_has_every_acknowledged_write_and_is_sparse() {
    for backend in [Backend::StandIn, Backend::Files] {
        let cluster =
            Cluster::with(|spec| (spec.backend, spec.settings) = (backend, vec!["redo.interval='1h'".into()]));
        let image = [random_bytes(1, MIB), vec![0; 40 * MIB], vec![9; 512]].concat();
        cluster.import("golden", &image);
        for layout in LAYOUTS {
            let (disk, mut content) = (&layout[2..], image.clone());
            cluster.ok(&format!("disk clone {disk} --from golden {layout}"));
            let mut guest = cluster.start_guest(1, disk);
            for (offset, bytes) in [(100, vec![0; 3 * BLOCK]), (20 * MIB, random_bytes(2, 5000))] {
                guest.write(offset, &bytes);
                content[offset..][..bytes.len()].copy_from_slice(&bytes);
            }
            let file = cluster.path(disk);
            assert_eq!(cluster.ok(&format!("disk export {disk} {file}")), "");
            assert_same(disk, &fs::read(&file).unwrap(), &content);
            assert!(fs::metadata(&file).unwrap().blocks() * 512 < 2 * MIB as u64);
            assert!(cluster.ok(&format!("disk check {disk}")).contains("sound"));
        }
    }
}

#[test]
fn a_folder_is_read_with_no_host_no_etcd_and_no_configuration_and_is_not_changed() {
    let (cluster, content) = (on_files(), random_bytes(1, MIB));
    cluster.ok("disk create open --size 1M --layered");
    cluster.ok("disk create closed --size 1M");
    write_and_drain(&cluster, "closed", &content);
    let _guest = log(&cluster, "open", &[(0, &content)]);
    cluster.kill_all_hosts().unwrap();
    cluster.ok(&format!("disk export closed {}", cluster.path("with-only-etcd")));
    cluster.kill(Node::Etcd(0)).unwrap();

    let listing = || tool("ls").args(["-lAR", "--full-time"]).arg(cluster.volumes_dir()).succeeds();
    let before = listing();
    let run = |words: &[&str]| {
        let mut command = Command::new(program("blockpool"));
        command
            .env("BLOCKPOOL_CONFIG", cluster.path("none"))
            .args(words)
            .arg("--from")
            .arg(cluster.volumes_dir())
            .succeeds()
    };
    for disk in ["open", "closed"] {
        assert_eq!(
            run(&["disk", "export", disk, &cluster.path(disk)]).contains("as after a power cut"),
            disk == "open"
        );
        assert_same(disk, &fs::read(cluster.path(disk)).unwrap(), &content);
    }
    run(&["disk", "check", "open", "closed"]);
    assert_eq!(listing(), before);
}

#[test]
fn an_export_overwrites_nothing_and_one_that_is_killed_leaves_nothing() {
    let Some(cluster) = on_mount() else { return };
    cluster.import("golden", &random_bytes(1, MIB));
    cluster.ok("disk clone vm --from golden");
    let (folder, file) = (cluster.path("out"), cluster.path("out/vm.raw"));
    assert!(cluster.fails(&format!("disk export vm {file}")).contains("can't write"));
    fs::create_dir(&folder).unwrap();
    assert!(cluster.fails(&format!("disk export golden {file}")).contains("is an image"));
    symlink(cluster.path("elsewhere"), &file).unwrap();
    for taken in [&file, &folder] {
        assert!(cluster.fails(&format!("disk export vm {taken}")).contains("exists already"));
    }
    fs::remove_file(&file).unwrap();

    cluster
        .break_mount(MountFault::Hang, Scope { mount: Some(OPERATORS_MOUNT.into()), ..Scope::volume("golden") })
        .unwrap();
    let [killed, mut overtaken] = [(); 2].map(|()| {
        let run = cluster.command(&["disk", "export", "vm", &file]).start();
        let open_files = || tool("ls").args(["-l", &format!("/proc/{}/fd", run.pid())]).start().finish().stdout;
        wait_until("its file is open", || open_files().contains(&folder));
        run
    });
    killed.signal(rustix::process::Signal::KILL);
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
    fs::write(&file, "mine").unwrap();
    cluster.heal_mounts(None).unwrap();
    assert!(overtaken.finish().stderr.contains("exists"));
    assert_eq!((fs::read(&file).unwrap(), fs::read_dir(&folder).unwrap().count()), (b"mine".into(), 1));

    // This mount, like NFS, has no files without a name.
    let on_mount = cluster.mount_point(None).join("vm.raw");
    cluster.ok(&format!("disk export vm {}", on_mount.display()));
    assert_same("the file", &cluster.volume("vm.raw"), &random_bytes(1, MIB));
    assert!(!tool("ls").arg("-A").arg(cluster.volumes_dir()).succeeds().contains("export"));
}

/// The guest writes a rising number to each of some far apart blocks in turn, and each write is written back at once.
#[test]
fn a_disk_that_is_being_written_is_exported_as_it_was_at_one_moment_or_not_at_all() {
    const PLACES: u64 = 4;
    const APART: usize = 40 * MIB;
    let cluster = on_files();
    fs::File::create(cluster.volumes_dir().join("adopted")).unwrap().set_len(PLACES * APART as u64).unwrap();
    cluster.ok("disk adopt adopted");
    cluster.ok("disk create layered --size 160M --layered");
    for disk in ["adopted", "layered"] {
        cluster.ok(&format!("disk write-through {disk} on"));
        let (mut guest, acknowledged, is_done) =
            (cluster.start_guest(0, disk), AtomicU64::new(0), AtomicBool::new(false));
        let export = || {
            let (earliest, file) = (acknowledged.load(SeqCst), cluster.path(&rand::random::<u64>().to_string()));
            let ended = cluster.command(&["disk", "export", disk, &file]).start().finish();
            let numbers = fs::read(file).ok().map(|content| {
                Vec::from_iter(content.chunks(APART).map(|it| u64::from_le_bytes(*it.first_chunk().unwrap())))
            });
            (earliest, numbers, ended)
        };
        let mut exports = std::thread::scope(|threads| {
            threads.spawn(|| {
                for number in (1u64..).take_while(|_| !is_done.load(SeqCst)) {
                    guest.write((number % PLACES) as usize * APART, &number.to_le_bytes().repeat(BLOCK / 8));
                    acknowledged.store(number, SeqCst);
                }
            });
            let exports = Vec::from_iter((0..5).map(|_| export()));
            is_done.store(true, SeqCst);
            exports
        });
        exports.push(export());
        assert!(exports[5].1.is_some(), "{:?}", exports[5]);
        for (earliest, numbers, ended) in exports {
            let Some(numbers) = numbers else {
                assert!(ended.stderr.contains("keeps changing"), "{ended:?}");
                continue;
            };
            let last = *numbers.iter().max().unwrap();
            assert!(last >= earliest && numbers.iter().all(|it| it + PLACES > last), "{numbers:?} after {earliest}");
        }
    }
}

#[test]
fn a_check_names_what_is_unreadable_and_also_damage_that_costs_nothing_yet() {
    let (cluster, content) = (on_files(), random_bytes(2, 16 * BLOCK));
    cluster.import("golden", &random_bytes(1, MIB));
    cluster.import("rotten", &random_bytes(1, MIB));
    cluster.ok("disk clone sound segment map --from golden");
    cluster.ok("disk clone written unwritten --from golden --plain");
    cluster.ok("disk clone image --from rotten");
    let disks = ["sound", "segment", "map", "written", "unwritten", "image"];
    disks.iter().for_each(|disk| write_and_drain(&cluster, disk, &content));
    // So many batches take a checkpoint, which writes the map.
    let _guest = log(&cluster, "map", &[(0, &content[..BLOCK]); 33]);
    let (segment, offset) = place_of(cluster.folder("segment"), &content[3 * BLOCK..]);
    flip(segment, offset);
    flip(cluster.files_of("map", ".map2").pop().unwrap(), 10);
    for (file, block) in [("written", 4), ("unwritten", 100), ("rotten", 5), ("rotten", 50)] {
        flip(cluster.volumes_dir().join(file), block * BLOCK);
    }

    let ended = cluster.command(&[&["disk", "check", "--json", "unknown"], &disks[..]].concat()).start().finish();
    assert!(ended.status.code() == Some(1) && ended.stderr.contains("6 of 7"), "{ended:?}");
    let rows: Vec<Value> = serde_json::from_str(&ended.stdout).unwrap();
    assert!(rows[0]["error"].as_str().unwrap().contains("no disk named"));
    for (row, block) in rows[1..].iter().zip([None, Some(3), None, Some(4), None, Some(50)]) {
        assert_eq!(row["unreadable"], json!(Vec::from_iter(block.map(|it| [it * BLOCK, (it + 1) * BLOCK]))), "{row}");
        assert_eq!(row["sound"], row["name"] == "sound", "{row}");
        assert_eq!(row["damaged_files"].as_array().unwrap().len(), usize::from(row["name"] != "sound"), "{row}");
    }
}
