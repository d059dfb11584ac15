# `send --lines` printed a refusal after later results

**Found by.** The clients tester (a model).

**Symptom.** A script that matched results to lines by their order took an unsent line as delivered.

**Cause.** The command held the last refusal, to return it as its own error.

**Fix.** Each refusal is printed at once, and the command then fails without further output.

**Cost.** A failed command's last line need not be an error.

**Test.** The script `library-lines-prints-refusal-out-of-order`.
