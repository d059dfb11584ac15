//! Measures encrypted sending, fetching and latency against two relays with open registration:
//! `throughput NEW_DIRECTORY SENDER_URL RECIPIENT_URL [MESSAGE_COUNT] [MESSAGE_BYTES]`.

use std::path::Path;
use std::time::{Duration, Instant};

use vireo_client::{Client, Draft, EntryKind, MessageStatus, Timeline};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [directory, sender_url, recipient_url, sizes @ ..] = &arguments[..] else {
        return Err("expected NEW_DIRECTORY SENDER_URL RECIPIENT_URL [COUNT] [BYTES]".into());
    };
    let message_count = sizes.first().map_or(Ok(10_000), |text| text.parse())?;
    let message_bytes = sizes.get(1).map_or(Ok(100), |text| text.parse())?;
    let recipient_directory = Path::new(directory).join("recipient");
    let sender =
        Client::open_or_create(Path::new(directory).join("sender"), sender_url, None).await?;
    let started_at = Instant::now();
    let account =
        Client::open_or_create(&recipient_directory, recipient_url, None).await?.account();
    println!("create an account: {:.1?}", started_at.elapsed());
    let create_draft =
        |_| Draft::new(account, (0..message_bytes).map(|_| rand::random()).collect::<Vec<u8>>());
    let drafts: Vec<Draft> = (0..message_count).map(create_draft).collect();

    for (name, batch_size) in [("pipelined", drafts.len()), ("one at a time", 1)] {
        let started_at = Instant::now();
        let mut keys = Vec::new();
        for batch in drafts.chunks(batch_size) {
            for outgoing in sender.enqueue(batch.to_vec()).await? {
                keys.push(outgoing.wait_until_saved().await?.key);
            }
        }
        for key in keys {
            assert_eq!(sender.wait_for_outcome(key).await?, MessageStatus::Delivered);
        }
        print_rate(&format!("send {name}, until delivered"), drafts.len(), started_at.elapsed());
        let started_at = Instant::now();
        let recipient = Client::open(&recipient_directory).await?;
        let mut timeline = recipient.stream_timeline(Some(recipient.get_history_cursor().await?));
        check_messages(&mut timeline, &drafts).await?;
        print_rate("  open, fetch and decrypt them", drafts.len(), started_at.elapsed());
    }

    let recipient = Client::open(&recipient_directory).await?;
    let mut timeline = recipient.stream_timeline(Some(recipient.synchronize().await?));
    let mut latencies = Vec::new();
    for draft in drafts.chunks(1).take(LATENCY_SAMPLE_COUNT) {
        let started_at = Instant::now();
        sender.enqueue(draft.to_vec()).await?;
        check_messages(&mut timeline, draft).await?;
        latencies.push(started_at.elapsed());
    }
    latencies.sort();
    let [median, tail] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    println!("application to application: p50 {median:.1?}, p99 {tail:.1?}");
    let started_at = Instant::now();
    recipient.move_to(sender_url, None, &drop).await?;
    println!("move the recipient: {:.1?}", started_at.elapsed());
    Ok(())
}

async fn check_messages(timeline: &mut Timeline, expected: &[Draft]) -> Result<()> {
    for draft in expected {
        match timeline.next_entry().await?.kind {
            EntryKind::Message { content, .. } if content == draft.content => {}
            kind => return Err(format!("unexpected entry {kind:?}").into()),
        }
    }
    Ok(())
}

fn print_rate(name: &str, message_count: usize, elapsed: Duration) {
    let rate = message_count as f64 / elapsed.as_secs_f64();
    println!("{name}: {elapsed:.2?}, {rate:.0} messages/s");
}

const LATENCY_SAMPLE_COUNT: usize = 500;
