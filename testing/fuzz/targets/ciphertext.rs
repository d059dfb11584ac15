//! Message ciphertexts: a changed one never panics or yields other content, and later ones decrypt.
//! A changed notice, copy, invitation or ephemeral message never fails the profile.
#![no_main]

mod edit;

use edit::{Edit, apply_edit};
use vireo_client::TestDevice;

libfuzzer_sys::fuzz_target!(|input: (bool, Option<u8>, Vec<Edit>)| {
    let (has_session, control_index, edits) = input;
    let (alice, bob) = (TestDevice::generate(), TestDevice::generate());
    if has_session {
        alice.open_message(&bob.seal_message(&alice, "first")).unwrap();
    }
    if let Some(index) = control_index {
        let apply_edits =
            |bytes| edits.iter().fold(bytes, |bytes: Vec<u8>, edit| apply_edit(&bytes, edit));
        bob.receive_control_message(index.into(), apply_edits);
        bob.receive_ephemeral(apply_edits);
        bob.receive_group_notice(apply_edits);
    }
    let mut message = alice.seal_message(&bob, "changed");
    for edit in &edits {
        message.ciphertext = apply_edit(&message.ciphertext, edit).into();
    }
    match bob.open_message(&message) {
        Ok(text) => assert_eq!(text, "changed"),
        Err(_) => assert!(!edits.is_empty(), "an unmodified ciphertext does not decrypt"),
    }
    assert_eq!(bob.open_message(&alice.seal_message(&bob, "next")).unwrap(), "next");
});
