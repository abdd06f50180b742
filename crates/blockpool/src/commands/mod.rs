//! The operator's commands, as functions.
