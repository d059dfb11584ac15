//! Wraps the content keys of a batch on another thread, while the transaction does its other work.
//!
//! `vodozemac` derives the public ratchet key for each message, which is 40% of a transaction.

use std::sync::mpsc::{Receiver, channel};
use std::thread::{Builder, JoinHandle};

use vodozemac::olm::{OlmMessage, Session};

pub(super) type ContentKey = [u8; 32];

/// Advances a copy of a session. The original must neither encrypt nor be stored: replace it with
/// the result of [`Self::into_session`].
pub(super) struct Lookahead {
    /// Bounded by the number of content keys.
    messages: Receiver<(ContentKey, Option<OlmMessage>)>,
    thread: JoinHandle<Session>,
}

impl Lookahead {
    /// Returns `None` if the system refuses a thread.
    pub fn start(session: &Session, content_keys: Vec<ContentKey>) -> Option<Self> {
        let (mut session, (sender, messages)) = (Session::from_pickle(session.pickle()), channel());
        let thread = Builder::new().name("vireo-encrypt".to_owned()).spawn(move || {
            // Sending in bursts wakes the receiver less often.
            for keys in content_keys.chunks(BURST_LENGTH) {
                let burst =
                    Vec::from_iter(keys.iter().map(|key| (*key, session.encrypt(key).ok())));
                let _ = burst.into_iter().try_for_each(|message| sender.send(message).ok());
            }
            session
        });
        Some(Self { messages, thread: thread.ok()? })
    }

    /// Returns the next message if it wraps `content_key`.
    pub fn take_message(&self, content_key: &ContentKey) -> Option<OlmMessage> {
        self.messages.recv().ok().filter(|(key, _)| key == content_key)?.1
    }

    /// Returns the session after all messages, including those that were not taken.
    pub fn into_session(self) -> Session {
        self.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

const BURST_LENGTH: usize = 16;
