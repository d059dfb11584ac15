//! Selection of samples by the criteria, and the criteria's verdicts.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::environment::Exposure;
use super::interruptions::DeliveryIntervals;
use crate::breakdown::PathLatencies;
use crate::distribution::Distribution;
use crate::time::{PRELOAD_TIME, SECOND, Time, to_seconds};
use crate::workload::{Criterion, Metric, Statistic, Workload};

/// A group of a criterion with `group_by` counts only with this many samples.
const MIN_GROUP_SAMPLE_COUNT: u64 = 500;

/// The attributes by which criteria select a sample.
#[derive(Clone, Copy)]
pub struct SampleAttributes {
    /// The scheduled start.
    pub time: Time,
    /// The stream or cohort.
    pub source: SampleSource,
    /// The home of the recipient or account at `time`.
    pub home: usize,
    /// The scopes.
    pub exposure: Exposure,
}

/// The stream index of a message sample, or the cohort index of a move or catch-up sample.
#[derive(Clone, Copy)]
pub enum SampleSource {
    Stream(usize),
    Cohort(usize),
}

/// The mergeable samples of a run.
#[derive(Default, Serialize, Deserialize)]
pub struct Measurements {
    /// By criterion index and group.
    selections: BTreeMap<(usize, usize), Selection>,
    /// Each metric's samples that start after the warmup.
    pub metrics: BTreeMap<Metric, Distribution>,
    /// From each message's scheduled time to the driver's call of the adapter.
    pub scheduling_lag_ms: Distribution,
    /// By second of the run.
    pub seconds: BTreeMap<i64, SecondMeasurements>,
    /// The delivery samples of the load phase, without their network delay.
    pub delivery_intervals: DeliveryIntervals,
    /// The same after the warmup, by the homes of sender and recipient.
    pub path_latencies: PathLatencies,
    /// Messages scheduled after the warmup that are in their recipient's timeline.
    pub appended_count: u64,
}

/// What clients observed in one second.
#[derive(Default, Serialize, Deserialize)]
pub struct SecondMeasurements {
    /// Messages scheduled.
    pub scheduled_count: u64,
    /// Messages whose first success response arrived.
    pub saved_count: u64,
    /// Delivery samples that ended with a receipt.
    pub receipt_count: u64,
    /// Lengths of the delivery samples that started.
    pub delivery_delay_ms: Distribution,
}

#[derive(Default, Serialize, Deserialize)]
struct Selection {
    distribution: Distribution,
    /// Samples at or below the criterion's maximum; makes the verdict exact despite the histogram.
    passing_count: u64,
}

impl Selection {
    fn add_sample(&mut self, criterion: &Criterion, value: f64) {
        self.distribution.add_sample(value);
        self.passing_count += u64::from(value <= criterion.maximum);
    }
}

/// The verdict of one criterion.
#[derive(Debug, Serialize)]
pub struct CriterionResult {
    pub name: String,
    pub metric: Metric,
    pub statistic: Statistic,
    /// With `group_by`, the value of the worst group.
    pub value: f64,
    pub maximum: f64,
    pub sample_count: u64,
    pub holds: bool,
}

impl Measurements {
    /// Adds a sample of `metric` to each criterion that selects it.
    pub(super) fn add_sample(
        &mut self,
        workload: &Workload,
        attributes: &SampleAttributes,
        metric: Metric,
        value: f64,
    ) {
        if to_seconds(attributes.time) >= workload.warmup_s {
            self.metrics.entry(metric).or_default().add_sample(value);
        }
        for (index, criterion) in workload.criteria.iter().enumerate() {
            if criterion.metric == metric && is_selected(workload, criterion, attributes) {
                let group = if criterion.group_by.is_some() { attributes.home } else { 0 };
                self.selections.entry((index, group)).or_default().add_sample(criterion, value);
            }
        }
    }

    /// Adds a node's sample of `metric`, which covers the whole run, to each criterion on it.
    pub fn add_node_sample(&mut self, workload: &Workload, metric: Metric, value: f64) {
        self.metrics.entry(metric).or_default().add_sample(value);
        for (index, criterion) in workload.criteria.iter().enumerate() {
            if criterion.metric == metric {
                self.selections.entry((index, 0)).or_default().add_sample(criterion, value);
            }
        }
    }

    /// Returns the measurements of the second that contains `time`.
    pub(super) fn get_second(&mut self, time: Time) -> &mut SecondMeasurements {
        self.seconds.entry(time / SECOND).or_default()
    }

    /// Adds the measurements of another shard.
    pub fn merge_from(&mut self, other: Self) {
        for (key, selection) in other.selections {
            let total = self.selections.entry(key).or_default();
            total.distribution.merge_from(&selection.distribution);
            total.passing_count += selection.passing_count;
        }
        for (metric, distribution) in other.metrics {
            self.metrics.entry(metric).or_default().merge_from(&distribution);
        }
        for (index, second) in other.seconds {
            let total = self.seconds.entry(index).or_default();
            total.scheduled_count += second.scheduled_count;
            total.saved_count += second.saved_count;
            total.receipt_count += second.receipt_count;
            total.delivery_delay_ms.merge_from(&second.delivery_delay_ms);
        }
        self.delivery_intervals.merge_from(other.delivery_intervals);
        self.path_latencies.merge_from(other.path_latencies);
        self.scheduling_lag_ms.merge_from(&other.scheduling_lag_ms);
        self.appended_count += other.appended_count;
    }

    /// Returns the verdict of each criterion of `workload`.
    pub fn evaluate_criteria(&self, workload: &Workload) -> Vec<CriterionResult> {
        workload
            .criteria
            .iter()
            .enumerate()
            .map(|(index, criterion)| self.evaluate_criterion(index, criterion))
            .collect()
    }

    fn evaluate_criterion(&self, index: usize, criterion: &Criterion) -> CriterionResult {
        let Criterion { metric, statistic, maximum, .. } = *criterion;
        let (mut value, mut sample_count, mut holds) = (0.0_f64, 0, true);
        for (_, Selection { distribution, passing_count }) in
            self.selections.range((index, 0)..(index + 1, 0))
        {
            if criterion.group_by.is_some() && distribution.count_samples() < MIN_GROUP_SAMPLE_COUNT
            {
                continue;
            }
            let group_value = distribution.compute_statistic(statistic);
            holds &= distribution
                .get_rank(statistic)
                .map_or(group_value <= maximum, |rank| rank <= *passing_count);
            value = value.max(group_value);
            sample_count += distribution.count_samples();
        }
        let name = criterion.name.clone();
        CriterionResult {
            name,
            metric,
            statistic,
            value,
            maximum,
            sample_count,
            holds: holds && sample_count > 0,
        }
    }
}

fn is_selected(workload: &Workload, criterion: &Criterion, attributes: &SampleAttributes) -> bool {
    let is_preload = attributes.time == PRELOAD_TIME;
    let is_source_selected = match attributes.source {
        SampleSource::Stream(index) => criterion
            .streams
            .as_ref()
            .map_or(!is_preload, |names| names.contains(&workload.streams[index].name)),
        SampleSource::Cohort(index) => criterion
            .cohorts
            .as_ref()
            .is_none_or(|names| names.iter().any(|name| workload.get_cohort_index(name) == index)),
    };
    let [start_s, end_s] = criterion.interval_s.unwrap_or([workload.warmup_s, workload.duration_s]);
    is_source_selected
        && (is_preload || (start_s..=end_s).contains(&to_seconds(attributes.time)))
        && attributes.exposure.is_in_scope(criterion.scope)
}
