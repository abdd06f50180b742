//! A network of the lab's own, in which any process can be cut off from any other.
//!
//! Each process has a namespace, joined by a bridge in one more namespace, the hub, from which the lab itself works.
//! None of them has a route to the outside, and the machine's own network is not touched.

use super::delay_line::{DelayLine, new_device};
use super::{Links, Node};
use anyhow::{Context, Result, bail};
use std::fs::File;
use std::io::{self, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

const NAMESPACES: &str = "/run/netns";
const NETWORK: &str = "10.77.0.0/16";
const HUB_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 77, 0, 1);

/// Packets are dropped where they arrive, so that the sender gets no error, as with a pulled cable.
const FILTER: &str = "table ip lab {
    set cut { type ipv4_addr; }
    chain input { type filter hook input priority 0; ip saddr @cut drop; }
    chain lossy { type filter hook input priority 0; }
}
";

pub(super) struct Network {
    /// Begins the name of each of its namespaces.
    pub prefix: String,
}

/// Says why, if this machine or this user can't have a lab in namespaces.
pub fn check_namespaces() -> Result<()> {
    let script = "ip link add name hub type bridge && ip link add name left type veth peer name right \
        && nft add table ip lab && mkdir -p /run/netns && mount -t tmpfs tmpfs /run/netns";
    feed(Command::new("unshare").args(["--net", "--mount", "sh", "-c", script]), "")
        .context("network namespaces need root, iproute2 and nftables")
}

pub(super) fn address(node: Node) -> Ipv4Addr {
    let offset = match node {
        Node::Array => 1,
        Node::Etcd(index) => 10 + index,
        Node::Host(index) => 256 + index,
    };
    Ipv4Addr::from_bits(HUB_ADDRESS.to_bits() + offset as u32)
}

impl Network {
    pub fn create(&self, nodes: &[Node]) -> Result<()> {
        check_namespaces()?;
        let hub = self.name(None);
        feed(Command::new("ip").args(["netns", "add", &hub]), "")?;
        let bridge = format!("link add name hub type bridge\naddress add {HUB_ADDRESS}/16 dev hub\n");
        self.configure(None, &format!("{bridge}link set hub up\nlink set lo up\n"))?;
        for &node in nodes {
            let (name, address) = (self.name(Some(node)), address(node));
            feed(Command::new("ip").args(["netns", "add", &name]), "")?;
            let cable = format!("link add name {node} type veth peer name eth0 netns {name}\n");
            self.configure(None, &format!("{cable}link set dev {node} master hub up\n"))?;
            let interface = format!("address add {address}/16 dev eth0\nlink set eth0 up\nlink set lo up\n");
            self.configure(Some(node), &interface)?;
            self.filter(node, FILTER)?;
        }
        Ok(())
    }

    /// What a node with a delay sends is routed through a delay line, and then by the hub.
    pub fn shape(&self, nodes: &[Node], links: &Links, hosts: usize) -> Result<Vec<DelayLine>> {
        let mut lines = Vec::new();
        for &node in nodes {
            let mut way_out = "eth0";
            if let Some(delay) = links.delay(node, hosts) {
                way_out = "delayed";
                let from = self.add_one_way_device(Some(node), way_out)?;
                let route = format!("route replace {NETWORK} dev {way_out} src {}\n", address(node));
                self.configure(Some(node), &route)?;
                lines.push(DelayLine::start(from, self.add_one_way_device(None, &format!("from-{node}"))?, delay)?);
            }
            if let Some(bytes_per_second) = links.bytes_per_second(node, hosts) {
                self.narrow(Some(node), way_out, bytes_per_second)?;
                self.narrow(None, &node.to_string(), bytes_per_second)?;
            }
        }
        Ok(lines)
    }

    /// The namespace then takes packets that don't come the way that its answers go, and the hub passes them on.
    fn add_one_way_device(&self, side: Option<Node>, name: &str) -> Result<File> {
        let device = self.within(side, || {
            let device = new_device(name).context("delayed links need /dev/net/tun")?;
            for interface in std::fs::read_dir("/proc/sys/net/ipv4/conf")? {
                std::fs::write(interface?.path().join("rp_filter"), "0")?;
            }
            std::fs::write("/proc/sys/net/ipv4/ip_forward", if side.is_none() { "1" } else { "0" })?;
            Ok(device)
        })?;
        self.configure(side, &format!("link set dev {name} txqueuelen 10000 up\n")).map(|()| device)
    }

    /// The queue is long enough to lose nothing.
    fn narrow(&self, side: Option<Node>, device: &str, bytes_per_second: f64) -> Result<()> {
        let queue = format!("qdisc add dev {device} root tbf rate {bytes_per_second:.0}bps burst 128kb limit 32mb\n");
        feed(Command::new("tc").args(["-netns", &self.name(side), "-batch", "-"]), &queue)
    }

    /// Removes whatever of it exists.
    pub fn remove(&self, nodes: &[Node]) -> Result<()> {
        let names = nodes.iter().copied().map(Some).chain([None]).map(|node| self.name(node));
        let present = names.filter(|name| Path::new(NAMESPACES).join(name).exists());
        let script: String = present.map(|name| format!("netns delete {name}\n")).collect();
        if script.is_empty() { Ok(()) } else { feed(Command::new("ip").args(["-batch", "-"]), &script) }
    }

    pub fn cut(&self, from: &[Node], to: Node) -> Result<()> {
        let add = |node: &Node| format!("add element ip lab cut {{ {} }}\n", address(*node));
        self.filter(to, &from.iter().map(add).collect::<String>())
    }

    pub fn lose(&self, from: &[Node], to: Node, percent: u32) -> Result<()> {
        let chance = format!("numgen random mod 100 < {percent}");
        let add = |node: &Node| format!("add rule ip lab lossy ip saddr {} {chance} drop\n", address(*node));
        self.filter(to, &from.iter().map(add).collect::<String>())
    }

    pub fn heal(&self, node: Node) -> Result<()> {
        self.filter(node, "flush set ip lab cut\nflush chain ip lab lossy\n")
    }

    /// Makes `command` run in a node's namespace, or in the hub.
    pub fn place(&self, command: &mut Command, node: Option<Node>) -> Result<()> {
        let namespace = self.open(node)?;
        // SAFETY: between fork and exec, `enter` makes one system call and allocates nothing.
        unsafe { command.pre_exec(move || enter(&namespace)) };
        Ok(())
    }

    /// Runs `work` on a thread in the hub. Sockets and threads that it makes stay there.
    pub fn within_hub<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        self.within(None, work)
    }

    fn within<T: Send>(&self, side: Option<Node>, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        let namespace = self.open(side)?;
        let outcome = std::thread::scope(|scope| scope.spawn(|| enter(&namespace).map(|()| work())).join());
        outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?
    }

    pub fn name(&self, node: Option<Node>) -> String {
        format!("{}-{}", self.prefix, node.map_or("hub".to_owned(), |node| node.to_string()))
    }

    fn open(&self, node: Option<Node>) -> Result<File> {
        let path = Path::new(NAMESPACES).join(self.name(node));
        File::open(&path).with_context(|| format!("can't open {}; is the lab up?", path.display()))
    }

    fn configure(&self, node: Option<Node>, script: &str) -> Result<()> {
        feed(Command::new("ip").args(["-netns", &self.name(node), "-batch", "-"]), script)
    }

    fn filter(&self, node: Node, rules: &str) -> Result<()> {
        let mut nft = Command::new("nft");
        self.place(nft.args(["-f", "-"]), Some(node))?;
        feed(&mut nft, rules)
    }
}

fn enter(namespace: &File) -> io::Result<()> {
    // SAFETY: `setns` takes no pointers.
    match unsafe { libc::setns(namespace.as_raw_fd(), libc::CLONE_NEWNET) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Runs a tool with `input` on its standard input.
fn feed(command: &mut Command, input: &str) -> Result<()> {
    let program = command.get_program().display().to_string();
    let child = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn();
    let mut child = child.with_context(|| format!("can't run {program}"))?;
    let fed = child.stdin.take().map_or(Ok(()), |mut stdin| stdin.write_all(input.as_bytes()));
    let output = child.wait_with_output()?;
    if !output.status.success() {
        bail!("{program} failed: {}", String::from_utf8_lossy(&output.stderr).trim().replace('\n', "; "));
    }
    Ok(fed?)
}
