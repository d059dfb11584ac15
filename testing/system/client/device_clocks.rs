//! Device lists and link codes do not depend on a device's wall clock.

use std::time::Duration;

use vireo_client::{Client, Timestamp};
use vireo_faults::WallClock;
use vireo_protocol::DeviceList;

use super::processes::UserProcess;
use super::{assert_conversation, read_texts};
use crate::support::{TestFederation, apply_timeout, wait_until};

fn start_with_clock_offset(
    federation: &TestFederation,
    name: &str,
    offset_ms: i64,
    arguments: &[&str],
) -> UserProcess {
    let directory = federation.root_directory().join(format!("clock-{name}{offset_ms}"));
    let clock = WallClock::create(&directory).unwrap();
    clock.add_offset(offset_ms);
    let mut command = UserProcess::build_command(federation, name, arguments);
    UserProcess::spawn(command.envs(clock.build_environment()))
}

#[tokio::test]
async fn recovery_supersedes_one_made_with_a_fast_clock() {
    let federation = TestFederation::start(1).await;
    let url = &federation.get_relay(0).url;
    drop(federation.create_client("alice", 0).await);
    let phone = federation.create_client("phone", 0).await;
    let (account, export) = (phone.account().to_string(), phone.export_key("p").await.unwrap());
    drop(phone);
    let arguments = ["account", "recover", "--to", url];
    let route =
        start_with_clock_offset(&federation, "phone", 3_600_000, &arguments).read_line().await;
    assert_eq!(route["incarnation"], 2);
    let send_text = async |text| {
        federation
            .run_user_command("alice", &["send", &account, text, "--wait"])
            .await
            .expect_success()
    };
    let phone = Client::open(federation.get_profile_path("phone")).await.unwrap();
    send_text("caches the list").await;
    drop(phone);

    let path = federation.get_profile_path("laptop");
    let laptop =
        apply_timeout(Client::recover_from_key(path, &export, "p", url, None, &drop)).await;
    send_text("for the new device").await;
    assert_eq!(read_texts(&laptop.unwrap()).await.last().unwrap(), "for the new device");
}

#[tokio::test]
async fn list_with_a_wall_time_as_its_version_is_signed_again_above_every_wall_time() {
    let federation = TestFederation::start(1).await;
    let (alice, phone) =
        (federation.create_client("alice", 0).await, federation.create_client("phone", 0).await);
    let info = phone.get_account().await.unwrap();
    drop(phone);
    let account_key = federation.load_account_key("phone");
    let future_time = Timestamp::now() + Duration::from_hours(200 * 365 * 24);
    let mut route = info.route;
    for time in [future_time, Timestamp::now()] {
        let devices = DeviceList { version: time.0, ..info.devices.record.clone() };
        let claim = route.recover_at(route.home);
        let placement = federation.client.sign_initial_placement(&account_key, claim, devices);
        route =
            apply_timeout(federation.client.place_account(placement, None, drop)).await.unwrap();
    }

    let phone = Client::open(federation.get_profile_path("phone")).await.unwrap();
    wait_until(async || phone.get_account().await.unwrap().devices.version > future_time.0).await;
    assert_conversation(&alice, &phone, "text").await;
}

#[tokio::test]
async fn link_code_is_valid_whatever_the_clocks_of_both_devices_show() {
    let federation = TestFederation::start(1).await;
    let account = federation.create_client("phone", 0).await.account().to_string();
    for (name, offset_ms, approver_offset_ms) in [("slow", -1_200_000, 0), ("exact", 0, 1_200_000)]
    {
        let arguments = ["device", "link", &account, "--relay", &federation.get_relay(0).url];
        let mut link = start_with_clock_offset(&federation, name, offset_ms, &arguments);
        let code = link.read_line().await["link_code"].take();
        let arguments = ["device", "approve", code.as_str().unwrap()];
        let mut approval =
            start_with_clock_offset(&federation, "phone", approver_offset_ms, &arguments);
        let result = approval.read_line().await;
        assert!(result["device"].is_string(), "{result}");
        assert_eq!(link.read_line().await["account"], account);
    }
}
