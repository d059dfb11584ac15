//! Refuses calls in a forked child, which has neither the runtime's threads nor SQLite's locks.

use std::sync::OnceLock;
use std::task::Poll;

use vireo_client::platform::task::{AbortOnDropHandle, spawn};

use crate::Result;
use crate::records::Error;

/// The process that started the runtime.
static RUNTIME_PROCESS_ID: OnceLock<u32> = OnceLock::new();

/// Fails if this process was forked from one that had used the library.
fn check_process() -> Result<()> {
    let process_id = if cfg!(target_family = "wasm") { 0 } else { std::process::id() };
    let expected = *RUNTIME_PROCESS_ID.get_or_init(|| process_id);
    if process_id == expected {
        return Ok(());
    }
    let detail = format!(
        "process {process_id} was forked from process {expected} after that had opened a client; \
         fork before the first client, or use the `spawn` start method of `multiprocessing`"
    );
    Err(Error::Failed { code: "forked".to_owned(), detail })
}

/// Awaits the body of an exported asynchronous call, unless this process is a forked child.
///
/// The body starts on the caller's thread, so that calls take effect in order. It continues as a
/// task: a caller whose event loop has stopped would otherwise keep the client's locks. A
/// cancellation can therefore discard the result of a body that has completed.
pub(crate) async fn run_call<T: Send + 'static>(
    body: impl Future<Output = T> + Send + 'static,
) -> Result<T> {
    check_process()?;
    #[cfg(all(target_os = "linux", target_pointer_width = "64"))]
    crate::file_locks::enable_description_locks();
    let mut body = Box::pin(body);
    if let Poll::Ready(output) = futures_util::poll!(&mut body) {
        return Ok(output);
    }
    let task = ProcessLocal::from(AbortOnDropHandle::new(spawn(body)));
    Ok(task.wait_for_output().await.map_err(|_| vireo_client::Error::Closed)?)
}

/// A value that a forked child can neither use nor drop.
pub(crate) struct ProcessLocal<T>(Option<T>);

impl<T> ProcessLocal<T> {
    /// Like [`run_call`], with a clone of the value.
    pub async fn run_call<R: Send + 'static, F>(&self, body: impl FnOnce(T) -> F) -> Result<R>
    where
        T: Clone,
        F: Future<Output = Result<R>> + Send + 'static,
    {
        run_call(body(self.get()?.clone())).await?
    }

    async fn wait_for_output(mut self) -> T::Output
    where
        T: Future + Unpin,
    {
        self.0.as_mut().expect("only `drop` takes the value").await
    }

    /// For a synchronous call.
    pub fn get(&self) -> Result<&T> {
        check_process().map(|()| self.0.as_ref().expect("only `drop` takes the value"))
    }
}

impl<T> From<T> for ProcessLocal<T> {
    fn from(value: T) -> Self {
        Self(Some(value))
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        // A destructor could wait for a lock that a thread of the parent held, or close its database.
        if check_process().is_err() {
            std::mem::forget(self.0.take());
        }
    }
}
