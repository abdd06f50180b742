//! Images' indexes (R13): the commands that write them, and what hosts gain from them.

use crate::harness::{Cluster, MIB, Run, assert_same, nbd, random_bytes, tool, wait_until};
use crate::in_and_out::{array_bytes, on_array};
use blockpool_admin::{Companions, Content, Indexing, Operator};
use blockpool_block::{Volume, VolumeId};
use blockpool_lab::cluster::{ArraySpec, Backend};
use blockpool_pool::boot_trace::{self, Boot, Step};
use rustix::process::Signal;
use serde_json::Value;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

const BLOCK: usize = 4096;

fn on_files() -> Cluster {
    Cluster::with(|spec| spec.backend = Backend::Files)
}

pub fn row(cluster: &Cluster, image: &str) -> Value {
    let rows: Vec<Value> = serde_json::from_str(&cluster.ok("image list --json")).unwrap();
    rows.into_iter().find(|row| row["name"] == image).expect("the image should be listed")
}

/// As the lab does. No command does this on files.
async fn adopt_without_index(cluster: &Cluster, name: &str) {
    let operator = Operator::connect(&cluster.config()).await.unwrap();
    operator.adopt_image(name, Content::AsItIs, Indexing::Skip, Companions::Respect).await.unwrap();
}

fn index_files(cluster: &Cluster) -> Vec<PathBuf> {
    let paths = fs::read_dir(cluster.volumes_dir()).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.to_string_lossy().contains("/_blockpool-index-")).collect()
}

fn overwrite(path: &Path, offset: usize, bytes: &[u8]) {
    let file = File::options().write(true).open(path).unwrap();
    file.write_all_at(bytes, offset as u64).unwrap();
    file.sync_all().unwrap();
}

fn overwrite_volume(cluster: &Cluster, name: &str, offset: usize, bytes: &[u8]) {
    if cluster.spec().backend == Backend::Files {
        return overwrite(&cluster.volumes_dir().join(name), offset, bytes);
    }
    let write = format!("write -s {} {offset} {}", cluster.file("change", bytes), bytes.len());
    tool("qemu-io").args(["-f", "raw", "-c", &write, &cluster.array_uri(name)]).succeeds();
}

#[test]
fn adopting_an_image_reads_its_content_once_and_none_of_its_holes() {
    let (cluster, content) = (Cluster::start(), random_bytes(1, MIB));
    on_array(&cluster, async |array| {
        let volume = Volume::new("golden", VolumeId(1), 100 << 30);
        array.create(&volume).await?;
        array.store(&volume, 0, content.clone().into()).await?;
        array.store(&volume, 70 << 30, content.clone().into()).await?;
        array.release("golden", volume.id).await
    });
    let written = array_bytes(&cluster, "write");
    cluster.ok("image adopt golden");
    // Besides the content: its first block, to see that it is raw, the two slots of its boot trace, its index's header,
    // its last block, to see that no label hides behind zeros, and the two places of a label. The index's nine blocks are
    // read back.
    assert_eq!(array_bytes(&cluster, "read"), 2 * MIB + (5 + 9) * BLOCK + 2000);
    assert_eq!(row(&cluster, "golden")["indexed"], true);
    // The header, and for each stretch two pieces and two blocks above them. The name is remembered with a fingerprint.
    assert_eq!(array_bytes(&cluster, "write") - written, 9 * BLOCK + 32 + "golden".len());
    assert_same("the image", &cluster.connect(0, "golden").read(70 << 30, MIB), &content);
}

#[test]
fn a_huge_sparse_file_is_imported_or_adopted_at_once_and_its_index_goes_with_the_image() {
    let (cluster, content) = (on_files(), random_bytes(1, MIB + 5));
    let (source, size) = (cluster.volumes_dir().join("adopted"), (1 << 40) + content.len());
    File::create(&source).unwrap();
    overwrite(&source, 1 << 40, &content);
    cluster.ok(&format!("image import imported {}", source.display()));
    cluster.ok("image adopt adopted");
    assert_eq!(index_files(&cluster).len(), 2);
    for index in index_files(&cluster).iter().map(|path| path.metadata().unwrap()) {
        assert!(index.len() as usize <= size * 8 / 1000 && index.blocks() * 512 < MIB as u64);
    }
    for image in ["imported", "adopted"] {
        assert_same(image, &cluster.connect(0, image).read(1 << 40, content.len()), &content);
    }
    cluster.ok("image delete imported");
    cluster.ok("image release adopted");
    assert_eq!(index_files(&cluster), [] as [PathBuf; 0]);
    assert_eq!(
        fs::read_dir(cluster.volumes_dir().join(".blockpool/volumes")).unwrap().count(),
        2,
        "those that remember the two names"
    );
}

#[test]
fn an_index_is_made_later_and_repaired_but_never_made_to_fit_a_changed_image() {
    let (cluster, content) = (on_files(), random_bytes(1, 4 * MIB));
    let image = cluster.volumes_dir().join("golden");
    fs::write(&image, &content).unwrap();
    assert!(cluster.fails("image adopt golden --no-index").contains("needs an index"));
    tokio::runtime::Runtime::new().unwrap().block_on(adopt_without_index(&cluster, "golden"));
    assert!(cluster.fails("disk clone vm --from golden").contains("blockpool image index golden"));
    assert!(row(&cluster, "golden")["indexed"] == false && index_files(&cluster).is_empty());

    cluster.ok("image index golden");
    assert_eq!(row(&cluster, "golden")["indexed"], true);
    cluster.ok("disk clone vm --from golden");
    let mut client = cluster.start_guest(0, "vm");
    client.write(BLOCK, &content[BLOCK..2 * BLOCK]);
    assert_same("the clone", &client.read(0, content.len()), &content);

    let index = &index_files(&cluster)[0];
    let whole = fs::read(index).unwrap();
    let replace = || fs::rename(cluster.file("stranger", &whole[BLOCK..]), index).unwrap();
    let harms: [&dyn Fn(); 4] = [
        &|| overwrite(index, BLOCK, b"damage"),
        &|| fs::write(index, b"short").unwrap(),
        &|| fs::remove_file(index).unwrap(),
        &replace,
    ];
    for harm in harms {
        harm();
        cluster.ok("image index golden");
        assert_same("the repaired index", &fs::read(index).unwrap(), &whole);
    }

    overwrite(&image, MIB, b"change");
    assert!(cluster.fails("image index golden").contains("has changed"));
    assert_same("the index", &fs::read(index).unwrap(), &whole);
}

#[test]
fn a_reader_from_before_the_index_reads_no_changed_block_and_nor_does_a_clone() {
    // On files, an image has no reader before it has its index.
    let (cluster, content) = (Cluster::start(), random_bytes(1, 64 * MIB));
    on_array(&cluster, async |array| {
        let volume = Volume::new("golden", VolumeId(1), content.len() as u64);
        array.create(&volume).await?;
        for (offset, bytes) in (0..).step_by(MIB).zip(content.chunks(MIB)) {
            array.store(&volume, offset, bytes.to_vec().into()).await?;
        }
        array.release("golden", volume.id).await
    });
    cluster.ok("image adopt golden --no-index");
    cluster.ok("disk clone vm --from golden");
    let mut clients = [cluster.connect(0, "golden"), cluster.start_guest(1, "vm")];
    clients[1].write(0, &[1; BLOCK]);
    cluster.ok("image index golden");
    overwrite_volume(&cluster, "golden", 32 * MIB, &vec![0x66; 8 * MIB]);
    for offset in (32..40).map(|mib| mib * MIB) {
        assert_read_fails(&mut clients[0], offset);
        assert_read_fails(&mut clients[1], offset);
    }
}

pub fn total(cluster: &Cluster, metric: &str) -> usize {
    (0..3).map(|host| cluster.metrics(host).sum(metric) as usize).sum()
}

/// Has the hosts read the index of a 4 MiB image along a boot trace, which has each page's last block.
fn load_pieces(cluster: &Cluster, image: &str) {
    let is_trace = |path: &PathBuf| path.to_string_lossy().contains("/_blockpool-trace-");
    let trace = fs::read_dir(cluster.volumes_dir()).unwrap().map(|entry| entry.unwrap().path()).find(is_trace).unwrap();
    let volume = VolumeId(u64::from_str_radix(trace.to_string_lossy().rsplit('-').next().unwrap(), 16).unwrap());
    let steps = (1..=8).flat_map(|page| Step::of(page * 128 - 1..page * 128)).collect();
    let bytes = boot_trace::encode(volume, 0, &[Boot { reader: 0, steps, is_complete: true }]);
    overwrite_volume(cluster, &trace.file_name().unwrap().to_string_lossy(), 0, &bytes);
    cluster.ok(&format!("image warm {image}"));
}

#[test]
fn a_damaged_or_foreign_index_changes_no_read() {
    let cluster = on_files();
    cluster.import("other", &random_bytes(9, 4 * MIB));
    let foreign = fs::read(&index_files(&cluster)[0]).unwrap();
    cluster.ok("image delete other");
    let harms: [&dyn Fn(&Path); 3] = [
        &|index| overwrite(index, 2 * BLOCK, &[0; 3 * BLOCK]),
        &|index| overwrite(index, 0, &foreign[..BLOCK]),
        &|index| overwrite(index, BLOCK, &foreign[BLOCK..]),
    ];
    for (seed, harm) in (0..).zip(harms) {
        let content = random_bytes(seed, 4 * MIB - 5);
        let before = total(&cluster, "blockpool_index_blocks_unusable_total");
        cluster.import_anew("golden", &content);
        harm(&index_files(&cluster)[0]);
        load_pieces(&cluster, "golden");
        assert_same("the image", &cluster.connect(0, "golden").read(0, content.len()), &content);
        wait_until("the damage is counted", || total(&cluster, "blockpool_index_blocks_unusable_total") > before);
        cluster.ok("image delete golden");
    }
    assert_eq!(total(&cluster, "blockpool_image_blocks_mismatched_total"), 0);
    cluster.ok("status");
}

#[test]
fn reads_wait_for_an_index_that_is_wholly_lost_until_a_host_can_write_it_again() {
    let cluster = on_files();
    let harms: [&dyn Fn(&Path); 3] = [
        &|index| overwrite(index, 0, &random_bytes(9, 9 * BLOCK)),
        &|index| fs::write(index, b"").unwrap(),
        &|index| fs::remove_file(index).unwrap(),
    ];
    for (seed, harm) in (0..).zip(harms) {
        let content = random_bytes(seed, 4 * MIB);
        cluster.import_anew("golden", &content);
        overwrite_volume(&cluster, "golden", MIB, b"change");
        harm(&index_files(&cluster)[0]);
        let status = || cluster.command(&["status"]).start().finish().stdout;
        let mut client = cluster.connect(0, "golden");
        std::thread::scope(|scope| {
            let read = scope.spawn(|| client.read(0, content.len()));
            wait_until("status says why", || status().contains("golden: reads of the image wait for its index"));
            assert!(!read.is_finished());
            overwrite_volume(&cluster, "golden", MIB, &content[MIB..][..BLOCK]);
            assert_same("the image", &read.join().unwrap(), &content);
        });
        wait_until("nothing waits", || !status().contains("wait for its index"));
        drop(client);
        cluster.ok("image delete golden");
    }
    assert_eq!(total(&cluster, "blockpool_image_blocks_mismatched_total"), 0);
    cluster.ok("status");
}

#[test]
fn no_plain_clone_is_copied_from_a_changed_image() {
    let (cluster, content) = (Cluster::start(), random_bytes(1, 4 * MIB));
    cluster.import("golden", &content);
    overwrite_volume(&cluster, "golden", MIB, b"change");
    assert!(cluster.fails("disk clone vm-0 vm-1 --from golden --plain").contains("has changed"));
    assert!(!cluster.ok("disk list").contains("vm-"));

    overwrite_volume(&cluster, "golden", MIB, &content[MIB..][..BLOCK]);
    cluster.ok("disk clone vm-0 vm-1 --from golden --plain");
    assert_same("the clone's volume", &cluster.content(&cluster.array_uri("vm-1")), &content);
}

#[test]
fn nor_from_one_that_is_mended_between_the_copying_and_the_check() {
    let (cluster, content, last) = (Cluster::start(), random_bytes(1, 64 * MIB), 64 * MIB - BLOCK);
    cluster.import("golden", &content);
    overwrite_volume(&cluster, "golden", last, b"change");
    // The check comes to the last page after 15 s at the soonest.
    cluster.restart_array_as(ArraySpec { iops: 50, ..cluster.spec().array.clone() }).unwrap();
    let mut clone = cluster.command(&["disk", "clone", "vm", "twin", "--from", "golden", "--plain"]).start();
    wait_until("the check has begun", || array_bytes(&cluster, "read") >= MIB);
    clone.signal(Signal::STOP);
    overwrite_volume(&cluster, "golden", last, &content[last..]);
    clone.signal(Signal::CONT);
    assert!(clone.finish().stderr.contains("has changed"), "the clone has the change");
    assert_eq!(cluster.ok("disk list --json").trim(), "[]");
}

/// Leaves the block at 1 MiB of `golden` changed and noticed, with `vm` a clone from before. Then calls `read_clone`,
/// and mends the image.
fn with_changed_image(backend: Backend, layout: &str, read_clone: impl FnOnce(nbd::Client, &[u8])) {
    let (cluster, content) = (Cluster::with(|spec| spec.backend = backend), random_bytes(1, 4 * MIB));
    cluster.import("golden", &content);
    cluster.ok(&format!("disk clone vm --from golden {layout}"));
    overwrite_volume(&cluster, "golden", MIB, b"change");

    let mut client = cluster.connect(0, "golden");
    assert_read_fails(&mut client, MIB);
    assert_same("the block after it", &client.read(MIB + BLOCK, BLOCK), &content[MIB + BLOCK..][..BLOCK]);
    wait_until("it is counted", || total(&cluster, "blockpool_image_blocks_mismatched_total") > 0);
    let status = cluster.command(&["status"]).output().unwrap();
    assert!(String::from_utf8_lossy(&status.stdout).contains("golden: the image's volume no longer matches"));
    assert_eq!(status.status.code(), Some(2));
    read_clone(cluster.start_guest(1, "vm"), &content);

    overwrite_volume(&cluster, "golden", MIB, &content[MIB..][..BLOCK]);
    cluster.ok("image index golden");
    assert_same("the image", &client.read(0, content.len()), &content);
    assert_same("the clone", &cluster.connect(1, "vm").read(0, content.len()), &content);
    cluster.ok("status");
}

#[track_caller]
fn assert_read_fails(client: &mut nbd::Client, offset: usize) {
    client.send(&nbd::request(nbd::READ, offset as u64, BLOCK as u32)).unwrap();
    assert_eq!(client.reply().unwrap(), libc::EIO as u32);
}

#[test]
fn a_changed_image_raises_the_alarm_and_fails_a_layered_clones_read_of_that_block_and_no_other() {
    for (backend, layout) in [(Backend::StandIn, "--plain"), (Backend::Files, "--layered")] {
        with_changed_image(backend, layout, |mut clone, content| {
            match layout {
                "--plain" => assert_same("the clone's own copy", &clone.read(MIB, BLOCK), &content[MIB..][..BLOCK]),
                _ => assert_read_fails(&mut clone, MIB),
            }
            for part in [0..MIB, MIB + BLOCK..content.len()] {
                assert_same("the clone", &clone.read(part.start, part.len()), &content[part]);
            }
        });
    }
}

#[test]
fn a_plain_clone_outlives_its_image_and_serves_no_block_that_has_changed_in_its_volume() {
    let (cluster, content) = (on_files(), random_bytes(1, 4 * MIB - 512));
    cluster.import("golden", &content);
    cluster.ok("disk clone vm --from golden --plain");
    fs::write(cluster.volumes_dir().join("golden"), b"").unwrap();
    overwrite_volume(&cluster, "vm", MIB, b"change");
    let mut clone = cluster.start_guest(1, "vm");
    assert_read_fails(&mut clone, MIB);
    overwrite_volume(&cluster, "vm", MIB, &content[MIB..][..BLOCK]);
    assert_same("the clone", &clone.read(0, content.len()), &content);
}

/// Reads 16 KiB at every 256 KiB from `start` on, in a scrambled order, and checks it.
fn boot(cluster: &Cluster, host: usize, disk: &str, start: usize, content: &[u8]) {
    let mut client = cluster.start_guest(host, disk);
    for offset in (0..256).map(|turn| start + turn * 101 % 256 * (256 << 10)) {
        assert_same(disk, &client.read(offset, 4 * BLOCK), &content[offset..][..4 * BLOCK]);
    }
}

#[test]
fn a_new_version_borrows_its_trace_and_is_warmed_by_reading_only_what_is_new() {
    const SHIFT: usize = 9 * BLOCK;
    let (cluster, old) = (on_files(), random_bytes(1, 64 * MIB));
    let loaded = || total(&cluster, "blockpool_image_loaded_bytes_total");
    cluster.import("old", &old);
    assert!(cluster.fails("image warm old").contains("no boot trace"));
    cluster.ok("disk clone vm-0 --from old");
    boot(&cluster, 0, "vm-0", 0, &old);
    wait_until("the trace is saved", || row(&cluster, "old")["boot_bytes"] == 4 * MIB);
    assert_eq!(row(&cluster, "old")["boot_in_pool_percent"], 100);

    cluster.import("unrelated", &random_bytes(2, 8 * MIB));
    assert_eq!(row(&cluster, "unrelated")["boot_bytes"], Value::Null);

    // The second half of one read in eight is new.
    let mut new = [&random_bytes(3, SHIFT), &old[..]].concat();
    for offset in (SHIFT + 2 * BLOCK..new.len()).step_by(2 * MIB) {
        new[offset..][..2 * BLOCK].copy_from_slice(&random_bytes(offset as u64, 2 * BLOCK));
    }
    cluster.import("new", &new);
    let listed = row(&cluster, "new");
    assert_eq!(listed["boot_bytes"], 4 * MIB);
    assert!((85..=99).contains(&listed["boot_in_pool_percent"].as_u64().unwrap()), "{listed}");

    let before = loaded();
    assert!(cluster.ok("image warm new").contains("100%"));
    cluster.ok("disk clone vm-1 --from new");
    boot(&cluster, 1, "vm-1", SHIFT, &new);
    wait_until("the new content is counted", || loaded() - before >= 32 * 2 * BLOCK);
    assert!(loaded() - before <= 4 * MIB * 15 / 100, "{} bytes were read", loaded() - before);
}

#[test]
fn an_image_that_came_before_its_predecessors_first_boot_borrows_a_trace_when_it_is_cloned() {
    let (cluster, old) = (Cluster::start(), random_bytes(1, 64 * MIB));
    cluster.import("old", &old);
    cluster.import("new", &[&random_bytes(3, BLOCK), &old[..]].concat());
    cluster.import("unrelated", &random_bytes(2, 64 * MIB));
    cluster.ok("disk clone vm-0 --from old");
    boot(&cluster, 0, "vm-0", 0, &old);
    wait_until("the trace is saved", || row(&cluster, "old")["boot_bytes"] == 4 * MIB);

    let [first, second] = ["vm-1", "vm-2"].map(|name| {
        let before = array_bytes(&cluster, "read");
        cluster.ok(&format!("disk clone {name} --from unrelated"));
        array_bytes(&cluster, "read") - before
    });
    assert!(first > 128 * BLOCK && second < 32 * BLOCK, "only the first reads the index: {first} and {second} bytes");
    assert_eq!(row(&cluster, "unrelated")["boot_bytes"], Value::Null);

    assert_eq!(row(&cluster, "new")["boot_bytes"], Value::Null);
    cluster.ok("disk clone vm-3 --from new");
    assert_eq!(row(&cluster, "new")["boot_bytes"], 4 * MIB);
}
