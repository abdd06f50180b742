//! Progress bars.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};

pub fn progress_bar(title: &str, desktops: usize) -> ProgressBar {
    styled(title, "{msg} [{elapsed_precise}] {wide_bar} {pos}/{len} desktops", ProgressBar::new(desktops as u64))
}

pub fn spinner(title: &str) -> ProgressBar {
    styled(title, "{msg} [{elapsed_precise}] {spinner}", ProgressBar::new_spinner())
}

fn styled(title: &str, template: &str, bar: ProgressBar) -> ProgressBar {
    // A log shows no bars, so it gets a line for each stage.
    if bar.is_hidden() {
        eprintln!("{title}...");
    }
    bar.set_style(ProgressStyle::with_template(template).expect("the template is valid"));
    bar.set_message(title.to_owned());
    bar.enable_steady_tick(Duration::from_millis(250));
    bar
}
