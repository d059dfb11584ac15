//! The threads of a relay's Tokio tasks: one while it is quiet, and one for each core under load.
//!
//! A work-stealing runtime wakes several threads for each event, which costs a quiet relay more
//! than its messages do. Each task that calls [`follow_load`] therefore moves between a
//! single-threaded runtime and the pool when it is next woken. See `journal/quiet-relays.md`.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::{Duration, Instant};

use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle};
use tokio_util::task::AbortOnDropHandle;

use crate::MonitoredStream;
use crate::affinity::unpin_thread;

struct Runtimes {
    main: Handle,
    pool: Handle,
}

/// Unset on one core, and if the process has built its own runtime.
static RUNTIMES: OnceLock<Runtimes> = OnceLock::new();
static IS_POOL_SELECTED: AtomicBool = AtomicBool::new(false);

thread_local! {
    static IS_POOL_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// Runs `future` on the calling thread, with a pool for [`follow_load`]. Call it once in a process.
pub fn run_on_threads<T>(core_count: usize, future: impl Future<Output = T>) -> io::Result<T> {
    // A pinned event loop may start a blocking thread.
    let main = Builder::new_current_thread().on_thread_start(unpin_thread).enable_all().build()?;
    let mut pool = None;
    if core_count > 1 {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(core_count).on_thread_start(|| IS_POOL_THREAD.set(true));
        let pool = pool.insert(builder.enable_all().build()?);
        let runtimes = Runtimes { main: main.handle().clone(), pool: pool.handle().clone() };
        RUNTIMES.set(runtimes).map_err(|_| io::Error::other("run_on_threads was called twice"))?;
        main.spawn(select_runtimes());
    }
    let output = main.block_on(future);
    // Its tasks may still use timers and sockets of the main runtime.
    if let Some(pool) = pool {
        pool.shutdown_timeout(POOL_SHUTDOWN_TIMEOUT);
    }
    main.shutdown_background();
    Ok(output)
}

/// Runs `future` on the runtime that suits the load. Dropping the result aborts `future`, which
/// another thread may drop a moment later.
pub fn follow_load<F>(future: F) -> impl Future<Output = F::Output>
where
    F: Future<Output: Send> + Send + 'static,
{
    let mut future = Box::pin(future);
    async move {
        loop {
            future = match poll_while_selected(future).await {
                Ok(output) => return output,
                Err(future) => future,
            };
            let Runtimes { main, pool } = get_runtimes();
            let other_runtime = if IS_POOL_THREAD.get() { main } else { pool };
            future = match AbortOnDropHandle::new(other_runtime.spawn(poll_while_selected(future)))
                .await
            {
                Ok(Ok(output)) => return output,
                Ok(Err(future)) => future,
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                // The process is exiting.
                Err(_) => std::future::pending().await,
            };
        }
    }
}

/// Makes `stream` register with the runtime that polls it, so that its events wake no other thread.
/// It must belong to the calling thread's runtime, and one task must both read and write it.
pub fn follow_task(stream: &mut MonitoredStream<TcpStream>) {
    let mut is_registered_with_pool = IS_POOL_THREAD.get();
    stream.set_replacer(move |socket| {
        let is_pool_thread = IS_POOL_THREAD.get();
        if std::mem::replace(&mut is_registered_with_pool, is_pool_thread) == is_pool_thread {
            return None;
        }
        RUNTIMES.get()?;
        // After a failure, such as a lack of descriptors, the old registration keeps working.
        TcpStream::from_std(socket.as_fd().try_clone_to_owned().ok()?.into()).ok()
    });
}

/// Returns `future` if it is woken while the other runtime is selected.
async fn poll_while_selected<F: Future>(mut future: Pin<Box<F>>) -> Result<F::Output, Pin<Box<F>>> {
    let output = poll_fn(|context| match IS_POOL_THREAD.get() == IS_POOL_SELECTED.load(Relaxed) {
        true => future.as_mut().poll(context).map(Some),
        false => Poll::Ready(None),
    });
    output.await.ok_or(future)
}

async fn select_runtimes() {
    let Runtimes { main, pool } = get_runtimes();
    loop {
        while measure_load(&[main], MAIN_SAMPLE_INTERVAL).await < MAX_MAIN_LOAD {}
        IS_POOL_SELECTED.store(true, Relaxed);
        while measure_load(&[main, pool], POOL_SAMPLE_INTERVAL).await >= MIN_POOL_LOAD {}
        IS_POOL_SELECTED.store(false, Relaxed);
    }
}

/// Returns the mean number of threads of `runtimes` that run or block during the next `interval`.
async fn measure_load(runtimes: &[&Handle], interval: Duration) -> f64 {
    let sum_busy_time = || -> Duration {
        let list_workers = |runtime: &&Handle| {
            let metrics = runtime.metrics();
            (0..metrics.num_workers()).map(move |index| metrics.worker_total_busy_duration(index))
        };
        runtimes.iter().flat_map(list_workers).sum()
    };
    let (started_at, initial_busy_time) = (Instant::now(), sum_busy_time());
    tokio::time::sleep(interval).await;
    (sum_busy_time() - initial_busy_time).div_duration_f64(started_at.elapsed())
}

fn get_runtimes() -> &'static Runtimes {
    RUNTIMES.get().expect("run_on_threads has started the pool")
}

const MAIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_MAIN_LOAD: f64 = 0.7;
const POOL_SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// The same work then takes under a third of one thread.
const MIN_POOL_LOAD: f64 = 0.4;
const POOL_SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
    use tokio::sync::oneshot;

    use super::*;

    /// The runtimes are global, so one test covers them.
    #[test]
    fn tasks_and_sockets_follow_the_load() {
        let checks = async {
            check_selection().await;
            check_transfer().await;
            check_abort_and_panic().await;
        };
        let checks = async { tokio::time::timeout(Duration::from_secs(120), checks).await };
        run_on_threads(2, checks).unwrap().unwrap();
    }

    async fn check_selection() {
        let task = tokio::spawn(follow_load(async {
            while !IS_POOL_THREAD.get() {
                std::thread::sleep(Duration::from_millis(5));
                tokio::task::yield_now().await;
            }
            while IS_POOL_THREAD.get() {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }));
        task.await.unwrap();
    }

    /// Exceeds the socket buffers, so that both directions are blocked during some of the moves.
    async fn check_transfer() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut echo = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut stream = MonitoredStream::new(listener.accept().await.unwrap().0);
        follow_task(&mut stream);
        let task = tokio::spawn(follow_load(async {
            let expected = Vec::from_iter(0..=250).repeat(1 << 16);
            let mut received = vec![0; expected.len()];
            let (mut reader, mut writer) = tokio::io::split(stream);
            tokio::try_join!(writer.write_all(&expected), reader.read_exact(&mut received))
                .unwrap();
            assert!(received == expected, "the received bytes differ from the sent ones");
        }));
        let mut buffer = vec![0; 16 << 10];
        while let length @ 1.. = echo.read(&mut buffer).await.unwrap() {
            IS_POOL_SELECTED.fetch_not(Relaxed);
            echo.write_all(&buffer[..length]).await.unwrap();
        }
        task.await.unwrap();
    }

    async fn check_abort_and_panic() {
        IS_POOL_SELECTED.store(true, Relaxed);
        let ((start_sender, started), (drop_sender, dropped)) =
            (oneshot::channel(), oneshot::channel::<()>());
        let task = tokio::spawn(follow_load(async {
            let _drop_sender = drop_sender;
            start_sender.send(()).unwrap();
            std::future::pending::<()>().await
        }));
        started.await.unwrap();
        task.abort();
        dropped.await.unwrap_err();
        let task = tokio::spawn(follow_load(async { panic!("a deliberate panic") }));
        assert!(task.await.is_err_and(|error| error.is_panic()));
        IS_POOL_SELECTED.store(false, Relaxed);
    }
}
