//! Tasks on the worker's only thread.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll};

use futures_util::future::{AbortHandle, FutureExt, LocalBoxFuture, abortable};
use tokio::sync::oneshot::error::{RecvError, TryRecvError};
use tokio::sync::oneshot::{self, Receiver};
use wasm_bindgen::prelude::*;
use web_sys::MessageChannel;

/// Starts `future`, which continues if the handle is dropped.
pub fn spawn<F: Future + 'static>(future: F) -> JoinHandle<F::Output> {
    spawn_boxed(Box::pin(future))
}

fn spawn_boxed<T: 'static>(future: LocalBoxFuture<'static, T>) -> JoinHandle<T> {
    let (sender, output) = oneshot::channel();
    let (task, abort_handle) = abortable(async move { drop(sender.send(future.await)) });
    wasm_bindgen_futures::spawn_local(task.map(drop));
    JoinHandle { output, abort_handle }
}

/// Runs `operation` after the events that are waiting. The frames and calls that have arrived during
/// one transaction thus share the next one, as they do beside a thread.
pub fn spawn_blocking<T: 'static>(operation: impl FnOnce() -> T + 'static) -> JoinHandle<T> {
    spawn(yield_to_event_loop().map(|_| operation()))
}

/// Starts `future`, which may block briefly between its suspensions.
pub fn spawn_blocking_future<F: Future + 'static>(future: F) -> JoinHandle<F::Output> {
    spawn(future)
}

/// A future of a task's output, which fails if the task was aborted.
pub struct JoinHandle<T> {
    output: Receiver<T>,
    abort_handle: AbortHandle,
}

impl<T> Future for JoinHandle<T> {
    type Output = Result<T, RecvError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.output.poll_unpin(context)
    }
}

/// A [`JoinHandle`] whose task ends with it.
pub struct AbortOnDropHandle<T>(JoinHandle<T>);

impl<T> AbortOnDropHandle<T> {
    /// Wraps `handle`.
    pub fn new(handle: JoinHandle<T>) -> Self {
        Self(handle)
    }
}

impl<T> Future for AbortOnDropHandle<T> {
    type Output = Result<T, RecvError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.0.poll_unpin(context)
    }
}

impl<T> Drop for AbortOnDropHandle<T> {
    fn drop(&mut self) {
        self.0.abort_handle.abort();
    }
}

/// Tasks that end with the set.
pub struct JoinSet<T>(Vec<AbortOnDropHandle<T>>);

#[allow(clippy::new_without_default, clippy::len_without_is_empty)]
impl<T: 'static> JoinSet<T> {
    /// Creates an empty set.
    pub fn new() -> Self {
        Self(Vec::new())
    }

    /// Starts `future`.
    pub fn spawn(&mut self, future: impl Future<Output = T> + 'static) {
        self.0.push(AbortOnDropHandle(spawn(future)));
    }

    /// Returns the number of tasks that have not been joined.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Removes a task that has ended, and returns its output.
    pub fn try_join_next(&mut self) -> Option<Result<T, TryRecvError>> {
        let mut results = self.0.iter_mut().map(|task| task.0.output.try_recv()).enumerate();
        let (index, result) =
            results.find(|(_, result)| !matches!(result, Err(TryRecvError::Empty)))?;
        self.0.swap_remove(index);
        Some(result)
    }
}

/// Uses a message, because a browser delays a nested `setTimeout` by 4 ms.
fn yield_to_event_loop() -> Receiver<()> {
    thread_local! {
        static WAITERS: RefCell<VecDeque<oneshot::Sender<()>>> = RefCell::default();
        static CHANNEL: MessageChannel = {
            let channel = MessageChannel::new().unwrap_throw();
            let resume_waiter = Closure::<dyn Fn()>::new(|| {
                WAITERS.with_borrow_mut(VecDeque::pop_front).map(|waiter| waiter.send(()));
            });
            channel.port1().set_onmessage(Some(resume_waiter.into_js_value().unchecked_ref()));
            channel
        };
    }
    let (sender, receiver) = oneshot::channel();
    WAITERS.with_borrow_mut(|waiters| waiters.push_back(sender));
    CHANNEL.with(|channel| channel.port2().post_message(&JsValue::NULL).unwrap_throw());
    receiver
}
