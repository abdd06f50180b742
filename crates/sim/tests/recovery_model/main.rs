//! Two models of recovery, each searched through every state within its bounds.
//!
//! [`catalog`] has the commands that make, change and remove a disk. [`succession`] has `blockpool recover` taking the
//! array from an earlier cluster. A command is a list of steps, and any other process may run between two of them. A
//! command that is never scheduled again has died, so dying needs no step of its own.
//!
//! The models check the protocols, not the code. Each is also searched with one guard left out, which must then break
//! a named property: that shows both that the guard is needed and that the property can fail.

mod catalog;
mod succession;

use stateright::{Checker, HasDiscoveries, Model};
use std::collections::BTreeSet;
use std::fmt::Debug;
use std::hash::Hash;

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8))
}

/// Fails with a counterexample if an `always` property breaks, or if a `sometimes` property is never reached.
fn assert_sound<M>(model: M)
where
    M: Model<State: Debug + Hash + PartialEq + Clone + Send + Sync, Action: Debug + Clone + PartialEq>,
    M: Send + Sync + 'static,
{
    let search = model.checker().threads(threads()).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}

fn assert_breaks<M>(model: M, property: &'static str)
where
    M: Model<State: Debug + Hash + PartialEq + Clone + Send + Sync, Action: Debug + Clone + PartialEq>,
    M: Debug + Send + Sync + 'static,
{
    let (description, wanted) = (format!("{model:?}"), HasDiscoveries::AnyOf(BTreeSet::from([property])));
    let search = model.checker().threads(threads()).finish_when(wanted).spawn_bfs().join();
    let Some(path) = search.discovery(property) else { panic!("{description} keeps {property:?}") };
    println!("{description} breaks {property:?}: {:?}", path.into_actions());
}
