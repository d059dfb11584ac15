//! The health of a relay's mirrors, for operators and metrics.

use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vireo_metrics::{Registry, register_counter_fn, register_gauge_fn};
use vireo_protocol::mirror::{MirrorAddress, MirrorKind, MirrorRegister};

use crate::MirrorSource;
use crate::client::MirrorError;
use crate::image_mirror::ImageMirror;
use crate::link::Link;
use crate::lost_copy::COPY_MISSING;

/// Whether a relay's saved messages would survive the loss of its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SourceState {
    /// The relay is comparing its disk with its mirrors.
    #[default]
    Starting,
    /// It is reading its data from a mirror.
    Restoring,
    /// It serves, and reads the rest of its data from a mirror, which has the only copy of that.
    PartlyRestored,
    /// It has data of which its register lists no copy, and is looking for a mirror with room.
    Unmirrored,
    /// Older data is being copied.
    Copying,
    /// Every mirror holds a complete copy.
    Protected,
    /// One of several mirrors has failed, and the others confirm commits.
    Degraded,
    /// Too few mirrors answer, so the relay confirms nothing.
    Stalled,
    /// The relay is shutting down, or has become a replication group.
    Stopped,
}

/// The state of a relay's own mirrors.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SourceStatus {
    /// The summary.
    pub state: SourceState,
    /// What the relay waits for, if anything.
    pub wait_reason: Option<String>,
    /// Whether the store was written without a mirror, and does not serve until one has a complete copy.
    #[serde(default)]
    pub awaits_first_copy: bool,
    /// Whether commits wait for the replacement of a copy that is known to be lost.
    #[serde(default)]
    pub is_copy_missing: bool,
    /// The mirrors of the current segment.
    pub mirrors: Vec<MirrorHealth>,
    /// The mirror that gets only images. It is complete once it has one.
    #[serde(default)]
    pub image_mirror: Option<MirrorHealth>,
    /// `mirror.count`.
    #[serde(default)]
    pub configured_count: usize,
    /// How much the current or last restore has read.
    pub restored_bytes: u64,
    /// An upper bound on what it reads.
    pub restore_total_bytes: u64,
    /// How much of the store is only on the mirror, while the relay serves during a restore.
    #[serde(default)]
    pub missing_bytes: u64,
    /// Why the relay cannot read that data at present. Requests that need it wait.
    #[serde(default)]
    pub restore_error: Option<String>,
    /// Changes of mirrors since the process started.
    pub switch_count: u64,
    /// Damaged copies found since the process started.
    pub damage_count: u64,
    /// Checkpoint data sent since the process started.
    pub checkpoint_bytes: u64,
    /// The part of that which went to an image mirror.
    #[serde(default)]
    pub image_mirror_bytes: u64,
}

impl SourceStatus {
    /// Says how far the restore is, while the relay serves during one.
    pub fn describe_restore(&self) -> Option<String> {
        let (missing_mib, total_mib) =
            (self.missing_bytes.div_ceil(1 << 20), self.restore_total_bytes.div_ceil(1 << 20));
        let text = format!(
            "the restore is incomplete: {missing_mib} of {total_mib} MiB of older data are only on the mirror"
        );
        let text = self.restore_error.iter().fold(text, |text, error| format!("{text}; {error}"));
        (self.missing_bytes > 0).then_some(text)
    }

    /// Returns why the relay confirms nothing, if that is so.
    pub fn check_committing(&self) -> Result<(), String> {
        let default_reason = match self.state {
            SourceState::Starting | SourceState::Restoring => {
                "the relay is asking the directory and its mirrors whether its data is current"
            }
            SourceState::Stalled => "the relay is replacing a mirror that has failed",
            _ if self.is_copy_missing => COPY_MISSING,
            _ if self.awaits_first_copy => {
                "the store was written without a mirror, and serves once one has a complete copy, or \
                 with mirror.enabled = false and mirror.discard_copies = true"
            }
            _ => return Ok(()),
        };
        Err(self.wait_reason.as_deref().unwrap_or(default_reason).to_owned())
    }
}

/// One mirror, as its relay sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MirrorHealth {
    /// The mirror.
    #[serde(flatten)]
    pub address: MirrorAddress,
    /// Whether it alone holds a complete, undamaged copy.
    pub is_complete: bool,
    /// Whether it is known to run on this relay's machine.
    #[serde(default)]
    pub is_on_same_machine: bool,
    /// Whether it is so near its quota that it takes no new message.
    #[serde(default)]
    pub is_full: bool,
    /// The shortest recent round trip.
    pub round_trip_ms: f64,
    /// The size of the relay's data on it.
    pub stored_bytes: u64,
    /// By how much that may grow.
    pub available_bytes: u64,
    /// Why it does not sync commits, if it does not.
    pub error: Option<String>,
}

impl MirrorHealth {
    /// Returns the used fraction of the space that the mirror offers to this relay. It is 1 if
    /// only the room for a checkpoint is left.
    pub fn get_quota_fraction(&self) -> f64 {
        if self.is_full {
            return 1.0;
        }
        1.0 - self.available_bytes as f64
            / (self.stored_bytes as f64 + self.available_bytes as f64).max(1.0)
    }
}

/// The mutable part of the status.
#[derive(Default)]
pub(crate) struct Progress {
    /// Without `mirrors`, and with `Copying` for as long as `links` decide the state.
    pub status: SourceStatus,
    pub links: Vec<Arc<Link>>,
    /// The mirrors from which the last restore on demand reads, unless they took the commits before it.
    pub page_sources: Vec<MirrorAddress>,
    /// The register of the current segment.
    pub register: Option<Arc<Mutex<MirrorRegister>>>,
    pub image_mirror: Option<Arc<ImageMirror>>,
    /// Whether this process has tried to register its fallback exporters.
    pub has_asked_exporters: bool,
    /// Why the last read of missing pages has failed.
    pub restore_error: Option<String>,
}

impl MirrorSource {
    /// Returns whether commits wait, and the last search has found no mirror.
    pub fn is_without_candidates(&self) -> bool {
        self.placement.lock().is_last_resort
    }

    /// Returns the current status.
    pub fn get_status(&self) -> SourceStatus {
        let links = self.list_links();
        let mut status = self.progress.lock().status.clone();
        let describe_mirror =
            |address: &MirrorAddress, is_complete, is_full, error: Option<MirrorError>| {
                let placement = self.placement.lock();
                let (offer, round_trip) = placement.get_measurements(address);
                MirrorHealth {
                    address: address.clone(),
                    is_complete,
                    is_on_same_machine: placement.is_on_own_machine(address) == Some(true),
                    is_full,
                    round_trip_ms: round_trip.as_secs_f64() * 1000.0,
                    stored_bytes: offer.stored_bytes,
                    available_bytes: offer.available_bytes,
                    error: error.as_ref().map(ToString::to_string),
                }
            };
        let describe_link = |link: &Arc<Link>| {
            let state = link.state.lock();
            let (is_complete, is_full, error) =
                (state.is_complete(), state.is_full(), state.problem.clone());
            drop(state);
            describe_mirror(&link.address, is_complete, is_full, error)
        };
        status.image_mirror = self.get_image_mirror().map(|mirror| {
            let state = mirror.state.lock().clone();
            describe_mirror(
                &mirror.address,
                state.has_image,
                false,
                state.problem.map(|problem| problem.0),
            )
        });
        status.configured_count = self.options.config.count;
        status.mirrors = links.iter().map(describe_link).collect();
        let partial_files = self.options.database.get_partial_files();
        if let Some(files) = &partial_files {
            (status.restore_total_bytes, status.missing_bytes) =
                (files.get_total_bytes(), files.get_missing_bytes());
            status.restored_bytes = status.restore_total_bytes - status.missing_bytes;
            status.restore_error = self.progress.lock().restore_error.clone();
        }
        if status.state == SourceState::Copying {
            let working_mirrors = status.mirrors.iter().filter(|mirror| mirror.error.is_none());
            if working_mirrors.count() < self.options.config.quorum {
                status.state = SourceState::Stalled;
            } else if status.is_copy_missing {
                status.wait_reason = Some(COPY_MISSING.into());
            } else if partial_files.is_some() {
                status.state = SourceState::PartlyRestored;
            } else if status.mirrors.iter().any(|mirror| mirror.error.is_some()) {
                status.state = SourceState::Degraded;
            } else if status.mirrors.iter().all(|mirror| mirror.is_complete)
                && (status.image_mirror.iter())
                    .all(|mirror| mirror.is_complete || mirror.error.is_some())
                && (self.progress.lock().has_asked_exporters
                    || links.iter().all(|link| link.address.kind == MirrorKind::Relay))
            {
                status.state = SourceState::Protected;
            }
        }
        status
    }

    /// Adds the `mirror_` metrics to `registry`.
    pub fn register_metrics(self: &Arc<Self>, registry: &mut Registry) {
        type Sampler = fn(SourceStatus) -> f64;
        let gauges: [(&str, &str, Sampler); 9] = [
            ("protected", "Whether every mirror of this relay holds a complete copy", |status| {
                (status.state == SourceState::Protected).into()
            }),
            (
                "stalled",
                "Whether the relay confirms nothing because it has no working mirror",
                |status| {
                    (status.is_copy_missing
                        || matches!(status.state, SourceState::Stalled | SourceState::Starting))
                    .into()
                },
            ),
            ("image_ready", "Whether an image mirror answers and holds an image", |status| {
                status
                    .image_mirror
                    .is_some_and(|mirror| mirror.is_complete && mirror.error.is_none())
                    .into()
            }),
            ("last_resort", "Whether a mirror of this relay is on a directory node", |status| {
                status
                    .mirrors
                    .iter()
                    .any(|mirror| mirror.address.kind == MirrorKind::Directory)
                    .into()
            }),
            ("stored_bytes", "Size of this relay's data on its mirrors", |status| {
                status.mirrors.iter().map(|mirror| mirror.stored_bytes as f64).sum()
            }),
            (
                "quota_used_ratio",
                "Used fraction of the space on this relay's fullest mirror",
                |status| {
                    status.mirrors.iter().map(MirrorHealth::get_quota_fraction).fold(0.0, f64::max)
                },
            ),
            ("round_trip_seconds", "Round trip to this relay's most distant mirror", |status| {
                status
                    .mirrors
                    .iter()
                    .map(|mirror| mirror.round_trip_ms / 1000.0)
                    .fold(0.0, f64::max)
            }),
            (
                "missing_bytes",
                "Data that is only on the mirror, while the relay serves during a restore",
                |status| status.missing_bytes as f64,
            ),
            ("restored_bytes", "Data that the current or last restore has read", |status| {
                status.restored_bytes as f64
            }),
        ];
        let counters: [(&str, &str, Sampler); 4] = [
            ("switches", "Changes of this relay's mirrors", |status| status.switch_count as f64),
            ("damaged_copies", "Copies of this relay's data that failed a check", |status| {
                status.damage_count as f64
            }),
            ("checkpoint_bytes", "Checkpoint data sent to mirrors", |status| {
                status.checkpoint_bytes as f64
            }),
            (
                "image_mirror_bytes",
                "The part of the checkpoint data that went to an image mirror",
                |status| status.image_mirror_bytes as f64,
            ),
        ];
        let registry = registry.sub_registry_with_prefix("mirror");
        let sample = |get_value: Sampler| {
            let source = self.clone();
            move || match source.get_status() {
                // No alert rule matches this value.
                SourceStatus { state: SourceState::Stopped, .. } => f64::NAN,
                status => get_value(status),
            }
        };
        for (name, help, get_value) in gauges {
            register_gauge_fn(registry, name, help, sample(get_value));
        }
        for (name, help, get_value) in counters {
            register_counter_fn(registry, name, help, sample(get_value));
        }
    }

    pub(crate) fn get_register(&self) -> Option<MirrorRegister> {
        let register = self.progress.lock().register.clone();
        register.map(|register| register.lock().clone())
    }

    pub(crate) fn list_links(&self) -> Vec<Arc<Link>> {
        self.progress.lock().links.clone()
    }

    pub(crate) fn update_status(&self, update: impl FnOnce(&mut SourceStatus)) {
        update(&mut self.progress.lock().status);
    }

    /// Records the result of a read of missing pages, and logs an error when it changes.
    pub(crate) fn set_restore_error(&self, error: Option<String>) {
        let previous_error =
            std::mem::replace(&mut self.progress.lock().restore_error, error.clone());
        if let Some(error) = error.filter(|error| previous_error.as_ref() != Some(error)) {
            tracing::warn!("requests that need unrestored data wait: {error}");
        }
    }

    /// Logs a reason when it changes, not at each attempt.
    pub(crate) fn set_wait_reason(&self, reason: String) {
        let wait_reason = &mut self.progress.lock().status.wait_reason;
        if wait_reason.as_ref() != Some(&reason) {
            tracing::warn!("{reason}");
            *wait_reason = Some(reason);
        }
    }
}
