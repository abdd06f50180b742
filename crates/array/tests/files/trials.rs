//! What a host makes of the others' answers about its trial file (R19).

use super::{folder, host};
use blockpool_array::{Error, Others, Quorum, Sighting};
use blockpool_block::{DiskId, Folder, FolderOp, VisitId};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

/// They miss the first trial, and see all later ones through mounts that are new too. etcd is down.
struct MissOnce {
    has_missed: AtomicBool,
    /// The array that loses that trial's file, as it does when it goes back.
    loses_it: Option<PathBuf>,
}

impl Others for MissOnce {
    fn look_for(&self, trial: VisitId, quorum: Quorum) -> Sighting {
        if self.has_missed.swap(true, Ordering::SeqCst) {
            return if quorum == Quorum::EveryHost { Sighting::Silence } else { Sighting::Agreed };
        }
        if let Some(array) = &self.loses_it {
            std::fs::remove_file(array.join(format!(".blockpool/visits/{:016x}", trial.0))).unwrap();
        }
        Sighting::Denied
    }

    fn has_newcomer(&self) -> bool {
        false
    }

    fn visits(&self) -> Vec<VisitId> {
        Vec::new()
    }
}

async fn two_looks(is_trial_lost: bool) -> [Result<(), Error>; 2] {
    let folder = folder();
    host(&folder, "a", None).leave_visit().await.unwrap();
    let (array, loses_it) = (host(&folder, "b", None), is_trial_lost.then(|| folder.path().into()));
    array.compare_new_mounts(MissOnce { has_missed: AtomicBool::new(false), loses_it });
    [array.probe().await, array.probe().await]
}

#[tokio::test]
async fn a_folder_whose_trial_the_others_miss_stays_a_copy_while_a_host_may_be_absent() {
    for look in two_looks(false).await {
        assert!(matches!(&look, Err(Error::NoMarker(why)) if why.contains("is a copy of the array")), "{look:?}");
    }
}

#[tokio::test]
async fn an_array_that_has_lost_the_trial_is_not_taken_for_a_copy() {
    assert_eq!(two_looks(true).await, [Ok(()), Ok(())]);
}

/// None of them answers, but one has left this visit on the array.
struct Silent(VisitId);

impl Others for Silent {
    fn look_for(&self, _: VisitId, _: Quorum) -> Sighting {
        Sighting::Silence
    }

    fn has_newcomer(&self) -> bool {
        true
    }

    fn visits(&self) -> Vec<VisitId> {
        vec![self.0]
    }
}

#[tokio::test]
async fn a_replica_answers_nothing_even_once_it_has_a_later_visit() {
    let (original, replica, links) = (folder(), folder(), tempfile::tempdir().unwrap());
    let lead_to = |target: &tempfile::TempDir| {
        _ = std::fs::remove_file(links.path().join("array"));
        std::os::unix::fs::symlink(target.path(), links.path().join("array")).unwrap();
    };
    lead_to(&original);
    let config = blockpool_array::ArrayConfig::Files { directory: links.path().join("array"), fence: None };
    let array = blockpool_array::Array::for_host(&config, super::CLUSTER, super::daemon(links.path(), "a"));
    array.compare_new_mounts(Silent(VisitId(7)));
    array.leave_visit().await.unwrap();
    let is_answered = async || {
        let find = array.folder(FolderOp::Find { folder: Folder::Disk(DiskId(1)) });
        tokio::time::timeout(Duration::from_secs(2), find).await.is_ok()
    };

    let visits = replica.path().join(".blockpool/visits");
    std::fs::create_dir_all(&visits).unwrap();
    lead_to(&replica);
    assert!(array.probe().await.is_err_and(|why| why.to_string().contains("may now lead to another folder")));
    std::fs::write(visits.join(format!("{:016x}", 7)), "").unwrap();
    assert!(!is_answered().await, "the replica has said that the disk is missing");
}
