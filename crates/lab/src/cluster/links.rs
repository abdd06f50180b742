//! Links that are narrow, slow and uneven, in a lab's own network.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use super::Node;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default)]
pub struct Links {
    /// The bytes a second of each host's link, each way, such as 300MB. With 100MB..300MB the hosts differ. Needs root
    #[arg(long, value_name = "BYTES", value_parser = speeds)]
    pub link_speed: Option<Span>,
    /// The same for the array's link
    #[arg(long, value_name = "BYTES", value_parser = speed)]
    pub array_link_speed: Option<f64>,
    /// Added to each round trip, such as 1ms. With 1ms..20ms the hosts differ. Needs root
    #[arg(long, value_name = "TIME", value_parser = times)]
    pub round_trip: Option<Span>,
}

/// A figure of the first host and of the last. From each host to the next it changes by the same factor.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    first: f64,
    last: f64,
}

impl Links {
    pub fn are_shaped(&self) -> bool {
        *self != Links::default()
    }

    pub(super) fn bytes_per_second(&self, node: Node, hosts: usize) -> Option<f64> {
        match node {
            Node::Host(_) => self.link_speed.map(|span| span.at(node, hosts)),
            Node::Array => self.array_link_speed,
            Node::Etcd(_) => None,
        }
    }

    /// Of all that the node sends. So the round trip between two nodes is the mean of their figures.
    pub(super) fn delay(&self, node: Node, hosts: usize) -> Option<Duration> {
        self.round_trip.map(|span| Duration::from_secs_f64(span.at(node, hosts) / 2.0))
    }

    /// As they are given on the command line.
    pub fn options(&self) -> impl Iterator<Item = String> {
        let speed = self.link_speed.map(|span| format!("--link-speed {}", span.show(1e6, "MB")));
        let array = self.array_link_speed.map(|speed| format!("--array-link-speed {}MB", speed / 1e6));
        let round_trip = self.round_trip.map(|span| format!("--round-trip {}", span.show(1e-3, "ms")));
        [speed, array, round_trip].into_iter().flatten()
    }
}

impl Span {
    fn parse(text: &str, one: impl Fn(&str) -> Result<f64, String>) -> Result<Span, String> {
        let (first, last) = text.split_once("..").unwrap_or((text, text));
        Ok(Span { first: one(first)?, last: one(last)? })
    }

    /// The array and etcd are like the first host.
    fn at(self, node: Node, hosts: usize) -> f64 {
        let Node::Host(host @ 1..) = node else { return self.first };
        self.first * (self.last / self.first).powf(host as f64 / (hosts - 1) as f64)
    }

    fn show(self, unit: f64, name: &str) -> String {
        let [first, last] = [self.first, self.last].map(|figure| format!("{}{name}", (figure / unit) as f32));
        if first == last { first } else { format!("{first}..{last}") }
    }
}

fn above_zero(figure: Result<f64, impl fmt::Display>) -> Result<f64, String> {
    let figure = figure.map_err(|error| error.to_string())?;
    if figure > 0.0 { Ok(figure) } else { Err("it must be more than 0".into()) }
}

fn speed(text: &str) -> Result<f64, String> {
    above_zero(ByteSize::from_str(text).map(|size| size.0 as f64))
}

fn speeds(text: &str) -> Result<Span, String> {
    Span::parse(text, speed)
}

fn times(text: &str) -> Result<Span, String> {
    Span::parse(text, |text| above_zero(humantime::parse_duration(text).map(|time| time.as_secs_f64())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uneven_links_change_by_one_factor_from_the_first_host_to_the_last() {
        let links = Links { round_trip: times("2ms..32ms").ok(), link_speed: speeds("300MB").ok(), ..Links::default() };
        let nodes = [Node::Array, Node::Host(0), Node::Host(1), Node::Host(2)];
        assert_eq!(nodes.map(|node| links.delay(node, 3).unwrap()), [1, 1, 4, 16].map(Duration::from_millis));
        assert_eq!(nodes.map(|node| links.bytes_per_second(node, 3)), [None, Some(3e8), Some(3e8), Some(3e8)]);
        assert_eq!(Vec::from_iter(links.options()), ["--link-speed 300MB", "--round-trip 2ms..32ms"]);
        assert!(times("0s..1ms").is_err() && speeds("fast").is_err());
    }
}
