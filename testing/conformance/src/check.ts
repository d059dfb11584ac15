/** Checks one history file, and exits with 1 if it violates a promise. */

import { open } from "node:fs/promises";
import { CHECKS } from "./checker/checks.js";
import { summarizeCoverage } from "./checker/coverage.js";
import { indexHistory } from "./checker/observations.js";
import type { HistoryRecord } from "./history.js";

const MAX_PRINTED_VIOLATIONS = 5;

const historyPath = process.argv[2];
if (!historyPath) throw new Error("usage: npm run check -- HISTORY_FILE");
const records: HistoryRecord[] = [];
for await (const line of (await open(historyPath)).readLines()) records.push(JSON.parse(line));

const observations = indexHistory(records);
console.log(JSON.stringify(summarizeCoverage(observations)));
for (const [name, check] of Object.entries(CHECKS)) {
  const violations = [...check(observations)];
  console.log(violations.length === 0 ? `ok   ${name}` : `FAIL ${name}: ${violations.length} violations`);
  for (const violation of violations.slice(0, MAX_PRINTED_VIOLATIONS)) console.log(`     ${violation}`);
  if (violations.length > 0) process.exitCode = 1;
}
