//! How any thread wakes the tasks of another. A running thread is not signalled, so that costs no system call.

use std::io;
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::Instant;

use parking_lot::{Condvar, Mutex};

use super::executor::AnyTask;

pub(super) const WAKER_TOKEN: mio::Token = mio::Token(usize::MAX);

pub(super) struct Inbox {
    state: Mutex<State>,
    pause_ended: Condvar,
    poll_waker: mio::Waker,
}

#[derive(Default)]
struct State {
    requests: Requests,
    activity: Activity,
}

/// What other code has asked of a loop.
#[derive(Default)]
pub(super) struct Requests {
    /// A task passes its waker to a bounded number of owners, each of which uses it once.
    pub woken_indexes: Vec<usize>,
    /// Each with the index of its loop. Bounded by the limits on connections.
    pub new_tasks: Vec<(usize, Box<dyn AnyTask>)>,
    pub is_stopping: bool,
}

#[derive(Clone, Copy, Default)]
enum Activity {
    #[default]
    Running,
    /// Waits for the next tick, or for an urgent wake-up.
    Paused,
    /// Waits for its sockets, or for any wake-up.
    Polling,
}

impl Inbox {
    pub fn new(poll: &mio::Poll) -> io::Result<Self> {
        let poll_waker = mio::Waker::new(poll.registry(), WAKER_TOKEN)?;
        Ok(Self { state: Mutex::default(), pause_ended: Condvar::new(), poll_waker })
    }

    pub fn create_waker(self: &Arc<Self>, task_index: usize, is_urgent: bool) -> Waker {
        Arc::new(TaskWaker { inbox: self.clone(), task_index, is_urgent }).into()
    }

    pub fn add_task(&self, loop_index: usize, task: Box<dyn AnyTask>) {
        self.add_request(false, |requests| requests.new_tasks.push((loop_index, task)));
    }

    pub fn request_stop(&self) {
        self.add_request(true, |requests| requests.is_stopping = true);
    }

    /// Exchanges the requests with the empty `spare`, so that both keep their capacity.
    pub fn take_requests(&self, spare: &mut Requests) {
        let state = &mut *self.state.lock();
        state.activity = Activity::Running;
        std::mem::swap(&mut state.requests, spare);
    }

    /// Blocks until `deadline` or an urgent wake-up, unless there are requests.
    pub fn pause_until(&self, deadline: Instant) {
        let mut state = self.state.lock();
        if state.requests.is_empty() {
            state.activity = Activity::Paused;
            self.pause_ended.wait_until(&mut state, deadline);
        }
    }

    /// Makes the next request interrupt the loop's poll. Returns false if there are requests.
    pub fn prepare_to_block(&self) -> bool {
        let mut state = self.state.lock();
        let is_empty = state.requests.is_empty();
        if is_empty {
            state.activity = Activity::Polling;
        }
        is_empty
    }

    fn add_request(&self, is_urgent: bool, add: impl FnOnce(&mut Requests)) {
        let mut state = self.state.lock();
        add(&mut state.requests);
        match state.activity {
            Activity::Polling => {
                state.activity = Activity::Running;
                drop(state);
                self.poll_waker.wake().expect("writing to an open eventfd cannot fail");
            }
            Activity::Paused if is_urgent => {
                state.activity = Activity::Running;
                drop(state);
                self.pause_ended.notify_one();
            }
            Activity::Paused | Activity::Running => {}
        }
    }
}

impl Requests {
    fn is_empty(&self) -> bool {
        self.woken_indexes.is_empty() && self.new_tasks.is_empty() && !self.is_stopping
    }
}

/// It may outlive its task, and then causes a spurious poll of the next task with that index.
struct TaskWaker {
    inbox: Arc<Inbox>,
    task_index: usize,
    is_urgent: bool,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.inbox.add_request(self.is_urgent, |requests| {
            requests.woken_indexes.push(self.task_index);
        });
    }
}
