//! The commands and the HTTP API for attachments.

use std::time::Duration;

use reqwest::Method;
use serde_json::{Value, json};

use super::super::groups::create_clients;
use super::super::processes::UserProcess;
use super::{CHUNK_BYTES, generate_content};
use crate::support::{HttpClient, TestFederation, TunnelProxy, wait_until};

#[tokio::test]
async fn commands_send_list_download_and_delete_files() {
    let federation = TestFederation::start(2).await;
    let bob = create_clients(&federation, ["alice", "bob"]).await[1].account().to_string();
    let get_path = |name: &str| federation.root_directory().join(name).to_str().unwrap().to_owned();
    let [photo, empty, huge, output] = ["photo.jpg", "empty", "huge", "output"].map(get_path);
    let content = generate_content(200_000);
    std::fs::write(&photo, &content).and_then(|()| std::fs::write(&empty, "")).unwrap();
    std::fs::File::create(&huge).unwrap().set_len((1 << 30) + 1).unwrap();
    let run_as_alice =
        async |arguments: &[&str]| federation.run_user_command("alice", arguments).await;
    let run_as_bob = async |arguments: &[&str]| federation.run_user_command("bob", arguments).await;

    for (path, code) in [(&huge, "too_large"), (&output, "file"), (&get_path("."), "file")] {
        let detail =
            run_as_alice(&["send", &bob, "text", "--attach", path]).await.expect_error(code);
        assert!(detail.contains(path), "{detail}");
    }
    let send =
        ["send", &bob, "text", "--attach", &photo, "--attach", &empty, "--key", "key", "--wait"];
    let sent = run_as_alice(&send).await.expect_success();
    assert_eq!(run_as_alice(&send).await.expect_success(), sent);
    run_as_alice(&[&send[..5], &send[7..]].concat()).await.expect_error("key_conflict");
    assert_eq!(run_as_alice(&["attachment", "list"]).await.expect_success().len(), 2);

    // The command reads the timeline by itself.
    let id = sent[0]["attachments"][0]["id"].as_str().unwrap();
    let download = ["attachment", "download", id, "--output", &output, "--overwrite"];
    for _ in 0..2 {
        assert_eq!(run_as_bob(&download[..5]).await.expect_success()[0]["length"], 200_000);
    }
    let entries = run_as_bob(&["timeline"]).await.expect_success();
    assert_eq!((entries.len(), &entries[0]["text"]), (1, &json!("text")));
    assert_eq!(
        entries[0]["attachments"][0],
        json!({ "id": id, "name": "photo.jpg", "length": 200_000 })
    );
    std::fs::write(&output, "other content").unwrap();
    run_as_bob(&download[..5]).await.expect_error("file_exists");
    run_as_bob(&download).await.expect_success();
    assert!(std::fs::read(&output).unwrap() == content);

    std::fs::remove_file(&output).unwrap();
    run_as_alice(&["attachment", "delete", id]).await.expect_success();
    run_as_bob(&download).await.expect_error("attachment_unavailable");
    let is_report =
        |entry: &Value| entry["kind"] == "attachment_unavailable" && entry["attachment"] == id;
    wait_until(async || run_as_alice(&["timeline"]).await.expect_success().iter().any(is_report))
        .await;
    run_as_alice(&["attachment", "restore", id, "--file", &photo]).await.expect_success();
    assert_eq!(
        run_as_bob(&["attachment", "retain", id]).await.expect_success()[0]["is_complete"],
        true
    );
    let unknown_id = "0".repeat(32);
    run_as_bob(&["attachment", "download", &unknown_id, "--output", &output])
        .await
        .expect_error("unknown_attachment");
    run_as_alice(&["send", &bob, "--attach", &empty]).await.expect_success();
}

#[tokio::test]
async fn killed_commands_resume_their_transfers() {
    const LENGTH: usize = 20_000_000;
    let federation = TestFederation::start(2).await;
    let bob = create_clients(&federation, ["alice", "bob"]).await[1].account().to_string();
    let [input, output] = ["input", "output"].map(|name| federation.root_directory().join(name));
    let content = generate_content(LENGTH);
    std::fs::write(&input, &content).unwrap();
    let proxy = TunnelProxy::start(100_000_000, Duration::ZERO).await;
    // Returns the result of the fourth process.
    let run_with_kills = async |name: &str, arguments: &[&str]| {
        let start_process = || {
            UserProcess::spawn(
                UserProcess::build_command(&federation, name, arguments)
                    .env("HTTPS_PROXY", &proxy.url)
                    .env("NO_PROXY", ""),
            )
        };
        let mut byte_count = 0;
        for kill_index in 1..4 {
            let process = start_process();
            wait_until(async || {
                byte_count += proxy.take_byte_count();
                byte_count > kill_index * LENGTH / 5
            })
            .await;
            process.kill().await;
            assert!(!output.exists());
        }
        let line = start_process().read_line().await;
        byte_count += proxy.take_byte_count();
        assert!((LENGTH..LENGTH * 6 / 5).contains(&byte_count), "{byte_count}");
        line
    };
    let sent = run_with_kills(
        "alice",
        &["send", &bob, "text", "--attach", input.to_str().unwrap(), "--wait"],
    )
    .await;
    let id = sent["attachments"][0]["id"].as_str().unwrap();
    run_with_kills("bob", &["attachment", "download", id, "--output", output.to_str().unwrap()])
        .await;
    assert!(std::fs::read(&output).unwrap() == content);
}

#[tokio::test]
async fn http_api_stores_chunks_in_any_order_and_refuses_invalid_ones() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    let owner =
        HttpClient::new(federation.get_relay(0)).log_in(federation.client.id(), &alice).await;
    let reader =
        HttpClient::new(federation.get_relay(1)).log_in(federation.client.id(), &bob).await;
    let (id, chunks) = ("a".repeat(32), [CHUNK_BYTES + 16, 17].map(generate_content));
    let path = format!("/v1/attachments/{id}");
    let create = async |length: usize| {
        HttpClient::send_request(
            owner.build_request(Method::PUT, &path).json(&json!({ "length": length })),
        )
        .await
    };
    let put_chunk = async |index: u32, chunk: &[u8]| {
        HttpClient::send_request(
            owner
                .build_request(Method::PUT, &format!("{path}/chunks/{index}"))
                .body(chunk.to_vec()),
        )
        .await
    };
    let get_chunk = async |index: usize| {
        let path = format!("/v1/accounts/{}/attachments/{id}/chunks/{index}", alice.id);
        let response = reader.build_request(Method::GET, &path).send().await.unwrap();
        (response.status().as_u16(), response.bytes().await.unwrap())
    };
    assert_eq!(put_chunk(0, &chunks[0]).await.0, 404);
    assert_eq!(create((1 << 30) + 1).await.0, 413);
    assert_eq!(create(CHUNK_BYTES + 1).await.0, 200);
    assert_eq!(create(1).await.0, 422);
    assert_eq!([put_chunk(0, &chunks[1]).await.0, put_chunk(2, &[0; 16]).await.0], [422; 2]);
    assert_eq!(
        put_chunk(1, &chunks[1]).await.1["stored_chunks"],
        json!([{ "start": 1, "end": 2 }])
    );
    assert_eq!(get_chunk(0).await.0, 404);
    let stored = put_chunk(0, &chunks[0]).await.1;
    assert_eq!(owner.get("/v1/attachments").await.1["attachments"], json!([stored]));
    for (index, chunk) in chunks.into_iter().enumerate() {
        assert!(get_chunk(index).await == (200, chunk));
    }
    assert_eq!(HttpClient::send_request(owner.build_request(Method::DELETE, &path)).await.0, 204);
    assert_eq!(get_chunk(1).await.0, 404);
}
