//! etcd's names can go back unnoticed, so no command destroys anything on their word alone.

use crate::harness::{Cluster, LAYOUTS, MIB, Run, random_bytes};
use blockpool_cluster::etcd::Named;
use blockpool_lab::cluster::Backend;
use serde_json::json;

fn on_files() -> Cluster {
    Cluster::with(|spec| spec.backend = Backend::Files)
}

/// As it was while the command that made the name was at work.
async fn set_back_to_claim(cluster: &Cluster, name: &str, command: &str) {
    let named = cluster.connect_etcd().await.name(name).await.unwrap().unwrap().named;
    let claim =
        json!({"token": 1, "command": command, "volume": named.identity(), "fate": "Deleted", "stage": "Making"});
    let claimed = serde_json::to_string(&Named::Claimed(serde_json::from_value(claim).unwrap())).unwrap();
    cluster.etcdctl().args(["put", &format!("/blockpool/names/{name}"), &claimed]).succeeds();
}

#[tokio::test]
async fn repeating_a_command_whose_claim_has_come_back_destroys_nothing() {
    let (cluster, content) = (on_files(), random_bytes(1, MIB));
    let import = format!("image import NAME {}", cluster.file("raw", &content));
    for (name, command) in [("vm", "disk create NAME --size 1048576"), ("golden", &import)] {
        cluster.ok(&command.replace("NAME", name));
        match name {
            "vm" => cluster.write(0, "vm", 0, &content),
            _ => _ = cluster.ok("disk clone clone --from golden"),
        }
        set_back_to_claim(&cluster, name, command).await;
        assert!(cluster.fails(&command.replace("NAME", name)).contains("already exists"));
    }
    ["vm", "clone"].iter().for_each(|disk| cluster.assert_holds(1, disk, &content));

    let _guest = cluster.start_guest(0, "vm");
    set_back_to_claim(&cluster, "vm", "disk create NAME --size 1048576").await;
    assert!(cluster.fails("disk delete vm").contains("is attached"));
    set_back_to_claim(&cluster, "golden", &import).await;
    assert!(cluster.fails("image delete golden").contains("1 clones"));
}

#[test]
fn an_image_or_a_volume_is_not_taken_from_a_disk_that_etcd_has_forgotten() {
    for layout in LAYOUTS {
        let (cluster, content) = (on_files(), random_bytes(1, MIB));
        cluster.import("golden", &content);
        cluster.ok(&format!("disk clone vm --from golden {layout}"));
        let mut guest = cluster.start_guest(0, "vm");
        for key in ["/blockpool/names/vm", "/blockpool/clones/"] {
            cluster.etcdctl().args(["del", "--prefix", key]).succeeds();
        }
        for command in ["image delete golden --ignore-overlays", "image release golden"] {
            assert!(cluster.fails(command).contains("clone of golden that this cluster doesn't know"), "{command}");
        }
        for command in ["disk create vm --size 1M --layered", "disk clone vm --from golden --reuse-name"] {
            assert!(cluster.fails(command).contains("choose another name"), "{command}");
        }
        if layout == "--plain" {
            assert!(cluster.fails("disk adopt vm").contains("--volume-only"));
            assert!(cluster.fails("disk adopt vm --volume-only").contains("in use on host-0"));
        }
        assert!(guest.read(0, MIB) == content);
    }
}

#[test]
fn a_name_that_has_come_back_leads_to_no_volume_that_was_released_or_deleted() {
    let cluster = on_files();
    cluster.import("golden", &[1; 4096]);
    cluster.ok("disk create vm --size 4KiB");
    cluster.write(0, "vm", 0, &[7; 4096]);
    for (name, command) in [("vm", "disk release vm"), ("golden", "image delete golden --ignore-overlays")] {
        let key = format!("/blockpool/names/{name}");
        let before = cluster.etcdctl().args(["get", &key, "--print-value-only"]).succeeds();
        cluster.ok(command);
        cluster.etcdctl().args(["put", &key, before.trim()]).succeeds();
    }
    assert!(cluster.fails("disk clone other --from golden").contains("removed"));
    cluster.etcdctl().args(["del", "--prefix", "/blockpool/witnesses/"]).succeeds();
    cluster.ok("disk delete vm");
    assert_eq!(cluster.volume("vm"), [7; 4096]);
}
