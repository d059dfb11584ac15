# L1: a recovered sender's lower key was reported as delivered

**Found by** the core tester and the guards tester (models), independently.

**Symptom.** A device had delivered a key that led the time. After `account recover`, its next messages had lower keys. Each got the
status `delivered`, and none was in the recipient's timeline.

**Cause.** Only `last_key` at the sender's home keeps a flow's keys increasing, and a recovery loses it. The recipient's record
survives, and Deliver rule 1 takes every key up to `delivered_through` for a repetition. `Cancel` had the same comparison.

| Option | Why not, or its cost |
|---|---|
| Store the sender's incarnation in the flow record, and reset the watermarks when it rises | A client that repeats a delivered key after the recovery is appended twice. The record is part of a move, so its format is protocol. |
| Store it, and answer with a new verdict | The same format change, and a variant that released relays cannot decode. Neither option helps until the *recipient's* operator upgrades. |
| Refuse keys until 5 minutes after a recovery | Every recovered account would be mute, or need keys at the limit of the allowed lead. |
| **Ask the recipient's home for the watermark before the first transmission** | One more round trip and commit |

Only the last was built. A `Cancel` of an ancient key cancels nothing and returns `delivered_through`, in every release, so no format changes.

**Fix.** `sender/probe.rs`. Saved keys up to the watermark become `unknown`, with a timeline entry, and `last_key` is restored, so
later ones get `key_too_old`. They cannot be `expired`: the same key may have been delivered before the recovery. The probe's key
names the incarnation, so a delayed answer to an earlier one is ignored. A watermark in the future is ignored too; otherwise a
hostile home could block the flow and make the library repeat its notices for ever.

The tester of the fix (a model) found two mistakes in its first version. The key *equal* to the watermark was `delivered`, although the probe
proves a key and not its content. And later keys got `key_out_of_order`, which tells a client that repeats a delivered message that it was never saved.
The library sends a message again under a higher key if `key_too_old` comes before its deadline; a released one reports it as `unknown`.

**Cost.** A relay of an earlier release defers the probe while its clock is untrusted, so a recovered account's new flows to it wait.
In an account that has ever been recovered, the first message of each flow, and the first after a flow was idle for a
delivery window, takes one more round trip. A message that was saved below the watermark is reported, not delivered.

**Tests.** `recovered_senders` in the simulator. The model has the new action `SubmitLowerKey`, and the seeded devices send a lower
key after a recovery; both catch the mutant `no-probe`. The outcome checker now also accepts `unknown` if an earlier incarnation
of the sender has saved a key of that flow that is at least as high and was appended.

The model first passed *with* the mutant. Its new home learned of the committed claim only at a tick, after which every lower key was
overdue, so no recovered sender ever transmitted. The claimant now reads the register without a tick.
