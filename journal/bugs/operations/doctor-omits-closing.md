# `doctor` passed a relay that admits no account

**Found by** the operator tester (a model).

**Symptom.** After `admin drain --cancel`, each registration got `not_admitted`, and `doctor` printed `the relay is admitted`.
For a decommissioned relay it advised `directory admit`, which the directory refuses.

**Cause.** The check ignored `is_closing`, and took `Decommissioned` for `Revoked`.

**Fix.** A closing relay is a warning, and a decommissioned one an error that names `relay reset`. `invite create` is unchanged, because its code works once the relay is reopened.

**Cost.** None.

**Test.** `relay_setup::doctor_reports_a_closing_and_a_decommissioned_relay`.
