//! The HTTP API, with opaque payloads.

use anyhow::{Context, Result, ensure};
use reqwest::{Client, RequestBuilder};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use vireo_cluster::Cluster;
use vireo_protocol::attachment::{CHUNK_BYTES, CHUNK_TAG_BYTES};
use vireo_protocol::limits::MAX_CIPHERTEXT_BYTES;
use vireo_protocol::{
    Envelope, Event, FlowId, Login, Message, MessageKey, Placement, Submit, TimelinePage, Timestamp,
};

use crate::socket::{Account, create_federation};
use crate::{SAMPLE_COUNT, generate_contents, measure_calls};

pub async fn measure_operations(cluster: &Cluster) -> Result<()> {
    let (federation, relays) = &create_federation(cluster);
    let get_url =
        |index: usize, path: &str| format!("{}/v1/{path}", cluster.relays()[index % 2].url);
    let client = create_client()?;
    let place_account = async |index, placement: Placement| {
        let body = json!({ "placement": placement });
        while fetch_json::<Value>(client.post(get_url(index, "placements")).json(&body))
            .await?
            .get("complete")
            .is_none()
        {}
        Ok(())
    };
    let register = async |index| {
        let (account, placement) = Account::generate(federation, relays[index % 2]);
        place_account(index, placement).await.map(|()| account)
    };
    let accounts = measure_calls("HTTP: register", SAMPLE_COUNT, 1, register).await?;
    let log_in = async |index: usize| {
        let (client, Account { route, device_key, .. }) = (create_client()?, &accounts[index]);
        let mut challenge: Value = fetch_json(client.post(get_url(index, "challenges"))).await?;
        let nonce = serde_json::from_value(challenge["nonce"].take())?;
        let login =
            Login { relay: route.home, nonce, account: route.account, device: device_key.to_id() };
        let request =
            client.post(get_url(index, "logins")).json(&device_key.sign(federation.id(), login));
        Ok(fetch_json::<Value>(request).await?["token"].as_str().context("no token")?.to_owned())
    };
    let tokens = measure_calls("HTTP: connect", SAMPLE_COUNT, 1, log_in).await?;

    for (recipient_index, (size, contents)) in
        [1, 3].into_iter().zip(generate_contents(MAX_CIPHERTEXT_BYTES))
    {
        let Account { route, device_key, .. } = &accounts[0];
        let recipient = accounts[recipient_index].route.account;
        let flow = FlowId { sender: route.account, device: device_key.to_id(), recipient };
        let generate_key =
            |previous: &MessageKey| Some(MessageKey::generate_after(*previous, Timestamp::now()));
        let count = contents.len();
        let keys: Vec<_> = std::iter::successors(generate_key(&MessageKey::MIN), generate_key)
            .take(count)
            .collect();
        let submit = async |index: usize| {
            let message =
                Message { flow, key: keys[index], ciphertext: contents[index].clone().into() };
            let body = Submit::new(Envelope::sign(message, federation.id(), device_key), None, 1);
            fetch_json::<Value>(
                client.post(get_url(0, "messages")).bearer_auth(&tokens[0]).json(&body),
            )
            .await
        };
        measure_calls(&format!("HTTP: submit {size}"), count, 1, submit).await?;
        let is_delivered = async |index: usize| {
            let request = client
                .get(get_url(0, &format!("messages/{}", keys[index])))
                .bearer_auth(&tokens[0]);
            Ok(fetch_json::<Value>(request).await?["status"] == "delivered")
        };
        while !is_delivered(count - 1).await? {}
        ensure!(
            !measure_calls("HTTP: status", SAMPLE_COUNT, 1, is_delivered).await?.contains(&false)
        );
        let read = async |_| {
            let mut position = 0;
            while position < count {
                let url = get_url(1, &format!("timeline?after={position}&limit=1000"));
                for entry in fetch_json::<TimelinePage>(
                    client.get(url).bearer_auth(&tokens[recipient_index]),
                )
                .await?
                .entries
                {
                    ensure!(
                        matches!(entry.event, Event::Message(envelope) if envelope.message.ciphertext.0 == contents[position])
                    );
                    position += 1;
                }
            }
            Ok(())
        };
        measure_calls(&format!("HTTP: read {count} × {size}"), 1, 1, read).await?;
    }
    // The relay cannot tell these bytes from ciphertext.
    let (owner, ciphertext) =
        (accounts[0].route.account, &generate_contents(CHUNK_BYTES + CHUNK_TAG_BYTES)[1].1);
    for (chunk_count, concurrency) in [(100, 1), (4096, 8)] {
        let path = format!("attachments/{chunk_count:032}");
        let put = |path: &str| client.put(get_url(0, path)).bearer_auth(&tokens[0]);
        fetch_json::<Value>(put(&path).json(&json!({ "length": chunk_count * CHUNK_BYTES })))
            .await?;
        let get_content = |index: usize| ciphertext[index % ciphertext.len()].clone();
        let put_chunk = async |index| {
            fetch_json::<Value>(put(&format!("{path}/chunks/{index}")).body(get_content(index)))
                .await
        };
        measure_calls("HTTP: upload a chunk of 64 KiB", chunk_count, concurrency, put_chunk)
            .await?;
        let get_chunk = async |index| {
            let request =
                client.get(get_url(1, &format!("accounts/{owner}/{path}/chunks/{index}")));
            ensure!(
                request.bearer_auth(&tokens[1]).send().await?.bytes().await? == get_content(index)
            );
            Ok(())
        };
        measure_calls("HTTP: download a chunk of 64 KiB", chunk_count, concurrency, get_chunk)
            .await?;
    }
    let move_account = async |index: usize| {
        let Account { account_key, route, .. } = &accounts[SAMPLE_COUNT - 1 - index];
        place_account(index, federation.sign_move(account_key, *route, relays[index % 2])).await
    };
    measure_calls("HTTP: move", SAMPLE_COUNT / 2, 1, move_account).await.map(drop)
}

fn create_client() -> Result<Client> {
    Ok(Client::builder()
        .tls_backend_preconfigured(vireo_transport::build_device_client_config(None))
        .no_proxy()
        .build()?)
}

async fn fetch_json<T: DeserializeOwned>(request: RequestBuilder) -> Result<T> {
    let response = request.send().await?;
    ensure!(response.status().is_success(), "{}", response.text().await?);
    Ok(response.json().await?)
}
