//! Cells. A pool's hosts all talk to each other, and hear of each other's comings and goings. So a large cluster is
//! split by a hash of the hosts' numbers, and a host's links, messages and tables stop growing at the size of a cell.

use crate::{HostId, Member, mix};

/// The most hosts in the average cell.
pub const CELL_HOSTS: usize = 128;

/// The hosts whose hashes end in the same bits. The default is the whole cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cell {
    splits: u32,
    index: u64,
}

/// The members of one cell, in order of id.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CellMembers {
    pub cell: Cell,
    pub list: Vec<Member>,
}

impl Cell {
    pub const MOST_SPLITS: u32 = 12;

    /// How often a cluster of this size is halved, unless that leaves a cell short of peers. Halving leaves neighbours together, where another count of cells
    /// would shuffle them.
    pub fn splits_for(hosts: usize, cell_hosts: usize) -> u32 {
        hosts.div_ceil(cell_hosts).next_power_of_two().ilog2().min(Cell::MOST_SPLITS)
    }

    pub fn of(host: HostId, splits: u32) -> Cell {
        let splits = splits.min(Cell::MOST_SPLITS);
        Cell { splits, index: mix(host.0.into()) % (1 << splits) }
    }

    pub fn all(splits: u32) -> impl Iterator<Item = Cell> {
        (0..1 << splits).map(move |index| Cell { splits, index })
    }

    pub fn contains(self, host: HostId) -> bool {
        Cell::of(host, self.splits) == self
    }

    pub fn splits(self) -> u32 {
        self.splits
    }

    /// How many cells the cluster has.
    pub fn count(self) -> usize {
        1 << self.splits
    }

    /// Which half it took at each split, as `0` or `1`. So a cell's path begins the paths of all its parts.
    pub fn path(self) -> String {
        (0..self.splits).map(|split| if self.index >> split & 1 == 0 { '0' } else { '1' }).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cluster_is_halved_until_its_cells_are_small_enough() {
        let splits = [0, 1, 128, 129, 256, 257, 1000].map(|hosts| Cell::splits_for(hosts, CELL_HOSTS));
        assert_eq!(splits, [0, 0, 0, 1, 1, 2, 3]);
    }

    #[test]
    fn a_cells_path_begins_those_of_its_hosts_and_no_others() {
        for cell in (0..4).map(|splits| Cell::of(HostId(9), splits)) {
            for host in (0..1000).map(HostId) {
                assert_eq!(Cell::of(host, Cell::MOST_SPLITS).path().starts_with(&cell.path()), cell.contains(host));
            }
        }
    }
}
