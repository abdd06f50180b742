//! The commands and files that scripts rely on, used as a script would.

use crate::harness::{Cluster, MIB, Run, program, random_bytes, tool};
use blockpool_lab::cluster::scrape;
use serde_json::{Value, json};
use std::process::Command;
use tempfile::TempDir;

/// A lab that is started and stopped by its commands alone.
struct ScriptedLab(TempDir);

impl ScriptedLab {
    fn lab(&self, command: &str, words: &[&str]) -> Command {
        let mut lab = Command::new(program("blockpool-lab"));
        lab.arg(command).arg(self.0.path().join("lab")).args(words);
        lab
    }

    #[track_caller]
    fn blockpool(&self, words: &str) -> String {
        let mut blockpool = Command::new(program("blockpool"));
        blockpool.env("BLOCKPOOL_CONFIG", self.0.path().join("lab/blockpool.toml")).current_dir(&self.0);
        blockpool.args(words.split(' ')).succeeds()
    }

    fn description(&self) -> Value {
        serde_json::from_slice(&std::fs::read(self.0.path().join("lab/lab.json")).unwrap()).unwrap()
    }
}

impl Drop for ScriptedLab {
    fn drop(&mut self) {
        self.lab("down", &[]).start().finish();
    }
}

fn is_alive(process: &Value) -> bool {
    let stat = std::fs::read_to_string(format!("/proc/{}/stat", process["pid"].as_u64().unwrap()));
    stat.is_ok_and(|stat| !stat.contains(") Z "))
}

fn uri(server: &Value, disk: &str) -> String {
    server["nbd"].as_str().unwrap().replace("{disk}", disk)
}

#[test]
fn a_script_can_run_a_lab_from_up_to_down() {
    let _slot = Cluster::slot();
    let lab = ScriptedLab(tempfile::tempdir().unwrap());
    let options = "--hosts 4 --memory 256MiB --replicas 1 --array-iops 20000 --array-latency 5ms";
    lab.lab("up", &options.split(' ').collect::<Vec<_>>()).succeeds();
    let before = lab.description();
    let (hosts, array) = (before["hosts"].as_array().unwrap(), &before["array"]);
    assert_eq!(hosts.iter().map(|host| &host["name"]).collect::<Vec<_>>(), ["host-0", "host-1", "host-2", "host-3"]);
    assert!(hosts.iter().chain([array, &before["etcd"][0]]).all(is_alive));
    lab.lab("up", &["--hosts", "2", "--memory", "64MiB"]).fails();

    std::fs::write(lab.0.path().join("golden.raw"), random_bytes(1, MIB)).unwrap();
    lab.blockpool("image import golden golden.raw");
    lab.blockpool("disk create empty --size 40GiB");
    lab.blockpool("disk clone vm --from golden --plain");
    let disk = |name: &str| {
        let rows: Vec<Value> = serde_json::from_str(&lab.blockpool("disk list --json")).unwrap();
        let row = rows.into_iter().find(|row| row["name"] == name).unwrap();
        json!(["state", "owner", "peers", "epoch", "dirty_bytes"].map(|key| row.get(key).expect(key)))
    };
    assert_eq!(disk("empty"), json!(["clean", null, [], 1, 0]));

    let qemu_io = |uri: &str, command: &str| tool("qemu-io").args(["-fraw", "-c", command, uri]).succeeds();
    let attached = lab.blockpool("disk attach vm --host host-2");
    let attached = attached.trim_end();
    qemu_io(attached, "write -P 7 0 64k");
    assert_eq!(disk("vm")[1], "host-2");
    lab.blockpool("drain vm empty");
    assert_eq!(disk("vm")[4], 0);
    qemu_io(&uri(array, "vm"), "read -P 7 0 64k");
    assert!(lab.blockpool("status").contains("host-3"));

    qemu_io(attached, "write -P 8 0 4k");
    lab.lab("restart", &["host-2"]).succeeds();
    let after = lab.description();
    let restarted = &after["hosts"][2];
    assert!(is_alive(restarted) && !is_alive(&hosts[2]));
    assert_eq!((&restarted["nbd"], &restarted["metrics"]), (&hosts[2]["nbd"], &hosts[2]["metrics"]));
    qemu_io(attached, "read -P 8 0 4k");
    tool("qemu-io").args(["-r", "-fraw", "-c", "read -P 8 0 4k", &uri(restarted, "vm")]).succeeds();
    lab.blockpool("drain");

    let metrics = scrape(array["metrics"].as_str().unwrap()).unwrap();
    for name in ["array_ops_total", "array_bytes_total"] {
        assert!(metrics.get(name, "op=\"read\"") > 0.0 && metrics.get(name, "op=\"write\"") > 0.0, "{name}");
    }

    lab.lab("down", &[]).succeeds();
    assert!(!after["hosts"].as_array().unwrap().iter().chain([array, &after["etcd"][0]]).any(is_alive));
}
