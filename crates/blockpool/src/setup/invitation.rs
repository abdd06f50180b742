//! What a machine needs in order to join. It lies sealed on the array, and a token opens it.

use super::arguments::USUAL_ARRAY;
use anyhow::{Context, Result};
use blockpool_admin::Operator;
use blockpool_array::{ArrayConfig, FenceConfig};
use blockpool_cluster::tls::{Authority, Secret, Vault};
use blockpool_config::{Config, RedoConfig};
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::time::Duration;

#[derive(Clone, Serialize, Deserialize)]
pub struct Invitation {
    pub vault_secret: Secret,
    pub endpoints: Vec<String>,
    pub replicas: usize,
    pub redo: RedoConfig,
    pub fence: Option<FenceConfig>,
}

/// Gives the command for the other machines.
pub async fn invite(config: &Config, valid_for: Duration) -> Result<String> {
    let (vault, vault_secret) = vault(config)?;
    // A token is of no use unless both of these work.
    vault.authority(vault_secret)?;
    Operator::connect(config).await?;
    let invitation = Invitation {
        vault_secret,
        endpoints: config.etcd.urls()?,
        replicas: config.replicas,
        redo: config.redo.clone(),
        fence: config.array.fence().cloned(),
    };
    let command = format!("blockpool join {}", vault.invite(&invitation, valid_for)?);
    Ok(match &config.array {
        ArrayConfig::Files { directory, .. } if directory != Path::new(USUAL_ARRAY) => {
            format!("{command} --array {}", shlex::try_quote(&directory.to_string_lossy())?)
        }
        _ => command,
    })
}

/// The one that `blockpool init` has made.
pub fn authority(config: &Config) -> Result<Authority> {
    let (vault, secret) = vault(config)?;
    Ok(vault.authority(secret)?)
}

fn vault(config: &Config) -> Result<(Vault, Secret)> {
    let (managed, vault) = config.vault().context(
        "neither `blockpool init` nor `blockpool join` has set this machine up; on a site with its own etcd, enrol with \
         `blockpool ca enrol --ca DIR` (docs/own-etcd.md)",
    )?;
    let unfinished = "this host's `blockpool init` or `blockpool join` has not finished; run it again";
    Ok((vault, managed.vault_secret()?.context(unfinished)?))
}
