//! Each file of a disk is damaged, cut, removed or set back. The real programs must give the right data, or refuse aloud.

use super::*;
use crate::harness::{LAYOUTS, assert_same, program, random_bytes};
use std::collections::BTreeMap;

/// The last block is not whole.
const DISK_BYTES: usize = 24 * BLOCK + 512;
/// How many disks of each layout are harmed under hosts, each in another way.
const SAMPLES: usize = 14;

#[derive(Clone, Copy, Debug)]
enum Harm {
    Garbled(usize),
    Zeroed(usize),
    BlockSetBack(usize),
    CutAt(usize),
    Removed,
    SetBack,
    Misnamed,
    /// As when a copy is laid over the folder.
    OldHeadAdded,
}

/// A clone whose history has two drains. The array's copy `older` is from after the first.
struct Disk {
    name: String,
    seed: u64,
    /// Its content at each moment that was reported as durable.
    states: Vec<Vec<u8>>,
}

impl Disk {
    fn write(&mut self, guest: &mut nbd::Client, blocks: std::ops::Range<usize>, is_zeros: bool) {
        let (mut content, bytes) = (self.now().to_vec(), blocks.start * BLOCK..DISK_BYTES.min(blocks.end * BLOCK));
        self.seed += 1;
        let data = if is_zeros { vec![0; bytes.len()] } else { random_bytes(self.seed, bytes.len()) };
        guest.write(bytes.start, &data);
        guest.flush();
        content[bytes].copy_from_slice(&data);
        self.states.push(content);
    }

    fn now(&self) -> &[u8] {
        self.states.last().unwrap()
    }

    /// Leaves three batches after the last checkpoint.
    fn go_on(&mut self, cluster: &Cluster) -> nbd::Client {
        let mut guest = start_settled_guest(cluster, &self.name);
        [(0..2, false), (13..14, true), (1..4, false)].into_iter().for_each(|it| self.write(&mut guest, it.0, it.1));
        guest
    }
}

fn drained_disks(cluster: &Cluster, layouts: &[&str]) -> Vec<Disk> {
    let image = random_bytes(0, DISK_BYTES);
    cluster.import("golden", &image);
    let new = |(number, layout)| {
        let name = format!("vm{number}");
        cluster.ok(&format!("disk clone {name} --from golden {layout}"));
        cluster.ok(&format!("disk durable-flush {name} on"));
        Disk { name, seed: 100 * number, states: vec![image.clone()] }
    };
    let mut disks = Vec::from_iter((0u64..).zip(layouts).map(new));
    for (writes, copy) in [([0..8, 20..25, 10..12], Some("older")), ([4..9, 12..15, 21..23], None)] {
        for disk in &mut disks {
            let attached = cluster.attach_on(0, &disk.name);
            let mut guest = cluster.connect(0, &attached.export);
            (0..).zip(writes.clone()).for_each(|(index, blocks)| disk.write(&mut guest, blocks, index == 2));
            drop(guest);
            cluster.detach(&disk.name, attached.token).unwrap();
        }
        cluster.ok("drain");
        copy.map(|name| snapshot(cluster, name));
    }
    disks
}

/// Its head, the files of its folder, and its home volume. They are relative to the array's folder.
fn own_files(cluster: &Cluster, disk: &str) -> Vec<PathBuf> {
    let all = [head_in(&cluster.folder(disk).join("head")), cluster.volumes_dir().join(disk)];
    let all = all.into_iter().chain(cluster.files_of(disk, "")).filter(|path| path.exists());
    all.map(|path| path.strip_prefix(cluster.volumes_dir()).unwrap().into()).collect()
}

fn head_in(heads: &Path) -> PathBuf {
    let is_head = |entry: &fs::DirEntry| entry.file_name().to_string_lossy().starts_with('h');
    fs::read_dir(heads).unwrap().flatten().find(is_head).unwrap().path()
}

fn is_head(file: &Path) -> bool {
    file.parent().unwrap().ends_with("head")
}

fn harms(array: &Path, files: &[PathBuf]) -> Vec<(PathBuf, Harm)> {
    let of = |file: &PathBuf| {
        let blocks = 0..(fs::metadata(array.join(file)).unwrap().len() as usize).div_ceil(BLOCK);
        let in_blocks =
            blocks.flat_map(|it| [Harm::Garbled, Harm::Zeroed, Harm::BlockSetBack, Harm::CutAt].map(|harm| harm(it)));
        let whole = [Harm::Removed, Harm::SetBack, Harm::Misnamed]
            .into_iter()
            .chain(is_head(file).then_some(Harm::OldHeadAdded));
        Vec::from_iter(whole.chain(in_blocks).map(|harm| (file.clone(), harm)))
    };
    files.iter().flat_map(of).collect()
}

impl Harm {
    /// In place. Gives what undoes it.
    fn inflict(self, array: &Path, older: &Path, file: &Path) -> impl FnOnce() + use<> {
        let (path, old_path) = (array.join(file), older.join(file));
        let (right, mut old) = (fs::read(&path).unwrap(), fs::read(&old_path).unwrap_or_default());
        let (mut bytes, mut added, kept) =
            (right.clone(), None, array.with_extension(rand::random::<u64>().to_string()));
        fs::hard_link(&path, &kept).unwrap();
        let block = |index: usize| index * BLOCK..right.len().min((index + 1) * BLOCK);
        match self {
            Harm::Garbled(index) => bytes[block(index)].iter_mut().step_by(61).for_each(|byte| *byte ^= 1),
            Harm::Zeroed(index) => bytes[block(index)].fill(0),
            Harm::BlockSetBack(index) => {
                old.resize(right.len(), 0xee);
                bytes[block(index)].copy_from_slice(&old[block(index)]);
            }
            Harm::CutAt(index) => bytes.truncate(index * BLOCK),
            Harm::SetBack | Harm::OldHeadAdded if is_head(file) => {
                added = Some(path.with_file_name(head_in(old_path.parent().unwrap()).file_name().unwrap()));
            }
            Harm::SetBack => bytes = old,
            Harm::Misnamed => {
                let mut name = file.file_name().unwrap().to_str().unwrap().to_owned();
                let middle = name.len() / 2..=name.len() / 2;
                name.replace_range(middle.clone(), if &name[middle] == "0" { "1" } else { "0" });
                added = Some(path.with_file_name(name));
            }
            Harm::Removed | Harm::OldHeadAdded => {}
        }
        fs::write(&path, bytes).unwrap();
        added.iter().for_each(|added| fs::write(added, &right).unwrap());
        if matches!(self, Harm::Removed) || added.is_some() && !matches!(self, Harm::OldHeadAdded) {
            fs::remove_file(&path).unwrap();
        }
        move || {
            let file = fs::File::options().write(true).open(&kept).unwrap();
            file.write_all_at(&right, 0).and_then(|()| file.set_len(right.len() as u64)).unwrap();
            _ = fs::hard_link(&kept, &path);
            added.iter().chain([&kept]).for_each(|path| _ = fs::remove_file(path));
        }
    }
}

/// Gives the file and what the command has said, or None if it has refused.
fn export(array: &Path, disk: &str, options: &[&str]) -> Option<(Vec<u8>, String)> {
    let file = array.with_extension("raw");
    let said = offline(array, &[&["export", disk, file.to_str().unwrap()], options].concat());
    let content = fs::read(&file).ok();
    assert_eq!(content.is_some(), said.is_some(), "whether there is a file");
    _ = fs::remove_file(file);
    content.zip(said)
}

fn offline(array: &Path, words: &[&str]) -> Option<String> {
    let mut command = std::process::Command::new(program("blockpool"));
    let ended = command.arg("disk").args(words).arg("--from").arg(array).start().finish();
    let is_refusal = ended.status.code() == Some(1) && ended.stderr.lines().count() == 1;
    assert!(ended.status.success() || is_refusal, "{ended:?}");
    ended.status.success().then_some(ended.stdout)
}

/// A state that the disk had, but for the blocks that the command names. It must say so if that is not the last one.
fn assert_is_salvaged(disk: &Disk, content: &[u8], said: &str) {
    let mut read = Vec::from_iter(content.chunks(BLOCK).map(|block| Some(block.to_vec())));
    for line in said.lines().filter(|line| line.contains("they become zeros")) {
        let [length, offset] = [0, 4].map(|word| line.split(' ').nth(word).unwrap().parse::<usize>().unwrap() / BLOCK);
        read[offset..][..length].fill(None);
    }
    let may_be_older = said.contains("lacks writes that it once had");
    assert!(fits(&read, disk.now()) || may_be_older && disk.states.iter().any(|state| fits(&read, state)), "{said}");
}

fn sweep_offline(layout: &str, is_cut: bool) {
    let cluster = on_files();
    let mut disk = drained_disks(&cluster, &[layout]).remove(0);
    let _guest = is_cut.then(|| disk.go_on(&cluster));
    cluster.kill_all_hosts().unwrap();
    let (array, older) = (PathBuf::from(snapshot(&cluster, "swept")), PathBuf::from(cluster.path("older")));
    let names = fs::read_dir(&array).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let shared = names.filter(|name| ["golden", "_blockpool-index", "_manifest"].iter().any(|it| name.starts_with(it)));
    let files = Vec::from_iter(own_files(&cluster, &disk.name).into_iter().chain(shared.map(PathBuf::from)));

    let mut outcomes = BTreeMap::<_, usize>::new();
    for (file, harm) in harms(&array, &files) {
        eprintln!("{harm:?} {}", file.display());
        let undo = harm.inflict(&array, &older, &file);
        let (exported, is_sound) = (export(&array, &disk.name, &[]), offline(&array, &["check", &disk.name]).is_some());
        let has_wrong_volume = fs::read(array.join(&disk.name)).is_ok_and(|volume| volume != disk.now());
        assert!(!is_sound || exported.is_some() && (is_cut || !has_wrong_volume), "the check has missed it");
        match &exported {
            Some((content, _)) => assert_same("the export", content, disk.now()),
            None => {
                let salvaged = export(&array, &disk.name, &["--skip-bad-blocks", "--allow-older"]);
                salvaged.inspect(|(content, said)| assert_is_salvaged(&disk, content, said));
            }
        }
        *outcomes.entry((exported.is_some(), is_sound)).or_default() += 1;
        undo();
    }
    println!("by whether the disk was exported, and found sound: {outcomes:?}");
    assert!(outcomes.len() == 3 && offline(&array, &["check", &disk.name]).is_some(), "{outcomes:?}");
}

#[test]
fn no_harm_to_a_drained_layered_disk_gives_a_wrong_export() {
    sweep_offline("--layered", false);
}

#[test]
fn no_harm_to_a_drained_plain_disk_gives_a_wrong_export() {
    sweep_offline("--plain", false);
}

#[test]
fn no_harm_to_a_layered_disk_after_a_power_cut_gives_a_wrong_export() {
    sweep_offline("--layered", true);
}

#[test]
fn no_harm_to_a_plain_disk_after_a_power_cut_gives_a_wrong_export() {
    sweep_offline("--plain", true);
}

/// Takes the files in turn, so that one with many blocks doesn't crowd the others out. `SWEEP_SEED` picks other harms.
fn harm_one(cluster: &Cluster, disk: &Disk, number: usize) -> impl FnOnce() + use<> {
    let seed = std::env::var("SWEEP_SEED").map_or(0, |seed| seed.parse::<usize>().unwrap());
    let (array, files) = (cluster.volumes_dir(), own_files(cluster, &disk.name));
    let harms = harms(&array, &files[(number / LAYOUTS.len() + seed) % files.len()..][..1]);
    let (file, harm) = &harms[blockpool_block::mix((number + 1000 * seed) as u64) as usize % harms.len()];
    eprintln!("{}: {harm:?} {}", disk.name, file.display());
    harm.inflict(&array, cluster.path("older").as_ref(), file)
}

#[test]
fn harm_under_a_connected_guest_gives_no_wrong_read_and_costs_nothing_once_it_is_undone() {
    let cluster = on_files();
    let mut disks = drained_disks(&cluster, &LAYOUTS.repeat(SAMPLES));
    empty_caches(&cluster);
    for (number, disk) in disks.iter_mut().enumerate() {
        let mut guest = cluster.start_guest(number % 3, &disk.name);
        // The owner has opened the disk, and read nothing of it but the map.
        guest.read(16 * BLOCK, BLOCK);
        let undo = harm_one(&cluster, disk, number);
        assert_reads_nothing_else(&cluster, &mut guest, &disk.name, disk.now(), undo);
        disk.write(&mut guest, 5..7, false);
        cluster.assert_holds(0, &disk.name, disk.now());
    }
}

#[test]
fn harm_during_a_power_cut_loses_no_flushed_write_without_a_word_and_mixes_no_moments() {
    let cluster = on_files();
    let mut disks = drained_disks(&cluster, &LAYOUTS.repeat(SAMPLES));
    let _guests = Vec::from_iter(disks.iter_mut().map(|disk| disk.go_on(&cluster)));
    cluster.kill_all_hosts().unwrap();
    let undos = Vec::from_iter(disks.iter().enumerate().map(|(number, disk)| harm_one(&cluster, disk, number)));
    cluster.start_all_hosts().unwrap();
    std::thread::scope(|threads| {
        for (disk, undo) in disks.iter().zip(undos) {
            threads.spawn(|| reopen_and_judge(&cluster, disk, undo));
        }
    });
}

fn reopen_and_judge(cluster: &Cluster, disk: &Disk, undo: impl FnOnce()) {
    let name = &disk.name;
    let first = cluster.command(&["disk", "reopen", name, "--accept-data-loss"]).start().finish();
    eprintln!("{name}: {first:?}");
    let mut states = &disk.states[disk.states.len() - 1..];
    if first.stderr.contains("--accept-damage") {
        if cluster.reopen_damaged(name).contains("earlier state") {
            states = &disk.states;
        }
    } else if !first.status.success() {
        undo();
        cluster.ok(&format!("disk reopen {name} --accept-data-loss"));
    }
    let read = read_each_block(&mut cluster.connect(1, name), DISK_BYTES);
    assert!(states.iter().any(|state| fits(&read, state)), "{name} is in a state that was not announced");

    // Whatever is unreadable is mended by writing it.
    let (mut guest, content) = (cluster.start_guest(2, name), random_bytes(disk.seed + 1, DISK_BYTES));
    guest.write(0, &content);
    guest.flush();
    assert_same(name, &guest.read(0, DISK_BYTES), &content);
}
