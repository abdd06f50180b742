//! The back end for files. Several `Array`s on one folder stand for several hosts.

use blockpool_array::{Array, ArrayConfig, Error, FenceConfig};
use blockpool_block::{ClusterId, SessionId, Volume, VolumeId};
use bytes::Bytes;
use std::time::Duration;
use tempfile::TempDir;

const CLUSTER: ClusterId = ClusterId(1);

/// A marked array. Not in /tmp, which may have no direct I/O.
fn folder() -> TempDir {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let array = Array::new(&ArrayConfig::Files { directory: folder.path().into(), fence: None }, None);
    let runtime = || tokio::runtime::Builder::new_current_thread().build().unwrap();
    std::thread::spawn(move || runtime().block_on(array.write_marker(CLUSTER, false))).join().unwrap().unwrap();
    folder
}

async fn create_disk(array: &Array, size_bytes: u64) -> Volume {
    let volume = Volume::new("disk", VolumeId(1), size_bytes);
    array.create(&volume).await.unwrap();
    volume
}

fn host(folder: &TempDir, name: &str, fence: Option<FenceConfig>) -> Array {
    Array::for_host(&ArrayConfig::Files { directory: folder.path().into(), fence }, CLUSTER, name)
}

/// The array's back end never runs the agent, and takes only the grace from these settings.
fn grace(grace_seconds: u64) -> Option<FenceConfig> {
    let (options, hosts) = Default::default();
    Some(FenceConfig { command: vec!["false".into()], grace_seconds, supports_status: false, options, hosts })
}

async fn session_of_dead_host(folder: &TempDir, name: &str) -> SessionId {
    let session = host(folder, name, None).open_session().await.unwrap();
    // The lock goes when the host's last thread does.
    std::fs::File::open(folder.path().join(format!(".sessions/{:016x}/holder", session.0))).unwrap().lock().unwrap();
    session
}

fn bytes(length: usize, byte: u8) -> Bytes {
    vec![byte; length].into()
}

#[tokio::test]
async fn volumes_are_plain_files_of_any_size() {
    let folder = folder();
    let array = host(&folder, "a", None);
    let session = array.open_session().await.unwrap();
    let disk = create_disk(&array, 3 * 4096 + 100).await;
    array.write(session, &disk, 0, bytes(4 * 4096, 1)).await.unwrap();
    let copy = Volume::new("copy", VolumeId(2), disk.size_bytes);
    array.clone_volume(&copy, &disk).await.unwrap();
    array.discard(session, &disk, 2 * 4096, 2 * 4096).await.unwrap();
    array.flush(session, &disk).await.unwrap();
    assert!(std::fs::read(folder.path().join("disk")).unwrap() == [bytes(8192, 1), bytes(4196, 0)].concat());
    assert!(array.read(&copy, 8192, 8192).await.unwrap() == [bytes(4196, 1), bytes(3996, 0)].concat());
    assert_eq!(array.read(&disk, 8190, 3).await.unwrap(), [1, 1, 0][..]);
    assert!(array.write(session, &disk, 4 * 4096, bytes(4096, 1)).await.is_err());

    assert_eq!(array.create(&Volume::new("disk", VolumeId(3), 1)).await, Err(Error::Exists("disk".into())));
    assert_eq!(array.has("../disk").await, Err(Error::BadName("../disk".into())));
    assert_eq!(array.list().await.unwrap(), ["copy", "disk"]);
}

#[tokio::test]
async fn a_live_host_gives_its_session_up_and_nothing_lands_afterwards() {
    let folder = folder();
    let (a, b) = (host(&folder, "a", None), host(&folder, "b", grace(600)));
    let disk = create_disk(&a, 8 << 20).await;
    let (old, new) = (a.open_session().await.unwrap(), b.open_session().await.unwrap());
    let same_disk = disk.clone();
    let writer = tokio::spawn(async move {
        loop {
            if let Err(error) = a.write(old, &same_disk, 0, bytes(8 << 20, 1)).await {
                return (error, a);
            }
        }
    });
    b.fence(old).await.unwrap();
    b.write(new, &disk, (8 << 20) - 4096, bytes(4096, 2)).await.unwrap();
    let (error, a) = tokio::time::timeout(Duration::from_secs(60), writer).await.unwrap().unwrap();
    assert_eq!((error, a.flush(old, &disk).await), (Error::Fenced, Err(Error::Fenced)));
    assert_eq!(b.read(&disk, (8 << 20) - 4096, 4096).await.unwrap(), bytes(4096, 2));
    assert_eq!(a.fence(old).await, Ok(()));
}

#[tokio::test]
async fn a_silent_hosts_session_is_fenced_only_once_it_is_marked() {
    let folder = folder();
    let session = session_of_dead_host(&folder, "a").await;
    let b = host(&folder, "b", grace(0));
    assert_eq!(host(&folder, "b", None).fence(session).await, Err(Error::Silent));
    assert_eq!(b.fence(session).await, Err(Error::Silent));
    assert!(matches!(b.fence(SessionId(1)).await, Err(Error::Failed(_))));

    b.mark_fenced(session).await.unwrap();
    assert_eq!(tokio::join!(b.fence(session), b.fence(session)), (Ok(()), Ok(())));
}

#[tokio::test]
async fn a_rebooted_host_settles_its_earlier_session_and_is_not_powered_off() {
    let folder = folder();
    let session = session_of_dead_host(&folder, "a").await;
    let holder = folder.path().join(format!(".sessions/{:016x}/holder", session.0));
    let machine = std::fs::read_to_string("/etc/machine-id").unwrap_or_default();
    // A machine with no identity can't tell a reboot from a namesake, which leaves the restart of the process.
    if !machine.trim().is_empty() {
        std::fs::write(holder, format!("a\n{}\nan earlier boot\n", machine.trim())).unwrap();
    }
    let _restarted = host(&folder, "a", None);
    host(&folder, "b", grace(60)).fence(session).await.unwrap();
}

#[tokio::test]
async fn a_host_never_powers_itself_off_or_vouches_for_another_machine() {
    let folder = folder();
    let session = session_of_dead_host(&folder, "a").await;
    let holder = folder.path().join(format!(".sessions/{:016x}/holder", session.0));
    std::fs::write(holder, "a\nanother machine\nanother boot\n").unwrap();
    assert!(host(&folder, "a", grace(0)).fence(session).await.is_err());
}

#[tokio::test]
async fn time_in_which_the_array_hangs_is_not_held_against_a_host() {
    let folder = folder();
    let session = session_of_dead_host(&folder, "a").await;
    let file = |name: &str| folder.path().join(format!(".sessions/{:016x}/{name}", session.0));
    let b = host(&folder, "b", grace(2));
    let hang = async {
        while std::fs::read(file("revoked")).unwrap().is_empty() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        // Reading a pipe hangs for as long as somebody could write to it.
        rustix::fs::mkfifoat(rustix::fs::CWD, file("pipe"), 0o600.into()).unwrap();
        let pipe = std::fs::File::options().read(true).write(true).open(file("pipe")).unwrap();
        std::fs::rename(file("pipe"), file("fenced")).unwrap();
        tokio::time::sleep(Duration::from_secs(3)).await;
        std::fs::write(file("empty"), "").unwrap();
        std::fs::rename(file("empty"), file("fenced")).unwrap();
        drop(pipe);
        tokio::time::sleep(Duration::from_millis(100)).await;
        std::fs::write(file("fenced"), "yes").unwrap();
    };
    assert_eq!(tokio::join!(b.fence(session), hang).0, Ok(()));
}

#[tokio::test]
async fn a_session_opened_before_the_mount_is_given_up() {
    let folder = folder();
    let a = host(&folder, "a", None);
    let hidden = a.open_session().await.unwrap();
    std::fs::remove_dir_all(folder.path().join(".sessions")).unwrap();
    let disk = create_disk(&a, 4096).await;
    let until_refused = async { while a.flush(hidden, &disk).await != Err(Error::Fenced) {} };
    tokio::time::timeout(Duration::from_secs(30), until_refused).await.unwrap();
    a.fence(hidden).await.unwrap();
    a.flush(a.open_session().await.unwrap(), &disk).await.unwrap();
}

#[tokio::test]
async fn a_host_that_started_before_the_mount_still_settles_its_earlier_session() {
    let folder = folder();
    let session = session_of_dead_host(&folder, "a").await;
    let (sessions, unmounted) = (folder.path().join(".sessions"), folder.path().join(".unmounted"));
    std::fs::rename(&sessions, &unmounted).unwrap();
    let restarted = host(&folder, "a", None);
    // This one is on the bare mount point. Once it is given up, the host has looked there for earlier ones.
    let hidden = restarted.open_session().await.unwrap();
    std::fs::write(sessions.join(format!("{:016x}/revoked", hidden.0)), "yes").unwrap();
    while std::fs::read(sessions.join(format!("{:016x}/fenced", hidden.0))).unwrap().is_empty() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }

    std::fs::rename(&sessions, folder.path().join(".hidden")).unwrap();
    std::fs::rename(&unmounted, &sessions).unwrap();
    host(&folder, "b", grace(20)).fence(session).await.unwrap();
}

#[tokio::test]
async fn folders_of_fenced_sessions_are_removed_and_those_stay_fenced() {
    let folder = folder();
    let unfenced = session_of_dead_host(&folder, "c").await;
    let mut sessions = vec![session_of_dead_host(&folder, "a").await];
    let a = host(&folder, "a", None);
    for _ in 0..10 {
        sessions.push(a.open_session().await.unwrap());
        a.fence(sessions[sessions.len() - 1]).await.unwrap();
    }
    let has_folder = |session: &&SessionId| folder.path().join(format!(".sessions/{:016x}", session.0)).exists();
    let until_few = async {
        while sessions.iter().filter(has_folder).count() > 4 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), until_few).await.unwrap();

    let b = host(&folder, "b", None);
    for session in sessions {
        assert_eq!((a.fence(session).await, b.fence(session).await), (Ok(()), Ok(())));
    }
    assert!(b.fence(unfenced).await.is_err() && b.fence(SessionId(1)).await.is_err());
}

#[tokio::test]
async fn a_host_gives_its_session_up_while_it_still_searches_for_earlier_ones() {
    // Reading a pipe never ends. It stands for the folders of a thousand hosts, on an array in a storm.
    let folder = folder();
    let slow = folder.path().join(".sessions/0000000000000001");
    std::fs::create_dir_all(&slow).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, slow.join("holder"), rustix::fs::Mode::RWXU).unwrap();
    let a = host(&folder, "a", None);
    let session = a.open_session().await.unwrap();
    host(&folder, "b", grace(20)).fence(session).await.unwrap();
}
