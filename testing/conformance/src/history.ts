/** The history file: JSON Lines that the recorder writes and the checker reads. */

import type { Exchange } from "./client/transport.js";

export type FaultKind = "kill" | "pause" | "erase" | "rollback";

export type HistoryRecord =
  | { type: "start"; deliveryWindowMs: number }
  | ({ type: "exchange" } & Exchange)
  /** `end` is the time at which every node was ready again. */
  | { type: "fault"; kind: FaultKind; nodes: string[]; start: number; end: number }
  /** From `time` on, `relay` has completed a drain or has only an old copy of its data. */
  | { type: "drained" | "rolled_back"; relay: string; time: number }
  /** The load has stopped and no message is pending. Every timeline is read once more after `time`. */
  | { type: "settled"; time: number }
  /** An undocumented refusal, a timeout, or a node that exited by itself. */
  | { type: "failure"; detail: string };

export type AppendRecord = (record: HistoryRecord) => void;
