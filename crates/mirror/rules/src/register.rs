//! The directory's rule: conditional changes of a relay's register.

use vireo_protocol::mirror::{
    MAX_MIRROR_ADDRESS_BYTES, MAX_MIRROR_COUNT, MAX_SEGMENT_COUNT, MirrorOperation, MirrorRegister,
    Segment,
};

/// Applies `operation` if its condition holds, and returns whether `register` changed.
pub fn apply_operation(
    register: &mut MirrorRegister,
    operation: MirrorOperation,
) -> Result<bool, InvalidSegment> {
    match operation {
        MirrorOperation::Append { segment, is_self_contained, .. }
            if segment.epoch.checked_sub(1) == Some(register.epoch) =>
        {
            validate_segment(&segment)?;
            if is_self_contained {
                register.segments.clear();
            } else if register.segments.len() >= MAX_SEGMENT_COUNT {
                return Err(InvalidSegment::TooManySegments);
            }
            register.epoch = segment.epoch;
            register.segments.push(segment);
            Ok(true)
        }
        MirrorOperation::DropBefore { epoch, first_retained } if epoch == register.epoch => {
            let index = register.segments.iter().position(|segment| segment.id == first_retained);
            Ok(register.segments.drain(..index.unwrap_or(0)).count() > 0)
        }
        MirrorOperation::RaiseEpoch { epoch } if epoch == register.epoch => {
            register.epoch += 1;
            Ok(true)
        }
        MirrorOperation::Clear { epoch } if (register.epoch..MAX_EPOCH).contains(&epoch) => {
            *register = MirrorRegister { epoch: epoch + 1, segments: Vec::new() };
            Ok(true)
        }
        MirrorOperation::ReleaseFormerMirrors { epoch } if epoch == register.epoch => {
            let Some((last, earlier)) = register.segments.split_last_mut() else {
                return Ok(false);
            };
            let mut has_changed = false;
            let is_retained = |address: &_| last.iterate_addresses().any(|item| item == address);
            for segment in earlier.iter_mut().filter(|_| last.quorum > 0) {
                has_changed |= !segment.iterate_addresses().all(is_retained);
                segment.mirrors.retain(|mirror| is_retained(&mirror.address));
                segment.image_mirror = segment.image_mirror.take().filter(|item| is_retained(item));
                segment.quorum = segment.mirrors.len().min(segment.quorum);
            }
            Ok(has_changed)
        }
        _ => Ok(false),
    }
}

/// Why the directory refuses a segment.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum InvalidSegment {
    #[error("the register already has the maximum of {MAX_SEGMENT_COUNT} segments")]
    TooManySegments,
    #[error(
        "quorum is {quorum} of {mirror_count} mirrors, expected at least 1 of at most \
         {MAX_MIRROR_COUNT}, or 0 of 0"
    )]
    Quorum { quorum: usize, mirror_count: usize },
    #[error("a mirror's address is longer than {MAX_MIRROR_ADDRESS_BYTES} bytes")]
    AddressLength,
}

fn validate_segment(segment: &Segment) -> Result<(), InvalidSegment> {
    let (quorum, mirror_count) = (segment.quorum, segment.mirrors.len());
    if mirror_count > MAX_MIRROR_COUNT || !(mirror_count.min(1)..=mirror_count).contains(&quorum) {
        return Err(InvalidSegment::Quorum { quorum, mirror_count });
    }
    if segment.iterate_addresses().any(|mirror| mirror.address.len() > MAX_MIRROR_ADDRESS_BYTES) {
        return Err(InvalidSegment::AddressLength);
    }
    Ok(())
}

/// A writer's id has 32 bits for its epoch.
const MAX_EPOCH: u64 = u32::MAX as u64;
