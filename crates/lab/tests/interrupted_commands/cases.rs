//! The commands, each with the scene that it starts from and the one that it must end in.

use crate::inventory::paths_under;
use crate::site::{HOSTS, Site, wait_until};
use crate::state::{Kind, Listing, SIZE_BYTES, content, head_in};
use anyhow::{Context, Result, anyhow, bail, ensure};
use blockpool_array::identity_link;
use blockpool_block::VolumeId;
use blockpool_cluster::tls::{Authority, CertRole};
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::Node;
use blockpool_nbd::Client;
use serde_json::{Value, json};
use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::process::Command;

/// The image that every lab has.
pub const GOLDEN: &str = "golden";
/// Only the labs that reset disks have it.
pub const OLD_IMAGE: &str = "old";
pub const FIRST_DESKTOP: &str = "-0001";
const RECOVER: &str = "recover --accept-data-loss";
const REOPEN_DAMAGED: &str = "disk reopen NAME --accept-data-loss --accept-damage CODE";
/// The seed of what a disk holds before its last write.
const DRAINED: &str = "drained";
/// The host that commands about a host are given.
const LAST_HOST: usize = HOSTS - 1;

#[rustfmt::skip]
pub const NOT_STOPPED: &[&str] = &[
    // These only read.
    "status", "top", "image list", "disk list", "disk check", "disk snapshots", "completions", "libvirt xml", "ca list",
    "disk uri", "desktops list", "df", "report", "disk show", "upgrade status", "config check",
    // This changes only libvirt's definition of a VM, in one step.
    "libvirt pin",
    // These write only to a local folder.
    "ca create", "ca enrol", "ca crl", "manual", "disk export",
    // These write only a boot trace, which is a hint: no read can be wrong for it.
    "image warm", "image rehearse",
    // These change the cluster only as `disk attach`, `detach` and `handover` do, and need libvirt.
    "libvirt plug", "libvirt hook", "libvirt watch", "libvirt retry", "libvirt confirm-save",
    "libvirt await-vm", "libvirt watch-older",
    // This changes it only as `disk resize` does, and needs libvirt.
    "libvirt resize",
    // These need machines of their own, on which `end_to_end/guide/setting_up.rs` stops the first two.
    "init", "join", "etcd reset", "etcd run",
    // This writes one new file, which nothing uses until the command has printed its token.
    "invite",
    // These only read, for Proxmox.
    "proxmox call status", "proxmox call list", "proxmox call describe", "proxmox call locate", "proxmox call find-snapshot",
    "proxmox call can-revert",
    // These change the cluster only through the commands that are stopped here. A template takes two of those, and
    // end_to_end/proxmox repeats it from between them.
    "proxmox call activate", "proxmox call start", "proxmox call deactivate", "proxmox watch", "proxmox retry",
    "proxmox call allocate", "proxmox call clone", "proxmox call template", "proxmox call free", "proxmox call resize",
    "proxmox call snapshot", "proxmox call revert", "proxmox call delete-snapshot", "proxmox deactivate",
    // These are the daemon and its helpers, which `make check` and the scripts of vhost-user stop.
    "host", "writer", "standby", "lock-holder",
];

pub struct Case {
    /// `NAME` stands for the subject, which is a new name in each trial, `TOKEN` for its current token, and `CODE` for
    /// the code of its damage. `SET` stands for a set whose first desktop is the subject.
    pub command: &'static str,
    /// What sets this case apart from others with the same command.
    pub remark: &'static str,
    /// Makes the subject.
    pub prepare: fn(&Site, &str) -> Result<()>,
    pub before: Kind,
    pub after: Kind,
    /// What the subject holds, both before and after.
    pub content: fn(&str) -> Vec<u8>,
    /// Instead it holds the golden image afterwards.
    pub resets: bool,
    /// What else the command promises. This also starts any host that the case has ended.
    pub conclude: fn(&Site, &str) -> Result<()>,
    pub reach: Reach,
    /// A command that undoes this one. It is run while this one is paused.
    pub opposite: Option<&'static str>,
    /// How many labs share the steps of each series, for a command that is slow.
    pub labs: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    /// Other disks can be used while the command is half done.
    Subject,
    /// Nothing can be looked at until the case is concluded.
    Cluster,
    /// The same, and preparing the case empties the array and etcd.
    NewCluster,
    /// The same, and preparing the case empties etcd. Each subject is deleted after its trial, since it would add steps.
    Recovery,
}

const fn case(command: &'static str, prepare: fn(&Site, &str) -> Result<()>, before: Kind, after: Kind) -> Case {
    let conclude = |_: &Site, _: &str| Ok(());
    let (remark, reach, opposite) = ("", Reach::Subject, None);
    Case { command, remark, prepare, before, after, content, resets: false, conclude, reach, opposite, labs: 1 }
}

const UNINDEXED: Kind = Kind::Image { indexed: false };

/// The slowest come first.
pub const CASES: &[Case] = &[
    Case {
        reach: Reach::Recovery,
        conclude: |site, _| replace_old_daemons(site),
        labs: 4,
        ..case(RECOVER, clone_in_use_and_no_etcd, Kind::CLONE, Kind::CLONE)
    },
    Case {
        reach: Reach::Cluster,
        conclude: |site, name| site.run(&format!("drain {name}")).and_then(|()| site.start_hosts()),
        labs: 4,
        ..case("fence host-2 --powered-off", disk_of_dead_host, Kind::DISK, Kind::DISK)
    },
    Case {
        content: |_| content("vm"),
        conclude: |site, name| lacks_snapshot(site, "vm", &format!("image:{name}")),
        labs: 3,
        ..case("image create NAME --from-disk vm", |_, _| Ok(()), Kind::Nothing, Kind::IMAGE)
    },
    Case {
        reach: Reach::Cluster,
        conclude: host_is_forgotten,
        ..case("forget host-2", disk_and_missing_host, Kind::DISK, Kind::DISK)
    },
    Case { conclude: is_revoked, ..case("ca revoke NAME", disk_and_certificate, Kind::DISK, Kind::DISK) },
    Case {
        reach: Reach::Cluster,
        conclude: host_has_left,
        ..case("evacuate host-2 --disconnect", disk_in_use, Kind::DISK, Kind::DISK)
    },
    Case {
        reach: Reach::NewCluster,
        conclude: hosts_can_make_a_disk,
        ..case("array init", volume_on_bare_array, Kind::Volume, Kind::Volume)
    },
    Case {
        reach: Reach::Cluster,
        conclude: |site, _| site.start_hosts(),
        ..case("array init --take-over", disk_and_no_hosts, Kind::DISK, Kind::DISK)
    },
    Case {
        conclude: first_host_has_the_only_token,
        ..case("disk attach NAME --host host-0 --force", disk_in_use, Kind::DISK, Kind::DISK)
    },
    Case {
        conclude: first_host_has_the_only_token,
        ..case("disk handover NAME TOKEN", disk_amid_migration, Kind::DISK, Kind::DISK)
    },
    Case { conclude: is_detached, ..case("disk detach NAME TOKEN", disk_in_use, Kind::DISK, Kind::DISK) },
    Case {
        conclude: is_detached,
        ..case("disk run NAME --host host-0 -- true", dirty_clone, Kind::CLONE, Kind::CLONE)
    },
    Case {
        remark: "after a power cut",
        ..case("disk reopen NAME --accept-data-loss", disk_after_power_cut, Kind::Waiting, Kind::DURABLE)
    },
    Case { remark: "of a plain disk", ..case(REOPEN_DAMAGED, disk_with_old_files, Kind::Waiting, Kind::DISK) },
    Case {
        remark: "of a half-written clone",
        content: half_written,
        ..case(REOPEN_DAMAGED, clone_with_old_files, Kind::Waiting, Kind::CLONE)
    },
    Case {
        remark: "of a half-written clone",
        content: half_written,
        ..case(
            "disk restore NAME --from NAME.snapshot --reuse-name",
            snapshot_of_deleted_clone,
            Kind::Nothing,
            Kind::CLONE,
        )
    },
    Case {
        remark: "of a half-written clone",
        content: half_written,
        ..case("disk release NAME", half_written_clone, Kind::CLONE, Kind::Volume)
    },
    case("disk restore NAME --from NAME.snapshot --reuse-name", snapshot_of_deleted_disk, Kind::Nothing, Kind::DURABLE),
    Case {
        content: |_| content(DRAINED),
        ..case("disk adopt NAME --volume-only --reuse-name", former_home_volume, Kind::Volume, Kind::DISK)
    },
    case("disk adopt NAME", volume, Kind::Volume, Kind::DISK),
    case("disk adopt NAME --layered", volume, Kind::Volume, Kind::DISK),
    case("upgrade NAME.json", clone_of_version_0_1_0, Kind::Volume, Kind::DISK),
    case("image import NAME NAME.raw", raw_file, Kind::Nothing, Kind::IMAGE),
    Case { conclude: snapshot_is_whole, ..case("disk snapshot NAME then", dirty_clone, Kind::CLONE, Kind::CLONE) },
    Case {
        conclude: |site, name| lacks_snapshot(site, name, "then"),
        ..case("disk delete-snapshot NAME then", clone_with_snapshot, Kind::CLONE, Kind::CLONE)
    },
    Case { resets: true, ..case("disk revert NAME then", clone_with_snapshot, Kind::CLONE, Kind::CLONE) },
    case("image adopt NAME", volume, Kind::Volume, Kind::IMAGE),
    case("image index NAME", unindexed_image, UNINDEXED, Kind::IMAGE),
    case("image delete NAME", image, Kind::IMAGE, Kind::Nothing),
    case("image release NAME", image, Kind::IMAGE, Kind::Volume),
    Case {
        content: |_| vec![0; SIZE_BYTES],
        ..case("disk create NAME --size 64KiB", |_, _| Ok(()), Kind::Nothing, Kind::DISK)
    },
    Case {
        content: |_| content(GOLDEN),
        ..case("disk clone NAME --from golden", |_, _| Ok(()), Kind::Nothing, Kind::CLONE)
    },
    Case {
        content: |_| content(GOLDEN),
        ..case("disk clone NAME --from golden --plain", |_, _| Ok(()), Kind::Nothing, Kind::CLONE)
    },
    Case {
        resets: true,
        conclude: is_listed_as_golden,
        ..case("disk reset NAME --to golden", clone_of_old_image, Kind::CLONE, Kind::CLONE)
    },
    Case {
        content: |_| content(GOLDEN),
        conclude: is_all_of_its_set,
        ..case("desktops create SET --image golden --count 1", |_, _| Ok(()), Kind::Nothing, Kind::CLONE)
    },
    Case {
        content: |_| content(GOLDEN),
        conclude: is_all_of_its_set,
        ..case("desktops resize SET --count 1", empty_set, Kind::Nothing, Kind::CLONE)
    },
    Case {
        resets: true,
        conclude: is_all_of_its_set,
        ..case("desktops push SET --image golden", desktop_of_old_image, Kind::CLONE, Kind::CLONE)
    },
    Case {
        resets: true,
        conclude: is_all_of_its_set,
        ..case("desktops rollback SET", pushed_desktop, Kind::CLONE, Kind::CLONE)
    },
    Case { conclude: set_is_gone, ..case("desktops delete SET", dirty_desktop, Kind::CLONE, Kind::Nothing) },
    Case { conclude: has_auto_reset, ..case("disk auto-reset NAME on", dirty_clone, Kind::CLONE, Kind::CLONE) },
    Case { conclude: has_grown, ..case("disk resize NAME --size 128K", disk_in_use, Kind::DISK, Kind::DISK) },
    case("disk delete NAME", dirty_clone, Kind::CLONE, Kind::Nothing),
    Case { remark: "of a plain clone", ..case("disk delete NAME", dirty_plain_clone, Kind::CLONE, Kind::Nothing) },
    Case { remark: "of a plain clone", ..case("disk release NAME", dirty_plain_clone, Kind::CLONE, Kind::Volume) },
    Case {
        conclude: array_has_every_write,
        opposite: Some("disk write-through NAME off"),
        ..case("disk write-through NAME on", disk_in_use, Kind::DISK, Kind::WRITE_THROUGH)
    },
    Case {
        opposite: Some("disk durable-flush NAME off"),
        ..case("disk durable-flush NAME on", disk_in_use, Kind::DISK, Kind::DURABLE)
    },
    Case { conclude: array_has_every_write, ..case("drain NAME", disk_in_use, Kind::DISK, Kind::DISK) },
];

pub fn volume(site: &Site, name: &str) -> Result<()> {
    Ok(fs::write(site.volume(name), content(name))?)
}

fn raw_file(site: &Site, name: &str) -> Result<()> {
    Ok(fs::write(site.path(&format!("{name}.raw")), content(name))?)
}

pub fn image(site: &Site, name: &str) -> Result<()> {
    raw_file(site, name)?;
    site.run(&format!("image import {name} {name}.raw"))
}

fn unindexed_image(site: &Site, name: &str) -> Result<()> {
    volume(site, name)?;
    site.adopt_without_index(name)
}

pub fn clean_disk(site: &Site, name: &str) -> Result<()> {
    volume(site, name)?;
    site.run(&format!("disk adopt {name}"))
}

fn empty_disk(site: &Site, name: &str) -> Result<()> {
    site.run(&format!("disk create {name} --size {SIZE_BYTES}"))
}

fn disk_in_use(site: &Site, name: &str) -> Result<()> {
    empty_disk(site, name)?;
    site.write(LAST_HOST, name, &content(name)).map(|guest| site.keep(guest))
}

fn disk_amid_migration(site: &Site, name: &str) -> Result<()> {
    disk_in_use(site, name)?;
    site.attach(0, name, "--incoming").map(drop)
}

fn first_host_has_the_only_token(site: &Site, name: &str) -> Result<()> {
    let tokens = site.tokens(name)?;
    let [token] = &tokens[..] else { bail!("{name} has the tokens {tokens:?}") };
    site.write_as(0, &format!("{name}@{token}"), &content(name)).map(drop)
}

fn is_detached(site: &Site, name: &str) -> Result<()> {
    ensure!(site.tokens(name)?.is_empty(), "{name} is still attached");
    Ok(())
}

pub fn dirty_clone(site: &Site, name: &str) -> Result<()> {
    site.run(&format!("disk clone {name} --from {GOLDEN}"))?;
    write_and_hang_up(site, name)
}

fn clone_of_old_image(site: &Site, name: &str) -> Result<()> {
    site.run(&format!("disk clone {name} --from {OLD_IMAGE}"))?;
    write_and_hang_up(site, name)
}

fn is_listed_as_golden(site: &Site, name: &str) -> Result<()> {
    let row = row(site, name)?;
    ensure!(row["image"] == GOLDEN && row["next_image"].is_null(), "{name} is listed as {row}");
    Ok(())
}

pub fn set_of(desktop: &str) -> &str {
    desktop.trim_end_matches(FIRST_DESKTOP)
}

fn empty_set(site: &Site, name: &str) -> Result<()> {
    site.run(&format!("desktops create {} --image {GOLDEN} --count 0", set_of(name)))
}

fn dirty_desktop(site: &Site, name: &str) -> Result<()> {
    site.run(&format!("desktops create {} --image {GOLDEN} --count 1", set_of(name)))?;
    write_and_hang_up(site, name)
}

fn desktop_of_old_image(site: &Site, name: &str) -> Result<()> {
    site.run(&format!("desktops create {} --image {OLD_IMAGE} --count 1", set_of(name)))?;
    write_and_hang_up(site, name)
}

fn pushed_desktop(site: &Site, name: &str) -> Result<()> {
    site.run(&format!("desktops create {} --image {GOLDEN} --count 1", set_of(name)))?;
    site.run(&format!("desktops push {} --image {OLD_IMAGE}", set_of(name)))?;
    write_and_hang_up(site, name)
}

fn set_row(site: &Site, desktop: &str) -> Result<Option<Value>> {
    let rows: Vec<Value> = serde_json::from_str(&site.query("desktops list --json")?)?;
    Ok(rows.into_iter().find(|row| row["name"] == set_of(desktop)))
}

fn is_all_of_its_set(site: &Site, name: &str) -> Result<()> {
    let set = set_row(site, name)?.context("its set is not listed")?;
    ensure!(set["image"] == GOLDEN && set["count"] == 1 && set["disks"] == json!([name]), "its set is {set}");
    is_listed_as_golden(site, name).and_then(|()| has_auto_reset(site, name))
}

fn set_is_gone(site: &Site, name: &str) -> Result<()> {
    ensure!(set_row(site, name)?.is_none(), "the set of {name} is still listed");
    Ok(())
}

fn has_auto_reset(site: &Site, name: &str) -> Result<()> {
    ensure!(row(site, name)?["auto_reset"] == true, "{name} is not marked");
    Ok(())
}

fn has_grown(site: &Site, name: &str) -> Result<()> {
    let (listed, volume) = (row(site, name)?["size_bytes"].clone(), fs::read(site.volume(name))?);
    ensure!(listed == 2 * SIZE_BYTES, "{name} is listed with {listed} bytes");
    ensure!(volume[SIZE_BYTES..] == [0; SIZE_BYTES], "the volume of {name} has not grown by zeros");
    Ok(())
}

fn dirty_plain_clone(site: &Site, name: &str) -> Result<()> {
    site.run(&format!("disk clone {name} --from {GOLDEN} --plain"))?;
    write_and_hang_up(site, name)
}

/// The snapshot has the image's content, in blocks of its own.
fn clone_with_snapshot(site: &Site, name: &str) -> Result<()> {
    site.run(&format!("disk clone {name} --from {GOLDEN}"))?;
    drop(site.write(LAST_HOST, name, &content(GOLDEN))?);
    site.run(&format!("disk snapshot {name} then"))?;
    write_and_hang_up(site, name)
}

fn snapshot_is_whole(site: &Site, name: &str) -> Result<()> {
    let read = site.read(&format!("{name}/then"), crate::site::PATIENCE)?;
    ensure!(read == Some(content(name)), "the snapshot of {name} is not what the disk was");
    Ok(())
}

fn lacks_snapshot(site: &Site, disk: &str, name: &str) -> Result<()> {
    let rows: Vec<Value> = serde_json::from_str(&site.query(&format!("disk snapshots {disk} --json"))?)?;
    ensure!(rows.iter().all(|row| row["name"] != name), "{disk} still has the snapshot {name}");
    Ok(())
}

/// The first half is the subject's own, and the second the image's.
fn half_written(name: &str) -> Vec<u8> {
    [&content(name)[..SIZE_BYTES / 2], &content(GOLDEN)[SIZE_BYTES / 2..]].concat()
}

fn half_written_clone(site: &Site, name: &str) -> Result<()> {
    site.run(&format!("disk clone {name} --from {GOLDEN}"))?;
    write_half_and_close(site, name)
}

fn write_half_and_close(site: &Site, name: &str) -> Result<()> {
    drop(site.write(LAST_HOST, name, &content(name)[..SIZE_BYTES / 2])?);
    site.detach(name)?;
    wait_until("the disk is clean", || {
        site.run(&format!("drain {name}"))?;
        Ok(row(site, name)?["state"] == "clean")
    })
}

fn clone_with_old_files(site: &Site, name: &str) -> Result<()> {
    half_written_clone(site, name).and_then(|()| set_files_back(site, name))
}

fn disk_with_old_files(site: &Site, name: &str) -> Result<()> {
    empty_disk(site, name)?;
    write_and_hang_up(site, name)?;
    site.run(&format!("drain {name}")).and_then(|()| set_files_back(site, name))
}

/// The closed disk is written again with what it holds. Then its files are those from before, under the later head.
fn set_files_back(site: &Site, name: &str) -> Result<()> {
    let (folder, earlier) = (site.lab.disk_folder(name)?, site.path(&format!("{name}.earlier")));
    // Silent peers make a host put the last write in a rescue. Only its own head shows that such a file has counted (D4).
    wait_until("the disk ends in no rescue", || match head_in(&folder)?.base.is_rescue() {
        true => write_half_and_close(site, name).map(|()| false),
        false => Ok(true),
    })?;
    copy_under_one_head(site, name, &folder, &earlier)?;
    fs::remove_dir_all(earlier.join("head"))?;
    write_half_and_close(site, name)?;
    // Or a later power cut would bring back files that the owner has deleted.
    site.cut_power(Default::default())?;
    for entry in fs::read_dir(&folder)? {
        match Some(entry?.path()).filter(|path| path.is_file()).map(fs::remove_file) {
            // The disk's upkeep may delete a file first.
            Some(Err(error)) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
            _ => {}
        }
    }
    copy(&earlier, &folder)?;
    // A host finds the damage when it takes the disk over for this attach.
    let attach = site.begin(&format!("disk attach {name} --host host-0"))?;
    wait_until_waiting(site, name).map(|()| drop(attach))
}

fn snapshot_of_deleted_clone(site: &Site, name: &str) -> Result<()> {
    half_written_clone(site, name)?;
    copy_under_one_head(site, name, &site.volume("."), &site.path(&format!("{name}.snapshot")))?;
    site.run(&format!("disk delete {name}"))
}

/// A volume, the metadata volume, and in `NAME.json` the values that version 0.1.0 had in etcd.
fn clone_of_version_0_1_0(site: &Site, name: &str) -> Result<()> {
    volume(site, name)?;
    // A real array has one metadata volume for good, and this must not pass for a replacement of an earlier trial's.
    _ = fs::remove_file(identity_link(&site.volume("."), VolumeId(u64::MAX)));
    fs::File::create(site.volume("_blockpool-metadata"))?.set_len(64 << 10)?;
    let image = json!({"id": 1, "volume": GOLDEN, "size_bytes": SIZE_BYTES});
    let record = json!({"id": 1, "volume": name, "size_bytes": SIZE_BYTES, "origin": {"image": image, "bitmap_slot": 0},
        "write_through": false, "deleted": false, "epoch": 0, "writer": null, "segments": []});
    let values = [json!({"Image": image}), json!({"Disk": 1}), json!({"identity": 1, "value": record})];
    Ok(fs::write(site.path(&format!("{name}.json")), values.map(|value| value.to_string()).join("\n"))?)
}

fn write_and_hang_up(site: &Site, name: &str) -> Result<()> {
    drop(site.write(LAST_HOST, name, &content(name))?);
    site.detach(name)?;
    wait_until("the guest has gone", || Ok(row(site, name)?["clients"] == 0))
}

/// The disk's guest reconnects, and writes the subject's content.
fn write_again(site: &Site, name: &str) -> Result<Client> {
    site.write_as(LAST_HOST, &format!("{name}@{}", site.tokens(name)?[0]), &content(name))
}

/// Leaves the disk's content in its segments alone, and its owner unable to write it back until the mounts are healed.
fn log_content(site: &Site, name: &str) -> Result<()> {
    let _first = site.write(LAST_HOST, name, &content(DRAINED))?;
    site.run(&format!("drain {name}"))?;
    site.run(&format!("disk durable-flush {name} on"))?;
    site.lab.break_mount(MountFault::Fail, Scope::volume(name))?;
    write_again(site, name).map(drop)
}

fn disk_after_power_cut(site: &Site, name: &str) -> Result<()> {
    // A disk that has just been read is not clean yet, and would wait too.
    drain_dirty_disks(site)?;
    empty_disk(site, name)?;
    let folder = site.lab.disk_folder(name)?;
    wait_until("the power goes while the disk has a peer", || {
        log_content(site, name)?;
        site.lab.kill_all_hosts()?;
        let has_lost_log = has_log_in_memory(&folder)?;
        site.lab.heal_mounts(None)?;
        site.start_hosts().map(|()| has_lost_log)
    })?;
    wait_until_waiting(site, name)
}

/// An owner whose peers fall silent goes on alone, or rescues its log. Its disk then needs no reopen (S9, S15).
fn has_log_in_memory(folder: &Path) -> Result<bool> {
    let head = head_in(folder)?;
    let epoch = format!("{:08x}{:016x}", head.epoch.number, head.epoch.nonce);
    let rescues = format!("{epoch}f0")..format!("{epoch}f8");
    let is_rescue = |file: &String| rescues.contains(file) && file.ends_with(".header");
    Ok(!head.peers().is_empty() && !paths_under(folder).iter().any(is_rescue))
}

/// Copies the array to `NAME.snapshot` while a disk's content is in its segments alone, and deletes that disk.
fn snapshot_of_deleted_disk(site: &Site, name: &str) -> Result<()> {
    empty_disk(site, name)?;
    log_content(site, name)?;
    copy_under_one_head(site, name, &site.volume("."), &site.path(&format!("{name}.snapshot")))?;
    site.lab.heal_mounts(None)?;
    site.detach(name)?;
    site.run(&format!("disk delete {name}"))
}

/// A deleted disk's home volume comes back from a snapshot, in which its folder had later writes.
fn former_home_volume(site: &Site, name: &str) -> Result<()> {
    snapshot_of_deleted_disk(site, name)?;
    copy(&site.path(&format!("{name}.snapshot/{name}")), &site.volume(name))
}

fn disk_of_dead_host(site: &Site, name: &str) -> Result<()> {
    empty_disk(site, name)?;
    // The drain makes the host open a session, which must be fenced before another host may drain.
    let _first = site.write(LAST_HOST, name, &content(DRAINED))?;
    site.run("drain")?;
    let _second = write_again(site, name)?;
    site.lab.kill(Node::Host(LAST_HOST))?;
    wait_until("the host is missed", || Ok(state_of_last_host(site)? == "down"))?;
    wait_until("the disk is served without a fence", || {
        Ok(row(site, name)?["owner"] != Node::Host(LAST_HOST).to_string())
    })
}

fn disk_and_missing_host(site: &Site, name: &str) -> Result<()> {
    clean_disk(site, name)?;
    site.lab.terminate(Node::Host(LAST_HOST))?;
    wait_until("the host is missed", || Ok(state_of_last_host(site)? == "down"))
}

fn disk_and_certificate(site: &Site, name: &str) -> Result<()> {
    clean_disk(site, name)?;
    let serial = Authority::generate()?.issue(CertRole::Operator, name, &[], site.lab.dir())?.serial()?;
    site.as_operator(async |operator| operator.record_certificate(&serial, name).await)
}

fn disk_and_no_hosts(site: &Site, name: &str) -> Result<()> {
    clean_disk(site, name)?;
    site.run("drain")?;
    (0..HOSTS).try_for_each(|host| site.lab.terminate(Node::Host(host)).map(drop))
}

fn volume_on_bare_array(site: &Site, name: &str) -> Result<()> {
    site.lab.kill_all_hosts()?;
    site.cut_power(Default::default())?;
    site.lose_etcd()?;
    for entry in fs::read_dir(site.volume("."))? {
        let path = entry?.path();
        fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path))?;
    }
    volume(site, name)
}

fn clone_in_use_and_no_etcd(site: &Site, name: &str) -> Result<()> {
    site.run(&format!("disk clone {name} --from {GOLDEN}"))?;
    // A host can't open a session without etcd, and the drain makes it open one.
    let _first = site.write(LAST_HOST, name, &content(DRAINED))?;
    site.run("drain")?;
    site.keep(write_again(site, name)?);
    site.lose_etcd()
}

/// After a recovery the old daemons end by themselves, for systemd to start them again.
pub fn replace_old_daemons(site: &Site) -> Result<()> {
    let running = || (0..HOSTS).map(Node::Host).filter(|host| site.lab.is_running(*host));
    wait_until("the old daemons have ended", || Ok(running().next().is_none()))
        .map_err(|error| anyhow!("{error}{}", String::from_iter(running().map(|host| site.last_words_of(host)))))?;
    site.start_hosts()
}

fn array_has_every_write(site: &Site, name: &str) -> Result<()> {
    ensure!(site.stored(name)? == content(name), "the array lacks acknowledged writes of {name}");
    Ok(())
}

fn is_revoked(site: &Site, name: &str) -> Result<()> {
    let mut rows = site.as_operator(async |operator| operator.list_certificates().await)?;
    rows.retain(|row| row.name.as_deref() == Some(name));
    let on_array = site.lab.volumes_dir().join(".blockpool/notices/revoked");
    let are_all = rows.iter().all(|row| row.revoked && on_array.join(&row.serial).exists());
    ensure!(are_all && !rows.is_empty(), "a certificate of {name} is still valid, in etcd or on the array");
    Ok(())
}

fn host_is_forgotten(site: &Site, _: &str) -> Result<()> {
    ensure!(state_of_last_host(site)? != "down", "the host is still missed");
    // A run that was overtaken ends when the host is back, with a certificate that must stay valid.
    if !site.lab.is_running(Node::Host(LAST_HOST)) {
        is_revoked(site, "host-2")?;
        let tls = site.lab.dir().join("tls").display().to_string();
        site.run(&format!("ca enrol host-2 --ca {tls}/authority --out {tls}/host-2"))?;
    }
    site.run(&format!("ca list --config {}/config/host-2.toml", site.lab.dir().display()))?;
    site.start_hosts()
}

/// An evacuation that was only waiting for its daemon to end leaves the next one alone.
pub fn had_only_to_wait(site: &Site, command: &str) -> Result<bool> {
    Ok(command.starts_with("evacuate") && state_of_last_host(site)? == "up")
}

fn host_has_left(site: &Site, _: &str) -> Result<()> {
    wait_until("the host has ended", || Ok(!site.lab.is_running(Node::Host(LAST_HOST))))?;
    site.start_hosts()
}

fn hosts_can_make_a_disk(site: &Site, _: &str) -> Result<()> {
    site.start_hosts()?;
    image(site, GOLDEN)?;
    dirty_clone(site, "first")?;
    site.run("drain")?;
    array_has_every_write(site, "first")?;
    site.run("disk delete first")?;
    site.run(&format!("image delete {GOLDEN}"))
}

/// Passes over disks that wait.
pub fn drain_dirty_disks(site: &Site) -> Result<()> {
    let mut dirty = rows(site)?.into_iter().filter(|row| row["state"] == "dirty" || row["state"] == "recovering");
    dirty.try_for_each(|row| site.attempt(&format!("drain {}", row["name"].as_str().unwrap())).map(drop))
}

/// A reopen without the code only tells of the damage.
pub fn code_of_damage(site: &Site, name: &str) -> Result<String> {
    let first = site.attempt(&format!("disk reopen {name} --accept-data-loss"))?;
    ensure!(!first.succeeded, "damage was given up before any command had told of it");
    Ok(first.said.rsplit_once("--accept-damage ").context("the first reopen gives no code")?.1.to_owned())
}

fn wait_until_waiting(site: &Site, name: &str) -> Result<()> {
    wait_until("the disk waits", || Ok(Listing::of(site)?.kind(site, name) == Kind::Waiting))
}

fn rows(site: &Site) -> Result<Vec<Value>> {
    Ok(serde_json::from_str(&site.query("disk list --json")?)?)
}

fn row(site: &Site, name: &str) -> Result<Value> {
    rows(site)?.into_iter().find(|row| row["name"] == name).with_context(|| format!("{name} is not listed"))
}

/// Null if `status` doesn't list the host.
fn state_of_last_host(site: &Site) -> Result<Value> {
    let status: Value = serde_json::from_str(&site.query("status --json")?)?;
    let mut hosts = status["hosts"].as_array().context("no hosts are listed")?.iter();
    Ok(hosts
        .find(|host| host["name"] == Node::Host(LAST_HOST).to_string())
        .map_or(Value::Null, |it| it["state"].clone()))
}

/// A snapshot is of one instant. A copy is not, and the disk's upkeep may begin at any time.
fn copy_under_one_head(site: &Site, name: &str, from: &Path, to: &Path) -> Result<()> {
    let folder = site.lab.disk_folder(name)?;
    wait_until("a copy has only one head's files", || {
        _ = fs::remove_dir_all(to);
        let head = head_in(&folder)?;
        Ok(try_to_copy(from, to)? && head_in(&folder)? == head)
    })
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    wait_until("cp succeeds", || try_to_copy(from, to))
}

/// It fails if a host removes or renames a file under its hands.
fn try_to_copy(from: &Path, to: &Path) -> Result<bool> {
    Ok(Command::new("cp").args(["-aT", "--sparse=always"]).args([from, to]).status()?.success())
}
