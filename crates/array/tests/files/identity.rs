//! R19 on files: the array is known by its marker, and a volume by its identity.

use blockpool_array::{Access, Array, ArrayConfig, Error};
use blockpool_block::{ClusterId, Volume, VolumeId};
use bytes::Bytes;
use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

const CLUSTER: ClusterId = ClusterId(1);
const SIZE: u64 = 4 * 4096;

/// A marked array, with room beside it to move it to.
struct Site {
    parent: tempfile::TempDir,
    mount: PathBuf,
}

impl Site {
    async fn new() -> Site {
        // Not in /tmp, which may have no direct I/O.
        let parent = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let site = Site { mount: parent.path().join("mount"), parent };
        fs::create_dir(&site.mount).unwrap();
        site.command().write_marker(CLUSTER, None).await.unwrap();
        site
    }

    fn config(&self) -> ArrayConfig {
        ArrayConfig::Files { directory: self.mount.clone(), fence: None }
    }

    fn command(&self) -> Array {
        Array::new(&self.config(), Some(CLUSTER))
    }

    fn host(&self) -> Array {
        Array::for_host(&self.config(), CLUSTER, crate::daemon("/nonexistent".as_ref(), "a"))
    }

    /// A volume named `vm`, full of the byte that is its identity.
    async fn disk(&self, id: u8) -> Volume {
        let (array, volume) = (self.command(), Volume::new("vm", VolumeId(id.into()), SIZE));
        array.create(&volume).await.unwrap();
        array.store(&volume, 0, vec![id; SIZE as usize].into()).await.unwrap();
        volume
    }

    /// Leaves a bare mount point, and gives where the array is now.
    fn unmount(&self) -> PathBuf {
        let elsewhere = self.parent.path().join("unmounted");
        fs::rename(&self.mount, &elsewhere).unwrap();
        fs::create_dir(&self.mount).unwrap();
        elsewhere
    }

    fn file(&self) -> PathBuf {
        self.mount.join("vm")
    }
}

fn block(byte: u8) -> Bytes {
    vec![byte; 4096].into()
}

fn everything_in(folder: &Path) -> String {
    let found = Command::new("find").arg(folder).args(["-mindepth", "1"]).output().unwrap().stdout;
    let mut lines: Vec<&str> = str::from_utf8(&found).unwrap().lines().collect();
    lines.sort_unstable();
    lines.join("\n")
}

async fn waits<T>(work: impl Future<Output = T>) -> bool {
    tokio::time::timeout(Duration::from_millis(200), work).await.is_err()
}

#[tokio::test]
async fn nothing_is_done_on_a_bare_mount_point_and_reads_wait_for_the_mount() {
    let site = Site::new().await;
    let disk = site.disk(1).await;
    let real = site.unmount();
    let host = site.host();
    let new = Volume::new("new", VolumeId(2), SIZE);
    for result in [host.probe().await, host.create(&new).await, host.delete("vm", disk.id).await] {
        assert!(matches!(result, Err(Error::NoMarker(_))), "{result:?}");
    }
    assert!(waits(host.open_session()).await && waits(host.read(&disk, 0, 4096)).await);
    assert_eq!(everything_in(&site.mount), "");

    fs::rename(real, &site.mount).unwrap();
    assert_eq!((host.read(&disk, 0, 4096).await, host.probe().await), (Ok(block(1)), Ok(())));
}

#[tokio::test]
async fn a_marker_of_another_cluster_or_of_an_unknown_format_is_refused() {
    let site = Site::new().await;
    let (disk, host) = (site.disk(1).await, site.host());
    let session = host.open_session().await.unwrap();
    assert!(site.command().write_marker(ClusterId(2), None).await.is_err());
    site.command().write_marker(ClusterId(2), Some(CLUSTER)).await.unwrap();
    assert!(host.probe().await.unwrap_err().to_string().contains("another cluster"));
    assert!(host.write(session, &disk, 0, block(9)).await.is_err());

    fs::write(site.mount.join(".blockpool/marker"), r#"{"version":6,"cluster":1}"#).unwrap();
    assert!(host.probe().await.unwrap_err().to_string().contains("format 6"));
}

#[tokio::test]
async fn a_marker_has_one_successor_and_a_late_command_replaces_nothing() {
    let site = Site::new().await;
    let (array, hidden) = (site.command(), site.mount.join(".blockpool"));
    let race = (2..10).map(|cluster| array.write_marker(ClusterId(cluster), Some(CLUSTER)));
    let outcomes = futures::future::join_all(race).await;
    assert_eq!(outcomes.iter().filter(|outcome| outcome.is_ok()).count(), 1, "{outcomes:?}");
    let second = array.read_marker().await.unwrap();

    // As if the command had died after its draft had won, and before that was renamed.
    fs::copy(hidden.join("marker"), hidden.join("before")).unwrap();
    array.write_marker(ClusterId(10), second).await.unwrap();
    let third: serde_json::Value = serde_json::from_slice(&fs::read(hidden.join("marker")).unwrap()).unwrap();
    let draft = format!("marker.draft-{}.{:016x}", second.unwrap(), third["draft"].as_u64().unwrap());
    fs::rename(hidden.join("marker"), hidden.join(draft)).unwrap();
    fs::rename(hidden.join("before"), hidden.join("marker")).unwrap();
    assert!(array.write_marker(ClusterId(11), second).await.is_err());
    assert!(array.write_marker(second.unwrap(), Some(CLUSTER)).await.is_err());
    assert_eq!(array.read_marker().await, Ok(Some(ClusterId(10))));
}

#[tokio::test]
async fn a_copy_of_the_array_is_the_array_but_writes_to_the_original_dont_count_as_flushed() {
    let site = Site::new().await;
    let (disk, host) = (site.disk(1).await, site.host());
    let old = host.open_session().await.unwrap();
    let original = site.unmount();
    assert!(Command::new("cp").arg("-aT").args([&original, &site.mount]).status().unwrap().success());
    _ = host.write(old, &disk, 0, block(9)).await;
    assert_eq!(host.flush(old, &disk).await, Err(Error::Fenced));

    let new = host.open_session().await.unwrap();
    host.write(new, &disk, 4096, block(7)).await.unwrap();
    host.flush(new, &disk).await.unwrap();
    assert!(fs::read(site.file()).unwrap()[..8192] == [block(1), block(7)].concat());
}

#[tokio::test]
async fn an_old_identity_never_reaches_the_next_volume_of_its_name() {
    let site = Site::new().await;
    let (old, host, stale_command) = (site.disk(1).await, site.host(), site.command());
    let session = host.open_session().await.unwrap();
    host.write(session, &old, 0, block(1)).await.unwrap();
    stale_command.store(&old, 0, block(1)).await.unwrap();
    site.command().delete("vm", old.id).await.unwrap();
    let new = site.disk(2).await;

    assert!(host.read(&old, 0, 4096).await.is_err() && host.write(session, &old, 0, block(9)).await.is_err());
    assert!(stale_command.store(&old, 0, block(9)).await.is_err());
    assert_eq!(host.flush(session, &old).await, Err(Error::Gone("vm".into())));
    assert_eq!(stale_command.create(&old).await, Err(Error::Exists("vm".into())));
    stale_command.delete("vm", old.id).await.unwrap();
    stale_command.release("vm", old.id).await.unwrap();
    assert_eq!(host.read(&new, 0, 4096).await, Ok(block(2)));
    assert!(fs::read(site.file()).unwrap() == [2; SIZE as usize]);
}

#[tokio::test]
async fn a_delete_gives_the_space_back_while_the_file_is_open_and_leaves_nothing() {
    let site = Site::new().await;
    let before = everything_in(&site.mount);
    let disk = site.disk(1).await;
    let open = File::open(site.file()).unwrap();
    site.command().delete("vm", disk.id).await.unwrap();
    assert_eq!((open.metadata().unwrap().blocks(), everything_in(&site.mount)), (0, before));
}

#[tokio::test]
async fn a_delete_spares_other_links_and_a_stranger_under_the_name() {
    let site = Site::new().await;
    let disk = site.disk(1).await;
    fs::rename(site.file(), site.mount.join("kept")).unwrap();
    fs::write(site.file(), "a stranger").unwrap();
    site.command().delete("vm", disk.id).await.unwrap();
    assert_eq!(fs::read(site.file()).unwrap(), b"a stranger");
    assert!(fs::read(site.mount.join("kept")).unwrap() == [1; SIZE as usize]);
}

#[tokio::test]
async fn a_delete_that_finds_no_bin_fails_and_says_what_to_do() {
    let site = Site::new().await;
    let (disk, bin) = (site.disk(1).await, format!(".blockpool/bins/{}", VolumeId(1)));
    fs::remove_dir(site.mount.join(&bin)).unwrap();
    assert!(site.command().delete("vm", disk.id).await.unwrap_err().to_string().contains(&bin));
    fs::create_dir(site.mount.join(bin)).unwrap();
    site.command().delete("vm", disk.id).await.unwrap();
    assert!(!site.file().exists());
}

#[tokio::test]
async fn releasing_a_volume_whose_name_was_removed_keeps_its_content() {
    let site = Site::new().await;
    let disk = site.disk(1).await;
    fs::remove_file(site.file()).unwrap();
    site.command().release("vm", disk.id).await.unwrap();
    assert!(fs::read(site.file()).unwrap() == [1; SIZE as usize]);
}

#[tokio::test]
async fn a_volume_that_is_removed_replaced_or_shrunk_is_never_flushed_or_misread() {
    let tamperings: [fn(&Path); 4] = [
        |file| fs::remove_file(file).unwrap(),
        |file| fs::rename(file, file.with_file_name("moved")).unwrap(),
        |file| {
            fs::rename(file, file.with_file_name("moved")).unwrap();
            fs::write(file, [5; SIZE as usize]).unwrap();
        },
        |file| File::options().write(true).open(file).unwrap().set_len(4096).unwrap(),
    ];
    for tamper in tamperings {
        let site = Site::new().await;
        let (disk, host) = (site.disk(1).await, site.host());
        let session = host.open_session().await.unwrap();
        host.write(session, &disk, 0, block(1)).await.unwrap();
        tamper(&site.file());
        // This would give a shrunken file its size back, with a hole in it.
        assert!(host.write(session, &disk, SIZE - 4096, block(1)).await.is_err());
        assert!(host.flush(session, &disk).await.is_err());
        assert!(host.read(&disk, 8192, 4096).await.ok().is_none_or(|bytes| bytes == block(1)));
    }
}

#[tokio::test]
async fn a_volume_that_has_grown_is_used_and_cloned_at_its_recorded_size() {
    let site = Site::new().await;
    let (disk, array) = (site.disk(1).await, site.command());
    File::options().write(true).open(site.file()).unwrap().set_len(2 * SIZE).unwrap();
    array.sync(&disk).await.unwrap();
    assert!(array.read(&disk, SIZE, 4096).await.is_err());
    let clone = Volume::new("clone", VolumeId(2), SIZE);
    array.create_unnamed(&clone, Some(&disk)).await.unwrap();
    array.give_name(&clone).await.unwrap();
    assert_eq!(site.mount.join("clone").metadata().unwrap().len(), SIZE);
}

#[tokio::test]
async fn a_name_that_has_come_to_lead_to_another_store_is_neither_read_nor_written() {
    let site = Site::new().await;
    // A file on another file system is known by its description, as a LUN is.
    let stores = tempfile::tempdir_in("/dev/shm").unwrap();
    let [ours, stranger] = ["ours", "stranger"].map(|name| stores.path().join(name));
    fs::write(&ours, [1; SIZE as usize]).and_then(|()| fs::write(&stranger, [2; SIZE as usize])).unwrap();
    symlink(&ours, site.file()).unwrap();
    let disk = site.command().adopt("vm", VolumeId(1), Access::ReadWrite).await.unwrap().volume;
    let lead_to = |store| fs::remove_file(site.file()).and_then(|()| symlink(store, site.file())).unwrap();

    lead_to(&stranger);
    let host = site.host();
    assert!(host.read(&disk, 0, 4096).await.is_err(), "another store was read as the disk");
    assert!(host.write(host.open_session().await.unwrap(), &disk, 0, block(9)).await.is_err());
    assert!(fs::read(&stranger).unwrap() == [2; SIZE as usize]);
    lead_to(&ours);
    assert_eq!(host.read(&disk, 0, 4096).await, Ok(block(1)));
}

#[tokio::test]
async fn of_two_racing_adoptions_of_one_file_at_least_one_sees_the_other() {
    let site = Site::new().await;
    let elsewhere = tempfile::tempdir_in("/dev/shm").unwrap();
    let (a, b) = (site.command(), site.command());
    for round in 0..30 {
        let (first, second) = (format!("first-{round}"), format!("second-{round}"));
        let (path, alias) = (site.mount.join(&first), site.mount.join(&second));
        fs::write(&path, block(1)).unwrap();
        match round % 3 {
            0 => fs::hard_link(&path, &alias).unwrap(),
            1 => symlink(&first, &alias).unwrap(),
            // One on another file system can't be pinned by a link.
            _ => {
                let target = elsewhere.path().join(&first);
                fs::copy(&path, &target).and_then(|_| fs::remove_file(&path)).unwrap();
                [&path, &alias].into_iter().try_for_each(|link| symlink(&target, link)).unwrap();
            }
        }
        let ids = [VolumeId(2 * round), VolumeId(2 * round + 1)];
        let adopted =
            tokio::join!(a.adopt(&first, ids[0], Access::ReadWrite), b.adopt(&second, ids[1], Access::ReadOnly));
        let seen = [adopted.0.unwrap().others, adopted.1.unwrap().others].concat();
        assert!(!seen.is_empty() && seen.iter().all(|id| ids.contains(id)), "round {round}: {seen:?}");
    }
}

#[tokio::test]
async fn a_delete_that_is_repeated_removes_a_name_that_came_as_it_was_interrupted() {
    let folder = super::folder();
    let (array, path) = (super::host(&folder, "a", None), |name: &str| folder.path().join(name));
    let disk = Volume::new("disk", VolumeId(1), 4096);
    array.create_unnamed(&disk, None).await.unwrap();
    std::fs::hard_link(blockpool_array::identity_link(folder.path(), disk.id), path("on-its-way")).unwrap();
    // The delete fails at this folder, just after it has removed the pin.
    let obstacle = path(&format!(".blockpool/devices/{}", disk.id));
    std::fs::create_dir(&obstacle).unwrap();
    array.delete("disk", disk.id).await.unwrap_err();
    std::fs::remove_dir(obstacle).unwrap();
    std::fs::rename(path("on-its-way"), path("disk")).unwrap();
    array.delete("disk", disk.id).await.unwrap();
    assert!(!path("disk").exists());
}

#[tokio::test]
async fn a_delete_that_found_nothing_leaves_what_is_made_meanwhile_for_its_maker_to_delete() {
    let folder = super::folder();
    let (array, path) = (super::host(&folder, "a", None), |name: &str| folder.path().join(name));
    let name = blockpool_array::Draft { of: VolumeId(1), id: VolumeId(2) }.to_string();
    // Having found no pin, the delete looks for an earlier run's note. A pipe in its place holds the delete there.
    let (bin, note) = (path(&format!(".blockpool/bins/{}", VolumeId(2))), "nameless");
    fs::create_dir_all(&bin).unwrap();
    assert!(Command::new("mkfifo").arg(bin.join(note)).status().unwrap().success());
    let make = async {
        let held = tokio::fs::File::options().write(true).open(bin.join(note)).await.unwrap();
        let pin = blockpool_array::identity_link(folder.path(), VolumeId(2));
        fs::write(&pin, [0; 4096]).and_then(|()| fs::hard_link(&pin, path(&name))).unwrap();
        drop(held);
    };
    tokio::join!(array.delete(&name, VolumeId(2)), make).0.unwrap();

    array.delete(&name, VolumeId(2)).await.unwrap();
    assert!(!path(&name).exists());
}
