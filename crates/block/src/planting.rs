//! The macros by which each crate declares its planted bugs, and asks for them.

/// Declares a crate's planted bugs, by the rule that each breaks. The first item is the type of a rule's label.
#[macro_export]
macro_rules! plantable_bugs {
    ($label:ty; $($rule:literal: $($bug:ident),+;)+) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Bug { $($($bug,)+)+ }

        /// Each with the rule that it breaks.
        pub const BUGS: &[($label, Bug)] = &[$($(($rule, Bug::$bug),)+)+];

        thread_local! {
            static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) };
        }

        /// For the code that this thread drives.
        pub fn plant(bug: Bug) {
            PLANTED.set(Some(bug));
        }

        pub fn is_planted(bug: Bug) -> bool {
            PLANTED.get() == Some(bug)
        }
    };
}

/// Whether the simulator has planted this bug. Always `false` in a release build, which lacks the means to plant one.
#[cfg(debug_assertions)]
#[macro_export]
macro_rules! planted {
    ($bug:ident) => {
        $crate::planted::is_planted($crate::planted::Bug::$bug)
    };
}

/// Whether the simulator has planted this bug. Always `false` in a release build, which lacks the means to plant one.
#[cfg(not(debug_assertions))]
#[macro_export]
macro_rules! planted {
    ($bug:ident) => {
        false
    };
}
