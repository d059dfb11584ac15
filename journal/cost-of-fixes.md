# What the fixes after 1b487a5 cost

`vireo-bench run testing/workloads/comparison/busy.toml`, with release builds in turn on an otherwise idle AMD EPYC virtual machine with 32 cores.
Every run carried 11,995 messages/s without a violation. Each pair of rows is one comparison.

| Commit | Messages for each CPU-second | Delivery p50, ms | Delivery p99, ms |
|---|---|---|---|
| 1b487a5 | 3,645; 4,260; 4,116 | 9.7; 8.3; 8.8 | 25.9; 19.9; 22.9 |
| a37591a | 3,542; 3,936; 3,537 | 9.3; 8.5; 9.5 | 27.1; 23.9; 39.8 |
| 1b487a5 | 3,530; 3,508; 4,134 | 10.4; 10.3; 8.7 | 40.7; 51.3; 21.7 |
| 016f423 | 3,437; 3,783; 3,611 | 10.9; 8.9; 9.2 | 45.3; 23.1; 29.1 |
| 1b487a5 | 4,141; 4,676; 4,434 | 8.5; 7.9; 8.1 | 18.9; 20.6; 20.0 |
| e3e4ec6 | 3,662; 3,836; 3,354 | 9.1; 8.8; 18.1 | 37.9; 24.5; 59.9 |

The newest build was 12%, 18% and 24% less efficient in its three pairs; the host stole 29% of the CPU time in the last run. The ranges of the earlier comparisons overlap.
No fix was measured by itself; one known cost is the signature check of every submit.
