# A gap in the change feed hid a revocation

## Symptom

The directory tester (a model) found it. A relay that had missed more than 262,144 changes kept exchanging messages with a revoked peer.

## Cause

A gap emptied the route cache, but left the descriptors.

## Fix

After a gap the relay reads all descriptors again, and disconnects the peers that are no longer admitted.

## Tests

The script `directory-change-feed-gap-hides-revocation`.
