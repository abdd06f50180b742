//! Bringing volumes into blockpool, and taking them and hosts out again.

use crate::harness::{Cluster, MIB, Run, Workload, assert_same, random_bytes, tool, wait_until};
use blockpool_array::Array;
use blockpool_block::{Volume, VolumeId};
use blockpool_lab::cluster::{ArraySpec, Node};
use serde_json::{Value, json};

pub fn on_array<T>(cluster: &Cluster, work: impl AsyncFnOnce(Array) -> Result<T, blockpool_array::Error>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let cluster_id = runtime.block_on(async { cluster.connect_etcd().await.cluster().await.unwrap() });
    runtime.block_on(work(Array::new(&cluster.config().array, cluster_id))).unwrap()
}

/// One that blockpool knows nothing of.
pub fn plain_volume(cluster: &Cluster, name: &str, content: &[u8]) {
    on_array(cluster, async |array| {
        let volume = Volume::new(name, VolumeId(rand::random()), content.len() as u64);
        array.create(&volume).await?;
        array.store(&volume, 0, content.to_vec().into()).await?;
        array.release(name, volume.id).await.map(drop)
    });
}

pub fn volumes(cluster: &Cluster) -> Vec<String> {
    on_array(cluster, async |array| array.list().await)
}

pub fn array_bytes(cluster: &Cluster, op: &str) -> usize {
    cluster.array_metrics().get("array_bytes_total", &format!("op=\"{op}\"")) as usize
}

#[test]
fn a_volume_is_adopted_without_a_copy_and_released_with_all_its_writes() {
    let cluster = Cluster::start();
    let mut content = random_bytes(1, 4 * MIB);
    plain_volume(&cluster, "old", &content);
    plain_volume(&cluster, "golden", &content);
    assert!(cluster.fails("disk create old --size 1MiB").contains("adopt"));
    assert!(cluster.fails("disk adopt absent").contains("absent"));
    let written = array_bytes(&cluster, "write");
    cluster.ok("disk adopt old");
    cluster.ok("image adopt golden --no-index");
    // Each volume's first block is read, to see that it is raw, and so are its last and the place of a label. The disk's
    // folder gets its first checkpoint, and the image's name is remembered.
    let cost = [array_bytes(&cluster, "read"), array_bytes(&cluster, "write") - written];
    assert!(cost.iter().all(|bytes| *bytes < 10 * 4096), "{cost:?}");
    assert_same("the image", &cluster.content(&cluster.uri(1, "golden")), &content);

    let mut client = cluster.start_guest(0, "old");
    content[5000..9000].fill(7);
    client.write(5000, &content[5000..9000]);
    assert!(cluster.fails("disk release old").contains("disk detach old"));
    cluster.stop_guest(client, "old");
    cluster.ok("disk release old");
    cluster.ok("image release golden");
    assert!(!cluster.is_exported(0, "old") && !cluster.is_exported(1, "golden"));
    assert_eq!(volumes(&cluster), ["golden", "old"]);
    assert_same("the released volume", &cluster.content(&cluster.array_uri("old")), &content);

    // What is written past blockpool meanwhile must not be hidden by anything that it remembers.
    let content = random_bytes(2, 4 * MIB);
    tool("nbdcopy").args([cluster.file("other", &content), cluster.array_uri("old")]).succeeds();
    cluster.ok("disk adopt old");
    cluster.assert_holds(0, "old", &content);
}

#[test]
fn what_is_in_use_is_not_deleted_and_a_reused_name_inherits_nothing() {
    let cluster = Cluster::start();
    cluster.import("golden", &random_bytes(1, MIB));
    cluster.ok("disk clone vm --from golden");
    let (mut reader, mut writer) = (cluster.connect(1, "golden"), cluster.start_guest(0, "vm"));
    writer.write(0, &[7; 8192]);
    // Before the read, which becomes a boot trace after a while.
    let images: Value = serde_json::from_str(&cluster.ok("image list --json")).unwrap();
    reader.read(0, MIB);
    let pinned = cluster.pinned_name("golden");
    assert_eq!(
        images,
        json!([{"name": "golden", "pinned_name": pinned, "size_bytes": MIB, "indexed": true,
            "boot_bytes": null, "boot_in_pool_percent": null, "boot_on_hosts_percent": null, "clones": 1, "clients": 1}])
    );
    assert!(cluster.fails("image delete golden").contains("clone"));
    assert!(cluster.fails("image delete vm").contains("disk"));
    assert!(cluster.fails("disk delete vm").contains("disk detach vm"));
    cluster.stop_guest(writer, "vm");
    cluster.ok("disk delete vm");
    assert!(cluster.fails("image delete golden").contains("in use on host-1"));
    drop(reader);
    cluster.ok("image delete golden");
    assert!(volumes(&cluster).is_empty());

    let image = random_bytes(2, 2 * MIB);
    cluster.import_anew("golden", &image);
    cluster.ok("disk clone vm --from golden --reuse-name");
    // Without etcd, a host falls back on what it last knew of a name.
    cluster.kill(Node::Etcd(0)).unwrap();
    assert!(!cluster.is_exported(1, "golden"));
    cluster.start(Node::Etcd(0)).unwrap();
    assert_same("the new image", &cluster.content(&cluster.uri(1, "golden")), &image);
    cluster.assert_holds(0, "vm", &image);
}

#[test]
fn an_image_is_not_deleted_behind_a_host_that_is_cut_off() {
    let cluster = Cluster::start();
    cluster.import("golden", &random_bytes(1, MIB));
    let _client = cluster.connect(2, "golden");
    cluster.pause(Node::Host(2));
    wait_until("it has expired", || cluster.metrics(0).sum("blockpool_members") == 2.0);
    assert!(cluster.fails("image delete golden").contains("host-2"));
    // Its port refuses connections now, as a firewall may, and its VM would reconnect to the next daemon.
    cluster.kill(Node::Host(2)).unwrap();
    assert!(cluster.fails("image delete golden").contains("host-2 doesn't answer"));
    cluster.ok("forget host-2");
    cluster.ok("image delete golden");
}

#[test]
fn a_member_whose_port_refuses_the_command_does_not_count_as_having_no_clients() {
    let cluster = Cluster::start();
    let content = random_bytes(1, MIB);
    cluster.import("golden", &content);
    cluster.ok("disk create vm --size 1MiB");
    let (mut reader, mut guest) = (cluster.connect(2, "golden"), cluster.start_guest(2, "vm"));
    // Commands take a host's address from this entry, and nothing listens on port 1.
    let entries = cluster.etcdctl().args(["get", "--prefix", "/blockpool/hosts/"]).succeeds();
    let lines: Vec<&str> = entries.lines().collect();
    let [key, entry] = lines.chunks(2).find(|pair| pair[1].contains("\"host-2\"")).unwrap() else { panic!() };
    let mut entry: Value = serde_json::from_str(entry).unwrap();
    entry["address"] = json!("127.0.0.1:1");
    cluster.etcdctl().args(["put", key, &entry.to_string()]).succeeds();

    for command in ["image delete golden", "image release golden"] {
        assert!(cluster.fails(command).contains("host-2 doesn't answer"), "{command}");
    }
    for command in ["disk delete vm", "disk release vm"] {
        assert!(cluster.fails(command).contains("disk detach vm"), "{command}");
    }
    assert_same("the image", &reader.read(0, MIB), &content);
    assert_same("the disk", &guest.read(0, MIB), &[0; MIB]);
}

#[test]
fn a_delete_that_races_a_client_loses_no_write_of_one_that_stays() {
    let cluster = Cluster::start();
    for round in 0..16 {
        let name = format!("vm-{round}");
        cluster.ok(&format!("disk create {name} --size 1MiB"));
        let mut delete = cluster.command(&["disk", "delete", &name]).start();
        std::thread::sleep(std::time::Duration::from_millis(round * 2));
        let Ok(attached) = cluster.attach(&name, 0, &[]) else {
            delete.succeeds();
            continue;
        };
        let mut client = cluster.connect(0, &attached.export);
        client.write(0, &[7; 512]);
        assert!(!delete.finish().status.success(), "{name} was deleted under its client");
        assert_eq!(client.read(0, 512), [7; 512]);
    }
}

#[test]
fn an_interrupted_import_is_never_served_and_can_be_cleared() {
    let cluster = Cluster::with(|spec| spec.array.iops = 20);
    let file = cluster.file("large.raw", &random_bytes(1, 64 * MIB));
    let import = cluster.command(&["image", "import", "golden", &file]).start();
    wait_until("the copy has begun", || array_bytes(&cluster, "write") > 0);
    drop(import);
    assert!(!cluster.is_exported(0, "golden"));
    assert!(cluster.fails("image adopt golden").contains("interrupted"));
    assert!(cluster.ok("status").contains("golden"));
    cluster.ok("disk delete golden");
    let image = random_bytes(2, 8192);
    cluster.import("golden", &image);
    assert_same("the image", &cluster.content(&cluster.uri(0, "golden")), &image);
}

#[test]
fn commands_that_run_at_once_share_no_name() {
    let cluster = Cluster::start();
    let image = random_bytes(1, MIB);
    cluster.import("golden", &image);
    let clone = |name: &str| cluster.command(&["disk", "clone", name, "--from", "golden"]).start();
    let mut clones: Vec<_> = (0..12).map(|index| clone(&format!("vm-{}", index / 2))).collect();
    assert_eq!(clones.iter_mut().map(|clone| clone.finish().status.success()).filter(|won| *won).count(), 6);
    assert!(cluster.ok("image list --json").contains("\"clones\":6"));
    (0..6).for_each(|index| cluster.assert_holds(index % 3, &format!("vm-{index}"), &image));
}

/// The loser of such a race leaves one for a moment.
#[test]
fn a_nameless_folder_without_a_head_stops_only_what_might_harm_it() {
    let cluster = Cluster::with(|spec| spec.backend = blockpool_lab::cluster::Backend::Files);
    let image = random_bytes(1, MIB);
    cluster.import("golden", &image);
    cluster.import("other", &image);
    let folder = "_blockpool-disks/00000000000000ab";
    std::fs::create_dir_all(cluster.volumes_dir().join(folder).join("head")).unwrap();

    cluster.ok("disk clone vm --from golden");
    cluster.assert_holds(0, "vm", &image);
    assert!(cluster.fails("image delete other").contains(folder));
}

#[test]
fn write_through_is_switched_while_a_client_writes() {
    let cluster = Cluster::start();
    cluster.ok("disk create vm --size 1MiB");
    let (mut client, mut content) = (cluster.start_guest(0, "vm"), random_bytes(0, MIB));
    client.write(0, &content);
    cluster.ok("disk write-through vm on");
    assert_eq!(cluster.disk("vm")["write_through"], true);
    for round in 1..10 {
        assert_same("the volume", &cluster.content(&cluster.array_uri("vm")), &content);
        let range = round * 5000..round * 5000 + 6000;
        content[range.clone()].fill(round as u8);
        client.write(range.start, &content[range]);
    }

    cluster.ok("disk write-through vm off");
    client.read(0, MIB);
    cluster.pause(Node::Array);
    content[..4096].fill(99);
    client.write(0, &content[..4096]);
    cluster.resume(Node::Array);
    cluster.assert_holds(1, "vm", &content);
}

#[test]
fn a_drain_returns_although_its_disk_leaves_every_owner_with_a_backlog() {
    // Each stay leaves more scattered blocks than the array can apply before the next move.
    const STAY: std::time::Duration = std::time::Duration::from_secs(2);
    const BLOCKS_PER_STAY: usize = 600;
    const GAP: usize = 128 << 10;
    let cluster = Cluster::with(|spec| spec.array.iops = 150);
    cluster.ok("disk create vm --size 4GiB");
    let block = |stay: usize| [stay as u8 + 1; 4096];
    let (mut drain, mut clients) = (None, Vec::new());
    for stay in 0.. {
        let mut client = cluster.start_guest(stay % 3, "vm");
        (0..BLOCKS_PER_STAY).for_each(|index| client.write((stay * BLOCKS_PER_STAY + index) * GAP, &block(stay)));
        clients.push(client);
        let drain = drain.get_or_insert_with(|| cluster.command(&["drain", "vm"]).start());
        std::thread::sleep(STAY);
        if !drain.is_running() {
            drain.succeeds();
            break;
        }
        assert!(stay < 50, "the drain never returns");
    }

    cluster.kill_all_hosts().unwrap();
    cluster.restart_array_as(ArraySpec { iops: 100_000, ..cluster.spec().array.clone() }).unwrap();
    let reads = (0..BLOCKS_PER_STAY).map(|index| format!("--cmd=read -P 1 {} 4k", index * GAP));
    tool("qemu-io").args(["-r", "-f", "raw"]).args(reads).arg(cluster.array_uri("vm")).succeeds();
}

#[test]
fn an_evacuated_host_takes_nothing_with_it() {
    let cluster = Cluster::start();
    cluster.ok("disk create own --size 4MiB");
    cluster.ok("disk create mirrored --size 4MiB");
    let workload = Workload::start(cluster.start_guest(0, "mirrored"), vec![0; 4 * MIB], 1);
    workload.goes_on();
    let peer = cluster.disk("mirrored")["peers"][0].as_str().unwrap().to_owned();
    let node @ Node::Host(index) = cluster.node(&peer).unwrap() else { unreachable!() };
    let (mut client, content) = (cluster.start_guest(index, "own"), random_bytes(2, 4 * MIB));
    client.write(0, &content);

    assert!(cluster.fails(&format!("evacuate {peer}")).contains("own"));
    assert!(cluster.fails(&format!("forget {peer}")).contains("running"));
    cluster.ok(&format!("evacuate {peer} --disconnect"));
    cluster.wait_for_exit(node).unwrap();
    workload.goes_on();
    let mirrored = workload.stop();
    // The cluster can lose N more hosts at once.
    cluster.kill(Node::Host(0)).unwrap();
    cluster.start(node).unwrap();
    cluster.wait_until_serving(node).unwrap();
    cluster.assert_holds(index, "own", &content);
    cluster.assert_holds(index, "mirrored", &mirrored);
}

#[test]
fn a_disk_needs_more_than_n_hosts() {
    let cluster = Cluster::with(|spec| spec.hosts = 2);
    cluster.terminate(Node::Host(1)).unwrap();
    cluster.ok("forget host-1 --keep-certificate");
    assert!(cluster.fails("disk create vm --size 1MiB").contains("2 hosts"));
    cluster.restart(Node::Host(1)).unwrap();
    cluster.ok("disk create vm --size 1MiB");
    tool("nbdinfo").arg(cluster.uri(1, "vm")).succeeds();
}
