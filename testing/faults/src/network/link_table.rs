//! The condition of every link, in memory shared by the testbed and its proxy processes.

use std::{
    path::Path,
    sync::atomic::{AtomicI64, Ordering::SeqCst},
    time::Duration,
};

use anyhow::Result;
use rustix::time::{ClockId, clock_gettime};

use crate::shared_counters::SharedCounters;

/// One direction between two endpoints. An endpoint is a node index or the index that all devices share.
#[derive(Clone, Copy)]
pub(crate) struct Link {
    pub(crate) source: usize,
    pub(crate) destination: usize,
    /// Connections of the mirror protocol form links of their own.
    pub(crate) is_mirror: bool,
}

impl Link {
    pub(crate) fn reverse(self) -> Self {
        Self { source: self.destination, destination: self.source, ..self }
    }
}

pub(crate) struct LinkTable {
    counters: SharedCounters,
    endpoint_count: usize,
}

impl LinkTable {
    pub(crate) fn create(path: &Path, endpoint_count: usize) -> Result<Self> {
        // The last counter is the block generation.
        let count =
            endpoint_count * (ENDPOINT_FIELD_COUNT + 2 * endpoint_count * LINK_FIELD_COUNT) + 1;
        Ok(Self { counters: SharedCounters::create(path, count)?, endpoint_count })
    }

    pub(crate) fn open(path: &Path, endpoint_count: usize) -> Result<Self> {
        Ok(Self { counters: SharedCounters::open(path)?, endpoint_count })
    }

    /// Changes the count of active faults that block `link`.
    pub(crate) fn add_block_count(&self, link: Link, delta: i64) {
        self.get_link_field(link, LinkField::BlockCount).fetch_add(delta, SeqCst);
        self.counters[self.counters.len() - 1].fetch_add(1, SeqCst);
    }

    /// Returns a number that changes after each change of a block count.
    pub(crate) fn get_block_generation(&self) -> i64 {
        self.counters[self.counters.len() - 1].load(SeqCst)
    }

    pub(crate) fn is_blocked(&self, link: Link) -> bool {
        self.get_link_field(link, LinkField::BlockCount).load(SeqCst) != 0
    }

    pub(crate) fn set_delay(&self, link: Link, delay: Duration) {
        self.get_link_field(link, LinkField::DelayUs).store(delay.as_micros() as i64, SeqCst);
    }

    pub(crate) fn get_delay(&self, link: Link) -> Duration {
        Duration::from_micros(self.get_link_field(link, LinkField::DelayUs).load(SeqCst) as u64)
    }

    /// Makes the traffic on `link` count against the bandwidth limits of its endpoints.
    pub(crate) fn set_metered(&self, link: Link) {
        self.get_link_field(link, LinkField::Metered).store(1, SeqCst);
    }

    /// Changes the time that one byte occupies the interface of `endpoint`, in each direction.
    pub(crate) fn add_byte_time(&self, endpoint: usize, delta_ps: i64) {
        self.get_endpoint_field(endpoint, EndpointField::ByteTimePs).fetch_add(delta_ps, SeqCst);
    }

    /// Returns the number of bytes that the slower interface of `link` passes in `duration`.
    pub(crate) fn get_capacity_bytes(&self, link: Link, duration: Duration) -> usize {
        let byte_times_ps = [link.source, link.destination]
            .map(|index| self.get_endpoint_field(index, EndpointField::ByteTimePs).load(SeqCst));
        let is_metered = self.get_link_field(link, LinkField::Metered).load(SeqCst);
        (duration.as_nanos() as i64 * 1000)
            .checked_div(byte_times_ps[0].max(byte_times_ps[1]) * is_metered)
            .map_or(usize::MAX, |byte_count| byte_count as usize)
    }

    /// Queues `byte_count` bytes on both interfaces of `link` and returns the time until they have passed.
    pub(crate) fn reserve_bandwidth(&self, link: Link, byte_count: usize) -> Duration {
        if self.get_link_field(link, LinkField::Metered).load(SeqCst) == 0 {
            return Duration::ZERO;
        }
        let egress_delay =
            self.reserve_interface(link.source, EndpointField::EgressIdleTimeNs, byte_count);
        egress_delay.max(self.reserve_interface(
            link.destination,
            EndpointField::IngressIdleTimeNs,
            byte_count,
        ))
    }

    fn reserve_interface(
        &self,
        endpoint: usize,
        field: EndpointField,
        byte_count: usize,
    ) -> Duration {
        let byte_time_ps =
            self.get_endpoint_field(endpoint, EndpointField::ByteTimePs).load(SeqCst);
        if byte_time_ps == 0 {
            return Duration::ZERO;
        }
        let now = clock_gettime(ClockId::Monotonic);
        let now_ns = now.tv_sec * 1_000_000_000 + now.tv_nsec;
        let transmission_ns = byte_time_ps * byte_count as i64 / 1000;
        let idle_time_ns = self.get_endpoint_field(endpoint, field);
        idle_time_ns.fetch_max(now_ns - BURST_NS, SeqCst);
        let end_time_ns = idle_time_ns.fetch_add(transmission_ns, SeqCst) + transmission_ns;
        Duration::from_nanos((end_time_ns - now_ns).max(0) as u64)
    }

    fn get_endpoint_field(&self, endpoint: usize, field: EndpointField) -> &AtomicI64 {
        &self.counters[endpoint * ENDPOINT_FIELD_COUNT + field as usize]
    }

    fn get_link_field(&self, link: Link, field: LinkField) -> &AtomicI64 {
        let pair_index = link.source * self.endpoint_count + link.destination;
        let link_index = 2 * pair_index + usize::from(link.is_mirror);
        &self.counters[self.endpoint_count * ENDPOINT_FIELD_COUNT
            + link_index * LINK_FIELD_COUNT
            + field as usize]
    }
}

enum EndpointField {
    ByteTimePs,
    EgressIdleTimeNs,
    IngressIdleTimeNs,
}

enum LinkField {
    BlockCount,
    DelayUs,
    Metered,
}

const ENDPOINT_FIELD_COUNT: usize = 3;
const LINK_FIELD_COUNT: usize = 3;
/// Unused interface time that carries over, so that timer granularity does not lower the rate.
const BURST_NS: i64 = 5_000_000;
