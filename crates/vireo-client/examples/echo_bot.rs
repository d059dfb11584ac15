//! Answers each message with its own content: `echo_bot PROFILE RELAY_URL [INVITE]`.

use vireo_client::{Client, Draft, EntryKind, MAX_CONTENT_BYTES};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let (Some(profile), Some(relay_url)) = (arguments.next(), arguments.next()) else {
        return Err("usage: echo_bot PROFILE RELAY_URL [INVITE]".into());
    };
    let client = Client::open_or_create(profile, &relay_url, arguments.next()).await?;
    println!("{}", client.account());
    let mut timeline = client.stream_timeline(None);
    loop {
        let (mut replies, mut last_cursor) = (Vec::new(), None);
        for entry in timeline.next_entries().await? {
            // A reply to the bot's own account would be answered again.
            if let EntryKind::Message { sender, key, mut content, .. } = entry.kind
                && sender != client.account()
            {
                // A profile of an earlier release can hold a message that is too long to send.
                content.truncate(MAX_CONTENT_BYTES);
                // The key makes this safe to repeat if the bot is killed before `delete_history`.
                replies.push(Draft::new(sender, content).with_key(format!("{sender}/{key}")));
            }
            last_cursor = Some(entry.cursor);
        }
        client.enqueue(replies).await?;
        client.delete_history(last_cursor.ok_or("expected an entry")?).await?;
    }
}
