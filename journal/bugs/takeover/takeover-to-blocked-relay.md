# A takeover moved accounts to a relay that their home had blocked

## Symptom

An earlier operator tester (a model) found it. The accounts also needed an invite to move back.

## Cause

The blocklist was only in the home's configuration, which an exporter does not have.

## Fix

A relay copies its blocklist into its store at the start of each term, and the exporter reads it there. A returning relay stores the route version of each account
that left by its standby policy, and admits that account until its user moves it.

Still open: an exporter of an earlier release ignores the list, and users get no timeline entry for the move.

## Tests

The script `mirror-takeover-to-blocked-relay`.
