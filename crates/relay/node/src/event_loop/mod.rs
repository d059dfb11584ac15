//! One event loop for each partition, which also serves the sockets of its devices and of some peers.
//!
//! A *tick* polls the sockets and then runs the ready [`Task`]s in the order of their [`Stage`]. A
//! message therefore passes from a socket to a commit, and from a durable commit to a socket, on one
//! thread. Under load, each loop has its own thread. See `journal/event-loop.md`.

mod executor;
mod inbox;
mod next_tick;
mod spreading;
mod stream;
#[cfg(test)]
mod tests;

use std::io;
use std::os::fd::RawFd;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Waker};
use std::time::{Duration, Instant};

use tokio::sync::oneshot;
use tokio_util::task::TaskTracker;

use self::executor::Executor;
pub(crate) use self::executor::get_current_index;
use self::inbox::Inbox;
pub(crate) use self::next_tick::NextTick;
use self::spreading::Spreading;
pub(crate) use self::stream::{SocketReader, Stream};

/// A state machine that a loop polls when it is woken, when its socket is ready, and at its deadline.
pub(crate) trait Task: Send + 'static {
    const STAGE: Stage;

    /// Does a bounded amount of work. A task that has more wakes itself. A poll may be spurious.
    /// Each poll may be on another thread and have another waker, which must replace the earlier one.
    fn poll(&mut self, context: &mut TaskContext<'_>) -> Next;

    /// Returns the socket that [`TaskContext::reader`] describes. It must live as long as the task.
    fn get_socket(&self) -> Option<RawFd> {
        None
    }

    /// Starts to load the memory outside the task that its imminent poll will need.
    fn prefetch_state(&self) {}
}

/// The parts of a tick, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    /// Releases durable outputs. Its wake-up also runs the writes, without waiting for a tick.
    Release,
    /// Precedes `Device`, so that other loops get their inputs before their own `Batch`.
    LinkRead,
    Device,
    /// Follows `Device`, so that one write also takes the frames that other loops have released.
    LinkWrite,
    /// Handles the queued inputs, and commits.
    Batch,
}

impl Stage {
    /// Returns how long after its deadline a task may be polled, so that its timer shares a wake-up.
    pub const fn get_timer_slack(self) -> Duration {
        match self {
            Self::Device => Duration::from_millis(100),
            _ => Duration::ZERO,
        }
    }
}

/// What the loop does with a task after a poll.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Next {
    /// Polls it again after a wake-up or an event of its socket, and at the deadline.
    Wait(Option<Instant>),
    /// Passes it to the loop with this index, which polls it at once.
    MoveTo(usize),
    Finish,
}

pub(crate) struct TaskContext<'a> {
    pub now: Instant,
    pub tick_started_at: Instant,
    pub waker: &'a Waker,
    pub loop_index: usize,
    pub reader: SocketReader<'a>,
    pub next_tick: &'a mut NextTick,
}

impl<'a> TaskContext<'a> {
    /// Returns the context for polling a future, whose wake-up then wakes the task.
    pub fn to_future_context(&self) -> Context<'a> {
        Context::from_waker(self.waker)
    }
}

/// The loops of a node. Their threads can use the Tokio runtime in which they were started.
pub struct EventLoops {
    /// Of the threads.
    inboxes: Arc<[Arc<Inbox>]>,
    spreading: Arc<Spreading>,
    threads: TaskTracker,
    selection_count: AtomicUsize,
}

impl EventLoops {
    pub(crate) fn start(loop_count: usize) -> io::Result<Self> {
        let polls: Vec<_> = (0..loop_count).map(|_| mio::Poll::new()).collect::<Result<_, _>>()?;
        let inboxes = polls.iter().map(|poll| Inbox::new(poll).map(Arc::new));
        let loops = Self {
            inboxes: inboxes.collect::<Result<_, _>>()?,
            spreading: Arc::default(),
            threads: TaskTracker::new(),
            selection_count: AtomicUsize::new(0),
        };
        for (index, poll) in polls.into_iter().enumerate() {
            let executor =
                Executor::new(index, poll, loops.inboxes.clone(), loops.spreading.clone());
            let (runtime, token) = (tokio::runtime::Handle::current(), loops.threads.token());
            std::thread::Builder::new().name(format!("vireo-loop-{index}")).spawn(move || {
                let _guards = (runtime.enter(), token);
                executor.run();
            })?;
        }
        Ok(loops)
    }

    pub(crate) fn count_loops(&self) -> usize {
        self.inboxes.len()
    }

    /// Returns each loop's index in turn.
    pub(crate) fn select_loop(&self) -> usize {
        self.selection_count.fetch_add(1, Relaxed) % self.count_loops()
    }

    /// Runs `task` on loop `index` until it finishes. A panic ends only the task.
    pub(crate) fn spawn_task(&self, index: usize, task: impl Task) {
        self.inboxes[self.spreading.get_thread_index(index)].add_task(index, Box::new(task));
    }

    /// Like [`Self::spawn_task`], but the result waits for the task and repeats its panic. Dropping
    /// the result cancels the task. `guard` is dropped after the task.
    pub(crate) fn run_task<T: Task, G: Send + 'static>(
        &self,
        index: usize,
        task: T,
        guard: G,
    ) -> impl Future<Output = ()> + use<T, G> {
        let (sender, finished) = oneshot::channel();
        self.spawn_task(index, JoinedTask { task, sender: Some(sender), _guard: guard });
        async { finished.await.expect("a task of an event loop has failed") }
    }

    /// Ends each loop after one more tick, which writes the last frames, and drops its tasks.
    pub(crate) async fn stop(&self) {
        self.inboxes.iter().for_each(|inbox| inbox.request_stop());
        self.threads.close();
        let _ = tokio::time::timeout(STOP_TIMEOUT, self.threads.wait()).await;
    }
}

impl Drop for EventLoops {
    fn drop(&mut self) {
        self.inboxes.iter().for_each(|inbox| inbox.request_stop());
    }
}

struct JoinedTask<T, G> {
    task: T,
    sender: Option<oneshot::Sender<()>>,
    _guard: G,
}

impl<T: Task, G: Send + 'static> Task for JoinedTask<T, G> {
    const STAGE: Stage = T::STAGE;

    fn poll(&mut self, context: &mut TaskContext<'_>) -> Next {
        let Some(sender) = &mut self.sender else { return Next::Finish };
        if sender.poll_closed(&mut context.to_future_context()).is_ready() {
            return Next::Finish;
        }
        let next = self.task.poll(context);
        if let Some(sender) = self.sender.take_if(|_| next == Next::Finish) {
            let _ = sender.send(());
        }
        next
    }

    fn get_socket(&self) -> Option<RawFd> {
        self.task.get_socket()
    }
}

/// A loop may be blocked in a read of a hung disk.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);
