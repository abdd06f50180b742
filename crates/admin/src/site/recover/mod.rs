//! `blockpool recover` (R27): gives an empty etcd a new cluster, with the images and disks that the array describes.
//!
//! No disk's content depends on it, since heads say who holds what. The new marker shuts out the old etcd's commands,
//! and tells the old daemons to leave. Each step is safe to repeat.

mod daemons;
mod disks;
mod inventory;
mod make_room;
mod older;

pub(crate) use inventory::disk_folders;
pub use make_room::delete_to_make_room;

use crate::attachments::saves::saves_on_array;
use crate::desktops::copies;
use crate::{Acceptance, Operator, notice, some_of};
use anyhow::{Context, Result, anyhow, bail};
use blockpool_array::manifests::Manifest;
use blockpool_array::notices::Notices;
use blockpool_array::{Array, ArrayConfig};
use blockpool_block::ClusterId;
use blockpool_cluster::etcd::{Etcd, Succession, Vacancy};
use blockpool_config::Config;
use daemons::{POLL, Roll};
use disks::{Disks, is_lun};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// systemd restarts a daemon within seconds.
const JOIN_WITHIN: Duration = Duration::from_secs(30);
const IS_OLDER: &str = "this is an older copy of the array than this host has last used";

/// What the operator has agreed to.
#[derive(Clone, Copy, Default)]
pub struct Consent {
    /// To take silent hosts for gone.
    pub abandon_hosts: bool,
    /// To reopen the disks that have lost all their holders.
    pub accept_data_loss: bool,
    /// That the array's folder is no older than the LUNs that it links to.
    pub folder_is_current: bool,
    /// That the array is older than the one which this host has last used.
    pub allow_older: bool,
    /// That the site has a new authority, so that not even the hosts that leave in order come back.
    pub has_new_authority: bool,
}

/// Tells the operator what it has found. It changes nothing if a daemon's etcd still answers.
pub async fn recover(config: &Config, consent: Consent) -> Result<()> {
    let etcd = Etcd::connect_patiently(&config.etcd.urls()?, &config.credentials()?).await?;
    let has_orphans = match Vacancy::find(&etcd).await? {
        Some(vacancy) => match rebuild(config, &etcd, vacancy, consent).await {
            Err(error) if make_room::full_array(&config.array).await.is_some() => {
                bail!("{error:#}; {}", make_room::ADVICE)
            }
            rebuilt => rebuilt?,
        },
        None => return add_to_cluster(config, &etcd, consent).await,
    };
    if has_orphans && consent.accept_data_loss {
        reopen(config, &etcd).await.context("etcd is rebuilt, but some disks still wait")?;
    }
    Ok(())
}

/// Says whether any disk has no holder left that answers.
async fn rebuild(config: &Config, etcd: &Etcd, vacancy: Vacancy, consent: Consent) -> Result<bool> {
    // The marker is read before the daemons are asked, and only that marker is ever replaced. A run that was paused
    // therefore can't take the array from a later cluster.
    let marked = Array::new(&config.array, None).settle_marker().await?.context(
        "there is no array's marker here; check the mount, or if the marker is lost run `blockpool array init` first",
    )?;
    let unfinished = vacancy.unfinished.filter(|earlier| [earlier.old, earlier.new].contains(&marked));
    let succession = unfinished.unwrap_or(Succession { old: marked, new: ClusterId(rand::random()) });
    let array = Array::new(&config.array, Some(marked));
    let floor = crate::upgrade::floor_on_array(&Notices::new(array.clone(), marked)).await?;
    let age = Age::of(&Notices::new(array.clone(), marked), config, consent).await?;
    array.free_room_to_recover().await;
    let old_notices = Notices::new(array, succession.old);
    let mut roll = Roll::call(&old_notices, marked == succession.old).await?;

    let rebuild = vacancy.claim(succession).await?;
    if marked == succession.old {
        old_notices.name_heir(succession.new).await?;
    }
    let array = take_array(&config.array, succession).await?;
    rebuild.confirm().await?;
    array.stop_retirements().await?;
    let notices = Notices::new(array.clone(), succession.new);
    roll.pass_on(&notices, consent.abandon_hosts).await;
    notices.finish_inheriting().await?;
    let inventory = inventory::take(&array).await?;
    roll.wait_for_leavers(&Notices::new(array.clone(), succession.old)).await?;
    let mut disks = Disks::look(&array, inventory.disks, &roll, consent.folder_is_current).await;
    let is_older = age == Age::Older || age == Age::Unknown && !roll.has_any_answer();
    let unended = if is_older { disks.end_pasts(&array, floor).await } else { Vec::new() };
    roll.sign_leavers_out(&notices).await;
    rebuild.add(&inventory.images, &disks.records(&inventory.images)).await?;
    rebuild.add_heads(&disks.heads()).await?;
    roll.recall_retired(&notices, &disks.holders()).await?;
    if consent.allow_older {
        disks.give_up_lost_sessions(&array).await?;
    }
    // Otherwise the daemons of a site with its own etcd would refuse this copy.
    if consent.allow_older && config.etcd.managed.is_none() {
        notices.remove_all_traces().await?;
    }
    let mut saves = saves_on_array(&array).await?;
    disks.drop_saves_of_others(&mut saves);
    rebuild.add_saves(&saves).await?;
    let (sets, unread_sets) = copies::read_all(&array).await?;
    rebuild.add_desktop_sets(&sets).await?;
    let replicas = notices.replicas().await?;
    rebuild.add_replicas(replicas).await?;
    rebuild
        .add_hosts(&roll.entries(replicas.unwrap_or(config.replicas), consent.abandon_hosts, consent.has_new_authority))
        .await?;
    etcd.revoke(&notices.revocations().await?).await?;
    array.probe().await?;
    rebuild.finish(floor).await?;

    notice(&format!("Recovered images: {}, disks: {}.", inventory.images.len(), disks.count()));
    let of_disks = disks.nameless_images(&inventory.images).chain(disks.problems()).chain(unended.iter().cloned());
    for problem in inventory.problems.into_iter().chain(of_disks).chain(unread_sets).chain(roll.problem()) {
        notice(&format!("Warning: {problem}."));
    }
    notice(&roll.summary(consent.abandon_hosts));
    notice(&disks.summary());
    notice(match is_older {
        true if !unended.is_empty() => {
            "The disks may have gone back. Their attachments, saved VMs and pinned names have ended, except as warned above."
        }
        true => "The disks may have gone back, so their attachments, saved VMs and pinned names have ended.",
        false => {
            "If the array is an old copy, its disks may have gone back unnoticed, since only etcd could always tell."
        }
    });
    Ok(disks.has_orphans())
}

#[derive(PartialEq)]
enum Age {
    Latest,
    Older,
    /// This machine has never used the array. A daemon that still does shows that it is the latest.
    Unknown,
}

impl Age {
    /// Fails if the array may be older, and the operator has not allowed that.
    async fn of(notices: &Notices, config: &Config, consent: Consent) -> Result<Age> {
        let Some(managed) = &config.etcd.managed else {
            if let (Some(host), false) = (&config.host, consent.allow_older)
                && blockpool_daemon::is_older_copy(notices, host).await?
            {
                return Err(refusal(notices, IS_OLDER).await);
            }
            return Ok(if consent.allow_older { Age::Older } else { Age::Latest });
        };
        Ok(match managed.trace() {
            trace if !consent.allow_older => ensure_is_latest(notices, trace?).await.map(|()| Age::Latest)?,
            // The flag may be for a copy that has this host's last trace, and lacks later writes.
            Ok(Some(_)) => Age::Older,
            Ok(None) | Err(_) => Age::Unknown,
        })
    }
}

/// `trace` is the last that this machine has left on the array. Without one, only the operator can tell an old copy.
pub async fn ensure_is_latest(notices: &Notices, trace: Option<u64>) -> Result<()> {
    let doubt = match trace {
        Some(trace) if notices.has_trace(trace).await? => return Ok(()),
        Some(_) => IS_OLDER,
        None => "this machine has not used the array before, so it can't tell an older copy from it",
    };
    Err(refusal(notices, doubt).await)
}

async fn refusal(notices: &Notices, doubt: &str) -> anyhow::Error {
    let age = notices.last_traced().await.ok().flatten().map(humantime::format_rfc3339_seconds);
    let age = age.map(|time| format!("; hosts last used this folder at {time}")).unwrap_or_default();
    anyhow!("{doubt}{age}; check the mount, and if all disks are to go on from this folder, add --allow-older")
}

/// Replaces the marker. The old daemons notice that only while a call stands. Gives the array as the new cluster's.
pub(crate) async fn take_array(config: &ArrayConfig, Succession { old, new }: Succession) -> Result<Array> {
    let array = Array::new(config, Some(new));
    array.write_marker(new, Some(old)).await?;
    Ok(array)
}

/// For an etcd that has a cluster. Only the LUNs that an earlier run has held back may still be added.
async fn add_to_cluster(config: &Config, etcd: &Etcd, consent: Consent) -> Result<()> {
    let array = Array::new(&config.array, etcd.cluster().await?);
    array.probe().await.context("etcd is not empty, so there is nothing to recover")?;
    Operator::connect(config).await?.if_current(async { Ok(()) }).await?;
    let (manifests, known) = (inventory::read_manifests(&array).await?, etcd.volumes_in_use().await?);
    let (mut added, mut lacking) = (Vec::new(), Vec::new());
    for manifest in manifests.into_iter().flat_map(|it| it.content).filter(|it| !known.contains_key(&it.identity())) {
        let is_added = match &manifest {
            Manifest::Disk(disk) if consent.folder_is_current && is_lun(&array, disk) => {
                etcd.add_disk(disks::current_record(&array, disk).await.as_ref().unwrap_or(disk)).await?
            }
            _ => false,
        };
        if is_added { &mut added } else { &mut lacking }.push(manifest.name().to_owned());
    }
    notice(&match added.is_empty() {
        true => "etcd has this array's cluster already, so nothing is changed".into(),
        false => format!("Recovered: {}.", some_of(&added)),
    });
    if !lacking.is_empty() {
        notice(&format!(
            "Warning: etcd lacks {}; if it has gone back, empty it and run this again.",
            some_of(&lacking)
        ));
    }
    Ok(())
}

/// Only a host can reopen a disk.
async fn reopen(config: &Config, etcd: &Etcd) -> Result<()> {
    let joined = timeout(JOIN_WITHIN, async {
        while etcd.members().await?.is_empty() {
            sleep(POLL).await;
        }
        anyhow::Ok(())
    });
    let advice = "no daemon has joined; start them, and run `blockpool disk reopen --all --accept-data-loss`";
    joined.await.ok().context(advice)??;
    Operator::connect(config).await?.reopen(&[] as &[&str], Acceptance::UnloggedWrites, notice).await
}
