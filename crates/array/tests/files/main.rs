//! The back end for files. Several `Array`s on one folder stand for several hosts.

mod drafts;
mod identity;
mod manifests;
mod sessions;
mod trials;

use blockpool_array::{Array, ArrayConfig, Error, FenceConfig, Host, Operation, Outcome};
use blockpool_block::{ClusterId, Volume, VolumeId};
use bytes::Bytes;
use std::path::Path;
use tempfile::TempDir;

const CLUSTER: ClusterId = ClusterId(1);

/// A marked array. Not in /tmp, which may have no direct I/O.
fn folder() -> TempDir {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let array = Array::new(&ArrayConfig::Files { directory: folder.path().into(), fence: None }, None);
    let runtime = || tokio::runtime::Builder::new_current_thread().build().unwrap();
    std::thread::spawn(move || runtime().block_on(array.write_marker(CLUSTER, None))).join().unwrap().unwrap();
    folder
}

async fn create_disk(array: &Array, size_bytes: u64) -> Volume {
    let volume = Volume::new("disk", VolumeId(1), size_bytes);
    array.create(&volume).await.unwrap();
    volume
}

fn host(folder: &TempDir, name: &str, fence: Option<FenceConfig>) -> Array {
    Array::for_host(
        &ArrayConfig::Files { directory: folder.path().into(), fence },
        CLUSTER,
        daemon(folder.path(), name),
    )
}

/// Its writers leave their process ids in `folder`, if that exists.
fn daemon(folder: &Path, name: &str) -> Host {
    let pid_file = folder.join(format!(".writer-{name}")).display().to_string();
    let writer_arguments = ["--ignored", "--exact", "writer_process", &pid_file].map(String::from).into();
    Host {
        name: name.into(),
        address: format!("{name}:1"),
        memory_bytes: 16 << 20,
        run_directory: folder.into(),
        writer_arguments,
    }
}

/// The last argument names a file for the process's id.
#[test]
#[ignore = "not a test: the hosts of the tests start this program again as their writer"]
fn writer_process() {
    if let Some(pid_file) = std::env::args().next_back().filter(|argument| argument.contains("/.writer-")) {
        _ = std::fs::write(pid_file, format!("{}\n", std::process::id()));
        _ = blockpool_array::serve_writes();
    }
}

fn bytes(length: usize, byte: u8) -> Bytes {
    vec![byte; length].into()
}

#[tokio::test]
async fn reads_that_the_host_has_not_taken_hold_up_only_their_own_volume() {
    let folder = folder();
    let array = host(&folder, "a", None);
    let (disk, other) = (create_disk(&array, 1 << 20).await, Volume::new("other", VolumeId(2), 1 << 20));
    array.create(&other).await.unwrap();
    let read = |volume: &Volume| array.run(Operation::Read { volume: volume.clone(), bytes: 0..1 << 20 });
    let untaken = read(&disk).await;
    let mut next = std::pin::pin!(read(&disk));
    for _ in 0..20 {
        tokio::select! {
            biased;
            _ = &mut next => panic!("a host of 16 MiB holds 2 MiB of one volume's reads"),
            outcome = read(&other) => assert!(matches!(outcome, Outcome::Bytes(_))),
        }
    }
    drop(untaken);
    assert!(matches!(next.await, Outcome::Bytes(_)));
}

#[tokio::test]
async fn what_a_file_has_beyond_its_volumes_end_reads_as_zeros() {
    let folder = folder();
    let array = host(&folder, "a", None);
    let disk = create_disk(&array, 4096 + 512).await;
    std::fs::write(folder.path().join("disk"), bytes(4 * 4096, 9)).unwrap();
    assert!(array.read(&disk, 4096, 4096).await.unwrap() == [bytes(512, 9), bytes(3584, 0)].concat());
}

#[tokio::test]
async fn volumes_are_plain_files_of_any_size() {
    let folder = folder();
    let array = host(&folder, "a", None);
    let session = array.open_session().await.unwrap();
    let disk = create_disk(&array, 3 * 4096 + 100).await;
    array.write(session, &disk, 0, bytes(4 * 4096, 1)).await.unwrap();
    let copy = Volume::new("copy", VolumeId(2), disk.size_bytes);
    array.create_unnamed(&copy, Some(&disk)).await.unwrap();
    array.give_name(&copy).await.unwrap();
    array.discard(session, &disk, 2 * 4096..4 * 4096).await.unwrap();
    array.flush(session, &disk).await.unwrap();
    assert!(std::fs::read(folder.path().join("disk")).unwrap() == [bytes(8192, 1), bytes(4196, 0)].concat());
    assert!(array.read(&copy, 8192, 8192).await.unwrap() == [bytes(4196, 1), bytes(3996, 0)].concat());
    assert_eq!(array.read(&disk, 8190, 3).await.unwrap(), [1, 1, 0][..]);
    assert!(array.write(session, &disk, 4 * 4096, bytes(4096, 1)).await.is_err());

    assert_eq!(array.create(&Volume::new("disk", VolumeId(3), 1)).await, Err(Error::Exists("disk".into())));
    assert_eq!(array.has("../disk").await, Err(Error::BadName("../disk".into())));
    assert_eq!(array.list().await.unwrap(), ["copy", "disk"]);
}
