//! The `[array]` section of the configuration.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::PathBuf;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "kebab-case", deny_unknown_fields)]
pub enum ArrayConfig {
    /// `blockpool-lab array`, at `HOST:PORT`.
    StandIn { address: String },
    /// A folder that every host has mounted. Each raw file in it, or link to a block device, is a volume.
    Files {
        directory: PathBuf,
        /// Without one, a dead host is unfenced until it reboots, or until `blockpool fence HOST --powered-off`.
        ///
        /// With one, the disks of a host that is off can be drained again without the operator. The time that this
        /// saves was not measured. There is none by default, since only the site knows how to ask its hosts' power, and
        /// disks are served without a fence (journal/serving-before-the-fence.md). Set it, and `supports_status`, where
        /// hosts have a BMC and nobody is on call.
        fence: Option<FenceConfig>,
    },
}

impl ArrayConfig {
    pub fn fence(&self) -> Option<&FenceConfig> {
        match self {
            ArrayConfig::StandIn { .. } => None,
            ArrayConfig::Files { fence, .. } => fence.as_ref(),
        }
    }
}

/// A fence agent: a program that reads `name=value` lines, and says by its exit code whether a host is off.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FenceConfig {
    /// The program and its arguments, none of which may be an option.
    pub command: Vec<String>,
    /// How long a host has to give its session up before the agent is asked about it.
    #[serde(default = "default_grace_seconds")]
    pub grace_seconds: u64,
    /// Given `action=status`, the agent leaves the power alone, and exits with 2 if the host is off and 0 if it is on.
    /// An agent is never run without this word of the operator's.
    ///
    /// It gains what `fence` does. It is off by default because a home-made agent may cut the power whatever it is
    /// asked (journal/power-offs.md). Turn it on once the agent has been seen to leave a running host alone, and to
    /// answer for the right one (journal/proofs-and-reports.md).
    #[serde(default)]
    pub supports_status: bool,
    /// Lines for every host. They may override `nodename=HOST` and `plug=HOST`, but not `action`.
    #[serde(default)]
    pub options: BTreeMap<String, String>,
    /// Further lines, by host name.
    #[serde(default)]
    pub hosts: BTreeMap<String, BTreeMap<String, String>>,
}

/// A host that has died is an etcd member for about as long, and the agent is not asked about a member.
fn default_grace_seconds() -> u64 {
    3
}
