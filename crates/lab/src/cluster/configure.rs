//! Certificates, configuration files and command lines for a lab's processes.

use super::layout::Layout;
use super::{Backend, Node};
use anyhow::{Context, Result};
use blockpool_cluster::tls::{Authority, CA_FILE, CERT_FILE, CertRole, KEY_FILE};
use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;
use std::process::Command;
use toml::{Table, Value, toml};

const OPERATOR: &str = "operator";

impl Layout {
    pub fn write_configuration(&self) -> Result<()> {
        let authority = match &self.spec.placement {
            Some(placement) => Authority::open(&placement.authority)?,
            None => Authority::create(&self.credentials("authority"))?,
        };
        authority.enrol(CertRole::Operator, OPERATOR, &[], &self.credentials(OPERATOR))?;
        let members = self.etcd_members().map(|member| (CertRole::Etcd, member));
        for (role, node) in members.chain(self.hosts().map(|host| (CertRole::Host, host))) {
            // etcd checks a peer's certificate against where it calls from, which on loopback is always the same.
            let ip = self.address(node).ip();
            let mut addresses = vec![ip.to_string()];
            addresses.extend(ip.is_loopback().then(|| Ipv4Addr::LOCALHOST.to_string()));
            authority.enrol(role, &node.to_string(), &addresses, &self.credentials(node))?;
        }
        let mut switched_off = Vec::new();
        for (key, is_off) in [("host.prewarm", !self.spec.prewarm), ("host.clock_may_stop", self.spec.is_bare_metal)] {
            switched_off.extend((is_off && self.spec.hosts > 0 && self.knows(key)?).then(|| format!("{key}=false")));
        }
        fs::write(self.operator_config(), self.config(None, &[])?.to_string())?;
        for index in 0..self.spec.hosts {
            fs::write(self.host_config(Node::Host(index)), self.config(Some(index), &switched_off)?.to_string())?;
        }
        Ok(())
    }

    /// Earlier programs would refuse a setting that they don't know.
    fn knows(&self, key: &str) -> Result<bool> {
        if self.spec.programs.is_none() {
            return Ok(true);
        }
        let help = Command::new(self.programs.join("blockpool")).args(["help", "host"]).output();
        Ok(String::from_utf8_lossy(&help.context("can't run blockpool")?.stdout).contains(key))
    }

    /// A host's, or the operator's.
    fn config(&self, host: Option<usize>, switched_off: &[String]) -> Result<Table> {
        let credentials = host.map_or(self.credentials(OPERATOR), |index| self.credentials(Node::Host(index)));
        let endpoints: Vec<String> = self.etcd_members().map(|member| self.etcd_info(member).endpoint).collect();
        let mut config = toml! {
            replicas = (i64::try_from(self.spec.replicas)?)
            [etcd]
            endpoints = endpoints
            [tls]
            dir = (text(&credentials))
        };
        config.insert("array".to_owned(), self.array_section(host.map(Node::Host)).into());
        config.extend(host.map(|index| ("host".to_owned(), self.host_section(index).into())));
        for setting in switched_off.iter().chain(&self.spec.settings) {
            let parsed = setting.parse().ok();
            lay_over(&mut config, parsed.with_context(|| format!("{setting:?} is not TOML, such as a.b=\"c\""))?);
        }
        if host.is_none() {
            config.remove("host");
        }
        Ok(config)
    }

    fn array_section(&self, host: Option<Node>) -> Table {
        match self.spec.backend {
            Backend::StandIn => toml! {
                kind = "stand-in"
                address = (self.address(Node::Array).to_string())
            },
            Backend::Files | Backend::Mount => toml! {
                kind = "files"
                directory = (text(&self.mount_of(host)))
            },
        }
    }

    fn host_section(&self, index: usize) -> Table {
        let host = Node::Host(index);
        let mut section = toml! {
            name = (host.to_string())
            memory = (self.spec.memory_bytes.to_string())
            listen = (self.address(host).to_string())
            nbd_socket = (text(&self.socket(host)))
            metrics_listen = (self.second_address(host).to_string())
            sharing = (self.spec.sharing)
        };
        let rack = self.spec.failure_domains.map(|racks| format!("rack-{}", index % racks));
        section.extend(rack.map(|rack| ("domain".to_owned(), rack.into())));
        section
    }

    pub fn command(&self, node: Node) -> Command {
        match node {
            Node::Array => self.array_command(),
            Node::Etcd(_) => self.etcd_command(node),
            Node::Host(_) => {
                let mut command = Command::new(self.programs.join("blockpool"));
                command.arg("host").env("BLOCKPOOL_CONFIG", self.host_config(node));
                command
            }
        }
    }

    fn array_command(&self) -> Command {
        let array = &self.spec.array;
        let mut command = Command::new(self.programs.join("blockpool-lab"));
        command.args(["array", "--dir"]);
        if self.spec.backend == Backend::Mount {
            command.arg(self.dir.join("generated")).arg("--export").arg(self.volumes());
            command.args(self.mount_points().into_iter().flat_map(|path| ["--mount".into(), path]));
        } else {
            command.arg(self.volumes());
        }
        command.arg(format!("--listen={}", self.address(Node::Array)));
        command.arg(format!("--metrics={}", self.second_address(Node::Array)));
        command.arg(format!("--iops={}", array.iops));
        command.arg(format!("--latency={}us", array.latency.as_micros()));
        command.arg(format!("--write-cost={}", array.write_cost));
        command.args(array.bandwidth.map(|bytes| format!("--bandwidth={bytes}"))).args(&array.extra_args);
        command
    }

    fn etcd_command(&self, member: Node) -> Command {
        let peer_url = |member| format!("https://{}", self.second_address(member));
        let members: Vec<String> = self.etcd_members().map(|other| format!("{other}={}", peer_url(other))).collect();
        let mut command = Command::new("etcd");
        command.args(["--logger=zap", "--log-level=warn", "--auto-compaction-retention=2m"]);
        command.arg(format!("--name={member}")).arg("--data-dir").arg(self.dir.join(format!("etcd/{member}")));
        command.arg(format!("--initial-cluster={}", members.join(",")));
        // Each machine of a fleet names the lab for itself, but all members need the same token.
        let token = if self.spec.placement.is_some() { "blockpool-fleet" } else { &self.name };
        command.arg(format!("--initial-cluster-token={token}"));
        command.args(["--listen-client-urls", "--advertise-client-urls"].map(|flag| {
            let endpoint = self.etcd_info(member).endpoint;
            format!("{flag}={endpoint}")
        }));
        let peer_flags = ["--listen-peer-urls", "--initial-advertise-peer-urls"];
        command.args(peer_flags.map(|flag| format!("{flag}={}", peer_url(member))));
        for prefix in ["--", "--peer-"] {
            command.arg(format!("{prefix}client-cert-auth"));
            for (flag, file) in [("trusted-ca-file", CA_FILE), ("cert-file", CERT_FILE), ("key-file", KEY_FILE)] {
                command.arg(format!("{prefix}{flag}")).arg(self.credentials(member).join(file));
            }
        }
        // Debian's etcd refuses to start on 64-bit ARM without this.
        if cfg!(target_arch = "aarch64") {
            command.env("ETCD_UNSUPPORTED_ARCH", "arm64");
        }
        command
    }
}

fn text(path: &Path) -> String {
    path.display().to_string()
}

fn lay_over(base: &mut Table, over: Table) {
    for (key, value) in over {
        match (base.get_mut(&key), value) {
            (Some(Value::Table(inner)), Value::Table(table)) => lay_over(inner, table),
            (_, value) => drop(base.insert(key, value)),
        }
    }
}
