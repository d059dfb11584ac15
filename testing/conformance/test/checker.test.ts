/** Every check accepts a correct history and rejects an altered copy of it. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { CHECKS } from "../src/checker/checks.js";
import { indexHistory } from "../src/checker/observations.js";
import type { Exchange } from "../src/client/transport.js";
import type { MessageStatus, TimelineEvent } from "../src/client/types.js";
import type { HistoryRecord } from "../src/history.js";

type ExchangeRecord = Extract<HistoryRecord, { type: "exchange" }>;

const flow = { sender: "alice", device: "phone", recipient: "bob" };
/** Every key has the timestamp 0, and so the deadline 100. */
const createKey = (index: number) => `00000000-0000-7000-8000-00000000000${index}`;
const createMessage = (index: number, ciphertext = "original") => ({
  message: { message: { flow, key: createKey(index), ciphertext }, proof: [], signature: "" },
});
const createExpiry = (index: number, reason = "deadline") => ({ expired: { flow, key: createKey(index), reason } });
const createRoute = (account: string, version: number, home: string, incarnation = 1) => ({
  account,
  version,
  incarnation,
  home,
  standby: false,
});

function createExchange(start: number, fields: Partial<Exchange>): ExchangeRecord {
  return {
    type: "exchange",
    method: "GET",
    path: "/v1/account",
    account: "alice",
    relay: "A",
    url: "https://relay.invalid",
    start,
    end: start + 1,
    status: 200,
    response: null,
    ...fields,
  };
}

function createPlacement(start: number, ...routeFields: Parameters<typeof createRoute>) {
  const route = createRoute(...routeFields);
  return createExchange(start, {
    method: "POST",
    path: "/v1/placements",
    account: route.account,
    relay: route.home,
    body: { placement: { route: { record: route } } },
    response: { complete: { route } },
  });
}

function createSubmit(start: number, index: number, status: MessageStatus = "pending", ciphertext = "original") {
  const body = {
    envelope: createMessage(index, ciphertext).message,
    after: index === 2 ? createKey(1) : null,
    incarnation: 1,
  };
  return createExchange(start, { method: "POST", path: "/v1/messages", body, response: { status } });
}

function createRead(start: number, account: string, relay: string, events: TimelineEvent[], firstPosition = 1) {
  const entries = events.map((event, index) => ({ incarnation: 1, position: firstPosition + index, event }));
  return createExchange(start, {
    account,
    relay,
    path: "/v1/timeline?after=0&incarnation=1",
    response: { incarnation: 1, last_position: entries.at(-1)?.position ?? 0, entries },
  });
}

function refuseExchange(exchange: ExchangeRecord, code: string, route?: unknown) {
  return { ...exchange, status: 409, response: { code, route: { route } } };
}

const createBobRead = (...events: TimelineEvent[]) => createRead(210, "bob", "B", events);
const createAliceRead = (...events: TimelineEvent[]) => createRead(210, "alice", "A", events);
const formerHomeRead = createExchange(50, { account: "bob" });

/** Alice sends three messages, of which the last expires, while Bob moves from relay A to relay B. */
const CORRECT_HISTORY: Record<string, HistoryRecord> = {
  start: { type: "start", deliveryWindowMs: 100 },
  registerAlice: createPlacement(1, "alice", 1, "A"),
  registerBob: createPlacement(1, "bob", 1, "A"),
  submitFirst: createSubmit(10, 1),
  submitSecond: createSubmit(20, 2),
  submitThird: createSubmit(25, 3),
  earlyRead: createRead(30, "bob", "A", [createMessage(1)]),
  move: createPlacement(40, "bob", 2, "B"),
  redirect: refuseExchange(formerHomeRead, "moved", createRoute("bob", 2, "B")),
  retry: createSubmit(60, 1, "delivered"),
  conflict: refuseExchange(createSubmit(70, 1, "pending", "altered"), "key_conflict"),
  lateRetry: refuseExchange(createSubmit(150, 1), "key_too_old"),
  settled: { type: "settled", time: 200 },
  bobRead: createBobRead(createMessage(1), createMessage(2)),
  aliceRead: createAliceRead(createExpiry(3)),
};

/** For each check, records that replace or extend those of `CORRECT_HISTORY`. */
const VIOLATIONS: Record<keyof typeof CHECKS, Record<string, typeof CORRECT_HISTORY>> = {
  "P1 no loss": {
    "a lost message": { bobRead: createBobRead(createMessage(1)) },
    "an unreported expiry": { aliceRead: createAliceRead() },
    "a loss that the sender's recovery does not explain": {
      recovery: createPlacement(180, "alice", 2, "B", 2),
      earlyRead: createBobRead(),
      bobRead: createBobRead(createMessage(2)),
    },
  },
  "P1 one outcome": {
    "a duplicate": { bobRead: createBobRead(createMessage(1), createMessage(2), createMessage(2)) },
    "delivery and expiry": { aliceRead: createAliceRead(createExpiry(2), createExpiry(3)) },
  },
  "P1 only saved content": {
    "altered content": { bobRead: createBobRead(createMessage(1), createMessage(2, "altered")) },
    "a refused message": { submitSecond: refuseExchange(createSubmit(20, 2), "moving") },
    "the wrong recipient": { aliceRead: createAliceRead(createMessage(3)) },
  },
  "P1 status matches timelines": { "a false delivery status": { extra: createSubmit(80, 3, "delivered") } },
  "P1 expiry only at the deadline": {
    "an early expiry": { extra: createRead(90, "alice", "A", [createExpiry(3)]) },
    "a false reason": { aliceRead: createAliceRead(createExpiry(3, "account_not_found")) },
  },
  "P1 unknown only across a recovery": {
    "an unexplained unknown": { aliceRead: createAliceRead({ unknown: { flow, key: createKey(3) } }) },
  },
  "P2 one content for a key": { "an accepted conflict": { conflict: createSubmit(70, 1, "delivered", "altered") } },
  "P2 retries get the original result": {
    "a key dropped within the window": { retry: refuseExchange(createSubmit(60, 1), "key_too_old") },
    "a conflict with identical content": { retry: refuseExchange(createSubmit(60, 1), "key_conflict") },
    "a lost key record": { retry: refuseExchange(createSubmit(60, 1), "key_out_of_order") },
  },
  "P2 a final status never changes": { "a late retry that is saved again": { lateRetry: createSubmit(150, 1) } },
  "P3 send order": {
    "swapped messages": { earlyRead: createBobRead(), bobRead: createBobRead(createMessage(2), createMessage(1)) },
  },
  "P3 pipelined submits keep their order": { "an ignored after": { submitSecond: createSubmit(5, 2) } },
  "P3 no gaps": { "a skipped position": { extra: createRead(80, "bob", "B", [createMessage(2)], 2) } },
  "P3 entries never change": { "a reused position": { earlyRead: createRead(30, "bob", "A", [createMessage(2)]) } },
  "P3 a timeline never shrinks": { "a stale read": { extra: createRead(80, "bob", "B", []) } },
  "P3 a reset starts each later incarnation": { "a reset without a recovery": { aliceRead: createAliceRead("reset") } },
  "P4 one route for a version": { "two successful concurrent moves": { extra: createPlacement(40, "bob", 2, "C") } },
  "P4 only the newest home serves": {
    "a hop without a policy": {
      extra: createExchange(300, {
        account: "bob",
        relay: "C",
        response: {
          route: { route: { ...createRoute("bob", 2, "C"), standby: true, hop: { count: 1, any_relay: true } } },
        },
      }),
    },
    "a former home that serves": { redirect: formerHomeRead },
    "a future home that serves": { extra: createExchange(35, { account: "bob", relay: "B" }) },
    "two homes during a move": {
      move: { ...createPlacement(40, "bob", 2, "B"), end: 90 },
      extra: createExchange(45, { account: "bob", relay: "B" }),
      redirect: formerHomeRead,
    },
  },
  "P4 a former home points to a newer route": {
    "an old route": { redirect: refuseExchange(formerHomeRead, "moved", createRoute("bob", 1, "A")) },
    "no route": { redirect: refuseExchange(formerHomeRead, "account_not_found") },
  },
  "P4 a drained or rolled-back relay serves nothing": {
    "an incomplete drain": { extra: { type: "drained", relay: "A", time: 190 } },
    "an undetected rollback": { extra: { type: "rolled_back", relay: "B", time: 190 } },
  },
  "P5 moves and deliveries take at most 60 s": {
    "a slow move": { extra: { ...createPlacement(300, "bob", 3, "A"), end: 61_000 } },
    "a slow delivery": { bobRead: { ...createBobRead(createMessage(1), createMessage(2)), end: 61_000 } },
  },
  "the run is complete": {
    "a recorded failure": { extra: { type: "failure", detail: "timeout" } },
    "no final read": { settled: { type: "settled", time: 300 } },
  },
};

for (const name of Object.keys(CHECKS) as (keyof typeof CHECKS)[]) {
  const findViolations = (changes: typeof CORRECT_HISTORY) => [
    ...CHECKS[name](indexHistory(Object.values({ ...CORRECT_HISTORY, ...changes }))),
  ];
  test(`"${name}" accepts a correct history`, () => assert.deepEqual(findViolations({}), []));
  for (const [description, changes] of Object.entries(VIOLATIONS[name])) {
    test(`"${name}" rejects ${description}`, () => assert.notDeepEqual(findViolations(changes), []));
  }
}
