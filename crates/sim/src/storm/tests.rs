//! These run with real blocks, on loads that are small enough for that.

use super::desktop::{Desktop, Next};
use super::figures::{Figures, TABLES, columns};
use super::play::Run;
use super::rows::{self, Plan, Row};
use super::scoreboard::Scoreboard;
use crate::site::blocks::block;
use blockpool_block::{Block, DiskId, Folder, FolderOp, FolderReply, Payload, Volume, VolumeId};
use blockpool_disk::{Reply, Request};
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
    assert!(troubled.0["look"] > calm.0["look"] && troubled.0["not taken %"] == 0.0, "{calm:?} {troubled:?}");
}

#[test]
fn reads_for_merges_and_of_own_files_are_told_apart() {
    let [aligned, unaligned, own] = ["office", "unaligned", "own-files"].map(|name| play(tiny(name), 0));
    assert!(unaligned.0["merge"] > 1.5 * aligned.0["merge"], "{aligned:?} {unaligned:?}");
    assert!(own.0["own"] > 100.0 && aligned.0["own"] < 100.0, "{aligned:?} {own:?}");
}

#[test]
fn new_data_is_written_once_to_a_clone_and_twice_to_an_adopted_volume() {
    let play = |uses_clones| Run::new(&Plan { uses_clones, ..tiny("stream").plan(0) }).play().unwrap();
    let [clones, adopted] = [true, false].map(play);
    assert!(clones.0["batch"] > 0.0 && clones.0["write-back"] == 0.0, "{clones:?}");
    assert!(adopted.0["batch"].min(adopted.0["write-back"]) > 0.9 * clones.0["batch"], "{clones:?} {adopted:?}");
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
fn a_wrong_block_on_a_home_volume_fails_the_check() {
    let plan = Plan { uses_clones: false, ..Row { desktops: 1, ..tiny("office") }.plan(0) };
    let mut run = Run::new(&plan);
    run.play_stage(&plan.stages[0]).unwrap();
    let volume = run.stored_view(0).unwrap().description().home.clone().unwrap().volume;
    let addr = run.site.volumes.written_addresses(&volume).next().unwrap();
    run.site.volumes.write(&volume, addr, [Block::ZERO]);
    assert!(run.check_disk(0).is_err());
}

#[test]
fn so_does_a_wrong_block_in_a_segment_or_a_missing_segment() {
    let (plan, folder) = (Row { desktops: 1, ..tiny("office") }.plan(0), Folder::Disk(DiskId(0)));
    for is_missing in [false, true] {
        let mut run = Run::new(&plan);
        run.play_stage(&plan.stages[0]).unwrap();
        let Ok(FolderReply::Files(files)) = run.site.folders.perform(FolderOp::ListFiles { folder }) else { panic!() };
        let file = files.into_iter().rfind(|file| file.ends_with(".log")).unwrap();
        let harm = match is_missing {
            true => FolderOp::Delete { folder, file },
            false => FolderOp::Write { folder, file, offset: 32 << 10, payload: vec![Payload::Block(Block::ZERO)] },
        };
        run.site.folders.perform(harm).unwrap();
        assert!(run.check_disk(0).unwrap_err().contains("wrong or missing"));
    }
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
    let tails = [
        "longest stall s",
        "read p99 ms",
        "write p99 ms",
        "unlogged s",
        "peer changes",
        "home changes",
        "ordinary stall s",
        "owner changes",
        "k entries moved",
        "k second asks",
        "hang-ups",
    ];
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
