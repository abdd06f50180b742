//! Asks another host a question.

use crate::interface::message::{Answer, Message, Question};
use crate::state::disk::Disk;
use blockpool_block::Incarnation;
use blockpool_store::Epoch;
use std::time::Duration;

/// Together these are about as long as the failure detector bears a peer's silence.
const TRIES: usize = 3;
pub(crate) const REPEAT_AFTER: Duration = Duration::from_millis(250);
/// A page of a log has up to 1 MiB, and each repeat sends it again. This gives it 2 s.
const MOST_DOUBLINGS: u32 = 3;

/// None if the host is silent. A repeated question must have the same tag, so that the work is done once.
pub(crate) async fn ask(disk: &Disk, host: Incarnation, tag: u64, epoch: Epoch, question: Question) -> Option<Answer> {
    let doublings = if let Question::Page { .. } = question { disk.state().late_logs.min(MOST_DOUBLINGS) } else { 0 };
    for _ in 0..TRIES {
        if disk.peers.borrow().is_gone(host) {
            break;
        }
        disk.io.send(host, Message::Ask { tag, log: disk.log_id(epoch), question: question.clone() });
        if let Some(answer) = disk.io.within(REPEAT_AFTER * (1 << doublings), disk.io.host_calls.wait(tag)).await {
            if let Answer::NotHere(Some(head)) = &answer {
                disk.learn(head);
            }
            return Some(answer);
        }
        if disk.peers.borrow().detector.has_link_just_broken(disk.io.now(), host) {
            break;
        }
    }
    // Otherwise a taker would choose the owner that it has just given up on as its new peer.
    disk.peers.borrow_mut().detector.link_broke(disk.io.now(), host);
    None
}

/// Like `ask`, and waits for as long as the host says that it is working on it.
pub(crate) async fn ask_patiently(disk: &Disk, host: Incarnation, epoch: Epoch, question: Question) -> Option<Answer> {
    let tag = disk.io.serial();
    loop {
        match ask(disk, host, tag, epoch, question.clone()).await? {
            Answer::Working => {}
            answer => return Some(answer),
        }
        match disk.io.within(REPEAT_AFTER / 2, disk.io.host_calls.wait(tag)).await {
            None | Some(Answer::Working | Answer::NotHere(_)) => {}
            answer => return answer,
        }
    }
}
