/** Process and disk faults. */

import { setTimeout as sleep } from "node:timers/promises";
import { getTime } from "../client/transport.js";
import type { AppendRecord, FaultKind } from "../history.js";
import type { Federation, NodeProcess } from "./federation.js";
import type { Random } from "./random.js";

/** Longer than the recorder's delivery window, so that messages expire. */
const LONG_OUTAGE_MS = 4000;
const MAX_SHORT_OUTAGE_MS = 1500;
const MAX_FAULT_INTERVAL_MS = 2000;
/** How long a node serves between its backup and the rollback to it. */
const BACKUP_AGE_MS = 500;

async function injectFault(kind: FaultKind, node: NodeProcess, durationMs: number): Promise<void> {
  if (kind === "pause") {
    node.sendSignal("SIGSTOP");
    await sleep(durationMs);
    node.sendSignal("SIGCONT");
    return;
  }
  await node.killProcess();
  if (kind === "erase") await node.eraseData();
  if (kind === "rollback") {
    await node.createBackup();
    node.startProcess();
    await node.waitUntilReady();
    await sleep(BACKUP_AGE_MS);
    await node.killProcess();
    await node.restoreBackup();
  }
  await sleep(durationMs);
  node.startProcess();
}

/**
 * Cycles through every combination of kind and scope. A disk fault affects one node of each replicated group, or
 * one single-node relay, because those hold each other's mirrors.
 */
function* generateFaults(federation: Federation, random: Random): Generator<[FaultKind, NodeProcess[]]> {
  const chooseGroup = () => random.chooseItem(federation.relays).nodes;
  const chooseReplicas = () => federation.relays.map((relay) => random.chooseItem(relay.nodes));
  const chooseDirectoryNode = () => [random.chooseItem(federation.directory)];
  const chooseDisks = chooseGroup().length > 1 ? chooseReplicas : chooseGroup;
  for (;;) {
    for (const chooseNodes of [chooseGroup, chooseReplicas, chooseDirectoryNode, () => federation.directory]) {
      yield ["kill", chooseNodes()];
      yield ["pause", chooseNodes()];
      yield ["erase", chooseDisks()];
      yield ["rollback", chooseDisks()];
    }
    yield ["erase", chooseDirectoryNode()];
    yield ["rollback", chooseDirectoryNode()];
    yield ["kill", federation.nodes];
  }
}

/** Injects one fault at a time until `signal` is aborted. */
export async function injectFaults(
  federation: Federation,
  random: Random,
  appendRecord: AppendRecord,
  signal: AbortSignal,
): Promise<void> {
  let faultCount = 0;
  for (const [kind, nodes] of generateFaults(federation, random)) {
    await sleep(random.drawFraction() * MAX_FAULT_INTERVAL_MS);
    await federation.waitUntilReady();
    // The fault model allows one lost disk at a time, so the copies on the previous one must have been replaced.
    if (kind === "erase" || kind === "rollback") await federation.waitUntilMirrored();
    if (signal.aborted) return;
    const start = getTime();
    const isLong = faultCount++ === 0 || random.drawFraction() < 0.25;
    const durationMs = isLong ? LONG_OUTAGE_MS : random.drawFraction() * MAX_SHORT_OUTAGE_MS;
    try {
      await Promise.all(nodes.map((node) => injectFault(kind, node, durationMs)));
      await federation.waitUntilReady();
    } finally {
      appendRecord({ type: "fault", kind, nodes: nodes.map((node) => node.name), start, end: getTime() });
    }
  }
}
