//! CPU steal: the time for which the hypervisor ran other machines on this machine's cores.

use anyhow::Result;
use procfs::{CpuTime, CurrentSI, KernelStats};
use serde::Serialize;

use crate::time::{Clock, SECOND, Time};

/// Stolen time as a fraction of the time for which the cores had work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct CpuSteal {
    pub mean: f64,
    pub worst_second: f64,
}

/// Samples this machine each second from `start` to `end`.
pub async fn measure_steal(clock: Clock, [start, end]: [Time; 2]) -> Result<CpuSteal> {
    let mut samples = Vec::new();
    for time in (start..end).step_by(SECOND as usize).chain([end]) {
        clock.sleep_until(time).await;
        samples.push(KernelStats::current()?.total);
    }
    Ok(summarize_samples(&samples))
}

fn summarize_samples(samples: &[CpuTime]) -> CpuSteal {
    let get_stolen_ticks = |time: &CpuTime| time.steal.unwrap_or(0);
    let get_runnable_ticks = |time: &CpuTime| {
        time.user
            + time.nice
            + time.system
            + [time.irq, time.softirq, time.steal].iter().flatten().sum::<u64>()
    };
    let compute_fraction = |samples: &[CpuTime]| {
        let [first, .., last] = samples else { return 0.0 };
        get_stolen_ticks(last).saturating_sub(get_stolen_ticks(first)) as f64
            / get_runnable_ticks(last).saturating_sub(get_runnable_ticks(first)).max(1) as f64
    };
    let worst_second = samples.windows(2).map(compute_fraction).fold(0.0, f64::max);
    CpuSteal { mean: compute_fraction(samples), worst_second }
}

#[cfg(test)]
mod tests {
    use procfs::FromReadSI;

    use super::*;

    #[test]
    fn steal_is_relative_to_runnable_time_and_ignores_idle_time() {
        let samples = [(10, 0, 5), (110, 900, 5), (160, 1800, 55)].map(|(user, idle, steal)| {
            let text =
                format!("cpu {user} 0 0 {idle} 0 0 0 {steal}\nctxt 0\nbtime 0\nprocesses 0\n");
            KernelStats::from_read(text.as_bytes(), procfs::current_system_info()).unwrap().total
        });
        assert_eq!(summarize_samples(&samples), CpuSteal { mean: 0.25, worst_second: 0.5 });
    }
}
