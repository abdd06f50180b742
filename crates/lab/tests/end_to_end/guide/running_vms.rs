//! Images, disks and VMs, from the first import to taking blockpool out.

use super::guest::{DISK_BYTES, Guest, assert_nothing_lost, desktop_image, start_guests};
use super::page::{Code, Procedure};
use super::site::{ANY, HOSTS, Site};
use crate::harness::{Cluster, Run, assert_same, program, random_bytes, repository, tool};
use crate::virtual_machines::qemu::{Vm, guest_file};
use crate::virtual_machines::{WRITER, assert_has, goes_on, synced};
use blockpool_cluster::etcd::{Claim, Fate};
use blockpool_lab::abilities::Ability;
use blockpool_lab::cluster::Backend;
use std::fs;

const EXAMPLE_PINNED_NAME: &str = "desktop@5f3a9c0d12e4b678";

/// Boots Linux by the guide's command line.
pub fn boot(site: &Site, host: &str, command: &Code) -> Vm {
    let home = site.home(host);
    for file in ["vmlinuz", "initrd.img"] {
        fs::copy(guest_file(file), home.join(file)).unwrap();
    }
    let [console, monitor] = ["console", "monitor"].map(|socket| home.join(socket).display().to_string());
    Vm::attach(site.start(host, command.script()), &console, &monitor).booted()
}

/// A guest writes files while its host's daemon is restarted and then crashes, and finds them all on another host.
fn live_through_restarts(site: &Site, command: &Code) {
    let mut vm = boot(site, "hv1", command);
    vm.run(WRITER);
    goes_on(&mut vm);
    for trouble in ["systemctl restart blockpool", "systemctl kill --kill-whom=main --signal=KILL blockpool"] {
        site.sh("hv1", trouble);
        goes_on(&mut vm);
    }
    let files = synced(&mut vm);
    vm.quit();
    assert_has(&mut boot(site, "hv3", command), &files);
}

/// Puts the tests' Linux in the home folder, as `desktop.qcow2`.
fn give_linux(site: &Site) {
    let mut convert = tool("qemu-img");
    convert
        .args(["convert", "-O", "qcow2", &guest_file("disk.raw")])
        .arg(site.home(ANY).join("desktop.qcow2"))
        .succeeds();
}

fn pinned_name(site: &Site) -> String {
    site.listed("image", "desktop").unwrap()["pinned_name"].as_str().unwrap().to_owned()
}

pub fn a_vm_on_a_clone_outlives_a_restart(guide: &Procedure) {
    if !Ability::Qemu.is_here_or_skip() {
        return guide.skip();
    }
    let site = Site::install();
    give_linux(&site);
    site.run(guide.next("image import"));
    site.assert_holds("hv1", "vm1", &fs::read(guest_file("disk.raw")).unwrap());
    live_through_restarts(&site, &guide.next("qemu-system"));
}

pub fn a_vm_over_vhost_user_outlives_a_restart(guide: &Procedure) {
    if !Ability::Qemu.is_here_or_skip() {
        return guide.skip();
    }
    let site = Site::install();
    give_linux(&site);
    site.run(Procedure::read(super::VMS, &["Running VMs"]).next("image import"));
    live_through_restarts(&site, &guide.next("qemu-system"));
}

pub fn a_vm_on_an_overlay_outlives_a_restart(guide: &Procedure) {
    if !Ability::Qemu.is_here_or_skip() {
        return guide.skip();
    }
    let site = Site::install();
    give_linux(&site);
    site.run(Procedure::read(super::VMS, &["Running VMs"]).next("image import"));
    site.run(guide.next("qemu-img create").with(EXAMPLE_PINNED_NAME, &pinned_name(&site)));
    live_through_restarts(&site, &guide.next("qemu-system").with(EXAMPLE_PINNED_NAME, &pinned_name(&site)));
    site.assert_holds("hv1", "desktop", &fs::read(guest_file("disk.raw")).unwrap());
    site.run(guide.quoted("--readers").with("IMAGE", "desktop"));
}

/// Quoted for the shell.
fn uri(export: &str) -> String {
    format!("'nbd+unix:///{export}?socket=/run/blockpool/nbd.sock'")
}

pub fn a_disk_follows_its_vm_through_starts_and_migrations(guide: &Procedure) {
    let site = Site::install();
    site.sh(ANY, &format!("blockpool disk create vm --size {DISK_BYTES}"));
    let command = |words: &str| guide.quoted(words).with("DISK", "vm");
    let attach = |host, code: Code| {
        let uri = site.sh(host, code.script());
        uri.split(['@', '?']).nth(1).expect("the URI should have a token").to_owned()
    };
    let finish = |words, token: &str| site.run(command(words).with("TOKEN", token));
    let migrate = |from, to| attach(to, command("--incoming").with("HOST", from));
    let write = |host, token: &str, byte: u8| {
        site.start(host, &format!("qemu-io -f raw -c 'write -P {byte} 0 {DISK_BYTES}' {}", uri(&format!("vm@{token}"))))
    };
    let assert_is_filled_with = |byte| site.assert_holds("hv3", "vm", &vec![byte; DISK_BYTES]);

    let first = attach("hv1", command("disk attach DISK"));
    write("hv1", &first, 1).succeeds();
    finish("disk detach", &migrate("hv1", "hv2"));
    write("hv1", &first, 2).succeeds();

    let second = migrate("hv1", "hv2");
    let mut waiting = write("hv2", &second, 3);
    assert_is_filled_with(2);
    finish("handover DISK TOKEN", &first);
    waiting.succeeds();

    let third = migrate("hv2", "hv3");
    let mut waiting = write("hv3", &third, 4);
    assert_is_filled_with(3);
    finish("--to", &third);
    waiting.succeeds();

    finish("disk detach", &third);
    let resumed = attach("hv1", command("--after").with("TOKEN", &third));
    assert_is_filled_with(4);
    finish("disk detach", &resumed);

    fs::write(site.home(ANY).join("new.raw"), desktop_image()).unwrap();
    site.run(command("disk run").with("FILE", "new.raw"));
    site.sh(ANY, &format!("nbdcopy \"$({})\" - | cmp - new.raw", command("disk uri DISK").script().trim()));
    site.run(command("--readers"));
    site.sh(ANY, "blockpool disk release vm");
    site.assert_file_holds("array/vm", &desktop_image());
}

/// Writes a file into the array's folder, as whatever used the array before blockpool would.
fn put_on_array(site: &Site, name: &str, content: &[u8]) {
    fs::write(site.home(ANY).join("file"), content).unwrap();
    site.sh(ANY, &format!("dd if=file of=/srv/blockpool/{name} bs=1M conv=fsync"));
}

pub fn an_image_is_indexed_and_warmed(guide: &Procedure) {
    let site = Site::install();
    put_on_array(&site, "desktop", &desktop_image());
    site.sh(ANY, "blockpool image adopt desktop");
    site.sh(ANY, "blockpool disk clone vm1 --from desktop");
    let guest = Guest::start(&site, "hv1", "vm1", desktop_image());
    site.sh(ANY, "truncate --size 0 /srv/blockpool/_blockpool-index-*");
    site.run(guide.quoted("image index NAME").with("NAME", "desktop"));
    site.sh(ANY, "test -s /srv/blockpool/_blockpool-index-*");

    // Desktops that read the image teach the hosts its boot.
    site.sh(ANY, "blockpool disk clone vm2 vm3 --from desktop");
    site.assert_holds("hv2", "vm2", &desktop_image());
    site.assert_holds("hv3", "vm3", &desktop_image());
    site.sh(ANY, "until ls /srv/blockpool/_blockpool-trace-*; do sleep 0.5; done");
    let warm = guide.quoted("image warm").with("NAME", "desktop");
    let output = site.sh(ANY, &format!("until {}; do sleep 1; done", warm.script()));
    assert!(output.contains("100% is in the pool"), "{output}");
    assert!(site.run(guide.quoted("image list")).contains("desktop"));
    assert_nothing_lost(&site, "array", [guest]);
    site.assert_file_holds("array/desktop", &desktop_image());
}

pub fn desktops_are_reset_and_a_disk_grows(guide: &Procedure) {
    let site = Site::install();
    let ([vm1, vm2, vm3], patched) = (start_guests(&site), random_bytes(2, DISK_BYTES));
    site.detach(&vm1.stop().0);
    site.run(guide.next("auto-reset"));
    site.assert_holds("hv3", "vm1", &desktop_image());

    fs::write(site.home(ANY).join("patched.raw"), &patched).unwrap();
    site.sh(ANY, "blockpool image import desktop-2 patched.raw");
    site.run(guide.next("--clones-of"));
    site.assert_holds("hv2", "vm1", &patched);
    vm2.goes_on();
    assert_eq!(site.disk("vm2")["next_image"], "desktop-2");

    site.run(guide.next("disk resize").with("80G", &(2 * DISK_BYTES).to_string()));
    vm3.goes_on();
    site.assert_holds("hv1", "vm3", &[vm3.stop().1, vec![0; DISK_BYTES]].concat());
    assert_nothing_lost(&site, "array", [vm2]);
}

pub fn disks_are_deleted_and_their_neighbours_spared(guide: &Procedure) {
    let site = Site::install();
    let [vm1, vm2, vm3] = start_guests(&site);
    site.sh(ANY, "blockpool disk clone vm1.data --from desktop");
    let neighbour = Guest::start(&site, "hv1", "vm1.data", desktop_image());
    let delete = guide.next("disk delete");

    // "A disk that is attached is refused, with the command that detaches it, and the others are deleted."
    [vm1, vm3].into_iter().for_each(|guest| site.detach(&guest.stop().0));
    assert!(site.start(ANY, delete.script()).finish().stderr.contains("blockpool disk detach vm2"));
    assert!(site.listed("disk", "vm1").is_none() && site.listed("disk", "vm3").is_none());
    site.assert_holds("hv3", "vm2", &vm2.stop().1);
    site.detach("vm2");

    site.run(delete);
    site.run(guide.quoted("--readers").with("DISK", "vm1.data"));
    assert_nothing_lost(&site, "array", [neighbour]);
    assert_eq!(site.sh(ANY, "cd /srv/blockpool; find . -name '*vm[123]*'; ls _blockpool-disks"), "./vm1.data\n");
}

pub fn files_are_adopted_backed_up_and_released(guide: &Procedure) {
    let site = Site::install();
    let mut content = desktop_image();
    content[..DISK_BYTES / 2].copy_from_slice(&random_bytes(2, DISK_BYTES / 2));
    put_on_array(&site, "desktop", &desktop_image());
    site.run(guide.quoted("image adopt").with("NAME", "desktop"));
    put_on_array(&site, "plain", &content);
    site.run(guide.quoted("disk adopt").with("NAME", "plain"));
    site.sh(ANY, "blockpool disk clone clone --from desktop");
    for (disk, content) in [("plain", content), ("clone", desktop_image())] {
        site.assert_holds("hv3", disk, &content);

        let (_, written) = Guest::start(&site, "hv1", disk, content).stop();
        site.run(guide.quoted("nbdcopy").with("NAME", disk).with("FILE", "backup"));
        assert_same("the backup", &fs::read(site.home(ANY).join("backup")).unwrap(), &written);

        let (_, written) = Guest::start(&site, "hv3", disk, written).stop();
        site.detach(disk);
        site.run(guide.quoted("disk release NAME").with("NAME", disk));
        site.assert_file_holds(&format!("array/{disk}"), &written);
    }
}

/// Runs a line of the guide on a lab, where a command can be left half done.
fn on_lab(cluster: &Cluster, line: &str) -> String {
    let line = line.replace("blockpool ", &format!("{} ", program("blockpool").display()));
    tool("sh").args(["-c", &line]).env("BLOCKPOOL_CONFIG", cluster.config_path()).start().finish().stdout
}

#[tokio::test]
async fn an_adoption_that_is_given_up_keeps_its_volume_even_if_it_had_finished() {
    let page = fs::read_to_string(repository().join(super::DISKS)).unwrap();
    let (_, advice) = page.split_once("To give an adoption up, run `").expect("the guide should say how");
    let (cluster, content) = (Cluster::with(|spec| spec.backend = Backend::Files), random_bytes(1, 1 << 20));
    let etcd = cluster.connect_etcd().await;
    ["half", "whole"].iter().for_each(|name| fs::write(cluster.volumes_dir().join(name), &content).unwrap());
    etcd.claim("half", &Claim::to_adopt("disk adopt NAME".into())).await.unwrap().unwrap();
    cluster.ok("disk adopt whole");
    for name in ["half", "whole"] {
        on_lab(&cluster, &advice.split('`').next().unwrap().replace("NAME", name));
        assert!(etcd.name(name).await.unwrap().is_none(), "{name} should be free");
        assert_same(name, &cluster.volume(name), &content);
    }
}

#[tokio::test]
async fn blockpool_is_not_taken_out_beside_a_disk_that_is_half_released() {
    let block = Procedure::read(super::HOSTS, &["Taking blockpool out"]).next("disk release");
    let check = block.script().lines().last().unwrap();
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    cluster.ok("disk create vm --size 1MiB");
    assert_eq!(on_lab(&cluster, check).trim(), "false");
    let etcd = cluster.connect_etcd().await;
    let disk = etcd.name("vm").await.unwrap().unwrap();
    etcd.claim_disk(&disk, Fate::Kept).await.unwrap().unwrap();
    assert_eq!(on_lab(&cluster, check).trim(), "false");
    cluster.ok("disk release vm");
    assert_eq!(on_lab(&cluster, check).trim(), "true");
}

/// Makes the disk `name` a qcow2 overlay on `backing`, an export of the image `desktop`. Gives what a guest sees.
pub fn make_overlay(site: &Site, name: &str, backing: &str) -> Vec<u8> {
    site.sh(ANY, &format!("blockpool disk create {name} --size {} --reuse-name", 2 * DISK_BYTES));
    let [image, disk] = [backing, &site.attach(ANY, name)].map(uri);
    site.sh(ANY, &format!("qemu-img create -f qcow2 -F raw -b {image} {disk}; qemu-io -c 'write -P 7 0 1M' {disk}"));
    site.detach(name);
    let mut content = desktop_image();
    content[..1 << 20].fill(7);
    content
}

#[track_caller]
pub fn assert_overlay_shows(site: &Site, overlay: &str, expected: &[u8]) {
    site.sh(ANY, &format!("qemu-img convert -f qcow2 -O raw '{overlay}' flat"));
    assert_same(overlay, &fs::read(site.home(ANY).join("flat")).unwrap(), expected);
}

pub fn blockpool_is_taken_out(guide: &Procedure) {
    let site = Site::install();
    let [vm1, vm2, vm3] = start_guests(&site);
    site.detach(&vm2.stop().0);
    site.sh(ANY, "blockpool disk delete vm2");
    let overlay = make_overlay(&site, "vm2", &pinned_name(&site));
    let disks = [vm1.stop(), vm3.stop()];
    disks.iter().for_each(|(disk, _)| site.detach(disk));

    site.run(guide.next("disk release"));
    site.run(guide.next("apt remove"));
    HOSTS
        .iter()
        .for_each(|host| _ = site.sh(host, "! test -e /usr/bin/blockpool && ! test -e /run/blockpool/nbd.sock"));
    site.run(guide.next("qemu-img rebase"));
    assert_overlay_shows(&site, "/srv/blockpool/vm2", &overlay);
    site.cut_power();
    for (name, content) in disks.into_iter().chain([("desktop".to_owned(), desktop_image())]) {
        site.assert_file_holds(&format!("array/{name}"), &content);
    }
}
