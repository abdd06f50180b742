//! Metadata contexts: what a request for block status asks about.

use std::fmt;

const ALLOCATION: &str = "base:allocation";
const DIRTY_BITMAP: &str = "qemu:dirty-bitmap:";

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Context {
    Allocation,
    /// QEMU's context for incremental backups, with the bitmap's name.
    DirtyBitmap(String),
}

impl Context {
    /// A client that chooses more gets only the first ones.
    pub const MOST_CHOSEN: usize = 8;
}

impl fmt::Display for Context {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Context::Allocation => f.write_str(ALLOCATION),
            Context::DirtyBitmap(name) => write!(f, "{DIRTY_BITMAP}{name}"),
        }
    }
}

pub struct DirtyBitmap {
    pub name: String,
    /// A client may use this too, but gets it in no list.
    pub alias: String,
}

/// An option that lists or chooses contexts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Queries<'a> {
    pub(crate) export: &'a str,
    pub(crate) queries: Vec<&'a str>,
    pub(crate) is_list: bool,
}

impl Queries<'_> {
    pub(crate) fn may_want_bitmaps(&self) -> bool {
        self.lists(DIRTY_BITMAP) || self.queries.iter().any(|query| query.starts_with(DIRTY_BITMAP))
    }

    pub(crate) fn select(&self, bitmaps: Vec<DirtyBitmap>) -> Vec<Context> {
        let is_named = |context: &Context| self.queries.contains(&&*context.to_string());
        let is_wanted = |context: &Context| is_named(context) || self.lists(&context.to_string());
        let mut selected = Vec::from_iter(Some(Context::Allocation).filter(is_wanted));
        for DirtyBitmap { name, alias } in bitmaps {
            selected.extend(Some(Context::DirtyBitmap(name)).filter(is_wanted));
            selected.extend(Some(Context::DirtyBitmap(alias)).filter(is_named));
        }
        if !self.is_list {
            selected.truncate(Context::MOST_CHOSEN);
        }
        selected
    }

    /// Only a list may ask for a whole namespace, or with no query for everything.
    fn lists(&self, context: &str) -> bool {
        let is_its_namespace = |query: &&str| query.ends_with(':') && context.starts_with(query);
        self.is_list && (self.queries.is_empty() || self.queries.iter().any(is_its_namespace))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select(is_list: bool, queries: &[&str]) -> Vec<String> {
        let queries = Queries { export: "", queries: queries.into(), is_list };
        let bitmaps = (0..9).map(|number| DirtyBitmap { name: format!("{number}"), alias: format!("{number}@") });
        let selected = queries.select(bitmaps.filter(|_| queries.may_want_bitmaps()).collect());
        selected.iter().map(Context::to_string).collect()
    }

    #[test]
    fn only_a_list_takes_namespaces_and_only_a_choice_is_limited() {
        let all = select(true, &[]);
        assert_eq!((all.len(), &*all[0], &*all[1]), (10, ALLOCATION, "qemu:dirty-bitmap:0"));
        assert_eq!(select(true, &["base:"]), all[..1]);
        assert_eq!(select(true, &["qemu:"]), all[1..]);
        assert_eq!(select(true, &[DIRTY_BITMAP]), all[1..]);
        assert!(select(false, &["", "base:", "qemu:", DIRTY_BITMAP, "qemu:dirty-bitmap:9"]).is_empty());
        assert_eq!(select(false, &["qemu:dirty-bitmap:3@"; 2]), ["qemu:dirty-bitmap:3@"]);
        assert_eq!(select(false, &Vec::from_iter(all.iter().map(String::as_str))), all[..Context::MOST_CHOSEN]);
    }
}
