//! Computes the samples of every metric from the records.

use super::Run;
use super::criteria::{Measurements, SampleAttributes, SampleSource};
use super::join::find_message;
use crate::records::{Content, MoveOrigin, MoveRecord, SendRecord};
use crate::schedule::{AccountIndex, Message, Session};
use crate::time::{MILLISECOND, NEVER, PRELOAD_TIME, SECOND, Time, to_seconds};
use crate::workload::Metric;

/// A device is sampled for messages scheduled this long after it connected, and catches up on
/// those saved this long before.
const SESSION_MARGIN: Time = 2 * SECOND;

pub fn collect_samples(run: &Run<'_>) -> Measurements {
    let mut collector = Collector { run, measurements: Measurements::default() };
    for (message, send) in run.schedule.outgoing.iter().zip(&run.records.sends) {
        collector.add_send(message, send);
    }
    for sessions in
        run.schedule.presence.sessions.chunk_by(|first, second| first.device == second.device)
    {
        if run.schedule.shard.owns_account(sessions[0].account) {
            collector.add_device(sessions);
        }
    }
    for record in &run.records.moves {
        if run.schedule.shard.owns_account(record.account) {
            collector.add_move(record);
        }
    }
    collector.measurements
}

struct Collector<'a> {
    run: &'a Run<'a>,
    measurements: Measurements,
}

impl Collector<'_> {
    fn add_send(&mut self, message: &Message, send: &SendRecord) {
        let workload = &self.run.schedule.workload;
        if message.time != PRELOAD_TIME {
            let lag_ms = self.measure_ms(message.time, send.called_at);
            self.measurements.scheduling_lag_ms.add_sample(lag_ms);
            self.measurements.get_second(message.time).scheduled_count += 1;
            if send.summary.saved_at <= self.run.records.drain_end {
                self.measurements.get_second(send.summary.saved_at).saved_count += 1;
            }
            self.measurements.appended_count +=
                u64::from(send.is_received && to_seconds(message.time) >= workload.warmup_s);
        }
        let mut attributes = self.describe_message(message, [message.time, send.answered_at]);
        self.add_sample(
            &attributes,
            Metric::SaveLatencyMs,
            self.measure_ms(message.time, send.answered_at),
        );
        if send.summary.is_expired {
            let deadline = send.summary.saved_at + workload.get_delivery_window();
            attributes = self.describe_message(message, [deadline, send.expiry_observed_at]);
            let delay_ms = self
                .measure_ms(deadline + attributes.exposure.outage_time, send.expiry_observed_at);
            self.add_sample(&attributes, Metric::ExpiryReportDelayMs, delay_ms);
        }
        self.add_sample(&attributes, Metric::Expired, f64::from(send.summary.is_expired));
    }

    /// Adds the delivery and catch-up samples of one device's `sessions`.
    fn add_device(&mut self, sessions: &[Session]) {
        let Run { schedule, records, .. } = self.run;
        let range = schedule.get_incoming_range(sessions[0].account);
        let (messages, summaries) = (&schedule.incoming[range.clone()], &records.incoming[range]);
        let mut receipt_times = vec![NEVER; messages.len()];
        for observation in records.get_observations(sessions[0].device).iter().rev() {
            if let Content::Message { id, .. } = observation.content
                && let Some(index) = find_message(messages, id)
            {
                receipt_times[index] = observation.time;
            }
        }
        for session in sessions {
            let mut caught_up_at = session.start;
            for index in (0..messages.len()).filter(|&index| !summaries[index].is_expired) {
                if (session.start + SESSION_MARGIN..session.end).contains(&messages[index].time) {
                    self.add_delivery(&messages[index], session, receipt_times[index]);
                }
                if summaries[index].saved_at <= session.start - SESSION_MARGIN {
                    caught_up_at = caught_up_at.max(receipt_times[index]);
                }
            }
            if session.start >= 0 {
                let end =
                    caught_up_at.min(schedule.presence.get_sample_cutoff(session, session.start));
                let attributes = self.describe_account(session.account, [session.start, end]);
                self.add_sample(
                    &attributes,
                    Metric::CatchUpMs,
                    self.measure_ms(session.start, end),
                );
            }
        }
    }

    fn add_delivery(&mut self, message: &Message, session: &Session, receipt_time: Time) {
        let Run { schedule, records, environment } = self.run;
        let end = receipt_time.min(schedule.presence.get_sample_cutoff(session, message.time));
        let attributes = self.describe_message(message, [message.time, end]);
        let homes = [environment.get_home(message.sender, message.time), attributes.home];
        let network_delay = schedule.workload.get_network_delay(homes[0], homes[1]);
        let excess_ms = self.measure_ms(message.time + network_delay, end);
        if to_seconds(message.time) >= schedule.workload.warmup_s {
            self.measurements.path_latencies.add_sample(homes, excess_ms);
        }
        let delay_ms = self.measure_ms(message.time, end);
        for (metric, value) in [
            (Metric::DeliveryDelayMs, delay_ms),
            (Metric::ExcessLatencyMs, excess_ms),
            (
                Metric::DelayExcludingFaultsMs,
                self.measure_ms(message.time + attributes.exposure.outage_time, end),
            ),
            (Metric::ReceiptTimeS, self.measure_ms(0, end) / 1000.0),
        ] {
            self.add_sample(&attributes, metric, value);
        }
        if message.time != PRELOAD_TIME {
            self.measurements.get_second(message.time).delivery_delay_ms.add_sample(delay_ms);
            let excess_end = if delay_ms.is_finite() { end - network_delay } else { NEVER };
            self.measurements.delivery_intervals.add_sample(message.time, excess_end);
            if receipt_time <= end.min(records.drain_end) {
                self.measurements.get_second(receipt_time).receipt_count += 1;
            }
        }
    }

    fn add_move(&mut self, record: &MoveRecord) {
        let is_refused = matches!(record.result, Some(Err(_)));
        if record.origin == MoveOrigin::Drain
            || (record.origin == MoveOrigin::ConcurrentDevice && is_refused)
        {
            return;
        }
        let interval = [record.requested_at, if is_refused { NEVER } else { record.answered_at }];
        let attributes = self.describe_account(record.account, interval);
        let outage_time = self
            .run
            .environment
            .compute_outage_time(&[attributes.home, record.destination], interval);
        self.add_sample(
            &attributes,
            Metric::MoveDurationMs,
            self.measure_ms(interval[0] + outage_time, interval[1]),
        );
    }

    fn describe_message(&self, message: &Message, interval: [Time; 2]) -> SampleAttributes {
        SampleAttributes {
            time: message.time,
            source: SampleSource::Stream(message.stream_index.into()),
            home: self.run.environment.get_home(message.recipient, message.time),
            exposure: self.run.environment.compute_exposure(
                &[message.sender, message.recipient],
                message.time,
                interval,
            ),
        }
    }

    fn describe_account(&self, account: AccountIndex, interval: [Time; 2]) -> SampleAttributes {
        SampleAttributes {
            time: interval[0],
            source: SampleSource::Cohort(self.run.schedule.population.get_cohort_index(account)),
            home: self.run.environment.get_home(account, interval[0]),
            exposure: self.run.environment.compute_exposure(&[account], interval[0], interval),
        }
    }

    /// Returns `end - start` in milliseconds, or infinity if `end` is after the drain.
    fn measure_ms(&self, start: Time, end: Time) -> f64 {
        if end > self.run.records.drain_end {
            f64::INFINITY
        } else {
            (end - start) as f64 / MILLISECOND as f64
        }
    }

    fn add_sample(&mut self, attributes: &SampleAttributes, metric: Metric, value: f64) {
        self.measurements.add_sample(&self.run.schedule.workload, attributes, metric, value);
    }
}
