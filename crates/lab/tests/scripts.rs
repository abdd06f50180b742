//! Runs each script in known_issues/ and regressions/TOPIC/ as a test.
//!
//! A script's first lines say what should hold. It exits with 1 while its bug is there, with 0 once it is gone, and with 2
//! if it couldn't set its scene. These lines among its first comments say how it is run:
//!
//! | Line | Meaning |
//! |---|---|
//! | `# Needs: Root Fuse` | The [`Ability`]s without which it is skipped |
//! | `# Outside CI: WHY` | `make check-more` runs it, or `make check-libvirt` if it "needs real libvirt" |
//! | `# Timed: WHY` | It judges how long something takes, so `make test` runs it alone |
//! | `# Symptom: REGEX` | Its bug is open. It must exit with 1, and its last line must match this extended expression |

use anyhow::{Context, Result, bail, ensure};
use blockpool_lab::abilities::Ability;
use libtest_mimic::{Arguments, Trial};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};

const TESTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests");
const KNOWN_ISSUES: &str = "known_issues";

struct Script {
    path: PathBuf,
    /// The comments at its top.
    header: Vec<String>,
}

impl Script {
    fn read(path: PathBuf) -> Result<Script> {
        let text = fs::read_to_string(&path).with_context(|| format!("can't read {}", path.display()))?;
        let header = text.lines().take_while(|line| line.starts_with('#')).map(String::from).collect();
        Ok(Script { path, header })
    }

    fn tag(&self, name: &str) -> Option<&str> {
        self.header.iter().find_map(|line| line.strip_prefix("# ")?.strip_prefix(name)?.strip_prefix(": "))
    }

    fn topic(&self) -> &str {
        file_name(self.path.parent().unwrap())
    }

    /// The Makefile and scripts/run-tests choose tests by the parts of this name.
    fn test_name(&self) -> String {
        let has_libvirt = self.tag("Outside CI") == Some("needs real libvirt") && self.topic() != "libvirt";
        let name = file_name(&self.path).replace('-', "_");
        let parts =
            [Some(self.topic()), has_libvirt.then_some("libvirt"), self.tag("Timed").map(|_| "timed"), Some(&name)];
        parts.into_iter().flatten().collect::<Vec<_>>().join("::")
    }

    fn play(&self) -> Result<()> {
        for need in self.tag("Needs").unwrap_or_default().split_whitespace() {
            if !ability(need)?.is_here_or_leave_out(&self.test_name())? {
                return Ok(());
            }
        }
        // Not pipes, which a process that the script has left behind would keep open.
        let folder = tempfile::tempdir()?;
        let [out, errors, last_words] = ["out", "errors", "last-words"].map(|name| folder.path().join(name));
        let status = Command::new("timeout")
            .arg("600")
            .arg(&self.path)
            .env("BLOCKPOOL_BIN", Path::new(env!("CARGO_BIN_EXE_blockpool-lab")).parent().unwrap())
            .env("LAST_WORDS", &last_words)
            .stdin(Stdio::null())
            .stdout(File::create(&out)?)
            .stderr(File::create(&errors)?)
            .status()?;
        let said = [&last_words, &errors, &out].map(|path| fs::read(path).unwrap_or_default()).concat();
        let (script, said) = (file_name(&self.path), String::from_utf8_lossy(&said));
        let Some(symptom) = self.tag("Symptom") else {
            ensure!(status.success(), "{script} fails ({status}):\n{said}");
            return Ok(());
        };
        ensure!(
            !status.success(),
            "{script} passes now, so move it to regressions/ and take it out of the known issues:\n{said}"
        );
        let grep = Command::new("sh").args(["-c", r#"tail -n 1 "$1" | grep -qE "$0""#, symptom]).arg(out).status()?;
        ensure!(status.code() == Some(1) && grep.success(), "{script} fails for another reason ({status}):\n{said}");
        Ok(())
    }
}

fn ability(name: &str) -> Result<Ability> {
    Ok(match name {
        "Root" => Ability::Root,
        "Namespaces" => Ability::Namespaces,
        "Fuse" => Ability::Fuse,
        "LoopDevices" => Ability::LoopDevices,
        "Qemu" => Ability::Qemu,
        _ => bail!("no machine has {name}"),
    })
}

fn file_name(path: &Path) -> &str {
    path.file_name().unwrap().to_str().unwrap()
}

fn entries(folder: &Path) -> Result<Vec<PathBuf>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect()
}

fn all_scripts() -> Result<Vec<Script>> {
    let mut folders = entries(&Path::new(TESTS).join("regressions"))?;
    folders.retain(|path| path.is_dir());
    folders.push(Path::new(TESTS).join(KNOWN_ISSUES));
    let files = folders.iter().map(|folder| entries(folder)).collect::<Result<Vec<_>>>()?;
    files.concat().into_iter().map(Script::read).collect()
}

fn only_open_bugs_are_listed_and_expected_to_fail() -> Result<()> {
    let page = fs::read_to_string(format!("{TESTS}/../../../README.md"))?;
    for script in all_scripts()? {
        let (name, is_open) = (file_name(&script.path), script.topic() == KNOWN_ISSUES);
        ensure!(script.tag("Symptom").is_some() == is_open, "{name} needs a symptom if, and only if, it is open");
        ensure!(page.contains(&format!("{KNOWN_ISSUES}/{name})")) == is_open, "README.md is wrong about {name}");
    }
    Ok(())
}

fn trial(name: String, test: impl FnOnce() -> Result<()> + Send + 'static) -> Trial {
    Trial::test(name, || test().map_err(|error| format!("{error:#}").into()))
}

fn main() -> Result<ExitCode> {
    let list = "only_open_bugs_are_listed_and_expected_to_fail";
    let mut trials = vec![trial(list.into(), only_open_bugs_are_listed_and_expected_to_fail)];
    for script in all_scripts()? {
        let is_outside_ci = script.tag("Outside CI").is_some();
        trials.push(trial(script.test_name(), move || script.play()).with_ignored_flag(is_outside_ci));
    }
    Ok(libtest_mimic::run(&Arguments::from_args(), trials).exit_code())
}
