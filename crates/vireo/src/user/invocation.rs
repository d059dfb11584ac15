//! What all user commands share: the profile, the timeout, progress and the wording of errors.

use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use indicatif::{ProgressBar, ProgressDrawTarget, ProgressStyle};
use parking_lot::Mutex;
use vireo_client::{Client, Error, ErrorCode, PlacementStatus, TransferOptions, TransferProgress};

use crate::Context;
use crate::error::CodedError;
use crate::output::{Output, escape_text};

#[derive(clap::Args)]
pub(super) struct TimeoutOption {
    /// How long to retry, such as 30s or 5m [default: 30s; 10m to move, recover or link]
    #[arg(long, global = true, value_name = "DURATION", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
}

pub(super) struct Invocation {
    pub output: Output,
    pub profile_directory: PathBuf,
    timeout: Option<Duration>,
    client: OnceLock<Client>,
    progress: ProgressBar,
    has_retried: AtomicBool,
    /// The most bytes that an attempt of a move has copied, and when. A restart is no progress.
    copy_progress: Mutex<(u64, Option<Instant>)>,
}

impl Invocation {
    pub fn new(context: &Context, option: TimeoutOption) -> Result<Self> {
        let profile_directory =
            context.profile.clone().or_else(get_default_profile).ok_or_else(|| {
                CodedError::new("usage", "the home directory is unknown; pass --profile DIR")
            })?;
        Ok(Self {
            output: context.output,
            profile_directory,
            timeout: option.timeout,
            client: OnceLock::new(),
            has_retried: AtomicBool::new(false),
            copy_progress: Mutex::default(),
            progress: ProgressBar::hidden().with_style(ProgressStyle::default_spinner()),
        })
    }

    pub async fn open_client(&self) -> Result<&Client> {
        Ok(self.set_client(self.wait_for_profile(Client::open(&self.profile_directory)).await?))
    }

    /// Bounds `operation`, which needs the profile's write lock, by an explicit `--timeout`. There
    /// is no default, which would cancel each attempt to migrate a large profile.
    pub async fn wait_for_profile<T>(
        &self,
        operation: impl Future<Output = Result<T, Error>>,
    ) -> Result<T> {
        let Some(timeout) = self.timeout else { return Ok(operation.await?) };
        let timeout = timeout.max(MIN_PROFILE_TIMEOUT);
        let create_error = |_| {
            let detail = format!(
                "timed out after {} waiting for profile {:?}; a suspended process may hold its lock",
                humantime::format_duration(timeout),
                self.profile_directory
            );
            CodedError::new("timeout", detail)
        };
        Ok(tokio::time::timeout(timeout, operation).await.map_err(create_error)??)
    }

    /// Keeps `client`, to close it when the command ends.
    pub fn set_client(&self, client: Client) -> &Client {
        self.client.get_or_init(|| client)
    }

    /// Waits for `operation` until the timeout. `goal` completes "timed out waiting for".
    pub async fn wait_for<T>(
        &self,
        goal: &str,
        operation: impl Future<Output = Result<T, Error>>,
    ) -> Result<T> {
        self.apply_timeout(DEFAULT_TIMEOUT, goal, operation).await
    }

    /// Like [`Self::wait_for`], for an operation that copies data or waits for a person.
    pub async fn wait_long_for<T>(
        &self,
        goal: &str,
        operation: impl Future<Output = Result<T, Error>>,
    ) -> Result<T> {
        self.apply_timeout(DEFAULT_LONG_TIMEOUT, goal, operation).await
    }

    /// Waits for the transfer that has `options`, and shows its progress. The default timeout ends only one that stalls.
    pub async fn wait_for_transfer<T>(
        &self,
        goal: &str,
        options: &TransferOptions,
        transfer: impl Future<Output = Result<T, Error>>,
    ) -> Result<T> {
        let style =
            ProgressStyle::with_template("{bar:30} {bytes}/{total_bytes} {bytes_per_sec} {msg}");
        self.progress.set_style(style.expect("the template is a valid constant"));
        if !self.output.is_json() {
            self.progress.set_draw_target(ProgressDrawTarget::stderr());
        }
        let (mut progress, mut has_failed) = (options.progress.subscribe(), false);
        let show_progress = progress.wait_for(
            |TransferProgress { transferred_bytes, total_bytes, last_error, .. }| {
                has_failed |= last_error.is_some();
                if !has_failed || *transferred_bytes > self.progress.position() {
                    self.copy_progress.lock().1 = Some(Instant::now());
                }
                let error = last_error.as_ref().map(|error| escape_text(&error.to_string()));
                self.progress.set_message(error.unwrap_or_default());
                self.progress.set_length(*total_bytes);
                self.progress.set_position(*transferred_bytes);
                false
            },
        );
        let result = tokio::select! {
            result = self.wait_for(goal, transfer) => result,
            _ = show_progress => unreachable!("`options` keeps the sender"),
        };
        self.progress.finish_and_clear();
        self.progress.reset();
        self.copy_progress.lock().1 = None;
        result
    }

    /// Shows `progress` on a terminal, and keeps it for the timeout's error.
    pub fn show_progress(&self, progress: Result<PlacementStatus, Error>) {
        self.has_retried.fetch_or(progress.is_err(), Relaxed);
        let message = match progress {
            Ok(PlacementStatus::Copying { source, source_reachable: false, .. }) => {
                format!(
                    "the destination cannot connect to the current home {source}: either that \
                     is unreachable or the destination cannot dial out; the move goes on when it can"
                )
            }
            Ok(PlacementStatus::Copying { copied_bytes, estimated_bytes, .. }) => {
                let mut copy_progress = self.copy_progress.lock();
                if copied_bytes > copy_progress.0 {
                    *copy_progress = (copied_bytes, Some(Instant::now()));
                }
                let style = ProgressStyle::with_template("{msg} {bar:30} {bytes}/{total_bytes}");
                self.progress.set_style(style.expect("the template is a valid constant"));
                self.progress.set_length(estimated_bytes.max(copied_bytes));
                self.progress.set_position(copied_bytes);
                "copying the account".to_owned()
            }
            Ok(PlacementStatus::Claiming { source }) => {
                format!("the claim takes effect when {source} acknowledges it or loses its lease")
            }
            Ok(_) => "waiting for the directory".to_owned(),
            Err(error) => error.to_string(),
        };
        if !self.output.is_json() && self.progress.message().is_empty() {
            self.progress.set_draw_target(ProgressDrawTarget::stderr());
        }
        self.progress.set_message(escape_text(&message));
    }

    /// Closes the client, and gives a library error its code and a hint.
    pub async fn finish(mut self, result: Result<()>) -> Result<()> {
        // The next command repeats the work of `close`, so its failure does not undo this one.
        if let Some(client) = self.client.take()
            && let Err(error) = self.wait_for_profile(client.close()).await
        {
            tracing::warn!(%error, "cannot close the profile");
        }
        result.map_err(convert_error)
    }

    fn is_transfer_progressing(&self) -> bool {
        let progressed_at = self.client.get().and_then(Client::transfer_progressed_at);
        progressed_at.is_some_and(|time| time.elapsed() < TRANSFER_STALL_TIMEOUT)
            || self.copy_progress.lock().1.is_some_and(|time| time.elapsed() < COPY_STALL_TIMEOUT)
    }

    async fn apply_timeout<T>(
        &self,
        default_timeout: Duration,
        goal: &str,
        operation: impl Future<Output = Result<T, Error>>,
    ) -> Result<T> {
        let timeout = self.timeout.unwrap_or(default_timeout);
        let started_at = tokio::time::Instant::now();
        let mut operation = std::pin::pin!(operation);
        let mut result = tokio::time::timeout(timeout, &mut operation).await;
        // Creating a profile takes about 20 round trips, so it can be slow without any failure.
        let is_creating_profile = self.client.get().is_none() && !self.has_retried.load(Relaxed);
        if result.is_err() && self.timeout.is_none() && is_creating_profile {
            result = tokio::time::timeout(DEFAULT_TIMEOUT, &mut operation).await;
        }
        while result.is_err() && self.timeout.is_none() && self.is_transfer_progressing() {
            result = tokio::time::timeout(TRANSFER_STALL_TIMEOUT, &mut operation).await;
        }
        let progress = Some(self.progress.message()).filter(|message| !message.is_empty());
        if progress.is_some() {
            self.progress.finish_and_clear();
            self.progress.set_message("");
        }
        if let Ok(result) = result {
            return Ok(result?);
        }
        let cause = progress.or_else(|| Some(self.client.get()?.last_error()?.to_string()));
        let cause = cause.map(|cause| format!(": {cause}")).unwrap_or_default();
        let timeout = humantime::format_duration(
            self.timeout.unwrap_or(Duration::from_secs(started_at.elapsed().as_secs())),
        );
        Err(CodedError::new(
            "timeout",
            format!("timed out after {timeout} waiting for {goal}{cause}"),
        )
        .into())
    }
}

/// Gives an error of the client library its code and says what to do next.
pub(super) fn convert_error(error: anyhow::Error) -> anyhow::Error {
    let Some(error) = error.downcast_ref::<Error>() else { return error };
    let hint = match error {
        Error::NoAccount(_) => {
            "; run `vireo account create --relay URL`, or pass another --profile"
        }
        Error::FileExists(_) => "; choose another --output, or pass --overwrite",
        Error::AttachmentExpired(_) | Error::AttachmentUnavailable(_) => {
            "; ask its sender to upload it again"
        }
        Error::UnknownGroup(_) => "; see `vireo group list`",
        Error::AccountExists(_) => "; see `vireo account show`, or pass another --profile",
        Error::LoginRefused(refusal) if refusal.code != ErrorCode::AccountNotFound => {
            "; if it was revoked, run `vireo device link` in a new profile"
        }
        Error::RelayMisbehaved(_) => {
            "; report this to its operator, or run `vireo account recover`"
        }
        Error::Refused(refusal) => match refusal.code {
            ErrorCode::NotAdmitted => {
                "; use another relay or, if this one accepts invites, pass its operator's code as --invite"
            }
            ErrorCode::KeyConflict => "; use a new --key for a new message",
            ErrorCode::RouteConflict => {
                "; see `vireo account show`, then repeat the command if needed"
            }
            _ => "",
        },
        _ => "",
    };
    CodedError::new(error.to_code(), format!("{error}{hint}")).into()
}

fn get_default_profile() -> Option<PathBuf> {
    let configured =
        std::env::var_os("XDG_DATA_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    Some(configured.or_else(|| Some(std::env::home_dir()?.join(".local/share")))?.join("vireo"))
}

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// A short `--timeout` for the network must still let a message reach the outbox.
const MIN_PROFILE_TIMEOUT: Duration = Duration::from_secs(5);
const TRANSFER_STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Also covers the fence and the commit that follow the last chunk.
const COPY_STALL_TIMEOUT: Duration = Duration::from_secs(60);
const DEFAULT_LONG_TIMEOUT: Duration = Duration::from_secs(600);

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn move_outlasts_the_default_timeout_only_while_it_copies() {
        let context = Context { output: Output::new(true), profile: Some("unused".into()) };
        for copied_bytes in [0, 1] {
            let invocation = Invocation::new(&context, TimeoutOption { timeout: None }).unwrap();
            invocation.has_retried.store(true, Relaxed);
            let (source, source_reachable) = (vireo_protocol::RelayId([1; 32]), true);
            let status = PlacementStatus::Copying {
                source,
                source_reachable,
                copied_bytes,
                estimated_bytes: 9,
            };
            invocation.show_progress(Ok(status));
            let duration =
                if copied_bytes == 0 { DEFAULT_TIMEOUT } else { Duration::from_millis(50) };
            let operation = async {
                tokio::time::sleep(duration).await;
                Ok(())
            };
            let result = invocation.apply_timeout(Duration::ZERO, "the move", operation).await;
            assert_eq!(result.is_ok(), copied_bytes > 0, "{result:?}");
        }
    }

    #[tokio::test]
    async fn timeout_names_only_the_progress_of_its_own_operation() {
        let context = Context { output: Output::new(true), profile: Some("unused".into()) };
        let option = TimeoutOption { timeout: Some(Duration::ZERO) };
        let invocation = Invocation::new(&context, option).unwrap();
        invocation.show_progress(Err(Error::Unreachable("refused".to_owned())));
        for expected in ["the home: refused", "the home"] {
            let result: Result<()> = invocation.wait_for("the home", std::future::pending()).await;
            let detail = result.unwrap_err().to_string();
            assert!(detail.ends_with(expected), "{detail}");
        }
    }
}
