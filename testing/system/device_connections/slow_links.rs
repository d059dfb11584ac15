//! Full-size transfers on slow links. They take minutes, so they need `--ignored`, and `.ci/run` runs
//! them beside the other tests.

use std::time::{Duration, Instant};

use reqwest::Method;
use vireo_client::session::ProxyRules;
use vireo_client::{Client, ClientOptions, Cursor, Draft, MessageKey, Timestamp};
use vireo_protocol::{Request, Submit};

use crate::support::{BINARY, HttpClient, RawSocket, TestFederation, TunnelProxy};

#[tokio::test]
#[ignore = "takes 2.5 minutes"]
async fn commands_send_and_read_240_kb_with_their_default_timeouts() {
    let federation = &TestFederation::start(2).await;
    let file = federation.root_directory().join("content");
    std::fs::write(&file, "x".repeat(240_000)).unwrap();
    let run_commands = async |name: &str, bits_per_second, round_trip_ms| {
        let proxy = TunnelProxy::start(bits_per_second, Duration::from_millis(round_trip_ms)).await;
        let run_command = async |arguments: &[&str]| {
            let mut command = tokio::process::Command::new(BINARY);
            command
                .args(["--json", "--profile"])
                .arg(federation.root_directory().join(name))
                .args(arguments);
            let started_at = Instant::now();
            let output = command
                .envs([("HTTPS_PROXY", proxy.url.as_str()), ("NO_PROXY", "none.test")])
                .output()
                .await
                .unwrap();
            assert!(output.status.success(), "{name}: {output:?}");
            println!("{name}: {:.16} took {:.1?}", arguments.join(" "), started_at.elapsed());
            String::from_utf8(output.stdout).unwrap()
        };
        let created =
            run_command(&["account", "create", "--relay", &federation.get_relay(0).url]).await;
        let created: serde_json::Value = serde_json::from_str(&created).unwrap();
        run_command(&[
            "send",
            created["account"].as_str().unwrap(),
            "--file",
            file.to_str().unwrap(),
        ])
        .await;
        assert!(run_command(&["timeline"]).await.contains(&"x".repeat(240_000)));
        run_command(&["account", "move", "--to", &federation.get_relay(1).url]).await;
        run_command(&["account", "recover", "--to", &federation.get_relay(0).url]).await;
    };
    tokio::join!(
        run_commands("32 kbit", 32_000, 100),
        run_commands("128 kbit", 128_000, 100),
        run_commands("2 s round trip", 2_000_000, 2000)
    );
}

#[tokio::test]
#[ignore = "prints latencies"]
async fn texts_are_saved_during_a_backlog_of_20_mb() {
    let federation = TestFederation::start(2).await;
    let proxy = TunnelProxy::start(2_000_000, Duration::from_millis(50)).await;
    let mut options = ClientOptions::from(federation.root_directory().join("alice"));
    options.session.proxy = ProxyRules::new(&proxy.url, "");
    let alice = Client::open_or_create(options, &federation.get_relay(0).url, None).await.unwrap();
    let bob = federation.create_client("bob", 1).await.account();
    let carol = federation.create_client("carol", 1).await.account();
    let mut backlog = alice.enqueue(vec![Draft::new(bob, vec![0; 240_000]); 84]).await.unwrap();
    let started_at = Instant::now();
    let last_saved = tokio::spawn(backlog.pop().unwrap().wait_until_saved());
    for index in 0..10 {
        tokio::time::sleep(Duration::from_millis(1000 + 330 * index)).await;
        let sent_at = Instant::now();
        alice.send(Draft::new(carol, "text")).await.unwrap();
        println!("text {index} took {:.2?}", sent_at.elapsed());
    }
    assert!(!last_saved.is_finished());
    last_saved.await.unwrap().unwrap();
    println!("the backlog took {:.1?}", started_at.elapsed());
}

#[tokio::test]
#[ignore = "takes 3 minutes"]
async fn http_client_sends_and_reads_240_kb_at_32_kbit_s() {
    let federation = TestFederation::start(1).await;
    let (relay, account) = (federation.get_relay(0), federation.create_account(0).await);
    let proxy = TunnelProxy::start(32_000, Duration::from_secs(2)).await;
    let client = reqwest::Client::builder()
        .tls_backend_preconfigured(vireo_transport::build_device_client_config(Some(relay.id.0)))
        .proxy(reqwest::Proxy::https(&proxy.url).unwrap())
        .build()
        .unwrap();
    let api = HttpClient::new(relay).log_in(federation.client.id(), &account).await;
    let key = MessageKey::new(Timestamp::now(), [0; 10]);
    let envelope = account.sign_envelope(account.id, key, &"x".repeat(240_000));
    let submit =
        api.build_request(Method::POST, "/v1/messages").json(&Submit::new(envelope, None, 1));
    assert_eq!(client.execute(submit.build().unwrap()).await.unwrap().status(), 200);
    let read = api.build_request(Method::GET, "/v1/timeline?wait_ms=9000").build().unwrap();
    assert!(client.execute(read).await.unwrap().bytes().await.unwrap().len() > 320_000);
}

#[tokio::test]
#[ignore = "takes 3 minutes"]
async fn relay_keeps_a_silent_device_that_reads_at_32_kbit_s() {
    let federation = TestFederation::start_with(1, |spec| spec.network = None).await;
    let account = federation.create_account(0).await;
    federation.create_account(0).await.send_texts(account.id, &vec!["x".repeat(4000); 180]).await;
    let mut socket = RawSocket::log_in(federation.get_relay(0), &account).await.unwrap();
    socket.send_request(Request::Subscribe(Cursor { incarnation: 1, position: 0 })).await.unwrap();
    for position in 1..=180 {
        assert_eq!(socket.read_entry().await.position, position);
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    socket.send_request(Request::GetTime).await.unwrap().into_time().unwrap();
}
