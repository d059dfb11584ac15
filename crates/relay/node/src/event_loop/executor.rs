//! The thread of one loop, or of all.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::os::fd::RawFd;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use slab::Slab;
use vireo_state::prefetch_value;
use vireo_transport::affinity::{pin_thread, unpin_thread};

use super::inbox::{Inbox, Requests, WAKER_TOKEN};
use super::spreading::Spreading;
use super::stream::{READ_BUFFER_BYTES, Readiness};
use super::{Next, NextTick, SocketReader, Stage, Task, TaskContext};

thread_local! {
    static CURRENT_INDEX: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Returns the index of the loop whose task the calling thread runs, if any.
pub(crate) fn get_current_index() -> Option<usize> {
    CURRENT_INDEX.get()
}

/// The object-safe form of [`Task`].
pub(super) trait AnyTask: Send {
    fn get_stage(&self) -> Stage;
    fn get_socket(&self) -> Option<RawFd>;
    fn prefetch_state(&self);
    fn poll(&mut self, context: &mut TaskContext<'_>) -> Next;
}

impl<T: Task> AnyTask for T {
    fn get_stage(&self) -> Stage {
        T::STAGE
    }

    fn get_socket(&self) -> Option<RawFd> {
        Task::get_socket(self)
    }

    fn prefetch_state(&self) {
        Task::prefetch_state(self)
    }

    fn poll(&mut self, context: &mut TaskContext<'_>) -> Next {
        Task::poll(self, context)
    }
}

pub(super) struct Executor {
    thread_index: usize,
    inboxes: Arc<[Arc<Inbox>]>,
    spreading: Arc<Spreading>,
    poll: Poll,
    events: Events,
    tasks: TaskTable,
    requests: Requests,
    is_stopping: bool,
    /// As of the last tick.
    is_saturated: bool,
    tick_started_at: Instant,
    next_tick_at: Option<Instant>,
    next_tick: NextTick,
    read_buffer: Box<[u8]>,
    /// Empty between stages; kept for its capacity.
    running_indexes: Vec<usize>,
}

#[derive(Default)]
struct TaskTable {
    slots: Slab<Slot>,
    /// By stage, the slots that have `is_ready`.
    ready_indexes: [Vec<usize>; STAGE_COUNT],
    /// By the latest time of the poll, which includes the slack.
    timers: BTreeSet<(Instant, usize)>,
}

struct Slot {
    task: Box<dyn AnyTask>,
    loop_index: usize,
    waker: Waker,
    stage: Stage,
    is_ready: bool,
    readiness: Readiness,
    /// It moves only to an earlier time until it expires, so traffic causes no timer updates.
    timer: Option<Instant>,
}

impl Executor {
    pub fn new(
        thread_index: usize,
        poll: Poll,
        inboxes: Arc<[Arc<Inbox>]>,
        spreading: Arc<Spreading>,
    ) -> Self {
        Self {
            thread_index,
            inboxes,
            spreading,
            poll,
            events: Events::with_capacity(MAX_EVENTS_PER_TICK),
            tasks: TaskTable::default(),
            requests: Requests::default(),
            is_stopping: false,
            is_saturated: false,
            tick_started_at: Instant::now(),
            next_tick_at: None,
            next_tick: NextTick::default(),
            read_buffer: vec![0; READ_BUFFER_BYTES].into(),
            running_indexes: Vec::new(),
        }
    }

    pub fn run(mut self) {
        let mut sample_started_at = Instant::now();
        loop {
            let is_tick_due = self.wait_for_work();
            let (started_at, is_last_tick) = (Instant::now(), self.is_stopping);
            for stage in [Stage::Release, Stage::LinkRead, Stage::Device, Stage::LinkWrite] {
                self.run_stage(stage);
            }
            if is_last_tick {
                return;
            }
            if is_tick_due {
                let last_index = self.inboxes.len() - 1;
                self.next_tick.start_tick(self.spreading.get_thread_index(last_index) == 0);
                self.run_stage(Stage::Batch);
                self.next_tick_at = self.next_tick.finish_tick(self.tick_started_at);
                self.follow_saturation();
            }
            let now = Instant::now();
            self.spreading.record_busy_time(now - started_at);
            // On a leader, the first thread runs at least once a second.
            if self.thread_index == 0 {
                self.spreading.check_load(&mut sample_started_at, now, self.inboxes.len());
            }
        }
    }

    /// The kernel often leaves two loops on one core while another core is idle.
    fn follow_saturation(&mut self) {
        let is_saturated = self.spreading.is_saturated();
        match (std::mem::replace(&mut self.is_saturated, is_saturated), is_saturated) {
            (false, true) => pin_thread(self.thread_index, self.inboxes.len()),
            (true, false) => unpin_thread(),
            _ => {}
        }
        if let Some(time) = self.next_tick_at.as_mut().filter(|_| is_saturated) {
            *time = self.tick_started_at + (*time - self.tick_started_at) / SATURATED_TICK_DIVISOR;
        }
    }

    /// Returns whether a tick is due. Otherwise only the stages before `Batch` may run.
    fn wait_for_work(&mut self) -> bool {
        self.take_requests();
        while let Some(next_tick_at) = self.next_tick_at.filter(|&time| Instant::now() < time) {
            if self.is_stopping || self.tasks.has_ready_task(..Stage::Batch as usize) {
                return false;
            }
            self.inboxes[self.thread_index].pause_until(next_tick_at);
            self.take_requests();
        }
        self.next_tick_at = None;
        self.poll_sockets();
        self.tick_started_at = Instant::now();
        self.tasks.expire_timers(self.tick_started_at);
        true
    }

    fn poll_sockets(&mut self) {
        let is_idle = !self.is_stopping && !self.tasks.has_ready_task(..STAGE_COUNT);
        let timeout = match is_idle && self.inboxes[self.thread_index].prepare_to_block() {
            true => self.tasks.timers.first().map(|&(time, _)| time - Instant::now()),
            false => Some(Duration::ZERO),
        };
        match self.poll.poll(&mut self.events, timeout) {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            result => result.expect("the loop's poll has valid arguments"),
        }
        for event in self.events.iter().filter(|event| event.token() != WAKER_TOKEN) {
            if let Some(slot) = self.tasks.slots.get_mut(event.token().0) {
                slot.readiness.record_event(event);
                self.tasks.mark_ready(event.token().0);
            }
        }
    }

    fn take_requests(&mut self) {
        self.inboxes[self.thread_index].take_requests(&mut self.requests);
        self.is_stopping |= std::mem::take(&mut self.requests.is_stopping);
        self.requests.woken_indexes.drain(..).for_each(|index| self.tasks.mark_ready(index));
        for (loop_index, task) in std::mem::take(&mut self.requests.new_tasks) {
            self.add_task(loop_index, task);
        }
    }

    fn add_task(&mut self, loop_index: usize, task: Box<dyn AnyTask>) {
        let (index, stage) = (self.tasks.slots.vacant_key(), task.get_stage());
        let mut readiness = Readiness::default();
        // The first event reports what has arrived before.
        if let Some(socket) = task.get_socket() {
            let interest = Interest::READABLE | Interest::WRITABLE;
            let result =
                self.poll.registry().register(&mut SourceFd(&socket), Token(index), interest);
            if let Err(error) = result {
                tracing::warn!(%error, "cannot register a socket");
                readiness = Readiness::Unregistered;
            }
        }
        let waker = self.inboxes[self.thread_index].create_waker(index, stage == Stage::Release);
        self.tasks.slots.insert(Slot {
            task,
            loop_index,
            waker,
            stage,
            is_ready: false,
            readiness,
            timer: None,
        });
        self.tasks.mark_ready(index);
    }

    /// A task that becomes ready meanwhile waits for the next pass, so none can starve the others.
    fn run_stage(&mut self, stage: Stage) {
        self.take_requests();
        let mut indexes = std::mem::take(&mut self.running_indexes);
        std::mem::swap(&mut indexes, &mut self.tasks.ready_indexes[stage as usize]);
        for (position, &index) in indexes.iter().enumerate() {
            self.tasks.prefetch_tasks(&indexes[position + 1..]);
            self.poll_task(index);
        }
        indexes.clear();
        self.running_indexes = indexes;
    }

    fn poll_task(&mut self, index: usize) {
        let slot = &mut self.tasks.slots[index];
        slot.is_ready = false;
        let loop_index = slot.loop_index;
        let thread_index = self.spreading.get_thread_index(loop_index);
        if thread_index != self.thread_index && !self.is_stopping {
            let task = self.remove_task(index);
            return self.inboxes[thread_index].add_task(loop_index, task);
        }
        CURRENT_INDEX.set(Some(loop_index));
        let mut context = TaskContext {
            now: Instant::now(),
            tick_started_at: self.tick_started_at,
            waker: &slot.waker,
            loop_index,
            reader: SocketReader { readiness: &mut slot.readiness, buffer: &mut self.read_buffer },
            next_tick: &mut self.next_tick,
        };
        // The panic hook has reported a panic.
        match catch_unwind(AssertUnwindSafe(|| slot.task.poll(&mut context))) {
            Ok(Next::Wait(None)) => {}
            Ok(Next::Wait(Some(deadline))) => self.tasks.set_timer(index, deadline),
            Ok(Next::MoveTo(loop_index)) => {
                slot.loop_index = loop_index;
                self.tasks.mark_ready(index);
            }
            Ok(Next::Finish) | Err(_) => {
                let task = self.remove_task(index);
                let _ = catch_unwind(AssertUnwindSafe(|| drop(task)));
            }
        }
    }

    fn remove_task(&mut self, index: usize) -> Box<dyn AnyTask> {
        let Slot { task, timer, .. } = self.tasks.slots.remove(index);
        if let Some(time) = timer {
            self.tasks.timers.remove(&(time, index));
        }
        if let Some(socket) = task.get_socket() {
            // It fails only if the registration has.
            let _ = self.poll.registry().deregister(&mut SourceFd(&socket));
        }
        task
    }
}

impl TaskTable {
    /// Loads the next tasks in three steps, each of which needs the memory of the one before.
    fn prefetch_tasks(&self, next_indexes: &[usize]) {
        let get_slot = |position| self.slots.get(*next_indexes.get(position)?);
        get_slot(2).inspect(|slot| prefetch_value(*slot));
        get_slot(1).inspect(|slot| prefetch_value(&*slot.task));
        get_slot(0).inspect(|slot| slot.task.prefetch_state());
    }

    fn has_ready_task(&self, stages: std::ops::RangeTo<usize>) -> bool {
        self.ready_indexes[stages].iter().any(|indexes| !indexes.is_empty())
    }

    fn mark_ready(&mut self, index: usize) {
        if let Some(slot) = self.slots.get_mut(index).filter(|slot| !slot.is_ready) {
            slot.is_ready = true;
            self.ready_indexes[slot.stage as usize].push(index);
        }
    }

    fn set_timer(&mut self, index: usize, deadline: Instant) {
        let Slot { timer, stage, .. } = &mut self.slots[index];
        let deadline = deadline + stage.get_timer_slack();
        if timer.is_none_or(|time| deadline < time) {
            if let Some(time) = timer.replace(deadline) {
                self.timers.remove(&(time, index));
            }
            self.timers.insert((deadline, index));
        }
    }

    fn expire_timers(&mut self, now: Instant) {
        while let Some(&(time, index)) = self.timers.first()
            && time <= now + self.slots[index].stage.get_timer_slack()
        {
            self.timers.pop_first();
            self.slots[index].timer = None;
            self.mark_ready(index);
        }
    }
}

const STAGE_COUNT: usize = Stage::Batch as usize + 1;
/// Reading this many sockets takes about 10 ms. The kernel keeps the other events in order.
const MAX_EVENTS_PER_TICK: usize = 1024;
/// The batches of a saturated loop are large anyway, so a wait after a small one only loses time.
const SATURATED_TICK_DIVISOR: u32 = 4;
