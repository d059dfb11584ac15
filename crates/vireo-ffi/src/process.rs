//! Refuses calls in a forked child, which has neither the runtime's threads nor SQLite's locks.

use std::sync::OnceLock;

use crate::Result;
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

/// A value that a forked child can neither use nor drop.
pub(crate) struct ProcessLocal<T>(Option<T>);

impl<T> ProcessLocal<T> {
    /// Awaits `future`, unless this process is a forked child.
    pub async fn create(future: impl Future<Output = vireo_client::Result<T>>) -> Result<Self> {
        check_process()?;
        Ok(future.await?.into())
    }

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
