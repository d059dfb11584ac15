# `decommission` ignored a pending recovery

## Symptom

The directory tester (a model) found it. The claim later committed the account to the decommissioned relay, and no relay served it.

## Cause

The directory counted only committed routes.

## Fix

It also counts stored claims, for `decommission`, `reset` and `declare-lost`. The text of `drain --wait` still says "0 remaining" while it fails for such an account.

## Tests

`claimed_account_counts_for_both_relays`. Script: `operator-decommission-ignores-claim`.
