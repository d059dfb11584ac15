//! Lists as aligned tables, or as one JSON line for each item.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use serde::Serialize;
use vireo_protocol::Timestamp;

use crate::output::{Output, escape_text};

/// Prints `items`, or the note `empty_note` if there is none.
pub(crate) fn print_table<T: Serialize>(
    output: Output,
    items: &[T],
    empty_note: &str,
    header: &[impl ToString],
    format_row: impl Fn(&T) -> Vec<String>,
) -> Result<()> {
    if items.is_empty() {
        output.print_note(empty_note);
        return Ok(());
    }
    if output.is_json() {
        return items.iter().try_for_each(|item| output.print_result(item, ""));
    }
    let header = header.iter().map(ToString::to_string).collect();
    output.print_result(&(), format_table([header].into_iter().chain(items.iter().map(format_row))))
}

/// Each row stays on one line, whatever its cells contain.
pub(crate) fn format_table(rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let escape_cell = |cell: String| escape_text(&cell.replace(['\n', '\t'], " "));
    let mut table = comfy_table::Table::new();
    table.load_style(comfy_table::presets::NOTHING);
    table.add_rows(rows.into_iter().map(|row| row.into_iter().map(escape_cell)));
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

/// Formats a duration with its two largest units.
pub(crate) fn format_milliseconds(milliseconds: Option<u64>) -> String {
    format_optional(milliseconds.map(|milliseconds| {
        let text = humantime::format_duration(Duration::from_secs(milliseconds / 1000)).to_string();
        text.split(' ').take(2).collect::<Vec<_>>().join(" ")
    }))
}

pub(super) fn format_time(time: Timestamp) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(time.0)).to_string()
}

pub(crate) fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "-".into(), |value| value.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cells_are_aligned_and_cannot_add_lines() {
        let rows = [["日本", "a\nb"], ["x", "\u{1b}"]].map(|row| row.map(String::from).to_vec());
        assert_eq!(format_table(rows), "日本  a b\nx     \\u{1b}");
    }
}
