//! The report as one page of HTML. It has no script, and its policy lets it load nothing.

use super::{charts, wording};
use crate::cli::figures::{count, time_or_dash};
use crate::cli::print::percent;
use blockpool_admin::Report;
use quick_xml::escape::escape;

pub fn of(report: &Report) -> String {
    let saved = percent(report.saved.ops_percent.map(|percent| percent.max(0.0)));
    let tiles = [
        ("Boots", count(report.boots as u64)),
        ("Median wait", time_or_dash(report.wait_s.median)),
        ("p99 wait", time_or_dash(report.wait_s.p99)),
        ("Array ops saved", saved),
    ];
    let tiles = tiles.map(|(label, value)| format!("<div>{}{}</div>", element("span", label), element("b", &value)));
    let gaps = wording::gaps(report).into_iter().map(|gap| format!(r#"<p class="gap">{}</p>"#, escape(gap)));
    let lines = wording::summary(report).into_iter().map(|(label, text)| element("dt", label) + &element("dd", &text));
    format!(
        r#"<!DOCTYPE html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<title>blockpool report</title>
<style>
{}</style>
<header><h1>blockpool report</h1>{}</header>
{}
<div class="tiles">{}</div>
<dl>{}</dl>
{}{}<footer>A boot is the first five minutes of an attachment. Its wait is the time in which its host had any request
of it to answer, with the attach. The way between the VM and the daemon is not in it. All times are UTC.</footer>
</html>
"#,
        include_str!("page.css"),
        element("p", &wording::span(report)),
        String::from_iter(gaps),
        tiles.concat(),
        String::from_iter(lines),
        slowest(report),
        charts::all(&report.timeline),
    )
}

fn element(tag: &str, text: &str) -> String {
    format!("<{tag}>{}</{tag}>", escape(text))
}

fn slowest(report: &Report) -> String {
    if report.slowest.is_empty() {
        return String::new();
    }
    let header = ["Disk", "Host", "Began", "Wait", "Waited for"].map(|cell| element("th", cell)).concat();
    let row = |boot| format!("<tr>{}</tr>\n", wording::cells(boot).map(|cell| element("td", &cell)).concat());
    let rows = String::from_iter(report.slowest.iter().map(row));
    format!("<section><h2>The slowest boots</h2><table><thead><tr>{header}</tr></thead>\n{rows}</table></section>\n")
}

#[cfg(test)]
mod tests {
    use super::*;
    use blockpool_block::DiskId;
    use blockpool_figures::{Boot, Cause, Digest, Period, Reads, Span, Stage, Waits};
    use std::time::Duration;

    #[test]
    fn names_stay_text_and_a_long_span_shows_its_busiest_hour() {
        let (span, markup) = (Span::last(Duration::from_secs(86_400), 1_800_000_000_000), "<script>&\"");
        let (mut digest, mut waits) = (Digest::new(&span), Waits::default());
        assert!(!of(&Report::of(span, vec![("hv1".into(), Ok(digest.clone()))])).contains("<svg"));
        waits.add(Cause::Array, Duration::from_secs(1));
        // The host's clock is ahead.
        for began in [span.since, span.until + 60_000] {
            let (disk, name, sources, waits) = (DiskId(1), markup.into(), Reads::default(), waits.clone());
            digest.add_boot(&span, Boot { disk, name, began, stage: Stage::Over, waits, requests: 1, sources });
            digest.add_period(&span, &Period { began, millis: 10_000, oldest_unlogged_millis: 1, ..Period::default() });
        }
        let page = of(&Report::of(span, vec![(markup.into(), Ok(digest)), (markup.repeat(2), Err(markup.into()))]));
        assert!(!page.contains("<script") && page.contains("<td>&lt;script&gt;&amp;&quot;</td>"), "{page}");
        assert_eq!(page.matches("<svg").count(), 6);
    }
}
