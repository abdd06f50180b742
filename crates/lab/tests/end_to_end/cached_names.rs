//! A client of NFS goes on finding a name that another has removed, for as long as the file has some other link (R31).

use crate::harness::{Cluster, Held, MIB, Run, assert_same, program, random_bytes, tool};
use blockpool_array::{Array, ArrayConfig};
use blockpool_block::ClusterId;
use blockpool_lab::abilities::Ability;
use blockpool_lab::cluster::{Backend, Node};
use std::fs;
use std::os::unix::fs::MetadataExt;
use tokio::runtime::Runtime;

fn on_mount() -> Option<Cluster> {
    Ability::Fuse.is_here_or_skip().then(|| Cluster::with(|spec| spec.backend = Backend::Mount))
}

/// Holds the command just before it would empty the file of the first identity that begins with `id`. Meanwhile a
/// second run on another machine does all the work.
fn overtake(cluster: &Cluster, command: &str, id: &str) {
    let (bin, mut has_used_bin) = (format!(".blockpool/bins/{id}"), false);
    let slow = Held::when(cluster, command, move |change| {
        has_used_bin |= change.contains(&bin) && change.contains("/name");
        has_used_bin && change == "flush ."
    });
    let mut config: toml::Table = fs::read_to_string(cluster.config_path()).unwrap().parse().unwrap();
    config["array"]["directory"] = cluster.mount_point(Some(Node::Host(2))).to_str().unwrap().into();
    let elsewhere = cluster.file("elsewhere.toml", config.to_string().as_bytes());
    tool(program("blockpool").to_str().unwrap()).args(["--config", &elsewhere]).args(command.split(' ')).succeeds();
    slow.resume().finish();
}

#[test]
fn a_release_that_was_overtaken_leaves_the_released_disk_whole() {
    let Some(cluster) = on_mount() else { return };
    let mut content = random_bytes(1, MIB);
    cluster.import("golden", &content);
    cluster.ok("disk clone vm --from golden");
    content[..4096].fill(7);
    cluster.write(0, "vm", 0, &content[..4096]);
    cluster.ok("drain");
    overtake(&cluster, "disk release vm", "");
    assert_same("the released disk", &fs::read(cluster.volumes_dir().join("vm")).unwrap(), &content);
}

#[test]
fn a_delete_that_was_overtaken_leaves_a_file_with_another_link_whole() {
    let Some(cluster) = on_mount() else { return };
    let (folder, content) = (cluster.mount_point(None), random_bytes(1, MIB));
    fs::create_dir(folder.join("kept")).unwrap();
    for name in ["hard", "symbolic"] {
        let (kept, link) = (format!("kept/{name}"), folder.join(name));
        fs::write(folder.join(&kept), &content).unwrap();
        match name {
            "hard" => fs::hard_link(folder.join(&kept), link).unwrap(),
            _ => std::os::unix::fs::symlink(&kept, link).unwrap(),
        }
        cluster.ok(&format!("disk adopt {name}"));
        let inode = fs::metadata(cluster.volumes_dir().join(&kept)).unwrap().ino();
        let pins = fs::read_dir(cluster.volumes_dir().join(".blockpool/volumes")).unwrap();
        let pin = pins.flatten().find(|pin| pin.metadata().unwrap().ino() == inode).unwrap();
        overtake(&cluster, &format!("disk delete {name}"), pin.file_name().to_str().unwrap());
        assert_same(&kept, &fs::read(cluster.volumes_dir().join(&kept)).unwrap(), &content);
    }
}

#[test]
fn a_marker_that_came_from_a_recovery_is_not_read_once_the_next_has_replaced_it() {
    let Some(cluster) = on_mount() else { return };
    let server = cluster.volumes_dir();
    // A recovery leaves its marker with a second link.
    fs::hard_link(server.join(".blockpool/marker"), server.join(".blockpool/marker.after-0")).unwrap();
    cluster.ok("disk create before --size 1MiB");

    let array = Array::new(&ArrayConfig::Files { directory: server.clone(), fence: None }, None);
    let replace = async { array.write_marker(ClusterId(7), array.read_marker().await?).await };
    Runtime::new().unwrap().block_on(replace).unwrap();
    let complaint = cluster.fails("disk create after --size 1MiB");
    assert!(complaint.contains("another cluster") && !server.join("after").exists(), "{complaint}");
}
