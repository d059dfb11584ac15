//! Runs the application's migrations before a term starts. Followers receive them as log entries.

use std::time::{Duration, Instant};

use vireo_state::{Migration, ReadError, are_migrations_complete, run_migration_step};
use vireo_storage::{CommitError, CommitQueue, Database, Urgency};

use crate::ReplicationError;

/// Commits the remaining steps of `migrations`. The inner error means that `queue` has closed.
pub(crate) async fn run_migrations(
    queue: &CommitQueue,
    migrations: &'static [Migration],
) -> Result<Result<(), CommitError>, ReplicationError> {
    let mut writer = queue.create_writer();
    let run_steps = move || {
        let mut log_time = Instant::now();
        while run_migration_step(&mut writer, migrations).map_err(create_read_error)? {
            if let Err(error) = writer.commit(Urgency::Immediate).wait() {
                return Ok(Err(error));
            }
            if log_time.elapsed() > LOG_INTERVAL {
                tracing::info!("converting the stored rows to this release's format");
                log_time = Instant::now();
            }
        }
        Ok(Ok(()))
    };
    tokio::task::spawn_blocking(run_steps).await.map_err(ReplicationError::from_failure)?
}

/// Returns once `database` has applied every step of `migrations`.
pub(crate) async fn wait_for_migrations(
    database: &Database,
    migrations: &[Migration],
) -> Result<(), ReplicationError> {
    while !are_migrations_complete(&mut database.reader(), migrations).map_err(create_read_error)? {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

fn create_read_error(error: ReadError) -> ReplicationError {
    ReplicationError::Failed(format!("cannot read the progress of the migrations: {error}"))
}

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const LOG_INTERVAL: Duration = Duration::from_secs(5);
