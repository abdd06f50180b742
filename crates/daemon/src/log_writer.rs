//! Writes the daemon's log on a thread of its own, so that a reader that stalls stops nothing else (R30).
//!
//! Whoever logs still waits a moment for the line to be out, so that a daemon that is killed or exits has said why.

use std::io::{self, Write};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

/// Further lines are dropped, and counted.
const MOST_WAITING_LINES: usize = 1024;
const WAIT_FOR_LINE: Duration = Duration::from_millis(250);
/// After a line has taken longer, nobody waits for this long.
const NO_WAITING_FOR: Duration = Duration::from_secs(10);
const WAIT_AT_END: Duration = Duration::from_secs(2);

pub struct LogWriter {
    /// Each line comes with a way to say that it is out.
    lines: SyncSender<(Vec<u8>, SyncSender<()>)>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    dropped_lines: u64,
    stalled_at: Option<Instant>,
}

impl LogWriter {
    pub fn start(mut output: impl Write + Send + 'static) -> io::Result<Arc<LogWriter>> {
        let (lines, queue) = sync_channel::<(Vec<u8>, SyncSender<()>)>(MOST_WAITING_LINES);
        std::thread::Builder::new().name("log".into()).spawn(move || {
            for (line, done) in queue {
                let _ = output.write_all(&line);
                let _ = done.send(());
            }
        })?;
        Ok(Arc::new(LogWriter { lines, state: Mutex::default() }))
    }
}

/// When it is dropped, it waits a little for the lines that nobody has waited for.
pub struct LastLines(pub Arc<LogWriter>);

impl Drop for LastLines {
    fn drop(&mut self) {
        let (done, is_out) = sync_channel(1);
        if self.0.lines.try_send((Vec::new(), done)).is_ok() {
            let _ = is_out.recv_timeout(WAIT_AT_END);
        }
    }
}

impl Write for &LogWriter {
    /// Takes one whole line.
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let lock = || self.state.lock().unwrap_or_else(PoisonError::into_inner);
        let (mut state, (done, is_out)) = (lock(), sync_channel(1));
        let mut text = match state.dropped_lines {
            0 => Vec::new(),
            lines => format!("{lines} lines of this log were dropped, because nothing was reading it\n").into(),
        };
        text.extend(line);
        let is_queued = self.lines.try_send((text, done)).is_ok();
        state.dropped_lines = if is_queued { 0 } else { state.dropped_lines + 1 };
        let waits = is_queued && state.stalled_at.is_none_or(|at| at.elapsed() > NO_WAITING_FOR);
        drop(state);
        if waits && is_out.recv_timeout(WAIT_FOR_LINE).is_err() {
            lock().stalled_at = Some(Instant::now());
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{BufRead, BufReader};

    #[test]
    fn lines_that_nobody_reads_are_dropped_and_counted() {
        let (reader, pipe) = io::pipe().unwrap();
        let writer = LogWriter::start(pipe).unwrap();
        let (line, sent) = (format!("{}\n", "x".repeat(1000)), 5000);
        (0..sent).for_each(|_| (&*writer).write_all(line.as_bytes()).unwrap());
        let dropped = writer.state.lock().unwrap().dropped_lines;
        assert!(dropped > 0);

        let lines = BufReader::new(reader).lines().map(Result::unwrap);
        let mut lines = lines.map(|line| line.split(' ').next().unwrap().parse::<u64>().unwrap_or(1));
        let mut accounted_for = dropped;
        while accounted_for < sent {
            accounted_for += lines.next().unwrap();
        }
        (&*writer).write_all(line.as_bytes()).unwrap();
        assert_eq!(lines.next(), Some(dropped));
    }
}
