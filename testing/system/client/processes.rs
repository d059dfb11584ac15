//! Several processes on one profile, killed at arbitrary points.

use std::process::Stdio;
use std::time::Duration;

use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};
use vireo_client::Client;

use super::{assert_conversation, read_texts};
use crate::support::{BINARY, TestFederation, apply_timeout, generate_texts, run_cli};

/// A running `vireo --json` command, killed on drop.
pub struct UserProcess {
    child: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl UserProcess {
    pub fn start(federation: &TestFederation, profile_name: &str, arguments: &[&str]) -> Self {
        Self::spawn(&mut Self::build_command(federation, profile_name, arguments))
    }

    pub fn build_command(
        federation: &TestFederation,
        profile_name: &str,
        arguments: &[&str],
    ) -> Command {
        let mut command = Command::new(BINARY);
        command
            .args(["--json", "--profile"])
            .arg(federation.get_profile_path(profile_name))
            .args(arguments);
        command
    }

    pub fn spawn(command: &mut Command) -> Self {
        let mut child = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        Self { lines: BufReader::new(child.stdout.take().unwrap()).lines(), child }
    }

    pub async fn write_input(&mut self, text: &str) {
        self.child.stdin.as_mut().unwrap().write_all(text.as_bytes()).await.unwrap();
    }

    pub async fn kill(mut self) {
        self.child.kill().await.unwrap();
    }

    pub async fn read_line(&mut self) -> Value {
        serde_json::from_str(&apply_timeout(self.lines.next_line()).await.unwrap().unwrap())
            .unwrap()
    }
}

#[tokio::test]
async fn killed_senders_and_readers_lose_and_repeat_nothing() {
    let federation = TestFederation::start(2).await;
    let alice = federation.create_client("alice", 0).await.account().to_string();
    let bob = federation.create_client("bob", 1).await.account().to_string();
    let directions = [("alice", &bob), ("bob", &alice)];
    let texts = generate_texts("line", 2400);
    for round in 1..=40 {
        let mut processes = Vec::new();
        for (name, recipient) in directions {
            let mut sender = UserProcess::start(
                &federation,
                name,
                &["send", recipient, "--lines", "--key", "k"],
            );
            sender.write_input(&(texts[..round * 60].join("\n") + "\n")).await;
            processes
                .extend([sender, UserProcess::start(&federation, name, &["timeline", "--follow"])]);
        }
        // The first result shows that the process is at work, however busy the machine is.
        processes[0].read_line().await;
        tokio::time::sleep(Duration::from_millis(round as u64 * 7 % 60)).await;
    }

    let mut clients = Vec::new();
    for (name, recipient) in directions {
        let path = federation.get_profile_path(name);
        let arguments = [
            "--profile",
            path.to_str().unwrap(),
            "send",
            recipient,
            "--lines",
            "--key",
            "k",
            "--wait",
        ];
        let lines = run_cli(&arguments, &texts.join("\n")).await.expect_success();
        assert_eq!(lines.iter().filter(|line| line["status"] == "delivered").count(), texts.len());
        clients.push(Client::open(path).await.unwrap());
    }
    for client in &clients {
        assert_eq!(read_texts(client).await, texts);
    }
    assert_conversation(&clients[0], &clients[1], "after").await;
}

#[tokio::test]
async fn concurrent_commands_with_one_key_send_one_message() {
    let federation = TestFederation::start(1).await;
    federation.create_client("alice", 0).await;
    let bob = federation.create_client("bob", 0).await;
    let recipient = bob.account().to_string();
    let texts = generate_texts("text", 4);
    let send = async |text: &String| {
        let output = federation
            .run_user_command("alice", &["send", &recipient, text, "--key", text, "--wait"])
            .await;
        output.expect_success().remove(0)["message_key"].take()
    };
    let keys = futures_util::future::join_all(texts.iter().cycle().take(16).map(send)).await;
    assert!(keys.chunks(4).all(|chunk| chunk == &keys[..4]), "{keys:?}");
    let mut received = read_texts(&bob).await;
    received.sort();
    assert_eq!(received, texts);
}
