# A sender could keep its message the newest of a conversation

**Found by** the tester of guards (a model), by reading.

**Cause.** A resend is listed under the original's key, from its header or from an offer. No relay checks that key, so it could lie any time ahead.

**Fix.** A key more than 15 minutes after the envelope that names it is replaced by that envelope's key.

**Remains.** A sender can claim an earlier key. A message that a recovery has lost really has one, and the recipient has nothing to check it against.

**Test.** `hostile_notices::resend_cannot_claim_a_future_key_in_its_header_or_in_an_offer`.
