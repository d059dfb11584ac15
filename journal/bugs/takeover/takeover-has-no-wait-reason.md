# `takeovers` gave no reason for a takeover that could not start or end

## Symptom

An earlier operator tester (a model) reported it for a mirror that is standalone or on a directory node, and for accounts that no relay admits.

## Cause

Only an exporter's error set a reason.

## Fix

The directory derives the reasons for a missing copy or exporter when it is asked, and an exporter reports a stalled drain. There is still no metric or alert for takeovers.

## Tests

`takeover_without_a_running_exporter_has_a_wait_reason` and `account_without_a_policy_gives_the_takeover_a_wait_reason`. Script: `mirror-takeover-wait-reason`.
