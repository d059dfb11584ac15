# First messages waited without a directory quorum

## Symptom

The consensus tester (a model) found it for key queries. The core tester (a model) then found that messages to unregistered addresses stopped the lookups of deliveries too.

## Cause

A key query always asked the directory's leader. A batch of lookups asked it about absent routes, and failed as a whole if it did not answer.

## Fix

A key query reads at any node. Lookups that need the leader go to a second bounded queue, and the others are answered at once.

## Tests

`failover::first_messages_need_no_quorum_also_beside_unregistered_recipients`. Scripts: `directory-first-message-without-directory-quorum` and `relay-unregistered-recipient-blocks-lookups`.
