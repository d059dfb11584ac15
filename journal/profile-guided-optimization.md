# Profile-guided optimization

Problem: the [profile of a busy relay](data-plane.md) is flat, so only a change of all code at once gains more than 3%. It counts only if `cargo build --release` gets it.

| Obstacle | Solution |
|---|---|
| `-C profile-use` needs an absolute path, because dependencies compile in their own directories. Stable Cargo has no flags for one profile | `build.rustc-wrapper` takes a relative path, and the script adds the flag at `opt-level=3` |
| A profile names functions by their symbols, which change with the version or the features of any dependency | The script replaces `-C metadata` with the package's name and compatible version. A profile from another directory, another set of features and an older commit matched 53 of the 107 functions of `vireo-link` |
| The name of a local function includes its codegen unit, and units are numbered by size | `codegen-units = 1` |
| The drivers kill their nodes, which then write no profile | `update-profile` starts each node through a script whose death sends it SIGTERM. Workloads with `[aging]` restart nodes, and so cannot be used |
| Code that the training omits, such as a restore, would be optimized for size | `--sparse` and `--pgso=false`. The speed of such code has not been measured |

`vireo-compare`, alternately on a quiet 32-core machine, at `e687445b`:

| | Messages/s | Messages per CPU-second |
|---|---|---|
| 16 units, no profile | 68,872, 69,573, 65,884 | 11,047, 11,332, 10,735 |
| One unit, with the profile | 69,670, 77,970, 72,783 | 11,583, 12,907, 12,032 |

So the two together gain 1 to 12% of the rate, and 5 to 14% for each CPU-second. One unit alone and fat LTO were not measured. The training includes `vireo-compare` itself, beside
a steady state with logins, groups, accounts with settings and three nodes. The gain on other traffic has not been measured.

The costs: a release build takes about 7 minutes instead of 3, the profile adds 1.4 MB to the repository with each update, and a build on Windows needs an option.
A changed function, or every function under another compiler version, is optimized as without a profile, and nothing reports that.

## Removed: the build crashed

The last commit with the wrapper and the profile is `c214065c`. In its release build, a relay with an erased disk died of SIGSEGV in four demos of four. The fault is a `movaps` to `0xa8(%rsp)`,
which is not aligned, in `DirectoryClient::execute_request`. That is safe code, so the likely cause is a miscompilation by Rust 1.95. A build of `334572ad` without the profile and with 16 code generation units
passed that step. CI runs only debug builds, and the benchmarks erased no disk, so neither showed it. Before another attempt, run the system tests on the release build.

**The cause is in LLVM, and can affect any optimized build.** The core file has `%rsp` at a multiple of 16, as the ABI requires. So the stack was intact, and the instruction's constant offset could never be aligned: no
undefined behaviour at run time, in our four `unsafe` blocks or in a dependency, can produce that. The symptom is that of [LLVM issue 208092](https://github.com/llvm/llvm-project/issues/208092), in which `MemCpyOpt` lowers a stack slot's
alignment below that of a copy into it. It was fixed after LLVM 22.1.2, which Rust 1.95 has, and no compiler option disables that step. The crashing binary was not kept, so the match rests on the symptom.

The wrong instruction shows in the disassembly, so `testing/check-stack-alignment` searches a binary for it. It sees only offsets from `%rsp`.
