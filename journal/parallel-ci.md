# CI as a graph of steps

**Problem.** A run took 35 minutes on 32 cores. Its phases ran in turn, it built the wheel twice, and the first failure ended it.

| Decision | Alternative | Reason |
|---|---|---|
| Steps declare dependencies in `.ci/run`, and 80 lines of shell start them | `make -k -j` | The commands stay in one readable list, and the report has each step's time, CPU time and log. |
| nextest runs all Rust tests in one pool | `cargo test`, which runs 51 binaries in turn | Only one binary used all cores. |
| Three phases: compilation, the Rust tests, and the tests that mostly wait | Every step as early as its inputs allow, with compilation at `nice 19` | See below. |
| Lints, old releases and `cargo-deny` each have a target directory | One directory | Cargo locks it. |
| Three old releases start from a copy of the first one's target directory | Four independent builds | They share 514 of their 560 dependencies: 66 CPU-minutes instead of about 124. |
| The four scripts that need idle cores run at a higher priority, in the middle of the last phase | A phase of their own | That took 166 s, and the last phase uses only a quarter of the cores. |
| As many scripts at once as there are cores, and two workloads | 24 and one | The scripts take 11,850 s in all, with 2,100 s of CPU. The workloads in turn were the last phase's longest step. |
| The scripts that start old releases are a separate step | One pool | The others need not wait for those builds. |

Bash starts a background job with SIGINT ignored, which its children inherit. The steps therefore run under `env --default-signal`.
The wheel takes 22 CPU-minutes, because maturin builds the binding generator with another profile.

**A wrong guess: longest first, without weights.** The longest tests are also the widest: each crash-point test runs 8 federations, and each move-crash test 2. Starting
all of them together, on a machine that other work had already loaded to 150, raised the load to 700, and 12 of the first 15 timed out. They now count as 8 and 2 threads, in a group of
at most 16.

**A second wrong guess: overlap everything.** With all steps at once, a run took 13 to 18 minutes at a load of 150, and seven runs in a row failed, each in another test. In one,
the host withheld 54% of the virtual machine's CPU time, which no `nice` value affects, and `small/faults.toml` could not save three messages within its 15 s window.
The tests need only 7,500 CPU-seconds, which is 4 minutes of 32 cores, so the overlap gained little.

The model checks run at `nice 19`, because they start beside the last tests with real processes. A simulator campaign at equal priority once kept a directory without a leader for its whole 3 minutes.
