//! Sessions, with real writer processes. What needs a hung or full array is among the lab's tests of its mount.

use crate::{CLUSTER, bytes, create_disk, daemon, folder, host};
use blockpool_array::{Array, ArrayConfig, Error, FenceConfig, Host};
use blockpool_block::SessionId;
use rustix::fs::{CWD, RenameFlags};
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit, test_kill_process};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;
use tempfile::TempDir;

/// The array's back end never runs the agent, and takes only the grace from these settings.
fn grace(grace_seconds: u64) -> Option<FenceConfig> {
    let (options, hosts) = Default::default();
    Some(FenceConfig { command: vec!["false".into()], grace_seconds, supports_status: false, options, hosts })
}

async fn eventually<T>(mut found: impl AsyncFnMut() -> Option<T>) -> T {
    let search = async {
        loop {
            match found().await {
                Some(found) => return found,
                None => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(60), search).await.expect("it never came about")
}

/// Asks again for as long as the holder answers, as a takeover does.
async fn fence_patiently(array: &Array, session: SessionId) -> Result<(), Error> {
    eventually(async || Some(array.fence(session).await).filter(|it| !matches!(it, Err(Error::StillWriting { .. }))))
        .await
}

/// The writer that this host has started since the last call.
async fn new_writer(folder: &TempDir, host: &str) -> Pid {
    let file = folder.path().join(format!(".writer-{host}"));
    let pid = eventually(async || fs::read_to_string(&file).ok()?.strip_suffix('\n')?.parse().ok()).await;
    fs::remove_file(file).unwrap();
    Pid::from_raw(pid).unwrap()
}

async fn wait_for_end(process: Pid) {
    eventually(async || test_kill_process(process).err()).await;
}

/// Its daemon and its writer end at the same moment.
async fn session_of_dead_host(folder: &TempDir, name: &str) -> SessionId {
    let daemon = host(folder, name, None);
    let session = daemon.open_session().await.unwrap();
    let writer = new_writer(folder, name).await;
    kill_process(writer, Signal::STOP).unwrap();
    let stat = format!("/proc/{}/stat", writer.as_raw_nonzero());
    eventually(async || fs::read_to_string(&stat).unwrap().contains(") T ").then_some(())).await;
    drop(daemon);
    kill_process(writer, Signal::KILL).unwrap();
    wait_for_end(writer).await;
    session
}

fn files_in(folder: &TempDir, kind: &str) -> Vec<PathBuf> {
    fs::read_dir(folder.path().join(".sessions/v2").join(kind)).unwrap().map(|entry| entry.unwrap().path()).collect()
}

/// Changes what the only writer so far has recorded about itself.
fn rewrite_holder(folder: &TempDir, machine: Option<&str>, boot: Option<&str>, lock: &str) {
    let [path] = &files_in(folder, "holders")[..] else { panic!("there should be one holder") };
    let parts: Vec<_> = path.file_name().unwrap().to_str().unwrap().split('.').collect();
    let name = [parts[0], machine.unwrap_or(parts[1]), boot.unwrap_or(parts[2]), lock, parts[4]].join(".");
    fs::rename(path, path.with_file_name(name)).unwrap();
}

async fn restart(folder: &TempDir, name: &str) -> Array {
    let daemon = host(folder, name, None);
    daemon.open_session().await.unwrap();
    daemon
}

#[tokio::test]
async fn a_live_host_gives_its_session_up_and_nothing_lands_afterwards() {
    let folder = folder();
    let (a, b) = (host(&folder, "a", None), host(&folder, "b", grace(600)));
    let disk = create_disk(&a, 8 << 20).await;
    let (old, new) = (a.open_session().await.unwrap(), b.open_session().await.unwrap());
    let same_disk = disk.clone();
    let writing = tokio::spawn(async move {
        loop {
            if let Err(error) = a.write(old, &same_disk, 0, bytes(8 << 20, 1)).await {
                return (error, a);
            }
        }
    });
    fence_patiently(&b, old).await.unwrap();
    b.write(new, &disk, (8 << 20) - 4096, bytes(4096, 2)).await.unwrap();
    let (error, a) = tokio::time::timeout(Duration::from_secs(60), writing).await.unwrap().unwrap();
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

/// Its lock is what shows that a writer still lives, and a descriptor for reading is enough to take it.
#[tokio::test]
async fn no_other_user_can_open_a_writers_pulse() {
    let folder = folder();
    let _daemon = restart(&folder, "a").await;
    assert_eq!(fs::metadata(&files_in(&folder, "pulse")[0]).unwrap().mode() & 0o077, 0);
}

#[tokio::test]
async fn a_silent_host_is_not_asked_again_at_every_try() {
    let folder = folder();
    let (session, b) = (session_of_dead_host(&folder, "a").await, host(&folder, "b", None));
    let [request] = &files_in(&folder, "revoked")[..] else { panic!("there should be one holder") };
    let unasked = fs::metadata(request).unwrap().len();
    assert_eq!(b.fence(session).await, Err(Error::Silent));
    assert!(fs::metadata(request).unwrap().len() < unasked);

    fs::File::options().write(true).open(request).unwrap().set_len(unasked).unwrap();
    assert_eq!(b.fence(session).await, Err(Error::Silent));
    assert_eq!(fs::metadata(request).unwrap().len(), unasked);
    b.mark_fenced(session).await.unwrap();
    assert_eq!(b.fence(session).await, Ok(()));
}

#[tokio::test]
async fn a_false_report_ends_the_sessions_that_it_names_and_covers_no_later_one() {
    let folder = folder();
    let (a, b) = (host(&folder, "a", None), host(&folder, "b", None));
    let (disk, reported) = (create_disk(&a, 4096).await, a.open_session().await.unwrap());
    b.mark_fenced(reported).await.unwrap();
    eventually(async || (a.flush(reported, &disk).await == Err(Error::Fenced)).then_some(())).await;

    let later = a.open_session().await.unwrap();
    a.flush(later, &disk).await.unwrap();
    let writer = new_writer(&folder, "a").await;
    kill_process(writer, Signal::STOP).unwrap();
    let fenced = b.fence(later).await;
    kill_process(writer, Signal::CONT).unwrap();
    assert_eq!(fenced, Err(Error::Silent));
}

#[tokio::test]
async fn a_writer_that_finds_a_session_marked_closes_it_without_being_asked() {
    let folder = folder();
    let a = host(&folder, "a", None);
    let (disk, session) = (create_disk(&a, 4096).await, a.open_session().await.unwrap());
    let mark = fs::File::options().write(true).open(&files_in(&folder, "fenced")[0]).unwrap();
    mark.set_len(mark.metadata().unwrap().len() - 4096).unwrap();
    eventually(async || (a.flush(session, &disk).await == Err(Error::Fenced)).then_some(())).await;
}

/// With a try for each, the first two would hold both threads for the whole grace.
#[test]
fn all_of_a_dead_hosts_disks_share_one_try_at_its_fence() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(2).build().unwrap();
    let folder = folder();
    let outcome = runtime.block_on(async {
        let (session, b) = (session_of_dead_host(&folder, "a").await, host(&folder, "b", grace(600)));
        let all = async { tokio::join!(b.fence(session), b.fence(session), b.fence(session), b.mark_fenced(session)) };
        tokio::time::timeout(Duration::from_secs(60), all).await
    });
    runtime.shutdown_background();
    assert_eq!(outcome, Ok((Ok(()), Ok(()), Ok(()), Ok(()))));
}

#[tokio::test]
async fn a_host_that_started_before_the_mount_still_settles_its_earlier_session() {
    let folder = folder();
    let session = session_of_dead_host(&folder, "a").await;
    let (marker, hidden) = (folder.path().join(".blockpool/marker"), folder.path().join(".hidden"));
    fs::rename(&marker, &hidden).unwrap();
    let restarted = host(&folder, "a", None);
    let mut opening = Box::pin(restarted.open_session());
    assert!(tokio::time::timeout(Duration::from_millis(200), &mut opening).await.is_err());
    fs::rename(hidden, marker).unwrap();
    opening.await.unwrap();
    assert_eq!(host(&folder, "b", grace(60)).fence(session).await, Ok(()));
}

#[tokio::test]
async fn a_host_gives_its_session_up_while_it_still_settles_earlier_ones() {
    let folder = folder();
    session_of_dead_host(&folder, "a").await;
    // Opening a pipe for writing never ends. It stands for an array in a storm.
    let pulse = &files_in(&folder, "pulse")[0];
    fs::remove_file(pulse).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, pulse, rustix::fs::Mode::RWXU).unwrap();
    let restarted = host(&folder, "a", None);
    let session = restarted.open_session().await.unwrap();
    assert_eq!(fence_patiently(&host(&folder, "b", grace(20)), session).await, Ok(()));
}

#[tokio::test]
async fn a_writer_whose_daemon_has_gone_fences_its_sessions_and_ends() {
    let folder = folder();
    let a = host(&folder, "a", None);
    let session = a.open_session().await.unwrap();
    a.write(session, &create_disk(&a, 4096).await, 0, bytes(4096, 1)).await.unwrap();
    let writer = new_writer(&folder, "a").await;
    drop(a);
    wait_for_end(writer).await;
    assert_eq!(host(&folder, "b", None).fence(session).await, Ok(()));
}

#[tokio::test]
async fn a_daemon_whose_writer_is_killed_fences_its_sessions_and_goes_on_with_another() {
    let folder = folder();
    let a = host(&folder, "a", None);
    let (disk, old) = (create_disk(&a, 4096).await, a.open_session().await.unwrap());
    a.write(old, &disk, 0, bytes(4096, 1)).await.unwrap();
    kill_process(new_writer(&folder, "a").await, Signal::KILL).unwrap();
    fence_patiently(&host(&folder, "b", grace(60)), old).await.unwrap();
    assert_eq!(a.write(old, &disk, 0, bytes(4096, 2)).await, Err(Error::Fenced));
    a.fence(old).await.unwrap();
    a.write(a.open_session().await.unwrap(), &disk, 0, bytes(4096, 3)).await.unwrap();
    assert_eq!(a.read(&disk, 0, 4096).await.unwrap(), bytes(4096, 3));
}

/// The mount point is a link. The old mount's failure is a file in place of the marks' folder.
#[tokio::test]
async fn a_lost_write_ends_when_its_writer_has_been_settled_on_a_new_mount() {
    let (old, new, links) = (folder(), folder(), tempfile::tempdir().unwrap());
    let mount_point = links.path().join("array");
    let mount = |folder: &TempDir| {
        std::os::unix::fs::symlink(folder.path(), links.path().join("next")).unwrap();
        fs::rename(links.path().join("next"), &mount_point).unwrap();
    };
    mount(&old);
    let config = ArrayConfig::Files { directory: mount_point.clone(), fence: None };
    let a = Array::for_host(&config, CLUSTER, daemon(old.path(), "a"));
    let (disk, session) = (create_disk(&a, 1 << 20).await, a.open_session().await.unwrap());
    let writer = new_writer(&old, "a").await;

    let [old_marks, new_marks] = [&old, &new].map(|folder| folder.path().join(".sessions"));
    // The writer must still read its fence mark, or it would not begin the write.
    fs::create_dir_all(new_marks.join("v2/fenced")).unwrap();
    for mark in fs::read_dir(old_marks.join("v2/fenced")).unwrap().map(Result::unwrap) {
        let copy = fs::File::create(new_marks.join("v2/fenced").join(mark.file_name())).unwrap();
        copy.set_len(mark.metadata().unwrap().len()).unwrap();
    }
    rustix::fs::renameat_with(CWD, &old_marks, CWD, &new_marks, RenameFlags::EXCHANGE).unwrap();
    // The kernel kills the writer in the middle of its next write.
    for resource in [Resource::Core, Resource::Fsize] {
        prlimit(Some(writer), resource, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
    }
    a.write(session, &disk, 4096, bytes(4096, 1)).await.unwrap_err();
    wait_for_end(writer).await;
    fs::remove_dir_all(&old_marks).and_then(|()| fs::write(&old_marks, "")).unwrap();
    assert_eq!(a.fence(session).await, Err(Error::StillWriting { volumes: Some(vec![disk.id]) }));

    let _next = restart(&new, "a").await;
    eventually(async || (files_in(&new, "holders").len() == 1).then_some(())).await;
    mount(&new);
    assert_eq!(fence_patiently(&a, session).await, Ok(()));
}

#[tokio::test]
async fn a_restarted_host_settles_its_earlier_session_and_clears_its_files_away() {
    let folder = folder();
    let session = session_of_dead_host(&folder, "a").await;
    let _restarted = restart(&folder, "a").await;
    host(&folder, "b", grace(60)).fence(session).await.unwrap();
    let is_cleared =
        || ["holders", "revoked", "pulse", "unfinished"].map(|kind| files_in(&folder, kind).len()) == [1; 4];
    eventually(async || is_cleared().then_some(())).await;
    assert_eq!(host(&folder, "b", None).fence(session).await, Ok(()));
}

#[tokio::test]
async fn a_host_goes_on_settling_its_earlier_session_when_its_own_writer_is_killed() {
    let folder = folder();
    let a = host(&folder, "a", None);
    let (disk, session) = (create_disk(&a, 4096).await, a.open_session().await.unwrap());
    a.flush(session, &disk).await.unwrap();
    let earlier = new_writer(&folder, "a").await;
    kill_process(earlier, Signal::STOP).unwrap();
    let _restarted = restart(&folder, "a").await;
    kill_process(new_writer(&folder, "a").await, Signal::KILL).unwrap();
    let while_it_lives = host(&folder, "b", None).fence(session).await;
    // Its own daemon is gone by the time that it dies, so only the restarted one can vouch for it.
    drop(a);
    kill_process(earlier, Signal::KILL).unwrap();
    assert_eq!(while_it_lives, Err(Error::Silent));
    assert_eq!(host(&folder, "b", grace(20)).fence(session).await, Ok(()));
}

#[tokio::test]
async fn a_reboot_is_proof_where_the_end_of_a_process_is_not() {
    let folder = folder();
    let session = session_of_dead_host(&folder, "a").await;
    rewrite_holder(&folder, None, Some("ea51e7"), "unlocked");
    let _restarted = restart(&folder, "a").await;
    // A machine with no identity can't tell a reboot from a namesake.
    if fs::read_to_string("/etc/machine-id").is_ok_and(|id| !id.trim().is_empty()) {
        assert_eq!(host(&folder, "b", grace(60)).fence(session).await, Ok(()));
    } else {
        assert_eq!(host(&folder, "b", None).fence(session).await, Err(Error::Silent));
    }
}

#[tokio::test]
async fn a_clone_of_a_machine_that_takes_its_name_proves_no_reboot() {
    let folder = folder();
    let session = session_of_dead_host(&folder, "a").await;
    rewrite_holder(&folder, None, Some("ea51e7"), "unlocked");
    let config = ArrayConfig::Files { directory: folder.path().into(), fence: None };
    let clone = Array::for_host(&config, CLUSTER, Host { address: "elsewhere:1".into(), ..daemon(folder.path(), "a") });
    clone.open_session().await.unwrap();
    assert_eq!(clone.fence(session).await, Err(Error::Silent));
}

#[tokio::test]
async fn a_host_vouches_neither_for_another_machine_nor_for_a_killed_writer_on_nfs() {
    for (machine, boot, lock) in [(Some("07e4"), Some("b007"), "locked"), (None, None, "unlocked")] {
        let folder = folder();
        let session = session_of_dead_host(&folder, "a").await;
        rewrite_holder(&folder, machine, boot, lock);
        assert_eq!(restart(&folder, "a").await.fence(session).await, Err(Error::Silent));
    }
}

#[tokio::test]
async fn a_host_does_not_vouch_for_its_earlier_writer_while_that_lives() {
    let folder = folder();
    let a = host(&folder, "a", None);
    let (disk, session) = (create_disk(&a, 4096).await, a.open_session().await.unwrap());
    a.flush(session, &disk).await.unwrap();
    let writer = new_writer(&folder, "a").await;
    kill_process(writer, Signal::STOP).unwrap();
    let fenced = restart(&folder, "a").await.fence(session).await;
    kill_process(writer, Signal::CONT).unwrap();
    assert_eq!(fenced, Err(Error::Silent));
}

#[tokio::test]
async fn a_session_whose_files_are_gone_is_given_up() {
    let folder = folder();
    let a = host(&folder, "a", None);
    let lost = a.open_session().await.unwrap();
    fs::remove_dir_all(folder.path().join(".sessions")).unwrap();
    let disk = create_disk(&a, 4096).await;
    eventually(async || (a.flush(lost, &disk).await == Err(Error::Fenced)).then_some(())).await;
    a.fence(lost).await.unwrap();
    let next = a.open_session().await.unwrap();
    a.flush(next, &disk).await.unwrap();
    fence_patiently(&host(&folder, "b", grace(60)), next).await.unwrap();
}

#[tokio::test]
async fn thousands_of_sessions_take_no_space_and_all_stay_fenced() {
    let folder = folder();
    let unfenced = session_of_dead_host(&folder, "c").await;
    let (a, b) = (host(&folder, "a", None), host(&folder, "b", grace(60)));
    let mut sessions = Vec::new();
    for _ in 0..5000 {
        sessions.push(a.open_session().await.unwrap());
        a.fence(sessions[sessions.len() - 1]).await.unwrap();
    }
    let (disk, present) = (create_disk(&a, 4096).await, a.open_session().await.unwrap());
    for session in sessions.into_iter().rev() {
        assert_eq!((a.fence(session).await, fence_patiently(&b, session).await), (Ok(()), Ok(())));
    }
    assert_eq!(a.flush(present, &disk).await, Ok(()), "a later session was ended too");
    assert_eq!(host(&folder, "b", None).fence(unfenced).await, Err(Error::Silent));

    let marks = ["holders", "revoked", "pulse", "fenced"].iter().flat_map(|kind| files_in(&folder, kind));
    let blocks: Vec<_> = marks.filter_map(|path| Some(path.metadata().ok()?.blocks())).collect();
    assert!(blocks.len() <= 12 && blocks.iter().all(|blocks| *blocks <= 1), "{blocks:?}");
}

#[tokio::test]
async fn a_damaged_mark_is_not_taken_for_a_fence() {
    let folder = folder();
    let session = session_of_dead_host(&folder, "a").await;
    fs::write(&files_in(&folder, "fenced")[0], "").unwrap();
    assert!(matches!(host(&folder, "b", None).fence(session).await, Err(Error::Failed(_))));
}
