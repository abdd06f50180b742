//! Whether a VM still has an export. QEMU closes one that has lost its connection without a word to the next daemon,
//! but libvirt stores the VM's XML after each change of its devices.

use super::process::Process;
use std::fs;

/// With one of these taints, QEMU may have exports that libvirt doesn't know of.
const BYPASSES: [&str; 2] = ["flag='custom-argv'", "flag='custom-monitor'"];

/// QEMU's block nodes that have one export open. libvirt gives each medium a new one, also if its source is the same.
#[derive(Clone)]
pub struct Nodes(Vec<String>);

/// None unless libvirt shows them.
pub fn nodes_of(process: Process, export: &str) -> Option<Nodes> {
    let node_in = |rest: &str| Some(rest.split_once("<nodename type='storage' name=")?.1.split_once('/')?.0.into());
    let nodes = stored_xml(process)?.split(&format!("name='{export}'")).skip(1).map(node_in).collect::<Option<_>>()?;
    Some(Nodes(nodes))
}

/// Whether the VM has the export no more, or none of these nodes. False unless libvirt shows it. An export that is
/// being plugged in is not in the XML until QEMU has opened it.
pub fn has_closed(process: Process, export: &str, nodes: Option<&Nodes>) -> bool {
    stored_xml(process).is_some_and(|xml| {
        !xml.contains(&format!("name='{export}'")) || nodes.is_some_and(|it| !it.0.iter().any(|it| xml.contains(it)))
    })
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
        .filter(|xml| !BYPASSES.iter().any(|it| xml.contains(it)))
}
