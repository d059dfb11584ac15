//! Writes a shard's records as JSON Lines. `docs/benchmarking.md` defines the schema.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;
use vireo_protocol::{ErrorCode, MessageKey, MessageStatus};

use crate::records::{AuditRead, Content, MoveOrigin, Observation, ProbeRecord, Records};
use crate::schedule::{AccountIndex, DeviceIndex, MessageId, Schedule};
use crate::time::{NEVER, Time};

/// Writes the history of this shard's accounts to `path`.
pub fn write_history(path: &Path, schedule: &Schedule, records: &Records) -> Result<()> {
    let write_lines = || -> Result<()> {
        let mut writer = BufWriter::with_capacity(1 << 20, File::create(path)?);
        let header = Line::Run {
            workload: &schedule.workload.name,
            schedule_hash: &schedule.hash,
            shard_index: schedule.shard.index,
            shard_count: schedule.shard.count,
            delivery_window: schedule.workload.get_delivery_window(),
            clock_tolerance: schedule.workload.get_clock_tolerance(),
            drain_end: records.drain_end,
            audit_end: records.audit_end,
        };
        let lines = [header]
            .into_iter()
            .chain(list_sends(schedule, records))
            .chain(list_reads(schedule, records));
        for line in lines.chain(list_moves(schedule, records)) {
            serde_json::to_writer(&mut writer, &line)?;
            writer.write_all(b"\n")?;
        }
        Ok(writer.flush()?)
    };
    write_lines().with_context(|| format!("cannot write history {}", path.display()))
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Line<'a> {
    Run {
        workload: &'a str,
        schedule_hash: &'a str,
        shard_index: usize,
        shard_count: usize,
        delivery_window: Time,
        clock_tolerance: Time,
        drain_end: Time,
        audit_end: Time,
    },
    Send {
        id: MessageId,
        sender: AccountIndex,
        device: DeviceIndex,
        generation: u32,
        recipient: AccountIndex,
        size_bytes: u32,
        content_hash: String,
        scheduled_at: Time,
        called_at: Option<Time>,
        saved_at: Option<Time>,
        key: Option<MessageKey>,
        refusal: Option<ErrorCode>,
    },
    Resubmit {
        id: MessageId,
        is_conflicting: bool,
        called_at: Time,
        answered_at: Time,
        status: Option<MessageStatus>,
        refusal: Option<ErrorCode>,
    },
    Status {
        id: MessageId,
        status: Option<MessageStatus>,
        refusal: Option<ErrorCode>,
    },
    Entry {
        account: AccountIndex,
        device: DeviceIndex,
        received_at: Time,
        position: u64,
        kind: &'static str,
        id: Option<MessageId>,
        key: Option<MessageKey>,
        content_hash: Option<String>,
    },
    Audit {
        account: AccountIndex,
        device: DeviceIndex,
        #[serde(flatten)]
        read: AuditRead,
    },
    Move {
        account: AccountIndex,
        destination: usize,
        origin: MoveOrigin,
        called_at: Time,
        answered_at: Option<Time>,
        route_version: Option<u64>,
        refusal: Option<ErrorCode>,
    },
    Probe(&'a ProbeRecord),
}

fn list_sends<'a>(schedule: &'a Schedule, records: &'a Records) -> impl Iterator<Item = Line<'a>> {
    let pairs = schedule.outgoing.iter().zip(&records.sends);
    let sends = pairs.clone().map(|(message, send)| Line::Send {
        id: message.id,
        sender: message.sender,
        device: message.device,
        generation: schedule.presence.get_generation(message.device, message.time),
        recipient: message.recipient,
        size_bytes: message.size_bytes,
        content_hash: format_hash(send.summary.content_hash),
        scheduled_at: message.time,
        called_at: filter_time(send.called_at),
        saved_at: filter_time(send.summary.saved_at),
        key: filter_time(send.summary.saved_at).and(Some(send.summary.key)),
        refusal: send.refusal,
    });
    let resubmissions = records.resubmissions.iter().map(|resubmission| Line::Resubmit {
        id: schedule.outgoing[resubmission.send_index].id,
        is_conflicting: resubmission.is_conflicting,
        called_at: resubmission.called_at,
        answered_at: resubmission.answered_at,
        status: resubmission.result.ok(),
        refusal: resubmission.result.err(),
    });
    let statuses = pairs.filter_map(|(message, send)| {
        send.status.map(|result| Line::Status {
            id: message.id,
            status: result.ok(),
            refusal: result.err(),
        })
    });
    sends.chain(resubmissions).chain(statuses)
}

fn list_reads<'a>(schedule: &'a Schedule, records: &'a Records) -> impl Iterator<Item = Line<'a>> {
    records.devices.iter().flat_map(|(&device, record)| {
        let account = schedule.population.get_account(device);
        let entries =
            record.observations.iter().map(move |&Observation { time, position, content }| {
                let (kind, id, key, content_hash) = match content {
                    Content::Message { id, key, content_hash } => {
                        ("message", Some(id), Some(key), Some(format_hash(content_hash)))
                    }
                    Content::Expired { key } => ("expired", None, Some(key), None),
                    Content::Recovery => ("recovery", None, None, None),
                };
                Line::Entry {
                    account,
                    device,
                    received_at: time,
                    position,
                    kind,
                    id,
                    key,
                    content_hash,
                }
            });
        entries.chain(record.audit.map(|read| Line::Audit { account, device, read }))
    })
}

fn list_moves<'a>(schedule: &'a Schedule, records: &'a Records) -> impl Iterator<Item = Line<'a>> {
    let own_moves =
        records.moves.iter().filter(|record| schedule.shard.owns_account(record.account));
    let moves = own_moves.map(|record| Line::Move {
        account: record.account,
        destination: record.destination,
        origin: record.origin,
        called_at: record.requested_at,
        answered_at: filter_time(record.answered_at),
        route_version: record.get_route_version(),
        refusal: record.result.and_then(Result::err),
    });
    moves.chain(records.probes.iter().map(Line::Probe))
}

fn filter_time(time: Time) -> Option<Time> {
    (time != NEVER).then_some(time)
}

fn format_hash(hash: u64) -> String {
    format!("{hash:016x}")
}
