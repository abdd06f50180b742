//! Setting hosts up: `init`, `invite`, `join` and `etcd` (journal/init-and-join.md).
//!
//! `init` and `join` each have two halves. The first checks all that it can and writes the `machine`'s files, of which
//! the last marks it as set up. The second starts the services. A run that finds the mark does only the second half.

mod arguments;
mod etcd;
mod init;
mod invitation;
mod join;
mod machine;
mod services;

pub use arguments::Command;
pub use invitation::authority;

use anyhow::{Result, ensure};
use arguments::EtcdCommand;
use blockpool_admin::Consent;
use blockpool_config::{Config, DEFAULT_PATH};
use std::path::Path;

/// Gives what to print.
pub async fn run(command: Command, config: &Path) -> Result<Option<String>> {
    if matches!(command, Command::Init { .. } | Command::Join { .. }) {
        ensure!(
            config == Path::new(DEFAULT_PATH),
            "the services read only {DEFAULT_PATH}; leave out --config and BLOCKPOOL_CONFIG"
        );
    }
    match command {
        Command::Init { address, replicas, recover, allow_older, host } => {
            let recovery = recover.then(|| Consent { allow_older, ..Consent::default() });
            init::init(address, replicas, recovery, &host).await.map(Some)
        }
        Command::Join { token, address, host } => join::join(&token.parse()?, address, &host).await.map(Some),
        Command::Invite { valid_for } => invitation::invite(&Config::load(config)?, valid_for).await.map(Some),
        Command::Etcd(EtcdCommand::Run) => blockpool_daemon::run_keeper(config).await.map(|()| None),
        Command::Etcd(EtcdCommand::Reset { first }) => etcd::reset(&Config::load(config)?, first).await.map(|()| None),
    }
}
