# Prekey refills deleted the secret of an unread message

**Found by** the clients tester (a model). A stranger claimed 100 prekeys before each of 52 commands of a device that did not read. A delivered
message was then unreadable.

**Cause.** vodozemac keeps 5,000 one-time secrets and evicts the oldest. The library ignored that.

**Fix.** No key is generated that would evict another. Refills stop at 4,000, which leaves room for the replacement after a restore. All but the newest
1,000 secrets are deleted a delivery window and a day later, once the history has reached the timeline's end. Evicting as soon as the timeline is
read was rejected, because a message may still be in transit.

**Cost.** While the account is full, new sessions start from the fallback key.

**Test.** The tests of `crypto::prekey_retention`; `library-prekey-refills-destroy-unread-message`.
