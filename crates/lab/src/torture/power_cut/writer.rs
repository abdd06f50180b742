//! A guest that writes its disk in rounds, and keeps the disk's timeline.

use super::timeline::{Content, Timeline};
use crate::content::BLOCK_BYTES;
use crate::stored::{self, Storage};
use crate::torture::Draw;
use crate::torture::dialler::Dialler;
use crate::torture::history::Export;
use crate::torture::line::lock;
use crate::torture::rig::{Rig, STUCK_AFTER};
use crate::torture::stamp::{SECTORS_PER_BLOCK, Stamp, Stretch, recognise};
use anyhow::{Context, Result};
use blockpool_block::Random;
use blockpool_nbd::{Client, Command, Pending, Request};
use futures::future::try_join_all;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// Its ring is as short as any, so that it wraps round within seconds.
const SMALL_DISK_BLOCKS: usize = 1024;
const READ_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It has a clone. The next six have small blank disks.
    Clone,
    /// In rough weather it writes as fast as it can.
    Flood,
    /// In rough weather it goes from host to host.
    Mover,
    /// In rough weather the operator drains it.
    Drained,
    /// With durable flush. In rough weather it also flushes through a migration's destination.
    Flusher,
    /// With durable flush.
    Fua,
    WriteThrough,
    /// It writes runs of new blocks to a clone, which go to the volume directly (R24).
    StreamToClone,
    /// The same on a blank disk of that size.
    StreamToBlank,
}

impl Role {
    pub const ALL: [Role; 9] = [
        Role::Clone,
        Role::Flood,
        Role::Mover,
        Role::Drained,
        Role::Flusher,
        Role::Fua,
        Role::WriteThrough,
        Role::StreamToClone,
        Role::StreamToBlank,
    ];

    pub fn is_stream(self) -> bool {
        matches!(self, Role::StreamToClone | Role::StreamToBlank)
    }
}

#[derive(Clone)]
pub struct Writer {
    name: String,
    /// The history has none of its requests.
    export: usize,
    role: Role,
    blocks: usize,
    dialler: Dialler,
    timeline: Arc<Mutex<Timeline>>,
    /// How many blocks a stream has passed, over all cuts.
    streamed: Arc<AtomicUsize>,
}

/// [`Stamp::ZERO`] makes it a trim.
struct Write {
    blocks: Range<usize>,
    first: Stamp,
    is_fua: bool,
}

impl Writer {
    pub fn create(rig: &Rig, role: Role, image: usize) -> Result<Writer> {
        let (name, image) = (format!("cut-{role:?}").to_lowercase(), rig.recorder.history().exports[image].clone());
        let image_blocks = (image.sectors / SECTORS_PER_BLOCK) as usize;
        let (blocks, first) = if matches!(role, Role::Clone | Role::StreamToClone) {
            rig.operate(&["disk", "clone", &name, "--from", &image.name])?;
            (image_blocks, image.initial)
        } else {
            let blocks = if role.is_stream() { image_blocks } else { SMALL_DISK_BLOCKS };
            rig.operate(&["disk", "create", &name, "--size", &(blocks * BLOCK_BYTES).to_string()])?;
            (blocks, Stamp::ZERO)
        };
        match role {
            Role::Flusher | Role::Fua => rig.operate(&["disk", "durable-flush", &name, "on"])?,
            Role::WriteThrough => rig.operate(&["disk", "write-through", &name, "on"])?,
            _ => {}
        }
        let initial = Write { blocks: 0..blocks, first, is_fua: false }.stamps().map(|(_, stamp)| stamp).collect();
        let timeline = Arc::new(Mutex::new(Timeline::new(initial)));
        let sectors = blocks as u32 * SECTORS_PER_BLOCK;
        let export = rig.add_export(Export { name: name.clone(), sectors, initial: first, is_deleted: false });
        Ok(Writer { name, export, role, blocks, dialler: rig.dialler.clone(), timeline, streamed: Arc::default() })
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn export(&self) -> usize {
        self.export
    }

    pub fn role(&self) -> Role {
        self.role
    }

    pub fn timeline(&self) -> &Mutex<Timeline> {
        &self.timeline
    }

    /// Whether a stream may run out of new blocks before another cut.
    pub fn is_nearly_full(&self) -> bool {
        self.streamed.load(Ordering::Relaxed) > self.blocks * 2 / 3
    }

    /// Never ends. A round whose connection is lost is sent again through the next host.
    pub async fn work(self, is_rough: bool, seed: u64) {
        let mut random = Random::new(seed);
        let mut host = random.index(self.dialler.hosts.len());
        let mut client = self.connect_from(&mut host).await;
        loop {
            let is_stream = self.role.is_stream();
            let writes = if is_stream { self.draw_run(&mut random) } else { self.draw_round(is_rough, &mut random) };
            lock(&self.timeline).begin(writes.iter().flat_map(Write::stamps).collect());
            while try_join_all(writes.iter().map(|write| write.send(&client))).await.is_err() {
                host += 1;
                client = self.connect_from(&mut host).await;
            }
            lock(&self.timeline).acknowledge(self.dialler.recorder.now());
            let is_durable = match self.role {
                Role::Flusher if is_rough && random.one_in(20) => self.flush_elsewhere(host + 1).await.is_ok(),
                Role::Flusher => random.one_in(4) && client.flush().await.is_ok(),
                Role::Fua => writes[0].is_fua,
                role => role == Role::WriteThrough,
            };
            if is_durable {
                let mut timeline = lock(&self.timeline);
                let rounds = timeline.acknowledged_rounds();
                timeline.promise(rounds);
            }
            if is_rough && self.role == Role::Mover && random.one_in(30) {
                host += 1;
                client = self.connect_from(&mut host).await;
            }
            if is_stream {
                sleep(random.millis(200, 450)).await;
            } else if !is_rough || self.role != Role::Flood {
                sleep(if is_rough { random.millis(0, 10) } else { random.millis(20, 100) }).await;
            }
        }
    }

    pub fn drain(&self, rig: &Rig) -> Result<()> {
        let rounds = lock(&self.timeline).acknowledged_rounds();
        rig.operate(&["drain", &self.name]).map(|()| lock(&self.timeline).promise(rounds))
    }

    pub fn read_through_host(&self, rig: &Rig) -> Result<Content> {
        self.read(rig, &self.dialler.hosts[self.role as usize % self.dialler.hosts.len()])
    }

    /// The origin, overlaid by the listed blocks of the volume. The others may hold direct writes that a cut has lost.
    pub fn read_from_array(&self, rig: &Rig) -> Result<Content> {
        stored::read_reopened(&Storage::of_lab(rig.lab), &self.name).map(|bytes| stamps_in(&bytes).collect())
    }

    pub fn read_volume(&self, rig: &Rig) -> Result<Content> {
        self.read(rig, &self.dialler.array)
    }

    fn read(&self, rig: &Rig, uri: &str) -> Result<Content> {
        let read = async {
            let (client, mut content) =
                (Client::connect(&uri.replace("{disk}", &self.name).parse()?).await?, Content::new());
            for offset in (0..(self.blocks * BLOCK_BYTES) as u64).step_by(READ_BYTES as usize) {
                let bytes = client.read(offset, READ_BYTES as u32).await?;
                content.extend(stamps_in(&bytes));
            }
            anyhow::Ok(content)
        };
        let content = rig.runtime.block_on(async { timeout(STUCK_AFTER, read).await? });
        content.with_context(|| format!("can't read {} at {uri}", self.name))
    }

    /// Starts the VM on this host, or else on the next one that can.
    async fn connect_from(&self, host: &mut usize) -> Client {
        loop {
            if let Ok(grant) = self.dialler.attach(self.export, *host % self.dialler.hosts.len()).await
                && let Ok(client) = self.dialler.open_unrecorded(grant).await
            {
                return client;
            }
            *host += 1;
            sleep(Duration::from_millis(20)).await;
        }
    }

    /// The migration is given up afterwards.
    async fn flush_elsewhere(&self, host: usize) -> Result<()> {
        let grant = self.dialler.attach_incoming(self.export, host % self.dialler.hosts.len()).await?;
        self.dialler.open_unrecorded(grant).await?.flush().await?;
        _ = self.dialler.detach(grant).await;
        Ok(())
    }

    /// Each write has a part of the disk to itself.
    fn draw_round(&self, is_rough: bool, random: &mut Random) -> Vec<Write> {
        let is_fua = self.role == Role::Fua && random.one_in(4);
        let count = if is_fua { 1 } else { 1 + random.index(if is_rough { 8 } else { 2 }) };
        let (part, longest) = (self.blocks / count, if is_rough && self.role == Role::Flood { 100 } else { 4 });
        let draw = |index: usize| {
            let length = 1 + random.index(longest);
            let start = index * part + random.index(part - length + 1);
            let first = if random.one_in(10) { Stamp::ZERO } else { new_content(random) };
            Write { blocks: start..start + length, first, is_fua }
        };
        (0..count).map(draw).collect()
    }

    /// A run of 256 KiB or more, and a small write or a trim among the earlier runs, which the last cut may have lost.
    fn draw_run(&self, random: &mut Random) -> Vec<Write> {
        const LONGEST_BLOCKS: usize = 96;
        const BEHIND_BLOCKS: usize = 2048;
        let length = 64 + random.index(LONGEST_BLOCKS - 63);
        let passed = self.streamed.fetch_add(length + random.index(3), Ordering::Relaxed);
        let start = passed % (self.blocks - LONGEST_BLOCKS);
        let run = Write { blocks: start..start + length, first: new_content(random), is_fua: false };
        let earlier_end = start.saturating_sub(random.index(BEHIND_BLOCKS));
        let blocks = earlier_end.saturating_sub(1 + random.index(24))..earlier_end;
        let first = if random.one_in(3) { Stamp::ZERO } else { new_content(random) };
        [run, Write { blocks, first, is_fua: false }].into_iter().filter(|write| !write.blocks.is_empty()).collect()
    }
}

fn new_content(random: &mut Random) -> Stamp {
    Stamp(random.next_u64() >> 1 | 1 << 62)
}

fn stamps_in(bytes: &[u8]) -> impl Iterator<Item = Stamp> {
    bytes.chunks(BLOCK_BYTES).map(|block| match recognise(block)[..] {
        [Stretch { first, .. }] => first,
        _ => Stamp::GARBAGE,
    })
}

impl Write {
    fn stamps(&self) -> impl Iterator<Item = (usize, Stamp)> {
        self.blocks.clone().zip((0..).map(|index| self.first.after(index * SECTORS_PER_BLOCK)))
    }

    fn send(&self, client: &Client) -> Pending {
        let (offset, length) = ((self.blocks.start * BLOCK_BYTES) as u64, (self.blocks.len() * BLOCK_BYTES) as u32);
        let (command, sectors) = match self.first {
            Stamp::ZERO => (Command::Trim, 0),
            _ => (Command::Write, self.blocks.len() as u32 * SECTORS_PER_BLOCK),
        };
        let request =
            Request { flags: if self.is_fua { Request::FUA } else { 0 }, ..Request::new(command, offset, length) };
        client.submit(request, |out| out.extend(self.first.generate(sectors)))
    }
}
