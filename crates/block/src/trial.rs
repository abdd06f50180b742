//! Switches for comparing designs on real processes.

/// The number in the environment variable `TRIAL_<name>`, read once.
#[macro_export]
macro_rules! trial {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::OnceLock<f64> = std::sync::OnceLock::new();
        *VALUE.get_or_init(|| std::env::var(concat!("TRIAL_", $name)).map_or($default, |text| text.parse().unwrap()))
    }};
}
