//! The manifests' chain: who may add to it, and what ends it.

use super::{create_disk, folder, host};
use blockpool_array::manifests::{self, DiskManifest, Manifest, ManifestName, Newest, Origin, Unreadable};
use blockpool_array::{Array, RedoLogName};
use blockpool_block::{DiskId, ImageId, Volume, VolumeId};

const FIRST: ManifestName = ManifestName { volume: VolumeId(1), number: 0 };

fn manifest(volume: &Volume, write_through: bool) -> Manifest {
    let redo_log = RedoLogName { disk: volume.name.to_string(), volume: volume.id, id: VolumeId(u64::MAX) };
    Manifest::Disk(DiskManifest {
        id: DiskId(u64::MAX),
        volume: volume.clone(),
        redo_log: Volume::new(redo_log.to_string(), redo_log.id, u64::MAX),
        origin: Some(Origin { image: ImageId(u64::MAX), volume: volume.clone(), linked: true }),
        origin_index: Some(blockpool_block::Fingerprint::ZERO),
        write_through,
        has_unfinished_switch: write_through,
        durable_flush: false,
    })
}

/// Every way of reading must agree.
async fn newest(array: &Array, folder: &tempfile::TempDir) -> Option<Newest> {
    let newest = manifests::newest(array, FIRST.volume).await.unwrap();
    assert_eq!(manifests::all(array).await.unwrap(), newest.as_slice());
    assert_eq!(manifests::all_in(folder.path()).unwrap(), newest.as_slice());
    newest
}

#[tokio::test]
async fn of_two_changes_to_one_manifest_only_the_first_is_written() {
    let folder = folder();
    let array = host(&folder, "a", None);
    let disk = create_disk(&array, 4096).await;
    manifests::prepare_first(&array, disk.id).await.unwrap();
    let (on, off) = (manifest(&disk, true), manifest(&disk, false));
    assert_eq!(manifests::write(&array, FIRST, &off).await, Ok(true));
    assert_eq!(manifests::write(&array, FIRST.next(), &on).await, Ok(true));
    assert_eq!(manifests::write(&array, FIRST.next(), &off).await, Ok(false));
    assert_eq!(newest(&array, &folder).await, Some(Newest { name: FIRST.next(), content: Ok(on) }));
    assert_eq!(array.list().await.unwrap(), ["disk"]);
}

#[tokio::test]
async fn no_late_write_undoes_a_retirement() {
    let folder = folder();
    let array = host(&folder, "a", None);
    let disk = create_disk(&array, 4096).await;
    manifests::prepare_first(&array, disk.id).await.unwrap();
    let manifest = manifest(&disk, false);
    for name in [FIRST, FIRST.next()] {
        manifests::write(&array, name, &manifest).await.unwrap();
    }
    manifests::retire(&array, disk.id).await.unwrap();
    assert!(!folder.path().join(FIRST.next().to_string()).exists());
    assert!(manifests::write(&array, FIRST, &manifest).await.is_err());
    manifests::write(&array, FIRST.next(), &manifest).await.unwrap();
    assert_eq!(newest(&array, &folder).await, None);
}

#[tokio::test]
async fn an_older_manifest_never_stands_in_for_a_damaged_one() {
    let folder = folder();
    let array = host(&folder, "a", None);
    let disk = create_disk(&array, 4096).await;
    manifests::prepare_first(&array, disk.id).await.unwrap();
    manifests::write(&array, FIRST, &manifest(&disk, false)).await.unwrap();
    std::fs::write(folder.path().join(FIRST.next().to_string()), "").unwrap();
    assert!(matches!(newest(&array, &folder).await.unwrap().content, Err(Unreadable::Damaged(_))));
}

#[test]
fn any_flipped_bit_is_damage_and_a_newer_format_is_not() {
    let manifest = manifest(&Volume::new("x".repeat(200), FIRST.volume, u64::MAX), true);
    let bytes = manifest.encode();
    assert!(bytes.len() <= manifests::MAX_MANIFEST_BYTES);
    assert_eq!(Manifest::decode(FIRST.volume, &bytes), Ok(manifest));
    assert!(Manifest::decode(VolumeId(2), &bytes).is_err());
    for bit in 0..bytes.len() * 8 {
        let mut flipped = bytes.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert!(matches!(Manifest::decode(FIRST.volume, &flipped), Err(Unreadable::Damaged(_))), "bit {bit}");
    }
    let line = r#"{"version":2,"manifest":{"snapshot":{}}}"#;
    let newer = format!("{line}\n{}\n", blake3::hash(line.as_bytes()));
    assert_eq!(Manifest::decode(FIRST.volume, newer.as_bytes()), Err(Unreadable::UnknownFormat(2)));
}
