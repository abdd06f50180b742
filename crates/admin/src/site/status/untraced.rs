//! The images whose first desktops would wait for the array at every read.

use super::{Problem, Severity};
use crate::Operator;
use blockpool_block::Image;
use blockpool_cluster::etcd::{Name, Named};
use futures::future::join_all;
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::timeout;

/// `status` must work while this machine's mount hangs.
const LOOK_WITHIN: Duration = Duration::from_secs(1);

impl Operator {
    /// It wakes nobody, since it costs only speed, and an image that holds data is never booted.
    pub(super) async fn untraced_images(&self, names: &[Name]) -> Option<Problem> {
        let (mut images, mut cloned) = (Vec::new(), BTreeSet::new());
        for name in names {
            match &name.named {
                Named::Image(image) => images.push(image),
                Named::Disk(disk) if disk.home.is_none() => {
                    cloned.extend(disk.next_origin.as_ref().or(disk.origin.as_ref()).map(|image| image.id));
                }
                _ => {}
            }
        }
        let if_untraced = async |image: &Image| {
            matches!(timeout(LOOK_WITHIN, self.has_boot(image)).await, Ok(Ok(false))).then(|| image.volume.to_string())
        };
        let looks = Vec::from_iter(images.into_iter().filter(|image| cloned.contains(&image.id)).map(if_untraced));
        let subjects = Vec::from_iter(join_all(looks).await.into_iter().flatten());
        (!subjects.is_empty()).then(|| Problem {
            severity: Severity::Ok,
            subjects,
            what: "the image has clones and no boot trace, so the first of them will boot slowly".into(),
            next_step: "before they start, run `blockpool image rehearse IMAGE` on a host".into(),
        })
    }
}
