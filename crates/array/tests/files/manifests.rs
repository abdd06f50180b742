//! The manifests' chain: who may add to it, and what ends it.

use super::{create_disk, folder, host};
use blockpool_array::Array;
use blockpool_array::manifests::{self, Manifest, ManifestName, Newest, Unreadable};
use blockpool_block::{DiskId, DiskRecord, Fingerprint, Image, ImageId, Volume, VolumeId};

const FIRST: ManifestName = ManifestName { volume: VolumeId(1), number: 0 };

fn manifest(volume: &Volume, is_indexed: bool) -> Manifest {
    let index = is_indexed.then_some(Fingerprint::ZERO);
    Manifest::Disk(DiskRecord {
        next_origin: None,
        holds: Vec::new(),
        id: DiskId(volume.id.0),
        name: volume.name.clone(),
        size_bytes: volume.size_bytes,
        origin: Some(Image { id: ImageId(u64::MAX), volume: volume.clone(), index }),
        home: Some(volume.clone()),
    })
}

fn framed(line: &str) -> Vec<u8> {
    format!("{line}\n{}\n", blake3::hash(line.as_bytes())).into()
}

/// Every way of reading must agree.
async fn newest(array: &Array, folder: &tempfile::TempDir) -> Option<Newest> {
    let newest = manifests::newest(array, FIRST.volume).await.unwrap();
    assert_eq!(manifests::all(array).await.unwrap(), newest.as_slice());
    assert_eq!(manifests::all_in(folder.path()).unwrap(), newest.as_slice());
    newest
}

#[test]
fn a_manifest_that_is_listed_and_then_gone_is_passed_over_and_any_other_error_names_its_file() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join(FIRST.to_string());
    std::os::unix::fs::symlink("gone", &path).unwrap();
    assert_eq!(manifests::all_in(folder.path()).unwrap(), []);
    std::fs::create_dir(folder.path().join("gone")).unwrap();
    assert!(manifests::all_in(folder.path()).unwrap_err().to_string().contains(&FIRST.to_string()));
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
    let newer = framed(r#"{"version":3,"manifest":{"snapshot":{}}}"#);
    assert_eq!(Manifest::decode(FIRST.volume, &newer), Err(Unreadable::UnknownFormat(3)));
}

#[test]
fn of_the_first_format_an_image_is_read_and_a_disk_needs_the_upgrade() {
    let image =
        r#"{"version":1,"manifest":{"image":{"id":7,"volume":{"name":"gold","id":1,"size_bytes":512},"index":null}}}"#;
    let expected = Manifest::Image(Image::new(ImageId(7), Volume::new("gold", FIRST.volume, 512)));
    assert_eq!(Manifest::decode(FIRST.volume, &framed(image)), Ok(expected));
    let disk = framed(r#"{"version":1,"manifest":{"disk":{"id":5}}}"#);
    assert_eq!(Manifest::decode(FIRST.volume, &disk), Err(Unreadable::NotUpgraded(serde_json::json!({"id": 5}))));
}
