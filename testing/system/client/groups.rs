//! Groups: invitations, roles, messages on every device, their revisions, and refusals.

use std::time::Duration;

use futures_util::future::join_all;
use serde_json::json;
use vireo_client::{
    AccountId, Client, ConversationId, Draft, EntryKind, Error, ErrorCode, GroupChange,
    GroupChangeKind, GroupId, GroupStatus, MAX_GROUP_CONTENT_BYTES, MessageStatus, Saved, Scope,
    SentStatus,
};
use vireo_protocol::SecretKey;

use super::devices::{import_device, link_device};
use super::erasure::scan_profile;
use super::read_entries;
use super::repair::{list_unreadable_keys, wait_for_texts};
use crate::support::{TestFederation, apply_timeout, wait_until};

/// Creates a client for each of `names`, on the federation's first two relays in turn.
pub(super) async fn create_clients<const N: usize>(
    federation: &TestFederation,
    names: [&str; N],
) -> [Client; N] {
    let clients =
        names.iter().enumerate().map(|(index, name)| federation.create_client(name, index % 2));
    join_all(clients).await.try_into().ok().unwrap()
}

/// Returns a group of `owner` that `members` have accepted.
pub(super) async fn create_group(owner: &Client, members: &[&Client]) -> GroupId {
    let accounts = Vec::from_iter(members.iter().map(|member| member.account()));
    let group = apply_timeout(owner.create_group("team", &accounts)).await.unwrap();
    join_all(members.iter().map(|member| accept_group(member, group))).await;
    group
}

pub(super) async fn accept_group(client: &Client, group: GroupId) {
    wait_for_status(client, group, GroupStatus::Invited).await;
    apply_timeout(client.accept_group(group)).await.unwrap();
}

pub(super) async fn wait_for_status(client: &Client, group: GroupId, expected: GroupStatus) {
    wait_until(async || {
        client.synchronize().await.unwrap();
        client.get_group(group).await.is_ok_and(|group| group.status == expected)
    })
    .await;
}

pub(super) async fn wait_for_members(client: &Client, group: GroupId, expected: &[&Client]) {
    let mut expected = Vec::from_iter(expected.iter().map(|member| member.account()));
    expected[1..].sort();
    wait_until(async || {
        client.synchronize().await.unwrap();
        client.get_group(group).await.is_ok_and(|group| group.members == expected)
    })
    .await;
}

pub(super) async fn wait_for_admin(client: &Client, group: GroupId, admin: &Client) {
    wait_until(async || {
        client.synchronize().await.unwrap();
        client.get_group(group).await.unwrap().admins.contains(&admin.account())
    })
    .await;
}

/// Returns once every member's home has the message.
pub(super) async fn deliver_text(sender: &Client, group: GroupId, text: &str) -> Saved {
    let saved = apply_timeout(sender.send(Draft::to_group(group, text.to_owned()))).await.unwrap();
    assert_eq!(
        apply_timeout(sender.wait_for_outcome(saved.key)).await,
        Ok(MessageStatus::Delivered)
    );
    saved
}

pub(super) async fn list_changes(client: &Client) -> Vec<(AccountId, GroupChangeKind, AccountId)> {
    let get_changes = |kind| match kind {
        EntryKind::GroupChanged { changes, .. } => changes,
        _ => Vec::new(),
    };
    let changes = read_entries(client).await.into_iter().flat_map(get_changes);
    changes.map(|GroupChange { author, account, kind }| (author, kind, account)).collect()
}

async fn wait_for_conversation(client: &Client, group: GroupId, expected: &[&str]) {
    wait_until(async || {
        client.synchronize().await.unwrap();
        let messages = client.read_conversation(group, None, 100).await.unwrap();
        messages
            .iter()
            .rev()
            .map(|message| &message.content[..])
            .eq(expected.iter().map(|text| text.as_bytes()))
    })
    .await;
}

#[tokio::test]
async fn every_device_of_every_member_shows_one_conversation() {
    let federation = TestFederation::start(2).await;
    let [alice, bob, carol] = create_clients(&federation, ["alice", "bob", "carol"]).await;
    let alice_laptop = link_device(&federation, &alice, "alice laptop", false).await;
    let bob_laptop = link_device(&federation, &bob, "bob laptop", false).await;
    let group = create_group(&alice, &[&bob, &carol]).await;
    let invitation =
        EntryKind::GroupInvitation { group, name: "team".to_owned(), inviter: alice.account() };
    assert!(read_entries(&carol).await.contains(&invitation));

    let devices = [&alice, &bob_laptop, &alice_laptop, &carol, &bob];
    let texts = ["0", "1", "2", "3", "4", "5", "6", "7", "8", "9"];
    for (index, sender) in devices.iter().cycle().take(texts.len()).enumerate() {
        wait_for_status(sender, group, GroupStatus::Member).await;
        wait_for_conversation(sender, group, &texts[..index]).await;
        let saved = deliver_text(sender, group, texts[index]).await;
        let outcomes = sender.list_member_outcomes(saved.id).await.unwrap();
        assert_eq!(
            Vec::from_iter(outcomes.iter().map(|outcome| outcome.status)),
            [SentStatus::Delivered; 2]
        );
    }
    let expected = alice.read_conversation(group, None, 1).await.unwrap();
    for client in devices {
        wait_for_conversation(client, group, &texts).await;
        assert_eq!(list_unreadable_keys(client).await, []);
        let conversations = client.list_conversations().await.unwrap();
        assert_eq!(
            Vec::from_iter(conversations.iter().map(|listed| listed.contact)),
            [ConversationId::Group(group)]
        );
        let message = client.read_messages(vec![expected[0].id]).await.unwrap().remove(0).unwrap();
        assert_eq!(message.key, expected[0].key);
        assert_eq!(client.list_outbox().await.unwrap(), []);
    }
    assert_eq!(carol.list_conversations().await.unwrap()[0].unread_count, 8);
    carol.mark_read(group, None).await.unwrap();
    assert_eq!(carol.list_conversations().await.unwrap()[0].unread_count, 0);
    wait_until(async || {
        alice_laptop.synchronize().await.unwrap();
        let messages = alice_laptop.read_conversation(group, None, 100).await.unwrap();
        messages.iter().filter(|message| message.status == Some(SentStatus::Delivered)).count() == 4
    })
    .await;
}

#[tokio::test]
async fn long_queue_keeps_its_order_across_rotations_and_direct_messages() {
    let federation = TestFederation::start(2).await;
    let [alice, bob, carol] = create_clients(&federation, ["alice", "bob", "carol"]).await;
    let group = create_group(&alice, &[&bob, &carol]).await;
    let mut texts = Vec::from_iter((0..250).map(|index| index.to_string()));
    texts[101] = "x".repeat(MAX_GROUP_CONTENT_BYTES);
    let create_draft = |(index, text): (usize, &String)| match index % 50 {
        7 => Draft::new(bob.account(), text.clone()),
        _ => Draft::to_group(group, text.clone()),
    };
    for outgoing in
        alice.enqueue(texts.iter().enumerate().map(create_draft).collect()).await.unwrap()
    {
        apply_timeout(outgoing.wait_until_saved()).await.unwrap();
    }
    let expected = texts.iter().enumerate().filter(|(index, _)| index % 50 != 7);
    let expected = Vec::from_iter(expected.map(|(_, text)| text.as_str()));
    wait_for_texts(&carol, &expected).await;
    wait_until(async || {
        bob.synchronize().await.is_ok()
            && bob.read_conversation(group, None, 300).await.unwrap().len() == 245
    })
    .await;
    assert_eq!(bob.read_conversation(alice.account(), None, 300).await.unwrap().len(), 5);
    assert_eq!([list_unreadable_keys(&bob).await, list_unreadable_keys(&carol).await], [[], []]);
}

#[tokio::test]
async fn edits_deletions_and_lifetimes_reach_the_audience_of_their_message() {
    let federation = TestFederation::start(2).await;
    let [alice, bob, carol, dave] =
        create_clients(&federation, ["alice", "bob", "carol", "dave"]).await;
    let laptop = link_device(&federation, &alice, "laptop", false).await;
    let group = create_group(&alice, &[&bob, &carol]).await;
    let id = deliver_text(&alice, group, "secret#0001;").await.id;
    apply_timeout(alice.add_members(group, &[dave.account()])).await.unwrap();
    wait_for_members(&laptop, group, &[&alice, &bob, &carol, &dave]).await;
    for (editor, text) in [(&laptop, "secret#0002;"), (&alice, "secret#0003;")] {
        apply_timeout(editor.edit_message(id, text)).await.unwrap();
        for client in [&alice, &laptop, &bob, &carol] {
            wait_for_conversation(client, group, &[text]).await;
        }
    }
    for error in [
        bob.edit_message(id, "forged").await.err(),
        bob.delete_message(id, Scope::Everyone).await.err(),
    ] {
        assert!(error.unwrap().to_string().contains("only its author"));
    }
    deliver_text(&laptop, group, "follows the edits").await;
    let silent =
        apply_timeout(alice.send(Draft::to_group(group, "silent").silent())).await.unwrap();
    apply_timeout(alice.wait_for_outcome(silent.key)).await.unwrap();
    assert_eq!(
        read_entries(&dave).await.iter().filter(|kind| kind.get_message_id().is_some()).count(),
        2
    );
    assert_eq!(dave.list_conversations().await.unwrap()[0].unread_count, 1);

    // A member that has been removed since still has the plaintext.
    apply_timeout(alice.remove_members(group, &[carol.account()])).await.unwrap();
    wait_for_members(&laptop, group, &[&alice, &bob, &dave]).await;
    apply_timeout(laptop.delete_message(id, Scope::Everyone)).await.unwrap();
    let draft = Draft::to_group(group, "secret#0004;").with_lifetime(Duration::from_secs(1));
    let key = apply_timeout(alice.send(draft)).await.unwrap().key;
    apply_timeout(alice.wait_for_outcome(key)).await.unwrap();
    for (name, client) in
        [("alice", &alice), ("laptop", &laptop), ("bob", &bob), ("carol", &carol), ("dave", &dave)]
    {
        wait_until(async || {
            read_entries(client).await;
            scan_profile(&federation.get_profile_path(name)).1.is_empty()
        })
        .await;
    }
}

#[tokio::test]
async fn ephemeral_message_reaches_only_members() {
    let federation = TestFederation::start(2).await;
    let [alice, bob, carol] = create_clients(&federation, ["alice", "bob", "carol"]).await;
    let group = create_group(&alice, &[&bob, &carol]).await;
    apply_timeout(alice.remove_members(group, &[carol.account()])).await.unwrap();
    let (mut bob_stream, mut carol_stream) = (bob.stream_ephemerals(), carol.stream_ephemerals());
    for (stream, recipient) in [
        (&mut bob_stream, group.into()),
        (&mut carol_stream, ConversationId::from(carol.account())),
    ] {
        let repeat = async {
            loop {
                drop(alice.send_ephemeral(recipient, "typing").await);
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        let message = tokio::select! { message = apply_timeout(stream.next_message()) => message.unwrap(), () = repeat => unreachable!() };
        assert_eq!(message.group.map_or(carol.account().into(), ConversationId::Group), recipient);
    }
}

#[tokio::test]
async fn each_role_is_refused_what_it_may_not_do() {
    let federation = TestFederation::start(2).await;
    let [alice, bob, carol, dave] =
        create_clients(&federation, ["alice", "bob", "carol", "dave"]).await;
    let group = create_group(&alice, &[&bob, &carol]).await;
    let assert_refusal = |result: Result<(), Error>, code: &str, cause: &str| {
        let error = result.unwrap_err();
        assert!(error.to_code() == code && error.to_string().contains(cause), "{error:?}");
    };
    let send = async |client: &Client, length| {
        client.send(Draft::to_group(group, vec![0; length])).await.map(drop)
    };
    assert_refusal(send(&dave, 1).await, "unknown_group", &group.to_string());
    assert_refusal(dave.accept_group(group).await, "unknown_group", &group.to_string());
    assert_refusal(
        send(&bob, MAX_GROUP_CONTENT_BYTES + 1).await,
        ErrorCode::TooLarge.name(),
        "16384",
    );
    assert_refusal(
        bob.add_members(group, &[dave.account()]).await,
        "not_permitted",
        "only an admin",
    );
    assert_refusal(alice.leave_group(group).await, "not_permitted", "the owner cannot leave");
    assert_refusal(
        alice.set_admins(group, &[dave.account()]).await,
        "invalid_argument",
        "not a member",
    );
    assert_refusal(alice.create_group(" ", &[]).await.map(drop), "invalid_argument", "group name");
    let strangers = Vec::from_iter((0..998).map(|_| SecretKey::generate().to_id()));
    assert_refusal(alice.add_members(group, &strangers).await, "too_large", "1001");

    apply_timeout(alice.set_admins(group, &[bob.account(), carol.account()])).await.unwrap();
    wait_for_admin(&bob, group, &bob).await;
    assert_refusal(
        bob.remove_members(group, &[alice.account()]).await,
        "not_permitted",
        "the owner",
    );
    assert_refusal(
        bob.remove_members(group, &[carol.account()]).await,
        "not_permitted",
        "only the owner",
    );
    assert_refusal(bob.set_admins(group, &[]).await, "not_permitted", "only the owner");
    apply_timeout(bob.add_members(group, &[dave.account()])).await.unwrap();
    wait_for_status(&dave, group, GroupStatus::Invited).await;
    assert_refusal(send(&dave, 1).await, "not_permitted", "accept the invitation");

    // The owner's device demotes an admin that leaves, and adopts its addition.
    wait_for_members(&alice, group, &[&alice, &bob, &carol, &dave]).await;
    apply_timeout(bob.leave_group(group)).await.unwrap();
    assert_refusal(send(&bob, 1).await, "not_permitted", "no longer a member");
    wait_for_members(&alice, group, &[&alice, &carol, &dave]).await;
    apply_timeout(alice.add_members(group, &[bob.account()])).await.unwrap();
    accept_group(&bob, group).await;
    assert_eq!(bob.get_group(group).await.unwrap().admins, [alice.account(), carol.account()]);
    wait_for_members(&carol, group, &[&alice, &bob, &carol, &dave]).await;
    let changes = list_changes(&alice).await;
    let [alice, bob, dave] = [&alice, &bob, &dave].map(Client::account);
    let expected = [
        (bob, GroupChangeKind::Added, dave),
        (bob, GroupChangeKind::Left, bob),
        (alice, GroupChangeKind::Added, bob),
    ];
    assert!(changes.len() == 7 && changes.ends_with(&expected), "{changes:?}");
}

#[tokio::test]
async fn imported_and_linked_devices_get_the_groups_of_their_account() {
    let federation = TestFederation::start(2).await;
    let [alice, bob] = create_clients(&federation, ["alice", "bob"]).await;
    let group = create_group(&alice, &[&bob]).await;
    deliver_text(&alice, group, "earlier").await;
    wait_for_texts(&bob, &["earlier"]).await;
    let linked = link_device(&federation, &bob, "linked", false).await;
    let imported = import_device(&federation, &bob, "imported").await;
    bob.synchronize().await.unwrap();
    for (client, text) in
        [(&linked, "from the linked device"), (&imported, "from the imported device")]
    {
        wait_for_status(client, group, GroupStatus::Member).await;
        deliver_text(client, group, text).await;
    }
    wait_for_texts(&alice, &["from the linked device", "from the imported device"]).await;
    deliver_text(&alice, group, "later").await;
    for client in [&linked, &imported] {
        wait_for_texts(client, &["later"]).await;
    }
}

#[tokio::test]
async fn commands_print_the_documented_fields() {
    let federation = TestFederation::start(2).await;
    let ids = create_clients(&federation, ["alice", "bob", "carol"])
        .await
        .map(|client| client.account().to_string());
    let created =
        federation.query("alice", &["group", "create", "Team é", "--member", &ids[1]]).await;
    let group = created["group"].as_str().unwrap();
    let expected = json!({ "group": group, "name": "Team é", "status": "member", "owner": ids[0], "admins": [ids[0]], "members": ids[..2] });
    assert_eq!(created, expected);
    wait_until(async || {
        !federation.run_user_command("bob", &["group", "list"]).await.expect_success().is_empty()
    })
    .await;
    federation
        .run_user_command("bob", &["send", group, "early"])
        .await
        .expect_error("not_permitted");
    assert_eq!(federation.query("bob", &["group", "accept", group]).await, expected);
    federation
        .run_user_command("carol", &["send", group, "text"])
        .await
        .expect_error("unknown_group");
    federation
        .run_user_command("carol", &["send", &group[..20], "text"])
        .await
        .expect_error("invalid_argument");

    for text in ["first", "second"] {
        let sent = federation.query("bob", &["send", group, text, "--wait"]).await;
        assert_eq!((&sent["recipient"], &sent["status"]), (&json!(group), &json!("delivered")));
        let entries = federation.run_user_command("alice", &["timeline"]).await.expect_success();
        let fields = ["kind", "group", "sender", "text", "message_key"]
            .map(|field| &entries.last().unwrap()[field]);
        assert_eq!(json!(fields), json!(["message", group, ids[1], text, sent["message_key"]]));
        let outcome = federation
            .query("bob", &["group", "status", sent["message_id"].as_str().unwrap()])
            .await;
        assert_eq!(
            (&outcome["account"], &outcome["status"]),
            (&json!(ids[0]), &json!("delivered"))
        );
    }
    assert_eq!(
        federation.query("alice", &["conversation", group, "--limit", "1"]).await["text"],
        "second"
    );
    assert_eq!(federation.query("alice", &["conversation", "list"]).await["contact"], group);
    federation.query("alice", &["group", "add", group, &ids[2]]).await;
    assert_eq!(
        federation.query("alice", &["group", "admins", group, &ids[2]]).await["admins"],
        json!([ids[0], ids[2]])
    );
    assert_eq!(federation.query("alice", &["group", "remove", group, &ids[2]]).await, expected);
    assert_eq!(federation.query("bob", &["group", "leave", group]).await["status"], "removed");
}

#[tokio::test]
async fn device_that_is_linked_after_a_removal_knows_it_whether_or_not_its_approver_does() {
    let federation = TestFederation::start(2).await;
    let [alice, bob] = create_clients(&federation, ["alice", "bob"]).await;
    let (account, known_group) = (bob.account(), create_group(&alice, &[&bob]).await);
    let unread_group = create_group(&alice, &[&bob]).await;
    remove_member(&alice, known_group, account).await;
    wait_for_status(&bob, known_group, GroupStatus::Removed).await;
    bob.close().await.unwrap();
    remove_member(&alice, unread_group, account).await;

    let bob = Client::open(federation.get_profile_path("bob")).await.unwrap();
    let laptop = link_device(&federation, &bob, "laptop", false).await;
    // One transaction queues the records of both groups for the new device.
    wait_for_status(&laptop, known_group, GroupStatus::Removed).await;
    let saved = apply_timeout(bob.send(Draft::new(account, "after the records"))).await.unwrap();
    apply_timeout(bob.wait_for_outcome(saved.key)).await.unwrap();
    laptop.synchronize().await.unwrap();
    assert_eq!(laptop.get_group(unread_group).await.unwrap().status, GroupStatus::Removed);
    let error = laptop.send(Draft::to_group(unread_group, "text")).await.unwrap_err();
    assert_eq!(error.to_code(), "not_permitted");
}

#[tokio::test]
async fn imported_device_learns_of_a_removal_from_the_device_that_reads_it_later() {
    let federation = TestFederation::start(2).await;
    let [alice, bob] = create_clients(&federation, ["alice", "bob"]).await;
    let group = create_group(&alice, &[&bob]).await;
    let account = bob.account();
    bob.close().await.unwrap();
    remove_member(&alice, group, account).await;
    let bob = Client::open(federation.get_profile_path("bob")).await.unwrap();
    let laptop = import_device(&federation, &bob, "laptop").await;
    // The outbox announces the new list. The inbox has not started.
    apply_timeout(bob.list_devices()).await.unwrap();
    apply_timeout(bob.send(Draft::new(account, "text"))).await.unwrap();
    wait_for_status(&laptop, group, GroupStatus::Member).await;
    wait_for_status(&bob, group, GroupStatus::Removed).await;
    wait_for_status(&laptop, group, GroupStatus::Removed).await;
}

/// Returns once the removal is in the timeline of `account`.
async fn remove_member(admin: &Client, group: GroupId, account: AccountId) {
    apply_timeout(admin.remove_members(group, &[account])).await.unwrap();
    // The removal precedes this message in its flow.
    let saved = apply_timeout(admin.send(Draft::new(account, "text"))).await.unwrap();
    apply_timeout(admin.wait_for_outcome(saved.key)).await.unwrap();
}
