//! Does for each host what the daemon does: gives it events and the time, and carries out its outputs.

use super::world::{Finished, World};
use crate::trial::model::node::{Node, Process};
use crate::trial::model::verdict::{Checked, Verdict};
use blockpool_block::{BLOCK_BYTES, DiskId, FolderReply, Incarnation, Time, mix};
use blockpool_disk::{Command, ConnectionId, Reply, Request, RequestId, blocks_of};
use blockpool_host::{Config, Export, HitReader, Hits, Host, Input, Output, Status};
use blockpool_store::{Codec, Settings};
use std::time::Duration;

/// Far more than any host of a trial has a use for.
const MOST_TASKS: u64 = 1500;
/// A command is cancelled after this long.
const COMMAND_PATIENCE: Duration = Duration::from_secs(15);

impl World {
    pub fn start(&mut self, host: usize) {
        let (plan, node) = (&self.plan, &mut self.nodes[host]);
        if node.process.is_some() {
            return;
        }
        (node.id.run, node.paused_until) = (node.id.run + 1, Time::default());
        let config = Config {
            me: node.id,
            replicas: plan.replicas,
            memory_bytes: plan.memory_bytes,
            sharing: plan.sharing,
            prewarm: true,
            log_interval: plan.log_interval,
            reopen_skip: 1000,
            clock_may_stop: false,
            seed: self.dice.0.next_u64(),
            time_of_day: self.now.since(Time::default()),
            store: Settings { codec: if self.dice.percent(10) { Codec::Zstd } else { Codec::Raw }, ..Settings::tiny() },
        };
        let mut host = Host::new(config, node.clock(self.now));
        host.handle(node.clock(self.now), Input::Floor(blockpool_host::Release::OWN.level));
        host.withhold_memory(if plan.has_cache { 0 } else { plan.memory_bytes });
        let (inbox, turn_at, is_leaving, renewed_at, members, logged) = Default::default();
        node.process = Some(Process { host, inbox, turn_at, is_leaving, renewed_at, members, logged });
        let id = node.id;
        self.trace(|| format!("{id:?} starts"));
        self.reboot_if_dark(id.host.0 as usize);
        self.wake(id, self.now);
    }

    /// It starts again a while later.
    pub fn end(&mut self, host: usize) -> Checked {
        let id = self.nodes[host].id;
        if self.nodes[host].process.take().is_none() {
            return Ok(());
        }
        self.trace(|| format!("{id:?} ends"));
        self.connections.retain(|_, connection| connection.host != id);
        self.image_reads.retain(|_, read| read.host != id);
        self.end_daemon_on_mount(id);
        let tags: Vec<u64> = self.commands.iter().filter(|(_, (at, _))| *at == id).map(|(tag, _)| *tag).collect();
        self.soon(50.0, 12000.0, move |world| Ok(world.start(host)));
        tags.into_iter().try_for_each(|tag| self.finish(tag, None))
    }

    pub fn crash(&mut self, host: usize) -> Checked {
        if let Node { id, process: Some(process), .. } = &self.nodes[host] {
            self.crashed.insert(*id);
            self.lingering
                .extend(process.members.iter().find(|member| member.id == *id).cloned().zip(process.renewed_at));
        }
        self.end(host)
    }

    pub fn process(&mut self, id: Incarnation) -> Option<&mut Process> {
        let node = &mut self.nodes[id.host.0 as usize];
        node.process.as_mut().filter(|_| node.id == id)
    }

    /// Inputs are handled in order, also after a pause, and several may share a turn.
    pub fn give(&mut self, id: Incarnation, input: Input) {
        if let Some(process) = self.process(id) {
            process.inbox.push_back(input);
            self.wake(id, self.now + Duration::from_micros(20));
        }
    }

    pub fn give_at(&mut self, at: Time, id: Incarnation, input: Input) {
        self.at(at, move |world| Ok(world.give(id, input)));
    }

    /// Three connections in four have a front end that answers hits.
    pub fn connect_to_host(&mut self, host: Incarnation, connection: ConnectionId, export: Export) -> HitReader {
        let reader = HitReader::default();
        let hits = Some(reader.clone()).filter(|_| !mix(connection.0).is_multiple_of(4));
        self.give(host, Input::Connect { connection, export, hits });
        reader
    }

    /// A front end has a thread of its own, so it answers hits also while its host's driver stands still (S17).
    pub fn request_at(&mut self, at: Time, host: Incarnation, reader: HitReader, id: RequestId, request: Request) {
        self.at(at, move |world| {
            if let Request::Read { offset, length } = request
                && let range = blocks_of(offset, length.into())
                && let Some(blocks) = reader.read(range.clone(), || world.nodes[host.host.0 as usize].clock(world.now))
            {
                let mut hits = Hits::default();
                hits.add(id.connection, range, &blocks);
                world.give(host, Input::Hits(hits));
                world.count("read answered by a front end");
                return world.handle_reply(id, Reply::Blocks(blocks));
            }
            Ok(world.give(host, Input::Request { id, request }))
        });
    }

    fn wake(&mut self, id: Incarnation, at: Time) {
        if let Some(process) = self.process(id).filter(|process| process.turn_at.is_none_or(|planned| at < planned)) {
            process.turn_at = Some(at);
            self.at(at, move |world| world.take_turn(id, at));
        }
    }

    fn take_turn(&mut self, id: Incarnation, at: Time) -> Checked {
        let (node, now) = (&mut self.nodes[id.host.0 as usize], self.now);
        let (clock, paused_until) = (node.clock(now), node.paused_until);
        let Some(process) = node.process.as_mut().filter(|process| node.id == id && process.turn_at == Some(at)) else {
            return Ok(());
        };
        process.turn_at = None;
        if now < paused_until {
            self.wake(id, paused_until);
            return Ok(());
        }
        // A batch ends with the answer to a read.
        let may_have_logged =
            process.inbox.iter().any(|it| matches!(it, Input::Folder { result: Ok(FolderReply::Bytes(_)), .. }));
        let is_due = process.host.poll_timeout().is_some_and(|due| due <= clock);
        process
            .inbox
            .drain(..)
            .chain(is_due.then_some(Input::Timeout))
            .for_each(|input| process.host.handle(clock, input));
        let outputs: Vec<Output> = std::iter::from_fn(|| process.host.poll_output()).collect();
        process.host.publish_ahead();
        if let (None, Err((disk, rule))) = (&self.broken_invariant, process.host.check_invariants()) {
            self.broken_invariant = Some(format!("at {now:?}, {disk:?} on {id:?} breaks this: {rule}"));
        }
        let timeout = process.host.poll_timeout().expect("a host always has a next tick");
        if may_have_logged || self.dice.percent(2) {
            check_bounds(process, self.plan.memory_bytes)?;
        }
        let next = node.when_clock_shows(timeout);
        self.wake(id, next.max(now + Duration::from_micros(1)));
        outputs.into_iter().try_for_each(|output| self.carry_out(id, output))
    }

    fn carry_out(&mut self, id: Incarnation, output: Output) -> Checked {
        match output {
            Output::Reply { id, reply } => return self.handle_reply(id, reply),
            Output::Close { connection, why } => {
                self.trace(|| format!("{id:?} closes {connection:?}: {why}"));
                self.count("connection closed by its host");
                self.connections.remove(&connection);
            }
            Output::Send { to, message } => self.send(id, to, message),
            Output::Folder { tag, op } => return self.ask_folder(id, tag, op),
            Output::Array { tag, op } => self.ask_volume(id, tag, op),
            Output::Etcd { tag, op } => self.ask_etcd(id, tag, op),
            Output::Compute { tag, work } => {
                work.run();
                let at = self.now + self.dice.millis(0.01, 5.0);
                self.give_at(at, id, Input::Computed { tag });
            }
            Output::KeepRecord { tag, .. } => self.give(id, Input::Computed { tag }),
            Output::Finished { tag, result } => return self.finish(tag, Some(*result)),
            Output::Left if self.is_running(id) => {
                self.count("host left in good order");
                return self.end(id.host.0 as usize);
            }
            Output::Left | Output::CancelRead { .. } | Output::Awaited { .. } => {}
        }
        Ok(())
    }

    /// Returns its tag, unless the host is down.
    pub fn command(
        &mut self,
        host: usize,
        disk: DiskId,
        command: Command,
        sequel: impl FnOnce(&mut World, Finished) -> Checked + 'static,
    ) -> Option<u64> {
        let (id, tag) = (self.nodes[host].id, self.serial());
        if self.process(id).is_none() {
            self.soon(100.0, 500.0, |world| sequel(world, None));
            return None;
        }
        self.trace(|| format!("command {tag} for {disk:?} at {id:?}: {command:?}"));
        self.commands.insert(tag, (id, Box::new(sequel)));
        self.give(id, Input::Command { tag, disk, command: Box::new(command) });
        self.after(COMMAND_PATIENCE, move |world| Ok(world.cancel(id, tag)));
        Some(tag)
    }

    /// The sequel runs once the host has had the cancel.
    fn cancel(&mut self, id: Incarnation, tag: u64) {
        if self.commands.contains_key(&tag) {
            self.give(id, Input::CancelCommand { tag });
            self.after(Duration::from_millis(1), move |world| match world.process(id) {
                Some(process) if !process.inbox.is_empty() => {
                    world.soon(100.0, 200.0, move |world| Ok(world.cancel(id, tag)));
                    Ok(())
                }
                _ => world.finish(tag, None),
            });
        }
    }

    fn finish(&mut self, tag: u64, finished: Finished) -> Checked {
        let Some((_, sequel)) = self.commands.remove(&tag) else { return Ok(()) };
        self.trace(|| format!("command {tag} gives {finished:?}"));
        self.subjects.iter_mut().for_each(|subject| drop(subject.replacements.remove(&tag)));
        sequel(self, finished)
    }
}

/// D5.
fn check_bounds(process: &mut Process, memory_bytes: usize) -> Checked {
    let Status { log: stats, pool, .. } = process.host.status();
    let (batches, blocks) = std::mem::replace(&mut process.logged, (stats.batches, stats.blocks_logged));
    let (batches, bytes) = (stats.batches - batches, (stats.blocks_logged - blocks) * BLOCK_BYTES as u64);
    let is_small = bytes <= batches * stats.dirty_limit_bytes / 6;
    Verdict::Unbounded.unless(is_small, || format!("{batches} batches had {bytes} bytes"))?;
    let used = stats.pinned_bytes + pool.kept_bytes + pool.local_copy_bytes + pool.map_bytes + pool.directory_bytes;
    let fits = used <= memory_bytes as u64 && stats.tasks <= MOST_TASKS;
    Verdict::Unbounded.unless(fits, || format!("a host has {stats:?} and {pool:?}"))
}
