//! What a client is opened with.

use std::path::{Path, PathBuf};

use crate::session::SessionOptions;

/// A profile directory and the settings of its client. Every call that takes these also takes a
/// path alone, with the default settings.
///
/// ```no_run
/// # async fn run() -> vireo_client::Result<()> {
/// use vireo_client::{Client, ClientOptions, session::ProxyRules};
///
/// let mut options = ClientOptions::from("profile");
/// options.session.proxy = ProxyRules::new("http://proxy.example:3128", "");
/// let client = Client::open(options).await?;
/// # Ok(())
/// # }
/// ```
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct ClientOptions {
    /// The profile's directory.
    pub directory: PathBuf,
    /// Timeouts, retry delays and the proxy. They are not stored in the profile.
    pub session: SessionOptions,
}

impl<Directory: AsRef<Path>> From<Directory> for ClientOptions {
    fn from(directory: Directory) -> Self {
        Self { directory: directory.as_ref().to_owned(), session: SessionOptions::default() }
    }
}
