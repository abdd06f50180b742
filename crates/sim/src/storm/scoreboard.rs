//! The committed figures: a page of Markdown tables, and how new figures are judged against it.

use super::figures::{Column, Figures, TABLES, columns};
use std::collections::BTreeMap;

/// A figure fails if it is this share worse than the committed one.
const WORSE: f64 = 0.10;
/// A figure that is this share better fails too, until it is committed. Otherwise the gain could be lost unseen.
const BETTER: f64 = 0.15;
/// Figures that chance alone moves by nearly a tenth or more, and the share by which they may change. Averaging them
/// would take too long. Each is a row, and a column or None for all.
const UNSTEADY: [(&str, Option<&str>, f64); 4] = [
    ("patch", Some("p99 s"), 0.2),
    ("head-restart", None, 0.35),
    ("morning-few-ops", Some("warm median s"), 0.35),
    ("burst", Some("pool link MiB"), 0.2),
];

pub const INTRODUCTION: &str = "# The scoreboard

`make scoreboard-update` writes this page, and `make scoreboard` fails if the code no longer gives these figures.
They come from a model in virtual time, and less is always better. [storm-model.md](storm-model.md) explains the rows and
the columns, and says where the model is off. Figures from real processes are in [benchmarks.md](benchmarks.md).
";

/// Rows by their names, in the order in which they are shown.
#[derive(Clone, Debug, Default)]
pub struct Scoreboard(pub Vec<(String, Figures)>);

impl Scoreboard {
    /// Takes what it can from the tables of a page. Figures that are missing fail the comparison.
    pub fn parse(page: &str) -> Scoreboard {
        let (mut rows, mut header) = (BTreeMap::<String, Figures>::new(), Vec::new());
        for line in page.lines().filter(|line| line.starts_with("| ")) {
            let cells: Vec<&str> = line.trim_matches('|').split('|').map(str::trim).collect();
            if cells[0] == "row" {
                header = cells;
                continue;
            }
            let figures =
                header.iter().zip(&cells).filter_map(|(name, cell)| Some((name.to_string(), cell.parse().ok()?)));
            rows.entry(cells[0].to_owned()).or_default().0.extend(figures);
        }
        Scoreboard(rows.into_iter().collect())
    }

    pub fn tables(&self) -> String {
        let name_width = self.0.iter().map(|(name, _)| name.len()).max().unwrap_or(0);
        let mut page = String::new();
        for (title, columns) in TABLES {
            let line = |name: &str, cell: &dyn Fn(&str) -> String| {
                let cells = columns.iter().map(|it| format!(" {:>1$} |", cell(it.name), it.name.len().max(7)));
                format!("| {name:name_width$} |{}\n", cells.collect::<String>())
            };
            page += &format!("\n## {title}\n\n{}", line("row", &str::to_owned));
            page += &line("", &|_| ":".to_owned()).replace(": ", "-:").replace(' ', "-");
            page.extend(self.0.iter().map(|(name, figures)| {
                line(name, &|column| figures.0.get(column).map_or(String::new(), |value| rounded(*value)))
            }));
        }
        page
    }

    /// One line for each figure that is too far from the committed one, and for each row that only one side has.
    pub fn differences_from(&self, committed: &Scoreboard) -> Vec<String> {
        let gone = committed.0.iter().filter(|(name, _)| self.row(name).is_none());
        let mut differences: Vec<String> = gone.map(|(name, _)| format!("{name}: is no longer played")).collect();
        for ((row, figures), column) in self.0.iter().flat_map(|row| columns().map(move |column| (row, column))) {
            let new = figures.0[column.name];
            let committed = |column: &str| committed.row(row)?.0.get(column).copied();
            let Some(old) = committed(column.name) else {
                differences.push(format!("{row}, {}: is not committed", column.name));
                continue;
            };
            let floor = floor(row, column, committed);
            let allowed = old - (BETTER * old).max(floor)..=old + (WORSE * old).max(floor);
            if !allowed.contains(&new) {
                let verdict = if new < old { "better" } else { "WORSE" };
                differences.push(format!(
                    "{row}, {}: {verdict}, from {} to {}",
                    column.name,
                    rounded(old),
                    rounded(new)
                ));
            }
        }
        differences
    }

    /// The rows with these names, in that order.
    pub fn only<'a>(&self, names: impl Iterator<Item = &'a str>) -> Scoreboard {
        Scoreboard(names.filter_map(|name| Some((name.to_owned(), self.row(name)?.clone()))).collect())
    }

    fn row(&self, name: &str) -> Option<&Figures> {
        self.0.iter().find(|(other, _)| other == name).map(|(_, figures)| figures)
    }
}

fn floor(row: &str, column: &Column, committed: impl Fn(&str) -> Option<f64>) -> f64 {
    let unsteady =
        UNSTEADY.iter().filter(|(name, only, _)| *name == row && only.is_none_or(|only| only == column.name));
    let shares = unsteady.map(|(.., share)| (*share, column.name)).chain(column.floor.share_of);
    shares.filter_map(|(share, of)| Some(share * committed(of)?)).fold(column.floor.least, f64::max)
}

/// To three digits or to a whole number, and to no less than a thousandth.
fn rounded(value: f64) -> String {
    let decimals = [100.0, 10.0, 1.0].iter().take_while(|limit| value < **limit).count();
    if value.fract() == 0.0 { format!("{value}") } else { format!("{:.decimals$}", value.abs()) }
}
