//! A disk's trouble in the operator's words: what it waits for, and what to do about that.

use crate::hosts::contacts::name_of;
use crate::{Operator, some_of};
use anyhow::Result;
use blockpool_block::SessionId;
use blockpool_cluster::etcd::EtcdError;
use blockpool_disk::Trouble;
use std::time::Duration;
use tokio::time::timeout;

/// A disk that waits for less than this may only have a host that is joining again, or one that has seen an old listing.
const REJOINED_WITHIN: Duration = Duration::from_secs(5);
/// Time enough for a dead host to be found silent, and for the fence agent to report it off.
const FENCED_WITHIN: Duration = Duration::from_secs(15);
/// Time enough for a dead peer to be replaced.
const PARTED_WITHIN: Duration = Duration::from_secs(10);
/// Time enough for an election in etcd, a change of path to the array, or a pass of the cleaner.
const MENDED_WITHIN: Duration = Duration::from_secs(30);
/// This machine's mount may hang, and a name is not worth more.
const NAMED_WITHIN: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub(crate) struct Wait {
    pub trouble: Trouble,
    /// The names of the hosts that it waits for, as far as they are known.
    pub hosts: Vec<String>,
}

/// Whether the disk takes no writes until its holders or its files are back, or the operator gives them up.
pub(crate) fn stops_disk(trouble: &Trouble) -> bool {
    matches!(
        trouble,
        Trouble::NoHolder(_)
            | Trouble::NoFolder
            | Trouble::Damaged(_)
            | Trouble::HomeDiffers(_)
            | Trouble::WentBack { .. }
    )
}

/// For how long a command lets it last before it gives up. None if it passes by itself.
pub(crate) fn patience(trouble: &Trouble) -> Option<Duration> {
    match trouble {
        Trouble::NoHolder(_)
        | Trouble::NoFolder
        | Trouble::Damaged(_)
        | Trouble::HomeDiffers(_)
        | Trouble::WentBack { .. } => Some(REJOINED_WITHIN),
        Trouble::Unfenced(_) => Some(FENCED_WITHIN),
        Trouble::PartingWrites => Some(PARTED_WITHIN),
        Trouble::NoEtcd | Trouble::Array(_) | Trouble::Full => Some(MENDED_WITHIN),
        Trouble::Rescuing | Trouble::PeerFailed | Trouble::Contended | Trouble::Leaving => None,
    }
}

impl Operator {
    /// A host takes a full etcd for a silent one, so this fails with the real reason then.
    pub(crate) async fn wait_for(&self, trouble: Trouble) -> Result<Wait> {
        let mut hosts = Vec::new();
        match &trouble {
            Trouble::NoHolder(holders) => {
                for holder in holders {
                    hosts.push(name_of(holder.host, self.etcd.host(holder.host).await?.as_ref()));
                }
            }
            Trouble::Unfenced(session) => hosts.extend(self.holder_of(*session).await),
            Trouble::NoEtcd if self.etcd.is_full().await? => return Err(EtcdError::Full.into()),
            _ => {}
        }
        hosts.sort();
        Ok(Wait { trouble, hosts })
    }

    /// The name of the host that has opened the session. None if this machine can't tell.
    pub(crate) async fn holder_of(&self, session: SessionId) -> Option<String> {
        timeout(NAMED_WITHIN, self.array.holder_of(session)).await.ok()?.ok()?
    }
}

impl Wait {
    /// Completes "the disk is".
    pub fn cause(&self) -> String {
        let hosts = if self.hosts.is_empty() { "an earlier owner".into() } else { some_of(&self.hosts) };
        match &self.trouble {
            Trouble::NoHolder(_) => format!("waiting for the log in the memory of {hosts}"),
            Trouble::Unfenced(_) => {
                format!("served, but waiting for {hosts} to be fenced before its volume is written")
            }
            trouble => format!("waiting because {trouble}"),
        }
    }

    /// For a trouble that a reopen itself has met.
    pub fn next_step_after_reopen(&self, disk: &str) -> String {
        match self.trouble {
            Trouble::Damaged(_) => format!(
                "its folder has no state to go on from, so put the right files back; or get it from a snapshot of the \
                 array with `blockpool disk restore {disk} --from FOLDER --as NAME`, and then delete this one"
            ),
            _ => self.next_step(disk),
        }
    }

    pub fn next_step(&self, disk: &str) -> String {
        let reopen = format!("`blockpool disk reopen {disk}` says what going on without them would lose");
        match &self.trouble {
            Trouble::NoHolder(_) => format!(
                "reconnect one of those hosts without restarting it, or if all have crashed stop the disk's VM and run \
                 `blockpool disk reopen {disk} --accept-data-loss`"
            ),
            Trouble::Unfenced(_) => {
                let vouch = |host| format!("if {host} is off, run `blockpool fence {host} --powered-off`, but ");
                let look = "before you power anything off, see `blockpool status` for what that would lose";
                // A copy from before that owner's start has no file by which it could be asked or marked.
                let recover = "if the whole array has gone back, no fence helps, so empty etcd and run `blockpool recover \
                               --allow-older`; otherwise, ";
                self.hosts.first().map_or(recover.into(), vouch) + look
            }
            Trouble::WentBack { .. } => {
                format!("check that every host has the right array mounted, or put the newer files back; {reopen}")
            }
            Trouble::Damaged(_) => format!(
                "put the right files back, and the disk goes on by itself; {reopen}; or write the blocks again that \
                 `blockpool disk check {disk}` lists"
            ),
            Trouble::HomeDiffers(_) => format!(
                "put the right files back, and the disk goes on by itself; or write the blocks again that `blockpool disk \
                 check {disk}` lists; `blockpool disk export {disk} FILE --skip-bad-blocks` gives all others"
            ),
            Trouble::NoFolder => "check that every host has the right array mounted, or put back the folder that \
                                  `blockpool disk list --json` names"
                .into(),
            Trouble::Full => "make room on the array, or delete disks; leave the daemons running".into(),
            Trouble::Array(_) => "check the array, and the paths to it; leave the daemons running".into(),
            Trouble::PartingWrites => format!(
                "see `blockpool status` for what they wait for, or give them up with `blockpool disk detach {disk} TOKEN`"
            ),
            Trouble::NoEtcd => "check that its host reaches etcd, and that etcd isn't full".into(),
            Trouble::Rescuing | Trouble::PeerFailed | Trouble::Contended | Trouble::Leaving => {
                "none, if this is over within seconds; otherwise start more hosts, and check the links between them"
                    .into()
            }
        }
    }
}
