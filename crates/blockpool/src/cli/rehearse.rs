//! `blockpool image rehearse`.

use super::print;
use anyhow::Result;
use blockpool_admin::{Bus, Firmware, Hardware, Operator, Rehearsal};
use blockpool_config::Config;
use clap::{Args, ValueEnum};
use std::ffi::OsString;
use std::time::Duration;

#[derive(Args)]
pub struct RehearseArguments {
    /// The image's name
    name: String,
    /// By default UEFI if the image has an EFI system partition, and otherwise BIOS. UEFI needs the package ovmf
    #[arg(long)]
    firmware: Option<FirmwareChoice>,
    /// How the desktops' VMs get their disk
    #[arg(long, default_value = "virtio")]
    bus: BusChoice,
    /// The VM's memory
    #[arg(long, default_value = "4G", value_name = "SIZE", value_parser = blockpool_admin::parse_size)]
    memory: u64,
    /// The VM's processors
    #[arg(long, default_value_t = 2, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    cpus: u32,
    /// End once the guest has read next to nothing for this long
    #[arg(long, default_value = "30s", value_name = "TIME", value_parser = humantime::parse_duration)]
    idle: Duration,
    /// More for QEMU, such as: -vnc localhost:1
    #[arg(last = true, value_name = "QEMU_ARGUMENT")]
    qemu_arguments: Vec<OsString>,
}

#[derive(Clone, Copy, ValueEnum)]
enum FirmwareChoice {
    Bios,
    Uefi,
}

#[derive(Clone, Copy, ValueEnum)]
enum BusChoice {
    Virtio,
    Scsi,
    Sata,
}

pub async fn run(operator: &Operator, config: &Config, arguments: RehearseArguments) -> Result<()> {
    let RehearseArguments { name, firmware, bus, memory, cpus, idle, qemu_arguments } = arguments;
    let firmware = firmware.map(|choice| match choice {
        FirmwareChoice::Bios => Firmware::Bios,
        FirmwareChoice::Uefi => Firmware::Uefi,
    });
    let bus = match bus {
        BusChoice::Virtio => Bus::Virtio,
        BusChoice::Scsi => Bus::Scsi,
        BusChoice::Sata => Bus::Sata,
    };
    let rehearsal =
        Rehearsal { firmware, hardware: Hardware { memory_bytes: memory, cpus, bus, qemu_arguments }, idle };
    let own_host = config.host.as_ref().map(|host| &*host.name);
    print::text(&operator.rehearse_image(&name, own_host, &rehearsal).await?.describe(&name));
    Ok(())
}
