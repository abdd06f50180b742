//! A connection to a QEMU's monitor (QMP).

use anyhow::{Context, Result, bail};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

/// As long as Proxmox gives a resize.
const ANSWER_WITHIN: Duration = Duration::from_secs(60);

/// QEMU serves one at a time, so Proxmox's own calls wait while this exists.
pub struct Monitor(BufReader<UnixStream>);

impl Monitor {
    pub fn connect(path: &Path) -> Result<Monitor> {
        let socket = UnixStream::connect(path).with_context(|| format!("can't reach QEMU at {}", path.display()))?;
        socket.set_read_timeout(Some(ANSWER_WITHIN))?;
        let mut monitor = Monitor(BufReader::new(socket));
        monitor.run("qmp_capabilities", json!({})).map(|_| monitor)
    }

    pub fn run(&mut self, command: &str, arguments: Value) -> Result<Value> {
        // An earlier caller that has given up may have left its answer.
        let id: u32 = rand::random();
        writeln!(self.0.get_mut(), "{}", json!({ "execute": command, "arguments": arguments, "id": id }))?;
        for line in (&mut self.0).lines() {
            let mut reply: Value = line.with_context(|| format!("QEMU doesn't answer {command}"))?.parse()?;
            match reply.get("error") {
                _ if reply["id"] != id => {}
                Some(error) => bail!("QEMU has refused {command}: {}", error["desc"]),
                None => return Ok(reply["return"].take()),
            }
        }
        bail!("QEMU has ended")
    }
}
