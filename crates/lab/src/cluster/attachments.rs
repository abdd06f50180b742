//! The commands with which a VM manager gives a disk to a VM, and takes it back.

use super::{Lab, Node};
use anyhow::{Context, Result};
use blockpool_admin::Attached;
use blockpool_block::Token;

impl Lab {
    /// Attaches `disk` to a host. `arguments` are further options of `disk attach`, such as `--force`.
    pub fn attach(&self, disk: &str, host: usize, arguments: &[&str]) -> Result<Attached> {
        let host = Node::Host(host).to_string();
        let printed = self.run(&[&["disk", "attach", disk, "--host", &host, "--json"], arguments].concat())?;
        serde_json::from_str(&printed).with_context(|| format!("can't parse the attachment {printed:?}"))
    }

    pub fn detach(&self, disk: &str, token: Token) -> Result<()> {
        self.run(&["disk", "detach", disk, &token.to_string()]).map(drop)
    }

    /// Ends a migration. `token` is the source's.
    pub fn handover(&self, disk: &str, token: Token) -> Result<()> {
        self.run(&["disk", "handover", disk, &token.to_string()]).map(drop)
    }
}
