//! Asks another host a question.
//!
//! An answer with blocks may wait in a link's queue, and the repeat of its question would queue them again. So that is
//! repeated only once a later, small question in the same lane has been answered.

use crate::interface::message::{Answer, Message, Query, Question};
use crate::runtime::signal::{Finally, race};
use crate::state::disk::Disk;
use blockpool_block::Incarnation;
use blockpool_store::Epoch;
use futures::FutureExt;
use std::cell::{Cell, RefCell};
use std::time::Duration;

/// Together these are about as long as the failure detector bears a peer's silence.
const TRIES: u32 = 3;
pub(crate) const REPEAT_AFTER: Duration = Duration::from_millis(250);
/// A message has up to 1 MiB, and on a narrow link nothing is heard while that comes. This gives it 6 s.
const MOST_DOUBLINGS: u32 = 3;

/// None if the host is silent. A repeated question must have the same tag, so that the work is done once.
pub(crate) async fn ask(disk: &Disk, host: Incarnation, tag: u64, epoch: Epoch, question: Question) -> Option<Answer> {
    ask_after(disk, host, tag, epoch, question, 0).await
}

/// The host has seemed silent so many times in a row, and gets twice as long for each.
async fn ask_after(
    disk: &Disk,
    host: Incarnation,
    tag: u64,
    epoch: Epoch,
    question: Question,
    failures: u32,
) -> Option<Answer> {
    let failures = if let Question::Page { .. } = question { disk.state().late_logs } else { failures };
    let insist = async {
        let is_large = matches!(question, Question::Page { .. } | Question::Query(Query::Read(_)));
        for _ in 0..TRIES {
            if disk.peers.borrow().is_gone(host) {
                break;
            }
            disk.io.send(host, Message::Ask { tag, log: disk.log_id(epoch), question: question.clone() });
            if !is_worth_repeating(disk, host, epoch, is_large, 1 << failures.min(MOST_DOUBLINGS)).await {
                break;
            }
        }
        None
    };
    let Some(answer) = race(disk.io.host_calls.wait(tag).map(Some), insist).await else {
        // Otherwise a taker would choose the owner that it has just given up on as its new peer.
        disk.peers.borrow_mut().detector.link_broke(disk.io.now(), host);
        return None;
    };
    disk.forwarding.borrow_mut().note_answer(disk.io.now(), host.host);
    if let Answer::NotHere(Some(head)) = &answer {
        disk.learn(head);
    }
    Some(answer)
}

/// Call when a question has been sent. Ends once no answer to it can be in a queue, or with false if the host is silent.
async fn is_worth_repeating(disk: &Disk, host: Incarnation, epoch: Epoch, is_large: bool, times: u32) -> bool {
    let probe = disk.io.serial();
    let keep_probing = async {
        let (mut silent_rounds, mut has_queue) = (0, is_large);
        loop {
            let began = disk.io.now();
            disk.io.sleep(REPEAT_AFTER).await;
            let is_heard = disk.forwarding.borrow().has_answered_after(host.host, began);
            (silent_rounds, has_queue) = (if is_heard { 0 } else { silent_rounds + 1 }, has_queue || is_heard);
            let peers = disk.peers.borrow();
            if peers.is_gone(host)
                || !is_heard && peers.detector.has_link_just_broken(disk.io.now(), host)
                || silent_rounds >= TRIES * if peers.is_member(host) { times } else { 1 }
            {
                return false;
            }
            if !has_queue {
                return true;
            }
            // Every host answers this at once.
            disk.io.send(host, Message::Ask { tag: probe, log: disk.log_id(epoch), question: Question::Unsealed });
        }
    };
    race(disk.io.host_calls.wait(probe).map(|_| true), keep_probing).await
}

/// Like `ask`, and waits for as long as the host says that it is working on it.
pub(crate) async fn ask_patiently(disk: &Disk, host: Incarnation, epoch: Epoch, question: Question) -> Option<Answer> {
    ask_while_working(disk, host, epoch, question, 0, || ()).await
}

/// Like `ask_patiently`, after so many `failures`. A read waits for room in the owner's window, and takes that up until
/// the owner answers, or says that it has to wait itself.
pub(crate) async fn forward(
    disk: &Disk,
    owner: Incarnation,
    epoch: Epoch,
    query: &Query,
    failures: u32,
) -> Option<Answer> {
    let question = Question::Query(query.clone());
    let Query::Read(range) = query else {
        return ask_while_working(disk, owner, epoch, question, failures, || ()).await;
    };
    let (blocks, is_counted) = (range.end - range.start, Cell::new(false));
    let release = || {
        if is_counted.take() {
            disk.forwarding.borrow_mut().release(owner.host, blocks);
        }
    };
    let room = RefCell::new(disk.forwarding.borrow_mut().request(owner.host, disk.id(), blocks));
    let _even_if_cancelled = Finally(|| {
        room.borrow_mut().close();
        is_counted.set(is_counted.get() || room.borrow_mut().try_recv() == Ok(Some(())));
        release();
    });
    std::future::poll_fn(|context| room.borrow_mut().poll_unpin(context)).await.ok()?;
    is_counted.set(true);
    ask_while_working(disk, owner, epoch, question, failures, &release).await
}

async fn ask_while_working(
    disk: &Disk,
    host: Incarnation,
    epoch: Epoch,
    question: Question,
    failures: u32,
    on_working: impl Fn(),
) -> Option<Answer> {
    let tag = disk.io.serial();
    loop {
        match ask_after(disk, host, tag, epoch, question.clone(), failures).await? {
            Answer::Working => on_working(),
            answer => return Some(answer),
        }
        match disk.io.within(REPEAT_AFTER / 2, disk.io.host_calls.wait(tag)).await {
            None | Some(Answer::Working | Answer::NotHere(_)) => {}
            answer => return answer,
        }
    }
}
