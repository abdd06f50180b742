//! Listing and revoking certificates. Both lists are in etcd and on the array, so that they outlive the loss of either.

use crate::{Operator, notice, on_array, some_of};
use anyhow::{Context, Result, ensure};
use blockpool_cluster::etcd::{Holding, HostEntry};
use blockpool_cluster::links::HostClient;
use blockpool_cluster::tls::Serial;
use blockpool_config::Managed;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::timeout;

/// All hosts are told at once, so this is what any number of dead ones cost.
const TOLD_WITHIN: Duration = Duration::from_secs(3);

/// As X.509 allows for a common name.
const MOST_HOLDER_BYTES: usize = 64;

#[derive(Serialize, Deserialize)]
pub struct CertificateRow {
    /// None for one that was revoked by its file.
    pub name: Option<String>,
    pub serial: String,
    pub revoked: bool,
}

impl Operator {
    /// Comes before its key is written anywhere, so that every key can be revoked by its name.
    pub async fn record_certificate(&self, serial: &Serial, holder: &str) -> Result<()> {
        check_holder(holder)?;
        on_array(self.notices.keep_certificate(serial, holder))
            .await
            .context("can't record the certificate on the array")?;
        Ok(self.etcd.record_certificate(serial, holder).await?)
    }

    /// For those of an authority that has been replaced.
    pub async fn drop_former_certificates(&self, holdings: &[Holding]) -> Result<()> {
        for Holding { serial, holder } in holdings {
            on_array(self.notices.withdraw_certificate(serial, holder)).await?;
        }
        Ok(())
    }

    pub async fn list_certificates(&self) -> Result<Vec<CertificateRow>> {
        let (holdings, revoked) = (self.holdings().await?, self.revoked_certificates().await?);
        let nameless = revoked.iter().filter(|serial| !holdings.iter().any(|it| it.serial == **serial));
        let rows = holdings.iter().map(|it| (Some(it.holder.clone()), &it.serial)).chain(nameless.map(|it| (None, it)));
        Ok(rows
            .map(|(name, it)| CertificateRow { name, serial: it.to_string(), revoked: revoked.contains(it) })
            .collect())
    }

    pub async fn revoked_certificates(&self) -> Result<BTreeSet<Serial>> {
        let kept = or_etcd_alone(on_array(self.notices.revocations()).await, "revocations");
        Ok(self.etcd.revoked().await?.into_iter().chain(kept).chain(self.credentials.gate.revoked()).collect())
    }

    /// Revokes all that this name has held so far.
    pub async fn revoke_name(&self, name: &str) -> Result<()> {
        let serials = held_by(&self.holdings().await?, name);
        ensure!(
            !serials.is_empty(),
            "no certificate is recorded for {name:?}; see `blockpool ca list`, or give a copy of it with --certificate"
        );
        self.revoke_unused(&serials).await
    }

    /// Refuses to lock a host out, or this machine.
    pub async fn revoke_unused(&self, serials: &[Serial]) -> Result<()> {
        let (holdings, hosts) = (self.holdings().await?, self.etcd.hosts().await?);
        for serial in serials {
            for HostEntry { name, address, .. } in hosts_with(serial, &holdings, &hosts) {
                // An earlier machine may have had this name. A host that is silent may use any of the name's certificates.
                let in_use = self.credentials.certificate_at(address).await;
                ensure!(
                    in_use.is_some_and(|in_use| in_use != *serial && held_by(&holdings, name).contains(&in_use)),
                    "that would cut the host {name} off; evacuate it, and run `blockpool forget {name}`, or give an \
                     earlier machine's certificate with --certificate while {name} runs"
                );
            }
            ensure!(*serial != self.credentials.serial()?, "this command uses that certificate; run it on a host");
        }
        for member in self.etcd.census().await?.members.iter().filter(|member| member.domain.is_some()) {
            let Some(port) = Managed::port_of(&member.peer_url) else { continue };
            ensure!(
                self.credentials.certificate_at(port).await.is_none_or(|in_use| !serials.contains(&in_use)),
                "the member of etcd at {} still uses that certificate; run `systemctl restart blockpool-etcd` there first",
                port.ip()
            );
        }
        self.revoke_certificates(serials).await
    }

    /// For a host that has been forgotten since `holdings` were read. Its successor's certificate is thus not among them.
    pub(crate) async fn revoke_host(&self, name: &str, holdings: &BTreeSet<Holding>) -> Result<()> {
        let (mut serials, hosts) = (held_by(holdings, name), self.etcd.hosts().await?);
        let is_back = hosts.iter().any(|host| host.name == name && !host.retired);
        ensure!(!is_back, "{name} has just started again, so nothing is revoked; evacuate it first");
        // This comes first, since the member's own vote may be needed to remove it.
        self.etcd.remove_member_of(name).await.with_context(|| format!("can't take {name} out of etcd"))?;
        if serials.is_empty() {
            notice(&format!(
                "no certificate is recorded for {name}, so it is NOT revoked; run `blockpool ca revoke --certificate FILE` \
                 with a copy of its cert.pem"
            ));
        }
        serials.retain(|serial| {
            let say =
                |other: &&str| notice(&format!("the certificate {serial} is NOT revoked, since {other} uses it too"));
            hosts_with(serial, holdings, &hosts).next().map(|host| host.name.as_str()).inspect(say).is_none()
        });
        self.revoke_certificates(&serials).await
    }

    /// Whether this command's certificate is that of the host of this name, and of no other.
    pub(crate) fn speaks_as(&self, name: &str, holdings: &BTreeSet<Holding>) -> Result<bool> {
        let own = self.credentials.serial()?;
        Ok(holdings.iter().filter(|it| it.serial == own).map(|it| it.holder.as_str()).eq([name]))
    }

    async fn revoke_certificates(&self, serials: &[Serial]) -> Result<()> {
        // The array comes first, so that nothing which was seen to be revoked comes back with a recovery. But one that
        // is full must not keep a stolen key valid.
        let kept = on_array(self.notices.keep_revocations(serials)).await;
        self.etcd.revoke(serials).await?;
        let tell = async |host: HostEntry| {
            let ask =
                async { HostClient::connect(host.address, &self.credentials).await?.refuse(serials.into()).await };
            (!matches!(timeout(TOLD_WITHIN, ask).await, Ok(Ok(())))).then_some(host.name)
        };
        let hosts = self.etcd.hosts().await?.into_iter().filter(|host| !host.retired);
        let silent = Vec::from_iter(join_all(hosts.map(tell)).await.into_iter().flatten());
        if !silent.is_empty() {
            notice(&format!("no answer from {}, which will learn of the revocation from etcd", some_of(&silent)));
        }
        if self.managed.is_none() && !serials.is_empty() {
            notice(
                "if this site has its own etcd, that admits the certificate until you tell it; see docs/own-etcd.md",
            );
        }
        kept.map(drop)
            .context("it is revoked, but would be valid again if etcd were lost; mend the array, and run this again")
    }

    /// An array that is down must not keep a stolen key valid. It knows more than etcd only after a recovery.
    pub(crate) async fn holdings(&self) -> Result<BTreeSet<Holding>> {
        let kept = or_etcd_alone(on_array(self.notices.certificates()).await, "certificates");
        let kept = kept.iter().filter_map(|it| Holding::parse(it));
        let saved = self.managed.iter().flat_map(Managed::issued).flatten();
        Ok(self.etcd.certificates().await?.into_iter().chain(kept).chain(saved).collect())
    }
}

fn or_etcd_alone<T>(on_array: Result<Vec<T>>, what: &str) -> Vec<T> {
    on_array.unwrap_or_else(|error| {
        eprintln!("blockpool: going by etcd's list of {what} alone, since the array's can't be read: {error}");
        Vec::new()
    })
}

pub fn check_holder(name: &str) -> Result<()> {
    ensure!(
        name.len() <= MOST_HOLDER_BYTES && blockpool_array::check_name(name).is_ok(),
        "{name:?} can't be a certificate's name; use up to {MOST_HOLDER_BYTES} letters, digits, '-', '.' and '_'"
    );
    Ok(())
}

fn held_by(holdings: &BTreeSet<Holding>, name: &str) -> Vec<Serial> {
    holdings.iter().filter(|it| it.holder == name).map(|it| it.serial.clone()).collect()
}

/// The hosts whose names have held this certificate, and that are not forgotten.
fn hosts_with<'a>(
    serial: &Serial,
    holdings: &BTreeSet<Holding>,
    hosts: &'a [HostEntry],
) -> impl Iterator<Item = &'a HostEntry> {
    let has_it = |host: &&HostEntry| holdings.contains(&Holding { holder: host.name.clone(), serial: serial.clone() });
    hosts.iter().filter(|host| !host.retired).filter(has_it)
}
