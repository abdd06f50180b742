//! Gives fingerprints to the unwritten blocks of an adopted volume (D13). Write-back has never touched those.

use super::edit::{Edit, Finding};
use super::progress::Progress;
use crate::blocks;
use crate::description::Home;
use crate::error::Result;
use crate::extent::{Content, Extent};
use crate::files::Files;
use crate::io::{HomeOp, Io};
use crate::map::{LayerBuilder, Map};
use crate::output::Output;
use crate::view::View;
use blockpool_block::{BLOCK_BYTES, BlockAddr, Volume};
use futures::future::{Either, select};
use std::collections::VecDeque;
use std::pin::pin;

/// One job reads this many full groups of blocks, which is 1 GiB. Other upkeep can run between two such jobs.
const GROUPS: u64 = 16;

/// Even a job that is hurried reads 4 MiB, which costs about as much as its commit. So no guest can starve the work.
const LEAST_BLOCKS: u64 = 1024;

/// A block is a bad sector once so many more reads of it have failed, with a good read of another block after each.
const TRIES: usize = 4;

pub(super) async fn next_part<I: Io>(
    output: &Output<'_, I>,
    view: &View,
    home: &Home,
    mut progress: Progress,
) -> Result<Edit> {
    let (files, at_once) = (output.files, u64::from(output.settings.job_blocks));
    let untried = progress.untried(home);
    let mut end = untried.end.min(untried.start.saturating_add(GROUPS * at_once));
    let map = Map::of_layers(&view.0.checkpoint.layers, &view.0.map.cache);
    let (mut scan, mut layer) = (map.scan(untried.start..end), LayerBuilder::new(output, Some(&map)));
    let mut has_read = false;
    'job: while let Some(extents) = scan.next(files).await {
        if extents.iter().any(|extent| extent.content == Content::Unreadable) {
            return Err(scan.failure());
        }
        let mut adopted = VecDeque::from(view.mark_adopted(extents));
        adopted.retain(|extent| extent.content == Content::Adopted);
        while !adopted.is_empty() {
            let group = blocks::take_group(&mut adopted, files.io.job_blocks(at_once as usize) as u64);
            if let Either::Right((found, _)) = select(pin!(files.io.hurried()), pin!(read(files, home, &group))).await {
                layer.extend(found.inspect(|found| progress.note(found))?).await?;
                has_read = true;
                continue;
            }
            end = group[0].range.start;
            if !has_read {
                let least = blocks::take_group(&mut group.into(), LEAST_BLOCKS);
                layer.extend(read(files, home, &least).await.inspect(|found| progress.note(found))?).await?;
                end = least[least.len() - 1].range.end;
            }
            break 'job;
        }
    }
    Ok(Edit { finding: Some(Finding::Fingerprinted(progress.up_to(end))), ..Edit::on_top(view, layer.finish().await?) })
}

/// One entry of the map for each block. A bad sector stays `Adopted`, so it is served if it can be read again.
async fn read(files: Files<'_, impl Io>, home: &Home, group: &[Extent]) -> Result<Vec<Extent>> {
    let addresses = group.iter().flat_map(|extent| extent.range.clone());
    let mut entries = Vec::from_iter(addresses.map(|address| Extent::one(address, Content::Adopted)));
    let lacks = |entry: &Extent| entry.content == Content::Adopted;
    for _ in 0..=TRIES {
        let lacking = Vec::from_iter(entries.iter().filter(|entry| lacks(entry)).cloned());
        let found = blocks::read(files, Some(&home.volume), &lacking).await;
        for (entry, (_, block)) in entries.iter_mut().filter(|entry| lacks(entry)).zip(found) {
            entry.content = block.map_or(Content::Adopted, |block| Content::at_home(block.fingerprint()));
        }
        if !entries.iter().any(lacks) {
            break;
        }
        match entries.iter().find(|entry| !lacks(entry)) {
            Some(sound) => probe(files, &home.volume, sound.range.start).await?,
            None if probe(files, &home.volume, 0).await.is_ok() => {}
            None => probe(files, &home.volume, home.volume.size_bytes.saturating_sub(1) / BLOCK_BYTES as u64).await?,
        }
    }
    // What a guest has read is the disk's content, and a volume that has something else by now is damaged.
    for entry in &mut entries {
        entry.content = files.io.served_adopted(entry.range.start).map_or(entry.content, Content::at_home);
    }
    Ok(entries)
}

/// A volume that fails as a whole has no bad sectors.
async fn probe(files: Files<'_, impl Io>, volume: &Volume, address: BlockAddr) -> Result<()> {
    Ok(files.io.home(volume, HomeOp::Read(address..address + 1), files.purpose).await.map(drop)?)
}
