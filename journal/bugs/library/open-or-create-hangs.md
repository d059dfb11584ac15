# A16: `open_or_create` never returned without the directory

**Found by.** The library tester (a model).

**Symptom.** With the relay up and the directory down, the call had no result after 75 s.

**Cause.** The deadline was checked only when an error was retried, and the relay answered with a waiting status.

**Fix.** The deadline bounds the whole call. After 30 s it returns the last error or waiting status. A registration that has had neither
gets 30 s more, as in the command line, because 20 round trips of 2 s must still fit.

**Cost.** A registration that needs over 60 s must be repeated.

**Test.** The script `library-open-or-create-hangs-without-directory`.
