//! Two Vireo relays with their directory, and one TLS connection for each account.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use futures_util::future::try_join_all;
use tokio::task::JoinSet;
use vireo_client::session::{
    DeviceConfig, DeviceSession, Federation, Push, SessionOptions, Submission,
};
use vireo_cluster::{Cluster, ClusterSpec, LaunchOptions};
use vireo_protocol::{
    AccountId, Blob, Cursor, Device, DeviceList, EncryptionKey, Event, MessageCopy, RelayId, Route,
    SecretKey, SharedBody,
};

use crate::traffic::{ACCOUNT_COUNT, HEADER_BYTES, System, Traffic, get_recipient};

pub struct Vireo {
    senders: Vec<DeviceSession>,
    recipients: Vec<AccountId>,
    _subscribers: JoinSet<()>,
    cluster: Cluster,
}

impl Vireo {
    pub async fn start(
        binary: &Path,
        directory: &Path,
        core_lists: &[String; 2],
        has_mirrors: bool,
        traffic: &Arc<Traffic>,
    ) -> Result<Self> {
        let mut spec = ClusterSpec::new(binary, directory, 2);
        if !has_mirrors {
            spec.disable_mirrors();
        }
        let cluster = Cluster::create(&spec)?;
        for (relay, core_list) in cluster.relays().iter().zip(core_lists) {
            let wrapper = ["taskset", "--cpu-list", core_list].map(Into::into).into();
            relay.nodes[0].set_launch_options(LaunchOptions { wrapper, environment: Vec::new() });
        }
        cluster.start().await?;
        // A directory node, which is each relay's first mirror, runs outside the relays' cores.
        cluster.wait_until_mirrored().await?;
        let federation = Federation::new(cluster.federation().clone(), SessionOptions::default());
        let create_accounts = |relay: usize| {
            try_join_all(
                (0..ACCOUNT_COUNT).map(|_| create_account(&federation, cluster.relays()[relay].id)),
            )
        };
        let senders = create_accounts(0).await?.into_iter().map(|(_, session)| session).collect();
        let (recipients, sessions): (_, Vec<_>) = create_accounts(1).await?.into_iter().unzip();
        let subscribers = sessions
            .into_iter()
            .enumerate()
            .map(|(index, session)| read_timeline(session, index, traffic.clone()));
        Ok(Self { senders, recipients, _subscribers: subscribers.collect(), cluster })
    }
}

impl System for Vireo {
    async fn send_message(&self, sender: usize, recipient: usize, payload: Bytes) -> Result<()> {
        self.senders[sender]
            .submit(Submission::Unsigned {
                recipient: self.recipients[recipient],
                ciphertext: payload.into(),
                key: None,
            })
            .await?;
        Ok(())
    }

    async fn send_copies(&self, sender: usize, payloads: Vec<Bytes>) -> Result<()> {
        let body =
            SharedBody { head: Blob::default(), tail: payloads[0].slice(HEADER_BYTES..).into() };
        let create_copy = |payload: &Bytes| {
            MessageCopy::new(
                self.recipients[get_recipient(payload)],
                payload.slice(..HEADER_BYTES).into(),
            )
        };
        let copies = payloads.iter().map(create_copy).collect();
        let results = self.senders[sender].submit_unsigned_copies(body, copies).await;
        Ok(results.into_iter().try_for_each(|result| result.map(drop))?)
    }

    fn list_pids(&self) -> Vec<u32> {
        self.cluster.nodes().filter_map(|node| node.pid()).collect()
    }
}

async fn create_account(
    federation: &Federation,
    home: RelayId,
) -> Result<(AccountId, DeviceSession)> {
    let (account_key, device_key) = (SecretKey::generate(), SecretKey::generate());
    let account = account_key.to_id();
    let device =
        Device { id: device_key.to_id(), encryption_key: EncryptionKey([0; 32]), revoked: false };
    let devices = DeviceList { account, version: 1, devices: vec![device] };
    federation
        .place_account(
            federation.sign_initial_placement(&account_key, Route::new(account, home), devices),
            None,
            drop,
        )
        .await?;
    let session = DeviceSession::start(federation, DeviceConfig::new(account, device_key, home, 1));
    session.wait_for_login().await?;
    Ok((account, session))
}

async fn read_timeline(session: DeviceSession, index: usize, traffic: Arc<Traffic>) {
    let mut pushes = session.subscribe(Cursor { incarnation: 1, position: 0 }, 256);
    while let Some(push) = pushes.recv().await {
        if let Push::Entry(entry) = push
            && let Event::Message(envelope) = entry.event
        {
            traffic.receive_payload(index, &envelope.message.ciphertext);
        }
    }
}
