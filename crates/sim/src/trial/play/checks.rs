//! Looks at the array behind the hosts' backs: at each head that lands, and at what a folder alone gives.

use super::goals::Ending;
use super::world::World;
use crate::trial::model::content::{BLOCKS, CELLS, Value, original, values_of};
use crate::trial::model::history::{Floor, Source};
use crate::trial::model::subject::Subject;
use crate::trial::model::verdict::{Checked, Verdict};
use blockpool_block::AttachmentChange::{self, HandoverFrom, HandoverTo};
use blockpool_block::{Attachments, Block, DiskId, Folder, HeadName};
use blockpool_disk::{Head, Prospect, Tenure};
use blockpool_store::testing::MemoryArray;
use blockpool_store::{Content, End, HomeOp, PageCache, Position, Purpose, View, check, extend_by_spare, find_end};
use futures::executor::block_on;
use std::time::Duration;

/// 1.5 times a disk's blocks and the tiny store's slack are 272 KiB. An open segment and the map come on top.
const MOST_FOLDER_BYTES: usize = 448 << 10;

fn end_of(array: &MemoryArray, disk: DiskId, head: &Head) -> blockpool_store::Result<End> {
    block_on(find_end(array, &PageCache::new(1 << 20), disk, head.epoch, head.base, None))
}

/// None for each cell that can't be read.
fn read_all(array: &MemoryArray, view: &View) -> Vec<Option<Value>> {
    let extents = block_on(view.locate(array, 0..BLOCKS, Purpose::GuestRead));
    let mut stored = block_on(view.read(array, &extents, Purpose::GuestRead)).into_iter().map(|(_, block)| block.ok());
    let blocks = extents.iter().flat_map(|extent| extent.range.clone().map(|addr| (addr, extent.content)));
    let blocks = blocks.map(|(addr, content)| match content {
        Content::Unwritten if view.description().origin.is_some() => Some(original(addr)),
        Content::Unwritten | Content::Zeros | Content::KeptZeros => Some(Block::ZERO),
        Content::Block { .. } | Content::Adopted => stored.next().flatten(),
        Content::Unreadable => None,
    });
    blocks
        .flat_map(|block| block.map_or(vec![None; 2], |it| values_of(&[it]).into_iter().map(Some).collect()))
        .collect()
}

fn read_at(array: &MemoryArray, disk: DiskId, position: Position) -> Vec<Option<Value>> {
    let view = block_on(View::open(array, &PageCache::new(1 << 20), disk, position));
    view.map_or(vec![None; CELLS], |view| read_all(array, &view))
}

impl World {
    pub fn head_changed(&mut self, disk: DiskId, from: HeadName, to: HeadName) -> Checked {
        let [from, to] = [from, to].map(|name| Head::try_from(name).expect("hosts write only valid heads"));
        self.trace(|| format!("HEAD of {disk:?}: {to:?}"));
        self.count("rename");
        let index = self.subjects.iter().position(|subject| subject.id == disk).expect("only a disk in use changes");
        if to.base.is_rescue() && to.base.epoch() == from.epoch {
            self.count("takeover from a rescue file");
        }
        self.check_attachments(index, &from, &to)?;
        self.check_switches(index, &from, &to)?;
        let subject = &mut self.subjects[index];
        if to.owner().is_some() {
            subject.history.doubt_unanswered_writes();
        }

        if to.attachments.is_empty() && to.attachments_since == to.epoch.number {
            for values in subject.replacements.values() {
                subject.history.invoke(self.now, Source::Whole(to.epoch.number), 0, values.iter().copied().map(Some));
            }
        }
        // A detach may close a disk at the same position, and leaves the other token as it is.
        let is_detach = to.attachments != from.attachments && to.attachments != Attachments::default();
        let is_accepted = |it: &Prospect| {
            let may_stay_open = to.attachments.is_empty() && (it.witnessed.is_some() || it.lost.is_some());
            // A spare copy gets a new header if the folder has gone on from its mark.
            let is_at_end = it.position == to.base || it.position.is_spare() && to.base.is_spare();
            it.head == from && is_at_end && (to.tenure == Tenure::Closed || may_stay_open)
        };
        if to.attachments_since == to.epoch.number && !is_detach && subject.prospects.iter().any(is_accepted) {
            // A disk that gives its log up stays open only to take the lost writes off its home volume. Any other that
            // stays open has a holder's log, and so must have lost nothing.
            match to.tenure == Tenure::Closed || to.undoes_strays {
                true => self.accept_reopen(index, &from, &to)?,
                false => self.count(Ending::KeptLog.name()),
            }
        }
        if to.tenure == Tenure::Deleted {
            let Subject { kind, first_switches, .. } = self.subjects[index];
            self.subjects[index].is_deleted = true;
            if !self.is_calm() {
                self.create(kind, first_switches)?;
            }
        }
        if self.dice.percent(30) { self.check_folder(index) } else { Ok(()) }
    }

    /// Only commands change them (A1), and no token comes back.
    fn check_attachments(&mut self, subject: usize, from: &Head, to: &Head) -> Checked {
        let (subject, before, after) = (&mut self.subjects[subject], from.attachments, to.attachments);
        let is_cleared = after == Attachments::default() && (subject.may_be_cleared || !subject.prospects.is_empty());
        let is_asked = subject.changes.iter().any(|(change, _)| before.after(*change) == Ok(after));
        // The rules' own function is no witness for this (A6).
        let is_promoted = before.incoming.is_some() && after.current == before.incoming;
        let hands_over = |(change, _): &(AttachmentChange, u32)| {
            matches!(change, HandoverFrom(_) | HandoverTo(_)) && before.after(*change) == Ok(after)
        };
        let is_asked = is_asked && (!is_promoted || subject.changes.iter().any(hands_over));
        let is_right =
            (before == after || is_cleared || is_asked) && (to.tenure != Tenure::Deleted || before.is_empty());
        Verdict::VmDetached.unless(is_right, || format!("{from:?} has become {to:?}"))?;
        for token in after.iter().map(|it| it.token).filter(|token| before.iter().all(|it| it.token != *token)) {
            let is_new = subject.tokens.insert(token, to.epoch.number).is_none() || self.array.has_gone_back();
            Verdict::RevokedWrites.unless(is_new, || format!("{token} has come back"))?;
        }
        if let Some(current) = after.current.filter(|current| before.current != Some(*current)) {
            subject.history.make_current(current.token, to.epoch.number);
        }
        Ok(())
    }

    /// Only a command that has seen the head before changes them, or a reopen that brings back those of etcd's head.
    fn check_switches(&mut self, subject: usize, from: &Head, to: &Head) -> Checked {
        let subject = &mut self.subjects[subject];
        subject.durable_flush.head_landed(to.epoch.number, to.switches.durable_flush);
        subject.write_through.head_landed(to.epoch.number, to.switches.write_through);
        let mut witnessed = subject.prospects.iter().filter(|it| it.head == *from).flat_map(|it| &it.witnessed);
        let is_right = to.switches == from.switches
            || subject.switchings.contains(&(to.switches, from.epoch.number))
            || witnessed.any(|head| head.switches == to.switches);
        Verdict::Switched.unless(is_right, || format!("{from:?} has become {to:?}"))
    }

    /// Acknowledged writes may be given up only if there were N peers to hold them.
    fn accept_reopen(&mut self, subject: usize, from: &Head, to: &Head) -> Checked {
        self.count("reopen");
        let values = read_at(&self.array.contents, self.subjects[subject].id, to.base);
        let history = &mut self.subjects[subject].history;
        if !self.array.has_gone_back() {
            let has_lost_all = from.peers().len() >= self.plan.replicas && from.owner().is_some();
            let floor = if has_lost_all { history.durable_floor() } else { history.floor(self.now) };
            history.check_state(&floor, &values, Verdict::DurableLost)?;
        }
        history.invoke(self.now, Source::Whole(to.epoch.number), 0, values);
        history.acknowledge_durably(Source::Whole(to.epoch.number), 0..CELLS)
    }

    pub fn keep_checking_folders(&mut self) -> Checked {
        if !self.is_calm() {
            self.soon(100.0, 3000.0, World::keep_checking_folders);
        }
        self.dice.any(self.live_subjects()).map_or(Ok(()), |subject| self.check_folder(subject))
    }

    /// What a power cut of all hosts and of the array would leave just now (S10).
    pub fn check_folder(&mut self, subject: usize) -> Checked {
        let durable = self.subjects[subject].history.durable_floor();
        self.check_folder_has(subject, &durable, &durable)
    }

    /// A reopen after a power cut would have every acknowledged write, if only from a spare copy (S16).
    pub fn check_reopen_would_lose_nothing(&mut self, subject: usize) -> Checked {
        let history = &self.subjects[subject].history;
        self.check_folder_has(subject, &history.durable_floor(), &history.floor(self.now))
    }

    fn check_folder_has(&mut self, index: usize, floor: &Floor, with_spare: &Floor) -> Checked {
        let (subject, has_gone_back) = (&self.subjects[index], self.array.has_gone_back());
        let Some(head) = self.head(index).filter(|_| !subject.is_deleted) else { return Ok(()) };
        if has_gone_back && !subject.history.has_durable() {
            return Ok(());
        }
        let witnessed = self.etcd.get(&subject.id).map(|entry| entry.head.clone());
        let head = witnessed.filter(|witnessed| witnessed.supersedes(head.epoch)).unwrap_or(head);
        let array = self.array.contents.fork();
        array.set_capacity(None);
        array.power_cut(&mut self.dice.0);
        let end =
            end_of(&array, subject.id, &head).or_else(|error| Verdict::NeededMissing.because(error.to_string()))?;
        let values = read_all(&array, &end.view);
        if has_gone_back {
            return subject.history.check_cells(floor, &values, Verdict::DurableLost).map(drop);
        }
        let is_whole = end.lost.is_none() && values.iter().all(Option::is_some);
        Verdict::NeededMissing
            .unless(is_whole, || format!("the folder of {:?} gives {end:?}: {values:x?}", subject.id))?;
        subject.history.check_state(floor, &values, Verdict::DurableLost)?;
        let extended = block_on(extend_by_spare(&array, end.view.clone(), head.epoch))
            .or_else(|error| Verdict::NeededMissing.because(error.to_string()))?;
        subject.history.check_state(with_spare, &read_all(&array, &extended), Verdict::DurableLost)?;
        for (name, then) in &subject.snapshots {
            let now = end.view.description().snapshot(name).map(|it| read_at(&array, subject.id, it.position));
            let is_intact = now.is_some_and(|now| now.into_iter().eq(then.iter().copied().map(Some)));
            Verdict::SnapshotLost.unless(is_intact, || format!("snapshot {name} of {:?}", subject.id))?;
        }

        // D3: with the last segment gone, the folder is right or says that it is not.
        let files = array.files(Folder::Disk(subject.id));
        let last = files.iter().rfind(|name| name.ends_with(".log")).expect("a folder has a segment");
        array.set_file(Folder::Disk(subject.id), last, None);
        if let Some(end) = end_of(&array, subject.id, &head).ok().filter(|end| end.lost.is_none()) {
            // An open disk's last batch may have no record yet. A closed one's head records all that it has.
            let recorded = if head.tenure == Tenure::Closed { floor.clone() } else { subject.history.durable_floor() };
            subject.history.check_state(&recorded, &read_all(&array, &end.view), Verdict::DurableLost)?;
        }
        self.count("folder checked");
        Ok(())
    }

    /// Deletes that were on their way when the array went back must not have taken the last checkpoint that it had.
    pub fn check_no_disk_is_ruined(&mut self) -> Checked {
        self.run_for(Duration::from_secs(10))?;
        for subject in self.live_subjects() {
            let id = self.subjects[subject].id;
            let witnessed = self.etcd.get(&id).map(|entry| entry.head.clone());
            let heads: Vec<Head> = self.head(subject).into_iter().chain(witnessed).collect();
            let array = self.array.contents.fork();
            _ = block_on(blockpool_store::undo_deletes(&array, id));
            let has_a_state = heads.iter().any(|head| end_of(&array, id, head).is_ok());
            Verdict::NeededMissing.unless(has_a_state, || format!("{id:?} has no state left"))?;
        }
        Ok(())
    }

    /// Whether the folder, and a plain disk's volume, hold all that its map names.
    pub fn is_undamaged(&self, subject: usize) -> bool {
        let array = self.array.contents.fork();
        let end = self.head(subject).and_then(|head| end_of(&array, self.subjects[subject].id, &head).ok());
        end.is_some_and(|end| block_on(check(&array, &end.view)).is_ok_and(|report| report.is_clean()))
    }

    /// The folder alone has all that was acknowledged.
    pub fn check_all_is_logged(&mut self, subject: usize) -> Checked {
        let all = self.subjects[subject].history.floor(self.now);
        self.check_folder_has(subject, &all, &all)
    }

    /// A drained plain disk's volume.
    pub fn check_home(&mut self, subject: usize, floor: &Floor) -> Checked {
        let Subject { id, kind, ref history, .. } = self.subjects[subject];
        let Some(home) = kind.description(id.0).home.filter(|_| !self.array.has_gone_back()) else { return Ok(()) };
        let values = values_of(&self.array.contents.apply_home(&home.volume, HomeOp::Read(0..BLOCKS)));
        history.check_cells(floor, &values.into_iter().map(Some).collect::<Vec<_>>(), Verdict::DurableLost)?;
        self.count("home volume checked");
        Ok(())
    }

    /// It has all that was acknowledged before it was asked for.
    pub fn check_new_snapshot(&mut self, index: usize, name: String, floor: &Floor) -> Checked {
        let (array, subject) = (&self.array.contents.fork(), &self.subjects[index]);
        let Some(head) = self.head(index).filter(|_| !subject.is_deleted && !self.array.has_gone_back()) else {
            return Ok(());
        };
        let listed =
            end_of(array, subject.id, &head).ok().and_then(|end| end.view.description().snapshot(&name).cloned());
        let values = listed.map_or(vec![None], |snapshot| read_at(array, subject.id, snapshot.position));
        subject.history.check_state(floor, &values, Verdict::SnapshotLost)?;
        let Some(values) = values.into_iter().collect() else {
            return Verdict::SnapshotLost.because(format!("snapshot {name}"));
        };
        self.subjects[index].snapshots.insert(name, values);
        self.count("snapshot");
        Ok(())
    }

    /// D6, for a disk at rest that has no snapshots.
    pub fn check_space(&self, subject: usize) -> Checked {
        let (array, disk) = (&self.array.contents, self.subjects[subject].id);
        let snapshots = self
            .head(subject)
            .and_then(|head| end_of(array, disk, &head).ok())
            .map_or(0, |end| end.view.description().snapshots.len());
        let files = array.files(Folder::Disk(disk));
        let bytes: usize =
            files.iter().filter_map(|file| array.file(Folder::Disk(disk), file)).map(|it| it.len()).sum();
        Verdict::Unbounded.unless(snapshots > 0 || bytes <= MOST_FOLDER_BYTES, || format!("{bytes} bytes in {files:?}"))
    }
}
