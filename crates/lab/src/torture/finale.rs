//! The checks that need the cluster in a known state, and so come after the faults.

use super::check::Promise;
use super::dialler::{Dialler, Grant};
use super::drained;
use super::guest::{Guest, Habits};
use super::history::{Action, Via, What};
use super::rig::Rig;
use super::stamp::{SECTORS_PER_BLOCK as BLOCK, Stamp};
use super::workload::Order;
use crate::cluster::{ArraySpec, Node};
use anyhow::{Context, Result, ensure};
use std::thread::sleep;
use std::time::Duration;

/// Longer than any lease, and than the grace after it.
const PAST_EVERY_LEASE: Duration = Duration::from_secs(6);
/// For how long a command gets the chance to do wrong.
const A_WHILE: Duration = Duration::from_secs(3);

/// Guests that stay where they are must go on reading and writing for as long as etcd is down.
pub fn outlast_etcd(rig: &Rig, guests: &[Guest]) -> Result<()> {
    let habits = keep_in_place(rig, guests)?;
    rig.recorder.note("etcd is down");
    let members: Vec<Node> = (0..rig.lab.spec().etcd_members).map(Node::Etcd).collect();
    members.iter().try_for_each(|member| rig.lab.kill(*member))?;
    sleep(PAST_EVERY_LEASE);
    let outcome = rig.await_guests(guests, rig.recorder.now(), Guest::working_since);
    rig.expect(Promise::WorksWithoutEtcd, outcome.is_ok(), || format!("{outcome:?}"));
    members.iter().try_for_each(|member| rig.lab.start(*member))?;

    rig.recorder.note("etcd is back");
    guests.iter().zip(habits).for_each(|(guest, habits)| guest.set_habits(habits));
    rig.await_copies(&[])
}

/// etcd loses its data under the guests' load, and is rebuilt from the array. The record excuses no lost write for this.
pub fn lose_etcd(rig: &Rig, guests: &[Guest]) -> Result<()> {
    let habits = keep_in_place(rig, guests)?;
    rig.hosts().into_iter().try_for_each(|host| rig.inspect(host).map(drop))?;
    rig.recorder.note("etcd is lost");
    rig.lab.lose_etcd()?;
    rig.await_guests(guests, rig.recorder.now(), Guest::working_since)?;
    rig.operate(&["recover", "--accept-data-loss"])?;
    rig.hosts().into_iter().try_for_each(|host| rig.lab.wait_for_exit(host).map(drop))?;
    rig.start_hosts(&rig.hosts())?;

    rig.recorder.note("etcd is rebuilt");
    guests.iter().zip(habits).for_each(|(guest, habits)| guest.set_habits(habits));
    rig.await_guests(guests, rig.recorder.now(), Guest::working_since)?;
    rig.operate(&["drain"])
}

/// Returns once no disk is moving any more, and gives the guests' earlier habits.
fn keep_in_place(rig: &Rig, guests: &[Guest]) -> Result<Vec<Habits>> {
    let habits: Vec<Habits> = guests.iter().map(Guest::habits).collect();
    guests.iter().for_each(|guest| guest.set_habits(Habits { stay: None, patience: None, ..guest.habits() }));
    // A migration that has just begun still ends.
    sleep(Duration::from_secs(1));
    rig.await_guests(guests, rig.recorder.now(), Guest::working_here_since)?;
    rig.await_copies(&[]).map(|()| habits)
}

/// Reads every disk whole through a host, then from the array. The array crashes the moment that the drain returns,
/// with the hosts paused so that they can't make good what they had not flushed.
pub fn read_back(rig: &Rig, disks: &[usize], restarted_array: &ArraySpec) -> Result<()> {
    rig.recorder.note("reading everything through the hosts");
    rig.read_whole(disks, |disk| Via::Host(disk % rig.lab.spec().hosts))?;
    rig.recorder.note("draining");
    rig.drain(disks)?;
    rig.hosts().into_iter().for_each(|host| rig.lab.pause(host));
    if rig.lab.array().is_some() {
        rig.lab.restart_array_as(restarted_array.clone())?;
    }
    rig.recorder.note("reading everything from the array");
    drained::read_from_array(rig, disks)?;
    rig.hosts().into_iter().for_each(|host| rig.lab.resume(host));
    Ok(())
}

/// Once a drain has returned, with no VM running, the site may lose power. The hosts come back with nothing cached.
pub fn lose_power(rig: &Rig, exports: &[usize]) -> Result<()> {
    rig.hosts().into_iter().try_for_each(|host| rig.inspect(host).map(drop))?;
    rig.operate(&["drain"])?;
    rig.recorder.note("the site loses power");
    let nodes = rig.lab.nodes();
    nodes.iter().for_each(|node| rig.lab.signal(*node, libc::SIGKILL));
    nodes.iter().try_for_each(|node| rig.lab.kill(*node).and_then(|()| rig.lab.start(*node)))?;
    nodes.iter().try_for_each(|node| rig.lab.wait_until_serving(*node))?;
    rig.read_whole(exports, |export| Via::Host((export + 1) % rig.lab.spec().hosts))
}

/// Pauses the array, and writes and reads what is cached. Then kills the owner and all its peers, which hold the only
/// copies of those writes: the disk must wait, through their restart too, until the operator accepts the loss.
/// A disk in write-through mode on the same host loses nothing, and the `bystander` disk is served all along.
pub fn lose_too_many(rig: &Rig, image: usize, bystander: usize) -> Result<()> {
    rig.operate(&["drain"])?;
    let (export, careful) = (rig.clone_disk("doomed", image)?, rig.clone_disk("careful", image)?);
    rig.operate(&["disk", "write-through", "careful", "on"])?;
    let careful_line = rig.start_vm(careful, 0)?;
    let (name, grant) = (rig.name(export), rig.attach(export, 0)?);
    let line = rig.open(grant)?;
    rig.perform(&line, each_block(|block| Action::Write(version(1, block))))?;
    rig.drain(&[export])?;
    rig.perform(&line, each_block(|_| Action::Read))?;

    rig.perform(&careful_line, each_block(|block| Action::Write(version(5, block))))?;
    rig.recorder.note("the array is paused");
    rig.lab.pause(Node::Array);
    let at_risk_since = rig.recorder.now();
    let reads = rig.perform(&line, each_block(|_| Action::Read));
    let outcome = reads.and_then(|()| rig.perform(&line, each_block(|block| Action::Write(version(2, block)))));
    rig.expect(Promise::WorksWithoutArray, outcome.is_ok(), || format!("{outcome:?}"));

    let row = rig.status(export)?;
    let holders: Vec<Node> = row.owner.iter().chain(&row.peers).map(|it| rig.lab.node(it)).collect::<Result<_>>()?;
    rig.recorder.note(format!("killing every holder of {row:?}"));
    holders.iter().for_each(|host| rig.lab.pause(*host));
    holders.iter().try_for_each(|host| rig.lab.kill(*host))?;
    line.hang_up();
    rig.lab.restart(Node::Array)?;

    let survivor = (0..rig.lab.spec().hosts).find(|host| !holders.contains(&Node::Host(*host)));
    let survivor = survivor.context("no host is left")?;
    expect_waiting(rig, grant, survivor)?;
    let orders = each_block(|_| Action::Read).chain(each_block(|block| Action::Write(version(6, block))));
    rig.perform(&rig.start_vm(bystander, survivor)?, orders)?;
    holders.iter().try_for_each(|host| rig.lab.restart(*host))?;
    expect_waiting(rig, grant, 0)?;
    let is_refused = rig.operate(&["disk", "reopen", &name]).is_err();
    rig.expect(Promise::WaitsAfterLoss, is_refused, || "the disk was reopened without --accept-data-loss".to_owned());

    rig.recorder.note("accepting the loss");
    rig.operate(&["disk", "reopen", &name, "--accept-data-loss"])?;
    rig.recorder.event(at_risk_since, What::LossAccepted { export });
    let line = rig.start_vm(export, 1)?;
    rig.perform(&line, each_block(|_| Action::Read))?;
    rig.perform(&line, each_block(|block| Action::Write(version(3, block))).step_by(2))?;
    if rig.status(careful)?.state == "waiting" {
        rig.operate(&["disk", "reopen", "careful", "--accept-data-loss"])?;
    }
    rig.perform(&rig.connect(careful, Via::Host(1))?, each_block(|_| Action::Read))?;
    rig.drain(&[export, careful])?;
    drained::read_from_array(rig, &[export, careful])
}

/// The disk must be listed as waiting, and no read, write, attach or drain of it may succeed. Its VM had `grant`.
fn expect_waiting(rig: &Rig, grant: Grant, host: usize) -> Result<()> {
    let export = grant.export;
    let onlooker = rig.runtime.block_on(rig.dialler.connect(export, Via::Host(host))).ok();
    let vm = (grant.host == host).then(|| rig.runtime.block_on(rig.dialler.open(grant)).ok()).flatten();
    let reads = onlooker.iter().chain(&vm).map(|line| (line, Action::Read));
    let requests = reads.chain(vm.iter().map(|line| (line, Action::Write(version(4, 0)))));
    let answers: Vec<_> = requests.map(|(line, action)| (action, line.send(action, 0, BLOCK))).collect();
    let is_listed = rig.eventually(|| {
        let row = rig.status(export)?;
        ensure!(row.state == "waiting", "a disk that has lost all its copies is listed as {row:?}");
        Ok(())
    });
    rig.expect(Promise::WaitsAfterLoss, is_listed.is_ok(), || format!("{is_listed:?}"));
    let impatient = Dialler { command_limit: A_WHILE, ..rig.dialler.clone() };
    let has_attached = rig.runtime.block_on(impatient.attach(export, host)).is_ok();
    rig.expect(Promise::WaitsAfterLoss, !has_attached, || "an attach succeeded, though writes were lost".to_owned());
    let has_drained = rig.operate_within(A_WHILE, &["drain", &rig.name(export)]).is_ok();
    rig.expect(Promise::WaitsAfterLoss, !has_drained, || "a drain succeeded, though writes were lost".to_owned());
    sleep(Duration::from_secs(1));
    onlooker.iter().chain(&vm).for_each(|line| line.hang_up());
    for (action, answer) in answers {
        let has_succeeded = rig.runtime.block_on(answer)?;
        rig.expect(Promise::WaitsAfterLoss, !has_succeeded, || format!("a waiting disk served {action:?}"));
    }
    Ok(())
}

fn each_block(action: impl Fn(u32) -> Action) -> impl Iterator<Item = Order> {
    (0..64).map(move |block| (action(block), block * BLOCK, BLOCK))
}

/// Content that no guest writes.
fn version(number: u32, block: u32) -> Stamp {
    Stamp::series(u32::MAX / 2 + number).after(block * BLOCK)
}
