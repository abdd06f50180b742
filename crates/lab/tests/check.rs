//! Short episodes of the check of the promises (check/README.md): each kind of fault, on every back end, with N = 1
//! and 2. `make check` plays them all.

use blockpool_lab::abilities::Ability;
use std::path::Path;
use std::process::Command;

const CHECK: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../check");

fn passes(script: &mut Command) {
    let output = script.output().expect("the script runs");
    let (out, errors) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{errors}\n{out}");
}

#[test]
fn the_checker_notices_each_kind_of_violation() {
    passes(&mut Command::new(format!("{CHECK}/test_checker.py")));
}

fn play(episode: &str, backend: &str, replicas: u8) {
    if !Ability::Namespaces.is_here_or_skip() || backend == "mount" && !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let programs = Path::new(env!("CARGO_BIN_EXE_blockpool-lab")).parent().unwrap();
    let options = [episode, "--backend", backend, "--replicas", &replicas.to_string()];
    passes(Command::new(format!("{CHECK}/run")).args(options).env("BLOCKPOOL_BIN", programs));
}

macro_rules! plays {
    ($($episode:ident on $backend:literal with $replicas:literal,)+) => {
        $(#[test]
        fn $episode() {
            play(stringify!($episode), $backend, $replicas);
        })+
    };
}

plays! {
    bad_bit_in_the_last_batch on "files" with 2,
    crashes on "stand-in" with 2,
    damage_at_rest on "files" with 1,
    delays on "mount" with 1,
    etcd_lost_and_owner_killed on "stand-in" with 1,
    failed_migrations on "files" with 1,
    failing_array on "mount" with 2,
    full_array on "mount" with 1,
    late_write_back on "mount" with 1,
    orderly on "stand-in" with 1,
    partitions on "stand-in" with 2,
    power_cut on "mount" with 2,
    racing_commands on "files" with 1,
    rollback_put_right on "files" with 1,
    shutdown_with_etcd on "stand-in" with 1,
    stale_owner on "files" with 2,
}
