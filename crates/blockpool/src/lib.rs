//! The daemon that drives a host's state machines, and the operator's commands.

pub mod cli;
pub mod commands;
pub mod config;
mod daemon;
