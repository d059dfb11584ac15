/** P1 (exactly once or expired) and P2 (idempotent retries). */

import { isDeepStrictEqual } from "node:util";
import type { MessageStatus } from "../client/types.js";
import {
  type Check,
  describeExchange,
  getErrorCode,
  getEventContent,
  getRecoveryTime,
  getSettledTime,
  type MessageHistory,
  type Observations,
} from "./observations.js";

/** After these, a request may or may not have had an effect. */
const INDETERMINATE_CODES = ["no_response", "unavailable"];
/** These say nothing about a message key. */
const ROUTING_CODES = [...INDETERMINATE_CODES, "moved", "moving", "unauthorized", "overloaded", "rate_limited"];

function isSenderRecovered(observations: Observations, message: MessageHistory): boolean {
  return getRecoveryTime(observations, message.flow.sender, message.incarnation) !== undefined;
}

/** Returns the timeline event that a final status implies. */
function getImpliedEvent(status: MessageStatus): string | undefined {
  if (typeof status === "object") return "expired";
  return { delivered: "message", unknown: "unknown", pending: undefined, overdue: undefined }[status];
}

export const MESSAGE_CHECKS = {
  *"P1 no loss"(observations) {
    const messages = [...observations.messages.values()];
    const settledAt = getSettledTime(observations);
    for (const message of messages) {
      const { key, flow, incarnation, events, statuses } = message;
      if (events.length > 0 || !statuses.some(({ start }) => start < settledAt)) continue;
      // A recovery loses the sender's outbox, which is a suffix of each flow.
      const isInLostOutbox =
        isSenderRecovered(observations, message) &&
        !messages.some(
          (later) =>
            later.key > key &&
            later.incarnation === incarnation &&
            isDeepStrictEqual(later.flow, flow) &&
            later.events.some(({ kind }) => kind === "message"),
        );
      if (!isInLostOutbox) yield `${key} was saved but is in no timeline`;
    }
  },

  *"P1 one outcome"({ messages }) {
    for (const { key, events } of messages.values()) {
      const kinds = events
        .map((event) => event.kind)
        .sort()
        .join();
      if (events.length > 1 && kinds !== "message,unknown") yield `${key} has the events ${kinds}`;
    }
  },

  *"P1 only saved content"({ accounts, messages }) {
    for (const account of accounts.values()) {
      for (const [entryId, entry] of account.entries) {
        const { message: envelope, expired, unknown } = getEventContent(entry);
        const subject = envelope?.message ?? expired ?? unknown;
        if (!subject) continue;
        const submits = messages.get(subject.key)?.submits ?? [];
        const saved = submits.filter((submit) => submit.status === 200);
        const candidates =
          saved.length > 0
            ? saved
            : submits.filter((submit) => INDETERMINATE_CODES.includes(getErrorCode(submit) ?? ""));
        if (
          !candidates.some(({ body }) =>
            envelope
              ? isDeepStrictEqual(body.envelope, envelope)
              : isDeepStrictEqual(body.envelope.message.flow, subject.flow),
          )
        ) {
          yield `entry ${entryId} of ${account.id} matches no submit of ${subject.key} that can have succeeded`;
        }
        if (account.id !== (envelope ? subject.flow.recipient : subject.flow.sender))
          yield `${subject.key} is in the wrong timeline, that of ${account.id}`;
      }
    }
  },

  *"P1 status matches timelines"({ messages }) {
    for (const { key, statuses, events } of messages.values()) {
      for (const expected of new Set(statuses.map(({ status }) => getImpliedEvent(status)))) {
        if (expected && !events.some(({ kind }) => kind === expected))
          yield `the status of ${key} implies a missing ${expected} event`;
      }
    }
  },

  *"P1 expiry only at the deadline"({ messages }) {
    for (const { key, events, deadline } of messages.values()) {
      for (const { entry, time } of events) {
        const reason = getEventContent(entry).expired?.reason;
        if (reason && (reason !== "deadline" || time < deadline))
          yield `${key} expired with ${reason} by ${time}; its deadline is ${deadline}`;
      }
    }
  },

  *"P1 unknown only across a recovery"(observations) {
    for (const { key, flow, events, submits } of observations.messages.values()) {
      if (!events.some(({ kind }) => kind === "unknown")) continue;
      if (getRecoveryTime(observations, flow.recipient, 1) === undefined) {
        yield `${key}, submitted at ${submits[0]?.start}, is unknown although its recipient was never recovered`;
      }
    }
  },

  *"P2 one content for a key"({ messages }) {
    for (const { key, submits } of messages.values()) {
      const contents = new Set(
        submits.filter(({ status }) => status === 200).map(({ body }) => JSON.stringify(body.envelope.message)),
      );
      if (contents.size > 1) yield `${key} was accepted with ${contents.size} different contents`;
    }
  },

  *"P2 retries get the original result"(observations) {
    for (const message of observations.messages.values()) {
      const saved = message.submits.find(({ status }) => status === 200);
      if (!saved) continue;
      for (const retry of [...message.submits, ...message.exchanges.filter(({ method }) => method === "GET")]) {
        const code = getErrorCode(retry);
        if (!code || ROUTING_CODES.includes(code)) continue;
        const isAllowed =
          code === "key_conflict"
            ? retry.method === "POST" && !isDeepStrictEqual(retry.body, saved.body)
            : retry.start < saved.end ||
              (code === "key_too_old" && retry.end >= message.deadline) ||
              (code === "stale_incarnation" && isSenderRecovered(observations, message));
        if (!isAllowed) yield `${message.key} was saved at ${saved.end}, yet ${describeExchange(retry)}`;
      }
    }
  },

  *"P2 a final status never changes"({ messages }) {
    for (const { key, statuses } of messages.values()) {
      const final = statuses.find(({ status }) => getImpliedEvent(status));
      const changed =
        final && statuses.find(({ status, start }) => start > final.end && !isDeepStrictEqual(status, final.status));
      if (changed) yield `${key} changed from ${JSON.stringify(final)} to ${JSON.stringify(changed)}`;
    }
  },
} satisfies Record<string, Check>;
