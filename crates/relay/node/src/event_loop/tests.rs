use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use bytes::BytesMut;
use parking_lot::Mutex;

use super::*;

struct FnTask<const STAGE_INDEX: usize, F>(F);

const RELEASE: usize = 0;
const BATCH: usize = 1;

impl<const STAGE_INDEX: usize, F> Task for FnTask<STAGE_INDEX, F>
where
    F: FnMut(&mut TaskContext<'_>) -> Next + Send + 'static,
{
    const STAGE: Stage = [Stage::Release, Stage::Batch][STAGE_INDEX];

    fn poll(&mut self, context: &mut TaskContext<'_>) -> Next {
        self.0(context)
    }
}

fn create_task<const STAGE_INDEX: usize>(
    poll: impl FnMut(&mut TaskContext<'_>) -> Next + Send + 'static,
) -> impl Task {
    FnTask::<STAGE_INDEX, _>(poll)
}

/// Returns its input, and moves to the other loop after each read.
struct Echo(Stream);

impl Task for Echo {
    const STAGE: Stage = Stage::Device;

    fn poll(&mut self, context: &mut TaskContext<'_>) -> Next {
        self.0.flush().unwrap();
        let mut received = BytesMut::new();
        if self.0.has_unsent_bytes() {
            return Next::Wait(None);
        }
        match self.0.read(&mut context.reader, &mut received) {
            Ok(true) => self.0.queue_bytes(&received).unwrap(),
            Ok(false) => return Next::Wait(None),
            Err(_) => return Next::Finish,
        }
        Next::MoveTo(1 - context.loop_index)
    }

    fn get_socket(&self) -> Option<RawFd> {
        Some(self.0.get_socket())
    }
}

#[tokio::test]
async fn socket_that_moves_between_loops_loses_no_byte_before_its_end() {
    let loops = EventLoops::start(2).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (server, _) = listener.accept().unwrap();
    server.set_nonblocking(true).unwrap();
    loops.spawn_task(0, Echo(Stream::new(server, None, &mut BytesMut::new()).unwrap()));
    loops.spreading.record_busy_time(Duration::from_hours(1));
    loops.spreading.check_load(&mut (Instant::now() - Duration::from_secs(1)), Instant::now(), 2);
    // It exceeds the socket buffers.
    let (expected, mut received) = (Vec::from_iter(0..=250).repeat(1 << 16), Vec::new());
    std::thread::scope(|scope| {
        scope.spawn(|| {
            (&client).write_all(&expected).unwrap();
            client.shutdown(std::net::Shutdown::Write).unwrap();
        });
        (&client).read_to_end(&mut received).unwrap();
    });
    assert!(received == expected, "the received bytes differ from the sent ones");
}

#[tokio::test]
async fn delayed_tick_holds_back_a_batch_but_not_a_release() {
    let loops = EventLoops::start(1).unwrap();
    let (sender, mut polls) = tokio::sync::mpsc::unbounded_channel();
    let (release_sender, release_waker) = (sender.clone(), Arc::new(Mutex::new(None)));
    let stored_waker = release_waker.clone();
    let release = create_task::<RELEASE>(move |context| {
        *stored_waker.lock() = Some(context.waker.clone());
        release_sender.send(Stage::Release).unwrap();
        Next::Wait(None)
    });
    loops.spawn_task(0, release);
    assert_eq!(polls.recv().await, Some(Stage::Release));
    let batch = create_task::<BATCH>(move |context| {
        context.next_tick.delay_until(context.now + Duration::from_hours(1), false);
        context.waker.wake_by_ref();
        sender.send(Stage::Batch).unwrap();
        Next::Wait(None)
    });
    loops.spawn_task(0, batch);
    assert_eq!(polls.recv().await, Some(Stage::Batch));
    for _ in 0..100 {
        release_waker.lock().take().unwrap().wake();
        assert_eq!(polls.recv().await, Some(Stage::Release));
    }
    loops.stop().await;
    assert_eq!(polls.recv().await, None);
}

#[tokio::test]
async fn deadline_moves_to_an_earlier_time() {
    let loops = EventLoops::start(1).unwrap();
    let mut deadline = None;
    let mut is_first_poll = true;
    let task = create_task::<BATCH>(move |context| {
        if std::mem::take(&mut is_first_poll) {
            context.waker.wake_by_ref();
            return Next::Wait(Some(context.now + Duration::from_hours(1)));
        }
        let deadline = *deadline.get_or_insert(context.now + Duration::from_millis(5));
        if context.now < deadline { Next::Wait(Some(deadline)) } else { Next::Finish }
    });
    tokio::time::timeout(Duration::from_mins(1), loops.run_task(0, task, ())).await.unwrap();
}

#[tokio::test]
async fn panic_reaches_the_owner_and_dropping_the_owner_cancels() {
    let loops = EventLoops::start(1).unwrap();
    let failing = loops.run_task(0, create_task::<BATCH>(|_| panic!("a deliberate panic")), ());
    assert!(tokio::spawn(failing).await.is_err_and(|error| error.is_panic()));

    let (guard, dropped) = oneshot::channel::<()>();
    drop(loops.run_task(0, create_task::<BATCH>(|_| Next::Wait(None)), guard));
    dropped.await.unwrap_err();
}

#[tokio::test]
async fn tasks_leave_the_first_thread_under_load_and_return_without_it() {
    let loops = EventLoops::start(2).unwrap();
    let poll_often = |context: &mut TaskContext<'_>| Next::Wait(Some(context.now + POLL_INTERVAL));
    loops.spawn_task(0, create_task::<BATCH>(poll_often));
    let mut was_spread = false;
    let task = create_task::<BATCH>(move |context| {
        let is_spread = std::thread::current().name() == Some("vireo-loop-1");
        was_spread |= is_spread;
        match (was_spread, is_spread) {
            (false, _) => {
                std::thread::sleep(POLL_INTERVAL);
                Next::Wait(Some(context.now))
            }
            (true, true) => poll_often(context),
            (true, false) => Next::Finish,
        }
    });
    tokio::time::timeout(Duration::from_mins(1), loops.run_task(1, task, ())).await.unwrap();
}

const POLL_INTERVAL: Duration = Duration::from_millis(20);
