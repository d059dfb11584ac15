//! Shares connections that anyone may open among their addresses.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;

use tokio::task::{AbortHandle, Id};

use crate::get_prefix;

/// The tasks of a listener's connections.
#[derive(Default)]
pub struct ConnectionShares {
    /// The connection tasks of each address prefix, oldest first.
    tasks: HashMap<IpAddr, VecDeque<AbortHandle>>,
    prefixes: HashMap<Id, IpAddr>,
}

impl ConnectionShares {
    /// Returns the number of tasks.
    pub fn count_tasks(&self) -> usize {
        self.prefixes.len()
    }

    /// Counts `task` for `address`.
    pub fn add_task(&mut self, address: IpAddr, task: AbortHandle) {
        self.prefixes.insert(task.id(), get_prefix(address));
        self.tasks.entry(get_prefix(address)).or_default().push_back(task);
    }

    /// Forgets a task, if it is known.
    pub fn remove_task(&mut self, id: Id) {
        if let Some(prefix) = self.prefixes.remove(&id)
            && let Some(tasks) = self.tasks.get_mut(&prefix)
        {
            tasks.retain(|task| task.id() != id);
            if tasks.is_empty() {
                self.tasks.remove(&prefix);
            }
        }
    }

    /// Aborts the oldest task of the prefix with the most, if that still has as many as `address`
    /// with one more. Returns whether it did.
    pub fn evict_task_for(&mut self, address: IpAddr) -> bool {
        let own_count = self.tasks.get(&get_prefix(address)).map_or(0, VecDeque::len);
        let largest = self.tasks.values().max_by_key(|tasks| tasks.len());
        let Some(tasks) = largest.filter(|tasks| tasks.len() > own_count + 1) else { return false };
        tasks[0].abort();
        self.remove_task(tasks[0].id());
        true
    }
}
