//! What the operations on folders must do on every back end. The NFS scenes use this too.

use blockpool_array::{Array, ArrayConfig};
use blockpool_block::FolderOp::*;
use blockpool_block::{Block, ClusterId, DiskId, Folder, FolderError, FolderOp, FolderReply, FolderResult, Payload};
use std::ops::Range;
use std::path::PathBuf;
use tokio::runtime::Runtime;

/// Several machines that share one array.
pub struct Machines {
    pub arrays: Vec<Array>,
    pub runtime: Runtime,
}

/// As long as a name can be.
pub fn head(number: usize) -> std::sync::Arc<str> {
    format!("{number:0255}").into()
}

pub fn write(disk: DiskId, file: &str, block: u64, byte: u8) -> FolderOp {
    let payload = vec![Payload::Block(Block::new(&[byte; 4096]))];
    Write { folder: Folder::Disk(disk), file: file.into(), offset: block * 4096, payload }
}

pub fn create(disk: DiskId, file: &str) -> FolderOp {
    Create { folder: Folder::Disk(disk), file: file.into() }
}

pub fn flush(disk: DiskId, file: &str) -> FolderOp {
    Flush { folder: Folder::Disk(disk), file: file.into() }
}

pub fn delete(disk: DiskId, file: &str) -> FolderOp {
    Delete { folder: Folder::Disk(disk), file: file.into() }
}

pub fn read(disk: DiskId, file: &str, bytes: Range<u64>) -> FolderOp {
    Read { folder: Folder::Disk(disk), file: file.into(), bytes }
}

pub fn read_back(disk: DiskId, file: &str, bytes: Range<u64>) -> FolderOp {
    ReadBack { folder: Folder::Disk(disk), file: file.into(), bytes }
}

pub fn swap(disk: DiskId, from: usize, to: usize) -> FolderOp {
    SwapHead { disk, from: head(from), to: head(to) }
}

pub fn bytes(content: &[u8]) -> FolderResult {
    Ok(FolderReply::Bytes(content.to_vec().into()))
}

impl Machines {
    /// Marks the array if it has no marker.
    pub fn new(configs: impl IntoIterator<Item = ArrayConfig>) -> Machines {
        let (configs, runtime) = (Vec::from_iter(configs), Runtime::new().unwrap());
        let unmarked = Array::new(&configs[0], None);
        let cluster = runtime.block_on(unmarked.read_marker()).unwrap().unwrap_or_else(|| {
            runtime.block_on(unmarked.write_marker(ClusterId(1), None)).unwrap();
            ClusterId(1)
        });
        Machines { arrays: configs.iter().map(|config| Array::new(config, Some(cluster))).collect(), runtime }
    }

    pub fn with_mounts(mounts: impl IntoIterator<Item = PathBuf>) -> Machines {
        Machines::new(mounts.into_iter().map(|directory| ArrayConfig::Files { directory, fence: None }))
    }

    /// Gives a function that waits for the result.
    pub fn start(&self, machine: usize, op: FolderOp) -> impl FnOnce() -> FolderResult {
        let task = self.runtime.spawn(self.arrays[machine].folder(op));
        || self.runtime.block_on(task).unwrap()
    }

    pub fn ask(&self, machine: usize, op: FolderOp) -> FolderResult {
        self.start(machine, op)()
    }

    #[track_caller]
    pub fn run(&self, machine: usize, ops: impl IntoIterator<Item = FolderOp>) {
        for op in ops {
            assert_eq!(self.ask(machine, op.clone()), Ok(FolderReply::Done), "{op:?}");
        }
    }

    /// Its head is number 0.
    #[track_caller]
    pub fn new_disk(&self) -> DiskId {
        let disk = DiskId(rand::random());
        self.run(0, [MakeDraft { disk }, Publish { disk, head: head(0) }]);
        disk
    }

    #[track_caller]
    pub fn assert_head(&self, disk: DiskId, number: usize) {
        for machine in 0..self.arrays.len() {
            assert_eq!(self.ask(machine, ReadHead { disk }), Ok(FolderReply::Head(head(number))));
            assert!(self.confirms(machine, disk, number));
        }
    }

    fn confirms(&self, machine: usize, disk: DiskId, number: usize) -> bool {
        self.ask(machine, ConfirmHead { disk, head: head(number) }).unwrap() == FolderReply::Confirmed(true)
    }

    fn files(&self, machine: usize, folder: Folder) -> Vec<String> {
        let Ok(FolderReply::Files(files)) = self.ask(machine, ListFiles { folder }) else { panic!("no listing") };
        let mut files: Vec<String> = files.iter().map(ToString::to_string).collect();
        files.sort();
        files
    }

    fn folders_of(&self, machine: usize, disk: DiskId) -> Vec<Folder> {
        let Ok(FolderReply::Folders(all)) = self.ask(machine, ListFolders) else { panic!("no listing") };
        all.into_iter().filter(|folder| folder.disk() == disk).collect()
    }

    /// `rounds` is for the checks that race.
    pub fn keep_the_contract(&self, rounds: usize) {
        self.a_disk_appears_and_goes_in_one_step();
        self.files_read_as_they_were_written();
        self.a_read_back_follows_the_name();
        self.a_file_replaces_another_whether_that_is_there_or_not();
        self.what_is_given_up_is_kept();
        self.bad_requests_change_nothing();
        self.one_swap_wins_and_every_machine_sees_that(rounds);
        self.no_cache_hides_a_new_file(rounds);
    }

    fn a_disk_appears_and_goes_in_one_step(&self) {
        let (disk, file) = (DiskId(rand::random()), || "first".into());
        assert_eq!(self.folders_of(1, disk), []);
        assert_eq!(self.ask(0, Publish { disk, head: head(0) }), Err(FolderError::Missing));
        self.run(0, [MakeDraft { disk }, MakeDraft { disk }, Create { folder: Folder::Draft(disk), file: file() }]);
        assert_eq!(self.folders_of(1, disk), [Folder::Draft(disk)]);
        assert_eq!(self.ask(1, ReadHead { disk }), Err(FolderError::Missing));

        self.run(0, [Publish { disk, head: head(0) }]);
        assert_eq!(self.folders_of(1, disk), [Folder::Disk(disk)]);
        assert_eq!(self.files(1, Folder::Disk(disk)), ["first"]);
        self.assert_head(disk, 0);
        // A repeat brings no former head back.
        self.run(1, [swap(disk, 0, 1)]);
        (0..3).for_each(|machine| self.run(machine, [Publish { disk, head: head(0) }]));
        self.assert_head(disk, 1);

        self.run(0, [write(disk, "first", 0, 1)]);
        self.run(0, vec![RemoveFolder { folder: Folder::Disk(disk) }; 2]);
        assert_eq!(self.folders_of(1, disk), []);
        assert!(!self.confirms(2, disk, 1));
        assert_eq!(self.ask(1, ReadHead { disk }), Err(FolderError::Missing));
        assert_eq!(self.ask(0, create(disk, "late")), Err(FolderError::Missing));
    }

    fn files_read_as_they_were_written(&self) {
        let (disk, large) = (self.new_disk(), crate::harness::random_bytes(1, 3 << 20));
        let (folder, file) = (Folder::Disk(disk), || "a".into());
        assert_eq!(self.ask(0, write(disk, "a", 0, 1)), Err(FolderError::Missing));
        self.run(0, [create(disk, "a"), write(disk, "a", 1, 7), flush(disk, "a"), create(disk, "a")]);
        assert_eq!(self.ask(1, read(disk, "a", 4094..4099)), bytes(&[0, 0, 7, 7, 7]));
        assert_eq!(self.ask(1, read(disk, "a", 8190..9000)), bytes(&[7, 7]));
        assert_eq!(self.ask(1, read(disk, "a", 8200..20_000)), bytes(&[]));
        assert_eq!(self.ask(1, Length { folder, file: file() }), Ok(FolderReply::Length(8192)));

        let payload = vec![Payload::Bytes(large[..5].to_vec().into()), Payload::Bytes(large[5..].to_vec().into())];
        self.run(0, [Write { folder, file: file(), offset: 8192, payload }, flush(disk, "a")]);
        assert_eq!(self.ask(1, Length { folder, file: file() }), Ok(FolderReply::Length(8192 + (3 << 20))));
        assert!(self.ask(1, read(disk, "a", 8192..4 << 20)) == bytes(&large));
        assert!(matches!(self.ask(2, Room), Ok(FolderReply::Room(room)) if room.free_bytes <= room.total_bytes));
    }

    fn a_read_back_follows_the_name(&self) {
        let disk = self.new_disk();
        self.run(0, [create(disk, "a"), write(disk, "a", 0, 1), flush(disk, "a")]);
        assert_eq!(self.ask(0, read_back(disk, "a", 0..1)), bytes(&[1]));
        self.run(1, [delete(disk, "a"), create(disk, "a"), write(disk, "a", 0, 2), flush(disk, "a")]);
        assert_eq!(self.ask(0, read_back(disk, "a", 0..1)), bytes(&[2]));
        self.run(1, [delete(disk, "a"), delete(disk, "a")]);
        assert_eq!(self.ask(0, read_back(disk, "a", 0..1)), Err(FolderError::Missing));
        assert_eq!(self.files(0, Folder::Disk(disk)), [""; 0]);
    }

    fn a_file_replaces_another_whether_that_is_there_or_not(&self) {
        let disk = self.new_disk();
        let folder = Folder::Disk(disk);
        let replace = |old: &str, file: &str| CreateFrom { folder, file: file.into(), old: old.into() };
        self.run(0, [create(disk, "a"), replace("a", "b"), replace("a", "b")]);
        assert_eq!(self.files(1, folder), ["b"]);
        self.run(1, [delete(disk, "b")]);
        self.run(0, [replace("b", "c")]);
        assert_eq!(self.files(1, folder), ["c"]);
        self.run(1, [Find { folder }]);
        self.run(0, [RemoveFolder { folder }]);
        assert_eq!(self.ask(1, Find { folder }), Err(FolderError::Missing));
        assert_eq!(self.ask(0, replace("c", "d")), Err(FolderError::Missing));
    }

    fn what_is_given_up_is_kept(&self) {
        let disk = self.new_disk();
        let keep = || KeepGivenUp { disk, file: "a".into() };
        for byte in [1, 2] {
            self.run(0, [create(disk, "a"), write(disk, "a", 0, byte), flush(disk, "a"), keep(), keep()]);
            self.run(0, [delete(disk, "a")]);
        }
        assert_eq!(self.ask(0, keep()), Err(FolderError::Missing));
        self.run(0, [RemoveFolder { folder: Folder::Disk(disk) }]);
        let folder = Folder::GivenUp(disk);
        assert_eq!(self.files(1, folder), ["a", "a.1"]);
        assert_eq!(self.ask(1, Read { folder, file: "a".into(), bytes: 0..1 }), bytes(&[1]));
        assert_eq!(self.ask(1, Read { folder, file: "a.1".into(), bytes: 0..1 }), bytes(&[2]));
    }

    fn bad_requests_change_nothing(&self) {
        let disk = self.new_disk();
        self.run(0, [create(disk, "a")]);
        let names = ["", "..", "../b", "b/c", ".b", "head", "b c", &"b".repeat(256)].map(str::to_owned);
        let with_name = |name: &String| {
            [create(disk, name), delete(disk, name), SwapHead { disk, from: head(0), to: name.as_str().into() }]
        };
        let payload = vec![Payload::Bytes(vec![1; 100].into())];
        let unaligned = Write { folder: Folder::Disk(disk), file: "a".into(), offset: 0, payload };
        let others =
            [unaligned, swap(disk, 0, 0), read(disk, "a", 0..u64::MAX), read(disk, "a", u64::MAX - 1..u64::MAX)];
        for op in names.iter().flat_map(with_name).chain(others) {
            assert!(matches!(self.ask(0, op.clone()), Err(FolderError::Failed(_))), "{op:?}");
        }
        assert_eq!(self.files(1, Folder::Disk(disk)), ["a"]);
        assert_eq!(self.ask(1, read(disk, "a", 0..1)), bytes(&[]));
        self.assert_head(disk, 0);
    }

    fn one_swap_wins_and_every_machine_sees_that(&self, rounds: usize) {
        let (disk, machines, mut current) = (self.new_disk(), self.arrays.len(), 0);
        for round in 1..=rounds {
            // This also fills every machine's caches with the name that is about to go.
            self.assert_head(disk, current);
            let wanted = |machine| round * machines + machine;
            let swaps = Vec::from_iter((0..machines).map(|it| self.start(it, swap(disk, current, wanted(it)))));
            let results = Vec::from_iter(swaps.into_iter().map(|result| result()));
            let winners = Vec::from_iter((0..machines).filter(|machine| results[*machine].is_ok()));
            assert_eq!(winners.len(), 1, "{results:?}");

            // Only this machine takes part, so the others learn nothing from an error.
            self.assert_head(disk, wanted(winners[0]));
            current = usize::MAX - round;
            self.run(round % machines, [swap(disk, wanted(winners[0]), current)]);
            assert!((0..machines).all(|machine| !self.confirms(machine, disk, wanted(winners[0]))));
        }
    }

    fn no_cache_hides_a_new_file(&self, rounds: usize) {
        let disk = self.new_disk();
        for round in 0..rounds {
            let name = format!("{round:04}");
            assert_eq!(self.ask(1, read(disk, &name, 0..1)), Err(FolderError::Missing));
            assert_eq!(self.files(2, Folder::Disk(disk)).len(), round);
            self.run(0, [create(disk, &name)]);
            assert_eq!(self.files(2, Folder::Disk(disk)).last(), Some(&name));
            assert_eq!(self.ask(1, read(disk, &name, 0..1)), bytes(&[]));
        }
    }

    pub fn move_disks_and_free_space_on_a_full_array(&self, fill: impl FnOnce()) {
        let disk = self.new_disk();
        self.run(0, [create(disk, "a"), write(disk, "a", 0, 1), flush(disk, "a")]);
        fill();
        let payload = vec![Payload::Bytes(vec![1; 1 << 20].into())];
        let large = Write { folder: Folder::Disk(disk), file: "a".into(), offset: 4096, payload };
        assert_eq!(self.ask(0, large), Err(FolderError::Full));
        for number in 0..20 {
            self.run(number % 3, [swap(disk, number, number + 1)]);
            self.assert_head(disk, number + 1);
        }
        assert_eq!(self.ask(1, read_back(disk, "a", 0..1)), bytes(&[1]));
        assert_eq!(self.files(2, Folder::Disk(disk)), ["a"]);
        self.run(1, [RemoveFolder { folder: Folder::Disk(disk) }]);
        assert_eq!(self.folders_of(2, disk), []);
    }

    pub fn keep_what_was_answered(&self, cut_the_arrays_power: impl FnOnce()) {
        let (disk, removed) = (self.new_disk(), self.new_disk());
        self.run(1, [create(disk, "a"), write(disk, "a", 0, 1), swap(disk, 0, 1)]);
        self.run(1, [create(disk, "b"), KeepGivenUp { disk, file: "a".into() }]);
        self.run(1, [RemoveFolder { folder: Folder::Disk(removed) }]);
        cut_the_arrays_power();
        self.assert_head(disk, 1);
        assert_eq!(self.ask(1, read_back(disk, "a", 0..1)), bytes(&[1]));
        assert_eq!(self.files(2, Folder::Disk(disk)), ["a", "b"]);
        assert_eq!(self.files(2, Folder::GivenUp(disk)), ["a"]);
        assert_eq!(self.folders_of(2, removed), []);
    }
}
