//! `blockpool upgrade status`.

use super::print;
use anyhow::Result;
use blockpool_admin::{HostRelease, UpgradeStatus, upgrade_status};
use blockpool_config::Config;

pub async fn run(config: &Config, json: bool) -> Result<()> {
    let status = upgrade_status(config).await?;
    _ = if json { print::json(&status) } else { print::text(&describe(&status)) };
    Ok(())
}

fn describe(UpgradeStatus { floor, level, hosts, next_step }: &UpgradeStatus) -> String {
    let cells = |HostRelease { name, is_up, version, release }: &HostRelease| {
        let version = version.as_deref().unwrap_or(if *floor == 0 { "0.3.0 or earlier" } else { "unknown" });
        let state = if *is_up { "up" } else { "down" };
        [name.clone(), state.into(), version.into(), release.level.to_string(), release.pool.to_string()]
    };
    format!(
        "This command is version {}, with level {level}. The site's floor is level {floor}.\n\n{}\n\n{}",
        env!("CARGO_PKG_VERSION"),
        print::table(["HOST", "STATE", "VERSION", "LEVEL", "POOL"], hosts.iter().map(cells)),
        next_step.as_ref().map_or("The site is up to date.".into(), |step| format!("Next step: {step}")),
    )
}
