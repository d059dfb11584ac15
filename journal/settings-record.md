# One record of an account's settings: a design, not built

**Problem.** A recovery from a lost home rebuilds blocks, standby preferences and the closure from what each device remembers. That takes about 450 lines of observations, reports and
withdrawals, and still causes six known issues.

| Design | What remains |
|---|---|
| A device stores a snapshot at the directory, encrypted for the account key | Only a recovery can read it. A change between the claim's signing and its commit, which can be a whole lease, is in the record and not at the new home. Applying it later must not undo a change at the new home, so it needs an order for each sender again. |
| The home stores that snapshot | Also covers HTTP clients and their closures, because the home sees every change. The same race, and nothing for homes of ae6e30d. |
| A map from each setting to its last change, which every device can read and update by compare-and-swap | No race: the record is the truth, and any device makes the home match it. Devices without the account key need a shared key, which existing links lack. |

The third removes the cause. It needs:

- A settings key that is derived from the account key, passed in each link, and sent once to the existing devices.
- Writes that a listed device signs, checked against the directory's stored device list, with a size limit: 100,000 blocks are 3.2 MB, and any account can write.
- A rule for changes by HTTP clients and devices of ae6e30d: a difference from the record in the same incarnation is a change, and in a later one a loss.
- A block that works while the directory is down, so a device keeps its unrecorded changes.
