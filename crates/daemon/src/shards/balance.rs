//! When a shard gets a worker, and when it comes back. A mistake here costs only time (journal/every-core.md).

/// A worker adds two wake-ups to each request. From this load on, the queue at the driver costs more.
const LEND_ABOVE: f64 = 0.7;
/// Far enough below that for a load that wavers.
const RECALL_BELOW: f64 = 0.5;
/// A shard with less load than this would cost the driver as much in wake-ups as it does now.
const LEAST_LENT: f64 = 0.03;

/// A shard that may change places. Loads are shares of one core.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub shard: usize,
    pub is_lent: bool,
    pub share: f64,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Move {
    Lend(usize),
    Recall(usize),
}

/// `driver` is its CPU time, so a driver that is only waiting for a core starts no threads to compete with it.
pub fn choose(driver: f64, loads: &[Load]) -> Option<Move> {
    let by_share = |a: &&Load, b: &&Load| a.share.total_cmp(&b.share);
    if driver > LEND_ABOVE {
        let busy = || loads.iter().filter(|it| it.share > LEAST_LENT);
        // One guest's long reads can fill the driver, and yet never queue.
        busy().nth(1)?;
        busy().filter(|it| !it.is_lent).max_by(by_share).map(|it| Move::Lend(it.shard))
    } else {
        let fits = |it: &&Load| it.is_lent && driver + it.share < RECALL_BELOW;
        loads.iter().filter(fits).min_by(by_share).map(|it| Move::Recall(it.shard))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn choice(driver: f64, shards: &[(bool, f64)]) -> Option<Move> {
        let loads = shards.iter().enumerate().map(|(shard, &(is_lent, share))| Load { shard, is_lent, share });
        choose(driver, &Vec::from_iter(loads))
    }

    #[test]
    fn a_full_driver_lends_its_busiest_shard_unless_that_is_idle_or_alone() {
        assert_eq!(choice(0.95, &[(false, 0.1), (true, 0.9), (false, 0.3)]), Some(Move::Lend(2)));
        assert_eq!(choice(0.95, &[(false, 0.001), (true, 0.9)]), None);
        assert_eq!(choice(0.65, &[(false, 0.3), (false, 0.3)]), None);
        assert_eq!(choice(0.95, &[(false, 0.8), (false, 0.001)]), None);
    }

    #[test]
    fn a_shard_comes_back_only_if_the_driver_has_room_for_it() {
        assert_eq!(choice(0.2, &[(true, 0.9), (true, 0.1), (false, 0.0)]), Some(Move::Recall(1)));
        assert_eq!(choice(0.2, &[(true, 0.5)]), None);
    }
}
