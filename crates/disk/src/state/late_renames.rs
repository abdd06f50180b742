//! A sweep deletes a file under a name that no earlier copy of the folder has (S11). A rename that one path has answered
//! may still be stuck on another, and could make that name in such a copy. So the name is not deleted meanwhile.

use blockpool_block::FileName;
use std::collections::BTreeSet;

#[derive(Default)]
pub(crate) struct LateRenames {
    /// The new name, once for each rename that some path has yet to answer.
    open: Vec<FileName>,
    /// The names that the last sweep has had to leave.
    put_off: BTreeSet<FileName>,
}

impl LateRenames {
    pub fn begin(&mut self, to: FileName) {
        self.open.push(to);
    }

    pub fn end(&mut self, to: &FileName) {
        self.open.iter().position(|open| open == to).map(|index| self.open.swap_remove(index));
    }

    /// Says whether the delete must be left to a later sweep.
    pub fn put_off_delete(&mut self, file: &FileName) -> bool {
        let is_open = self.open.contains(file);
        self.put_off.extend(is_open.then(|| file.clone()));
        is_open
    }

    pub fn needs_sweep(&self) -> bool {
        self.put_off.iter().any(|file| !self.open.contains(file))
    }

    pub fn begin_sweep(&mut self) {
        self.put_off.clear();
    }
}
