import { getErrorCode, type Observations } from "./observations.js";
import { listDeliveryIntervals, listMoveIntervals } from "./progress.js";

function countValues(values: string[]): Record<string, number> {
  const counts: Record<string, number> = {};
  for (const value of values.sort()) counts[value] = (counts[value] ?? 0) + 1;
  return counts;
}

function getMaxDuration(intervals: { start: number; end: number }[]): number {
  return Math.round(intervals.reduce((maximum, { start, end }) => Math.max(maximum, end - start), 0));
}

/** Counts what a history exercised. The durations include outages. */
export function summarizeCoverage(observations: Observations) {
  const { records } = observations;
  const messages = [...observations.messages.values()];
  const moves = listMoveIntervals(observations);
  return {
    records: countValues(records.map((record) => (record.type === "fault" ? record.kind : record.type))),
    responses: countValues(
      records.filter((record) => record.type === "exchange").map((exchange) => getErrorCode(exchange) ?? "success"),
    ),
    savedCount: messages.filter(({ statuses }) => statuses.length > 0).length,
    events: countValues(messages.flatMap(({ events }) => events.map(({ kind }) => kind))),
    routeChangeCount: moves.length,
    maxRouteChangeMs: getMaxDuration(moves),
    maxDeliveryMs: getMaxDuration(listDeliveryIntervals(observations)),
  };
}
