//! The lab's own way into the array, to set a run up and to check it. Nothing here uses the budget or is counted.

use super::faults::Target;
use super::layer::Base;
use super::mount::Mounts;
use super::state::Array;
use super::volumes::failed;
use super::{Counters, Loss, Lost, MountFault, Scope};
use crate::content::{BLOCK_BYTES, IMAGE_BYTES, Image, Pattern};
use anyhow::Context;
use blockpool_array::{Error, command};
use blockpool_nbd::{Address, Client, ExportInfo, Negotiation, Stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tokio::sync::Mutex;

/// Its data is an [`Instruction`], and its answer a `Result<_, Error>`, both in postcard's encoding.
pub(super) const OPTION: u32 = u32::from_be_bytes(*b"bpl1");

/// As many as surely fit the 8 KiB of an answer to an NBD option, at up to 21 bytes each.
const PAGE_BLOCKS: usize = 380;

/// Blocks, each with its pattern if it is generated content.
type Page = Vec<(u64, Option<u64>)>;

/// New orders go at the end: these are also sent to other builds' arrays.
#[derive(Serialize, Deserialize)]
pub(super) enum Instruction {
    CreateImage {
        volume: String,
        seed: u64,
        index: u32,
    },
    Clone {
        volume: String,
        from: String,
    },
    Counters,
    Written {
        volume: String,
        from_block: u64,
    },
    /// Takes this connection's requests off the budget and the counters.
    Unmetered,
    BreakMount(MountFault, Scope),
    HealMounts(Option<String>),
    SuperviseMount(String, PathBuf),
    CutMountsPower(Loss),
}

/// A block's content.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Written {
    Pattern(Pattern),
    Bytes(Vec<u8>),
    Zeros,
}

impl Written {
    pub fn bytes(&self) -> Vec<u8> {
        let mut bytes = vec![0; BLOCK_BYTES];
        match self {
            Written::Pattern(pattern) => pattern.fill(0, &mut bytes),
            Written::Bytes(stored) => bytes.clone_from(stored),
            Written::Zeros => {}
        }
        bytes
    }
}

/// Clones share one connection, and take turns on it.
#[derive(Clone)]
pub struct Control {
    address: Address,
    negotiation: Arc<Mutex<Negotiation<Box<dyn Stream>>>>,
}

impl Control {
    pub async fn connect(address: SocketAddr) -> anyhow::Result<Control> {
        let address = Address::Tcp(address.to_string());
        Ok(Control { negotiation: Arc::new(Mutex::new(negotiate(&address).await?)), address })
    }

    /// A volume whose content is generated when it is read. It is also a file of the mounts, if there are any.
    pub async fn create_image(&self, volume: &str, Image { seed, index }: Image) -> anyhow::Result<()> {
        self.instruct(Instruction::CreateImage { volume: volume.into(), seed, index }).await
    }

    /// On the mounts, a file that already has this name gets the clone's content.
    pub async fn clone_volume(&self, volume: &str, from: &str) -> anyhow::Result<()> {
        self.instruct(Instruction::Clone { volume: volume.into(), from: from.into() }).await
    }

    pub async fn break_mount(&self, fault: MountFault, scope: Scope) -> anyhow::Result<()> {
        self.instruct(Instruction::BreakMount(fault, scope)).await
    }

    pub async fn heal_mounts(&self, mount: Option<&str>) -> anyhow::Result<()> {
        self.instruct(Instruction::HealMounts(mount.map(str::to_owned))).await
    }

    pub async fn cut_mounts_power(&self, loss: Loss) -> anyhow::Result<Lost> {
        self.instruct(Instruction::CutMountsPower(loss)).await
    }

    pub async fn supervise_mount(&self, mount: &str, socket: &Path) -> anyhow::Result<()> {
        self.instruct(Instruction::SuperviseMount(mount.into(), socket.into())).await
    }

    pub async fn counters(&self) -> anyhow::Result<Counters> {
        self.instruct(Instruction::Counters).await
    }

    /// Every block written or discarded since the volume was made, in order. All others are as they were then.
    pub async fn written(&self, volume: &str) -> anyhow::Result<Vec<(u64, Written)>> {
        let mut blocks = Page::new();
        loop {
            let from_block = blocks.last().map_or(0, |(block, _)| block + 1);
            let page: Page = self.instruct(Instruction::Written { volume: volume.into(), from_block }).await?;
            blocks.extend(&page);
            if page.len() < PAGE_BLOCKS {
                break;
            }
        }
        let client = self.open(volume).await?;
        let read = |block: u64| {
            let offset = block * BLOCK_BYTES as u64;
            client.read(offset, (client.info().size_bytes - offset).min(BLOCK_BYTES as u64) as u32)
        };
        let reads: Vec<_> =
            blocks.into_iter().map(|(block, pattern)| (block, pattern.ok_or_else(|| read(block)))).collect();
        let mut written = Vec::with_capacity(reads.len());
        for (block, pattern) in reads {
            written.push(match pattern {
                Ok(pattern) => (block, Written::Pattern(Pattern(pattern))),
                Err(read) => (block, Written::Bytes(read.await?.into())),
            });
        }
        Ok(written)
    }

    /// A client whose requests take no time.
    pub async fn open(&self, volume: &str) -> anyhow::Result<Client> {
        self.open_unmetered(volume).await.map(|(stream, info)| Client::new(stream, info))
    }

    /// A connection for operations on folders, which take no time and meet no faults.
    pub async fn open_folders(&self) -> anyhow::Result<Box<dyn Stream>> {
        Ok(self.open_unmetered(command::FOLDERS_EXPORT).await?.0)
    }

    async fn open_unmetered(&self, export: &str) -> anyhow::Result<(Box<dyn Stream>, ExportInfo)> {
        let mut negotiation = negotiate(&self.address).await?;
        ask::<()>(&mut negotiation, Instruction::Unmetered).await?;
        Ok(negotiation.go(export).await?)
    }

    async fn instruct<T: DeserializeOwned>(&self, instruction: Instruction) -> anyhow::Result<T> {
        ask(&mut *self.negotiation.lock().await, instruction).await
    }
}

async fn negotiate(address: &Address) -> anyhow::Result<Negotiation<Box<dyn Stream>>> {
    let stream = address.connect().await.with_context(|| format!("can't reach the array at {address}"))?;
    Ok(Negotiation::start(stream).await?)
}

async fn ask<T: DeserializeOwned>(
    negotiation: &mut Negotiation<Box<dyn Stream>>,
    instruction: Instruction,
) -> anyhow::Result<T> {
    let answer = negotiation.extension(OPTION, &postcard::to_stdvec(&instruction)?).await?;
    Ok(postcard::from_bytes::<Result<T, Error>>(&answer)??)
}

impl Array {
    pub(super) fn obey(&self, instruction: Instruction) -> postcard::Result<Vec<u8>> {
        use postcard::to_stdvec as encode;
        match instruction {
            Instruction::CreateImage { volume, seed, index } => {
                let created = self.volumes.create(&volume, None, IMAGE_BYTES, Base::Generated { seed, index });
                encode(&created.and_then(|()| self.export(&volume)))
            }
            Instruction::Clone { volume, from } => {
                encode(&self.volumes.clone_volume(&volume, None, &from).and_then(|()| self.export(&volume)))
            }
            Instruction::BreakMount(fault, scope) => encode(&self.inject(fault, &scope)),
            Instruction::HealMounts(_) if self.mounts.is_none() => {
                self.faults.clear(None);
                encode(&Ok::<_, Error>(()))
            }
            Instruction::HealMounts(mount) => encode(&self.with_mounts(|mounts| mounts.heal(mount.as_deref()))),
            Instruction::CutMountsPower(loss) => encode(&self.with_mounts(|mounts| mounts.cut_power(&loss))),
            Instruction::SuperviseMount(mount, socket) => encode(&self.with_mounts(|mounts| {
                mounts.supervise(mount, socket);
                Ok(())
            })),
            Instruction::Counters => encode(&Ok::<_, Error>(self.counters())),
            Instruction::Written { volume, from_block } => encode(&self.written(&volume, from_block)),
            Instruction::Unmetered => encode(&Ok::<_, Error>(())),
        }
    }

    fn inject(&self, fault: MountFault, scope: &Scope) -> Result<(), Error> {
        if self.mounts.is_some() {
            return self.with_mounts(|mounts| mounts.inject(fault, scope));
        }
        if scope.mount.is_some() || !matches!(fault, MountFault::Hang | MountFault::Fail | MountFault::Full) {
            let why = "the stand-in array can only hang, fail or be full, and for all hosts alike; use --backend mount";
            return Err(Error::Failed(why.into()));
        }
        self.faults.add(fault, None, Target::named(&self.folders.root, scope).map_err(failed)?);
        Ok(())
    }

    /// Shows the volume as a file on the mounts, if there are any.
    pub(super) fn export(&self, name: &str) -> Result<(), Error> {
        let Some(mounts) = &self.mounts else { return Ok(()) };
        mounts.show(name, self.volumes.get(name)?).map_err(failed)
    }

    fn with_mounts<T>(&self, action: impl FnOnce(&Mounts) -> std::io::Result<T>) -> Result<T, Error> {
        let mounts = self.mounts.as_ref().ok_or(Error::Failed("this array has no mounts".into()))?;
        action(mounts).map_err(|error| Error::Failed(error.to_string()))
    }

    fn written(&self, volume: &str, from_block: u64) -> Result<Page, Error> {
        let page = self.volumes.get(volume)?.view(|volume| {
            let (mut blocks, mut bytes) = (volume.written(), [0; BLOCK_BYTES]);
            blocks.remove_range(..from_block);
            let recognise = |block| {
                volume.read(block * BLOCK_BYTES as u64, &mut bytes, |_, _| {})?;
                Ok((block, Pattern::recognise(&bytes).map(|pattern| pattern.0)))
            };
            blocks.iter().take(PAGE_BLOCKS).map(recognise).collect()
        });
        page.map_err(failed)
    }
}
