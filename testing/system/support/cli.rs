//! Running the `vireo` binary.

use std::process::Stdio;

use serde_json::Value;
use tokio::{io::AsyncWriteExt, process::Command};

use super::apply_timeout;

/// Path of the binary under test.
pub const BINARY: &str = env!("CARGO_BIN_EXE_vireo");

/// The result of a command that ran with `--json`.
#[derive(Debug)]
pub struct CliOutput {
    /// Whether the exit code was 0.
    pub is_success: bool,
    /// The JSON Lines on stdout.
    pub lines: Vec<Value>,
    /// The text on stderr.
    pub stderr: String,
}

impl CliOutput {
    /// Asserts that the command succeeded and returns its lines.
    #[track_caller]
    pub fn expect_success(self) -> Vec<Value> {
        assert!(self.is_success, "the command failed: {self:?}");
        self.lines
    }

    /// Asserts that the command failed with `code` and returns the error's detail.
    #[track_caller]
    pub fn expect_error(self, code: &str) -> String {
        let error = self.lines.last().filter(|line| !self.is_success && line["code"] == code);
        error.unwrap_or_else(|| panic!("expected the error {code}, got {self:?}"))["detail"]
            .as_str()
            .unwrap()
            .to_owned()
    }
}

/// Runs `vireo --json` with `arguments` and `stdin`.
pub async fn run_cli(arguments: &[&str], stdin: &str) -> CliOutput {
    run_binary(BINARY, arguments, stdin).await
}

/// Like [`run_cli`], with another build of `vireo`.
pub async fn run_binary(binary: &str, arguments: &[&str], stdin: &str) -> CliOutput {
    let mut command = Command::new(binary);
    command.arg("--json").args(arguments).kill_on_drop(true);
    command.env(vireo_cluster::SAME_MACHINE_MIRROR_VARIABLE, "true");
    let mut child = command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut pipe = child.stdin.take().unwrap();
    // The command may exit without reading its input.
    let write_input = async move { drop(pipe.write_all(stdin.as_bytes()).await) };
    let output =
        apply_timeout(async { tokio::join!(write_input, child.wait_with_output()).1.unwrap() })
            .await;
    let parse_line = |line| {
        serde_json::from_str(line).unwrap_or_else(|_| panic!("stdout line {line:?} is not JSON"))
    };
    CliOutput {
        is_success: output.status.success(),
        lines: str::from_utf8(&output.stdout).unwrap().lines().map(parse_line).collect(),
        stderr: String::from_utf8(output.stderr).unwrap(),
    }
}
