//! The messages of one `[[streams]]` entry.

use rustc_hash::{FxHashMap, FxHashSet};
use vireo_protocol::limits::{MAX_SHARED_BODY_BYTES, MAX_SUBMIT_RECIPIENTS};

use super::graph::ContactGraph;
use super::online::OnlineSet;
use super::population::{AccountIndex, Population};
use super::presence::Presence;
use super::{Message, Upload};
use crate::random::Generator;
use crate::time::{PRELOAD_TIME, SECOND, Time, from_seconds};
use crate::workload::{Stream, StreamKind, Workload};

const REPLY_SIZE_BYTES: u32 = 160;
const REPLY_DELAY: Time = SECOND;

/// Passes each message of stream `stream_index` to `emit`, which assigns its `id`.
pub fn generate_messages(
    workload: &Workload,
    population: &Population,
    presence: &Presence,
    stream_index: usize,
    emit: &mut impl FnMut(Message),
) {
    let stream = &workload.streams[stream_index];
    let recipient_cohort = workload.get_cohort_index(&stream.recipients);
    let mut source = Source {
        workload,
        presence,
        stream,
        stream_index: stream_index as u16,
        members: &population.cohort_members[recipient_cohort],
        generator: Generator::for_table(workload.seed, "streams", stream_index),
        online: OnlineSet::new(population, presence, workload.get_cohort_index(&stream.senders)),
        graph: ContactGraph::new(workload, population, recipient_cohort),
        groups: FxHashMap::default(),
        round_robin_index: 0,
    };
    let mut remaining_count = stream.preload_message_count.unwrap_or_default();
    let mut empty_event_count = 0;
    while remaining_count > 0 && empty_event_count < MAX_EMPTY_EVENT_COUNT {
        let count = source.emit_event(PRELOAD_TIME, remaining_count, emit);
        empty_event_count = if count == 0 { empty_event_count + 1 } else { 0 };
        remaining_count -= count;
    }
    let mean_event_size = get_mean_event_size(stream);
    for (index, &(start_s, rate)) in stream.rate_profile.iter().enumerate() {
        let next_step = stream.rate_profile.get(index + 1);
        let end_s = next_step.map_or(f64::INFINITY, |step| step.0).min(workload.duration_s);
        // A rate of 0 gives an infinite gap.
        let mean_gap_s = mean_event_size / rate;
        let mut time_s = start_s + source.generator.sample_exponential(mean_gap_s);
        while time_s < end_s {
            source.emit_event(from_seconds(time_s), usize::MAX, emit);
            time_s += source.generator.sample_exponential(mean_gap_s);
        }
    }
}

/// This many consecutive events without a sender or a recipient end a preload stream.
const MAX_EMPTY_EVENT_COUNT: usize = 100_000;

fn get_mean_event_size(stream: &Stream) -> f64 {
    let mean_burst_length = (stream.burst_length[0] + stream.burst_length[1]) as f64 / 2.0;
    if stream.kind != StreamKind::Group {
        return mean_burst_length;
    }
    let weights = stream.group_size_weights.iter();
    let total_weight: f64 = weights.clone().map(|pair| pair.1).sum();
    mean_burst_length * weights.map(|&(size, weight)| size as f64 * weight).sum::<f64>()
        / total_weight
}

struct Source<'a> {
    workload: &'a Workload,
    presence: &'a Presence,
    stream: &'a Stream,
    stream_index: u16,
    members: &'a [AccountIndex],
    generator: Generator,
    online: OnlineSet<'a>,
    graph: ContactGraph<'a>,
    /// The fixed recipients of each sender in a `group` or `fixed_pair` stream.
    groups: FxHashMap<AccountIndex, Vec<AccountIndex>>,
    round_robin_index: usize,
}

impl Source<'_> {
    /// Emits one send event of at most `max_count` messages, and returns their number.
    fn emit_event(
        &mut self,
        time: Time,
        max_count: usize,
        emit: &mut impl FnMut(Message),
    ) -> usize {
        self.online.advance_to(time);
        let Some((sender, device)) = self.online.sample_sender(&mut self.generator) else {
            return 0;
        };
        let recipients = self.sample_recipients(sender);
        let [shortest, longest] = self.stream.burst_length;
        let mut count = 0;
        for _ in 0..shortest + self.generator.sample_index(longest - shortest + 1) {
            let size_bytes = self.sample_size();
            let is_shared = self.stream.shared_body && size_bytes as usize <= MAX_SHARED_BODY_BYTES;
            for (index, &recipient) in recipients.iter().take(max_count - count).enumerate() {
                let upload = match index % MAX_SUBMIT_RECIPIENTS {
                    _ if !is_shared => Upload::Separate,
                    0 => Upload::FirstCopy,
                    _ => Upload::NextCopy,
                };
                let stream_index = self.stream_index;
                let message = Message {
                    id: 0,
                    time,
                    sender,
                    device,
                    recipient,
                    size_bytes,
                    stream_index,
                    upload,
                };
                emit(message);
                count += 1;
                if let Some(reply) = self.sample_reply(&message) {
                    emit(reply);
                }
            }
        }
        count
    }

    fn sample_recipients(&mut self, sender: AccountIndex) -> Vec<AccountIndex> {
        if self.members.is_empty() || self.members == [sender] {
            return Vec::new();
        }
        match self.stream.kind {
            StreamKind::Contact => {
                let contacts = self.graph.get_contacts(sender);
                let mut online_contacts = Vec::new();
                if self.generator.sample_bool(self.stream.online_recipient_fraction) {
                    online_contacts
                        .extend(contacts.iter().filter(|&&contact| self.online.is_online(contact)));
                }
                let candidates =
                    if online_contacts.is_empty() { contacts } else { &online_contacts };
                Vec::from_iter(self.generator.sample_item(candidates))
            }
            StreamKind::Uniform => vec![self.sample_member(|member| member != sender)],
            StreamKind::RoundRobin => loop {
                self.round_robin_index = (self.round_robin_index + 1) % self.members.len();
                if self.members[self.round_robin_index] != sender {
                    break vec![self.members[self.round_robin_index]];
                }
            },
            StreamKind::FixedPair | StreamKind::Group => {
                if !self.groups.contains_key(&sender) {
                    let group = self.sample_group(sender);
                    self.groups.insert(sender, group);
                }
                self.groups[&sender].clone()
            }
        }
    }

    fn sample_group(&mut self, sender: AccountIndex) -> Vec<AccountIndex> {
        if self.stream.kind == StreamKind::FixedPair {
            return vec![self.sample_member(|member| member != sender)];
        }
        let size = self.generator.sample_weighted(&self.stream.group_size_weights, |pair| pair.1).0;
        let size = size.min(self.graph.count_candidates(sender));
        let mut group: Vec<_> =
            self.graph.get_contacts(sender).iter().copied().take(size).collect();
        let mut excluded: FxHashSet<_> = group.iter().copied().chain([sender]).collect();
        group.resize_with(size, || self.sample_member(|member| excluded.insert(member)));
        group
    }

    fn sample_member(&mut self, mut is_accepted: impl FnMut(AccountIndex) -> bool) -> AccountIndex {
        loop {
            let member = self.members[self.generator.sample_index(self.members.len())];
            if is_accepted(member) {
                return member;
            }
        }
    }

    fn sample_size(&mut self) -> u32 {
        let buckets = &self.workload.size_mixes[&self.stream.size_mix];
        let &(minimum, maximum, _) = self.generator.sample_weighted(buckets, |bucket| bucket.2);
        let logarithms = [minimum, maximum].map(|size| f64::from(size).ln());
        self.generator.sample_range(logarithms).exp().round() as u32
    }

    fn sample_reply(&mut self, message: &Message) -> Option<Message> {
        let time = message.time + REPLY_DELAY;
        if message.time == PRELOAD_TIME
            || time >= self.workload.get_duration()
            || !self.generator.sample_bool(self.stream.reply_probability)
        {
            return None;
        }
        let sessions = self.presence.get_sessions(message.recipient);
        let devices: Vec<_> = sessions
            .filter(|session| (session.start..session.end).contains(&time))
            .map(|session| session.device)
            .collect();
        Some(Message {
            time,
            sender: message.recipient,
            device: self.generator.sample_item(&devices)?,
            recipient: message.sender,
            size_bytes: REPLY_SIZE_BYTES,
            upload: Upload::Separate,
            ..*message
        })
    }
}
