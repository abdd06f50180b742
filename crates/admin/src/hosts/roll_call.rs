//! Which hosts still run, before a reopen or a delete gives anything up (R28, R34).

use crate::disks::heads::Glance;
use crate::hosts::contacts::{Answer, TIMED_OUT};
use crate::{Operator, some_of};
use anyhow::{Result, ensure};
use blockpool_block::{DiskId, Incarnation};
use blockpool_cluster::etcd::{HostEntry, host_id};
use blockpool_cluster::links::{HostStatus, is_other_version};
use blockpool_disk::Head;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

/// Time enough for a host that has just died to lose its membership.
const SETTLED_WITHIN: Duration = Duration::from_secs(5);
const CONNECTED_WITHIN: Duration = Duration::from_secs(1);
/// A daemon takes up to 2 s to see a call on the array, and 4 s to give up on a silent etcd. This is twice that.
pub(crate) const SILENT_AFTER: Duration = Duration::from_secs(12);
const POLL: Duration = Duration::from_millis(200);

/// Unlike a survey it includes hosts that aren't members, since one that is cut off from etcd keeps its logs.
pub(crate) struct RollCall(Vec<Called>);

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
    /// It ran on this machine and its port is free, or the operator or the fence agent says that it is off.
    Ended,
    /// The operator has taken it for gone.
    Forgotten,
    /// A machine that is frozen or cut off looks just like one that is off, and a firewall refuses a call just as a
    /// machine does whose daemon has ended.
    Unexplained,
}

impl Silence {
    /// `why` is what a question to that host has ended with.
    async fn of(entry: &HostEntry, why: &str) -> Silence {
        match timeout(CONNECTED_WITHIN, TcpStream::connect(entry.address)).await {
            Ok(Ok(_)) if why == TIMED_OUT => Silence::Paused,
            _ if is_other_version(why) => Silence::Unexplained,
            Ok(Err(error))
                if error.kind() == ErrorKind::ConnectionRefused
                    && !entry.is_forwarded
                    && is_free_here(entry.address) =>
            {
                Silence::Ended
            }
            _ if entry.powered_off => Silence::Ended,
            _ if entry.retired => Silence::Forgotten,
            _ => Silence::Unexplained,
        }
    }
}

impl Operator {
    /// Asks again for a while if a member is silent.
    pub(crate) async fn call_roll(&self, holders: &[Incarnation]) -> Result<RollCall> {
        let start = Instant::now();
        loop {
            let waited = start.elapsed();
            let (hosts, members) = (self.etcd.hosts().await?, self.contacts.members_now().await?);
            let replaced: Vec<HostEntry> = hosts.iter().flat_map(HostEntry::predecessors).collect();
            let hosts = hosts
                .into_iter()
                .filter(|host| members.contains_key(&host.id) || !host.retired || holders.contains(&host.id));
            let call = |entry: HostEntry| self.call(members.contains_key(&entry.id), entry);
            let mut roll_call = RollCall(join_all(hosts.chain(replaced).map(call)).await);
            let is_settled = roll_call.0.iter().all(|host| !host.is_member || host.status.is_ok());
            if is_settled || waited >= SETTLED_WITHIN {
                self.doubt_forgotten(&mut roll_call, holders).await;
                let is_holder = |host: &&mut Called| holders.contains(&host.entry.id);
                join_all(roll_call.0.iter_mut().filter(is_holder).map(|host| self.ask_agent_about(host))).await;
                return Ok(roll_call);
            }
            sleep(POLL).await;
        }
    }

    /// An owner and its peers renew each other's leases, and never look at the head while they do. So one of them must
    /// hear of a delete, or have ended.
    pub(crate) async fn ensure_holders_would_stop(&self, disk: DiskId, head: &Head) -> Result<()> {
        let (holders, mut silent) = (Vec::from_iter(head.holders()), RollCall(Vec::new()));
        let mut calls = FuturesUnordered::from_iter(holders.iter().map(|holder| self.call_if_unheard(*holder)));
        while let Some(called) = calls.next().await {
            let Some(called) = called? else { return Ok(()) };
            silent.0.push(called);
        }
        // A delete gives a lone owner no notice (S15).
        if holders.is_empty() || !head.is_alone && Glance::at(&self.array).is_rescued(disk, head).await {
            return Ok(());
        }
        self.doubt_forgotten(&mut silent, &holders).await;
        join_all(silent.0.iter_mut().map(|host| self.ask_agent_about(host))).await;
        ensure!(
            silent.0.iter().any(|host| matches!(host.silence, Some(Silence::Ended | Silence::Forgotten)))
                && !silent.are_only_forgotten(&holders),
            "no host that holds it answers ({}), and they may still serve it; reconnect one, or start its daemon if that \
             has ended, or if it is off run `blockpool fence HOST --powered-off`",
            some_of(&Vec::from_iter(silent.0.iter().map(|host| &host.entry.name)))
        );
        Ok(())
    }

    /// None if that daemon answers, or is known to have ended.
    async fn call_if_unheard(&self, daemon: Incarnation) -> Result<Option<Called>> {
        let Some(latest) = self.etcd.host(daemon.host).await? else { return Ok(None) };
        let Some(entry) = latest.predecessors().chain([latest.clone()]).find(|it| it.id == daemon) else {
            return Ok(None);
        };
        // Many disks share this answer.
        if self.contacts.status(entry.address).await.is_ok() {
            return Ok(None);
        }
        let called = self.call(false, entry).await;
        Ok(Some(called).filter(|it| !matches!(it.silence, None | Some(Silence::Ended))))
    }

    /// A rack that is cut off looks gone, and may have been forgotten for that. Its hosts still answer through the array.
    async fn doubt_forgotten(&self, roll_call: &mut RollCall, holders: &[Incarnation]) {
        let is_meant =
            |host: &&mut Called| host.silence == Some(Silence::Forgotten) && holders.contains(&host.entry.id);
        let forgotten = Vec::from_iter(roll_call.0.iter_mut().filter(is_meant));
        if forgotten.is_empty() {
            return;
        }
        let heard = self.heard_through_array.get_or_try_init(|| self.listen_through_array()).await;
        for host in forgotten {
            if !heard.as_ref().is_ok_and(|heard| !heard.contains(&host.entry.id)) {
                host.silence = Some(Silence::Unexplained);
            }
        }
    }

    async fn listen_through_array(&self) -> Result<Vec<Incarnation>> {
        let daemon = |name: &str, run| Incarnation { host: host_id(name), run };
        let call = self.notices.call().await?;
        sleep(SILENT_AFTER).await;
        let answers = self.notices.answers(call).await;
        _ = self.notices.withdraw(call).await;
        Ok(answers?.iter().map(|answer| daemon(&answer.host, answer.run)).collect())
    }

    /// Whether one of these hosts is a member, or answers although it is not.
    pub(crate) async fn is_any_running(&self, hosts: &[Incarnation]) -> Result<bool> {
        for host in hosts {
            if self.contacts.member(*host).await?.is_some() {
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
        Called { silence: Some(Silence::of(&entry, &why).await), entry, is_member, status: Err(why) }
    }

    async fn ask_agent_about(&self, host: &mut Called) {
        if let (Some(agent), Some(Silence::Unexplained | Silence::Forgotten)) = (&self.agent, host.silence)
            && agent.is_off(&host.entry.name).await.unwrap_or(false)
        {
            host.silence = Some(Silence::Ended);
        }
    }
}

/// Whether the address is one of this machine's own, and nothing listens there.
pub(crate) fn is_free_here(address: SocketAddr) -> bool {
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
    pub fn has_any_answer(&self) -> bool {
        self.0.iter().any(|called| called.status.is_ok())
    }

    pub fn has_answered(&self, host: Incarnation) -> bool {
        self.answered().any(|it| it == host)
    }

    pub fn answered(&self) -> impl Iterator<Item = Incarnation> {
        self.0.iter().filter_map(|called| Some(called.status.as_ref().ok()?.id))
    }

    /// Whether that very daemon has answered that it holds the log of this head.
    pub fn has_log(&self, host: Incarnation, disk: DiskId, head: &Head) -> bool {
        let answers = self.0.iter().filter_map(|called| called.status.as_ref().ok()).filter(|it| it.id == host);
        let disks = answers.flat_map(|status| &status.host.disks).filter(|it| it.id == disk);
        disks.flat_map(|disk| &disk.logs).any(|log| log.epoch == head.epoch)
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
        }
        self.ensure_explained(holders)?;
        let abandoned = self.0.iter().filter(|called| holders.contains(&called.entry.id));
        ensure!(
            !self.are_only_forgotten(holders),
            "its holders ({}) are taken for gone, but if they are only cut off they still serve its VM; make sure that \
             one of them is off, and run `blockpool fence HOST --powered-off`",
            some_of(&Vec::from_iter(abandoned.map(|called| &called.entry.name)))
        );
        Ok(())
    }

    /// An owner and its peers need nobody else to acknowledge writes, and no word reaches them if they are cut off.
    fn are_only_forgotten(&self, holders: &[Incarnation]) -> bool {
        let is_forgotten = |holder: &Incarnation| {
            self.0.iter().any(|called| called.entry.id == *holder && called.silence == Some(Silence::Forgotten))
        };
        holders.len() > 1 && holders.iter().all(is_forgotten)
    }

    /// Fails if one of them is silent, and nothing says why.
    pub fn ensure_explained(&self, holders: &[Incarnation]) -> Result<()> {
        for Called { entry, silence, .. } in &self.0 {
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

    #[tokio::test]
    async fn a_host_that_refuses_this_version_runs_whatever_the_operator_has_said() {
        let daemon = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        for (mark, otherwise) in [("powered_off", Silence::Ended), ("retired", Silence::Forgotten)] {
            let mut entry = serde_json::json!({
                "id": Incarnation::LOST, "name": "hv1", "domain": "hv1", "address": daemon.local_addr().unwrap(),
                "replicas": 1, "powered_off": false, "retired": false,
            });
            entry[mark] = true.into();
            let entry = serde_json::from_value(entry).unwrap();
            assert!(Silence::of(&entry, "connection reset").await == otherwise, "{mark}");
            let refusal = "this host speaks protocol version 19, not 20";
            assert!(Silence::of(&entry, refusal).await == Silence::Unexplained, "{mark}");
        }
    }

    #[test]
    fn only_an_address_of_this_machine_where_nothing_listens_shows_that_a_daemon_has_ended() {
        let daemon = std::net::TcpListener::bind("127.0.74.1:0").unwrap();
        let address = daemon.local_addr().unwrap();
        assert!(!is_free_here(address));
        assert!(is_free_here(SocketAddr::from(([127, 0, 74, 2], address.port()))));
        assert!(!is_free_here(SocketAddr::from(([192, 0, 2, 1], address.port()))));
    }
}
