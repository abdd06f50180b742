//! The progress bars of long commands.

use indicatif::{ProgressBar, ProgressStyle};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Bars {
    /// On standard error, if that is a terminal.
    Shown,
    Hidden,
}

impl Bars {
    pub(super) fn bytes(self, verb: &'static str, bytes: u64) -> ProgressBar {
        self.bar(verb, bytes, "{prefix} [{wide_bar}] {bytes}/{total_bytes}, {bytes_per_sec}, {eta} left")
    }

    pub(super) fn disks(self, verb: &'static str, disks: usize) -> ProgressBar {
        self.bar(verb, disks as u64, "{prefix} [{wide_bar}] {pos}/{len} disks{msg}")
    }

    pub(super) fn bar(self, verb: &'static str, length: u64, template: &str) -> ProgressBar {
        if self == Bars::Hidden {
            return ProgressBar::hidden();
        }
        let style = ProgressStyle::with_template(template).expect("the templates are valid").progress_chars("=> ");
        ProgressBar::new(length).with_style(style).with_prefix(verb)
    }
}
