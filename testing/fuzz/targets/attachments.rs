//! The descriptors in a message: parsing never panics or loses content, and every result is within the limits.
#![no_main]

mod edit;

use std::path::{Component, Path};

use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use edit::{Edit, apply_edit};
use vireo_client::{MAX_ATTACHMENT_BYTES, MAX_MESSAGE_ATTACHMENTS, TestDevice};
use vireo_protocol::encode;

/// The length, the expiry time, the name, and a change of their encoding.
type Descriptor = (u64, u64, String, Option<Edit>);

libfuzzer_sys::fuzz_target!(|input: (Vec<Descriptor>, Vec<Edit>)| {
    let mut plaintext = b"text\n[upgrade Vireo to open attachments]".to_vec();
    for (length, expires_at, name, edit) in input.0 {
        let descriptor = encode(&([[1_u8; 32]; 3], length, expires_at, name));
        let descriptor = edit.iter().fold(descriptor, |bytes, edit| apply_edit(&bytes, edit));
        plaintext.extend(format!(" {}", BASE64_STANDARD_NO_PAD.encode(descriptor)).bytes());
    }
    let plaintext = input.1.iter().fold(plaintext, |bytes, edit| apply_edit(&bytes, edit));
    let (content, attachments) = TestDevice::split_plaintext(plaintext.clone());
    assert!(plaintext.starts_with(&content) && attachments.len() <= MAX_MESSAGE_ATTACHMENTS);
    assert_eq!(attachments.is_empty(), content == plaintext);
    for attachment in attachments {
        let components = Vec::from_iter(Path::new(attachment.name()).components());
        assert_eq!(components, [Component::Normal(attachment.name().as_ref())]);
        assert!(attachment.name().len() <= 255 && attachment.length() <= MAX_ATTACHMENT_BYTES);
        assert_eq!(attachment.to_descriptor().parse(), Ok(attachment));
    }
});
