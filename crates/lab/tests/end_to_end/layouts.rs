//! Every way of making a disk, in both layouts, and the sizes that come of it.

use crate::harness::{Cluster, LAYOUTS, MIB, Run, assert_same, random_bytes, tool};
use crate::in_and_out::{plain_volume, volumes};
use blockpool_lab::cluster::Backend;
use std::fs;

#[test]
fn a_disk_is_created_cloned_or_adopted_in_either_layout_and_released_whole() {
    for backend in [Backend::StandIn, Backend::Files] {
        let cluster = Cluster::with(|spec| spec.backend = backend);
        let first = [random_bytes(1, MIB), vec![0; 5 * MIB], random_bytes(2, 512)].concat();
        cluster.import("golden", &first);
        let size = format!(" --size {}", first.len());
        for (verb, rest, default) in
            [("create", &*size, "plain"), ("clone", " --from golden", "layered"), ("adopt", "", "plain")]
        {
            for (option, layout) in [("", default), (" --plain", "plain"), (" --layered", "layered")] {
                let name = format!("{verb}{}", option.trim());
                if verb == "adopt" {
                    plain_volume(&cluster, &name, &first);
                }
                let said = cluster.ok(&format!("disk {verb} {name}{rest}{option}"));
                assert_eq!(cluster.disk(&name)["layout"], layout, "{name}");
                assert_eq!(volumes(&cluster).contains(&name), layout == "plain", "whether {name} has a volume");

                let mut content = if verb == "create" { vec![0; first.len()] } else { first.clone() };
                content[5000..9000].fill(7);
                cluster.write(0, &name, 5000, &content[5000..9000]);
                cluster.assert_holds(1, &name, &content);
                let folder = cluster.folder(&name);
                cluster.ok(&format!("disk release {name}"));
                assert_same(&name, &cluster.volume(&name), &content);
                assert!(!folder.exists());
                if (verb, layout) == ("adopt", "layered") {
                    assert_same("what was adopted", &cluster.volume(said.split_whitespace().last().unwrap()), &first);
                }
            }
        }
        cluster.ok("image delete golden");
    }
}

#[test]
fn a_size_means_what_it_does_to_qemu_img_or_is_refused() {
    let cluster = Cluster::with(|spec| spec.backend = Backend::Files);
    for size in ["40G", "500M", "1.5g", "3k", "1000001"] {
        tool("qemu-img").args(["create", "-f", "raw", &cluster.path(size), size]).succeeds();
        cluster.ok(&format!("disk create {size} --size {size}"));
        assert_eq!(cluster.disk(size)["size_bytes"], fs::metadata(cluster.path(size)).unwrap().len(), "{size}");
    }
    assert!(cluster.fails("disk create vm --size 40").contains("40G"));
    assert!(cluster.fails("disk create vm --size 40GB").contains("1024"));
    assert!(cluster.fails("disk create vm --size 17T").contains("16 TiB"));
}

#[test]
fn a_guest_can_write_the_last_sector_that_qemu_shows_it() {
    let (cluster, odd) = (Cluster::with(|spec| spec.backend = Backend::Files), random_bytes(1, 1_000_001));
    let last = odd.len() / 512 * 512;
    let write_last_sector = |disk: &str, first: &[u8]| {
        cluster.assert_holds(1, disk, &[first, &vec![0; last + 512 - first.len()]].concat());
        let write = format!("write -P 7 {last} 512");
        tool("qemu-io").args(["-f", "raw", "-c", &write, &cluster.attach_on(0, disk).uri]).succeeds();
        cluster.detach_all(disk);
        cluster.ok(&format!("disk release {disk}"));
        assert_same(disk, &cluster.volume(disk), &[&first[..last], &[7; 512]].concat());
    };
    cluster.import("odd", &odd);
    for layout in LAYOUTS {
        cluster.ok(&format!("disk create blank{layout} --size {} {layout}", odd.len()));
        write_last_sector(&format!("blank{layout}"), &vec![0; odd.len()]);
        cluster.ok(&format!("disk clone clone{layout} --from odd {layout}"));
        write_last_sector(&format!("clone{layout}"), &odd);
    }
    fs::write(cluster.volumes_dir().join("file"), &odd).unwrap();
    assert!(cluster.fails("disk adopt file").contains("truncate --size %512"));
    cluster.ok("disk adopt file --layered");
    write_last_sector("file", &odd);
}
