//! Reads a process's Prometheus metrics.

use anyhow::{Context, Result, ensure};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(10);

/// One scrape, as the text that was served.
#[derive(Clone, Debug, Default)]
pub struct Metrics(pub String);

/// Fetches `http://ADDRESS:PORT/PATH`.
pub fn scrape(url: &str) -> Result<Metrics> {
    let (address, path) = url.strip_prefix("http://").and_then(|rest| rest.split_once('/')).context("not a URL")?;
    let fetch = || -> Result<String> {
        let mut stream = TcpStream::connect_timeout(&address.parse::<SocketAddr>()?, TIMEOUT)?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        stream.write_all(format!("GET /{path} HTTP/1.0\r\nHost: {address}\r\n\r\n").as_bytes())?;
        let mut response = String::new();
        stream.read_to_string(&mut response)?;
        let (head, body) = response.split_once("\r\n\r\n").context("the response has no body")?;
        ensure!(head.split(' ').nth(1) == Some("200"), "{}", head.lines().next().unwrap_or_default());
        Ok(body.to_owned())
    };
    fetch().map(Metrics).with_context(|| format!("can't read {url}"))
}

impl Metrics {
    /// Each series of that name, as its labels (`op="read"`) and its value.
    pub fn series<'a>(&'a self, name: &'a str) -> impl Iterator<Item = (&'a str, f64)> {
        self.0.lines().filter_map(move |line| {
            let (labels, value) = line.strip_prefix(name)?.rsplit_once(' ')?;
            let labels = if labels.is_empty() { labels } else { labels.strip_prefix('{')?.strip_suffix('}')? };
            Some((labels, value.parse().ok()?))
        })
    }

    /// Over all series of that name; 0 if there is none.
    pub fn sum(&self, name: &str) -> f64 {
        self.get(name, "")
    }

    /// Over the series that have `label`, written as `op="read"`.
    pub fn get(&self, name: &str, label: &str) -> f64 {
        self.series(name).filter(|(labels, _)| labels.contains(label)).fold(0.0, |sum, (_, value)| sum + value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_match_whole() {
        let metrics = Metrics("# ops 9\nops{op=\"read\"} 1\nops{op=\"write\"} 2\nops_failed 4\nup 1\n".to_owned());
        assert_eq!((metrics.sum("ops"), metrics.get("ops", "op=\"write\""), metrics.sum("up")), (3.0, 2.0, 1.0));
    }
}
