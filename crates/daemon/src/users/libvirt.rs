//! Whether a VM still has an export. QEMU closes one that has lost its connection without a word to the next daemon,
//! but libvirt stores the VM's XML after each change of its devices.

use super::process::Process;
use std::fs;

/// With one of these taints, QEMU may have exports that libvirt doesn't know of.
const BYPASSES: [&str; 2] = ["flag='custom-argv'", "flag='custom-monitor'"];

/// False unless libvirt shows it. An export that is being plugged in is not in the XML until QEMU has opened it.
pub fn has_closed(process: Process, export: &str) -> bool {
    stored_xml(process)
        .is_some_and(|xml| !xml.contains(&format!("name='{export}'")) && !BYPASSES.iter().any(|it| xml.contains(it)))
}

fn stored_xml(process: Process) -> Option<String> {
    let (uuid, names) = (process.vm()?, process.option("-name")?);
    // QEMU's options double a comma that is part of a value.
    let name = names.strip_prefix("guest=")?.replace(",,", "\0").split(',').next()?.replace('\0', ",");
    let marks = [format!("<uuid>{uuid}</uuid>"), format!(" pid='{}'", process.own_pid()?), "</domstatus>".into()];
    // The second is for a libvirt in a container.
    [String::new(), format!("/proc/{}/root", process.pid)]
        .into_iter()
        .filter_map(|root| fs::read_to_string(format!("{root}/run/libvirt/qemu/{name}.xml")).ok())
        .find(|xml| marks.iter().all(|mark| xml.contains(mark)))
}
