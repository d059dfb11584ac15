//! The median and the range of a figure over several runs.

use std::fmt::{self, Display, Formatter};

use serde::Serialize;

/// One figure of several runs.
#[derive(Serialize)]
pub struct Spread {
    pub median: f64,
    min: f64,
    max: f64,
}

impl Spread {
    /// Summarizes at least one value.
    pub fn from_values(values: impl Iterator<Item = f64>) -> Self {
        let mut values: Vec<_> = values.collect();
        values.sort_by(f64::total_cmp);
        Self { median: values[values.len() / 2], min: values[0], max: values[values.len() - 1] }
    }
}

impl Display for Spread {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let (Self { median, min, max }, precision) =
            (self, formatter.precision().unwrap_or_default());
        write!(formatter, "{median:.precision$} ({min:.precision$} to {max:.precision$})")
    }
}
