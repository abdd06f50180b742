//! Keeps the audit's tools (docs/audit.md) working: the checker's own tests, and one short run.
//! Also runs the tests of the other checker, which judges the list of promises (check/README.md).

use blockpool_lab::abilities::Ability;
use std::path::Path;
use std::process::Command;

const AUDIT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../audit");
const CHECK: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../check");

fn passes(python: &mut Command) {
    let output = python.env("PYTHONDONTWRITEBYTECODE", "1").output().expect("python3 runs");
    let (out, errors) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{errors}\n{out}");
}

#[test]
fn the_checker_notices_each_kind_of_violation() {
    passes(Command::new("python3").args(["-m", "unittest", "test_checker"]).current_dir(AUDIT));
}

#[test]
fn the_checker_of_the_promises_notices_each_kind_of_violation() {
    passes(Command::new("python3").args(["-m", "unittest", "test_checker"]).current_dir(CHECK));
}

#[test]
fn a_short_audit_finds_no_violation() {
    if !Ability::Namespaces.is_here_or_skip() {
        return;
    }
    let programs = Path::new(env!("CARGO_BIN_EXE_blockpool-lab")).parent().unwrap();
    let options = "--backend files --seconds 0 --episodes crashes snapshot old_copy";
    passes(Command::new("python3").arg(AUDIT).arg("--programs").arg(programs).args(options.split(' ')));
}
