//! What a host makes of the others' answers about its trial file (R19).

use super::{folder, host};
use blockpool_array::{Error, Others, Sighting};
use blockpool_block::VisitId;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};

/// They miss the first trial, and see all later ones through mounts that are new too. etcd is down.
struct MissOnce {
    has_missed: AtomicBool,
    /// The array that loses that trial's file, as it does when it goes back.
    loses_it: Option<PathBuf>,
}

impl Others for MissOnce {
    fn look_for(&self, trial: VisitId) -> Sighting {
        if self.has_missed.swap(true, Ordering::SeqCst) {
            return Sighting::Agreed;
        }
        if let Some(array) = &self.loses_it {
            std::fs::remove_file(array.join(format!(".blockpool/visits/{:016x}", trial.0))).unwrap();
        }
        Sighting::Denied
    }

    fn has_newcomer(&self) -> bool {
        false
    }

    fn may_lack_a_host(&self) -> bool {
        true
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
