//! A group whose transfers take longer than its election timeout.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use vireo_replication::Role;

use crate::fixture::Group;

/// 1 Mbit/s in each direction of each connection.
const TIME_PER_BYTE: Duration = Duration::from_micros(8);

async fn forward_packets(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
) -> std::io::Result<()> {
    let mut packet = [0; 1500];
    while let length @ 1.. = reader.read(&mut packet).await? {
        tokio::time::sleep(TIME_PER_BYTE * length as u32).await;
        writer.write_all(&packet[..length]).await?;
    }
    Ok(())
}

/// Returns the address of a slow proxy to `target`.
async fn start_proxy(target: SocketAddr) -> String {
    let listener = TcpListener::bind((target.ip(), 0)).await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let Ok(server) = TcpStream::connect(target).await else { continue };
            let [(client_reader, client_writer), (server_reader, server_writer)] =
                [client, server].map(TcpStream::into_split);
            tokio::spawn(forward_packets(client_reader, server_writer));
            tokio::spawn(forward_packets(server_reader, client_writer));
        }
    });
    address
}

#[tokio::test]
async fn snapshot_and_large_entry_are_replicated_at_one_megabit() {
    let mut group = Group::new(3);
    let mut addresses = Vec::new();
    for index in 0..3 {
        addresses.push(start_proxy(group.get_config(index).listen).await);
    }
    for (index, address) in addresses.iter().enumerate() {
        let config = group.get_config(index);
        (config.address, config.peers) = (address.clone(), addresses.clone());
    }
    let generate_value = || Bytes::from_iter(rand::random_iter().take(240_000));

    // No Raft log has the rows of a single node, so only a snapshot can transfer them.
    let config = group.options[0].replication.take().unwrap();
    group.start_nodes([0]).await;
    group.write_row(generate_value()).await;
    group.write_row(generate_value()).await;
    group.replicas[&0].enable_replication(config).await.unwrap();
    group.start_nodes([1, 2]).await;
    group.verify_roles(&[Role::Voter; 3]).await;
    group.verify_rows().await;

    let term = group.get_status(group.find_leader().await).term;
    let write = group.write_row(generate_value());
    tokio::time::timeout(Duration::from_secs(60), write).await.unwrap();
    group.verify_rows().await;
    println!("{} elections during the append", group.get_status(0).term - term);
}
