//! Races on the slow mount, each made to happen every time.

use crate::harness::{Cluster, MIB, wait_until};
use blockpool_array::{Array, ArrayConfig};
use blockpool_block::{Volume, VolumeId};
use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{MountFault, Scope};
use blockpool_lab::cluster::{Backend, Node};
use std::fs;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;
use tokio::runtime::Runtime;

fn on_mount() -> Option<Cluster> {
    Ability::Fuse.is_here_or_skip().then(|| Cluster::with(|spec| spec.backend = Backend::Mount))
}

fn array_at(runtime: &Runtime, directory: PathBuf) -> Array {
    let config = ArrayConfig::Files { directory, fence: None };
    Array::new(&config, runtime.block_on(Array::new(&config, None).read_marker()).unwrap())
}

#[test]
fn a_read_in_flight_when_the_file_server_ends_is_tried_again() {
    let Some(cluster) = on_mount() else { return };
    let (runtime, volume) = (Runtime::new().unwrap(), Volume::new("vm", VolumeId(1), MIB as u64));
    let array = array_at(&runtime, cluster.mount_point(None));
    runtime.block_on(array.create(&volume)).unwrap();
    cluster.break_mount(MountFault::Hang, Scope::volume("vm")).unwrap();
    let read = runtime.spawn(async move { array.read(&volume, 0, 4096).await });
    sleep(Duration::from_secs(1));
    cluster.kill(Node::Array).unwrap();
    sleep(Duration::from_secs(1));
    cluster.restart(Node::Array).unwrap();
    assert_eq!(runtime.block_on(read).unwrap().unwrap(), [0; 4096][..]);
}

#[test]
fn a_volume_that_gets_its_name_while_it_is_deleted_does_not_keep_it() {
    let Some(cluster) = on_mount() else { return };
    let (runtime, server) = (Runtime::new().unwrap(), cluster.volumes_dir());
    let (creator, deleter) = (array_at(&runtime, server.clone()), array_at(&runtime, cluster.mount_point(None)));
    // The name must come between two of the deleter's requests. If this thread is too late for that, it tries again.
    let mut ids = (1..).map(VolumeId);
    wait_until("the name comes in time", || {
        let id = ids.next().unwrap();
        let (name, pin) = (server.join("vm"), server.join(format!(".blockpool/volumes/{id}")));
        runtime.block_on(creator.create(&Volume::new("vm", id, MIB as u64))).unwrap();
        // As it is just before its creator's last step.
        fs::remove_file(&name).unwrap();
        let deleter = deleter.clone();
        let deleting = runtime.spawn(async move { deleter.delete("vm", id).await });
        while !deleting.is_finished() && pin.metadata().is_ok_and(|file| file.len() > 0) {
            std::thread::yield_now();
        }
        let is_in_time = fs::hard_link(&pin, &name).is_ok();
        runtime.block_on(deleting).unwrap().unwrap();
        assert!(!name.exists(), "an empty file is in the way of the name's next disk");
        is_in_time
    });
}
