//! From a golden image to desktops under libvirt, a patch, a rollback and the report. The set has fewer desktops than the page's.

use super::page::Procedure;
use super::site::{ANY, HOSTS, Site};
use crate::virtual_machines::qemu::guest_file;
use std::fs;

/// Keeps the definitions where every host finds them, and calls the package's hook as libvirt does.
const VIRSH: &str = r#"#!/bin/bash
set -eu
host=$(hostname)
[ "$1" != --connect ] || { [[ $2 != qemu+ssh:* ]] || host=$(cut -d/ -f3 <<<"$2"); shift 2; }
hook() { /etc/libvirt/hooks/qemu.d/blockpool "$@" <"/site/$host/$1.xml" >/dev/null; }
case $1 in
    --version) echo 11.3.0 ;;
    define) xml=$(sed "s|</name>|&<uuid>$(cat /proc/sys/kernel/random/uuid)</uuid>|" "$2")
        echo "$xml" >"/site/$host/$(sed -n 's|.*<name>\(.*\)</name>.*|\1|p' <<<"$xml").xml" ;;
    start) for step in prepare start started; do hook "$2" $step begin -; done ;;
    shutdown) for step in stopped release; do hook "$2" $step end shutdown; done ;;
    domstate) echo 'running (booted)' ;;
    event) exec sleep infinity ;;
esac
"#;

pub fn a_set_is_made_patched_and_rolled_back(guide: &Procedure) {
    let site = Site::install();
    fs::write(site.path("virsh"), VIRSH).unwrap();
    HOSTS.iter().for_each(|host| _ = site.sh(host, "install /site/virsh /stand-ins/"));
    // The stand-in for QEMU gives the kernel. ext4 leaves the first sector alone.
    for file in ["vmlinuz", "initrd.img"] {
        fs::copy(guest_file(file), site.home("hv1").join(file)).unwrap();
    }
    let [old, new] = ["win11", "win11-jan"].map(|name| {
        let mut image = fs::read(guest_file("disk.raw")).unwrap();
        image[100..][..name.len()].copy_from_slice(name.as_bytes());
        image[510..512].copy_from_slice(&[0x55, 0xaa]);
        fs::write(site.home("hv1").join("raw"), &image).unwrap();
        site.sh("hv1", &format!("qemu-img convert -f raw -O qcow2 raw {name}.qcow2"));
        image
    });
    let rehearsing = |words: &str| guide.next(words).with("image rehearse", "image rehearse --idle 5s --memory 256M");

    assert!(site.run(rehearsing("win11.qcow2")).contains("100% is in the pool"));
    assert!(!site.run(guide.next("desktops create").with("200", "6")).contains("Warning"));
    site.run(guide.next("define").with("200", "6"));
    assert!(site.run(guide.next("virsh start")).contains("resetting"));
    let export = format!("sales-0003@{}", site.disk("sales-0003")["attachments"][0]["token"].as_str().unwrap());
    site.sh(
        "hv1",
        &format!("qemu-io -f raw -c 'write -P 7 0 4k' 'nbd+unix:///{export}?socket=/run/blockpool/nbd.sock'"),
    );

    let said = site.run(rehearsing("desktops push"));
    assert!(said.contains("sales goes to win11-jan: 5 now, 1 at shutdown") && !said.contains("Warning"), "{said}");
    site.assert_holds(ANY, "sales-0001", &new);
    site.assert_holds(ANY, "sales-0003", &[&[7; 4096], &old[4096..]].concat());
    site.sh("hv1", "virsh shutdown sales-0003; virsh start sales-0003");
    site.assert_holds(ANY, "sales-0003", &new);

    assert!(site.run(guide.next("rollback")).contains("sales goes to win11: 5 now, 1 at shutdown"));
    site.sh("hv1", "blockpool disk run sales-0001 -- qemu-io -f raw -c 'read 0 1M' {}");
    let report = site.run(guide.next("report --since"));
    assert!(report.contains("sales-0001") && report.contains("sales-0003") && report.contains("p99"), "{report}");
    assert!(fs::read_to_string(site.home("hv1").join("morning.html")).unwrap().contains("<td>sales-0001</td>"));
    assert!(site.run(guide.next("disk show")).contains("Its last boot"));
    site.run(guide.next("250").with("250", "8"));
    site.run(guide.next("virsh shutdown"));
    ["sales-0001", "sales-0003", "sales-0008"].iter().for_each(|disk| site.assert_holds(ANY, disk, &old));
    assert!(site.run(guide.quoted("blockpool df")).contains("set of 8"));
    site.run(guide.next("desktops delete").with("100", "2"));
    assert_eq!(site.sh(ANY, "blockpool desktops list --json; blockpool disk list --json"), "[]\n[]\n");
}
