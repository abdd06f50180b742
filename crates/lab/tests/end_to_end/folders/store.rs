//! The store on a real back end, where its own tests have only an array in memory.

use super::contract::{Machines, head, swap};
use crate::harness::random_bytes;
use blockpool_array::Array;
use blockpool_block::{ArrayError, Block, DiskId, Folder, FolderOp, FolderReply, FolderResult, Random, Volume};
use blockpool_store::{
    Cut, Description, Epoch, Export, HomeOp, Io, PageCache, Piece, Position, Purpose, Settings, View, Writer, check,
    create, delete_unneeded, find_end, record,
};

const BLOCKS: u64 = 64;
const BATCHES_PER_EPOCH: usize = 12;

struct Machine<'a>(&'a Array);

impl Io for Machine<'_> {
    fn folder(&self, op: FolderOp, _: Purpose) -> impl Future<Output = FolderResult> {
        self.0.folder(op)
    }

    async fn home(&self, volume: &Volume, _: HomeOp, _: Purpose) -> Result<Vec<Block>, ArrayError> {
        panic!("a layered disk has asked for the home volume {volume}")
    }
}

fn epoch(number: usize) -> Epoch {
    Epoch { number: number as u32, nonce: 7 }
}

/// Each machine in turn finds the disk from its folder alone, checks every block, and overwrites it.
pub fn pass_a_disk_around(machines: &Machines, epochs: usize, between_epochs: impl Fn()) {
    let (disk, mut random) = (DiskId(rand::random()), Random::new(1));
    let mut content = vec![Block::ZERO; BLOCKS as usize];
    let maker = Machine(&machines.arrays[0]);
    let first = create(&maker, disk, epoch(0), Description::blank(BLOCKS * 4096));
    let mut base: Position = machines.runtime.block_on(first).unwrap();
    machines.run(0, [FolderOp::Publish { disk, head: head(0) }]);

    for number in 1..=epochs {
        between_epochs();
        let machine = number % machines.arrays.len();
        let (io, cache) = (Machine(&machines.arrays[machine]), PageCache::new(1 << 20));
        machines.assert_head(disk, number - 1);
        let end = machines.runtime.block_on(find_end(&io, &cache, disk, epoch(number - 1), base, None)).unwrap();
        assert_eq!(end.lost, None);
        machines.run(machine, [swap(disk, number - 1, number)]);
        base = end.view.position();
        machines.runtime.block_on(async {
            assert_holds(&io, &end.view, &content).await;
            overwrite(&io, Writer::new(end.view, epoch(number), Settings::tiny()), &mut content, &mut random).await;
        });
    }
    let listing = machines.ask(0, FolderOp::ListFiles { folder: Folder::Disk(disk) });
    let Ok(FolderReply::Files(files)) = listing else { panic!("{listing:?}") };
    assert!(files.len() < 40, "the cleaner has left {files:?}");
}

async fn assert_holds(io: &Machine<'_>, view: &View, content: &[Block]) {
    assert!(check(io, view).await.unwrap().is_clean());
    let (mut export, mut found) = (Export::new(view), Vec::new());
    while let Some(pieces) = export.next(io).await {
        for (range, piece) in pieces {
            let block = if let Piece::Block(block) = piece.unwrap() { block } else { Block::ZERO };
            found.extend(range.map(|_| block.clone()));
        }
    }
    assert_eq!(found, content);
}

async fn overwrite(io: &Machine<'_>, mut writer: Writer, content: &mut [Block], random: &mut Random) {
    let mut recorded = None;
    for _ in 0..BATCHES_PER_EPOCH {
        let mut cut = Cut::new(0);
        for _ in 0..8 {
            let address = random.below(BLOCKS);
            content[address as usize] = Block::split(&random_bytes(random.next_u64(), 4096)).remove(0);
            cut.write(address, content[address as usize].clone());
        }
        let mut view = writer.append(io, &cut).await.unwrap();
        if let Some(job) = writer.upkeep(view.position(), false) {
            view = writer.commit(io, &job.run(io).await.unwrap()).await.unwrap();
        }
        record(io, view.disk(), view.position(), recorded.replace(view.position())).await.unwrap();
        delete_unneeded(io, view.position().epoch(), &view).await.unwrap();
    }
}
