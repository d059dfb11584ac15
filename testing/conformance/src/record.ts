/**
 * Records a history in OUTPUT/history.jsonl, and the nodes' final state in OUTPUT/nodes.txt.
 * Their data and logs are in OUTPUT/federation.
 */

import { mkdirSync, openSync, writeFileSync } from "node:fs";
import { resolve } from "node:path";
import { inspect, parseArgs } from "node:util";
import type { AppendRecord } from "./history.js";
import { startFederation } from "./recorder/federation.js";
import { Random } from "./recorder/random.js";
import { runScenario } from "./recorder/scenario.js";

const DELIVERY_WINDOW_MS = 3000;

function parseCount(option: string, text: string): number {
  if (!/^[1-9]\d*$/.test(text)) throw new Error(`--${option} must be a positive integer, got ${text}`);
  return Number(text);
}

const { values } = parseArgs({
  options: {
    output: { type: "string" },
    seconds: { type: "string", default: "20" },
    replicas: { type: "string", default: "1" },
    seed: { type: "string", default: "1" },
  },
});
if (!values.output) throw new Error("--output DIRECTORY is required");
const faultDurationMs = 1000 * parseCount("seconds", values.seconds);
const replicaCount = parseCount("replicas", values.replicas);

mkdirSync(values.output, { recursive: true });
const historyFile = openSync(resolve(values.output, "history.jsonl"), "wx");
const appendRecord: AppendRecord = (record) => writeFileSync(historyFile, `${JSON.stringify(record)}\n`);
for (const signal of ["SIGINT", "SIGTERM"]) process.once(signal, () => process.exit(1));

const federation = await startFederation(resolve(values.output, "federation"), replicaCount, DELIVERY_WINDOW_MS);
appendRecord({ type: "start", deliveryWindowMs: DELIVERY_WINDOW_MS });
try {
  await runScenario(federation, faultDurationMs, new Random(values.seed), appendRecord);
} catch (error) {
  appendRecord({ type: "failure", detail: inspect(error, { depth: 4 }) });
}
writeFileSync(resolve(values.output, "nodes.txt"), federation.describeNodes());
await federation.stopProcesses();
// After a failure, other tasks are still retrying.
process.exit(0);
