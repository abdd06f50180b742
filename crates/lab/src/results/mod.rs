//! `blockpool-lab results`: runs the measurements, keeps each run's report, and writes what they say into the
//! marked stretches of `docs/results.md`.

mod charts;
mod measurements;
mod runs;
mod tables;
mod targets;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use measurements::{BASELINE, BEFORE_COMMIT, MEASUREMENTS, is_of_before};
use runs::Runs;

#[derive(clap::Args)]
pub struct Results {
    /// The measurements to make again, by the names in the document's last table [default: all, which takes hours]
    #[arg(value_name = "MEASUREMENT")]
    only: Vec<String>,
    /// How often each is made. They take turns
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// Run nothing, and only write the document from the reports that are kept
    #[arg(long, conflicts_with = "only")]
    no_runs: bool,
    /// The folder of results.md, and of results/ with the reports and charts
    #[arg(long, default_value = "docs")]
    docs: PathBuf,
    /// A checkout of the tag `baseline`, after `make build` there. Without it, that measurement is left as it is
    #[arg(long, value_name = "DIR")]
    baseline: Option<PathBuf>,
    /// The folder of 5d7203d's two programs. Without it, the measurements named `…-before` are left as they are
    #[arg(long, value_name = "DIR")]
    before: Option<PathBuf>,
    /// The commit that this program was built from [default: the one that is checked out]
    #[arg(long)]
    commit: Option<String>,
}

impl Results {
    pub fn run(self) -> Result<()> {
        let folder = self.docs.join("results");
        std::fs::create_dir_all(folder.join("runs"))?;
        let failures = if self.no_runs { 0 } else { self.measure(&folder.join("runs"))? };
        let runs = Runs::load(&folder.join("runs"))?;
        charts::draw(&runs, &folder)?;
        rewrite(&self.docs.join("results.md"), &tables::all(&runs))?;
        ensure!(failures == 0, "{failures} runs failed; the document says which");
        Ok(())
    }

    /// Returns how many runs failed.
    fn measure(&self, folder: &Path) -> Result<usize> {
        for name in &self.only {
            ensure!(MEASUREMENTS.iter().any(|known| known.name == name), "there is no measurement called {name}");
        }
        let is_chosen = |name: &str| self.only.is_empty() || self.only.iter().any(|chosen| chosen == name);
        let chosen: Vec<_> = MEASUREMENTS.iter().filter(|measurement| is_chosen(measurement.name)).collect();
        let commit = self.commit.clone().map_or_else(|| runs::checked_out_commit(Path::new(".")), Ok)?;
        let mut failures = 0;
        for round in 0..self.rounds {
            for measurement in &chosen {
                let programs = self.before.as_deref().filter(|_| is_of_before(measurement.name));
                let (program, commit) = match (measurement.name, &self.baseline) {
                    (BASELINE, None) => continue,
                    (BASELINE, Some(dir)) => (dir.join("target/release/blockpool-lab"), runs::checked_out_commit(dir)?),
                    (name, _) if is_of_before(name) && programs.is_none() => continue,
                    (name, _) if is_of_before(name) => (std::env::current_exe()?, BEFORE_COMMIT.to_owned()),
                    _ => (std::env::current_exe()?, commit.clone()),
                };
                eprintln!("{}, round {} of {}", measurement.name, round + 1, self.rounds);
                let run = runs::measure(measurement, &program, programs, commit)?;
                failures += usize::from(run.report.is_none());
                runs::keep(folder, measurement.name, run, round > 0)?;
            }
        }
        Ok(failures)
    }
}

/// Replaces what lies between `<!-- generated: NAME -->` and `<!-- end -->`, for each name that the document has.
fn rewrite(path: &Path, sections: &[(&str, String)]) -> Result<()> {
    let mut text = std::fs::read_to_string(path).with_context(|| format!("can't read {}", path.display()))?;
    for (name, content) in sections {
        let marker = format!("<!-- generated: {name} -->\n");
        let Some(start) = text.find(&marker).map(|at| at + marker.len()) else { continue };
        let length = text[start..].find("<!-- end -->").with_context(|| format!("the section {name} has no end"))?;
        text.replace_range(start..start + length, content);
    }
    Ok(std::fs::write(path, text)?)
}
