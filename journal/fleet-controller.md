# The fleet's agent and controller

**Problem.** A relay serves from one process, and none has held over 20,000 connections. An operator with 15 million accounts needs about 72 three-node
relays on 24 machines: 216 configuration files, and a five-step manual procedure for each node that moves. Every step can cost a quorum if it is done twice, or
beside another.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| What moves when a machine is added | Nodes, by Raft membership. No route changes. | Accounts: about 30 ms of CPU each, and an entry in every relay's change feed. |
| The controller's memory | None. A round is `decide(plan, reports)`. | A log of moves in progress: it needs its own recovery, and a second controller would not share it. |
| How an address maps to a machine | The port is a function of the cell's index. | Allocated ports: the map would be state, and lost with a dead machine. A reinstalled machine now also gets its old addresses, which Raft treats as a replaced disk. |
| Who the agent is | Its own key, which `add-machine` pins. | One secret for all agents: simpler to copy, but one stolen machine could then pose as any other and be sent all keys. |
| Nodes and their agent | Nodes outlive it; a locked file as their standard input shows that they run. | Children that die with it: a package upgrade restarts all agents at once, and so would stop every cell. |
| The balancer | Each agent forwards its entry port to a local leader. | An external one over the leaders: its configuration would change with each election. |

Placement is one cost, compared in order: nodes on dead machines, on removed ones, pairs in one failure domain, load. The same function picks the machine that gains a node,
and the voter that leaves when there are four, so a move needs no record. An adopted relay is a voter on no machine, and so leaves like any other.

## Two controllers

The first design argued that two controllers are harmless, because both compute the same steps and each step is conditional. That is wrong for upgrades. If machine 0 gets
its new binary after machine 1, a controller with the older reports restarts machine 1 while the other restarts machine 0, and their common cells lose the quorum.

So each agent leases itself to one controller for 14 s, and executes only commands that carry the ticket of its last report, for 8 s. A restart is decided only from reports of
all three voters' machines, so a second controller cannot decide one until the first one's commands have expired everywhere. The price: a controller that restarts waits 14 s.

An old copy of the operator's files is a different mistake, and would undo a removal or create a cell again. The plan has a chain of digests, and an agent accepts only a plan that extends its own.

Leases alone let two partitioned controllers each take one side, declare the other dead, and store diverging plans, after which neither copy of the files was accepted. A controller now
acts only once most machines hold its lease and its revision. A revision that reached fewer has had no effect, so one that is no shorter replaces it. The price: with half of the machines lost,
the operator must remove them before anything is repaired.
`crates/fleet/core/tests/majority_model.rs` checks for two to three machines (and once for four) that the executed plans form one chain, and catches a mutant of each half of the rule. It does not cover
an operator who removes each side of a partition in the other side's copy of the files.

## Nodes that never catch up

A new node that crashed or lacked space kept its cell unstable, and so stopped repairs and upgrades. Counting crashes would miss a full disk, where the process runs and refuses each snapshot. The agent
instead reports a node whose files have reached no new largest size for `replacement_delay`. The first version applied that to every node. The simulation then showed a broken release spreading
to four machines instead of one, as its crashing voters were replaced. Only a node that has never joined counts. An agent that cannot write answers no report, which makes its machine a dead one.

## Simulation

`crates/fleet/core/tests/simulation` runs the production decisions, leases and last checks against modelled Raft groups: machines fail and are reinstalled, the operator adds, removes and upgrades,
commands are lost, delayed and repeated, and two controllers pause and crash. The modelled leader accepts any removal, unlike the real one. Each of three mutants of the agent's checks is caught.
It found two states in which the fleet never settled:

| Seed | State | Fix |
|---|---|---|
| 8 | A machine is reinstalled, and another voter restarts before the empty node exists. The restarted node waits for an answer from every voter, and the controller created nodes only for cells with a leader. | Nodes report the voters that they last knew. |
| 4,519 | Four voters, two of them on removed machines, one of those erased. The cost chose the healthy one, whose removal is never safe. | A leaving voter that is unhealthy goes first. |

A restart can still cost a quorum if another machine fails in the seconds after the report. No controller can prevent that; the check excludes it.

## Measurements

All on one 32-core machine that was shared with builds and other tests (load average 55 to 160, up to 17% of the time stolen), with debug builds at optimization level 1 and the data on tmpfs.
They show that the procedures work under load. They do not replace the estimates of CPU cost or of the time to copy a full store.

`testing/workloads/fleet.toml`, one run: 6 cells on 4 machines, 3 peers of ae6e30d, 12,000 accounts, 1,000 messages/s. No invariant was violated.

| Event | Until the controller had nothing left to do | Delivery delay |
|---|---|---|
| A fifth machine is added | 4.8 s | At most 1.35 s during these three. Each change of leader interrupted its cell for 0.5 to 0.8 s at the median. |
| 362 accounts hop | 2.9 s | |
| A machine is removed | 6.6 s | |
| A machine is killed | 14.7 s, of which 10 s are `replacement_delay` | p99 1.8 s in the following second |

A later run with a release build passed too: at most 0.37 s during the first three events, and 1.9 s after the loss.

12 cells on 4 machines, 13,000 accounts, 1,000 messages/s; one machine is killed and replaced, and one is added:

| Run | Cores that the relays got | Delay p50, p99 | Replacement, with the 10 s | Addition | Violations |
|---|---|---|---|---|---|
| ae6e30d's relays without a controller (`replication/cells.toml`, scaled down) | | The driver's proxy ran out of descriptors | | | |
| 1 | 4.2 | 3.1 s, 19 s | 15.6 s | 7.1 s | None |
| 2 | 3.6 | 3.6 s, 41 s | 15.7 s | 9.3 s | None |
| 3, four driver processes | 1.8 | 23 s, 74 s | 26 s | 29 s | None |

The delay was there from the first second, before any fault, while a commit inside a relay took 12 ms. The first guess was a starved driver, which run 3 was to test, but that run got half of the cores. The cause is therefore not
established; 37 relay processes on 2 to 4 cores is the likely one. Run 1 also had 12,500 TLS handshakes, a third of them abandoned, against 3,600 with six cells and half as many
connected devices: a device that gets a slow answer tries the other nodes, which adds load to a fleet that lacks CPU. Check that first on separate machines. An exchange cost 3.1 to 4.6 ms of CPU at about 2 commit groups each, against an estimate of 0.45 ms for a cell at 1,040 messages/s. At 77 messages/s a
cell batches nothing, so a fleet should not have more cells than its load needs. The default is 9.
