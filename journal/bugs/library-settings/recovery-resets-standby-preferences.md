# A recovery reverted the standby preferences

**Found by** the clients tester (a model).

**Symptom.** The laptop runs `account standby --no-other-relays`, and the home is lost. The phone, which has not connected since, recovers the account.
Both devices then show the default, so a drain may move the account to a relay that the user has excluded.

**Cause.** The phone signs its older preferences for the recovery's route version, and the laptop orders policies by that version.

**Fix.** Each change of the preferences takes a route version. If the home's policy has the version directly after a profile's, a later incarnation and
other preferences, then no change lies between them, and the profile's choice is the newer one. A device with the account key keeps that choice and repeats it.

**Cost.** The repetition renews the route, so another process's move that is in progress at that moment fails once with `route_conflict`.
A change that the home's loss had interrupted can take effect later.

**Limit.** [Any other route version in between](move-after-recovery-keeps-reset-preferences.md) hides the reversion.

**Tests.** `library-recovery-resets-standby-preferences`. `library-stale-device-keeps-changed-standby-preferences` checks that a later change is not undone; it passed before the fix too.
