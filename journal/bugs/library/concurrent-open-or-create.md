# A20: concurrent `open_or_create` calls failed

**Found by.** The library tester (a model).

**Symptom.** In about a quarter of the rounds, one of six processes got `account_exists`.

**Cause.** Another process could finish between the attempt to open and the attempt to create.

**Fix.** The call opens the profile after `AccountExists`.

**Cost.** None.

**Test.** The script `library-concurrent-open-or-create-fails`.
