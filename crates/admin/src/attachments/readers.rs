//! The clients that read a disk without a token. No head names them, so the hosts are asked (D16, R34, R36).

use crate::attachments::in_use::ANSWER_TO_DISCARD_WITHIN;
use crate::{Operator, first_failure};
use anyhow::{Context, Result, bail};
use blockpool_block::{DiskId, HostId, Image};
use blockpool_cluster::etcd::{HostEntry, Named};
use blockpool_cluster::links::{Content, Reader};
use blockpool_cluster::pins::{Pin, pinned_disk};
use blockpool_nbd::{Address, Uri};
use futures::future::{join_all, try_join_all};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddr;
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};

/// A host may not have noticed yet that a client has just hung up.
pub(crate) const HANG_UP_WITHIN: Duration = Duration::from_secs(1);
/// Leaves most of a save's time to etcd.
const ANSWER_TO_SAVE_WITHIN: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(200);

pub struct HostsReader {
    host: String,
    pub reader: Reader,
}

impl fmt::Display for HostsReader {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match (self.reader.pid, self.reader.reading.machine) {
            (Some(pid), _) => write!(formatter, "process {pid} on {}", self.host),
            (_, Some(machine)) => write!(formatter, "a client of {} at {machine}", self.host),
            _ => write!(formatter, "a client of {}", self.host),
        }?;
        if self.reader.is_cut_off {
            let name = self.reader.export.split('/').next().unwrap_or_default();
            write!(formatter, ", {}", may_come_back(name))?;
        }
        Ok(())
    }
}

fn may_come_back(name: &str) -> String {
    format!("which was cut off and may come back (if it has ended, run `blockpool disk detach {name} --readers`)")
}

impl Operator {
    /// A read-only URI at that host's Unix socket, which never comes to mean other content.
    pub async fn pinned_uri(&self, name: &str, host: &str) -> Result<String> {
        let (export, socket) = (self.pinned_export(name).await?, self.host(host).await?.nbd_socket);
        let socket = socket.with_context(|| {
            format!("the daemon of {host} has not joined since the last recovery or upgrade; start it")
        })?;
        Ok(Uri { address: Address::Unix(socket.into()), export }.to_string())
    }

    /// The pinned name of a disk, an image or a `DISK/SNAPSHOT`.
    pub async fn pinned_export(&self, name: &str) -> Result<String> {
        if let Some((disk, snapshot)) = name.split_once('/') {
            let pinned = self.find_snapshot(&self.disk(disk).await?, snapshot).await?;
            let unknown = || format!("disk {disk} has no snapshot {snapshot:?}; see `blockpool disk snapshots {disk}`");
            return Ok(format!("{disk}/{}", pinned.with_context(unknown)?));
        }
        match self.named(name).await? {
            Named::Disk(record) => Ok(Pin::of(record.id, &self.head(&record).await?).export(name)),
            Named::Image(image) => Ok(image.pinned_name()),
            Named::Claimed(_) => bail!("{name} is still being made"),
        }
    }

    async fn named(&self, name: &str) -> Result<Named> {
        let unknown = || format!("there is no image or disk named {name:?}; `blockpool disk list` shows the disks");
        Ok(self.find_name(name).await?.with_context(unknown)?.named)
    }

    async fn readers_at(&self, address: SocketAddr) -> Option<Vec<Reader>> {
        let question = async { self.contacts.client(address).await.ok()?.readers().await.ok() };
        timeout(ANSWER_TO_DISCARD_WITHIN, question).await.ok().flatten()
    }

    /// For each of these disks, a host that has told etcd of a reader and doesn't deny that now. It may be silent.
    pub(crate) async fn noted_readers(&self, disks: &BTreeSet<DiskId>) -> Result<BTreeMap<DiskId, String>> {
        let ask = async |(host, noted): (HostId, BTreeSet<DiskId>)| {
            let (mut read, mut found) = (&noted & disks, Vec::new());
            if !read.is_empty()
                && let Some(host) = self.etcd.host(host).await?.filter(|it| !it.retired && !it.powered_off)
            {
                if let Some(readers) = self.readers_at(host.address).await {
                    read.retain(|disk| readers.iter().any(|it| it.disk == *disk));
                }
                found.extend(read.into_iter().map(|disk| (disk, host.name.clone())));
            }
            anyhow::Ok(found)
        };
        Ok(try_join_all(self.etcd.read_disks().await?.into_iter().map(ask)).await?.into_iter().flatten().collect())
    }

    /// A silent host's readers are left out, since one host's failure must not stop every delete and migration.
    async fn readers(&self, is_meant: impl Fn(&Reader) -> bool) -> Result<Vec<HostsReader>> {
        let ask = async |(host, address): (&String, SocketAddr)| {
            let readers = self.readers_at(address).await.unwrap_or_default();
            Vec::from_iter(readers.into_iter().map(|reader| HostsReader { host: host.clone(), reader }))
        };
        // These are found first, so that no answer grows old while a dead host is waited for.
        let members = self.contacts.members().await?;
        let lapsed = self.contacts.lapsed(&members).await?;
        let hosts = members.values().map(|host| (&host.name, host.address));
        let hosts = hosts.chain(lapsed.iter().map(|(host, _)| (&host.name, host.address)));
        let answers = join_all(Vec::from_iter(hosts.map(ask))).await;
        Ok(answers.into_iter().flatten().filter(|it| is_meant(&it.reader)).collect())
    }

    /// A silent host stops an image's removal anyway, and one of the previous release has no such notes.
    pub(crate) async fn ensure_no_cut_off_reader(&self, image: &Image) -> Result<()> {
        let ask = async |host: &HostEntry| {
            let question = async { self.contacts.client(host.address).await.ok()?.cut_off_readers().await.ok() };
            let readings = timeout(ANSWER_TO_DISCARD_WITHIN, question).await.ok().flatten().unwrap_or_default();
            let Some(reading) = readings.iter().find(|it| it.content == Content::Image(image.id)) else {
                return Ok(());
            };
            let (name, place) = (&image.volume.name, reading.machine.map(|it| format!(" at {it}")).unwrap_or_default());
            bail!(
                "image {name} is being read by a client of {}{place}, {}; end that reader, or add --force",
                host.name,
                may_come_back(name)
            )
        };
        let hosts = self.etcd.hosts().await?;
        first_failure(join_all(Vec::from_iter(hosts.iter().filter(|host| !host.retired).map(ask))).await)
    }

    /// Leaves out those that have just hung up.
    pub(crate) async fn lasting_readers(&self, disks: &BTreeSet<DiskId>) -> Result<Vec<HostsReader>> {
        let began = Instant::now();
        loop {
            let is_last = began.elapsed() >= HANG_UP_WITHIN;
            let readers = self.readers(|it| disks.contains(&it.disk)).await?;
            if readers.is_empty() || is_last {
                return Ok(readers);
            }
            sleep(POLL).await;
        }
    }

    /// A process of this VM that was given other content than one of these exports has now.
    pub async fn outdated_reader(&self, vm: &str, exports: &BTreeSet<&str>) -> Result<Option<HostsReader>> {
        for found in self.readers(|it| it.vm.as_deref() == Some(vm) && exports.contains(&*it.export)).await? {
            if !self.is_current(&found.reader).await? {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// Those of these exports that have other content than the VM was last given on this host. None if that is silent.
    pub async fn outdated_exports(&self, host: &str, vm: &str, exports: &BTreeSet<&str>) -> Result<Vec<String>> {
        let (address, mut outdated) = (self.host(host).await?.address, Vec::new());
        let question = async { self.contacts.client(address).await.ok()?.last_read_by(vm).await.ok() };
        for reader in timeout(ANSWER_TO_SAVE_WITHIN, question).await.ok().flatten().unwrap_or_default() {
            if exports.contains(&*reader.export) && !self.is_current(&reader).await? {
                outdated.push(reader.export);
            }
        }
        Ok(outdated)
    }

    async fn is_current(&self, Reader { export, disk, reading, .. }: &Reader) -> Result<bool> {
        let plain = pinned_disk(export).unwrap_or(export);
        let (name, snapshot) = plain.split_once('/').unwrap_or((plain, ""));
        let content = match self.find_name(name).await?.map(|found| found.named) {
            Some(Named::Disk(record)) if record.id == *disk && snapshot.is_empty() => {
                Some(Content::Since(self.head(&record).await?.content_since))
            }
            Some(Named::Disk(record)) if record.id == *disk => {
                self.look_up(&record).await?.1.snapshot(snapshot).map(|it| Content::Snapshot(it.position))
            }
            _ => None,
        };
        Ok(content == Some(reading.content))
    }

    /// The operator's word that the readers of this name whose processes no host can see will not reconnect.
    pub async fn forget_readers(&self, name: &str) -> Result<()> {
        let tell = async |host: &HostEntry| {
            let word = async { self.contacts.client(host.address).await.ok()?.forget_readers(name).await.ok() };
            let answer = timeout(ANSWER_TO_DISCARD_WITHIN, word).await.ok().flatten();
            answer.with_context(|| format!("{} doesn't answer; those that do have forgotten the readers", host.name))
        };
        self.named(name).await?;
        self.etcd.forget_old_content(name).await?;
        let hosts = self.etcd.hosts().await?;
        let words = Vec::from_iter(hosts.iter().filter(|host| !host.retired && !host.powered_off).map(tell));
        first_failure(join_all(words).await)
    }
}
