//! Message keys follow the home's clock, whatever the device's wall clock does.

use std::time::Duration;

use vireo_client::{Client, ErrorCode, MessageKey, Timestamp};
use vireo_faults::WallClock;
use vireo_protocol::encode;

use super::assert_conversation;
use super::processes::UserProcess;
use crate::support::TestFederation;

#[tokio::test]
async fn steps_of_the_device_clock_do_not_affect_keys() {
    let federation = TestFederation::start(1).await;
    let alice = federation.create_client("alice", 0).await.account().to_string();
    let clock = WallClock::create(&federation.root_directory().join("clock")).unwrap();
    clock.add_offset(-3_600_000);
    let mut command = UserProcess::build_command(&federation, "alice", &["chat", &alice]);
    let mut chat = UserProcess::spawn(command.envs(clock.build_environment()));
    for offset_ms in [0, 3_600_000, 3_600_000, -7_200_000] {
        clock.add_offset(offset_ms);
        let sent_at = Timestamp::now();
        chat.write_input("text\n").await;
        let key: MessageKey = loop {
            let line = chat.read_line().await;
            if line["status"] == "delivered" {
                break line["message_key"].as_str().unwrap().parse().unwrap();
            }
        };
        let expected = sent_at..Timestamp::now() + Duration::from_mins(2);
        assert!(expected.contains(&key.timestamp()), "key after a step of {offset_ms} ms");
    }
}

#[tokio::test]
async fn key_is_not_older_than_its_submit_although_hello_arrives_late() {
    let federation = TestFederation::start_with(1, |spec| {
        spec.network.as_mut().unwrap().client_round_trip = Duration::from_millis(200);
    })
    .await;
    let account = federation.create_account(0).await;
    let submitted_at = Timestamp::now();
    assert!(account.send_text(account.id, "text").await.timestamp() >= submitted_at);
}

#[tokio::test]
async fn future_key_is_refused_and_delays_no_other_message() {
    let federation = TestFederation::start(1).await;
    let account = federation.create_account(0).await;
    let refused = account.submit_text(account.id, Some(create_future_key()), "refused");
    account.deliver_text(account.id, "saved").await;
    assert!(refused.await.unwrap_err().is_refusal(ErrorCode::KeyInFuture));
}

#[tokio::test]
async fn profile_with_a_future_last_key_sends_again() {
    let federation = TestFederation::start(1).await;
    let alice = federation.create_client("alice", 0).await;
    let bob = federation.create_client("bob", 0).await;
    assert_conversation(&alice, &bob, "before").await;
    alice.close().await.unwrap();
    let profile_path = federation.get_profile_path("alice");
    let database = rusqlite::Connection::open(profile_path.join("profile.sqlite")).unwrap();
    let sql = "UPDATE properties SET value = ? WHERE name = 'last_key'";
    assert_eq!(database.execute(sql, [&encode(&create_future_key())[..]]).unwrap(), 1);
    assert_conversation(&Client::open(profile_path).await.unwrap(), &bob, "after").await;
}

fn create_future_key() -> MessageKey {
    MessageKey::new(Timestamp::now() + Duration::from_hours(1), [0; 10])
}
