//! Which hosts still run, before a reopen gives anything up (R28).

use super::Operator;
use super::contacts::{Answer, TIMED_OUT};
use anyhow::{Result, ensure};
use blockpool_block::Incarnation;
use blockpool_cluster::etcd::HostEntry;
use blockpool_cluster::links::HostStatus;
use futures::future::join_all;
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

/// Time enough for a host that has just died to lose its membership.
const SETTLED_WITHIN: Duration = Duration::from_secs(5);
const CONNECTED_WITHIN: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(200);

/// Unlike a survey it includes hosts that aren't members, since one that is cut off from etcd keeps its logs.
pub(super) struct RollCall(Vec<Called>);

struct Called {
    entry: HostEntry,
    is_member: bool,
    /// None if something has answered at its address.
    silence: Option<Silence>,
    status: Answer<Arc<HostStatus>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Silence {
    /// Its machine takes a call that nobody answers, which it would refuse if the daemon had ended.
    Paused,
    /// It ran on this machine and its port is free, or the operator or the fence agent says that it is gone.
    Ended,
    /// A machine that is frozen or cut off looks just like one that is off, and a firewall refuses a call just as a
    /// machine does whose daemon has ended.
    Unexplained,
}

impl Operator {
    /// Asks again for a while if a member is silent.
    pub(super) async fn call_roll(&self, holders: &[Incarnation]) -> Result<RollCall> {
        let start = Instant::now();
        loop {
            let waited = start.elapsed();
            let (hosts, members) = (self.etcd.hosts().await?, self.contacts.members_now().await?);
            let replaced: Vec<HostEntry> = hosts.iter().flat_map(HostEntry::predecessors).collect();
            let hosts = hosts.into_iter().filter(|host| members.contains_key(&host.id) || !host.retired);
            let call = |entry: HostEntry| self.call(members.contains_key(&entry.id), entry);
            let mut roll_call = RollCall(join_all(hosts.chain(replaced).map(call)).await);
            let is_settled = roll_call.0.iter().all(|host| !host.is_member || host.status.is_ok());
            if is_settled || waited >= SETTLED_WITHIN {
                let is_holder = |host: &&mut Called| holders.contains(&host.entry.id);
                join_all(roll_call.0.iter_mut().filter(is_holder).map(|host| self.ask_agent_about(host))).await;
                return Ok(roll_call);
            }
            sleep(POLL).await;
        }
    }

    /// Whether one of these hosts is a member, or answers although it is not.
    pub(super) async fn is_any_running(&self, hosts: &[Incarnation]) -> Result<bool> {
        let members = self.contacts.members().await?;
        for host in hosts {
            if members.contains_key(host) {
                return Ok(true);
            }
            if let Some(entry) = self.etcd.host(host.host).await?.filter(|entry| entry.id == *host)
                && self.contacts.status(entry.address).await.is_ok_and(|status| status.id == *host)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn call(&self, is_member: bool, entry: HostEntry) -> Called {
        let why = match self.contacts.status_now(entry.address).await {
            Ok(status) => {
                let is_own = status.id.host == entry.id.host;
                let status = if is_own { Ok(status) } else { Err("another host answers at its address".into()) };
                return Called { entry, is_member, silence: None, status };
            }
            Err(why) => why,
        };
        let silence = match timeout(CONNECTED_WITHIN, TcpStream::connect(entry.address)).await {
            Ok(Ok(_)) if why == TIMED_OUT => Silence::Paused,
            Ok(Err(error))
                if error.kind() == ErrorKind::ConnectionRefused
                    && !entry.is_forwarded
                    && is_free_here(entry.address) =>
            {
                Silence::Ended
            }
            _ if entry.retired || entry.powered_off => Silence::Ended,
            _ => Silence::Unexplained,
        };
        Called { entry, is_member, silence: Some(silence), status: Err(why) }
    }

    async fn ask_agent_about(&self, host: &mut Called) {
        if let (Some(agent), Some(Silence::Unexplained)) = (&self.agent, host.silence)
            && agent.is_off(&host.entry.name).await.unwrap_or(false)
        {
            host.silence = Some(Silence::Ended);
        }
    }
}

/// Whether the address is one of this machine's own, and nothing listens there.
fn is_free_here(address: SocketAddr) -> bool {
    let probe = || -> io::Result<bool> {
        let (any, socket) = match address {
            SocketAddr::V4(_) => (SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0)), TcpSocket::new_v4()?),
            SocketAddr::V6(_) => (SocketAddr::from((Ipv6Addr::UNSPECIFIED, 0)), TcpSocket::new_v6()?),
        };
        // With `ip_nonlocal_bind` any address can be bound, so the route must show that it is local. Nothing is sent.
        let route = UdpSocket::bind(any)?;
        route.connect(address)?;
        // This socket never listens, and so is not in the way of a daemon that starts just now.
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(address.ip().is_loopback() || route.local_addr()?.ip() == address.ip())
    };
    probe().unwrap_or(false)
}

impl RollCall {
    pub fn has_answered(&self, host: Incarnation) -> bool {
        self.0.iter().any(|called| called.status.as_ref().is_ok_and(|status| status.id == host))
    }

    /// A member renews its lease, so it runs whether or not this machine can reach it. Any other host keeps its log too,
    /// until something shows that it has ended.
    pub fn ensure_gone(&self, holders: &[Incarnation]) -> Result<()> {
        for Called { entry, is_member, silence, status } in &self.0 {
            ensure!(
                !(*silence == Some(Silence::Paused) && holders.contains(&entry.id)),
                "the daemon of {} is paused or hangs; let it go on, or kill it to give its log up",
                entry.name
            );
            let answers = status.as_ref().is_ok_and(|status| holders.contains(&status.id));
            ensure!(
                !(answers || *is_member && holders.contains(&entry.id)),
                "{} still runs; reconnect it to etcd and the other hosts, or kill it to give its log up",
                entry.name
            );
            ensure!(
                !(*silence == Some(Silence::Unexplained) && holders.contains(&entry.id)),
                "{0} doesn't answer, but may only be frozen or cut off, and has yet to be fenced; reconnect it, start its \
                 daemon if that has ended, or if it is off run `blockpool fence {0} --powered-off`",
                entry.name
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_address_of_this_machine_where_nothing_listens_shows_that_a_daemon_has_ended() {
        let daemon = std::net::TcpListener::bind("127.0.74.1:0").unwrap();
        let address = daemon.local_addr().unwrap();
        assert!(!is_free_here(address));
        assert!(is_free_here(SocketAddr::from(([127, 0, 74, 2], address.port()))));
        assert!(!is_free_here(SocketAddr::from(([192, 0, 2, 1], address.port()))));
    }
}
