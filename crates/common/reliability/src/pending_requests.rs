//! The matching of responses to requests.

use std::collections::BTreeMap;

/// The unanswered requests of one requester, each with the `Waiter` that its response goes to.
///
/// Ids start at 1 and are never reused, so a late response matches no newer request. The owner
/// bounds [`Self::len`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PendingRequests<Waiter> {
    waiters: BTreeMap<u64, Waiter>,
    last_request_id: u64,
}

impl<Waiter> Default for PendingRequests<Waiter> {
    fn default() -> Self {
        Self { waiters: BTreeMap::new(), last_request_id: 0 }
    }
}

impl<Waiter> PendingRequests<Waiter> {
    /// Adds a request and returns its id.
    pub fn insert(&mut self, waiter: Waiter) -> u64 {
        self.insert_with_id(self.last_request_id + 1, waiter);
        self.last_request_id
    }

    /// Adds a request whose unique id was assigned elsewhere.
    pub fn insert_with_id(&mut self, request_id: u64, waiter: Waiter) {
        self.last_request_id = self.last_request_id.max(request_id);
        self.waiters.insert(request_id, waiter);
    }

    /// Takes the waiter of a response, or returns `None` for a late or unsolicited one.
    pub fn remove(&mut self, request_id: u64) -> Option<Waiter> {
        self.waiters.remove(&request_id)
    }

    /// Takes the waiter of a response on a connection that answers in order.
    pub fn remove_oldest(&mut self) -> Option<Waiter> {
        self.waiters.pop_first().map(|(_, waiter)| waiter)
    }

    /// Takes every waiter, oldest first, as when the connection is lost.
    pub fn drain(&mut self) -> impl Iterator<Item = Waiter> + use<Waiter> {
        std::mem::take(&mut self.waiters).into_values()
    }

    /// Removes the requests for which `is_needed` returns false.
    pub fn retain(&mut self, mut is_needed: impl FnMut(&Waiter) -> bool) {
        self.waiters.retain(|_, waiter| is_needed(waiter));
    }

    /// Returns the waiter of an unanswered request.
    pub fn get(&self, request_id: u64) -> Option<&Waiter> {
        self.waiters.get(&request_id)
    }

    /// Lists the ids and waiters, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &Waiter)> {
        self.waiters.iter().map(|(&request_id, waiter)| (request_id, waiter))
    }

    /// Returns the number of unanswered requests.
    pub fn len(&self) -> usize {
        self.waiters.len()
    }

    /// Returns whether every request has been answered.
    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn response_matches_once_and_never_a_newer_request() {
        let mut requests = PendingRequests::default();
        assert_eq!(["a", "b", "c", "d"].map(|waiter| requests.insert(waiter)), [1, 2, 3, 4]);
        assert_eq!([2, 2, 0].map(|id| requests.remove(id)), [Some("b"), None, None]);
        assert_eq!(requests.remove_oldest(), Some("a"));
        assert_eq!(requests.drain().collect::<Vec<_>>(), ["c", "d"]);
        assert_eq!(requests.insert("e"), 5);
        requests.insert_with_id(9, "f");
        assert_eq!(requests.insert("g"), 10);
    }
}
