//! Markdown.

#[derive(Default)]
pub struct Page(pub String);

impl Page {
    pub fn heading(&mut self, text: &str) {
        self.text(&format!("### {text}"));
    }

    pub fn text(&mut self, text: &str) {
        self.0 += &format!("\n{text}\n");
    }

    /// The first heading is that of the rows' names.
    pub fn table(&mut self, headings: &[&str]) {
        self.0 += &format!("\n| {} |\n|---|{}\n", headings.join(" | "), "--:|".repeat(headings.len() - 1));
    }

    pub fn row(&mut self, name: &str, values: impl IntoIterator<Item = f64>) {
        let cells: Vec<String> = values.into_iter().map(number).collect();
        self.0 += &format!("| {name} | {} |\n", cells.join(" | "));
    }
}

/// An infinite time is one that the run never came to.
pub fn number(value: f64) -> String {
    match value.abs() {
        _ if value.is_nan() => String::new(),
        f64::INFINITY => "never".to_owned(),
        0.0 => "0".to_owned(),
        100.0.. => format!("{value:.0}"),
        10.0.. => format!("{value:.1}").trim_end_matches(".0").to_owned(),
        0.1.. => format!("{value:.2}").trim_end_matches(".00").to_owned(),
        _ => format!("{value:.3}"),
    }
}
