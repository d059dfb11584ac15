# An exporter dialed its own public address

## Symptom

The consensus tester (a model) found it. Behind a NAT without hairpinning, the takeover stayed in `sealing`.

## Cause

The exporter dialed its own mirror like any other.

## Fix

It connects to `peers.listen` if the mirror has its key and its address. The other nodes of a group have the key too, but other disks.

## Tests

The script `takeover-exporter-dials-own-address`. The system tests of takeovers use the same path.
