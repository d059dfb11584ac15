# A relay under an older directory reported only a decoding error

**Found by** a tester (a model), as a lead.

**Symptom.** A relay that was upgraded before a directory of 1b487a5 did not start, and repeated `DepositKeys` with "Serde Deserialization Error" as its only reason.

**Cause.** That directory cannot decode requests that were added later, and the client passed its refusal on.

**Fix.** The client reports any such refusal as a directory of an earlier release that must be upgraded. The retries stay, two a second: the relay then starts by itself after that upgrade.

**Cost.** None.

**Test.** `relay_names_the_upgrade_if_the_directory_cannot_decode_its_request`.
