//! Refuses calls in a forked child, which has neither the runtime's threads nor SQLite's locks.

use std::sync::OnceLock;

use crate::Result;
use crate::exit::wake_until_exit;
use crate::records::Error;

/// The process that started the runtime.
static RUNTIME_PROCESS_ID: OnceLock<u32> = OnceLock::new();

/// Fails if this process was forked from one that had used the library.
pub(crate) fn check_process() -> Result<()> {
    let process_id = std::process::id();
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
pub(crate) async fn run_call<T>(body: impl Future<Output = T>) -> Result<T> {
    check_process()?;
    Ok(wake_until_exit(body).await)
}

/// A value that a forked child can neither use nor drop.
pub(crate) struct ProcessLocal<T>(Option<T>);

impl<T> ProcessLocal<T> {
    /// Awaits `future`, unless this process is a forked child.
    pub async fn create(future: impl Future<Output = vireo_client::Result<T>>) -> Result<Self> {
        Ok(run_call(future).await??.into())
    }

    /// Like [`run_call`], with the value.
    pub async fn run_call<R>(&self, body: impl AsyncFnOnce(&T) -> Result<R>) -> Result<R> {
        run_call(body(self.get_unchecked())).await?
    }

    /// For a synchronous call.
    pub fn get(&self) -> Result<&T> {
        check_process().map(|()| self.get_unchecked())
    }

    /// For access that takes no lock and needs no other thread.
    pub fn get_unchecked(&self) -> &T {
        self.0.as_ref().expect("only `drop` takes the value")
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
