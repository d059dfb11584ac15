/** P5 (bounded delay), and the completeness of the run. */

import { listRoutes } from "./homes.js";
import { type Check, getSettledTime, type Observations } from "./observations.js";

const MAX_DELAY_MS = 60_000;

/** Whether the interval from `start` to `end` has more than `MAX_DELAY_MS` in which every node was up. */
function exceedsMaxDelay({ records }: Observations, start: number, end: number): boolean {
  if (end - start <= MAX_DELAY_MS) return false;
  const downtime = records
    .filter((record) => record.type === "fault")
    .reduce((sum, fault) => sum + Math.max(0, Math.min(end, fault.end) - Math.max(start, fault.start)), 0);
  return end - start - downtime > MAX_DELAY_MS;
}

interface Interval {
  subject: string;
  start: number;
  end: number;
}

/** Returns, for each saved message, the time from the submit's response to the first read of its outcome. */
export function listDeliveryIntervals({ messages }: Observations): Interval[] {
  return [...messages.values()].flatMap(({ key, statuses: [saved], events: [event] }) =>
    saved && event ? [{ subject: key, start: saved.end, end: event.time }] : [],
  );
}

/** Returns, for each route version after the first, the time from its first proposal to its first report. */
export function listMoveIntervals({ accounts }: Observations): Interval[] {
  return [...accounts.values()].flatMap((account) =>
    listRoutes(account)
      .slice(1)
      .filter(({ hop }) => !hop)
      .flatMap(({ version }) => {
        const [proposed, committed] = [account.proposedRoutes, account.committedRoutes].map((routes) =>
          routes.find(({ route }) => route.version === version),
        );
        return proposed && committed
          ? [{ subject: `version ${version} of ${account.id}`, start: proposed.time, end: committed.time }]
          : [];
      }),
  );
}

export const PROGRESS_CHECKS = {
  *"P5 moves and deliveries take at most 60 s"(observations) {
    for (const { subject, start, end } of [
      ...listDeliveryIntervals(observations),
      ...listMoveIntervals(observations),
    ]) {
      if (exceedsMaxDelay(observations, start, end)) yield `${subject} took ${end - start} ms from ${start}`;
    }
  },

  *"the run is complete"(observations) {
    const { records, accounts } = observations;
    for (const record of records) if (record.type === "failure") yield record.detail;
    const settledAt = getSettledTime(observations);
    if (accounts.size === 0) yield "the history has no account";
    for (const { id, reads, entries } of accounts.values()) {
      const page = reads.findLast(({ start }) => start > settledAt)?.page;
      const readCount = [...entries.values()].filter(({ incarnation }) => incarnation === page?.incarnation).length;
      if (readCount !== page?.last_position) yield `the timeline of ${id} was not read completely after the load`;
    }
  },
} satisfies Record<string, Check>;
