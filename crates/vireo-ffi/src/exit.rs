//! Stops the callbacks into an interpreter that is about to exit.
//!
//! Python terminates a thread that calls it during finalization, which aborts a Rust thread's process.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use crate::process::check_process;

static IS_EXITING: AtomicBool = AtomicBool::new(false);
/// Not a lock, for which a thread with the interpreter's lock could wait while a callback holds it.
static RUNNING_CALLBACK_COUNT: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static IS_EXITING_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// Waits for the running callbacks. Afterwards only new calls of this thread complete, such as
/// those of other exit handlers.
#[uniffi::export]
fn prepare_exit() {
    IS_EXITING_THREAD.set(true);
    IS_EXITING.store(true, Ordering::SeqCst);
    // A forked child has the parent's count without its threads.
    while RUNNING_CALLBACK_COUNT.load(Ordering::SeqCst) > 0 && check_process().is_ok() {
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Awaits `future` with a waker that obeys [`prepare_exit`].
pub(crate) async fn wake_until_exit<T>(future: impl Future<Output = T>) -> T {
    let mut future = pin!(future);
    poll_fn(|context| {
        if IS_EXITING_THREAD.get() {
            return future.as_mut().poll(context);
        }
        let waker = Waker::from(Arc::new(ExitAwareWaker(context.waker().clone())));
        future.as_mut().poll(&mut Context::from_waker(&waker))
    })
    .await
}

struct ExitAwareWaker(Waker);

impl Wake for ExitAwareWaker {
    fn wake(self: Arc<Self>) {
        RUNNING_CALLBACK_COUNT.fetch_add(1, Ordering::SeqCst);
        if !IS_EXITING.load(Ordering::SeqCst) {
            self.0.wake_by_ref();
        }
        RUNNING_CALLBACK_COUNT.fetch_sub(1, Ordering::SeqCst);
    }
}
