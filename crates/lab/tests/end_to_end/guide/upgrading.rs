//! docs/upgrading.md.

use super::guest::{Guest, assert_nothing_lost, desktop_image, restart_guests, start_guests};
use super::page::Procedure;
use super::running_vms::{assert_overlay_shows, make_overlay};
use super::site::{ANY, HOSTS, Site};
use serde_json::{Value, json};

/// Both packages are this version's. The scripts in `regressions/upgrading` have real neighbours.
pub fn hosts_are_upgraded_and_go_back_under_their_guests(guide: &Procedure) {
    let site = Site::install();
    let guests = start_guests(&site);
    for host in HOSTS {
        site.give_package(host, "blockpool_NEW.deb");
        site.give_package(host, "blockpool_OLD.deb");
    }
    site.run(guide.next("blockpool_NEW.deb"));
    site.run(guide.next("blockpool_OLD.deb"));
    for host in HOSTS {
        let starts = site.sh(host, "grep -c ' serving ' /site/$HOSTNAME/blockpool.log");
        assert_eq!(starts, "3\n", "the daemon of {host} should have started three times");
    }
    site.run(guide.next("blockpool upgrade status"));
    assert_nothing_lost(&site, "array", guests);
}

/// Only the marker and the cluster's key are those of 0.3.0. `regressions/upgrading` has its real programs.
pub fn a_site_of_0_3_0_is_upgraded_under_its_guests(guide: &Procedure) {
    let site = Site::install();
    let guests = start_guests(&site);
    HOSTS.iter().for_each(|host| site.give_package(host, "blockpool_NEW.deb"));
    site.run(guide.next("apt install"));
    site.run(guide.next("systemctl stop"));
    site.sh(ANY, "printf 4 | dd of=/srv/blockpool/.blockpool/marker bs=1 seek=11 conv=notrunc,fsync");
    let cluster = site.sh(ANY, &format!("{ETCDCTL} get /blockpool/cluster --print-value-only"));
    site.sh(ANY, &format!("{ETCDCTL} put /blockpool/cluster {}", cluster.parse::<Value>().unwrap()["name"]));
    assert!(site.start(ANY, "blockpool disk create refused --size 1M").finish().stderr.contains("too new"));
    site.run(guide.next("blockpool upgrade"));
    site.wait_until_serving(&HOSTS);
    site.run(guide.next("blockpool-etcd"));
    assert_nothing_lost(&site, "array", guests);
}

pub fn a_cluster_of_0_2_0_is_upgraded(guide: &Procedure) {
    let site = Site::install();
    site.run(guide.next("blockpool drain"));
    HOSTS.iter().for_each(|host| site.give_package(host, "blockpool_NEW.deb"));
    site.run(guide.next("apt install"));
    let identity = site.sh(ANY, &format!("{ETCDCTL} get /blockpool/identity --print-value-only"));
    put_array_of_0_2_0(&site);
    let mut keys: serde_json::Map<String, Value> = serde_json::from_str(&site.sh(ANY, "cat drained.json")).unwrap();
    keys["/blockpool/identity"] = identity.trim().replace("format_3", "format_2").into();
    for (key, value) in keys {
        site.sh(ANY, &format!("{ETCDCTL} put {key} '{}'", value.as_str().unwrap()));
    }
    site.run(guide.next("blockpool upgrade"));
    assert_holds_disks_of_0_2_0(&site);
}

pub fn an_array_of_0_2_0_is_upgraded_without_its_etcd(guide: &Procedure) {
    let site = Site::install();
    HOSTS.iter().for_each(|host| _ = site.sh(host, "systemctl stop blockpool"));
    put_array_of_0_2_0(&site);
    site.run(guide.next("--without-etcd"));
    assert_holds_disks_of_0_2_0(&site);
}

/// Also empties etcd.
fn put_array_of_0_2_0(site: &Site) {
    remove_all_but_volumes(site);
    std::fs::copy(crate::upgrading::ARCHIVE, site.home(ANY).join("old.tar.gz")).unwrap();
    site.sh(ANY, "tar -xzf old.tar.gz; cp -r --preserve=links drained/. /srv/blockpool/");
}

fn assert_holds_disks_of_0_2_0(site: &Site) {
    site.wait_until_serving(&HOSTS);
    for disk in ["gold", "linked", "whole", "plain"] {
        site.assert_holds("hv3", disk, &std::fs::read(site.home(ANY).join("read").join(disk)).unwrap());
    }
}

const ETCDCTL: &str = "etcdctl --endpoints https://192.0.2.1:2379 --cacert /etc/blockpool/tls/ca.pem \
    --cert /etc/blockpool/tls/cert.pem --key /etc/blockpool/tls/key.pem";

/// With `BLOCKPOOL_TEST_OLD_PACKAGE` set to a package of 0.1.0, this upgrades a real cluster of that version.
/// Otherwise this version runs step 1, and the cluster is then reduced to what 0.1.0 leaves: plain volumes, and its
/// keys in etcd.
pub fn a_cluster_of_0_1_0_is_upgraded(guide: &Procedure) {
    let site = Site::install();
    let old_package = std::env::var_os("BLOCKPOOL_TEST_OLD_PACKAGE");
    if let Some(package) = &old_package {
        go_back_to(&site, package.as_ref());
    }
    let guests = start_guests(&site);
    let overlay = make_overlay(&site, "overlay", "desktop");
    site.sh(ANY, "blockpool disk write-through vm2 on");
    let disks = guests.map(Guest::stop);
    disks.iter().for_each(|(disk, _)| site.detach(disk));

    site.run(guide.next("blockpool drain"));
    if old_package.is_none() {
        site.sh(ANY, "blockpool disk list --json >disks.json");
        site.sh(ANY, "for disk in vm1 vm2 vm3 overlay; do blockpool disk release $disk; done");
        site.sh(ANY, "blockpool image release desktop");
    }
    HOSTS.iter().for_each(|host| site.give_package(host, "blockpool_NEW.deb"));
    site.run(guide.next("apt install"));
    if old_package.is_none() {
        remove_all_but_volumes(&site);
        site.sh(ANY, &format!(r#"{ETCDCTL} put /blockpool/identity '{{"cluster_id":1,"number":1}}'"#));
        put_old_names_and_records(&site);
    }
    assert!(site.start(ANY, "blockpool disk list").finish().stderr.contains("docs/upgrading.md"));
    site.run(guide.next("get --prefix"));
    site.run(guide.next("del --prefix"));
    site.run(guide.next("blockpool upgrade"));

    let settings = |name| ["image", "write_through"].map(|key| site.disk(name)[key].to_string()).join(" ");
    assert_eq!(["vm1", "vm2", "vm3"].map(settings), ["null false", "null true", "null false"]);
    site.assert_holds("hv3", "desktop", &desktop_image());
    assert_overlay_shows(&site, "nbd+unix:///overlay?socket=/run/blockpool/nbd.sock", &overlay);
    assert_nothing_lost(&site, "array", restart_guests(&site, disks));
}

/// For the image `desktop` and the disks in `disks.json`.
fn put_old_names_and_records(site: &Site) {
    let put = |key: String, value: Value| site.sh(ANY, &format!("{ETCDCTL} put /blockpool/{key} '{value}'"));
    let image = json!({"id": 1, "volume": "desktop", "size_bytes": desktop_image().len()});
    put("names/desktop".into(), json!({"Image": image}));
    let disks: Vec<Value> = serde_json::from_str(&site.sh(ANY, "cat disks.json")).unwrap();
    for (id, disk) in disks.iter().enumerate() {
        let origin = disk["image"].is_string().then(|| json!({"image": image, "bitmap_slot": id}));
        let record = json!({"id": id, "volume": disk["name"], "size_bytes": disk["size_bytes"], "origin": origin,
            "write_through": disk["write_through"], "deleted": false, "epoch": 0, "writer": null, "segments": []});
        put(format!("names/{}", disk["name"].as_str().unwrap()), json!({"Disk": id}));
        put(format!("records/{id}"), json!({"identity": 1, "value": record}));
    }
}

fn remove_all_but_volumes(site: &Site) {
    // A writer process ends a moment after its daemon.
    HOSTS.iter().for_each(|host| _ = site.sh(host, "while grep -qs blockpool /proc/[0-9]*/comm; do sleep 0.1; done"));
    site.sh(ANY, &format!("rm -rf /srv/blockpool/{{.[a-z],_}}*; {ETCDCTL} del --prefix /blockpool/"));
}

/// Makes a new cluster of that package's version.
fn go_back_to(site: &Site, package: &std::path::Path) {
    HOSTS.iter().for_each(|host| _ = site.sh(host, "systemctl stop blockpool"));
    remove_all_but_volumes(site);
    for host in HOSTS {
        std::fs::copy(package, site.home(host).join("old.deb")).unwrap();
        let configure = r#"sed -i "/^.redo.$/d; s/^#name = .*/name = '$HOSTNAME'/" /etc/blockpool/blockpool.toml"#;
        site.sh(host, &format!("apt install ./old.deb; {configure}; systemctl start blockpool"));
    }
    site.wait_until_healthy();
}
