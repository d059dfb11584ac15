//! The WebSocket, through the library's session layer, with opaque payloads.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use vireo_client::session::{
    DeviceConfig, DeviceSession, Federation, Push, SessionOptions, Submission,
};
use vireo_cluster::Cluster;
use vireo_protocol::limits::MAX_CIPHERTEXT_BYTES;
use vireo_protocol::{
    AccountId, Cursor, Device, DeviceList, EncryptionKey, Event, MessageKey, MessageStatus,
    Placement, RelayId, Route, SecretKey,
};

use crate::{SAMPLE_COUNT, generate_contents, measure_calls};

pub struct Account {
    pub route: Route,
    pub account_key: SecretKey,
    pub device_key: SecretKey,
}

impl Account {
    pub fn generate(federation: &Federation, home: RelayId) -> (Self, Placement) {
        let (account_key, device_key) = (SecretKey::generate(), SecretKey::generate());
        let route = Route::new(account_key.to_id(), home);
        let device = Device {
            id: device_key.to_id(),
            encryption_key: EncryptionKey([0; 32]),
            revoked: false,
        };
        let devices = DeviceList { account: route.account, version: 1, devices: vec![device] };
        let placement = federation.sign_initial_placement(&account_key, route, devices);
        (Self { route, account_key, device_key }, placement)
    }

    async fn register(federation: &Federation, home: RelayId) -> Result<Self> {
        let (account, placement) = Self::generate(federation, home);
        federation.place_account(placement, None, drop).await?;
        Ok(account)
    }

    async fn connect(&self, federation: &Federation) -> Result<DeviceSession> {
        let config =
            DeviceConfig::new(self.route.account, self.device_key.clone(), self.route.home, 1);
        let session = DeviceSession::start(federation, config);
        session.wait_for_login().await?;
        Ok(session)
    }
}

pub fn create_federation(cluster: &Cluster) -> (Federation, [RelayId; 2]) {
    let federation = Federation::new(cluster.federation().clone(), SessionOptions::default());
    (federation, [0, 1].map(|index| cluster.relays()[index].id))
}

pub async fn measure_operations(cluster: &Cluster) -> Result<()> {
    let (federation, relays) = &create_federation(cluster);
    let register = async |index| Account::register(federation, relays[index % 2]).await;
    let accounts =
        measure_calls("WebSocket: connect and register", SAMPLE_COUNT, 1, register).await?;
    let connect = async |index: usize| accounts[index].connect(federation).await;
    let sessions = measure_calls("WebSocket: connect", SAMPLE_COUNT, 1, connect).await?;
    let mut recipient_indexes = (1..).step_by(2);
    for (size, contents) in generate_contents(MAX_CIPHERTEXT_BYTES) {
        let modes = [(SAMPLE_COUNT, 1), (contents.len(), 1024)];
        for ((count, concurrency), recipient_index) in modes.into_iter().zip(&mut recipient_indexes)
        {
            let recipient = accounts[recipient_index].route.account;
            let submit = async |index: usize| {
                submit_content(&sessions[0], recipient, &contents[index]).await
            };
            let keys =
                measure_calls(&format!("WebSocket: submit {size}"), count, concurrency, submit)
                    .await?;
            while !sessions[0].get_status(keys[count - 1]).await?.is_resolved() {}
            let get_status = async |index: usize| Ok(sessions[0].get_status(keys[index]).await?);
            let statuses =
                measure_calls("WebSocket: status", count, concurrency, get_status).await?;
            ensure!(statuses.iter().all(|status| *status == MessageStatus::Delivered));
            let read = async |_| read_contents(&sessions[recipient_index], count).await;
            ensure!(
                measure_calls(&format!("WebSocket: read {count} × {size}"), 1, 1, read).await?[0]
                    == contents[..count]
            );
        }
    }
    let move_account = async |index: usize| {
        let Account { account_key, route, .. } = &accounts[SAMPLE_COUNT - 1 - index];
        let placement = federation.sign_move(account_key, *route, relays[index % 2]);
        Ok(federation.place_account(placement, None, drop).await?)
    };
    measure_calls("WebSocket: connect and move", SAMPLE_COUNT / 2, 1, move_account).await.map(drop)
}

/// One hot sender, one hot recipient, and all devices of a relay reconnecting at once.
pub async fn measure_many_devices(cluster: &Cluster) -> Result<()> {
    const DEVICE_COUNT: usize = 10_000;
    const MESSAGE_COUNT: usize = 100_000;
    let (federation, relays) = &create_federation(cluster);
    let hot_account = Account::register(federation, relays[1]).await?;
    let hot_session = hot_account.connect(federation).await?;
    let register = async |_| Account::register(federation, relays[0]).await;
    let accounts: Vec<Account> =
        measure_calls("register, pipelined", DEVICE_COUNT, 1024, register).await?;
    let connect = async |index: usize| accounts[index].connect(federation).await;
    let sessions = measure_calls("connect at once", DEVICE_COUNT, DEVICE_COUNT, connect).await?;
    let create_content = |index: usize| Bytes::from(format!("{index:0100}"));

    let fan_out = async |index: usize| {
        submit_content(
            &hot_session,
            accounts[index % DEVICE_COUNT].route.account,
            &create_content(index),
        )
        .await
    };
    let read_share = async |index: usize| -> Result<()> {
        let contents = read_contents(&sessions[index], MESSAGE_COUNT / DEVICE_COUNT).await?;
        let expected = (index..MESSAGE_COUNT).step_by(DEVICE_COUNT).map(create_content);
        ensure!(contents == expected.collect::<Vec<_>>());
        Ok(())
    };
    tokio::try_join!(
        measure_calls("hot sender: submit", MESSAGE_COUNT, 2048, fan_out),
        measure_calls("hot sender: each device has its 10", DEVICE_COUNT, DEVICE_COUNT, read_share)
    )?;
    let fan_in = async |index: usize| {
        submit_content(
            &sessions[index % DEVICE_COUNT],
            hot_account.route.account,
            &create_content(index),
        )
        .await
    };
    let (_, mut received) = tokio::try_join!(
        measure_calls("hot recipient: submit", MESSAGE_COUNT, 2048, fan_in),
        measure_calls("hot recipient: has all", 1, 1, async |_| read_contents(
            &hot_session,
            MESSAGE_COUNT
        )
        .await)
    )?;
    received[0].sort();
    ensure!(received.remove(0).into_iter().eq((0..MESSAGE_COUNT).map(create_content)));

    let node = &cluster.relays()[0].nodes[0];
    node.kill().await?;
    node.start()?;
    let reconnect = async |index: usize| Ok(sessions[index].get_account().await?);
    measure_calls("reconnect after SIGKILL and restart", DEVICE_COUNT, DEVICE_COUNT, reconnect)
        .await
        .map(drop)
}

async fn submit_content(
    session: &DeviceSession,
    recipient: AccountId,
    content: &Bytes,
) -> Result<MessageKey> {
    let submission =
        Submission::Unsigned { recipient, ciphertext: content.clone().into(), key: None };
    Ok(session.submit(submission).await?.key)
}

async fn read_contents(session: &DeviceSession, count: usize) -> Result<Vec<Bytes>> {
    let mut pushes = session.subscribe(Cursor { incarnation: 1, position: 0 }, 1024);
    let mut contents = Vec::new();
    while contents.len() < count {
        if let Push::Entry(entry) = pushes.recv().await.context("the session ended")?
            && let Event::Message(envelope) = entry.event
        {
            contents.push(envelope.message.ciphertext.0);
        }
    }
    Ok(contents)
}
