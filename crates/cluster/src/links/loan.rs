//! A link that another thread uses for one long write or one long read.

use super::link::{Link, Queue};
use crate::socket::Buffers;
use blockpool_host::Input;
use std::collections::VecDeque;
use std::io;

/// The link does nothing else until [`Links::take_back`](super::Links::take_back), so its messages stay in order.
pub struct Loan {
    pub(super) token: u64,
    pub(super) link: Link,
    pub(super) unsent: Queue,
    pub(super) inputs: VecDeque<Input>,
    pub(super) outcome: io::Result<()>,
}

impl Loan {
    pub(super) fn new(token: u64, mut link: Link, unsent: Queue) -> Loan {
        let outcome = link.unwatch();
        Loan { token, link, unsent, inputs: VecDeque::new(), outcome }
    }

    pub fn is_for_sending(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Sends, and then reads once: a link that is lent again and again would otherwise never be read. Never blocks.
    pub fn run(&mut self, buffers: &mut Buffers) {
        if self.outcome.is_ok() {
            let mut batch = Vec::with_capacity(self.unsent.bytes().min(128 << 10) * 9 / 8);
            let sent = self.link.transmit(&mut self.unsent, &mut batch);
            self.outcome = sent.and_then(|()| self.link.receive(buffers, &mut self.inputs));
        }
    }
}
