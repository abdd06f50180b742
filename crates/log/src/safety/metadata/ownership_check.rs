//! Holds reads back until this host is sure that it still owns their disk (R9).
//!
//! A lease from every peer shows that. Without one, so does a read of the record that began after the item was queued.
//! For a client's read, etcd must then also pass a comparison with the array (R35).

use super::view::{RecordView, Ticket};
use std::collections::VecDeque;

pub(crate) struct OwnershipCheck<T> {
    /// Oldest first, so tickets rise along it, and the items that have none yet come last.
    waiting: VecDeque<(T, Option<Ticket>)>,
}

impl<T> Default for OwnershipCheck<T> {
    fn default() -> Self {
        OwnershipCheck { waiting: VecDeque::new() }
    }
}

impl<T> OwnershipCheck<T> {
    pub fn push(&mut self, item: T) {
        self.waiting.push_back((item, None));
    }

    /// The oldest item, if ownership is certain for it. Otherwise sees to it that the record is read for all that wait.
    pub fn pop_confirmed(&mut self, has_lease: bool, view: &mut RecordView) -> Option<T> {
        self.pop_if(has_lease, view, |view, ticket| view.has_read(ticket))
    }

    /// The same for what a client is to be told, which must be right even if a copy of etcd runs beside this one.
    pub fn pop_for_client(&mut self, has_lease: bool, view: &mut RecordView) -> Option<T> {
        self.pop_if(has_lease, view, RecordView::has_read_and_checked)
    }

    fn pop_if(
        &mut self,
        has_lease: bool,
        view: &mut RecordView,
        confirms: fn(&mut RecordView, Ticket) -> bool,
    ) -> Option<T> {
        let (_, ticket) = self.waiting.front()?;
        if has_lease || ticket.is_some_and(|ticket| confirms(view, ticket)) {
            return self.waiting.pop_front().map(|(item, _)| item);
        }
        for (_, ticket) in self.waiting.iter_mut().rev().take_while(|(_, ticket)| ticket.is_none()) {
            *ticket = Some(view.read_again());
        }
        debug_assert!(self.waiting.iter().is_sorted_by_key(|(_, ticket)| *ticket), "tickets rise along the queue");
        None
    }

    /// An ownership has ended, so a read of the record that was asked for under it confirms nothing.
    pub fn void_tickets(&mut self) {
        self.waiting.iter_mut().for_each(|(_, ticket)| *ticket = None);
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &T> {
        self.waiting.iter().map(|(item, _)| item)
    }

    pub fn retain(&mut self, is_wanted: impl Fn(&T) -> bool) {
        self.waiting.retain(|(item, _)| is_wanted(item));
    }

    pub fn take_where(&mut self, is_meant: impl Fn(&T) -> bool) -> Vec<T> {
        let (taken, kept) = self.waiting.drain(..).partition(|(item, _)| is_meant(item));
        self.waiting = kept;
        VecDeque::into_iter(taken).map(|(item, _)| item).collect()
    }

    pub fn drain(&mut self) -> impl Iterator<Item = T> {
        self.waiting.drain(..).map(|(item, _)| item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::interface::io::Io;
    use crate::{Output, Record, Revised, Revision};
    use blockpool_block::{DiskId, HostId, Incarnation, Time, Volume, VolumeId};

    #[test]
    fn without_a_lease_only_a_read_of_the_record_that_began_later_confirms() {
        let record = Record::new(DiskId(1), Volume::new("disk", VolumeId(1), 1 << 20), None);
        let known = Revised { revision: Revision(1), record };
        let io = &mut Io::new(Incarnation { host: HostId(0), run: 1 }, Time::default(), 0);
        let (view, mut check) = (&mut RecordView::new(known.clone()), OwnershipCheck::default());

        check.push("early");
        assert_eq!(check.pop_confirmed(false, view), None);
        view.step(io, None);
        let Some(Output::Etcd { tag, .. }) = io.pop_output() else { panic!("the record is not read") };
        check.push("late");
        assert_eq!(check.pop_confirmed(false, view), None);
        view.handle_etcd(io.now(), tag, Some(&known));

        assert_eq!(check.pop_confirmed(false, view), Some("early"));
        assert_eq!(check.pop_confirmed(false, view), None);
        assert_eq!(check.pop_confirmed(true, view), Some("late"));
    }
}
