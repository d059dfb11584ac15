//! Splits ciphertexts that differ only in their middle into uploads.

use vireo_protocol::limits::MAX_LARGE_SHARED_BODY_BYTES;
use vireo_protocol::{AccountId, MessageCopy, SharedBody};

/// Returns the bytes that all `ciphertexts` start and end with, and the copies of each upload, in order.
pub(super) fn split_ciphertexts(
    ciphertexts: &[(AccountId, Vec<u8>)],
) -> (SharedBody, Vec<Vec<MessageCopy>>) {
    let Some((_, first)) = ciphertexts.first() else { return Default::default() };
    let min_length = ciphertexts.iter().map(|(_, bytes)| bytes.len()).min().unwrap_or_default();
    let mut tail = &first[first.len() - min_length.min(MAX_LARGE_SHARED_BODY_BYTES)..];
    for (_, bytes) in ciphertexts {
        if !bytes.ends_with(tail) {
            let pairs = tail.iter().rev().zip(bytes.iter().rev());
            tail = &tail[tail.len() - pairs.take_while(|(left, right)| left == right).count()..];
        }
    }
    let mut head = &first[..min_length.min(MAX_LARGE_SHARED_BODY_BYTES) - tail.len()];
    for (_, bytes) in ciphertexts {
        if !bytes.starts_with(head) {
            head =
                &head[..head.iter().zip(bytes).take_while(|(left, right)| left == right).count()];
        }
    }
    let body = SharedBody { head: head.to_vec().into(), tail: tail.to_vec().into() };
    let (mut uploads, mut free_bytes) = (Vec::<Vec<_>>::new(), 0);
    for (recipient, bytes) in ciphertexts {
        let part = &bytes[head.len()..bytes.len() - tail.len()];
        let length = part.len() + COPY_BYTES;
        if length > free_bytes
            || uploads.last().is_some_and(|last| last.len() == body.compute_max_copy_count())
        {
            uploads.push(Vec::new());
            free_bytes = MAX_UPLOAD_BYTES - body.byte_count();
        }
        free_bytes = free_bytes.saturating_sub(length);
        if let Some(copies) = uploads.last_mut() {
            copies.push(MessageCopy::new(*recipient, part.to_vec().into()));
        }
    }
    (body, uploads)
}

/// Like the largest envelope, so that an upload delays a short message on a slow link no longer.
const MAX_UPLOAD_BYTES: usize = 256 * 1024;
/// At least the encoded length of a copy without its part.
const COPY_BYTES: usize = 80;

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn parts_restore_each_ciphertext_within_the_limits() {
        for seed in 0..100 {
            let mut random = StdRng::seed_from_u64(seed);
            let [head, tail] =
                [0, 1].map(|byte| vec![byte; *[0, 3, 9000, 40_000].choose(&mut random).unwrap()]);
            let max_part_length = *[1, 9, 700].choose(&mut random).unwrap();
            let ciphertexts =
                Vec::from_iter((0..*[1, 2, 1100].choose(&mut random).unwrap()).map(|_| {
                    let part =
                        vec![random.random_range(0..3); random.random_range(0..max_part_length)];
                    (AccountId(random.random()), [&head[..], &part, &tail].concat())
                }));
            let (body, uploads) = split_ciphertexts(&ciphertexts);
            assert!(
                body.byte_count() >= (head.len() + tail.len()).min(MAX_LARGE_SHARED_BODY_BYTES)
            );
            assert!(uploads.iter().all(|copies| body.check_limits(copies).is_ok()));
            let copies = uploads.iter().flatten();
            let joined = copies.map(|copy| (copy.recipient, body.join_part(&copy.part).to_vec()));
            assert!(joined.eq(ciphertexts), "seed {seed}");
        }
    }
}
