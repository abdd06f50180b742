//! What a run found, for people and for scripts.

use std::collections::BTreeMap;
use std::path::Path;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use super::indexes::coverage;
use super::{Coverage, Rival, Scale, Scenario, Setup, Start};
use crate::cluster::Backend;
use crate::json_file;

/// What a scenario has to say.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    /// Numbers, named with their units, in named groups.
    #[serde(flatten)]
    pub figures: Map<String, Value>,
    /// What charts are drawn from.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub series: BTreeMap<String, Vec<f64>>,
}

impl Findings {
    pub fn with(mut self, name: &str, figures: Value) -> Findings {
        self.figures.insert(name.to_owned(), rounded(figures));
        self
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub scenario: Scenario,
    pub against: Rival,
    #[serde(default)]
    pub backend: Backend,
    /// Absent for the scenarios that prepare the cache in a way of their own.
    pub start: Option<Start>,
    #[serde(default)]
    pub vary: bool,
    /// The other conditions, as they are given on the command line.
    #[serde(default, rename = "conditions", skip_serializing_if = "String::is_empty")]
    pub further: String,
    /// Absent in reports from before images had an index.
    pub index: Option<Coverage>,
    pub seed: u64,
    /// Whether the scenario was run at other sizes than its own.
    pub scaled: bool,
    pub scale: Scale,
    #[serde(flatten)]
    pub findings: Findings,
}

impl Report {
    pub fn new(setup: &Setup, findings: Findings) -> Report {
        let Setup { scenario, against, backend, conditions, seed, .. } = *setup;
        let further = conditions.further();
        let is_changed = !setup.settings.is_empty() || conditions.earlier_desktops.is_some();
        let scaled = setup.scale != Scale::of(scenario) || is_changed || !further.is_empty();
        let has_start = scenario.is_storm() || matches!(scenario, Scenario::Workday | Scenario::Stream);
        let (start, vary) = (has_start.then_some(conditions.start), conditions.vary);
        let index = Some(coverage(setup));
        Report {
            scenario,
            against,
            backend,
            start,
            vary,
            further,
            index,
            seed,
            scaled,
            scale: setup.scale.clone(),
            findings,
        }
    }

    /// The figure at a path such as `wait_s/p99`.
    pub fn figure(&self, path: &str) -> Option<f64> {
        let (group, rest) = path.split_at(path.find('/').unwrap_or(path.len()));
        let value = self.findings.figures.get(group)?.pointer(rest)?;
        value.as_f64().or(value.as_bool().map(f64::from))
    }

    /// Prints the figures a group to a line and then as one line of JSON. Only the file gets the series.
    pub fn publish(mut self, file: Option<&Path>) -> anyhow::Result<()> {
        if let Some(path) = file {
            json_file::write(path, &self)?;
        }
        self.findings.series.clear();
        let report = serde_json::to_value(&self)?;
        for (name, value) in report.as_object().into_iter().flatten().filter(|(_, value)| !value.is_null()) {
            println!("{name:<18} {}", in_words(value));
        }
        println!("{report}");
        Ok(())
    }
}

fn in_words(value: &Value) -> String {
    match value {
        Value::Object(fields) => {
            let present = fields.iter().filter(|(_, value)| !value.is_null());
            let field = |(name, value): (&String, &Value)| match value {
                Value::Object(_) => format!("{name} ({})", in_words(value)),
                _ => format!("{name} {}", in_words(value)),
            };
            present.map(field).collect::<Vec<_>>().join(", ")
        }
        Value::String(text) => text.clone(),
        other => other.to_string(),
    }
}

fn rounded(value: Value) -> Value {
    match value {
        Value::Object(fields) => fields.into_iter().map(|(name, value)| (name, rounded(value))).collect(),
        Value::Array(values) => values.into_iter().map(rounded).collect(),
        Value::Number(number) => match number.as_f64() {
            Some(x) if x.abs() >= 1000.0 || x.fract() == 0.0 => Value::from(x.round() as i64),
            x => x.map(four_digits).into(),
        },
        other => other,
    }
}

pub fn four_digits(x: f64) -> f64 {
    format!("{x:.3e}").parse().unwrap_or(x)
}
