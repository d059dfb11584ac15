/** P3 (order, and stable positions without gaps). */

import { isDeepStrictEqual } from "node:util";
import { type Check, describeExchange, getEventContent } from "./observations.js";
import { RunningMaximum } from "./running-maximum.js";

export const TIMELINE_CHECKS = {
  *"P3 send order"({ accounts }) {
    for (const { id, entries } of accounts.values()) {
      const lastKeys = new Map<string, string>();
      for (const entry of [...entries.values()].sort(
        (left, right) => left.incarnation - right.incarnation || left.position - right.position,
      )) {
        const message = getEventContent(entry).message?.message;
        if (!message) continue;
        const lastKey = lastKeys.get(message.flow.device) ?? "";
        if (message.key < lastKey) yield `${message.key} follows ${lastKey} in the timeline of ${id}`;
        lastKeys.set(message.flow.device, message.key);
      }
    }
  },

  *"P3 pipelined submits keep their order"({ messages }) {
    for (const { key, submits } of messages.values()) {
      const saved = submits.find(({ status }) => status === 200);
      const previous = messages.get(saved?.body.after ?? "");
      if (!saved || !previous || saved.end >= previous.deadline) continue;
      if (!previous.submits.some(({ start, status }) => start < saved.end && status !== 409))
        yield `${key} was saved before ${previous.key}`;
    }
  },

  *"P3 no gaps"({ accounts }) {
    for (const read of [...accounts.values()].flatMap((account) => account.reads)) {
      const { entries, last_position } = read.page;
      const hasGap =
        entries.length === 0
          ? read.after < last_position
          : entries.some(({ position }, index) => position !== read.after + index + 1 || position > last_position);
      if (hasGap)
        yield `${describeExchange(read)} returned the positions [${entries.map(({ position }) => position)}] of ${last_position}`;
    }
  },

  *"P3 entries never change"({ accounts }) {
    for (const { id, reads, entries } of accounts.values()) {
      for (const entry of reads.flatMap(({ page }) => page.entries)) {
        const entryId = `${entry.incarnation}:${entry.position}`;
        if (!isDeepStrictEqual(entry, entries.get(entryId))) yield `entry ${entryId} of ${id} differs between reads`;
      }
    }
  },

  *"P3 a timeline never shrinks"({ accounts }) {
    for (const { reads } of accounts.values()) {
      const lengths = new Map<number, RunningMaximum>();
      for (const read of reads) {
        const length = lengths.get(read.page.incarnation) ?? new RunningMaximum();
        lengths.set(read.page.incarnation, length);
        const expected = length.getValueBefore(read.start);
        if (read.page.last_position < expected)
          yield `${describeExchange(read)} has last_position ${read.page.last_position}, below ${expected}`;
        length.addValue(read.end, read.page.last_position);
      }
    }
  },

  *"P3 a reset starts each later incarnation"({ accounts }) {
    for (const { id, entries } of accounts.values()) {
      for (const [entryId, { incarnation, position, event }] of entries) {
        if ((event === "reset") !== (incarnation > 1 && position === 1))
          yield `entry ${entryId} of ${id} is ${JSON.stringify(event)}`;
      }
    }
  },
} satisfies Record<string, Check>;
