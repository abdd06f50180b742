//! `blockpool-lab results`: runs the measurements with one build or with two in turn, keeps each run's report, and
//! writes what they say into the marked stretches of `journal/results.md`.

mod build;
mod charts;
mod measurements;
mod runs;
mod scoreboard;
mod tables;
mod targets;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use build::Build;
use measurements::{MEASUREMENTS, Measurement};
use runs::Runs;

/// What a folder without a `results.md` gets.
const NEW_PAGE: &str = "# Results\n\n<!-- generated: scoreboard -->\n<!-- end -->\n\n\
                        ## The runs\n\n<!-- generated: runs -->\n<!-- end -->\n";

#[derive(clap::Args)]
pub struct Results {
    /// The measurements to make again [default: the scoreboard's with --before, and otherwise all. Both take hours]
    #[arg(value_name = "MEASUREMENT")]
    only: Vec<String>,
    /// The folder of an earlier build's two programs, which plays each measurement in turn with the newer build
    #[arg(long, value_name = "DIR")]
    before: Option<PathBuf>,
    /// The folder of the newer build's two programs [default: this program's]
    #[arg(long, value_name = "DIR")]
    programs: Option<PathBuf>,
    /// The commit of the newer build [default: the name of the folder --programs, or the commit that is checked out]
    #[arg(long)]
    commit: Option<String>,
    /// How often each measurement is made with each build
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// Run nothing, and only write the page from the reports that are kept
    #[arg(long, conflicts_with = "only")]
    no_runs: bool,
    /// Run nothing, and take the reports from these folders, which were --docs on other machines
    #[arg(long, value_name = "DIR", num_args = 1.., conflicts_with = "only")]
    combine: Vec<PathBuf>,
    /// The folder of results.md, and of results/ with the reports and charts. A new folder gets only the scoreboard
    #[arg(long, default_value = "journal")]
    docs: PathBuf,
    /// Further options for every `blockpool-lab run`, such as those that scale it down
    #[arg(last = true, value_name = "RUN OPTIONS")]
    options: Vec<String>,
}

impl Results {
    pub fn run(self) -> Result<()> {
        let (folder, page) = (runs_folder(&self.docs), self.docs.join("results.md"));
        std::fs::create_dir_all(&folder)?;
        let mut failures = 0;
        if !self.combine.is_empty() {
            Runs::combine(self.combine.iter().map(|docs| runs_folder(docs)))?.save(&folder)?;
        } else if !self.no_runs {
            failures = self.measure(&folder)?;
        }
        let runs = Runs::load(&folder)?;
        charts::draw(&runs, &self.docs.join("results"))?;
        if !page.exists() {
            std::fs::write(&page, NEW_PAGE)?;
        }
        rewrite(&page, &tables::all(&runs))?;
        print!("{}", tables::scoreboard(&runs));
        ensure!(failures == 0, "{failures} runs failed; {} says which", page.display());
        Ok(())
    }

    /// Returns how many runs failed.
    fn measure(&self, folder: &Path) -> Result<usize> {
        let (chosen, newer) = (self.chosen()?, self.newer_build()?);
        let before = self.before.as_deref().map(|programs| Build::open(programs, None)).transpose()?;
        let (mut runs, mut failures) = (Runs::default(), 0);
        for round in 1..=self.rounds {
            // Both builds get the same content and the same order of power-on.
            let seed = rand::random();
            for measurement in &chosen {
                let earlier = before.as_ref().map(|build| (runs::of_before(measurement.name), build));
                for (name, build) in earlier.into_iter().chain([(measurement.name.to_owned(), &newer)]) {
                    eprintln!("{} with {}, round {round} of {}", measurement.name, build.name, self.rounds);
                    let run = runs::measure(measurement, build, &self.options, seed)?;
                    failures += usize::from(run.report.is_none());
                    runs.add(name, run);
                }
                runs.save(folder)?;
            }
        }
        Ok(failures)
    }

    fn chosen(&self) -> Result<Vec<&'static Measurement>> {
        if self.only.is_empty() {
            let is_on_scoreboard = |name| scoreboard::ROWS.iter().any(|row| row.0 == name);
            return Ok(MEASUREMENTS.iter().filter(|it| self.before.is_none() || is_on_scoreboard(it.name)).collect());
        }
        let all = MEASUREMENTS.iter().map(|it| it.name).collect::<Vec<_>>().join(", ");
        let find = |name: &String| {
            let found = MEASUREMENTS.iter().find(|it| it.name == name);
            found.with_context(|| format!("there is no measurement called {name}; choose from {all}"))
        };
        self.only.iter().map(find).collect()
    }

    fn newer_build(&self) -> Result<Build> {
        if let Some(programs) = &self.programs {
            return Build::open(programs, self.commit.clone());
        }
        let commit = self.commit.clone().map_or_else(runs::checked_out_commit, Ok)?;
        Build::open(std::env::current_exe()?.parent().expect("a program is in a folder"), Some(commit))
    }
}

fn runs_folder(docs: &Path) -> PathBuf {
    docs.join("results/runs")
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
