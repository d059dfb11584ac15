//! A device that reaches the directory only through relays, as a browser does.

use vireo_client::{Client, ClientOptions};
use vireo_faults::Fault;

use crate::support::{TestFederation, apply_timeout, wait_until};

fn create_options(federation: &TestFederation, name: &str) -> ClientOptions {
    let mut options = ClientOptions::from(federation.get_profile_path(name));
    options.session.forward_directory_requests = true;
    options
}

async fn count_forwarded_requests(federation: &TestFederation) -> f64 {
    let mut count = 0.0;
    for node in federation.cluster().directory_nodes() {
        let metrics = node.fetch_metrics().await.unwrap();
        count += metrics.sum("vireo_directory_forwarded_requests_total");
    }
    count
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_device_finds_its_account_although_its_former_home_is_silent() {
    let federation = TestFederation::start(3).await;
    let options = create_options(&federation, "alice");
    let url = &federation.get_relay(0).url;
    let alice = apply_timeout(Client::open_or_create(options.clone(), url, None)).await.unwrap();
    let export = alice.export_key("passphrase").await.unwrap();
    let path = federation.get_profile_path("laptop");
    let laptop = apply_timeout(Client::import_key(path, &export, "passphrase")).await.unwrap();
    let database = rusqlite::Connection::open(options.directory.join("profile.sqlite")).unwrap();
    let sql = "SELECT count(*) FROM properties WHERE name = 'forwarders'";
    wait_until(async || database.query_row(sql, [], |row| row.get::<_, bool>(0)).unwrap()).await;
    drop(alice);

    federation.move_client(&laptop, 1).await;
    let _fault = federation.inject_relay_fault(Fault::ProcessPause, 0).await;
    let previous_count = count_forwarded_requests(&federation).await;
    let alice = Client::open(options).await.unwrap();
    let route = apply_timeout(alice.get_account()).await.unwrap().route;
    assert_eq!(route.home, federation.get_relay(1).id);
    apply_timeout(alice.revoke_device(laptop.device())).await.unwrap();
    assert!(count_forwarded_requests(&federation).await >= previous_count + 2.0);
}
