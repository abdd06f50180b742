//! Clones that copy nothing, and drafts that take a volume's place.

use super::{bytes, create_disk, folder, host};
use blockpool_array::{Array, Draft, label};
use blockpool_block::{Image, ImageId, Volume, VolumeId};
use std::fs;

const DRAFT: Draft = Draft { of: VolumeId(1), id: VolumeId(2) };

async fn make_draft(array: &Array, disk: &Volume) -> Volume {
    let draft = DRAFT.volume(disk.size_bytes);
    array.create_unnamed(&draft, Some(disk)).await.unwrap();
    array.give_name(&draft).await.unwrap();
    array.store(&draft, 0, bytes(4096, 2)).await.unwrap();
    draft
}

#[tokio::test]
async fn a_clone_is_either_whole_or_empty_and_labelled() {
    let folder = folder();
    let array = host(&folder, "a", None);
    let image = Image::new(ImageId(7), create_disk(&array, 4096 + 100).await);
    array.store(&image.volume, 0, bytes(8192, 1)).await.unwrap();
    let clone = Volume::new("clone", VolumeId(2), image.volume.size_bytes);
    let is_linked = array.create_clone(&clone, &image).await.unwrap();
    array.give_name(&clone).await.unwrap();
    assert!(array.read(&clone, 0, 8192).await.unwrap() == [bytes(4196, u8::from(!is_linked)), bytes(3996, 0)].concat());

    // A write of the last block must not reach the label.
    array.store(&clone, 4096, bytes(4096, 3)).await.unwrap();
    let file = fs::read(folder.path().join("clone")).unwrap();
    let origin = label::offset_in(file.len() as u64).and_then(|offset| label::decode(&file[offset as usize..]));
    assert_eq!(origin.map(|origin| origin.image), is_linked.then_some(image.id));
}

#[tokio::test]
async fn a_draft_replaces_its_volume_only_while_it_exists() {
    let folder = folder();
    let array = host(&folder, "a", None);
    let disk = create_disk(&array, 4096).await;
    let draft = make_draft(&array, &disk).await;
    assert_eq!((array.list().await.unwrap(), array.list_drafts().await.unwrap()), (vec!["disk".into()], vec![DRAFT]));
    array.finish_replacing("disk", DRAFT).await.unwrap();
    array.delete(&draft.name, draft.id).await.unwrap();
    array.replace_with("disk", DRAFT).await.unwrap();
    assert_eq!(array.read(&disk, 0, 4096).await.unwrap(), bytes(4096, 0));

    make_draft(&array, &disk).await;
    for _ in 0..2 {
        array.replace_with("disk", DRAFT).await.unwrap();
    }
    array.delete(&draft.name, draft.id).await.unwrap();
    array.sync(&disk).await.unwrap();
    assert_eq!(array.read(&disk, 0, 4096).await.unwrap(), bytes(4096, 2));
}

#[tokio::test]
async fn a_draft_never_replaces_another_file_that_has_taken_the_name() {
    let folder = folder();
    let array = host(&folder, "a", None);
    let (draft, name) = (make_draft(&array, &create_disk(&array, 4096).await).await, folder.path().join("disk"));
    fs::remove_file(&name).and_then(|()| fs::write(&name, "stranger")).unwrap();
    array.replace_with("disk", DRAFT).await.unwrap();
    array.delete(&draft.name, draft.id).await.unwrap();
    let kept_as = array.release("disk", DRAFT.of).await.unwrap().unwrap();
    assert_eq!(fs::read(name).unwrap(), b"stranger");
    assert_eq!(fs::read(folder.path().join(kept_as)).unwrap(), [2; 4096]);
}
