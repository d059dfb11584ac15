# One record of an account's settings

**Problem.** A recovery from a lost home rebuilt blocks, standby preferences and the closure from what each device remembered. That took about 450 lines of observations, reports and
withdrawals, and still caused six known issues.

| Design | What remains |
|---|---|
| A device stores a snapshot at the directory, encrypted for the account key | Only a recovery can read it. A change between the claim's signing and its commit, which can be a whole lease, is in the record and not at the new home. Applying it later must not undo a change at the new home, so it needs an order for each sender again. |
| The home stores that snapshot | Also covers HTTP clients and their closures, because the home sees every change. The same race, and nothing for homes of ae6e30d. |
| A map from each setting to its last change, which every device can read and update by compare-and-swap | No race: the record is the truth, and any device makes the home match it. Devices without the account key need a shared key, which existing links lack. |

The third removes the cause, and is built. It became a last-writer-wins map of which the directory and each device hold a copy. Copies merge in any order, so one rule covers
a change during a directory outage, a restored profile, a restored directory and an old exported key. The compare-and-swap only keeps two writers from overwriting each other's merge.

| Question | First plan | Built, and why |
|---|---|---|
| How does a device without the account key read it? | A shared key, passed in each link and sent once to existing devices | Each write wraps a new key for the account and each active device. No key is distributed, the link format is unchanged, and a revoked device reads no later version. |
| Is a difference between home and record a change or a loss? | A change in the same incarnation, a loss in a later one | That undoes what an HTTP client changes at the new home before a library connects, which can take hours. Each entry instead names the last incarnation that has had it, and a claim marks the entries that it carries. |
| 100,000 blocks are 4.3 MB, and any account can write | A size limit | The directory has the newest 1,024 changes, which fit a device's 65 KiB request. The others stay in the profiles and merge by the same rule. |
| Are the closure and the device list in it? | Yes | No. Both are already rows of the directory that the account key signs and that only advance. In the record, a device without that key could close the account, and relays could no longer repair the list. |
| Can a stolen device choose the standby relays? | Not considered | It could have, because a device with the account key signs what the record says. The entry is therefore the signed policy itself. |

**The model** (`settings_record/tests.rs`) runs the real record through every trace of 7 steps: two devices, an HTTP client, unrecorded changes, and several claims of which any may commit.
Five mutants fail it. Two of them were mistakes of the design on paper: every claim marked its entries, although an earlier claim can be the one that commits; and a claim marked entries that the
current home had not received yet, although the claim can end as a move.

The model's first runs found two traces that the record alone cannot decide: an HTTP client reverts an unrecorded change, and an older change arrives after an unrecorded one at the new home.
The cause was that devices inferred changes from a set. The home now lists its last 64 changes, and `RepeatBlocked` applies only if that block has not changed there. The model excludes the traces only for homes of ae6e30d.

**Compatibility was dropped too early.** The first version neither imported an upgraded profile's history of blocks nor sent reports to devices of ae6e30d, so a recovery restored lifted blocks.
`previous_release.rs` now does both, and can be deleted with that release. A report names only blocks that no upgraded device has made, unless the directory is old too.

**Costs.** `set_blocked` and `set_standby_preferences` open a connection to the directory, read and write. An account that has never changed either does not contact it.
The library is larger than with the notices, but its merge is a pure function that a model can check.
