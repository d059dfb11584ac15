# H6: a node crashed or stopped because of its log

**Found by.** The tester of public bug reports (a model); SIGHUP was found by reading.

**Symptom.** A full log volume or a closed pipe ended the node, a pipe that nobody read stopped it, and SIGHUP killed it without a log line.

**Cause.** The subscriber reported a failed write with `eprintln!`, which panics. Writes blocked. SIGHUP had its default action.

**Fix.** Internal errors are off, and a line is dropped unless `poll` says that stderr is writable. A queue with its own thread was
rejected, because a kill or an abort would lose the last lines. Nodes log SIGHUP and continue; a graceful stop would have broken `nohup`. A
log file on a hung disk still blocks, because `poll` always accepts a file.

**Cost.** One system call for each line. Lines are lost while the reader is a full pipe buffer behind.

**Test.** `write_to_a_full_pipe_fails_instead_of_blocking`, and the scripts `storage-log-write-panic` and `relay-hangup-kills-node`.
