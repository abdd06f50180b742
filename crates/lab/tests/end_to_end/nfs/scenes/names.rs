//! A name comes to mean another volume, while hosts still have the old one's name, size or file at hand.

use crate::harness::{MIB, random_bytes};
use crate::nfs::site::{HOSTS, Site};
use std::fs;

/// Has every host write a part of the disk to the array, so that each has opened its file. Gives what it then holds.
fn write_through_every_host(site: &Site, disk: &str, size: usize, seed: u64) -> Vec<u8> {
    let content = random_bytes(seed, size);
    for host in 0..HOSTS {
        let part = size / HOSTS * host..size / HOSTS * (host + 1);
        site.write(host, disk, part.start, &content[part]);
        site.ok(&format!("drain {disk}"));
    }
    site.assert_exports(disk, &content);
    content
}

#[test]
#[ignore = "played inside the NFS machine"]
fn a_disk_is_deleted_and_created_again() {
    let site = Site::start();
    let used_before = site.used_bytes();
    // A client that removes a file which it has open behaves differently from one that doesn't have it open.
    for (seed, client) in ["host-0", "operator", "host-2"].into_iter().enumerate() {
        site.operate_on(client);
        site.ok("disk create vm --size 3MiB --reuse-name");
        site.assert_serves(2, "vm", &vec![0; 3 * MIB]);
        write_through_every_host(&site, "vm", 3 * MIB, seed as u64);
        site.write(1, "vm", 0, &random_bytes(9, MIB));
        site.ok("disk delete vm");
        assert!(!site.on_server("vm").exists());
        site.assert_space_is_back(used_before);
    }
    site.finish();
}

#[test]
#[ignore = "played inside the NFS machine"]
fn a_new_disk_shows_nothing_of_the_one_that_had_its_name_a_moment_ago() {
    let site = Site::start();
    site.operate_on("host-0");
    site.ok("disk create vm --size 3MiB");
    write_through_every_host(&site, "vm", 3 * MIB, 1);
    site.ok("disk delete vm");
    site.ok("disk create vm --size 3MiB --reuse-name");

    site.assert_serves(2, "vm", &vec![0; 3 * MIB]);
    let content = write_through_every_host(&site, "vm", 3 * MIB, 2);
    site.assert_holds(1, "vm", &content);
    site.finish();
}

#[test]
#[ignore = "played inside the NFS machine"]
fn a_disk_is_released_grown_and_adopted() {
    let site = Site::start();
    site.ok("disk create vm --size 3MiB");
    write_through_every_host(&site, "vm", 3 * MIB, 1);

    // The same file, with another size and content. It is changed on the server, so no client hears of it.
    site.ok("disk release vm");
    let grown = random_bytes(2, 6 * MIB);
    fs::write(site.on_server("vm"), &grown).unwrap();
    site.ok("disk adopt vm");
    site.assert_serves(2, "vm", &grown);
    write_through_every_host(&site, "vm", 6 * MIB, 3);

    // Another file of the same size, as when a backup is restored.
    site.ok("disk release vm");
    let restored = random_bytes(4, 6 * MIB);
    fs::write(site.on_server("restored"), &restored).unwrap();
    fs::rename(site.on_server("restored"), site.on_server("vm")).unwrap();
    assert!(site.fails("disk adopt vm").contains("--reuse-name"));
    site.ok("disk adopt vm --reuse-name");
    site.assert_serves(2, "vm", &restored);
    let content = write_through_every_host(&site, "vm", 6 * MIB, 5);
    site.assert_holds(0, "vm", &content);
    site.finish();
}

#[test]
#[ignore = "played inside the NFS machine"]
fn an_image_is_replaced() {
    let site = Site::start();
    site.operate_on("host-0");
    let used_before = site.used_bytes();
    for (seed, size) in [4 * MIB, 4 * MIB, 6 * MIB].into_iter().enumerate() {
        let golden = random_bytes(seed as u64, size);
        site.import_anew("golden", &golden);
        site.assert_exports("golden", &golden);
        (0..HOSTS).for_each(|host| site.assert_serves(host, "golden", &golden));
        site.ok("disk clone vm --from golden --reuse-name");
        site.assert_holds(1, "vm", &golden);
        site.ok("disk delete vm");
        site.ok("image delete golden");
        site.assert_space_is_back(used_before);
    }
    site.finish();
}
