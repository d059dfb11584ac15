//! A device's process: an application on the library's public calls, driven through JSON Lines.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, BufReader};
use vireo_client::{
    AccountId, Client, Cursor, DeviceId, Draft, Entry, Error, GroupId, MessageId, MessageKey,
    Result, SentStatus,
};

use crate::groups::{GroupCall, GroupState, inspect_groups, parse_group_content, run_group_call};
use crate::history::{build_content, get_failed_key, parse_content};
use crate::revisions::{Revision, parse_version, run_revision};

/// Holds the JSON of a profile's directory and an [`Origin`].
pub const WORKER_VARIABLE: &str = "VIREO_DEVICE_WORKER";
const PASSPHRASE: &str = "passphrase";

/// The call that creates the profile. A restarted process repeats it until the profile is complete.
#[derive(Clone, Serialize, Deserialize)]
pub enum Origin {
    Registration { url: String },
    Link { url: String, account: AccountId },
    Import { export: String },
    Recovery { url: String, export: String },
}

/// Commands run concurrently.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Send {
        message_index: usize,
        recipient: AccountId,
        is_large: bool,
    },
    Approve {
        code: String,
        share_account_key: bool,
    },
    Revise(usize, Revision),
    Group(GroupCall),
    Revoke(DeviceId),
    Move(String),
    Recover(String),
    FetchArchive(String),
    Export,
    Synchronize,
    /// Reports the history, and the sent messages to these accounts.
    Inspect(Vec<AccountId>),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Event {
    LinkCode(String),
    Ready(AccountId, DeviceId, Cursor),
    /// The profile could not be created, and the process exits.
    StartFailed,
    Entry(Entry),
    Accepted(usize),
    Saved(usize, MessageKey),
    Refused(usize),
    /// The conversation lists a failed message under this key.
    Identified(usize, MessageKey),
    Revised(usize, Revision, Option<MessageId>),
    GroupCallReturned(GroupCall, Option<GroupId>),
    Revoked(DeviceId),
    Exported(String),
    Synchronized {
        cursor: Cursor,
        outbox_count: usize,
    },
    Inspected {
        entries: Vec<Entry>,
        sent: Vec<(usize, SentStatus)>,
        revised: Vec<(usize, usize)>,
        groups: GroupState,
    },
    /// A call failed.
    Error {
        code: String,
        detail: String,
    },
    /// Any other line of output, such as the library's log.
    Text(String),
    /// A command has ended, with or without an error.
    Finished,
}

/// The entry point of the processes that the campaign starts.
#[tokio::test]
#[ignore = "started by the campaign, with its arguments in the environment"]
async fn run_device() {
    let Ok(arguments) = std::env::var(WORKER_VARIABLE) else { return };
    let (directory, origin) = serde_json::from_str(&arguments).unwrap();
    tracing_subscriber::fmt()
        .with_env_filter("vireo_client=debug")
        .with_ansi(false)
        .without_time()
        .with_target(false)
        .init();
    let (command_sender, mut commands) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(async move {
        let mut lines = BufReader::new(tokio::io::stdin()).lines();
        while let Ok(Some(line)) = lines.next_line().await {
            let _ = command_sender.send(serde_json::from_str(&line).unwrap());
        }
        // The campaign has ended.
        std::process::exit(0);
    });
    let client = open_client(directory, origin).await.unwrap_or_else(|error| {
        print_error(&error);
        print_event(&Event::StartFailed);
        std::process::exit(0)
    });
    tokio::spawn(print_timeline(client.clone()));
    while let Some(command) = commands.recv().await {
        let client = client.clone();
        tokio::spawn(async move {
            run_command(&client, command).await.unwrap_or_else(|error| print_error(&error));
            print_event(&Event::Finished);
        });
    }
}

async fn open_client(directory: PathBuf, origin: Origin) -> Result<Client> {
    let client = match (Client::open(&directory).await, origin) {
        (Err(Error::NoAccount(_)), Origin::Registration { url }) => {
            Client::create(directory, &url, None, &drop).await
        }
        (Err(Error::NoAccount(_)), Origin::Link { url, account }) => {
            let request = Client::request_link(directory, &url, account, &drop).await?;
            print_event(&Event::LinkCode(request.code().to_string()));
            request.wait_for_approval().await
        }
        (Err(Error::NoAccount(_)), Origin::Import { export }) => {
            Client::import_key(directory, &export, PASSPHRASE).await
        }
        (Err(Error::NoAccount(_)), Origin::Recovery { url, export }) => {
            Client::recover_from_key(directory, &export, PASSPHRASE, &url, None, &drop).await
        }
        (result, _) => result,
    }?;
    print_event(&Event::Ready(
        client.account(),
        client.device(),
        client.get_history_cursor().await?,
    ));
    Ok(client)
}

/// Prints the history from its start, and then each new entry.
async fn print_timeline(client: Client) {
    let mut timeline = client.stream_timeline(None);
    let mut last_error = None;
    loop {
        match timeline.next_entry().await {
            Ok(entry) => {
                if let Some((recipient, key)) = get_failed_key(&entry.kind, client.account()) {
                    let messages =
                        client.read_conversation(recipient, None, usize::MAX).await.unwrap();
                    if let Some(message) = messages.iter().find(|message| message.key == key)
                        && parse_version(&message.content).is_none()
                        && parse_group_content(&message.content).is_none()
                    {
                        print_event(&Event::Identified(
                            parse_content(&message.content).unwrap(),
                            key,
                        ));
                    }
                }
                print_event(&Event::Entry(entry));
            }
            // A recovery can reinstate a device that the home refuses.
            Err(error) => {
                if last_error.replace(error.clone()).as_ref() != Some(&error) {
                    print_error(&error);
                }
                tokio::time::sleep(std::time::Duration::from_millis(500)).await;
            }
        }
    }
}

async fn run_command(client: &Client, command: Command) -> Result<()> {
    let event = match command {
        Command::Send { message_index, recipient, is_large } => {
            let draft = Draft::new(recipient, build_content(message_index, is_large));
            let outgoing = client.enqueue(vec![draft]).await?.remove(0);
            print_event(&Event::Accepted(message_index));
            let result = outgoing.wait_until_saved().await;
            Event::Saved(
                message_index,
                result.inspect_err(|_| print_event(&Event::Refused(message_index)))?.key,
            )
        }
        Command::Revise(index, revision) => {
            Event::Revised(index, revision, run_revision(client, index, revision).await?)
        }
        Command::Group(call) => {
            let group = run_group_call(client, &call).await?;
            Event::GroupCallReturned(call, group)
        }
        Command::Approve { code, share_account_key } => {
            return client.approve_link(&code.parse()?, share_account_key).await.map(drop);
        }
        Command::Revoke(device) => {
            client.revoke_device(device).await.map(|()| Event::Revoked(device))?
        }
        Command::Move(url) => return client.move_to(&url, None, &drop).await.map(drop),
        Command::Recover(url) => return client.recover_at(&url, None, &drop).await.map(drop),
        Command::FetchArchive(url) => return client.fetch_archive(&url).await.map(drop),
        Command::Export => Event::Exported(client.export_key(PASSPHRASE).await?),
        Command::Synchronize => {
            client.refresh_outcomes().await?;
            let outbox_count = client.list_outbox().await?.len();
            Event::Synchronized { outbox_count, cursor: client.synchronize().await? }
        }
        Command::Inspect(contacts) => inspect_profile(client, contacts).await?,
    };
    print_event(&event);
    Ok(())
}

async fn inspect_profile(client: &Client, contacts: Vec<AccountId>) -> Result<Event> {
    let (mut entries, mut sent, mut revised) = (Vec::<Entry>::new(), Vec::new(), Vec::new());
    for contact in contacts {
        let messages = client.read_conversation(contact, None, usize::MAX).await?;
        revised.extend(messages.iter().filter_map(|message| parse_version(&message.content)));
        sent.extend(
            messages
                .iter()
                .filter_map(|message| parse_content(&message.content).zip(message.status)),
        );
    }
    loop {
        let page = client.read_history(entries.last().map(|entry| entry.cursor)).await?;
        if page.is_empty() {
            return Ok(Event::Inspected {
                entries,
                sent,
                revised,
                groups: inspect_groups(client).await?,
            });
        }
        entries.extend(page);
    }
}

fn print_error(error: &Error) {
    print_event(&Event::Error { code: error.to_code(), detail: error.to_string() });
}

fn print_event(event: &Event) {
    println!("{}", serde_json::to_string(&[event]).unwrap());
}
