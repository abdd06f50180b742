//! Which releases work together (D14).

use serde::{Deserialize, Serialize};

/// What a program understands. The default stands for 0.3.0 and all before it, which didn't say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// Rises by one in each release that adds a message of the log, a question of the operator or a stored format.
    pub level: u32,
    /// Rises with any change to the pool's messages, or to where it keeps a block. Only equal ones share a pool.
    pub pool: u32,
}

impl Release {
    pub const OWN: Release = Release { level: 2, pool: 2 };
    /// That of 0.4.0, which is the first release that serves beside another.
    pub const FIRST_LEVEL: u32 = 1;

    /// Whether hosts and commands of this release can talk to those of that level. They reach one level back.
    pub fn works_with(self, level: u32) -> bool {
        level >= Release::FIRST_LEVEL && self.level.abs_diff(level) <= 1
    }

    /// The floor is the lowest level that a site admits. Only the formats of that level and below may be written there.
    pub fn works_on(self, floor: u32) -> bool {
        floor <= self.level && self.works_with(floor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_release_reaches_one_level_back_but_never_to_0_3_0() {
        let levels = |level, rule: fn(Release, u32) -> bool| {
            Vec::from_iter((0..9).filter(|other| rule(Release { level, pool: 1 }, *other)))
        };
        assert_eq!([1, 4].map(|level| levels(level, Release::works_with)), [vec![1, 2], vec![3, 4, 5]]);
        assert_eq!([1, 4].map(|level| levels(level, Release::works_on)), [vec![1], vec![3, 4]]);
    }
}
