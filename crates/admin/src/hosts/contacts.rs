//! What a command knows of the hosts. Thousands of disks may ask at once, so answers are shared for a moment.

use anyhow::{Result, bail};
use blockpool_block::{DiskId, HostId, Incarnation};
use blockpool_cluster::etcd::{Etcd, HostEntry, LiveHost};
use blockpool_cluster::links::{HostClient, HostStatus, is_other_version};
use blockpool_cluster::tls::Credentials;
use blockpool_disk::{DiskStatus, Head};
use futures::{StreamExt, stream};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::time::timeout;

const FRESH_FOR: Duration = Duration::from_millis(300);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
/// One thread shakes hands with them all, and more would take it longer than they are given to answer.
const HOSTS_AT_ONCE: usize = 256;
/// This is what so many dead hosts cost a listing.
pub const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);
/// A command that asks again and again waits for a dead host only once in so long.
const SILENCE_STANDS_FOR: Duration = Duration::from_secs(10);
/// How many of a command's disks may work on the array at once, while no host runs.
const TURNS: usize = 64;

/// Why a host that may have taken the call could not be asked.
pub const TIMED_OUT: &str = "timed out";

/// Otherwise why the host could not be asked.
pub type Answer<T> = Result<T, String>;

pub struct Contacts {
    etcd: Etcd,
    credentials: Credentials,
    members: Recent<Arc<LiveHosts>>,
    by_host: Mutex<HashMap<HostId, Arc<Recent<Option<LiveHost>>>>>,
    turns: Semaphore,
    /// When each host that is no member has last failed to answer in time.
    silent_since: Mutex<HashMap<Incarnation, Instant>>,
    by_address: Mutex<HashMap<SocketAddr, Arc<Contact>>>,
}

pub type LiveHosts = BTreeMap<Incarnation, LiveHost>;

#[derive(Default)]
struct Contact {
    client: Mutex<Option<HostClient>>,
    refusal: Recent<String>,
    status: Recent<Answer<Arc<HostStatus>>>,
}

/// Whom a survey asks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Scope {
    /// For a command that needs hosts which can act, or that calls the roll itself.
    Members,
    /// Also the hosts whose membership has lapsed. One that has lost only etcd goes on serving.
    AllHosts,
}

/// Every host and what it says, at about one moment.
pub struct Survey {
    pub hosts: BTreeMap<HostId, HostEntry>,
    pub members: Arc<LiveHosts>,
    /// Of each member, and of any other host that has answered.
    pub statuses: BTreeMap<Incarnation, Answer<Arc<HostStatus>>>,
}

impl Contacts {
    pub fn new(etcd: Etcd, credentials: Credentials) -> Contacts {
        let turns = Semaphore::new(TURNS);
        Contacts {
            etcd,
            credentials,
            members: Recent::default(),
            by_host: Mutex::default(),
            turns,
            silent_since: Mutex::default(),
            by_address: Mutex::default(),
        }
    }

    pub async fn turn(&self) -> SemaphorePermit<'_> {
        self.turns.acquire().await.expect("nothing closes it")
    }

    /// None if no host has looked at the disk since etcd was filled.
    pub async fn witnessed_head(&self, disk: DiskId) -> Result<Option<Head>> {
        Ok(self.etcd.witness(disk).await?.map(|witness| witness.head))
    }

    pub async fn members(&self) -> Result<Arc<LiveHosts>> {
        self.members.or_else(self.members_now()).await
    }

    /// None unless this very incarnation is a member.
    pub async fn member(&self, daemon: Incarnation) -> Result<Option<LiveHost>> {
        let recent = self.by_host.lock().await.entry(daemon.host).or_default().clone();
        Ok(recent.or_else(self.etcd.member(daemon.host)).await?.filter(|live| live.member.id == daemon))
    }

    pub async fn members_now(&self) -> Result<Arc<LiveHosts>> {
        Ok(Arc::new(self.etcd.members().await?.into_iter().map(|live| (live.member.id, live)).collect()))
    }

    pub async fn survey(&self) -> Result<Survey> {
        self.survey_after(Scope::Members, None).await
    }

    /// The hosts that answer although they are no members.
    pub async fn lapsed(&self, members: &LiveHosts) -> Result<Vec<(HostEntry, Arc<HostStatus>)>> {
        self.lapsed_among(&self.etcd.hosts().await?, members).await
    }

    async fn lapsed_among(
        &self,
        hosts: &[HostEntry],
        members: &LiveHosts,
    ) -> Result<Vec<(HostEntry, Arc<HostStatus>)>> {
        let ask = async |host: &HostEntry| {
            if self.silent_since.lock().await.get(&host.id).is_some_and(|since| since.elapsed() < SILENCE_STANDS_FOR) {
                return None;
            }
            let answer = self.status_within(SURVEY_TIMEOUT, host.address).await;
            if answer.as_ref().is_err_and(|why| why == TIMED_OUT) {
                self.silent_since.lock().await.insert(host.id, Instant::now());
            }
            Some((host.clone(), answer.ok().filter(|status| status.id == host.id)?))
        };
        let others = hosts.iter().filter(|host| !host.retired && !host.powered_off && !members.contains_key(&host.id));
        let answers = stream::iter(Vec::from_iter(others.map(ask))).buffer_unordered(HOSTS_AT_ONCE);
        let mut lapsed = Vec::from_iter(answers.collect::<Vec<_>>().await.into_iter().flatten());
        if !lapsed.is_empty() {
            // A recovery makes entries for the daemons of the former cluster.
            let cluster = self.etcd.cluster().await?;
            lapsed.retain(|(_, status)| Some(status.cluster) == cluster);
        }
        Ok(lapsed)
    }

    /// Doesn't wait again for the hosts that failed to answer the `earlier` one.
    pub async fn survey_after(&self, scope: Scope, earlier: Option<&Survey>) -> Result<Survey> {
        let members = self.members_now().await?;
        let hosts = self.etcd.hosts().await?;
        let ask = async |(id, live): (&Incarnation, &LiveHost)| {
            if let Some(Err(why)) = earlier.and_then(|earlier| earlier.statuses.get(id)) {
                return (*id, Err(why.clone()));
            }
            match self.status_within(SURVEY_TIMEOUT, live.address).await {
                Ok(status) if status.id != *id => (*id, Err("another process answers at its address".to_owned())),
                answer => (*id, answer),
            }
        };
        let of_members = stream::iter(Vec::from_iter(members.iter().map(ask))).buffer_unordered(HOSTS_AT_ONCE);
        let others = if scope == Scope::AllHosts { &hosts[..] } else { &[] };
        let (mut statuses, lapsed) =
            tokio::join!(of_members.collect::<BTreeMap<_, _>>(), self.lapsed_among(others, &members));
        statuses.extend(lapsed?.into_iter().map(|(host, status)| (host.id, Ok(status))));
        Ok(Survey { hosts: hosts.into_iter().map(|host| (host.id.host, host)).collect(), members, statuses })
    }

    pub async fn status(&self, address: SocketAddr) -> Answer<Arc<HostStatus>> {
        let contact = self.contact(address).await;
        contact.status.or_else(async { Ok::<_, String>(self.status_now(address).await) }).await?
    }

    pub async fn status_now(&self, address: SocketAddr) -> Answer<Arc<HostStatus>> {
        self.status_within(STATUS_TIMEOUT, address).await
    }

    async fn status_within(&self, limit: Duration, address: SocketAddr) -> Answer<Arc<HostStatus>> {
        self.ask(address, limit, async |client| client.status().await).await.map(Arc::new)
    }

    pub async fn ask<T, F: Future<Output = std::io::Result<T>>>(
        &self,
        address: SocketAddr,
        limit: Duration,
        question: impl FnOnce(HostClient) -> F,
    ) -> Answer<T> {
        let ask = async { question(self.client(address).await?).await.map_err(|error| error.to_string()) };
        let answer = timeout(limit, ask).await.unwrap_or_else(|_| Err(TIMED_OUT.into()));
        if answer.is_err() {
            self.hang_up(address).await;
        }
        answer
    }

    /// Gives how many clients each export has there. A refused connection is no answer: a firewall refuses in the same
    /// way, and the VMs of a daemon that has ended wait to reconnect (R33).
    pub async fn withdraw(&self, address: SocketAddr, exports: &[String]) -> Answer<BTreeMap<String, usize>> {
        let ask = async { HostClient::connect(address, &self.credentials).await?.withdraw(exports).await };
        timeout(STATUS_TIMEOUT, ask).await.map_err(|_| TIMED_OUT)?.map_err(|error| error.to_string())
    }

    pub async fn client(&self, address: SocketAddr) -> Answer<HostClient> {
        let contact = self.contact(address).await;
        let mut client = contact.client.lock().await;
        if let Some(client) = &*client {
            return Ok(client.clone());
        }
        if let Some(refusal) = contact.refusal.get().await {
            return Err(refusal);
        }
        match HostClient::connect(address, &self.credentials).await {
            Ok(connected) => Ok(client.insert(connected).clone()),
            Err(error) => {
                contact.refusal.set(error.to_string()).await;
                Err(error.to_string())
            }
        }
    }

    /// Fails if the host has just refused this command for its version. It runs, so nothing may take it for dead.
    pub async fn ensure_is_not_of_other_version(&self, name: &str, address: SocketAddr) -> Result<()> {
        match self.contact(address).await.refusal.get().await.filter(|why| is_other_version(why)) {
            Some(why) => bail!("{name} runs another version ({why}); see `blockpool upgrade status`"),
            None => Ok(()),
        }
    }

    /// The next question gets a new connection.
    pub async fn hang_up(&self, address: SocketAddr) {
        if let Ok(mut client) = self.contact(address).await.client.try_lock() {
            *client = None;
        }
    }

    async fn contact(&self, address: SocketAddr) -> Arc<Contact> {
        let mut contacts = self.by_address.lock().await;
        // The usual limit is 1,024 sockets and files. It is raised only now, since programs that a command runs inherit it.
        if contacts.len() == HOSTS_AT_ONCE {
            let files = getrlimit(Resource::Nofile);
            _ = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files });
        }
        contacts.entry(address).or_default().clone()
    }
}

impl Survey {
    pub fn is_member(&self, host: Incarnation) -> bool {
        self.members.contains_key(&host)
    }

    pub fn has_answered(&self, host: Incarnation) -> bool {
        self.statuses.get(&host).is_some_and(Result::is_ok)
    }

    /// The members that have answered.
    pub fn answering(&self) -> LiveHosts {
        self.members.iter().filter(|(id, _)| self.has_answered(**id)).map(|(id, live)| (*id, live.clone())).collect()
    }

    pub fn silent_hosts(&self) -> usize {
        self.statuses.values().filter(|answer| answer.is_err()).count()
    }

    /// Whether it is a member, or has answered.
    pub fn is_running(&self, host: Incarnation) -> bool {
        self.statuses.contains_key(&host)
    }

    pub fn name(&self, host: Incarnation) -> String {
        self.name_of(host.host)
    }

    pub fn name_of(&self, host: HostId) -> String {
        name_of(host, self.hosts.get(&host))
    }

    pub fn names(&self, hosts: &[Incarnation]) -> Vec<String> {
        let mut names: Vec<String> = hosts.iter().map(|host| self.name(*host)).collect();
        names.sort();
        names.dedup();
        names
    }

    pub fn answers(&self) -> impl Iterator<Item = &HostStatus> {
        self.statuses.values().flatten().map(Arc::as_ref)
    }

    /// Each disk as each host sees it.
    pub fn disks(&self) -> impl Iterator<Item = &DiskStatus> {
        self.answers().flat_map(|status| &status.host.disks)
    }

    /// How many clients each export has, over all hosts.
    pub fn clients(&self) -> HashMap<&str, usize> {
        let mut clients = HashMap::new();
        for (export, count) in self.answers().flat_map(|status| &status.clients) {
            *clients.entry(export.as_str()).or_default() += count;
        }
        clients
    }
}

pub fn name_of(host: HostId, entry: Option<&HostEntry>) -> String {
    entry.map_or_else(|| format!("host number {}", host.0), |entry| entry.name.clone())
}

/// A value that is fetched again when it is older than [`FRESH_FOR`], by one asker while the others wait.
pub(crate) struct Recent<T>(Mutex<Option<(Instant, T)>>);

impl<T> Default for Recent<T> {
    fn default() -> Recent<T> {
        Recent(Mutex::new(None))
    }
}

impl<T: Clone> Recent<T> {
    pub async fn or_else<E>(&self, fetch: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        self.if_it(|_| true, fetch).await
    }

    /// The same, but it is also fetched again unless it `suffices`.
    pub async fn if_it<E>(
        &self,
        suffices: impl FnOnce(&T) -> bool,
        fetch: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let mut held = self.0.lock().await;
        match Self::fresh(&held).filter(suffices) {
            Some(value) => Ok(value),
            None => {
                let value = fetch.await?;
                Ok(held.insert((Instant::now(), value)).1.clone())
            }
        }
    }

    async fn get(&self) -> Option<T> {
        Self::fresh(&*self.0.lock().await)
    }

    async fn set(&self, value: T) {
        *self.0.lock().await = Some((Instant::now(), value));
    }

    fn fresh(held: &Option<(Instant, T)>) -> Option<T> {
        held.as_ref().filter(|(at, _)| at.elapsed() < FRESH_FOR).map(|(_, value)| value.clone())
    }
}
