//! Making images: claim the name, fill or adopt the volume, index it, flush the manifest, and only then publish.

use crate::disks::adopt::Companions;
use crate::folders::{compare_home, open_closed};
use crate::images::unpack::{
    Packing, Sha256, ensure_has_checksum, ensure_has_its_partitions, ensure_looks_unpacked, unpack,
};
use crate::images::volumes::{Stamp, open_afresh};
use crate::images::writers::ensure_no_writer;
use crate::names::claims::path_in_command;
use crate::names::disk_names::Heir;
use crate::names::limits::{check_name, check_size};
use crate::upgrade::ensure_old_daemons_have_ended;
use crate::{Content, Indexing, NameReuse, Operator, names::image_names};
use anyhow::{Context, Result, anyhow, bail, ensure};
use blockpool_array::manifests::Manifest;
use blockpool_array::{Access, FileLock, Holes, identity_link};
use blockpool_block::{DiskRecord, Fingerprint, Image, Volume};
use blockpool_cluster::etcd::{Claim, Claimed};
use blockpool_store::Position;
use std::fs::{File, Metadata};
use std::io::{IsTerminal, Seek, SeekFrom, stdin};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};
use std::path::Path;

const STANDARD_INPUT: &str = "-";

/// What the operator says of the file that is imported.
#[derive(Clone)]
pub struct Declared {
    pub content: Content,
    /// Without it the file's name decides.
    pub format: Option<Packing>,
    /// The disk's, once it is unpacked.
    pub size_bytes: Option<u64>,
    /// The file's, as it is given.
    pub sha256: Option<Sha256>,
}

impl Declared {
    pub const AS_IT_IS: Declared = Declared { content: Content::AsItIs, format: None, size_bytes: None, sha256: None };
}

impl Operator {
    pub async fn import_image(&self, name: &str, path: &Path, declared: &Declared) -> Result<()> {
        self.import_image_with(name, path, declared, self.name_reuse).await
    }

    pub(crate) async fn import_image_with(
        &self,
        name: &str,
        path: &Path,
        declared: &Declared,
        reuse: NameReuse,
    ) -> Result<()> {
        check_name(name)?;
        let shown = if path == STANDARD_INPUT { "standard input".into() } else { path.display().to_string() };
        let (file, known_bytes) = open_source(path).with_context(|| format!("can't read {shown}"))?;
        let stamp = Stamp::of(&file)?;
        let lock = known_bytes.map(|_| FileLock::take(&file, Access::ReadOnly));
        let (_lock, size_bytes) = (lock.transpose().with_context(|| shown.clone())?, known_bytes.unwrap_or(0));
        ensure_no_writer(&file, Path::new(""), &shown)?;
        self.ensure_is_whole(&file).await?;
        let source = self.drained_disk_in(&file, size_bytes).await?;
        let (content, bars, cant_import) = (declared.content, self.bars, || format!("can't import {shown}"));
        let packing = match content {
            Content::AsItIs => Packing::default(),
            // A disk's volume has the disk's name, which says nothing of its content.
            Content::RawOnly if source.is_some() => declared.format.unwrap_or_default(),
            Content::RawOnly => Packing::of(path, declared.format).with_context(cant_import)?,
        };
        let is_raw = packing == Packing::default();
        // A compressor whose input fails ends its stream in order, and a parallel one may die between two streams.
        let shows_a_cut = packing.container.is_some() || declared.size_bytes.is_some() || declared.sha256.is_some();
        ensure!(
            known_bytes.is_some() || shows_a_cut,
            "nothing would show that a raw disk from {shown} was cut short; add --size with the disk's size, or --sha256; \
             if it is no raw disk, add --format instead, as in --format qcow2 or --format qcow2.xz"
        );
        let is_spooled = !is_raw || known_bytes.is_none();
        let check = async |raw: &File, raw_bytes: u64| {
            if content == Content::RawOnly && packing.container.is_none() && source.is_none() {
                ensure_looks_unpacked(raw, packing).with_context(cant_import)?;
                if !shows_a_cut {
                    ensure_has_its_partitions(raw, raw_bytes).with_context(cant_import)?;
                }
            }
            if let Some(expected) = declared.size_bytes {
                let differs =
                    format!("{shown} gives a disk of {raw_bytes} bytes, and not of {expected} as --size says");
                ensure!(raw_bytes == expected, differs);
            }
            if is_raw {
                return self.check_raw(raw, &shown, raw_bytes, content).await;
            }
            let checked = self.check_raw(raw, &format!("the content of {shown}"), raw_bytes, content).await;
            checked.context("this is refused after unpacking, which you must do yourself before any --as-is")
        };
        if !is_spooled {
            check(&file, size_bytes).await?;
            if let Some(expected) = declared.sha256.clone() {
                ensure_has_checksum(&file, size_bytes, expected, bars).with_context(cant_import)?;
            }
        }
        let command = import_command(path, declared)?;
        let (claims, claim) = (self.claims(), Claim::to_make(command));
        claims.make_way_for_volume(name, &claim).await?;
        let claimed = claims.take(name, &claim).await?;
        self.ensure_no_reader_awaits_with(&claimed, Heir::New, reuse).await?;
        let fill = async {
            let (mut raw, mut raw_bytes) = (file.try_clone()?, size_bytes);
            if is_spooled {
                let checksum = declared.sha256.clone();
                let unpacked = tokio::task::spawn_blocking(move || unpack(raw, known_bytes, packing, checksum, bars));
                raw = unpacked.await?.with_context(cant_import)?;
                raw_bytes = raw.metadata()?.len();
                check(&raw, raw_bytes).await?;
            }
            let volume = claims.make_unfilled(&claimed, raw_bytes).await?;
            let holes = Holes::of(&raw).context("can't flush the file")?;
            // The checksum was of all that reads give, so the image must have just that.
            let holes = if declared.sha256.is_some() && packing.container.is_none() { Holes::Doubted } else { holes };
            let digest = self.copy_in_and_index(&raw, holes, &volume).await?;
            let is_unused = self.drained_disk_in(&file, size_bytes).await? == source;
            ensure!(is_unused, "{shown} was used as a disk during the import; stop its VM, and drain it");
            let is_unchanged = Stamp::of(&file)? == stamp && stamp.is_none_or(|it| it.size_bytes == size_bytes);
            ensure!(is_unchanged, "{shown} has changed during the import; wait until whatever writes it has ended");
            claims.finish_filling(&volume).await.map(|()| (digest, volume))
        };
        let (digest, volume) = claims.or_undo(&claimed, fill).await?;
        self.publish_image(&claimed, volume, Some(digest), reuse).await
    }

    async fn check_raw(&self, file: &File, shown: &str, size_bytes: u64, content: Content) -> Result<()> {
        check_size(size_bytes).with_context(|| shown.to_owned())?;
        let read = async |offset, length| {
            let mut bytes = vec![0; length];
            file.read_exact_at(&mut bytes, offset).map(|()| bytes).with_context(|| format!("can't read {shown}"))
        };
        let holes = Holes::of(file).with_context(|| format!("can't flush {shown}"))?;
        let next_data = async |offset| Ok(holes.next_data(file, offset..size_bytes));
        self.check_content(content, shown, size_bytes, next_data, read).await
    }

    /// Fails for a file of the array that an import or a restore has yet to fill, or that is a left-out disk's volume.
    async fn ensure_is_whole(&self, file: &File) -> Result<()> {
        let Some(folder) = &self.folder else { return Ok(()) };
        let is_it = recognizer_of(file)?;
        // Such a copy is never a link, and what a link leads to may hang.
        let is_file = |path: &Path| !path.is_symlink() && is_it(path);
        for name in self.array.list().await?.iter().filter(|name| is_file(&folder.join(name))) {
            ensure!(
                self.array.unfilled_identity(name).await?.is_none(),
                "{name} on the array is an incomplete copy, of an import or a restore that has not finished"
            );
        }
        let left_out = self.left_out().await?;
        match left_out.iter().find(|it| it.is_disk() && is_it(&identity_link(folder, it.identity))) {
            Some(disk) => bail!(
                "this is the volume of a disk that this cluster doesn't know ({disk}), and may lack its last writes; \
                 `blockpool disk restore` brings that disk back, or to take the file as it is, import a copy"
            ),
            None => Ok(()),
        }
    }

    /// The position of the disk whose home volume this file is, if any. Fails if the volume may differ from that disk (R33).
    async fn drained_disk_in(&self, file: &File, size_bytes: u64) -> Result<Option<Position>> {
        let Some(folder) = &self.folder else { return Ok(None) };
        let is_file = recognizer_of(file)?;
        let is_it = |home: &Volume| home.size_bytes <= size_bytes && is_file(&folder.join(&*home.name));
        let disks = self.etcd.disks().await?;
        let Some(DiskRecord { id, name, .. }) = disks.iter().find(|disk| disk.home.as_ref().is_some_and(is_it)) else {
            return Ok(None);
        };
        let compare = async {
            let head = self.heads_of(*id).await?.current().context("its folder is lost or old")?.clone();
            let view = open_closed(&self.array, *id, &head).await?;
            let origin = self.origin_of(&view).await;
            self.bars
                .while_checking(name, compare_home(&self.array, &view, origin.as_ref()))
                .await
                .map(|()| Some(head.base))
        };
        compare.await.map_err(|why| {
            anyhow!(
                "this is the volume of disk {name}, and may lack its last writes ({why:#}); stop its VM, and run \
                 `blockpool drain {name}`"
            )
        })
    }

    /// Nothing may write to the volume ever again.
    pub async fn adopt_image(
        &self,
        name: &str,
        content: Content,
        indexing: Indexing,
        companions: Companions,
    ) -> Result<()> {
        check_name(name)?;
        ensure_old_daemons_have_ended(self).await?;
        let no_index = if matches!(indexing, Indexing::Skip) { " --no-index" } else { "" };
        let command = format!("image adopt NAME{no_index}{}{}", content.option(), companions.option());
        let claims = self.claims();
        let claimed = claims.take(name, &Claim::to_adopt(command)).await?;
        self.ensure_no_reader_awaits(&claimed, Heir::Adopted).await?;
        let prepare = async {
            let (volume, _lock) = self.adopt_volume(&claimed, Access::ReadOnly, content, companions).await?;
            Ok((self.unless_written(&volume, self.index_volume(&volume, indexing)).await?, volume))
        };
        let (index, volume) = claims.or_undo(&claimed, prepare).await?;
        self.publish_image(&claimed, volume, index, self.name_reuse).await
    }

    pub(crate) async fn publish_image(
        &self,
        claimed: &Claimed,
        volume: Volume,
        index: Option<Fingerprint>,
        reuse: NameReuse,
    ) -> Result<()> {
        let image = Image { id: claimed.new_image_id(), volume, index };
        let prepare = async {
            self.create_trace_volume(image.volume.id).await?;
            image_names::give_to_image(&self.array, &image, reuse).await?;
            self.try_to_borrow_trace(&image).await
        };
        self.claims().or_undo(claimed, prepare).await?;
        self.claims().finish(claimed, Manifest::Image(image)).await
    }
}

/// As a claim records it.
pub(crate) fn import_command(path: &Path, declared: &Declared) -> Result<String> {
    let path = if path == STANDARD_INPUT { path.display().to_string() } else { path_in_command(path)? };
    let Declared { content, format, size_bytes, sha256 } = declared;
    let options = [
        format.map(|format| format!(" --format {format}")),
        size_bytes.map(|bytes| format!(" --size {bytes}B")),
        sha256.as_ref().map(|sha256| format!(" --sha256 {sha256}")),
    ];
    Ok(format!("image import NAME {path}{}{}", content.option(), String::from_iter(options.into_iter().flatten())))
}

/// Tells whether a path leads to this file's content, also through another mount or device.
fn recognizer_of(file: &File) -> Result<impl Fn(&Path) -> bool + use<>> {
    let (overlaps, file) = (blockpool_array::overlap_with(file), file.metadata()?);
    let is_file = move |other: Metadata| match file.file_type().is_block_device() {
        true => other.rdev() == file.rdev(),
        false => (other.dev(), other.ino()) == (file.dev(), file.ino()),
    };
    Ok(move |path: &Path| path.metadata().is_ok_and(&is_file) || overlaps(path))
}

/// Seeking finds the size of a block device too. A pipe has none.
fn open_source(path: &Path) -> Result<(File, Option<u64>)> {
    let mut file =
        if path == STANDARD_INPUT { stdin().as_fd().try_clone_to_owned()?.into() } else { open_afresh(path)? };
    let kind = file.metadata()?.file_type();
    ensure!(!kind.is_dir(), "it is a folder");
    ensure!(!file.is_terminal(), "it is a terminal");
    if kind.is_fifo() || kind.is_socket() {
        return Ok((file, None));
    }
    let size_bytes = file.seek(SeekFrom::End(0))?;
    file.rewind()?;
    Ok((file, Some(size_bytes)))
}
