//! Attachments: their messages, their lifetime and their limits.

mod commands;
mod faults;
mod integrity;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::RngCore;
use toml::toml;
use vireo_client::{
    AccountId, Attachment, Client, Draft, EntryKind, Error, ErrorCode, MemorySink, Saved, Scope,
    TransferOptions,
};

use super::devices::link_device;
use super::groups::{create_clients, create_group};
use super::read_entries;
use crate::support::{TestFederation, apply_timeout, wait_until};

const CHUNK_BYTES: usize = vireo_protocol::attachment::CHUNK_BYTES;

#[tokio::test]
async fn group_and_all_devices_share_one_copy_of_each_length() {
    let federation = TestFederation::start(2).await;
    let [alice, bob, carol] = create_clients(&federation, ["alice", "bob", "carol"]).await;
    let laptop = link_device(&federation, &alice, "laptop", false).await;
    let group = create_group(&alice, &[&bob, &carol]).await;
    let contents = [0, 1, CHUNK_BYTES, CHUNK_BYTES + 1, 20 * CHUNK_BYTES].map(generate_content);
    let mut draft = Draft::to_group(group, "text\n");
    for content in &contents {
        draft = draft.with_attachment(upload_content(&alice, content).await.unwrap());
    }
    let saved = apply_timeout(alice.send(draft.clone())).await.unwrap();
    apply_timeout(alice.edit_message(saved.id, "edit")).await.unwrap();

    for client in [&alice, &laptop, &bob, &carol] {
        wait_until(async || {
            client.synchronize().await.unwrap();
            let message = client.read_messages(vec![saved.id]).await.unwrap().remove(0);
            message.is_some_and(|message| {
                message.content == "edit" && message.attachments == draft.attachments
            })
        })
        .await;
        for (attachment, content) in draft.attachments.iter().zip(&contents) {
            let attachment = client.get_attachment(attachment.id()).await.unwrap();
            assert!(download_content(client, &attachment).await.unwrap() == content);
        }
    }
    let is_expected = |kind: &EntryKind| {
        matches!(kind, EntryKind::Message { content, attachments, .. }
        if content == "text\n" && *attachments == draft.attachments)
    };
    assert!(read_entries(&bob).await.iter().any(is_expected));
    assert_eq!(alice.list_attachments().await.unwrap().len(), contents.len());
    assert_eq!(bob.list_attachments().await.unwrap(), []);
}

#[tokio::test]
async fn deleting_the_last_message_for_everyone_frees_the_file_and_erases_its_key() {
    let federation = TestFederation::start(2).await;
    let [alice, bob] = create_clients(&federation, ["alice", "bob"]).await;
    // Its deletion takes several steps.
    let content = generate_content(300 * CHUNK_BYTES);
    let (attachment, first) = send_content(&alice, bob.account(), &content).await;
    let second = send_attachment(&alice, bob.account(), &attachment).await;
    let (kept, local) = send_content(&alice, bob.account(), &"kept".into()).await;
    let has_key = |name: &str| {
        let bytes = super::erasure::read_profile_files(&federation.get_profile_path(name));
        let (descriptor, key) =
            (attachment.to_descriptor(), &vireo_protocol::encode(&attachment)[32..64]);
        [key, descriptor.as_bytes()]
            .iter()
            .any(|secret| bytes.windows(secret.len()).any(|window| window == *secret))
    };
    bob.synchronize().await.unwrap();
    assert!(has_key("alice") && has_key("bob"));

    alice.delete_message(local.id, Scope::Account).await.unwrap();
    alice.delete_message(first.id, Scope::Everyone).await.unwrap();
    assert!(download_content(&bob, &attachment).await.unwrap() == content);
    alice.delete_message(second.id, Scope::Everyone).await.unwrap();
    assert_eq!(
        download_content(&bob, &attachment).await.unwrap_err().to_code(),
        "attachment_unavailable"
    );
    wait_for_attachment_bytes(&federation, 0, &alice, CHUNK_BYTES).await;
    wait_until(async || {
        bob.synchronize().await.unwrap();
        !has_key("alice") && !has_key("bob")
    })
    .await;
    assert_eq!(
        bob.get_attachment(attachment.id()).await,
        Err(Error::UnknownAttachment(attachment.id()))
    );

    let disappearing = upload_content(&alice, &"disappearing".into()).await.unwrap();
    let draft = Draft::new(bob.account(), "").with_attachment(disappearing);
    alice.send(draft.with_lifetime(Duration::from_millis(100))).await.unwrap();
    wait_for_attachment_bytes(&federation, 0, &alice, CHUNK_BYTES).await;
    assert_eq!(download_content(&bob, &kept).await.unwrap(), "kept");
}

#[tokio::test]
async fn expiry_follows_a_move_is_reported_to_both_sides_and_can_be_undone() {
    let federation = TestFederation::start(2).await;
    let [alice, bob] = create_clients(&federation, ["alice", "bob"]).await;
    let lasting = upload_content(&alice, &"lasting".into()).await.unwrap();
    set_limits(&federation, 0, toml! { limits.attachment_retention = "4s" }).await;
    let content = generate_content(3 * CHUNK_BYTES);
    let (attachment, _) = send_content(&alice, bob.account(), &content).await;
    let abandoned =
        vireo_protocol::attachment::create_attachment("a".repeat(32).parse().unwrap(), 1 << 20);
    federation.start_device_session("alice").attempt_call(abandoned.into()).await.unwrap();
    federation.move_client(&alice, 1).await;

    wait_for_attachment_bytes(&federation, 1, &alice, CHUNK_BYTES).await;
    bob.synchronize().await.unwrap();
    for _ in 0..2 {
        assert_eq!(
            download_content(&bob, &attachment).await,
            Err(Error::AttachmentExpired(attachment.id()))
        );
    }
    super::send_text(&bob, alice.account(), "after the notice").await;
    let expected =
        EntryKind::AttachmentUnavailable { recipient: bob.account(), attachment: attachment.id() };
    assert_eq!(read_entries(&alice).await.iter().filter(|kind| **kind == expected).count(), 1);

    let mut options = TransferOptions::default();
    options.restored_attachment = Some(attachment.clone());
    let error = alice.upload_attachment_from(content.slice(1..), "", &options).await.unwrap_err();
    assert_eq!(error.to_code(), "attachment_changed");
    alice.upload_attachment_from(content.clone(), "", &options).await.unwrap();
    assert!(download_content(&bob, &attachment).await.unwrap() == content);
    assert_eq!(download_content(&bob, &lasting).await.unwrap(), "lasting");
}

#[tokio::test]
async fn quota_suspension_block_erasure_and_closure_apply_to_attachments() {
    let federation = TestFederation::start(2).await;
    let [alice, bob, carol] = create_clients(&federation, ["alice", "bob", "carol"]).await;
    set_limits(&federation, 0, toml! { limits.max_attachment_bytes = 300_000 }).await;
    let content = generate_content(200_000);
    let (attachment, _) = send_content(&alice, bob.account(), &content).await;
    let error = upload_content(&alice, &content).await.unwrap_err();
    assert!(error.is_refusal(ErrorCode::QuotaExceeded), "{error}");

    let id = alice.account().to_string();
    let run_admin = async |index, arguments: &[&str]| {
        federation.get_node(index).run_admin_command(arguments).await.unwrap()
    };
    let assert_unavailable = async |attachment, cause| {
        let error = download_content(&bob, attachment).await.unwrap_err();
        assert!(
            matches!(&error, Error::AttachmentUnavailable(detail) if detail.contains(cause)),
            "{error}"
        );
    };
    run_admin(0, &["suspend", &id, "--reason", "spam"]).await;
    assert_unavailable(&attachment, "suspended").await;
    assert!(download_content(&alice, &attachment).await.unwrap() == content);
    let error = upload_content(&alice, &"more".into()).await.unwrap_err();
    assert!(error.is_refusal(ErrorCode::AccountSuspended), "{error}");
    run_admin(0, &["unsuspend", &id]).await;
    run_admin(1, &["block", &id]).await;
    assert_unavailable(&attachment, "blocked").await;
    run_admin(1, &["unblock", &id]).await;

    let (closed, _) = send_content(&carol, bob.account(), &content).await;
    apply_timeout(bob.retain_attachment(&attachment, &TransferOptions::default())).await.unwrap();
    run_admin(0, &["delete", &id, "--yes"]).await;
    apply_timeout(carol.close_account()).await.unwrap();
    assert_unavailable(&closed, "deleted").await;
    for client in [&alice, &carol] {
        wait_for_attachment_bytes(&federation, 0, client, 0).await;
    }
    assert!(download_content(&bob, &attachment).await.unwrap() == content);
    bob.delete_attachment(attachment.id()).await.unwrap();
    assert_unavailable(&attachment, "deleted").await;
}

fn generate_content(length: usize) -> Bytes {
    let mut content = vec![0; length];
    rand::rng().fill_bytes(&mut content);
    content.into()
}

async fn upload_content(client: &Client, content: &Bytes) -> Result<Attachment, Error> {
    apply_timeout(client.upload_attachment_from(
        content.clone(),
        "name",
        &TransferOptions::default(),
    ))
    .await
}

/// Returns once the message is delivered.
async fn send_attachment(sender: &Client, recipient: AccountId, attachment: &Attachment) -> Saved {
    let draft = Draft::new(recipient, "text").with_attachment(attachment.clone());
    let saved = apply_timeout(sender.send(draft)).await.unwrap();
    apply_timeout(sender.wait_for_outcome(saved.key)).await.unwrap();
    saved
}

async fn send_content(
    sender: &Client,
    recipient: AccountId,
    content: &Bytes,
) -> (Attachment, Saved) {
    let attachment = upload_content(sender, content).await.unwrap();
    let saved = send_attachment(sender, recipient, &attachment).await;
    (attachment, saved)
}

async fn download_content(client: &Client, attachment: &Attachment) -> Result<Bytes, Error> {
    download_with_options(client, attachment, &TransferOptions::default()).await
}

async fn download_with_options(
    client: &Client,
    attachment: &Attachment,
    options: &TransferOptions,
) -> Result<Bytes, Error> {
    let sink = Arc::new(MemorySink::default());
    apply_timeout(client.download_attachment_to(attachment, sink.clone(), options)).await?;
    Ok(sink.take_bytes().into())
}

/// Runs `transfer` until it has progressed, suspends it during `action`, and returns its result.
async fn interrupt_transfer<T>(
    transfer: impl AsyncFnOnce(&TransferOptions) -> T,
    action: impl Future<Output = ()>,
) -> T {
    let options = TransferOptions::default();
    let (mut transfer, mut progress) = (Box::pin(transfer(&options)), options.progress.subscribe());
    tokio::select! {
        biased;
        progress = apply_timeout(progress.wait_for(|progress| progress.transferred_bytes > 0)) => {
            assert!(progress.is_ok_and(|progress| progress.transferred_bytes < progress.total_bytes));
        }
        _ = &mut transfer => panic!("the transfer has ended before its interruption"),
    }
    action.await;
    apply_timeout(transfer).await
}

async fn set_limits(federation: &TestFederation, relay_index: usize, overrides: toml::Table) {
    let node = federation.get_node(relay_index);
    node.update_config(overrides).unwrap();
    node.run_admin_command(&["reload"]).await.unwrap();
}

async fn wait_for_attachment_bytes(
    federation: &TestFederation,
    relay_index: usize,
    client: &Client,
    expected: usize,
) {
    let (node, arguments) =
        (federation.get_node(relay_index), ["accounts", &client.account().to_string()]);
    wait_until(async || {
        node.run_admin_command(&arguments).await.unwrap()[0]["attachment_bytes"] == expected
    })
    .await;
}
