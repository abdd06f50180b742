//! The Debian package, unpacked and run.

use crate::harness::{Cluster, MIB, Run, program, repository, tool};
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::Command;

fn build_deb() -> Command {
    Command::new(repository().join("packaging/build-deb"))
}

fn build_and_unpack(dir: &Path) -> std::path::PathBuf {
    build_deb().arg("--debug-build").arg(program("blockpool")).arg(dir.join("out")).succeeds();
    let deb = std::fs::read_dir(dir.join("out")).unwrap().next().unwrap().unwrap().path();
    assert!(tool("dpkg-deb").arg("--field").arg(&deb).arg("Depends").succeeds().contains("libc6"));
    tool("dpkg-deb").arg("--raw-extract").arg(&deb).arg(dir.join("root")).succeeds();
    dir.join("root")
}

#[test]
fn the_package_holds_all_that_an_operator_needs_and_runs_a_cluster() {
    let dir = tempfile::tempdir().unwrap();
    let root = build_and_unpack(dir.path());
    let text = |path: &str| std::fs::read_to_string(root.join(path)).expect(path);

    assert!(text("usr/lib/systemd/system/blockpool.service").contains("ExecStart=/usr/bin/blockpool host\n"));
    assert!(text("usr/share/doc/blockpool/hosts.md").contains("systemctl"));
    assert!(text("usr/share/perl5/PVE/Storage/Custom/BlockpoolPlugin.pm").contains("/usr/bin/blockpool proxmox call"));
    let hook = "etc/libvirt/hooks/qemu.d/blockpool";
    assert!(text(hook).contains("blockpool libvirt hook") && text("DEBIAN/conffiles").contains(hook));
    // It stays when the package is removed.
    Command::new(root.join(hook)).env("PATH", dir.path()).args(["vm", "prepare", "begin", "-"]).succeeds();
    assert!(text("usr/share/zsh/vendor-completions/_blockpool").contains("drain"));
    assert!(tool("zcat").arg(root.join("usr/share/man/man1/blockpool.1.gz")).succeeds().contains("drain"));
    let complete = ". usr/share/bash-completion/completions/blockpool; \
        COMP_WORDS=(blockpool dra) COMP_CWORD=1; _blockpool blockpool dra blockpool; echo $COMPREPLY";
    assert_eq!(tool("bash").current_dir(&root).args(["-c", complete]).succeeds(), "drain\n");

    // The annotated configuration is valid as it is, and with every optional line switched on.
    let config = text("etc/blockpool/blockpool.toml");
    let is_option = |line: &&str| !line.starts_with([' ', '#']) && line.contains(" = ");
    let switched_on = config.lines().map(|line| line.strip_prefix('#').filter(is_option).unwrap_or(line));
    for config in [config.clone(), switched_on.collect::<Vec<_>>().join("\n")] {
        std::fs::write(dir.path().join("blockpool.toml"), config).unwrap();
        assert!(blockpool_config::Config::load(&dir.path().join("blockpool.toml")).unwrap().host.is_some());
    }

    symlink(program("blockpool-lab"), root.join("usr/bin/blockpool-lab")).unwrap();
    let cluster = Cluster::with(|spec| spec.programs = Some(root.join("usr/bin")));
    let running = std::fs::read_to_string(format!("/proc/{}/cmdline", cluster.host(0).pid)).unwrap();
    assert!(running.contains("root/usr/bin/blockpool"), "{running}");
    cluster.ok("disk create vm --size 1MiB");
    cluster.write(0, "vm", 0, &[1; MIB]);
    cluster.assert_holds(1, "vm", &[1; MIB]);
}

#[test]
fn no_package_is_made_of_a_program_with_a_hook_for_tests_or_with_planted_bugs() {
    let dir = tempfile::tempdir().unwrap();
    let (hooked, out) = (dir.path().join("blockpool"), dir.path().join("out"));
    std::fs::write(&hooked, [&std::fs::read(program("blockpool")).unwrap(), &b"BLOCKPOOL_FAKE_BOOT"[..]].concat())
        .unwrap();
    let refusal = build_deb().arg("--debug-build").args([&hooked, &out]).start().finish();
    assert!(!refusal.status.success() && refusal.stderr.contains("BLOCKPOOL_FAKE_BOOT"), "{refusal:?}");
    if cfg!(debug_assertions) {
        let refusal = build_deb().arg(program("blockpool")).arg(&out).start().finish();
        assert!(!refusal.status.success() && refusal.stderr.contains("planted bugs"), "{refusal:?}");
    }
    assert!(!out.exists());
}

/// The package's own check sees only variables that begin with `BLOCKPOOL_`.
#[test]
fn the_program_reads_no_variable_of_the_environment_but_those_that_an_operator_sets() {
    let crates = ["array", "block", "blockpool", "cluster", "config", "daemon", "disk", "host", "nbd", "pool", "store"];
    let sources = crates.map(|name| repository().join("crates").join(name).join("src"));
    let reads = tool("grep").args(["-rhoP", r#"(\benv::(var|\{)\w*|\benv = ).*"#]).args(sources).succeeds();
    let is_known = |read: &&str| {
        ["BLOCKPOOL_CONFIG", "BLOCKPOOL_LOG", "PATH", "TMPDIR"].iter().any(|name| read.contains(&format!("{name:?}")))
    };
    assert_eq!(reads.lines().filter(|read| !is_known(read)).collect::<Vec<_>>(), [""; 0]);
}

/// systemd stops units in the reverse order.
#[test]
fn the_daemon_outlasts_every_managers_guests() {
    let unit = std::fs::read_to_string(repository().join("packaging/blockpool.service")).unwrap();
    let later =
        Vec::from_iter(unit.lines().filter_map(|line| line.strip_prefix("Before=")).flat_map(str::split_whitespace));
    for guests in ["libvirt-guests.service", "pve-guests.service", "pve-ha-lrm.service"] {
        assert!(later.contains(&guests), "{guests}");
    }
}

/// In `system.slice` a weight would count only against other services.
#[test]
fn the_services_outweigh_the_guests_and_no_watchdog_kills_them() {
    for name in ["blockpool.service", "blockpool-etcd.service"] {
        let unit = std::fs::read_to_string(repository().join("packaging").join(name)).unwrap();
        let setting = |key: &str| unit.lines().find_map(|line| line.strip_prefix(key)?.strip_prefix('='));
        let weight: u32 = setting("CPUWeight").unwrap().parse().unwrap();
        assert!(weight > 100 && setting("Slice") == Some("-.slice") && setting("WatchdogSec").is_none(), "{name}");
    }
}
