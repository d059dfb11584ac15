//! Claims and lookups of addresses, through the library and the command line.

use std::path::Path;

use anyhow::{Result, ensure};
use tokio::process::Command;
use vireo_client::Client;
use vireo_cluster::Cluster;

use crate::{SAMPLE_COUNT, measure_calls};

pub async fn measure_operations(cluster: &Cluster, binary: &Path, directory: &Path) -> Result<()> {
    let run = async |profile: &str, arguments: &[&str]| {
        let mut command = Command::new(binary);
        let output =
            command.arg("--profile").arg(directory.join(profile)).args(arguments).output().await?;
        ensure!(output.status.success(), "{output:?}");
        Ok(())
    };
    let (relay, config) =
        (&cluster.relays()[0], cluster.directory_nodes()[0].config_path.to_string_lossy());
    run(
        "",
        &["directory", "admit", &relay.id.to_string(), "--domain", "a.test", "--config", &config],
    )
    .await?;
    let create = async |name: String| {
        Ok(Client::open_or_create(directory.join(name), &relay.url, None).await?)
    };
    let clients = measure_calls("Library: register", ADDRESS_COUNT, 8, |index| {
        create(format!("user{index}"))
    })
    .await?;
    let claim = async |index: usize| {
        Ok(clients[index].claim_address(&format!("user{index}")).await?.to_string())
    };
    let addresses = measure_calls("Library: claim an address", ADDRESS_COUNT, 1, claim).await?;
    let accounts = Vec::from_iter(clients.iter().map(Client::account));
    drop(clients);

    for (size, count) in [(1, SAMPLE_COUNT), (ADDRESS_COUNT, 1)] {
        let reader = create(format!("reader{size}")).await?;
        for state in ["new", "pinned"] {
            measure_calls(&format!("Library: resolve {size} {state}"), count, 1, async |index| {
                let resolved = reader.resolve_addresses(&addresses[index..][..size]).await?;
                ensure!(resolved == accounts[index..][..size], "an address has the wrong account");
                Ok(())
            })
            .await?;
        }
    }
    measure_calls("CLI: register with a name", SAMPLE_COUNT, 1, async |index| {
        let name = format!("cli{index}");
        run(&name, &["account", "create", "--relay", &relay.url, "--name", &name]).await
    })
    .await?;
    // The directory's burst of lookups is replenished meanwhile.
    tokio::time::sleep(std::time::Duration::from_secs(10)).await;
    for (profile, size, count) in [("cli0", 1, SAMPLE_COUNT), ("cli1", ADDRESS_COUNT, 1)] {
        for state in ["new", "pinned"] {
            measure_calls(&format!("CLI: resolve {size} {state}"), count, 1, async |index| {
                let texts = addresses[index..][..size].iter().map(String::as_str);
                run(profile, &Vec::from_iter(["contact", "resolve"].into_iter().chain(texts))).await
            })
            .await?;
        }
    }
    Ok(())
}

/// A group of the maximum size.
const ADDRESS_COUNT: usize = 1000;
