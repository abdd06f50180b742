//! The sets' copies on the array, from which a recovery takes them (R27).

use anyhow::Result;
use blockpool_array::Array;
use blockpool_array::desktop_sets::{self, SetCopy};
use blockpool_block::ImageId;
use blockpool_cluster::etcd::{DesktopSet, Desktops};

const DELETED: &str = "deleted";
const PERSISTENT: &str = "persistent";
const RESETTING: &str = "resetting";
const NO_IMAGE: &str = "none";

pub(crate) async fn keep(array: &Array, set: &DesktopSet) -> Result<()> {
    Ok(desktop_sets::keep(array, &encode(set)).await?)
}

/// Also gives a warning for each set whose copy this version can't read.
pub(crate) async fn read_all(array: &Array) -> Result<(Vec<DesktopSet>, Vec<String>)> {
    let (mut sets, mut warnings) = (Vec::new(), Vec::new());
    for copy in desktop_sets::newest(array).await? {
        let set = decode(&copy).unwrap_or_else(|| {
            warnings.push(format!("the set {} can't be read, so its desktops are in no set", copy.name));
            DesktopSet { name: copy.name.clone(), version: copy.version, desktops: None }
        });
        sets.push(set);
    }
    Ok((sets, warnings))
}

fn encode(DesktopSet { name, version, desktops }: &DesktopSet) -> SetCopy {
    let state = desktops.map_or(DELETED.into(), |Desktops { count, is_persistent, image, previous }| {
        let kind = if is_persistent { PERSISTENT } else { RESETTING };
        let previous = previous.map_or(NO_IMAGE.into(), |image| format!("{:016x}", image.0));
        format!("{count}-{kind}-{:016x}-{previous}", image.0)
    });
    SetCopy { name: name.clone(), version: *version, state }
}

fn decode(SetCopy { name, version, state }: &SetCopy) -> Option<DesktopSet> {
    let id = |text| u64::from_str_radix(text, 16).ok().map(ImageId);
    let desktops = match Vec::from_iter(state.split('-'))[..] {
        [DELETED] => None,
        [count, kind @ (PERSISTENT | RESETTING), image, previous] => Some(Desktops {
            count: count.parse().ok()?,
            is_persistent: kind == PERSISTENT,
            image: id(image)?,
            previous: if previous == NO_IMAGE { None } else { Some(id(previous)?) },
        }),
        _ => return None,
    };
    Some(DesktopSet { name: name.clone(), version: *version, desktops })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_gives_its_set_back_and_an_unknown_one_gives_none() {
        let first = Desktops { count: 0, is_persistent: false, image: ImageId(0), previous: None };
        let later = Desktops { count: 4000, is_persistent: true, image: ImageId(7), previous: Some(ImageId(u64::MAX)) };
        for desktops in [None, Some(first), Some(later)] {
            let set = DesktopSet { name: "a.b-0001".into(), version: 3, desktops };
            assert_eq!(decode(&encode(&set)), Some(set));
        }
        for state in ["", "1-shared-7-none", "1-persistent-7", "x-persistent-7-none", "1-persistent-7-none-more"] {
            assert_eq!(decode(&SetCopy { name: "a".into(), version: 1, state: state.into() }), None, "{state}");
        }
    }
}
