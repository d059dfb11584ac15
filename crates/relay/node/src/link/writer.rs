//! The connections that have frames to write.
//!
//! The loop that has queued a frame writes it later in its tick, together with the frames that other
//! loops have queued by then. A frame therefore wakes no other thread.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use bytes::BytesMut;
use futures_util::task::AtomicWaker;
use parking_lot::Mutex;

use super::connection::Connection;
use crate::event_loop::{Next, Stage, Task, TaskContext, get_current_index};

pub(crate) struct WriteQueue {
    /// Each connection at most once.
    connections: Mutex<VecDeque<Weak<Connection>>>,
    /// Of each loop's [`Writer`].
    wakers: Vec<AtomicWaker>,
}

impl WriteQueue {
    pub fn new(loop_count: usize) -> Self {
        let wakers = (0..loop_count).map(|_| AtomicWaker::new()).collect();
        Self { connections: Mutex::default(), wakers }
    }

    pub(super) fn push_connection(&self, connection: Weak<Connection>) {
        self.connections.lock().push_back(connection);
    }

    /// Makes the current loop write, so that a queued connection does not wait for a busier one.
    pub(super) fn wake_writer(&self) {
        self.wakers[get_current_index().unwrap_or_default()].wake();
    }
}

/// One loop's task that serves the [`WriteQueue`].
pub(crate) struct Writer {
    queue: Arc<WriteQueue>,
    buffer: BytesMut,
}

impl Writer {
    pub fn new(queue: Arc<WriteQueue>) -> Self {
        Self { queue, buffer: BytesMut::new() }
    }
}

impl Task for Writer {
    const STAGE: Stage = Stage::LinkWrite;

    fn poll(&mut self, context: &mut TaskContext<'_>) -> Next {
        self.queue.wakers[context.loop_index].register(context.waker);
        let connection_count = self.queue.connections.lock().len();
        for _ in 0..connection_count {
            let Some(connection) = self.queue.connections.lock().pop_front() else { break };
            if let Some(connection) = connection.upgrade() {
                connection.write_frames(&mut self.buffer);
            }
        }
        if self.buffer.capacity() > MAX_IDLE_BUFFER_BYTES {
            self.buffer = BytesMut::new();
        }
        Next::Wait(None)
    }
}

const MAX_IDLE_BUFFER_BYTES: usize = 256 << 10;
