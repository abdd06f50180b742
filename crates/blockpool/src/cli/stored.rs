//! The commands that read a disk from its folder. Their doc comments are the help text and the manual.

use super::print;
use anyhow::{Result, ensure};
use blockpool_admin::{Bars, FromFolder, Moment, Operator, Source, Tolerance, check_disks, export_disk};
use blockpool_block::VolumeId;
use blockpool_config::Config;
use clap::{Args, Subcommand};
use std::path::{Path, PathBuf};

#[derive(Subcommand)]
pub enum ReadingCommand {
    /// Write a disk to a new, sparse raw file
    ///
    /// Every block is checked, and the file gets its name only once it is whole. A disk that is in use is drained first.
    /// With --from it is as after a power cut.
    Export {
        /// The disk's name
        name: String,
        /// It must not exist
        file: PathBuf,
        /// Write this snapshot of the disk
        #[arg(long, value_name = "NAME")]
        snapshot: Option<String>,
        #[command(flatten)]
        from: FolderArguments,
        #[command(flatten)]
        tolerance: ToleranceArguments,
    },
    /// Read and verify all that these disks need, and fail if anything is damaged
    ///
    /// That is every copy of the map, every block, every snapshot, a plain disk's volume and a clone's image. Nothing is changed.
    Check {
        /// The disks' names
        #[arg(required = true)]
        names: Vec<String>,
        #[command(flatten)]
        from: FolderArguments,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
}

#[derive(Args)]
pub struct FolderArguments {
    /// Read the array's folder, or a snapshot or a copy of it, which needs no host and no etcd
    #[arg(long, value_name = "FOLDER")]
    from: Option<PathBuf>,
    /// The name of the disk's own folder, if its manifest is lost, or if several disks have its name
    #[arg(long, value_name = "ID", requires = "from", value_parser = |text: &str| u64::from_str_radix(text, 16))]
    identity: Option<u64>,
    /// A plain disk's volume, if that is not a file in the folder, as a LUN's snapshot isn't
    #[arg(long, value_name = "PATH", requires = "from")]
    volume: Option<PathBuf>,
    /// A clone's image, if that is not a file in the folder. It must have exactly the content that it had
    #[arg(long, value_name = "PATH", requires = "from")]
    image: Option<PathBuf>,
    /// Take an adopted volume, or an image without an index, although nothing shows that it is the disk's
    // Gains a disk from files that can't be checked. Off, since the wrong file gives a wrong disk without a word. Use it
    // when the files' origin is known otherwise (journal/restore-takes-wrong-image.md).
    #[arg(long, requires = "from")]
    trust_files: bool,
}

#[derive(Args)]
pub struct ToleranceArguments {
    /// Put zeros in the place of blocks that are damaged or unreadable, and name each
    // Gains all that is sound in a damaged disk. Off, since the guide deletes a disk once a trial restore has succeeded.
    // Use it when there is no better copy (journal/commands-without-a-host.md).
    #[arg(long)]
    skip_bad_blocks: bool,
    /// Take the latest state that can be opened, although the disk is known to have had a later one
    // Gains a disk from a folder whose end is damaged, or that was copied while in use. Off, since writes that were
    // reported as durable may be missing. Use it when there is no better copy (journal/commands-without-a-host.md).
    #[arg(long)]
    allow_older: bool,
}

impl FolderArguments {
    pub fn folder(&self) -> Option<FromFolder> {
        let (identity, volume, image) = (self.identity.map(VolumeId), self.volume.clone(), self.image.clone());
        Some(FromFolder { folder: self.from.clone()?, identity, volume, image, trusts_files: self.trust_files })
    }
}

impl From<ToleranceArguments> for Tolerance {
    fn from(ToleranceArguments { skip_bad_blocks, allow_older }: ToleranceArguments) -> Tolerance {
        Tolerance { skips_bad_blocks: skip_bad_blocks, allows_older: allow_older, takes_any_rescue: allow_older }
    }
}

/// With `--from` it needs no configuration.
pub async fn run(config: &Path, command: ReadingCommand) -> Result<()> {
    let (ReadingCommand::Export { from, .. } | ReadingCommand::Check { from, .. }) = &command;
    let (folder, etcd, operator);
    let source = match from.folder() {
        Some(from) => {
            (etcd, folder) = (from.its_etcd(config).await, from);
            Source::Folder(&folder, etcd.as_ref())
        }
        None => {
            operator = Operator::connect(&Config::load(config)?).await?;
            Source::Cluster(&operator)
        }
    };
    match command {
        ReadingCommand::Export { name, file, snapshot, tolerance, .. } => {
            let (snapshot, tolerance) = (snapshot.as_deref(), tolerance.into());
            let moment = Moment { source, name: &name, snapshot, tolerance, bars: Bars::Shown };
            source.unless_array_fails(export_disk(moment, &file)).await
        }
        ReadingCommand::Check { names, json, .. } => {
            let checked =
                source.unless_array_fails(async { Ok(check_disks(source, &names, Bars::Shown).await) }).await?;
            match json {
                true => _ = print::json(&checked),
                false => checked.iter().for_each(|disk| _ = print::text(&print::one_line(&disk.to_string()))),
            }
            let unsound = Vec::from_iter(checked.iter().filter(|disk| !disk.sound));
            ensure!(
                unsound.is_empty(),
                "{} ({} of {} are not sound); see docs/power-cuts.md",
                unsound[0],
                unsound.len(),
                names.len()
            );
            Ok(())
        }
    }
}
