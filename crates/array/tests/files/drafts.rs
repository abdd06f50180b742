//! Drafts, which become the volumes of released disks.

use super::{bytes, folder, host};
use blockpool_array::{Array, Draft};
use blockpool_block::VolumeId;
use std::fs;

const DRAFT: Draft = Draft { of: VolumeId(1), id: VolumeId(2) };

async fn make_draft(array: &Array) {
    array.create(&DRAFT.volume(4096)).await.unwrap();
    array.store(&DRAFT.volume(4096), 0, bytes(4096, 2)).await.unwrap();
}

async fn end_identities(array: &Array) -> Option<String> {
    array.delete(&DRAFT.to_string(), DRAFT.id).await.unwrap();
    array.release("disk", DRAFT.of).await.unwrap()
}

#[tokio::test]
async fn a_draft_is_put_in_place_only_while_it_exists() {
    let folder = folder();
    let array = host(&folder, "a", None);
    make_draft(&array).await;
    assert_eq!((array.list().await.unwrap(), array.list_drafts().await.unwrap()), (vec![], vec![DRAFT]));
    array.delete(&DRAFT.to_string(), DRAFT.id).await.unwrap();
    assert!(array.put_in_place("disk", DRAFT).await.is_err() && !array.has("disk").await.unwrap());

    make_draft(&array).await;
    for _ in 0..2 {
        array.put_in_place("disk", DRAFT).await.unwrap();
    }
    assert_eq!(end_identities(&array).await, None);
    assert_eq!(fs::read(folder.path().join("disk")).unwrap(), [2; 4096]);
    assert_eq!(array.list_identities().await.unwrap(), []);
}

#[tokio::test]
async fn a_draft_never_replaces_another_file_that_has_taken_the_name() {
    let folder = folder();
    let (array, name) = (host(&folder, "a", None), folder.path().join("disk"));
    make_draft(&array).await;
    fs::write(&name, "stranger").unwrap();
    array.put_in_place("disk", DRAFT).await.unwrap();
    let kept_as = end_identities(&array).await.unwrap();
    assert_eq!(fs::read(name).unwrap(), b"stranger");
    assert_eq!(fs::read(folder.path().join(kept_as)).unwrap(), [2; 4096]);
}
