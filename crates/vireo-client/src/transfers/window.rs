//! Pipelines the requests of one attempt, without building a queue that messages would wait in.

use futures_util::StreamExt;
use futures_util::stream::FuturesOrdered;
use tokio::sync::mpsc;
use vireo_reliability::ChunkWindow;

use crate::Result;
use crate::platform::time::Instant;

/// Runs `transfer_chunk` for each of `indexes` until the first failure, and passes the results to `consume` in
/// order. It waits while `consume` is behind, and passes it every result before the failure.
pub(super) async fn transfer_chunks<T, Transfer, Consumption>(
    mut indexes: impl Iterator<Item = u32>,
    transfer_chunk: impl Fn(u32) -> Transfer,
    mut consume: impl FnMut(Vec<T>) -> Consumption,
) -> Result<()>
where
    Transfer: Future<Output = Result<T>>,
    Consumption: Future<Output = Result<()>>,
{
    let (sender, mut receiver) = mpsc::channel(MAX_WINDOW_CHUNKS);
    let produce = async move {
        let (mut window, started_at) = (ChunkWindow::default(), Instant::now());
        let mut transfers = FuturesOrdered::new();
        loop {
            while window.can_send(MAX_WINDOW_CHUNKS)
                && let Some(index) = indexes.next()
            {
                window.record_send(started_at.elapsed());
                transfers.push_back(transfer_chunk(index));
            }
            let Some(result) = transfers.next().await else {
                return Result::<Result<()>>::Ok(Ok(()));
            };
            window.record_acknowledgement(started_at.elapsed());
            match result {
                Ok(output) => drop(sender.send(output).await),
                Err(error) => return Ok(Err(error)),
            }
        }
    };
    let consume_all = async {
        let mut outputs = Vec::new();
        while receiver.recv_many(&mut outputs, MAX_WINDOW_CHUNKS).await > 0 {
            consume(std::mem::take(&mut outputs)).await?;
        }
        Result::Ok(())
    };
    tokio::try_join!(produce, consume_all)?.0
}

/// A relay reads no further request of a connection that has 2 MiB in flight.
const MAX_WINDOW_CHUNKS: usize = 30;
