//! The last step of an upgrade host by host: raising the site's floor (D14).

use crate::{Operator, notice, on_array, some_of};
use anyhow::{Context, Result, ensure};
use blockpool_array::Array;
use blockpool_array::notices::Notices;
use blockpool_block::ClusterId;
use blockpool_cluster::etcd::{HostEntry, check_floor};
use blockpool_config::Config;
use blockpool_host::Release;

/// What the array says, for a site that has lost its etcd. It fails if this program is too old or too new for that.
pub async fn floor_on_array(notices: &Notices) -> Result<u32> {
    let floor = notices.floor().await?.unwrap_or(Release::FIRST_LEVEL);
    check_floor(floor)?;
    Ok(floor)
}

/// Has the array say that the floor is this program's level. The first floor needs no notice, and so no room.
pub async fn keep_own_floor(notices: &Notices) -> Result<()> {
    if notices.floor().await?.unwrap_or(Release::FIRST_LEVEL) < Release::OWN.level {
        notices.keep_floor(Release::OWN.level).await?;
    }
    Ok(())
}

/// Ends an upgrade from 0.3.0 or earlier, whose programs are locked out by now. No host can go back, so the site needn't
/// stay at the first floor. It does if this fails, as on a full array, and loses nothing by that.
pub(super) async fn skip_first_floor(config: &Config, cluster: ClusterId, has_etcd: bool) {
    let skip = async {
        match has_etcd {
            true => Operator::connect(config).await?.store_floor(Release::FIRST_LEVEL).await,
            false => keep_own_floor(&Notices::new(Array::new(&config.array, Some(cluster)), cluster)).await,
        }
    };
    if let Err(why) = skip.await {
        notice(&format!("Once the daemons run, repeat this command to raise the floor, which has failed: {why:#}"));
    }
}

impl Operator {
    /// The array comes first, so that no recovery can find a lower floor than the hosts have gone by.
    pub(super) async fn raise_floor(&self) -> Result<()> {
        let level = Release::OWN.level;
        if self.etcd.floor().await?.is_some_and(|(_, floor)| floor == level) {
            notice(&format!("The site has this version's format already: its floor is level {level}."));
            return Ok(());
        }
        let hosts = self.etcd.hosts().await?;
        ensure_none_is_behind(&hosts)?;
        let unlisted = on_array(unlisted_hosts(&self.notices, &hosts)).await;
        let unlisted = unlisted.context("can't note the floor on the array; check the mount")?;
        ensure!(
            unlisted.is_empty(),
            "some hosts have not run since a recovery ({}); start them with this version, or run `blockpool forget HOST` \
             for one that is gone for good",
            some_of(&unlisted)
        );
        self.store_floor(0).await?;
        notice(&format!("The site's floor is level {level} now, and no host can go back below that."));
        Ok(())
    }

    async fn store_floor(&self, counted_from: u32) -> Result<()> {
        self.copy_all_saves_to_array().await?;
        keep_own_floor(&self.notices).await.context("can't note the floor on the array; check the mount")?;
        ensure_none_is_behind(&self.etcd.raise_floor(counted_from).await?)
    }
}

/// Those that have run on this array and were never forgotten, but have no entry, since they had stopped before a recovery.
pub(super) async fn unlisted_hosts(
    notices: &Notices,
    hosts: &[HostEntry],
) -> Result<Vec<String>, blockpool_array::Error> {
    let (mut names, retired) = tokio::try_join!(notices.host_names(), notices.retired())?;
    names.retain(|name| hosts.iter().all(|it| it.name != *name) && retired.iter().all(|it| it.name != *name));
    Ok(names.into_iter().collect())
}

fn ensure_none_is_behind(hosts: &[HostEntry]) -> Result<()> {
    let behind = Vec::from_iter(hosts.iter().filter(|it| it.is_below(Release::OWN.level)).map(|it| &it.name));
    ensure!(
        behind.is_empty(),
        "some hosts have yet to run this version ({}); see `blockpool upgrade status`",
        some_of(&behind)
    );
    Ok(())
}
