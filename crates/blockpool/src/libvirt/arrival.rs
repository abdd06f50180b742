//! A VM is about to run on this host: it starts, is restored, or migrates here.

use super::domain::{Domain, Layer, Uuid};
use super::notes::{Announcement, StandIn, StandIns};
use super::stamp::Stamp;
use super::virsh;
use super::wanted::Wanted;
use super::watch::{bitmap_refusal, has_bitmaps};
use crate::commands::{AttachMode, Operator};
use crate::manager::background::{log, spawn};
use crate::manager::ending::{end_all, resume_retries};
use crate::manager::ledger::{Held, Step};
use crate::manager::site::Site;
use anyhow::{Context, Result, bail, ensure};
use blockpool_block::{Attachments, Token};
use futures::future::{join_all, try_join_all};
use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;
use tokio::time::timeout;

/// `prepare` follows within milliseconds, unless other hooks are slow. An offline migration has none.
const MIGRATION_PREPARED_WITHIN: Duration = Duration::from_secs(30);
/// libvirt must get an answer, as it does from an attach.
const RESET_WITHIN: Duration = Duration::from_secs(60);

enum Arrival {
    Start,
    Migration { source: Stamp },
    Restore { saved: Stamp, stand_ins: StandIns },
}

/// Gives the XML without the source's stamp, so that it never passes for the destination's.
pub fn announce_migration(site: &Site, domain: &Domain, xml: &str) -> Result<Option<String>> {
    ensure!(
        virsh::gives_reasons(),
        "libvirt before 10.5 doesn't tell its hooks that a VM has migrated, so the disks would never be handed over; \
         upgrade libvirt on both hosts, or stop the VM and start it here"
    );
    site.ledger.announce(&domain.uuid, &Announcement::Migration { source: domain.stamp.clone(), at: uptime() })?;
    Ok(domain.stamp_bytes.clone().map(|stamp| [&xml[..stamp.start], &xml[stamp.end..]].concat()))
}

pub fn announce_restore(site: &Site, domain: &Domain, wanted: &[Wanted]) -> Result<()> {
    wanted.iter().try_for_each(|wanted| saved_token(&domain.stamp, &wanted.disk).map(drop))?;
    site.ledger.announce(&domain.uuid, &Announcement::Restore)
}

/// Attaches all of the VM's disks, or none.
pub async fn prepare(site: &Site, domain: &Domain, wanted: &[Wanted]) -> Result<()> {
    let vm = &domain.uuid;
    let arrival = Arrival::of(site, domain)?;
    // An earlier run has left tokens if libvirt was not running when it ended.
    end_all(site, vm, Step::Retire).await?;
    resume_retries(site)?;
    let operator = site.operator().await?;
    // Every disk is judged before the first is attached, so that such a refusal changes nothing.
    let modes = try_join_all(wanted.iter().map(|wanted| arrival.mode(&operator, wanted))).await?;
    let attach = async |(wanted, mode): (&Wanted, AttachMode)| {
        if let Arrival::Start = arrival {
            catch_up_on_reset(&operator, wanted).await?;
        }
        let token = site.attach(&operator, &wanted.disk, &wanted.name, mode).await?;
        site.ledger.hold(vm, &Held { disk: wanted.disk.clone(), token })
    };
    let attached: Result<()> = join_all(wanted.iter().zip(modes).map(attach)).await.into_iter().collect();
    let is_incoming = matches!(arrival, Arrival::Migration { .. });
    let noted = arrival.keep_stand_ins(site, vm).and(attached);
    let prepared = noted.and_then(|()| start_watch(site, vm, wanted, is_incoming));
    if prepared.is_err()
        && let Err(error) = end_all(site, vm, Step::Detach).await
    {
        log(&format!("{error:#}"));
    }
    prepared
}

async fn catch_up_on_reset(operator: &Operator, Wanted { disk, name, .. }: &Wanted) -> Result<()> {
    let name = name.parse().ok();
    // This VM has died with its host, or libvirt has not said whether it was shut down or saved.
    let has_run = |attachments: &Attachments| {
        attachments.iter().any(|it| it.name == name) || attachments.last_writer.is_some() && !virsh::gives_reasons()
    };
    let reset = timeout(RESET_WITHIN, operator.reset_before_start(disk, has_run)).await;
    reset.unwrap_or_else(|elapsed| Err(elapsed.into())).with_context(|| format!("can't start on disk {disk}"))
}

/// After a restart of libvirt, for a VM that has not got its stamp.
pub fn resume_watch(site: &Site, domain: &Domain, wanted: &[Wanted]) -> Result<()> {
    let stamp = site.ledger.stamp(&domain.uuid)?;
    if stamp.0.is_empty() || stamp == domain.stamp {
        return Ok(());
    }
    start_watch(site, &domain.uuid, wanted, true)
}

fn start_watch(site: &Site, vm: &Uuid, wanted: &[Wanted], is_incoming: bool) -> Result<()> {
    let overlays = wanted.iter().filter(|wanted| wanted.layer == Layer::Qcow2).map(|wanted| wanted.disk.clone());
    let options = overlays.map(|disk| format!("--overlay={disk}")).chain(is_incoming.then(|| "--incoming".into()));
    spawn(site, "watch", options.chain([vm.to_string()]))
}

impl Arrival {
    fn of(site: &Site, domain: &Domain) -> Result<Arrival> {
        Ok(match site.ledger.take_announcement(&domain.uuid)? {
            Some(Announcement::Migration { source, at }) if uptime() < at + MIGRATION_PREPARED_WITHIN => {
                Arrival::Migration { source }
            }
            // Without a stamp it is a start, after a restore that libvirt gave up before `prepare`.
            Some(Announcement::Restore) if !domain.stamp.0.is_empty() => {
                Arrival::Restore { saved: domain.stamp.clone(), stand_ins: site.ledger.stand_ins(&domain.uuid)? }
            }
            _ => Arrival::Start,
        })
    }

    async fn mode(&self, operator: &Operator, wanted: &Wanted) -> Result<AttachMode> {
        let disk = &wanted.disk;
        let attachments = operator.attachments_of(disk).await?;
        match self {
            Arrival::Start => Ok(AttachMode::Start),
            Arrival::Migration { source } => migration_mode(operator, wanted, attachments, source.token(disk)).await,
            Arrival::Restore { saved, stand_ins } => {
                let saved = saved_token(saved, disk)?;
                let after = stand_ins.get(disk).filter(|it| it.saved == saved).map_or(saved, |it| it.token);
                ensure!(
                    attachments.last_writer == Some(after),
                    "disk {disk} has been in use since this memory was saved, and resuming could corrupt it; {BOOT}"
                );
                ensure!(
                    attachments.current.is_none(),
                    "disk {disk} is still attached, so its VM may have run on since this memory was saved; if it has not, \
                     end the attachment {after} with `blockpool disk detach`, and otherwise {BOOT}"
                );
                Ok(AttachMode::Resume { after })
            }
        }
    }

    fn keep_stand_ins(self, site: &Site, vm: &Uuid) -> Result<()> {
        let Arrival::Restore { saved, mut stand_ins } = self else { return Ok(()) };
        for Held { disk, token } in site.ledger.held(vm)? {
            let saved = saved_token(&saved, &disk)?;
            stand_ins.insert(disk, StandIn { saved, token });
        }
        site.ledger.keep_stand_ins(vm, &stand_ins)
    }
}

const BOOT: &str = "boot the VM afresh, with `virsh start --force-boot` if it has a managed save";

fn saved_token(saved: &Stamp, disk: &str) -> Result<Token> {
    let unknown = || format!("this saved memory names no token of disk {disk}, which may have changed since; {BOOT}");
    saved.token(disk).with_context(unknown)
}

async fn migration_mode(
    operator: &Operator,
    Wanted { disk, layer, .. }: &Wanted,
    attachments: Attachments,
    source: Option<Token>,
) -> Result<AttachMode> {
    match (source, attachments.current.map(|current| current.token)) {
        // No VM runs on it: the migration was an offline one, or copies the storage to this disk.
        (None, None) => return Ok(AttachMode::Start),
        (None, Some(_)) => {}
        (Some(source), current) if current != Some(source) => bail!(
            "the VM that migrates doesn't have disk {disk}, since its token {source} is not the current one; see \
             `blockpool status`. If this is a start after an offline migration, repeat it"
        ),
        // libvirt migrates a VM to one place at a time, so that destination has failed and couldn't detach.
        (Some(_), _) => {
            if let Some(leftover) = attachments.incoming {
                operator.detach(disk, leftover.token).await?;
            }
        }
    }
    ensure!(*layer != Layer::Qcow2 || !has_bitmaps(operator, disk).await?, bitmap_refusal(disk));
    Ok(AttachMode::Incoming { from: None })
}

fn uptime() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default()
}
