//! What all machines of a run must agree on.

use std::net::{IpAddr, ToSocketAddrs};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use blockpool_cluster::tls::Authority;
use serde::{Deserialize, Serialize};

use super::Init;
use crate::cluster::{LabSpec, Placement};
use crate::desktops::Assignment;
use crate::json_file;
use crate::scenario::storm::{self, Drained};
use crate::scenario::{Findings, Observation, Rival, Scenario, Setup, boots, burst, name, steady};

const FILE: &str = "fleet.json";
const AUTHORITY: &str = "authority";

#[derive(Serialize, Deserialize)]
pub struct Description {
    pub setup: Setup,
    array_on: String,
    etcd_on: Vec<String>,
    hosts_on: Vec<String>,
    first_port: u16,
    pub ledger_port: Option<u16>,
    failure_domains: usize,
}

pub fn write(init: Init) -> Result<()> {
    let Init { description: folder, scenario, against, array_on, etcd_on, hosts_on, first_port, ledger_port, .. } =
        init;
    let usual = Setup::new(scenario, against, init.overrides.scale(scenario)?);
    let (seed, conditions, programs) = (init.seed.unwrap_or(usual.seed), init.conditions, init.programs);
    let seed = conditions.mark(seed);
    let setup = Setup { seed, conditions, programs, index: init.index, settings: init.settings, ..usual };
    setup.check()?;
    ensure!(!conditions.links.are_shaped(), "separate machines have links of their own; shape those instead");
    ensure!(
        conditions.busy_guests.is_none() && conditions.day_writes.is_none(),
        "--busy-guests and --day-writes are only for `blockpool-lab run`"
    );
    let failure_domains = init.failure_domains.unwrap_or(hosts_on.len());
    let description = Description { setup, array_on, etcd_on, hosts_on, first_port, ledger_port, failure_domains };
    description.desktops()?;
    ensure!(against != Rival::Array, "the bare array needs no separate machines; use `blockpool-lab run`");
    Authority::create(&folder.join(AUTHORITY))?;
    description.save(&folder)
}

impl Description {
    pub fn load(folder: &Path) -> Result<Description> {
        json_file::read(&folder.join(FILE))
    }

    pub fn save(&self, folder: &Path) -> Result<()> {
        json_file::write(&folder.join(FILE), self)
    }

    /// The lab as seen from one machine. Names are resolved here, since only the machines may be able to.
    pub fn lab_spec(&self, folder: &Path, machine: &str) -> Result<LabSpec> {
        let resolve_all =
            |machines: &[String]| machines.iter().map(|machine| resolve(machine)).collect::<Result<Vec<_>>>();
        let placement = Placement {
            array: resolve(&self.array_on)?,
            etcd: resolve_all(&self.etcd_on)?,
            hosts: resolve_all(&self.hosts_on)?.into_iter().cycle().take(self.setup.scale.hosts).collect(),
            here: resolve(machine)?,
            first_port: self.first_port,
            authority: folder.join(AUTHORITY).canonicalize()?,
        };
        let (etcd_members, failure_domains) = (self.etcd_on.len(), Some(self.failure_domains));
        Ok(LabSpec { etcd_members, failure_domains, placement: Some(placement), ..self.setup.lab_spec() })
    }

    /// Those that are measured.
    pub fn desktops(&self) -> Result<Vec<Assignment>> {
        let Setup { scenario, scale, seed, .. } = &self.setup;
        match scenario {
            Scenario::Burst | Scenario::BurstWide => Ok(burst::desktops(scale, *seed, scale.spread(), 0)),
            Scenario::Workday | Scenario::Stream => steady::desktops(&self.setup),
            storm if storm.is_plain_storm() => Ok(boots::measured_storm(&self.setup)),
            other => bail!("{} runs only on one machine; use `blockpool-lab run`", name(other)),
        }
    }

    /// If they are fewer, they power on at the same rate and so in less time.
    pub fn earlier_desktops(&self) -> Result<Vec<Assignment>> {
        let mut desktops =
            boots::earlier_storm(&self.setup).context("this start has no earlier storm; leave out --earlier")?;
        let share = desktops.len() as f64 / f64::from(self.setup.scale.desktops);
        desktops.iter_mut().for_each(|desktop| desktop.power_on = desktop.power_on.mul_f64(share));
        Ok(desktops)
    }

    pub fn findings(&self, seen: &Observation) -> Findings {
        match self.setup.scenario {
            Scenario::Burst | Scenario::BurstWide => burst::findings(seen, &self.setup.scale),
            Scenario::Workday | Scenario::Stream => steady::findings(seen, &self.setup.scale),
            // An array that so many machines call on gives fewer ops than it should.
            _ => storm::findings(seen, &self.setup, Drained::Logged),
        }
    }
}

/// Some systems map their own name to a loopback address too, which the other machines can't reach.
fn resolve(machine: &str) -> Result<IpAddr> {
    let addresses = (machine, 0).to_socket_addrs().with_context(|| format!("can't resolve {machine}"))?;
    let best = addresses.map(|address| address.ip()).min_by_key(|ip| (ip.is_loopback(), ip.is_ipv6()));
    best.with_context(|| format!("{machine} has no address"))
}
