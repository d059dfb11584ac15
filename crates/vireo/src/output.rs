//! Results and errors, as text for people or as JSON Lines for scripts.

use std::{
    fmt::Display,
    io::{self, Write},
};

use serde::Serialize;

use crate::error::get_error_code;

/// Writes everything that a command prints. Text is escaped, so it may contain remote input.
#[derive(Clone, Copy)]
pub struct Output {
    json: bool,
}

impl Output {
    pub(crate) fn new(json: bool) -> Self {
        Self { json }
    }

    /// Returns whether `--json` was given, in which case a command shows no progress bar or prompt.
    pub fn is_json(self) -> bool {
        self.json
    }

    /// Prints one result on stdout: `value` as a JSON line with `--json`, otherwise `text`.
    pub fn print_result(self, value: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
        self.print_results([(value, text)])
    }

    /// Like [`Self::print_result`] for each of `results`, with fewer writes.
    pub fn print_results(
        self,
        results: impl IntoIterator<Item = (impl Serialize, impl Display)>,
    ) -> anyhow::Result<()> {
        let mut stdout = io::BufWriter::new(io::stdout().lock());
        for (value, text) in results {
            let line = match self.json {
                true => encode_json(&value)?,
                false => escape_text(&text.to_string()),
            };
            writeln!(stdout, "{line}").map_err(StdoutError)?;
        }
        Ok(stdout.flush().map_err(StdoutError)?)
    }

    /// Prints a progress note or hint on stderr, unless `--json` was given.
    pub fn print_note(self, text: impl Display) {
        if !self.json {
            // A failure to write to stderr cannot be reported anywhere.
            let _ = writeln!(io::stderr().lock(), "{}", escape_text(&text.to_string()));
        }
    }

    /// Prints `error` with its causes: `{"code", "detail"}` on stdout with `--json`, otherwise on stderr.
    pub fn print_error(self, error: &anyhow::Error) {
        let detail = format!("{error:#}");
        match error.downcast_ref::<StdoutError>() {
            // The reader has exited, as in `vireo timeline | head`.
            Some(StdoutError(cause)) if cause.kind() == io::ErrorKind::BrokenPipe => {}
            None if self.json => {
                let value = serde_json::json!({ "code": get_error_code(error), "detail": detail });
                // The exit code still reports the failure if stdout is closed.
                let _ = self.print_result(&value, "");
            }
            _ => Self::new(false).print_note(format_args!("error: {detail}")),
        }
    }
}

/// Replaces each character that a terminal would interpret, except newline and tab, with `\u{..}`.
pub fn escape_text(text: &str) -> String {
    replace_terminal_controls(text, |character| character.escape_unicode().to_string())
}

/// Encodes `value` and also escapes the controls that JSON allows unescaped, such as C1.
fn encode_json(value: &impl Serialize) -> serde_json::Result<String> {
    let json = serde_json::to_string(value)?;
    Ok(replace_terminal_controls(&json, |character| format!("\\u{:04x}", u32::from(character))))
}

fn replace_terminal_controls(text: &str, escape: impl Fn(char) -> String) -> String {
    // A fold without an early exit is vectorized.
    if text.bytes().fold(true, |is_printable, byte| is_printable & matches!(byte, b' '..=b'~')) {
        return text.to_owned();
    }
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        let is_bidi_override =
            matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if is_bidi_override || (character.is_control() && !matches!(character, '\n' | '\t')) {
            escaped.push_str(&escape(character));
        } else {
            escaped.push(character);
        }
    }
    escaped
}

#[derive(Debug, thiserror::Error)]
#[error("cannot write to stdout")]
struct StdoutError(#[source] io::Error);

#[cfg(test)]
mod tests {
    use super::*;

    const TEXT: &str = "é\t\x1b[2J\r\u{9b}\u{202e}\n";

    #[test]
    fn text_escapes_terminal_controls() {
        assert_eq!(escape_text(TEXT), "é\t\\u{1b}[2J\\u{d}\\u{9b}\\u{202e}\n");
    }

    #[test]
    fn json_escapes_terminal_controls_and_round_trips() {
        let json = encode_json(&TEXT).unwrap();
        assert_eq!(json, r#""é\t\u001b[2J\r\u009b\u202e\n""#);
        assert_eq!(serde_json::from_str::<String>(&json).unwrap(), TEXT);
    }
}
