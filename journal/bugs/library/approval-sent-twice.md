# One approval could produce two `device_linked` entries

**Found by** the clients tester (a model), who once saw three entries after two approvals.

**Cause.** Account maintenance finishes each pending approval whose device is listed. If it ran just after the listing, the approving call then sealed its own copy too.

**Fix.** Both seal the stored approval and remove it in one transaction. The call that finds none waits for the rows of the other.

**Cost.** None.

**Test.** `client::approvals::approval_that_another_process_finishes_is_sent_once`. That one can miss the moment after the listing;
`repeated_approval_that_another_process_finishes_is_sent_once` cannot, and fails if the call seals its own copy.
