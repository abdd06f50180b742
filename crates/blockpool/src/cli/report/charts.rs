//! The page's charts. Only their columns are SVG, so they stretch to any width while their labels keep their size.

use crate::cli::figures::{count, moment, time};
use crate::cli::print;
use blockpool_admin::{Percentiles, Timeline};
use blockpool_figures::{Span, UnixMillis};
use std::ops::Range;

/// Each is then two pixels wide on a phone.
const MOST_COLUMNS: usize = 150;
const MOST_TICKS: usize = 5;
const ROUND_SECONDS: [u64; 17] =
    [10, 20, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10_800, 21_600, 43_200, 86_400, 172_800, 604_800];
const FEWEST_STEPS: usize = 12;
const HOUR_MILLIS: u64 = 3_600_000;
const DAY_MILLIS: u64 = 24 * HOUR_MILLIS;
/// In a longer time, a storm is only a few columns, so its hour gets charts of its own.
const HOURS_WITHOUT_ZOOM: usize = 3;

/// A name for the legend, and a value for each column.
type Series = (&'static str, Vec<f64>);

/// Sections with a heading each. They leave out the idle time at both ends.
pub fn all(timeline: &Timeline) -> String {
    let mut waits = vec![Vec::new(); timeline.span.steps()];
    for (began, wait) in &timeline.boots {
        let step = (timeline.span.step_of(*began) as usize).min(waits.len() - 1);
        waits[step].push(*wait);
    }
    let is_busy =
        |step: &usize| timeline.guest_ops[*step] > 0 || timeline.array_ops[*step] > 0 || !waits[*step].is_empty();
    let Some((first, last)) = (0..waits.len()).find(is_busy).zip((0..waits.len()).rfind(is_busy)) else {
        return String::new();
    };
    let (whole, hour) = (
        first.min((last + 1).saturating_sub(FEWEST_STEPS))..last + 1,
        (HOUR_MILLIS / timeline.span.step_millis) as usize,
    );
    let zoom = (whole.len() > HOURS_WITHOUT_ZOOM * hour && !timeline.boots.is_empty()).then(|| busiest(&waits, hour));
    let zoom = zoom.map(|steps| section("The hour with most boots", timeline, &waits, steps));
    zoom.unwrap_or_default() + &section("Over time", timeline, &waits, whole)
}

/// Of all the runs of steps that have most boots, the middle one.
fn busiest(waits: &[Vec<f64>], steps: usize) -> Range<usize> {
    let boots = Vec::from_iter(waits.windows(steps).map(|window| window.iter().map(Vec::len).sum::<usize>()));
    let first = (0..boots.len()).rev().max_by_key(|start| boots[*start]).unwrap_or(0);
    let start = first + boots[first..].iter().take_while(|count| **count == boots[first]).count() / 2;
    start..start + steps
}

/// The shortest round time, in milliseconds, that cuts these steps into no more than so many parts.
fn round_time(span: &Span, steps: &Range<usize>, most_parts: usize) -> u64 {
    let least = (steps.len() as u64 * span.step_millis).div_ceil(most_parts as u64);
    let mut times = ROUND_SECONDS.iter().map(|seconds| seconds * 1000);
    times.find(|time| *time >= least && time.is_multiple_of(span.step_millis)).unwrap_or(least)
}

fn section(title: &str, timeline: &Timeline, waits: &[Vec<f64>], steps: Range<usize>) -> String {
    let span = &timeline.span;
    let (width, tick) = (round_time(span, &steps, MOST_COLUMNS), round_time(span, &steps, MOST_TICKS));
    let steps = Vec::from_iter(steps);
    let columns = Vec::from_iter(steps.chunk_by(|a, b| span.start_of(*a) / width == span.start_of(*b) / width));
    let axis = Axis { start: span.start_of(steps[0]) / width * width, width, tick, columns: columns.len() as u64 };
    let peaks = |ops: &[u64]| {
        columns.iter().map(|steps| timeline.per_second(steps.iter().map(|it| ops[*it]).max().unwrap_or(0))).collect()
    };
    let waits = columns.iter().map(|steps| Vec::from_iter(steps.iter().flat_map(|it| &waits[*it]).copied()));
    let boots = waits.clone().map(|waits| waits.len() as f64).collect();
    let percentiles = waits.map(Percentiles::of);
    let (longest, median) = percentiles.map(|it| (it.longest.unwrap_or(0.0), it.median.unwrap_or(0.0))).unzip();
    let (each, whole) = (print::seconds(width as f64 / 1e3), |value: f64| count(value.round() as u64));
    let ops = [("asked for by guests", peaks(&timeline.guest_ops)), ("sent to the array", peaks(&timeline.array_ops))];
    let charts = [
        chart(&format!("Boots begun in each {each}"), &[("boots", boots)], &axis, whole, 2.0),
        chart("Their storage wait", &[("longest", longest), ("median", median)], &axis, time, 0.002),
        chart("Ops a second, at their peak", &ops, &axis, whole, 2.0),
    ];
    format!("<section><h2>{title} <small>from {}</small></h2>{}</section>\n", moment(axis.start), charts.concat())
}

/// The time below a chart. All but `columns` are milliseconds.
struct Axis {
    start: UnixMillis,
    width: u64,
    tick: u64,
    columns: u64,
}

impl Axis {
    fn labels(&self) -> String {
        // The part of `2027-01-11 07:30:00` that tells one tick from the next.
        let part = match self.tick {
            ..60_000 => 11..19,
            60_000..DAY_MILLIS => 11..16,
            _ => 5..10,
        };
        let length = self.columns * self.width;
        let ticks = (self.start.next_multiple_of(self.tick)..self.start + length).step_by(self.tick as usize);
        let label = |time| {
            let percent = 100.0 * (time - self.start) as f64 / length as f64;
            format!(r#"<span style="left:{percent:.1}%">{}</span>"#, &moment(time)[part.clone()])
        };
        ticks.map(label).collect()
    }
}

/// The last series has the strong colour. In each column the lower value is drawn in front.
fn chart(title: &str, series: &[Series], axis: &Axis, label: fn(f64) -> String, least_top: f64) -> String {
    let top = round_up(series.iter().flat_map(|(_, values)| values).copied().fold(least_top, f64::max));
    let (mut legend, mut bars) = (String::new(), Vec::new());
    for (place, (name, values)) in series.iter().enumerate() {
        let class = if place + 1 == series.len() { "strong" } else { "pale" };
        if series.len() > 1 {
            legend += &format!(r#" <span class="key"><i class="{class}"></i>{name}</span>"#);
        }
        for (x, value) in (0..).zip(values).filter(|(_, value)| **value > 0.0) {
            let hint = format!("{}, {name}: {}", moment(axis.start + x * axis.width), label(*value));
            let height = (100.0 * value / top).max(0.7);
            let shape = format!(r#"x="{x}.06" width=".88" y="{:.1}" height="{height:.1}""#, 100.0 - height);
            bars.push((height, format!(r#"<rect class="{class}" {shape}><title>{hint}</title></rect>"#)));
        }
    }
    bars.sort_by(|a, b| b.0.total_cmp(&a.0));
    format!(
        r#"<figure><figcaption><b>{title}</b>{legend}</figcaption>
<div class="y"><span>{}</span><span>{}</span><span>0</span></div>
<svg role="img" aria-label="{title}" viewBox="0 0 {} 100" preserveAspectRatio="none">{}</svg>
<div class="x">{}</div></figure>
"#,
        label(top),
        label(top / 2.0),
        axis.columns,
        String::from_iter(bars.into_iter().map(|(_, bar)| bar)),
        axis.labels()
    )
}

/// To a number whose half is round too.
fn round_up(value: f64) -> f64 {
    let power = 10f64.powf(value.log10().floor());
    [1.0, 2.0, 4.0, 6.0, 8.0].map(|digit| digit * power).into_iter().find(|top| *top >= value).unwrap_or(10.0 * power)
}
