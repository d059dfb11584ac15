//! A drain of a relay with a damaged disk moves what it can, and names what it cannot.

use vireo_cluster::Signal;
use vireo_faults::flip_bit_in_pattern;
use vireo_protocol::{AccountRequest, Cursor};

use crate::disk_faults::generate_large_texts;
use crate::drain::run_drain;
use crate::support::{TIMEOUT, TestAccount, TestFederation};

#[tokio::test]
async fn only_an_unacknowledged_damaged_entry_blocks_a_move_and_the_drain_names_it() {
    let federation = TestFederation::start(2).await;
    let (source, destination) = (federation.get_relay(0).id, federation.get_relay(1).id);
    let texts = generate_large_texts(3);
    let mut accounts = Vec::new();
    for text in &texts {
        let account = TestAccount::register(&federation.client, source, &[destination]).await;
        for text in ["first", text, "last"] {
            account.deliver_text(account.id, text).await;
        }
        accounts.push(account);
    }
    let [unacknowledged, acknowledged, intact] = &accounts[..] else { unreachable!() };
    let request = AccountRequest::Acknowledge(Cursor { incarnation: 1, position: 2 });
    acknowledged.session.update_account(request).await.unwrap();
    let node = federation.get_node(0);
    node.send_signal(Signal::TERM).unwrap();
    assert!(node.wait_for_exit(TIMEOUT).await.unwrap().success());
    for text in &texts[..2] {
        assert!(flip_bit_in_pattern(&node.data_directory, &text.as_bytes()[..1000]).unwrap() > 0);
    }
    node.start().unwrap();
    node.wait_until_ready(TIMEOUT).await.unwrap();

    let output = run_drain(&federation, &["--wait"]).await;
    let row = output.lines[0].clone();
    assert!(output.expect_error("drain_stalled").contains("2 moved, 1 remaining"));
    assert_eq!(row["account"], unacknowledged.id.to_string());
    assert!(row["damage"].as_str().unwrap().contains("timeline position 2"), "{row}");
    assert_eq!(intact.read_texts().await, ["first", &texts[2], "last"]);
    let page = acknowledged.read_page(0).await.unwrap();
    assert_eq!((page.first_retained_position, page.entries.len()), (3, 1));
    unacknowledged.deliver_text(intact.id, "still served").await;
}
