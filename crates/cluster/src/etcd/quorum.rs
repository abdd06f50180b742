//! etcd's own members, where blockpool manages them. None of this depends on the identity of etcd's keys.

use super::certificates::{Holding, holdings, serials};
use super::client::{count_all, decode, get, get_all, send};
use super::endpoints::{Endpoints, ONE_ROUND, Patience};
use super::floor::StoredCluster;
use super::registry::{HostEntry, host_id};
use super::{Etcd, EtcdError, keys};
use crate::tls::{Credentials, Serial};
use blockpool_block::ClusterId;
use etcd_client::{Client, Member, MemberAddOptions, Txn, WatchOptions};
use std::collections::BTreeSet;

/// So many outlive the loss of one. More would slow every change down, and a lost etcd is rebuilt from the array.
pub const VOTERS: usize = 3;
const MEMBER_PREFIX: &str = "blockpool/";

#[derive(Clone, Debug)]
pub struct EtcdMember {
    pub id: u64,
    pub peer_url: String,
    /// None until it has started.
    pub client_url: Option<String>,
    /// It gets etcd's log and has no vote, so no quorum depends on it.
    pub is_learner: bool,
    /// Its host's. Only a census gives it, for a member that has started.
    pub domain: Option<String>,
}

impl From<&Member> for EtcdMember {
    fn from(member: &Member) -> EtcdMember {
        EtcdMember {
            id: member.id(),
            peer_url: member.peer_urls().first().cloned().unwrap_or_default(),
            client_url: member.client_urls().first().cloned(),
            is_learner: member.is_learner(),
            domain: None,
        }
    }
}

/// It sets the members that blockpool runs apart from those of a site's own etcd, which it leaves alone.
pub fn member_name(host: &str) -> String {
    format!("{MEMBER_PREFIX}{host}")
}

/// What a quorum has just told one host.
pub struct Census {
    pub cluster_id: u64,
    pub revision: i64,
    pub members: Vec<EtcdMember>,
    pub revoked: BTreeSet<Serial>,
    /// How many are on record.
    pub certificates: usize,
    /// What the array's marker must say.
    pub cluster: Option<ClusterId>,
    /// The entry under the name of the host that has asked.
    pub host: Option<HostEntry>,
}

impl Census {
    pub fn voters(&self) -> impl Iterator<Item = &EtcdMember> {
        self.members.iter().filter(|member| !member.is_learner)
    }

    /// The failure domains that have a voter.
    pub fn domains(&self) -> BTreeSet<&str> {
        self.voters().filter_map(|voter| voter.domain.as_deref()).collect()
    }

    /// The voters whose domain has another.
    pub fn crowded_voters(&self) -> impl Iterator<Item = &EtcdMember> {
        let neighbours = |voter: &EtcdMember| self.voters().filter(|other| other.domain == voter.domain).count();
        self.voters().filter(move |voter| voter.domain.is_some() && neighbours(voter) > 1)
    }

    pub fn endpoints(&self) -> Vec<String> {
        Vec::from_iter(BTreeSet::from_iter(self.voters().filter_map(|member| member.client_url.clone())))
    }
}

/// Each request goes once round the endpoints. The caller looks again after a failure.
pub struct Quorum(Endpoints);

impl Quorum {
    /// `urls` must not be empty.
    pub fn new(urls: Vec<String>, credentials: &Credentials) -> Quorum {
        Quorum(Endpoints::new(urls, credentials))
    }

    pub fn set_endpoints(&self, urls: Vec<String>) {
        self.0.replace(urls);
    }

    /// The next request goes to another member.
    pub fn ask_another(&self) {
        self.0.give_up_current();
    }

    /// With a `cluster_id`, members of any other count as silent.
    pub async fn census(&self, host: Option<&str>, cluster_id: Option<u64>) -> Result<Census, EtcdError> {
        self.0.call(ONE_ROUND, |client| take_census(client, host, cluster_id)).await
    }

    /// The certificates that are on record.
    pub async fn issued(&self) -> Result<BTreeSet<Holding>, EtcdError> {
        let read = |client| async move { send(&client, Txn::new().and_then([get_all(keys::CERTIFICATES)])).await };
        Ok(holdings(self.0.call(ONE_ROUND, read).await?.all(0)))
    }

    /// Gives its id, and all members.
    pub async fn add_learner(&self, peer_url: &str) -> Result<(u64, Vec<EtcdMember>), EtcdError> {
        let add = |mut client: Client| async move {
            let added = client.member_add([peer_url], Some(MemberAddOptions::new().with_is_learner())).await?;
            let member = added.member().ok_or_else(|| EtcdError::Unreachable("its answer has no member".into()))?;
            Ok((member.id(), added.member_list().iter().map(EtcdMember::from).collect()))
        };
        self.0.call(ONE_ROUND, add).await
    }

    /// etcd refuses until the learner has caught up.
    pub async fn promote(&self, id: u64) -> Result<(), EtcdError> {
        self.0.call(ONE_ROUND, |mut client| async move { Ok(client.member_promote(id).await.map(drop)?) }).await
    }

    pub async fn remove(&self, id: u64) -> Result<(), EtcdError> {
        self.0.call(ONE_ROUND, |mut client| async move { Ok(client.member_remove(id).await.map(drop)?) }).await
    }

    /// Returns once a certificate has been revoked since the census, or the watch has ended.
    pub async fn until_revocation(&self, census: &Census) -> Result<(), EtcdError> {
        let watch = |mut client: Client| async move {
            let options = WatchOptions::new().with_prefix().with_start_revision(census.revision + 1);
            Ok(client.watch(keys::REVOKED, Some(options)).await?)
        };
        let mut events = self.0.call(ONE_ROUND, watch).await?;
        while events.message().await?.is_some_and(|answer| answer.events().is_empty()) {}
        Ok(())
    }
}

async fn take_census(mut client: Client, host: Option<&str>, cluster_id: Option<u64>) -> Result<Census, EtcdError> {
    let entry_of = |host: Option<&str>| get(&host.map_or(keys::NOTHING.into(), |host| keys::host(host_id(host))));
    // The read comes first. A member answers it only once it has caught up, and lists the members from memory.
    let gets = [entry_of(host), get_all(keys::REVOKED), count_all(keys::CERTIFICATES), get(keys::CLUSTER)];
    let read = send(&client, Txn::new().and_then(gets)).await?;
    if cluster_id.is_some_and(|id| id != read.cluster_id) {
        return Err(EtcdError::Unreachable("it belongs to another etcd; see docs/recovery.md".into()));
    }
    let list = client.member_list().await?;
    let gets = Vec::from_iter(list.members().iter().map(|member| entry_of(member.name().strip_prefix(MEMBER_PREFIX))));
    let entries = send(&client, Txn::new().and_then(gets)).await?;
    let domain = |index| Some(decode::<HostEntry>(entries.first(index)?).ok()?.domain);
    let members = list.members().iter().enumerate();
    Ok(Census {
        cluster_id: read.cluster_id,
        revision: read.revision,
        members: members.map(|(index, member)| EtcdMember { domain: domain(index), ..member.into() }).collect(),
        revoked: serials(read.all(1)),
        certificates: read.count(2),
        cluster: read.first(3).map(decode).transpose()?.map(StoredCluster::name),
        host: read.first(0).map(decode).transpose()?,
    })
}

impl Etcd {
    pub async fn census(&self) -> Result<Census, EtcdError> {
        self.endpoints.call(self.patience, |client| take_census(client, None, None)).await
    }

    /// That of the member which answers, such as 3.5.16.
    pub async fn version(&self) -> Result<String, EtcdError> {
        let ask = |mut client: Client| async move { Ok(client.status().await?.version().to_owned()) };
        self.endpoints.call(self.patience, ask).await
    }

    /// Takes a host's member out of etcd, if blockpool runs one there. etcd refuses if the rest would have no quorum.
    pub async fn remove_member_of(&self, host: &str) -> Result<(), EtcdError> {
        let remove = |mut client: Client| async move {
            for member in
                client.member_list().await?.members().iter().filter(|member| member.name() == member_name(host))
            {
                client.member_remove(member.id()).await?;
            }
            Ok(())
        };
        // It also refuses, and at once, for five seconds after a member has started.
        self.endpoints.call(Patience { rounds: usize::MAX, ..self.patience }, remove).await
    }
}
