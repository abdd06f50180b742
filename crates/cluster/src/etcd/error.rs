//! Why a request to etcd failed.

#[derive(Clone, Debug, thiserror::Error)]
pub enum EtcdError {
    /// A change may have applied, or may still.
    #[error("etcd doesn't answer ({0}); check that it runs, and the [etcd] and [tls] sections of the configuration")]
    Unreachable(String),
    #[error(
        "etcd is out of space; make room with `etcdctl compact` and `etcdctl defrag`, or raise its quota; then \
         `etcdctl alarm disarm`"
    )]
    Full,
    #[error(
        "etcd was restored from a backup, so its records can't be trusted; empty it and run `blockpool recover`, as \
         docs/recovery.md says"
    )]
    Restored,
    #[error(
        "this etcd's records are out of date, since a recovery has made its array another cluster's array; use the \
         etcd that was recovered, as docs/recovery.md says"
    )]
    Outdated,
    /// The etcd that answers now may be a sound one, so this must not advise emptying it.
    #[error("etcd was emptied or replaced after this process started; see `blockpool status`")]
    Replaced,
    #[error("etcd has no cluster; run `blockpool array init` for a new one, or `blockpool recover` if etcd was lost")]
    Empty,
    #[error("`blockpool recover` has not finished; if it was interrupted, run it again")]
    Recovering,
    #[error("another `blockpool recover` has taken over; let it finish, or if it was interrupted run it again")]
    Overtaken,
    #[error("etcd has compacted away the moment that was being read; run this again")]
    Compacted,
    #[error("etcd's key {key} can't be understood ({why}); check that every host runs a compatible version")]
    Malformed { key: String, why: String },
    #[error(
        "etcd holds the records of blockpool 0.1.0; follow docs/upgrading.md, which ends with `blockpool upgrade FILE`"
    )]
    WrittenByFirstVersion,
    #[error(
        "etcd holds the records of blockpool 0.2.0; drain and stop that, and run `blockpool upgrade` (docs/upgrading.md)"
    )]
    NotUpgraded,
    #[error(
        "this program is too new for the site, which runs blockpool 0.3.0 or its preview; stop that on every host, and \
         run `blockpool upgrade` (docs/upgrading.md)"
    )]
    WithoutFloor,
    #[error(
        "this program is too old for the site: it has level {level}, and the site's floor is {floor}; upgrade the package"
    )]
    ProgramTooOld { level: u32, floor: u32 },
    #[error(
        "this program is too new for the site: it has level {level}, and the site's floor is {floor}; upgrade every host \
         to the release with level {} first, and run `blockpool upgrade` with that (docs/upgrading.md)",
        floor + 1
    )]
    ProgramTooNew { level: u32, floor: u32 },
    #[error("`blockpool upgrade` has not finished; if it was interrupted, run it again")]
    Upgrading,
    #[error("another program has just written to etcd; stop it, and run `blockpool upgrade` again")]
    ChangedAmidUpgrade,
    #[error("replicas is {mine} here but {agreed} on the running hosts; to change it, stop every host first")]
    ReplicasDiffer { mine: usize, agreed: usize },
    #[error(
        "this machine's certificate has been revoked; it needs a new one, from `blockpool join` or `blockpool ca enrol`"
    )]
    Revoked,
    #[error("another daemon has registered under this host's name")]
    Superseded,
    #[error("this host's name has the same hash as {0}, so the two can't be told apart; choose another host.name")]
    SameNumber(String),
}

impl EtcdError {
    /// Whether etcd is to be treated as down, which disks in use outlive.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            EtcdError::Unreachable(_)
                | EtcdError::Full
                | EtcdError::Restored
                | EtcdError::Replaced
                | EtcdError::Recovering
                | EtcdError::Revoked
        )
    }
}

impl From<etcd_client::Error> for EtcdError {
    fn from(error: etcd_client::Error) -> EtcdError {
        let etcd_client::Error::GRpcStatus(status) = &error else { return EtcdError::Unreachable(error.to_string()) };
        if status.message().contains("database space exceeded") {
            return EtcdError::Full;
        }
        if status.message().contains("required revision has been compacted") {
            return EtcdError::Compacted;
        }
        // The outer errors only say "transport error".
        let causes = std::iter::successors(std::error::Error::source(status), |cause| cause.source());
        EtcdError::Unreachable(causes.last().map_or_else(|| status.message().to_owned(), ToString::to_string))
    }
}
