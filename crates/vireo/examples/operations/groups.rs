//! Groups of 5 and of 1,000 members, each with its own client and profile, through the library and the command line.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rand::RngCore;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use tokio_util::task::AbortOnDropHandle;

use vireo_client::{
    Client, ClientOptions, Draft, EntryKind, MAX_GROUP_CONTENT_BYTES, MAX_GROUP_MEMBERS,
};
use vireo_cluster::{Cluster, ClusterSpec};
use vireo_transport::ProxyRules;

use crate::measure_calls;

/// Starts a federation of its own, with the default rate limits except those for one address.
pub async fn measure_operations(binary: &Path, directory: &Path) -> Result<()> {
    let mut spec = ClusterSpec::new(binary, directory.join("federation"), 2);
    for relay in &mut spec.relays {
        relay.config_overrides = toml::toml! {
            [rate_limits]
            enabled = true
            address_requests_per_second = 100_000
            address_registrations_per_hour = 100_000
        };
    }
    let cluster = &Cluster::create(&spec)?;
    cluster.start().await?;
    // The members stand for a thousand separate devices, so they get every core.
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
    for member_count in [5, MAX_GROUP_MEMBERS] {
        let directory = directory.join(member_count.to_string());
        measure_group(cluster, binary, &directory, member_count, runtime.handle()).await?;
    }
    runtime.shutdown_background();
    cluster.stop().await
}

async fn measure_group(
    cluster: &Cluster,
    binary: &Path,
    directory: &Path,
    member_count: usize,
    runtime: &tokio::runtime::Handle,
) -> Result<()> {
    let format_name = |operation: &str| format!("group of {member_count}: {operation}");
    let (entry_sender, entries) = mpsc::unbounded_channel();
    let readers = Mutex::new(JoinSet::new());
    let register = async |index: usize| {
        let (path, url) =
            (directory.join(index.to_string()), cluster.relays()[index % 2].url.clone());
        let client =
            runtime.spawn(async move { Client::open_or_create(path, &url, None).await }).await??;
        readers
            .lock()
            .await
            .spawn_on(forward_entries(client.clone(), entry_sender.clone()), runtime);
        Ok(client.account())
    };
    let accounts = measure_calls(&format_name("register"), member_count - 1, 16, register).await?;
    let entries = Mutex::new(entries);
    let wait_for_members = async |count: usize, is_expected: &dyn Fn(&EntryKind) -> bool| {
        for _ in 0..count {
            let kind = entries.lock().await.recv().await.context("a member has stopped")?;
            ensure!(is_expected(&kind), "unexpected entry {kind:?}");
        }
        Ok(())
    };

    let (uploads, proxy_url) = UploadCounter::start().await?;
    let (owner_path, proxy) = (directory.join("owner"), ProxyRules::new(&proxy_url, ""));
    let mut options = ClientOptions::from(owner_path.clone());
    options.session.proxy = proxy;
    let owner = Client::open_or_create(options, &cluster.relays()[0].url, None).await?;
    let create = async |_| {
        let group = owner.create_group("benchmark", &accounts).await?;
        wait_for_members(accounts.len(), &|kind| matches!(kind, EntryKind::GroupInvitation { .. }))
            .await?;
        Ok(group)
    };
    let group =
        uploads.measure_calls(&format_name("create, until all are invited"), 1, create).await?[0];
    let wait_for_content = async |count, expected: &[u8]| {
        wait_for_members(
            count,
            &|kind| matches!(kind, EntryKind::Message { content, .. } if content == expected),
        )
        .await
    };
    let send = async |reader_count, length| {
        let content = generate_content(length);
        let (saved, read) = tokio::join!(
            owner.send(Draft::to_group(group, content.clone())),
            wait_for_content(reader_count, &content)
        );
        saved.map_err(Into::into).and(read)
    };
    for (name, count, length) in [
        ("first 600 B, with keys", 1, 600),
        ("600 B", SAMPLE_COUNT, 600),
        ("largest", SAMPLE_COUNT / 4, MAX_GROUP_CONTENT_BYTES),
    ] {
        let name = format_name(&format!("{name}, until all have decrypted"));
        uploads.measure_calls(&name, count, async |_| send(accounts.len(), length).await).await?;
    }
    let remove = async |_| {
        owner.remove_members(group, &accounts[..1]).await?;
        wait_for_members(accounts.len(), &|kind| matches!(kind, EntryKind::GroupChanged { .. }))
            .await
    };
    uploads.measure_calls(&format_name("remove one, until all know"), 1, remove).await?;
    let name = format_name("600 B after a removal, until all have decrypted");
    uploads.measure_calls(&name, 1, async |_| send(accounts.len() - 1, 600).await).await?;

    owner.close().await?;
    let run_send = async |index| {
        let text = format!("{index:600}");
        let mut command = tokio::process::Command::new(binary);
        command
            .arg("--profile")
            .arg(&owner_path)
            .args(["send", &group.to_string(), &text])
            .env("HTTPS_PROXY", &proxy_url);
        let (output, read) =
            tokio::join!(command.output(), wait_for_content(accounts.len() - 1, text.as_bytes()));
        ensure!(output.as_ref().is_ok_and(|output| output.status.success()), "{output:?}");
        read
    };
    let name = format_name("CLI, 600 B, until it has ended and all have decrypted");
    uploads.measure_calls(&name, SAMPLE_COUNT / 4, run_send).await.map(drop)
}

async fn forward_entries(client: Client, sender: mpsc::UnboundedSender<EntryKind>) -> Result<()> {
    let mut timeline = client.stream_timeline(None);
    loop {
        sender.send(timeline.next_entry().await?.kind)?;
    }
}

fn generate_content(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    rand::rng().fill_bytes(&mut bytes);
    bytes.into()
}

/// Counts the bytes that pass an HTTP proxy from its clients, with their TLS and WebSocket framing.
struct UploadCounter {
    byte_count: Arc<AtomicU64>,
    _task: AbortOnDropHandle<()>,
}

impl UploadCounter {
    /// Also returns the proxy's URL.
    async fn start() -> Result<(Self, String)> {
        let (listener, byte_count) =
            (TcpListener::bind("127.0.0.1:0").await?, Arc::<AtomicU64>::default());
        let (url, shared_count) =
            (format!("http://{}", listener.local_addr()?), byte_count.clone());
        let task = tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(serve_tunnel(stream, shared_count.clone()));
            }
        });
        Ok((Self { byte_count, _task: AbortOnDropHandle::new(task) }, url))
    }

    /// Runs `operation` on an idle federation each time, and prints its times and its largest upload.
    async fn measure_calls<T>(
        &self,
        name: &str,
        count: usize,
        operation: impl AsyncFn(usize) -> Result<T>,
    ) -> Result<Vec<T>> {
        let (mut values, mut latencies, mut max_bytes) = (Vec::new(), Vec::new(), 0);
        sleep(IDLE_TIME).await;
        for index in 0..count {
            self.byte_count.store(0, Ordering::Relaxed);
            let started_at = Instant::now();
            values.push(operation(index).await.with_context(|| name.to_owned())?);
            latencies.push(started_at.elapsed());
            sleep(IDLE_TIME).await;
            max_bytes = max_bytes.max(self.byte_count.load(Ordering::Relaxed));
        }
        latencies.sort();
        let (median, worst) = (latencies[count / 2], latencies[count - 1]);
        println!(
            "| {name} | {count} | 1 | {median:.1?} | {worst:.1?} | at most {max_bytes} B uploaded |"
        );
        Ok(values)
    }
}

async fn serve_tunnel(mut client: TcpStream, byte_count: Arc<AtomicU64>) -> Result<()> {
    client.set_nodelay(true)?;
    let (client_reader, mut client_writer) = client.split();
    let (mut client_reader, mut request) = (BufReader::new(client_reader), String::new());
    while client_reader.read_line(&mut request).await? > "\r\n".len() {}
    let mut server = TcpStream::connect(request.split(' ').nth(1).context("no target")?).await?;
    server.set_nodelay(true)?;
    client_writer.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
    let (mut server_reader, mut server_writer) = server.split();
    let upload = async {
        while let bytes @ [_, ..] = client_reader.fill_buf().await? {
            let length = bytes.len();
            byte_count.fetch_add(length as u64, Ordering::Relaxed);
            server_writer.write_all(bytes).await?;
            client_reader.consume(length);
        }
        Ok::<_, std::io::Error>(0)
    };
    tokio::select! {
        result = upload => result?,
        result = copy(&mut server_reader, &mut client_writer) => result?,
    };
    Ok(())
}

const SAMPLE_COUNT: usize = 20;
const IDLE_TIME: Duration = Duration::from_secs(1);
