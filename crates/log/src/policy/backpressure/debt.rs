//! Log that came to a host all at once, by a takeover or a copy, and that no limit was asked about.
//!
//! If it counted against the limit at once, every writer would stand still until that much had drained. If it never
//! counted, the host would stay over its limit. So it is excused at first, and whatever drains is shared: half pays off
//! the debt, and half makes room for new writes.

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Debt {
    bytes: usize,
}

impl Debt {
    pub fn of(bytes: usize) -> Debt {
        Debt { bytes }
    }

    pub fn bytes(self) -> usize {
        self.bytes
    }

    pub fn add(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    /// This much of the log has drained.
    pub fn repay_from(&mut self, drained_bytes: usize) {
        self.cancel(drained_bytes / 2);
    }

    /// This much of the log has left the host some other way, and made no room for its writers.
    pub fn cancel(&mut self, bytes: usize) {
        self.bytes = self.bytes.saturating_sub(bytes);
    }

    pub fn limit_to(&mut self, bytes: usize) {
        self.bytes = self.bytes.min(bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_debt_is_gone_once_twice_its_size_has_drained() {
        let mut debt = Debt::of(1000);
        debt.repay_from(1000);
        assert_eq!(debt.bytes(), 500);
        debt.repay_from(5000);
        assert_eq!(debt.bytes(), 0);
    }
}
