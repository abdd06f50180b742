//! The progress bars of long commands.

use indicatif::{ProgressBar, ProgressStyle};
use std::time::Duration;
use tokio::time::sleep;

const SHOW_WAIT_AFTER: Duration = Duration::from_secs(1);
const TICK_EVERY: Duration = Duration::from_millis(100);

tokio::task_local! {
    /// That of the check which this task is making. The store's own code does the reading, and knows of no bar.
    static CHECKING: ProgressBar;
}

/// For whoever reads a folder or a volume on behalf of the store.
pub(crate) fn count_read(bytes: u64) {
    _ = CHECKING.try_with(|bar| bar.inc(bytes));
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Bars {
    /// On standard error, if that is a terminal.
    Shown,
    Hidden,
}

impl Bars {
    pub(crate) fn bytes(self, verb: &'static str, bytes: u64) -> ProgressBar {
        self.bar(verb, bytes, "{prefix} [{wide_bar}] {bytes}/{total_bytes}, {bytes_per_sec}, {eta} left")
    }

    pub(crate) fn disks(self, verb: &'static str, disks: usize) -> ProgressBar {
        self.bar(verb, disks as u64, "{prefix} [{wide_bar}] {pos}/{len} disks{msg}")
    }

    /// Shows what `check` reads. How much a disk has written is not known beforehand, so there is no estimate.
    pub(crate) async fn while_checking<T>(self, what: &str, check: impl Future<Output = T>) -> T {
        let bar =
            self.bar("checking", u64::MAX, "{prefix} {msg}: {bytes}, {bytes_per_sec}").with_message(what.to_owned());
        CHECKING.scope(bar, Box::pin(check)).await
    }

    /// For a report, which is mostly there before a bar could be read.
    pub(crate) async fn while_asking<T>(self, report: impl Future<Output = T>) -> T {
        let show = async {
            sleep(SHOW_WAIT_AFTER).await;
            let bar = self.bar("asking etcd, the array and the hosts", u64::MAX, "{prefix} {spinner}");
            loop {
                bar.tick();
                sleep(TICK_EVERY).await;
            }
        };
        tokio::select! {
            report = report => report,
            never = show => never,
        }
    }

    pub(crate) fn bar(self, verb: &'static str, length: u64, template: &str) -> ProgressBar {
        if self == Bars::Hidden {
            return ProgressBar::hidden();
        }
        let style = ProgressStyle::with_template(template).expect("the templates are valid").progress_chars("=> ");
        ProgressBar::new(length).with_style(style).with_prefix(verb)
    }
}
