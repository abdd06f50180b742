//! `image rehearse`: boots an image once, so that the hosts have its trace before any desktop starts.
//!
//! The hosts record and save this boot as they do any other. The command only runs the VM, and waits for both.

pub(crate) mod firmware;
pub(crate) mod vm;

use crate::images::warm::BootInPool;
use crate::{Operator, notice};
use anyhow::{Context, Result, ensure};
use blockpool_block::{BLOCK_BYTES, Image};
use blockpool_pool::boot_trace::{Boot, LEAST_BOOT_BYTES, LONGEST_BOOT};
use bytesize::ByteSize;
use firmware::{Firmware, TABLES_BYTES};
use std::os::unix::fs::FileTypeExt;
use std::time::{Duration, Instant};
use tokio::time::sleep;
use vm::{Hardware, Vm};

const POLL: Duration = Duration::from_millis(250);
/// Far longer than a firmware takes to load a kernel, also under emulation.
const STARTS_WITHIN: Duration = Duration::from_secs(120);
/// A host saves a boot that has ended sooner than this.
const SAVED_WITHIN: Duration = Duration::from_secs(2);
/// And one that goes on, at least this often.
const ALWAYS_SAVED_WITHIN: Duration = Duration::from_secs(30);

pub struct Rehearsal {
    /// None to go by the image's partitions.
    pub firmware: Option<Firmware>,
    pub hardware: Hardware,
    /// The boot has ended once the guest has read next to nothing for this long.
    pub idle: Duration,
}

impl Operator {
    /// `own_host` is this machine's, if its configuration has one.
    pub async fn rehearse_image(
        &self,
        name: &str,
        own_host: Option<&str>,
        rehearsal: &Rehearsal,
    ) -> Result<BootInPool> {
        let image = self.image_to_clone(name).await?;
        let (socket, firmware) = (self.local_socket(own_host).await?, self.firmware_for(&image, rehearsal).await?);
        self.create_trace_volume(image.volume.id).await?;
        let before = self.read_boot_trace(image.volume.id).await?;
        let mut vm = Vm::start(&image, &socket, firmware, &rehearsal.hardware).await?;
        notice(&format!(
            "booting {name} by {}, until it has stopped reading for {}",
            firmware.word(),
            humantime::format_duration(rehearsal.idle)
        ));
        let bytes_read = self.watch_boot(&mut vm, rehearsal.idle).await?;
        vm.stop().await?;
        let advice = "try another --firmware or --bus, or watch the VM by adding `-- -vnc localhost:1`";
        ensure!(
            bytes_read.is_none_or(|bytes| bytes >= LEAST_BOOT_BYTES),
            "{name} has not booted by {}, since the VM has read next to nothing; {advice}",
            firmware.word()
        );
        ensure!(
            self.wait_for_trace(&image, &before).await?,
            "the hosts have saved no boot of {name}; see `blockpool status`, or if the guest has not booted, {advice}"
        );
        self.warm_image(name).await
    }

    /// A pinned name means the same content at any socket, so any host's will do that this machine has.
    async fn local_socket(&self, own_host: Option<&str>) -> Result<String> {
        let (mut hosts, members) = (self.etcd.hosts().await?, self.contacts.members().await?);
        hosts.retain(|host| members.contains_key(&host.id));
        hosts.sort_by_key(|host| Some(&*host.name) != own_host);
        let is_here = |path: &String| std::fs::metadata(path).is_ok_and(|it| it.file_type().is_socket());
        let socket = hosts.into_iter().filter_map(|host| host.nbd_socket).find(is_here);
        socket.context("a rehearsal boots a VM on this machine, so run it on a host whose daemon is up")
    }

    async fn firmware_for(&self, image: &Image, rehearsal: &Rehearsal) -> Result<Firmware> {
        if let Some(firmware) = rehearsal.firmware {
            return Ok(firmware);
        }
        let length = (TABLES_BYTES.next_multiple_of(BLOCK_BYTES) as u64).min(image.volume.size_bytes);
        let tables = self.array.read(&image.volume, 0, length as usize).await?;
        // Those may give a kernel.
        let with_arguments = (!rehearsal.hardware.qemu_arguments.is_empty()).then_some(Firmware::Bios);
        Firmware::of(&tables).or(with_arguments).with_context(|| {
            format!(
                "image {} has no boot sector; if its VMs are given their kernel, add `-- -kernel FILE -initrd FILE -append TEXT`",
                image.volume
            )
        })
    }

    /// Gives how much the guest has read, or None if it has powered off.
    async fn watch_boot(&self, vm: &mut Vm, idle: Duration) -> Result<Option<u64>> {
        let bar = self.bars.bar("booting", u64::MAX, "{prefix} {elapsed}: {bytes} read{msg}");
        let (began, mut progress) = (Instant::now(), Progress::default());
        while let Some(bytes) = vm.bytes_read().await? {
            let (quiet, patience) = (progress.note(began.elapsed(), bytes), progress.patience(idle));
            bar.set_position(bytes);
            bar.set_message(if quiet.as_secs() < 2 {
                String::new()
            } else {
                format!(", idle for {} s", quiet.as_secs())
            });
            if quiet >= patience || began.elapsed() >= LONGEST_BOOT {
                bar.finish_and_clear();
                notice(&match quiet >= patience {
                    true => format!("the guest has read {} in {} s", ByteSize(bytes), progress.at.as_secs()),
                    false => format!(
                        "Warning: the guest is still reading, and a trace has only a boot's first {}; without KVM that \
                         may be a small part",
                        humantime::format_duration(LONGEST_BOOT)
                    ),
                });
                return Ok(Some(bytes));
            }
            sleep(POLL).await;
        }
        bar.finish_and_clear();
        notice(&format!("the guest has powered off after {} s", began.elapsed().as_secs()));
        Ok(None)
    }

    /// Waits until the saved boots have changed and come to rest. Says whether the image has a boot then.
    async fn wait_for_trace(&self, image: &Image, before: &[Boot]) -> Result<bool> {
        let (began, mut earlier) = (Instant::now(), self.read_boot_trace(image.volume.id).await?);
        while began.elapsed() < ALWAYS_SAVED_WITHIN {
            sleep(SAVED_WITHIN).await;
            let now = self.read_boot_trace(image.volume.id).await?;
            if now == earlier && now != before && self.has_boot(image).await? {
                return Ok(true);
            }
            earlier = now;
        }
        self.has_boot(image).await
    }
}

/// When the guest last got on with its boot. An idle desktop reads a little now and then, which doesn't count.
#[derive(Default)]
struct Progress {
    at: Duration,
    bytes: u64,
}

impl Progress {
    /// Gives the time since.
    fn note(&mut self, now: Duration, bytes: u64) -> Duration {
        if bytes >= self.bytes + LEAST_BOOT_BYTES {
            *self = Progress { at: now, bytes };
        }
        now - self.at
    }

    fn patience(&self, idle: Duration) -> Duration {
        if self.bytes == 0 { idle.max(STARTS_WITHIN) } else { idle }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second at which a guest counts as done that has read this much by each second.
    fn end_of(read_by: impl Fn(u64) -> u64) -> Option<u64> {
        let mut progress = Progress::default();
        (0..1000).find(|second| {
            progress.note(Duration::from_secs(*second), read_by(*second)) >= progress.patience(Duration::from_secs(30))
        })
    }

    #[test]
    fn a_boot_ends_when_its_reads_do_and_not_before_they_begin() {
        const MIB: u64 = 1 << 20;
        assert_eq!(end_of(|second| second.min(50) * MIB), Some(80));
        assert_eq!(end_of(|second| second.min(50) * MIB + second * 4096), Some(80));
        assert_eq!(end_of(|second| second.saturating_sub(100).min(10) * MIB), Some(140));
        assert_eq!(end_of(|second| (second.min(100) / 25 + 1) * MIB), Some(130));
        assert_eq!(end_of(|_| 4096), Some(120));
    }
}
