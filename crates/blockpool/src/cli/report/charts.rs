//! The page's charts. Only their columns are SVG, so they stretch to any width while their labels keep their size.

use crate::cli::figures::{count, moment, time};
use blockpool_admin::{Percentiles, Timeline};
use std::ops::Range;

/// Each is then two pixels wide on a phone.
const MOST_COLUMNS: usize = 144;
const FEWEST_STEPS: usize = 12;
const HOUR_MILLIS: u64 = 3_600_000;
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

fn section(title: &str, timeline: &Timeline, waits: &[Vec<f64>], steps: Range<usize>) -> String {
    let width = steps.len().div_ceil(MOST_COLUMNS);
    let peaks = |ops: &[u64]| {
        ops[steps.clone()]
            .chunks(width)
            .map(|ops| timeline.per_second(ops.iter().copied().max().unwrap_or(0)))
            .collect()
    };
    let columns = Vec::from_iter(waits[steps.clone()].chunks(width).map(<[_]>::concat));
    let boots = columns.iter().map(|waits| waits.len() as f64).collect();
    let percentiles = columns.iter().cloned().map(Percentiles::of);
    let (longest, median) = percentiles.map(|it| (it.longest.unwrap_or(0.0), it.median.unwrap_or(0.0))).unzip();
    let times = Vec::from_iter((0..=columns.len()).map(|it| moment(timeline.span.start_of(steps.start + it * width))));
    let each = crate::cli::print::seconds((width as u64 * timeline.span.step_millis) as f64 / 1e3);
    let whole = |value: f64| count(value.round() as u64);
    let ops = [("asked for by guests", peaks(&timeline.guest_ops)), ("sent to the array", peaks(&timeline.array_ops))];
    let charts = [
        chart(&format!("Boots begun in each {each}"), &[("boots", boots)], &times, whole, 2.0),
        chart("Their storage wait", &[("longest", longest), ("median", median)], &times, time, 0.002),
        chart("Ops a second, at their peak", &ops, &times, whole, 2.0),
    ];
    format!("<section><h2>{title}</h2>{}</section>\n", charts.concat())
}

/// The last series is drawn in front, in the strong colour. `times` has each column's start, and the last one's end.
fn chart(title: &str, series: &[Series], times: &[String], label: fn(f64) -> String, least_top: f64) -> String {
    let top = round_up(series.iter().flat_map(|(_, values)| values).copied().fold(least_top, f64::max));
    let class = |place: usize| if place + 1 == series.len() { "front" } else { "back" };
    let (mut legend, mut columns) = (String::new(), String::new());
    for (place, (name, values)) in series.iter().enumerate() {
        if series.len() > 1 {
            legend += &format!(r#" <span class="key"><i class="{}"></i>{name}</span>"#, class(place));
        }
        for (x, value) in values.iter().enumerate().filter(|(_, value)| **value > 0.0) {
            let (height, hint) = ((100.0 * value / top).max(0.7), format!("{}, {name}: {}", times[x], label(*value)));
            let shape = format!(r#"x="{x}.06" width=".88" y="{:.1}" height="{height:.1}""#, 100.0 - height);
            columns += &format!(r#"<rect class="{}" {shape}><title>{hint}</title></rect>"#, class(place));
        }
    }
    format!(
        r#"<figure><figcaption><b>{title}</b>{legend}</figcaption>
<div class="y"><span>{}</span><span>{}</span><span>0</span></div>
<svg role="img" aria-label="{title}" viewBox="0 0 {} 100" preserveAspectRatio="none">{columns}</svg>
<div class="x"><span>{}</span><span>{}</span></div></figure>
"#,
        label(top),
        label(top / 2.0),
        times.len() - 1,
        times[0],
        times[times.len() - 1]
    )
}

/// To a number whose half is round too.
fn round_up(value: f64) -> f64 {
    let power = 10f64.powf(value.log10().floor());
    [1.0, 2.0, 4.0, 6.0, 8.0].map(|digit| digit * power).into_iter().find(|top| *top >= value).unwrap_or(10.0 * power)
}
