//! `blockpool-lab single-requests`: single requests, timed by fio. Times don't carry over between machines, so each is
//! given as a ratio to `nbdkit memory`, measured just before it.

mod figure;
pub(crate) mod fio;
mod rivals;
mod round;

pub use fio::cpu_time;

use anyhow::Result;
use figure::Figure;
use round::Round;
use std::time::{Duration, SystemTime};

#[derive(clap::Args)]
pub struct SingleRequests {
    /// Each has new content and a new cluster
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// The length of each timed run
    #[arg(long, default_value = "3s", value_parser = humantime::parse_duration)]
    time: Duration,
    /// Measure only these
    #[arg(long, value_delimiter = ',', default_value = "reads,writes,two-peers")]
    only: Vec<Part>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Part {
    Reads,
    Writes,
    TwoPeers,
}

impl SingleRequests {
    /// Prints a Markdown table.
    pub fn run(self) -> Result<()> {
        let rounds = (1..=self.rounds).map(|number| self.round(number)).collect::<Result<Vec<_>>>()?;
        println!("| measure | blockpool | rival | ratio (range) | target |\n|---|---|---|---|---|");
        for (index, Figure { name, target, .. }) in rounds[0].iter().enumerate() {
            let spread = |of: fn(&Figure) -> f64| spread(rounds.iter().map(|round| of(&round[index])).collect());
            let ([_, ours, _], [_, rival, _]) = (spread(|figure| figure.ours), spread(|figure| figure.rival));
            let [least, ratio, most] = spread(|figure| figure.ours / figure.rival);
            println!(
                "| {name} | {ours:.1} | {rival:.1} | {ratio:.2} ({least:.2}-{most:.2}) | {} |",
                target.judge(ratio)
            );
        }
        Ok(())
    }

    fn round(&self, number: u32) -> Result<Vec<Figure>> {
        eprintln!("round {number} of {}", self.rounds);
        let (dir, seed) = (tempfile::tempdir()?, SystemTime::UNIX_EPOCH.elapsed()?.as_nanos() as u64);
        let mut round = Round::new(dir.path(), seed, self.time)?;
        for part in &self.only {
            match part {
                Part::Reads => round.reads()?,
                Part::Writes => round.writes(1)?,
                Part::TwoPeers => round.writes(2)?,
            }
        }
        Ok(round.figures)
    }
}

/// The least, the median and the greatest.
fn spread(mut values: Vec<f64>) -> [f64; 3] {
    values.sort_by(f64::total_cmp);
    [values[0], values[values.len() / 2], values[values.len() - 1]]
}
