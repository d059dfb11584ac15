# What the fixes after 1b487a5 cost

`vireo-bench run testing/workloads/comparison/busy.toml`, with release builds in turn on an otherwise idle AMD EPYC virtual machine with 32 cores.
Every run carried 11,995 messages/s without a violation.

| Commit | Messages for each CPU-second | Delivery p50, ms | Delivery p99, ms |
|---|---|---|---|
| 1b487a5 | 3,645; 4,260; 4,116 | 9.7; 8.3; 8.8 | 25.9; 19.9; 22.9 |
| a37591a | 3,542; 3,936; 3,537 | 9.3; 8.5; 9.5 | 27.1; 23.9; 39.8 |

The fixed build was 3%, 8% and 14% less efficient in the three pairs. The ranges overlap, so the size is uncertain. No fix was measured by itself;
one known cost is the signature check of every submit.
