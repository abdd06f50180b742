//! The array's machine keeps a copy of every ledger, and so can check the disks of a machine that is destroyed.

use std::fs::{self, File};
use std::net::{SocketAddr, TcpListener};
use std::path::Path;

use anyhow::{Context, Result};
use blockpool_block::Map;

use crate::content::Image;
use crate::desktops::{Assignment, Ledger, replay_ledger_copy};

/// Writes what each generator sends to a file in `folder`, until this process ends.
pub fn receive(address: SocketAddr, folder: &Path) -> Result<()> {
    let listener = TcpListener::bind(address).with_context(|| format!("can't listen on {address}"))?;
    let folder = folder.to_owned();
    fs::create_dir(&folder).context("each run needs a new lab")?;
    std::thread::spawn(move || {
        for (number, stream) in listener.incoming().enumerate() {
            let path = folder.join(number.to_string());
            // A copy that breaks off early fails the check, since the disks then hold writes that it lacks.
            std::thread::spawn(move || std::io::copy(&mut stream?, &mut File::create(path)?));
        }
    });
    Ok(())
}

/// Makes a ledger in `ledgers` for each of the desktops, from what was received in `folder`.
pub fn restore(folder: &Path, desktops: &[Assignment], seed: u64, ledgers: &Path) -> Result<()> {
    let images: Map<u32, u32> = desktops.iter().map(|desktop| (desktop.desktop, desktop.image)).collect();
    let blank = |desktop| Ledger::new(Image::new(seed, images[&desktop]));
    fs::create_dir_all(ledgers)?;
    images.keys().try_for_each(|desktop| blank(*desktop).save(&Ledger::path(ledgers, *desktop)))?;
    for entry in fs::read_dir(folder)? {
        for (desktop, ledger) in replay_ledger_copy(&fs::read(entry?.path())?, blank)? {
            ledger.save(&Ledger::path(ledgers, desktop))?;
        }
    }
    Ok(())
}
