//! One process of the lab plays many VMs, and a host would take each for the one before (R28).

use anyhow::Result;
use blockpool_nbd::{Address, Client, Uri};
use std::path::Path;

/// Makes the host at this socket forget that this process has had the export.
pub fn announce(socket: &Path, export: &str) {
    _ = std::fs::remove_file(format!("{}.clients/{}/{export}", socket.display(), std::process::id()));
}

/// As a VM that has just been started.
pub async fn connect(uri: &Uri) -> Result<Client> {
    if let Address::Unix(socket) = &uri.address {
        announce(socket, &uri.export);
    }
    Ok(Client::connect(uri).await?)
}
