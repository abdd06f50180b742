//! A figure beside its rival's, and the target for their ratio.

pub(super) struct Figure {
    pub(super) name: String,
    pub(super) ours: f64,
    pub(super) rival: f64,
    pub(super) target: Target,
}

/// For the ratio of ours to the rival's.
#[derive(Clone, Copy)]
pub(super) enum Target {
    AtMost(f64),
    AtLeast(f64),
    None,
}

impl Target {
    pub(super) fn judge(self, ratio: f64) -> String {
        let verdict = |met| if met { "met" } else { "missed" };
        match self {
            Target::AtMost(limit) => format!("≤ {limit}: {}", verdict(ratio <= limit)),
            Target::AtLeast(limit) => format!("≥ {limit}: {}", verdict(ratio >= limit)),
            Target::None => String::new(),
        }
    }
}
