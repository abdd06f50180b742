//! Visits every state that one desktop's disk can reach under [`step`], if the hook may die after any action.
//!
//! The disk and libvirt are models here. `disk/tests/hosts/saves.rs` checks that the hosts act as this disk does.

use super::machine::{Action, Event, State, step};
use blockpool_block::{Attachment, AttachmentChange, Attachments, HostId, Token};
use blockpool_disk::VmMarks;
use std::collections::BTreeSet;

/// Each is one try to start the VM in some way.
const MOST_STARTS: u64 = 4;
/// A hook that needs more for one event would never end.
const MOST_ACTIONS: usize = 12;
const MEMORY: Token = Token(100);

type Step = fn(&State, Event) -> Option<Action>;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Content {
    Image,
    /// As the save or the overlay needs it.
    Needed,
    /// A guest has written since.
    Later,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Need {
    Save,
    Overlay,
}

#[derive(Clone, Copy, Debug)]
struct World {
    disk: State,
    content: Content,
    kept_content: Content,
    /// Only the hosts' log shows that the current token has written.
    has_new_write: bool,
    starts: u64,
    need: Need,
    /// No guest has written, and no hook has been told that a guest runs.
    must_fit: bool,
    /// A guest has written, here or to a disk outside blockpool.
    is_used_up: bool,
}

struct Search {
    step: Step,
    seen: BTreeSet<String>,
    /// The worlds in which no hook and no VM runs.
    at_rest: Vec<World>,
}

impl World {
    /// Each change of the head is a takeover.
    fn change(&mut self, change: Option<AttachmentChange>) {
        let State { attachments, marks, .. } = &mut self.disk;
        if std::mem::take(&mut self.has_new_write) && marks.saved {
            (attachments.last_writer, marks.saved) = (attachments.current.map(|it| it.token), false);
        }
        *attachments = change.and_then(|change| attachments.after(change).ok()).unwrap_or(*attachments);
    }

    /// The worlds after each part of the action, since a host may die amid a reset or a revert.
    fn parts_of(mut self, action: Action) -> Vec<World> {
        let mut parts = Vec::new();
        match action {
            Action::Detach(token) => self.change(Some(AttachmentChange::Detach(token))),
            Action::Keep(writer) => (self.disk.kept, self.kept_content) = (Some(writer), self.content),
            Action::DropKept(_) => self.disk.kept = None,
            Action::MarkUsed => self.disk.marks.used = true,
            Action::MarkSaved => self.disk.marks.saved = true,
            Action::EndReservation(token) => {
                (self.disk.attachments.last_writer, self.disk.marks.saved) = (Some(token), false)
            }
            Action::Reset | Action::Recall(_) => {
                (self.disk.attachments, self.disk.marks.saved, self.has_new_write) = Default::default();
                parts.push(self);
                self.content = if action == Action::Reset { Content::Image } else { self.kept_content };
                parts.push(self);
                match action {
                    Action::Recall(writer) => self.disk.attachments.last_writer = Some(writer),
                    _ => (self.disk.marks.used, self.disk.awaits_image) = (false, false),
                }
            }
        }
        parts.push(self);
        parts
    }

    fn written(mut self) -> World {
        (self.content, self.disk.kept, self.has_new_write) = (Content::Later, None, true);
        World { must_fit: false, is_used_up: true, ..self }
    }
}

impl Search {
    fn may_crash_in(&mut self, world: World) {
        if self.seen.insert(format!("{world:?}")) {
            self.at_rest.push(world);
        }
    }

    fn follow(&mut self, mut world: World, event: Event) -> Result<World, &'static str> {
        for _ in 0..MOST_ACTIONS {
            self.may_crash_in(world);
            let Some(action) = (self.step)(&world.disk, event) else { return Ok(world) };
            for part in world.parts_of(action) {
                self.may_crash_in(part);
                world = part;
            }
        }
        Err("the hook never ends")
    }

    /// The guest has the disk. It may write, and the host may die, before or after the hook is told that it runs.
    fn run(&mut self, world: World, token: Token) -> Result<(), &'static str> {
        for world in [world, world.written()] {
            self.may_crash_in(world);
            let told = self.follow(World { must_fit: false, ..world }, Event::GuestHasRun(token))?;
            self.may_crash_in(World { is_used_up: true, ..told });
            self.may_crash_in(told.written());
        }
        Ok(())
    }

    fn boot(&mut self, world: World, attachment: Attachment) -> Result<(), &'static str> {
        let mut world = self.follow(world, Event::Boot)?;
        if world.content != Content::Image {
            return Err("a user gets the last one's data");
        }
        let before = world.disk.marks;
        world.change(Some(AttachmentChange::Attach(attachment)));
        world.disk.marks = VmMarks { used: true, ..VmMarks::default() };
        self.run(world, attachment.token)?;

        world.change(Some(AttachmentChange::Retire(attachment.token)));
        world.disk.marks = before;
        let world = self.follow(world, Event::BootHasFailed)?;
        let is_back = world.content == Content::Needed && world.disk.marks.is_kept();
        if world.must_fit && !is_back { Err("a failed boot leaves the disk reset") } else { Ok(()) }
    }

    fn restore(&mut self, world: World, attachment: Attachment) -> Result<(), &'static str> {
        let mut world = self.follow(world, Event::Restore(MEMORY))?;
        match world.disk.attachments.last_writer == Some(MEMORY) {
            false => return if world.must_fit { Err("a save is lost") } else { Ok(()) },
            true if world.is_used_up => return Err("a used save comes back"),
            true if world.content != Content::Needed => return Err("memory is resumed on other content"),
            true => {}
        }
        world.change(Some(AttachmentChange::Reserve { attachment, after: MEMORY }));
        world.disk.marks.saved = true;
        self.run(world, attachment.token)
    }

    fn boot_under_overlay(&mut self, world: World, attachment: Attachment) -> Result<(), &'static str> {
        let mut world = self.follow(world, Event::Return)?;
        if world.must_fit && world.content != Content::Needed {
            return Err("an overlay has lost its base");
        }
        world.change(Some(AttachmentChange::Attach(attachment)));
        world.disk.marks = VmMarks { used: true, overlaid: true, ..VmMarks::default() };
        self.may_crash_in(world);
        Ok(())
    }
}

/// Gives the number of worlds, or the first promise that is broken.
fn search(step: Step) -> Result<usize, &'static str> {
    let mut search = Search { step, seen: BTreeSet::new(), at_rest: Vec::new() };
    for (need, awaits_image) in [Need::Save, Need::Overlay].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let marks =
            VmMarks { used: true, saved: need == Need::Save, overlaid: need == Need::Overlay, ..VmMarks::default() };
        let attachments = Attachments { last_writer: Some(MEMORY), ..Attachments::default() };
        search.may_crash_in(World {
            disk: State { attachments, marks, has_auto_reset: true, awaits_image, kept: None },
            content: Content::Needed,
            kept_content: Content::Image,
            has_new_write: false,
            starts: 0,
            need,
            must_fit: true,
            is_used_up: false,
        });
    }
    while let Some(mut world) = search.at_rest.pop() {
        world.starts += 1;
        if world.starts <= MOST_STARTS {
            let attachment = Attachment { token: Token(world.starts), host: HostId(0), name: None, multi_conn: false };
            search.boot(world, attachment)?;
            match world.need {
                Need::Save => search.restore(world, attachment)?,
                Need::Overlay => search.boot_under_overlay(world, attachment)?,
            }
        }
    }
    Ok(search.seen.len())
}

#[test]
fn no_crash_loses_a_save_brings_a_used_one_back_or_shows_a_user_the_last_ones_data() {
    println!("{} worlds", search(step).unwrap());
}

#[test]
fn each_planted_bug_is_found() {
    let bugs: [(&str, Step); 7] = [
        ("a reset keeps nothing", |state, event| match step(state, event) {
            Some(Action::Keep(_)) => Some(Action::Reset),
            action => action,
        }),
        ("a second boot replaces what is kept", |state, event| match (step(state, event), state.kept) {
            (Some(Action::Reset), Some(kept)) if state.attachments.last_writer.is_some_and(|it| it != kept) => {
                Some(Action::DropKept(kept))
            }
            (action, _) => action,
        }),
        ("the revert comes before the mark of use", |state, event| match step(state, event) {
            Some(Action::MarkUsed) => state.kept.map(Action::Recall),
            action => action,
        }),
        ("what is kept goes before the disk is marked", |state, event| match step(state, event) {
            Some(Action::MarkSaved) => state.kept.map(Action::DropKept),
            action => action,
        }),
        ("what is kept outlives the guest's start", |state, event| match event {
            Event::GuestHasRun(_) => step(&State { kept: None, ..*state }, event),
            _ => step(state, event),
        }),
        ("a reservation never ends", |state, event| {
            step(state, event).filter(|action| !matches!(action, Action::EndReservation(_)))
        }),
        ("a reserved disk is judged without a takeover", |state, event| match event {
            Event::GuestHasRun(_) | Event::BootHasFailed => step(state, event),
            _ => step(&State { attachments: Attachments { current: None, ..state.attachments }, ..*state }, event),
        }),
    ];
    for (bug, step) in bugs {
        println!("{bug}: {}", search(step).expect_err(bug));
    }
}
