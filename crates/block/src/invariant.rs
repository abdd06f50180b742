//! The result of checking a state's invariants.

/// The error is the rule that is broken.
pub type Invariant = Result<(), &'static str>;

pub fn require(holds: bool, rule: &'static str) -> Invariant {
    if holds { Ok(()) } else { Err(rule) }
}
