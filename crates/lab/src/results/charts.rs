//! The document's charts, as SVG.

use std::path::Path;

use anyhow::Result;
use plotters::coord::Shift;
use plotters::prelude::*;

use super::runs::Runs;
use crate::scenario::Report;

const FONT: &str = "sans-serif";
const SIZE: (u32, u32) = (860, 400);
/// Told apart with any kind of colour vision.
const BLUE: RGBColor = RGBColor(0, 114, 178);
const SKY: RGBColor = RGBColor(86, 180, 233);
const GREEN: RGBColor = RGBColor(0, 158, 115);
const ORANGE: RGBColor = RGBColor(230, 159, 0);
const RED: RGBColor = RGBColor(213, 94, 0);
const GREY: RGBColor = RGBColor(150, 150, 150);

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;
/// A label, a colour, and a value for each second.
type Curve<'a> = (&'a str, RGBColor, Vec<f64>);

pub fn draw(runs: &Runs, folder: &Path) -> Result<()> {
    let chart = |name: &str, height: u32, draw: &dyn Fn(&Area) -> Result<()>| {
        let path = folder.join(format!("{name}.svg"));
        let area = SVGBackend::new(&path, (SIZE.0, height)).into_drawing_area();
        area.fill(&WHITE)?;
        draw(&area)?;
        anyhow::Ok(area.present()?)
    };
    if let Some(storm) = with_series(runs, "storm-small") {
        chart("wait", SIZE.1, &|area| waits(area, runs, storm.scale.spread_s))?;
        chart("sources", SIZE.1, &|area| sources(area, storm))?;
        chart("storm-writes", SIZE.1 * 5 / 4, &|area| writes(area, "storm-small", storm))?;
    }
    if let Some(burst) = with_series(runs, "burst") {
        chart("burst", SIZE.1 * 5 / 4, &|area| writes(area, "burst", burst))?;
    }
    Ok(())
}

fn with_series<'a>(runs: &'a Runs, name: &str) -> Option<&'a Report> {
    runs.reports(name).find(|report| !report.findings.series.is_empty())
}

fn series(report: &Report, name: &str) -> Vec<f64> {
    report.findings.series.get(name).cloned().unwrap_or_default()
}

/// The legend stands to the right of the plot, where it hides nothing.
fn frame<'a, 'b>(
    area: &'a Area<'b>,
    title: &str,
    legend: &[(&str, RGBColor)],
) -> Result<ChartBuilder<'a, 'static, SVGBackend<'b>>> {
    const LEGEND_WIDTH: i32 = 190;
    let left = i32::try_from(SIZE.0)? - LEGEND_WIDTH + 15;
    for ((label, colour), top) in legend.iter().zip((50..).step_by(24)) {
        area.draw(&Rectangle::new([(left, top), (left + 14, top + 14)], colour.filled()))?;
        area.draw(&Text::new(*label, (left + 22, top + 2), (FONT, 16)))?;
    }
    let mut builder = ChartBuilder::on(area);
    builder
        .caption(title, (FONT, 20))
        .margin(10)
        .margin_right(LEGEND_WIDTH)
        .x_label_area_size(45)
        .y_label_area_size(70);
    Ok(builder)
}

fn waits(area: &Area, runs: &Runs, spread_s: f64) -> Result<()> {
    let rivals = [
        ("array", "bare array", RED),
        ("per-host", "a cache per host", ORANGE),
        ("baseline", "blockpool at baseline", GREY),
        ("storm-small", "blockpool", BLUE),
    ];
    let rivals: Vec<_> =
        rivals.iter().filter_map(|(name, label, colour)| Some((with_series(runs, name)?, *label, *colour))).collect();
    let legend: Vec<_> = rivals.iter().map(|(_, label, colour)| (*label, *colour)).collect();
    let mut chart = frame(area, "storm-small: each desktop's storage wait", &legend)?
        .build_cartesian_2d(0.0..spread_s, (0.1..2500.0).log_scale())?;
    let mut mesh = chart.configure_mesh();
    mesh.max_light_lines(0).bold_line_style(GREY.mix(0.3)).label_style((FONT, 15));
    mesh.x_desc("power-on, s").y_desc("wait, s").x_label_formatter(&plain).y_label_formatter(&plain).draw()?;
    for (report, _, colour) in rivals {
        let points = series(report, "power_on_s").into_iter().zip(series(report, "wait_s"));
        chart.draw_series(points.map(|point| Circle::new(point, 2, colour.filled())))?;
    }
    Ok(())
}

fn sources(area: &Area, storm: &Report) -> Result<()> {
    let layers = [
        ("array", "the array", RED),
        ("log", "dirty data", GREEN),
        ("remote", "another host", SKY),
        ("local", "the same host", BLUE),
    ];
    let mut height: Vec<f64> = Vec::new();
    let stack = |(source, label, colour)| {
        let layer = series(storm, &format!("served_{source}_mib"));
        height = layer.iter().zip(height.iter().chain(std::iter::repeat(&0.0))).map(|(a, b)| a + b).collect();
        (label, colour, height.clone())
    };
    let mut curves: Vec<Curve> = layers.into_iter().map(stack).collect();
    curves.reverse();
    over_time(area, "storm-small: where reads were served from", "MiB a second", &curves, true)
}

fn writes(area: &Area, name: &str, report: &Report) -> Result<()> {
    let (upper, lower) = area.split_vertically(area.dim_in_pixel().1 * 3 / 5);
    let curves = [
        ("writes offered", GREY, "offered_write_ops"),
        ("writes accepted", BLUE, "desktop_write_ops"),
        ("array, all", RED, "array_ops"),
        ("array, reads", ORANGE, "array_read_ops"),
    ];
    let curves = curves.into_iter().map(|(label, colour, name)| (label, colour, series(report, name)));
    let curves: Vec<Curve> = curves.filter(|(.., values)| !values.is_empty()).collect();
    over_time(&upper, &format!("{name}: writes and the array's load"), "ops a second", &curves, false)?;
    over_time(
        &lower,
        "",
        "MiB",
        &[("dirty data", GREEN, series(report, "dirty_mib").into_iter().skip(1).collect())],
        true,
    )
}

fn over_time(area: &Area, title: &str, unit: &str, curves: &[Curve], filled: bool) -> Result<()> {
    let seconds = curves.iter().map(|(.., values)| values.len()).max().unwrap_or(1) as f64;
    let top = curves.iter().flat_map(|(.., values)| values).fold(1.0, |top: f64, value| top.max(*value));
    let legend: Vec<_> = curves.iter().map(|(label, colour, _)| (*label, *colour)).collect();
    let mut chart = frame(area, title, &legend)?.build_cartesian_2d(0.0..seconds, 0.0..top * 1.05)?;
    let mut mesh = chart.configure_mesh();
    mesh.max_light_lines(0).bold_line_style(GREY.mix(0.3)).label_style((FONT, 15)).y_labels(6);
    mesh.x_desc("time, s").y_desc(unit).x_label_formatter(&plain).y_label_formatter(&plain).draw()?;
    for (_, colour, values) in curves {
        let points = values.iter().enumerate().map(|(second, value)| (second as f64 + 0.5, *value));
        if filled {
            chart.draw_series(AreaSeries::new(points, 0.0, colour))?;
        } else {
            chart.draw_series(LineSeries::new(points, colour.stroke_width(2)))?;
        }
    }
    Ok(())
}

fn plain(value: &f64) -> String {
    ((value * 1e3).round() / 1e3).to_string()
}
