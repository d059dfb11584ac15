# O12: a link between releases leaves a device listed

**Found by** a reader of the project's records (a model). It is not fixed.

**Symptom.** A new device of 3adfe4f fails with `the approval is unreadable`, after the approver has listed it.

**Cause.** Since 1b487a5, an approval ends with the approver's repairs and message ids, which 3adfe4f rejects as trailing bytes. Both releases have the same link code and take the
first complete approval, so an approver can neither tell them apart nor send one that suits both.

| Not built | Why |
|---|---|
| Send those ids separately, or inside the keys | A device of 1b487a5 would ignore them, and could show an old message or miss one that is being repaired |
| Revoke a device that has published no prekeys in time | A device that has completed its link and lost its connection looks the same, and a revocation is permanent |

**Test.** `clients-link-to-old-release-leaves-device-listed` is expected to fail. Its control, with 1b487a5, passes.

Status: tried and not fixed
