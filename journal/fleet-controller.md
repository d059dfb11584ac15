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

## Simulation

`crates/fleet/core/tests/simulation` runs the production decisions, leases and last checks against modelled Raft groups: machines fail and are reinstalled, the operator adds, removes and upgrades,
commands are lost, delayed and repeated, and two controllers pause and crash. The modelled leader accepts any removal, unlike the real one. Each of three mutants of the agent's checks is caught.
It found two states in which the fleet never settled:

| Seed | State | Fix |
|---|---|---|
| 8 | A machine is reinstalled, and another voter restarts before the empty node exists. The restarted node waits for an answer from every voter, and the controller created nodes only for cells with a leader. | Nodes report the voters that they last knew. |
| 4,519 | Four voters, two of them on removed machines, one of those erased. The cost chose the healthy one, whose removal is never safe. | A leaving voter that is unhealthy goes first. |

A restart can still cost a quorum if another machine fails in the seconds after the report. No controller can prevent that; the check excludes it.
