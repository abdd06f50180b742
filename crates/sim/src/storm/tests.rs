//! These run with real blocks, on loads that are small enough for that.

use super::desktop::{Desktop, Next};
use super::figures::{Figures, TABLES, columns};
use super::play::Run;
use super::rows::{self, Plan, Row};
use super::scoreboard::Scoreboard;
use crate::site::blocks::block;
use blockpool_block::{Block, DiskId, Volume, VolumeId};
use blockpool_disk::{Reply, Request, redo};
use blockpool_workload::content::{IMAGE_BYTES, Image};
use blockpool_workload::load::FREE_START;
use blockpool_workload::script::{Script, Step};
use blockpool_workload::trace::Kind;
use std::rc::Rc;

fn tiny(name: &str) -> Row {
    let row = rows::all().into_iter().find(|row| row.name == name).unwrap();
    Row { hosts: 3, memory_bytes: 64 << 20, desktops: 4, spread_s: 1.5, sample: 64, has_indexes: false, ..row }
}

fn play(row: Row, shuffle: u64) -> Figures {
    let figures = Run::new(&row.plan(shuffle)).play().unwrap();
    let (_, reads) = TABLES[2];
    let purposes = reads.iter().filter(|column| column.name != "perfect cache").map(|column| figures.0[column.name]);
    assert_eq!(purposes.sum::<f64>(), figures.0["read ops"], "each op has one purpose: {figures:?}");
    figures
}

#[test]
fn a_run_is_the_same_each_time_unless_it_is_reshuffled() {
    let [first, again, reshuffled] = [0, 0, 1].map(|shuffle| play(tiny("storm-cold"), shuffle));
    assert_eq!(first, again);
    assert_ne!(first, reshuffled);
}

#[test]
fn new_versions_have_an_index_and_a_borrowed_trace_to_read() {
    let [cold, rollout] = ["head-cold", "head-rollout"].map(|name| play(Row { has_indexes: true, ..tiny(name) }, 0));
    assert!(rollout.0["index"] > 0.0 && rollout.0["trace"] > cold.0["trace"], "{cold:?} {rollout:?}");
}

#[test]
fn a_killed_hosts_desktops_boot_again_elsewhere() {
    let [calm, troubled] = ["storm-small", "storm-kill"].map(|name| play(tiny(name), 0));
    assert!(troubled.0["takeover"] > calm.0["takeover"] && troubled.0["not taken %"] == 0.0, "{calm:?} {troubled:?}");
}

#[test]
fn reads_for_merges_and_of_own_files_are_told_apart() {
    let [aligned, unaligned, own] = ["office", "unaligned", "own-files"].map(|name| play(tiny(name), 0));
    assert!(unaligned.0["merge"] > 1.5 * aligned.0["merge"], "{aligned:?} {unaligned:?}");
    assert!(own.0["own volume"] > 100.0 && aligned.0["own volume"] < 100.0, "{aligned:?} {own:?}");
}

#[test]
fn new_data_is_written_directly_to_a_clone_and_through_the_ring_to_an_adopted_volume() {
    let play = |uses_clones| Run::new(&Plan { uses_clones, ..tiny("stream").plan(0) }).play().unwrap();
    let [clones, adopted] = [true, false].map(play);
    assert!(clones.0["direct"] > 0.0 && clones.0["ring"] < adopted.0["ring"], "{clones:?} {adopted:?}");
    assert!(adopted.0["direct"] == 0.0 && adopted.0["apply"] > clones.0["apply"], "{clones:?} {adopted:?}");
}

#[test]
fn a_wrong_block_of_an_image_fails_the_run() {
    let plan = Row { desktops: 1, ..tiny("hot-blocks") }.plan(0);
    let mut run = Run::new(&plan);
    let image = Volume::new("image-0", VolumeId(0), IMAGE_BYTES);
    run.site.volumes.write(&image, Image::new(plan.setup.seed, 0).place(FREE_START) / 4096 + 7, [Block::ZERO]);
    assert!(run.play().unwrap_err().contains("a wrong reply"));
}

#[test]
fn a_wrong_block_after_the_drain_fails_the_check() {
    let plan = Row { desktops: 1, ..tiny("office") }.plan(0);
    let mut run = Run::new(&plan);
    run.play_stage(&plan.stages[0]).unwrap();
    let volume = run.site.etcd.get(DiskId(0)).record.volume;
    let addr = run.site.volumes.written_addresses(&volume).next().unwrap();
    run.site.volumes.write(&volume, addr, [Block::ZERO]);
    assert!(run.check_volume(0).is_err());
}

#[test]
fn a_block_map_that_lacks_a_written_block_fails_the_check() {
    let plan = Row { desktops: 1, ..tiny("office") }.plan(0);
    let mut run = Run::new(&plan);
    let layout = redo::Layout::for_disk(IMAGE_BYTES);
    run.play_stage(&plan.stages[0]).unwrap();
    let redo_log = run.site.etcd.get(DiskId(0)).record.redo_log.unwrap();
    for (addr, block) in redo::first_blocks(layout, redo::Key([9; 32]), &redo::BlockMap::default()) {
        run.site.volumes.write(&redo_log, addr, [block]);
    }
    assert!(run.check_volume(0).unwrap_err().contains("unlisted"));
}

#[test]
fn a_desktop_refuses_what_it_has_overwritten() {
    let image = Image::new(1, 0);
    let old = block(image.pattern(image.place(0) / 4096));
    let read_back = |is_stale: bool| {
        let script = Script::default().then(1, [Step::new(Kind::Write, 512, 1024), Step::new(Kind::Read, 0, 4096)]);
        let mut desktop = Desktop::new(0, image);
        desktop.begin(Rc::new(script), 0);
        let Next::Send { cookie, request: Request::Write { data, .. } } = desktop.next(0) else { panic!() };
        desktop.handle_reply(cookie, &Reply::Written, 1).unwrap();
        let Next::Send { cookie, .. } = desktop.next(1) else { panic!() };
        let mut bytes = *old;
        if !is_stale {
            bytes[512..1536].copy_from_slice(&data);
        }
        desktop.handle_reply(cookie, &Reply::Blocks(vec![Block::new(&bytes)]), 2)
    };
    assert!(read_back(false).is_ok() && read_back(true).is_err());
}

/// The differences of a row from a committed one, both with `old` in all columns but the one that has `new`.
fn differences(column: &str, old: f64, new: f64) -> Vec<String> {
    let mut figures = Figures(columns().map(|column| (column.name.to_owned(), old)).collect());
    let page = Scoreboard(vec![("storm".into(), figures.clone())]).tables();
    figures.0.insert(column.into(), new);
    Scoreboard(vec![("storm".into(), figures)]).differences_from(&Scoreboard::parse(&page))
}

#[test]
fn every_figure_fails_if_it_is_over_a_tenth_worse_or_much_better() {
    let tails = ["longest stall s", "read p99 ms", "write p99 ms", "peer changes", "home changes"];
    for name in columns().map(|column| column.name) {
        let (worse, better) = if tails.contains(&name) { (151_000, 49_000) } else { (111_000, 84_000) };
        assert_eq!(differences(name, 1e5, worse.into()), [format!("storm, {name}: WORSE, from 100000 to {worse}")]);
        assert_eq!(differences(name, 1e5, better.into()), [format!("storm, {name}: better, from 100000 to {better}")]);
        assert!(differences(name, 1e5, 1.09e5).is_empty() && differences(name, 1e5, 0.9e5).is_empty());
        assert_eq!(differences(name, 1e5, f64::NAN).len(), 1);
    }
}

#[test]
fn a_tiny_count_may_double_but_not_grow_large() {
    assert!(differences("peer changes", 2.0, 4.0).is_empty());
    assert_eq!(differences("peer changes", 2.0, 100.0).len(), 1);
}

#[test]
fn a_row_that_only_one_side_has_fails() {
    let committed = Scoreboard::parse(include_str!("../../../../docs/scoreboard.md"));
    assert!(committed.differences_from(&committed).is_empty());
    assert_eq!(Scoreboard::default().differences_from(&committed).len(), rows::all().len());
    assert!(!committed.differences_from(&Scoreboard::parse("")).is_empty());
}
