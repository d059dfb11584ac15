//! The tables of a workload file. `docs/workload-format.md` defines every field.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vireo_client::session::SessionOptions;

/// A workload file.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub schema_version: u32,
    pub name: String,
    #[serde(default)]
    pub description: String,
    pub seed: u64,
    pub warmup_s: f64,
    pub duration_s: f64,
    pub drain_timeout_s: f64,
    pub relays: Relays,
    pub fleet: Option<Fleet>,
    pub aging: Option<Preload>,
    #[serde(default)]
    pub directory: Directory,
    #[serde(default)]
    pub network: Network,
    pub accounts: Accounts,
    pub graph: Graph,
    pub client: Client,
    pub size_mixes: BTreeMap<String, Vec<(u32, u32, f64)>>,
    #[serde(default)]
    pub cohorts: Vec<Cohort>,
    #[serde(default)]
    pub streams: Vec<Stream>,
    #[serde(default)]
    pub moves: Vec<Move>,
    #[serde(default)]
    pub device_events: Vec<DeviceEvent>,
    #[serde(default)]
    pub faults: Vec<Fault>,
    #[serde(default)]
    pub criteria: Vec<Criterion>,
    #[serde(default, rename = "scale_up")]
    _scale_up: serde::de::IgnoredAny,
}

/// `[relays]`
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Relays {
    pub count: usize,
    pub size_zipf_exponent: f64,
    pub largest_relay_fraction: Option<f64>,
    #[serde(default)]
    pub core_limits: Vec<usize>,
    #[serde(default)]
    pub memory_limits_mib: Vec<u64>,
    pub delivery_window_s: f64,
    #[serde(default)]
    pub replica_counts: Vec<usize>,
    pub standalone_mirror_core_count: Option<usize>,
    #[serde(default)]
    pub standalone_image_mirror: bool,
    #[serde(default)]
    pub config: toml::Table,
}

/// `[fleet]`
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fleet {
    pub cell_count: usize,
    pub machine_count: usize,
    #[serde(default)]
    pub spare_machine_count: usize,
    pub account_fraction: Option<f64>,
    pub movable_cohort: Option<String>,
    #[serde(default)]
    pub config: toml::Table,
}

/// `[aging]`
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Preload {
    pub key_count_per_account: u32,
    pub flow_count_per_account: u32,
}

/// `[directory]`
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Directory {
    pub voter_count: usize,
    pub read_replica_count: usize,
    pub config: toml::Table,
}

impl Default for Directory {
    fn default() -> Self {
        Self { voter_count: 3, read_replica_count: 0, config: toml::Table::new() }
    }
}

/// `[network]`
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    pub site_round_trip_ms: [[f64; super::SITE_COUNT]; super::SITE_COUNT],
    pub client_round_trip_ms: f64,
}

/// `[accounts]`
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Accounts {
    pub count: u32,
    pub device_count_weights: Vec<(u8, f64)>,
    pub activity_sigma: f64,
    pub online_fraction: f64,
    pub mean_session_s: f64,
    #[serde(default)]
    pub push_fraction: f64,
    #[serde(default)]
    pub blocking_fraction: f64,
}

/// `[graph]`
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Graph {
    pub median_contact_count: f64,
    pub contact_count_sigma: f64,
    pub max_contact_count: usize,
    pub same_relay_fraction: f64,
}

/// `[client]`
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Client {
    #[serde(default = "get_library_timeout_ms")]
    pub request_timeout_ms: u32,
    #[serde(default = "get_library_backoff_ms")]
    pub retry_backoff_ms: [u32; 2],
    #[serde(default = "get_library_jitter")]
    pub retry_jitter: bool,
    pub response_loss_fraction: f64,
    pub duplicate_fraction: f64,
    pub conflict_fraction: f64,
    pub resubmit_delay_s: [f64; 2],
    pub former_home_probe_fraction: f64,
}

/// `[[cohorts]]`
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cohort {
    pub name: String,
    pub relay_range: [i64; 2],
    pub account_count: Option<usize>,
    pub account_fraction: Option<f64>,
    pub device_count: Option<u8>,
    #[serde(default)]
    pub presence: PresenceKind,
    pub download_kbit_s: Option<f64>,
    pub standby_relay_range: Option<[i64; 2]>,
}

/// `presence` of a cohort.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PresenceKind {
    #[default]
    Sessions,
    Online,
    Offline,
    FirstDeviceOnline,
}

/// `[[streams]]`
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stream {
    pub name: String,
    pub senders: String,
    pub recipients: String,
    pub kind: StreamKind,
    #[serde(default)]
    pub rate_profile: Vec<(f64, f64)>,
    pub preload_message_count: Option<usize>,
    pub size_mix: String,
    #[serde(default = "get_default_burst_length")]
    pub burst_length: [usize; 2],
    #[serde(default)]
    pub group_size_weights: Vec<(usize, f64)>,
    #[serde(default)]
    pub shared_body: bool,
    #[serde(default)]
    pub online_recipient_fraction: f64,
    #[serde(default)]
    pub reply_probability: f64,
    #[serde(default = "get_default_scalable")]
    pub scalable: bool,
}

/// `kind` of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StreamKind {
    Contact,
    Uniform,
    FixedPair,
    Group,
    RoundRobin,
}

/// `[[moves]]`
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Move {
    pub name: String,
    pub cohort: String,
    pub account_fraction: f64,
    pub pattern: MovePattern,
    pub start_interval_s: [f64; 2],
    #[serde(default = "get_one")]
    pub start_time_exponent: f64,
    #[serde(default = "get_one")]
    pub hop_count: usize,
    #[serde(default)]
    pub hop_delay_s: ValueOrRange,
    pub destination_range: Option<[i64; 2]>,
    #[serde(default)]
    pub destination_weights: Vec<(i64, f64)>,
}

/// A constant or a range.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(untagged, expecting = "expected a number or [low, high]")]
pub enum ValueOrRange {
    Value(f64),
    Range([f64; 2]),
}

impl Default for ValueOrRange {
    fn default() -> Self {
        Self::Value(0.0)
    }
}

impl ValueOrRange {
    /// Returns the inclusive range.
    pub fn to_range(self) -> [f64; 2] {
        match self {
            Self::Value(value) => [value; 2],
            Self::Range(range) => range,
        }
    }
}

/// `pattern` of a move.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MovePattern {
    Single,
    Chain,
    Alternating,
    Concurrent,
}

/// `[[device_events]]`
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeviceEvent {
    #[serde(default)]
    pub name: String,
    pub cohort: String,
    pub account_fraction: f64,
    pub interval_s: [f64; 2],
    pub kind: DeviceEventKind,
}

/// `kind` of a device event.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeviceEventKind {
    Connect,
    ConnectionReset,
    Replace,
}

/// `[[faults]]`
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    #[serde(default)]
    pub name: String,
    #[serde(default)]
    pub target: FaultTarget,
    pub relay_range: Option<[i64; 2]>,
    pub node_index: Option<usize>,
    pub start_s: f64,
    pub duration_s: f64,
    pub kind: FaultKind,
    pub offset_ms: Option<i64>,
    pub bandwidth_mbit_s: Option<f64>,
    pub packets_per_s: Option<u32>,
    pub sync_delay_ms: Option<f64>,
    pub snapshot_age_s: Option<f64>,
    pub relay_count: Option<usize>,
    #[serde(default = "get_one")]
    pub repeat_count: usize,
    #[serde(default)]
    pub repeat_interval_s: f64,
    #[serde(default)]
    pub manual: bool,
}

/// `target` of a fault.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultTarget {
    #[default]
    Relay,
    RelayLeader,
    Directory,
    DirectoryLeader,
    Mirror,
    RelayAndMirror,
    Fleet,
}

/// `kind` of a fault.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Partition,
    OutboundPartition,
    ProcessKill,
    PowerLoss,
    ProcessPause,
    LookupOutage,
    Decommission,
    ClockOffset,
    BandwidthLimit,
    PacketLimit,
    SlowDisk,
    DiskFull,
    FsyncFailure,
    BitFlip,
    DiskErase,
    DiskRollback,
    MirrorPartition,
    Destruction,
    MachineAddition,
    MachineRemoval,
    MachineLoss,
    Rebalance,
}

/// `[[criteria]]`
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Criterion {
    pub name: String,
    pub metric: Metric,
    pub statistic: Statistic,
    pub maximum: f64,
    pub streams: Option<Vec<String>>,
    pub cohorts: Option<Vec<String>>,
    pub interval_s: Option<[f64; 2]>,
    #[serde(default)]
    pub scope: Scope,
    pub group_by: Option<GroupBy>,
}

/// `metric` of a criterion.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Metric {
    DeliveryDelayMs,
    ExcessLatencyMs,
    DelayExcludingFaultsMs,
    ReceiptTimeS,
    SaveLatencyMs,
    MoveDurationMs,
    CatchUpMs,
    Expired,
    ExpiryReportDelayMs,
    RedirectsPerMove,
}

/// `statistic` of a criterion.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Statistic {
    P50,
    P90,
    P99,
    Max,
    Sum,
}

/// `scope` of a criterion.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    #[default]
    All,
    Moving,
    NotMoving,
    FaultFree,
    Unaffected,
}

/// `group_by` of a criterion.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupBy {
    RecipientRelay,
}

fn get_library_timeout_ms() -> u32 {
    SessionOptions::default().request_timeout.as_millis() as u32
}

fn get_library_backoff_ms() -> [u32; 2] {
    let SessionOptions { initial_backoff, max_backoff, .. } = SessionOptions::default();
    [initial_backoff, max_backoff].map(|delay| delay.as_millis() as u32)
}

fn get_library_jitter() -> bool {
    SessionOptions::default().retry_jitter
}

fn get_one<T: From<u8>>() -> T {
    T::from(1)
}

fn get_default_burst_length() -> [usize; 2] {
    [1, 1]
}

fn get_default_scalable() -> bool {
    true
}
