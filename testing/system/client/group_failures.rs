//! The five failures of groups that other messengers' users report most, and the revocation of a device.

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use vireo_client::{
    Client, Draft, EntryKind, ExpiryReason, GroupChangeKind, GroupStatus, SentStatus,
};
use vireo_faults::Fault;
use vireo_protocol::{ReadTimeline, SecretKey};

use super::devices::link_device;
use super::groups::{
    accept_group, create_clients, create_group, deliver_text, list_changes, wait_for_admin,
    wait_for_members, wait_for_status,
};
use super::interruptions::query_profile;
use super::processes::UserProcess;
use super::repair::{list_unreadable_keys, wait_for_texts};
use super::{read_entries, read_texts};
use crate::support::{TestFederation, apply_timeout, wait_until};

#[tokio::test]
async fn new_member_and_new_device_get_the_queued_messages_of_an_offline_sender() {
    let federation = TestFederation::start(3).await;
    let [alice, bob, dave] = create_clients(&federation, ["alice", "bob", "dave"]).await;
    let carol = federation.create_client("carol", 2).await;
    let group = create_group(&alice, &[&bob, &carol]).await;
    let earlier = deliver_text(&carol, group, "earlier").await;
    wait_for_texts(&bob, &["earlier"]).await;

    let outage = federation.inject_relay_fault(Fault::ProcessKill, 2).await;
    drop(carol);
    let carol = federation.open_client("carol").await;
    carol
        .enqueue(["first", "second"].map(|text| Draft::to_group(group, text)).into())
        .await
        .unwrap();
    drop(carol);
    apply_timeout(alice.add_members(group, &[dave.account()])).await.unwrap();
    let laptop = link_device(&federation, &bob, "laptop", false).await;
    federation.remove_fault(outage).await.unwrap();

    // The addition races with the sender's return.
    let carol = federation.open_client("carol").await;
    for client in [&alice, &bob] {
        wait_for_texts(client, &["earlier", "first", "second"]).await;
    }
    wait_for_members(&carol, group, &[&alice, &bob, &carol, &dave]).await;
    let mut keys = carol
        .read_conversation(group, None, 2)
        .await
        .unwrap()
        .into_iter()
        .map(|message| message.key);
    let (second_key, first_key) = (keys.next().unwrap(), keys.next().unwrap());
    wait_until(async || {
        let entries = read_entries(&dave).await;
        [first_key, second_key].iter().all(|expected| {
            entries.iter().any(|kind| match kind {
                EntryKind::Message { content, .. } => {
                    *content == if *expected == first_key { "first" } else { "second" }
                }
                EntryKind::GroupMessagesMissing { key, .. } => key >= expected,
                _ => false,
            })
        })
    })
    .await;
    assert_eq!(dave.read_messages(vec![earlier.id]).await.unwrap(), [None]);
    wait_until(async || {
        laptop.synchronize().await.is_ok()
            && laptop.read_conversation(group, None, 9).await.unwrap().len() >= 2
    })
    .await;
    assert_eq!(laptop.read_messages(vec![earlier.id]).await.unwrap(), [None]);
}

#[tokio::test]
async fn sender_that_learns_of_a_member_late_reports_the_omitted_messages() {
    let federation = TestFederation::start(3).await;
    let [bob, dave] = create_clients(&federation, ["bob", "dave"]).await;
    let alice = federation.create_client("alice", 2).await;
    let group = create_group(&alice, &[&bob]).await;
    // The block keeps the addition from the sender, until another member's message reveals it.
    bob.set_blocked(alice.account(), true).await.unwrap();
    apply_timeout(alice.add_members(group, &[dave.account()])).await.unwrap();
    let barrier =
        apply_timeout(alice.send(Draft::new(bob.account(), "follows the addition"))).await.unwrap();
    apply_timeout(alice.wait_for_outcome(barrier.key)).await.unwrap();
    accept_group(&dave, group).await;
    drop(alice);
    let key = deliver_text(&bob, group, "omits the new member").await.key;
    deliver_text(&dave, group, "overtakes its addition").await;

    wait_for_texts(&bob, &["overtakes its addition"]).await;
    let expected = EntryKind::GroupMessagesMissing { group, sender: bob.account(), key };
    wait_until(async || read_entries(&dave).await.contains(&expected)).await;
    deliver_text(&bob, group, "includes it").await;
    assert_eq!(read_texts(&dave).await, ["includes it"]);
}

#[tokio::test]
async fn removed_member_stays_removed_when_an_offline_member_and_a_restored_admin_write() {
    let federation = TestFederation::start(2).await;
    let [alice, bob, carol, mallory] =
        create_clients(&federation, ["alice", "bob", "carol", "mallory"]).await;
    let group = create_group(&alice, &[&bob, &carol, &mallory]).await;
    apply_timeout(alice.set_admins(group, &[bob.account()])).await.unwrap();
    wait_for_admin(&bob, group, &bob).await;
    deliver_text(&bob, group, "bob before").await;
    deliver_text(&carol, group, "carol before").await;
    wait_for_texts(&mallory, &["bob before", "carol before"]).await;
    federation.back_up_profile("bob", "bob backup");
    federation.back_up_profile("mallory", "mallory backup");
    drop(carol);

    apply_timeout(alice.remove_members(group, &[mallory.account()])).await.unwrap();
    deliver_text(&alice, group, "alice after").await;
    wait_for_members(&bob, group, &[&alice, &bob, &federation.open_client("carol").await]).await;
    deliver_text(&bob, group, "forgotten").await;
    drop(bob);
    let (bob, carol) =
        (federation.open_client("bob backup").await, federation.open_client("carol").await);
    for (sender, text) in [(&carol, "carol after"), (&bob, "bob after")] {
        let outcomes =
            sender.list_member_outcomes(deliver_text(sender, group, text).await.id).await.unwrap();
        assert!(
            outcomes.len() == 2
                && outcomes.iter().all(|outcome| outcome.account != mallory.account())
        );
    }
    wait_for_texts(
        &alice,
        &["bob before", "carol before", "forgotten", "carol after", "bob after"],
    )
    .await;
    for client in [&alice, &bob, &carol] {
        let expected = (alice.account(), GroupChangeKind::Removed, mallory.account());
        assert_eq!(
            list_changes(client).await.iter().filter(|change| **change == expected).count(),
            1
        );
    }
    wait_for_status(&mallory, group, GroupStatus::Removed).await;
    assert_eq!(read_texts(&mallory).await, ["bob before", "carol before"]);

    // A modified client ignores its removal.
    drop(mallory);
    federation.edit_profile(
        "mallory backup",
        "CREATE TRIGGER keep BEFORE UPDATE ON groups BEGIN SELECT raise(IGNORE); END;
        CREATE TRIGGER keep_members BEFORE UPDATE ON group_members BEGIN SELECT raise(IGNORE); END",
    );
    deliver_text(&federation.open_client("mallory backup").await, group, "from a former member")
        .await;
    let entry = read_entries(&alice).await.into_iter().rfind(|kind| *kind != EntryKind::Control);
    assert!(matches!(&entry, Some(EntryKind::GroupMessageRefused { .. })), "{entry:?}");
}

#[tokio::test]
async fn messages_of_a_new_chain_that_cross_a_removal_are_neither_shown_nor_unreadable() {
    let federation = TestFederation::start(2).await;
    let [alice, bob, carol] = create_clients(&federation, ["alice", "bob", "carol"]).await;
    let group = create_group(&alice, &[&bob, &carol]).await;
    // The sender has the members' device lists before the partition.
    for member in [&alice, &carol] {
        let saved = apply_timeout(bob.send(Draft::new(member.account(), "direct"))).await.unwrap();
        apply_timeout(bob.wait_for_outcome(saved.key)).await.unwrap();
    }

    let partition = federation.inject_relay_fault(Fault::Partition, 1).await;
    apply_timeout(alice.remove_members(group, &[carol.account()])).await.unwrap();
    wait_for_status(&carol, group, GroupStatus::Removed).await;
    let mut keys = Vec::new();
    for text in ["first", "second"] {
        keys.push(apply_timeout(bob.send(Draft::to_group(group, text))).await.unwrap().key);
    }
    federation.remove_fault(partition).await.unwrap();
    for key in keys {
        apply_timeout(bob.wait_for_outcome(key)).await.unwrap();
    }

    wait_for_texts(&alice, &["direct", "first", "second"]).await;
    apply_timeout(carol.synchronize()).await.unwrap();
    assert_eq!(list_unreadable_keys(&carol).await, []);
    assert_eq!(read_texts(&carol).await, ["direct"]);
}

#[tokio::test]
async fn concurrent_changes_converge_after_a_partition_and_a_move() {
    let federation = TestFederation::start(3).await;
    let [alice, bob, carol, dave, erin, frank] =
        create_clients(&federation, ["alice", "bob", "carol", "dave", "erin", "frank"]).await;
    let group = create_group(&alice, &[&bob, &carol, &dave]).await;
    apply_timeout(alice.set_admins(group, &[bob.account()])).await.unwrap();
    wait_for_admin(&bob, group, &bob).await;

    // Each admin adds an account of its own relay, and removes one of the other.
    let partition = federation.inject_relay_fault(Fault::Partition, 1).await;
    let change_members = async |admin: &Client, added: &Client, removed: &Client| {
        apply_timeout(admin.add_members(group, &[added.account()])).await.unwrap();
        apply_timeout(admin.remove_members(group, &[removed.account()])).await.unwrap();
    };
    tokio::join!(change_members(&alice, &erin, &dave), change_members(&bob, &frank, &carol));
    federation.move_client(&alice, 2).await;
    federation.remove_fault(partition).await.unwrap();

    let members = [&alice, &bob, &erin, &frank];
    join_all([&erin, &frank].map(|client| accept_group(client, group))).await;
    for client in members {
        wait_for_members(client, group, &members).await;
    }
    let texts = ["alice", "bob", "erin", "frank"];
    for (sender, text) in members.iter().zip(texts) {
        deliver_text(sender, group, text).await;
    }
    for (index, client) in members.iter().enumerate() {
        wait_for_texts(client, &[&texts[..index], &texts[index + 1..]].concat()).await;
    }
    for client in [&carol, &dave] {
        wait_for_status(client, group, GroupStatus::Removed).await;
        assert_eq!(read_texts(client).await, [""; 0]);
    }
}

#[tokio::test]
async fn killed_sender_gives_each_of_200_members_one_copy_and_its_own_status() {
    let federation = TestFederation::start(2).await;
    let alice = federation.create_client("alice", 0).await;
    let create_member = async |index: usize| {
        federation.create_client(&index.to_string(), index % 2).await.account()
    };
    let mut accounts: Vec<_> = stream::iter(0..198).map(create_member).buffered(8).collect().await;
    let unregistered = SecretKey::generate().to_id();
    accounts.push(unregistered);
    let group = apply_timeout(alice.create_group("large", &accounts)).await.unwrap();
    drop(alice);

    let arguments = ["send", &group.to_string(), "text", "--key", "once"];
    for sealed_count in [1, 100] {
        let _process = UserProcess::start(&federation, "alice", &arguments);
        let sql = "SELECT count(*) FROM sent WHERE parent_id IS NOT NULL";
        wait_until(async || query_profile::<usize>(&federation, "alice", sql) >= sealed_count)
            .await;
    }
    let alice = federation.open_client("alice").await;
    let saved =
        apply_timeout(alice.send(Draft::to_group(group, "text").with_key("once"))).await.unwrap();
    apply_timeout(alice.wait_for_outcome(saved.key)).await.unwrap();
    let outcomes = alice.list_member_outcomes(saved.id).await.unwrap();
    assert_eq!(outcomes.len(), 199);
    for outcome in outcomes {
        let expected = if outcome.account == unregistered {
            SentStatus::Expired(ExpiryReason::AccountNotFound)
        } else {
            SentStatus::Delivered
        };
        assert_eq!(outcome.status, expected);
    }
    let check_member = async |index: usize| {
        let entries = read_entries(&federation.open_client(&index.to_string()).await).await;
        assert!(
            matches!(&entries[..], [EntryKind::GroupInvitation { .. }, EntryKind::Message { content, .. }] if content == "text"),
            "{entries:?}"
        );
    };
    stream::iter(0..198).for_each_concurrent(8, check_member).await;
}

#[tokio::test]
async fn closed_account_and_stopped_home_delay_no_other_member() {
    let federation = TestFederation::start(3).await;
    let [alice, bob, closed] = create_clients(&federation, ["alice", "bob", "closed"]).await;
    let stopped = federation.create_client("stopped", 2).await;
    apply_timeout(closed.close_account()).await.unwrap();
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 2).await;
    let accounts = [&bob, &closed, &stopped].map(Client::account);
    let group = apply_timeout(alice.create_group("team", &accounts)).await.unwrap();
    let (texts, mut saved) = (["first", "second", "third"], Vec::new());
    for text in texts {
        saved.push(apply_timeout(alice.send(Draft::to_group(group, text))).await.unwrap());
    }
    wait_for_texts(&bob, &texts).await;
    let list_statuses = async || {
        let outcomes = alice.list_member_outcomes(saved[2].id).await.unwrap();
        accounts.map(|account| {
            outcomes.iter().find(|outcome| outcome.account == account).unwrap().status
        })
    };
    let mut expected = [
        SentStatus::Delivered,
        SentStatus::Expired(ExpiryReason::AccountClosed),
        SentStatus::Pending,
    ];
    wait_until(async || list_statuses().await == expected).await;
    assert_eq!(alice.list_outbox().await.unwrap().len(), 3);

    federation.remove_fault(outage).await.unwrap();
    wait_for_texts(&stopped, &texts).await;
    expected[2] = SentStatus::Delivered;
    wait_until(async || list_statuses().await == expected).await;
}

#[tokio::test]
async fn revocation_ends_the_chain_of_another_member() {
    let federation = TestFederation::start(2).await;
    let [alice, bob] = create_clients(&federation, ["alice", "bob"]).await;
    let stolen = link_device(&federation, &alice, "stolen", false).await;
    let group = create_group(&alice, &[&bob]).await;
    deliver_text(&bob, group, "before").await;
    wait_for_texts(&stolen, &["before"]).await;
    let load_chain_id = || {
        query_profile::<Option<Vec<u8>>>(
            &federation,
            "bob",
            "SELECT max(chain_id) FROM outbound_chains",
        )
    };
    let (chain_id, device) = (load_chain_id().unwrap(), stolen.device());
    drop(stolen);

    apply_timeout(alice.revoke_device(device)).await.unwrap();
    wait_until(async || load_chain_id().is_none()).await;
    deliver_text(&bob, group, "after").await;
    assert_ne!(load_chain_id(), Some(chain_id));
    assert_eq!(read_texts(&alice).await, ["before", "after"]);
}

#[tokio::test]
async fn restored_sender_omits_a_removed_member_although_the_notice_is_trimmed() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.relays[1].config_overrides = toml::toml! { limits.timeline_retention = "1s" }
    })
    .await;
    let [alice, bob, mallory] = create_clients(&federation, ["alice", "bob", "mallory"]).await;
    let group = create_group(&alice, &[&bob, &mallory]).await;
    federation.back_up_profile("bob", "backup");
    apply_timeout(alice.remove_members(group, &[mallory.account()])).await.unwrap();
    wait_for_members(&bob, group, &[&alice, &bob]).await;
    let (session, after) =
        (federation.start_device_session("bob"), bob.synchronize().await.unwrap());
    let read = ReadTimeline { after, limit: 1, archived: false };
    wait_until(async || {
        session.read_timeline(read).await.unwrap().first_retained_position > after.position
    })
    .await;
    drop(bob);

    let bob = federation.open_client("backup").await;
    let outcomes =
        bob.list_member_outcomes(deliver_text(&bob, group, "text").await.id).await.unwrap();
    assert_eq!(Vec::from_iter(outcomes.iter().map(|outcome| outcome.account)), [alice.account()]);
    wait_for_texts(&alice, &["text"]).await;
}
