/** Indexes a history by account and by message. */

import type { Exchange } from "../client/transport.js";
import type {
  CommittedRoute,
  CopyResult,
  Flow,
  MessageStatus,
  Placement,
  Problem,
  Route,
  SavedMessage,
  Signed,
  StandbyPolicy,
  Submit,
  TimelineEntry,
  TimelinePage,
} from "../client/types.js";
import type { HistoryRecord } from "../history.js";

export interface AccountHistory {
  id: string;
  /** In the order of their `end`, like every list of exchanges here. */
  exchanges: Exchange[];
  /** Routes that a device sent, with the start of the request. */
  proposedRoutes: { route: Route; time: number }[];
  /** Standby policies that a device sent, with the start of the request. */
  policies: { policy: StandbyPolicy; time: number }[];
  /** Routes that a relay reported as committed, with the end of the request. */
  committedRoutes: { route: Route; time: number }[];
  reads: (Exchange & { after: number; page: TimelinePage })[];
  /** The first entry seen at each `incarnation:position`. */
  entries: Map<string, TimelineEntry>;
}

export interface MessageHistory {
  key: string;
  flow: Flow;
  incarnation: number;
  deadline: number;
  submits: (Exchange & { body: Submit })[];
  /** Submits and status queries. */
  exchanges: Exchange[];
  statuses: { status: MessageStatus; start: number; end: number }[];
  /** Its events in any timeline, with the time at which each was first read. */
  events: { kind: "message" | "expired" | "unknown"; account: string; entry: TimelineEntry; time: number }[];
}

export interface Observations {
  records: HistoryRecord[];
  accounts: Map<string, AccountHistory>;
  /** By message key, which is random and so unique across accounts. */
  messages: Map<string, MessageHistory>;
}

/** Yields one description for each violation. */
export type Check = (observations: Observations) => Iterable<string>;

export function getErrorCode(exchange: Exchange): string | undefined {
  return (exchange.response as Problem | null)?.code;
}

export function getCommittedRoute(exchange: Exchange): Route | undefined {
  const response = exchange.response as { route?: CommittedRoute; complete?: CommittedRoute } | null;
  return (response?.route ?? response?.complete)?.route;
}

export function getEventContent(entry: TimelineEntry): Exclude<TimelineEntry["event"], "reset"> {
  return entry.event === "reset" ? {} : entry.event;
}

/** Returns when `account` was first seen above `incarnation`, or `undefined` if it never was. */
export function getRecoveryTime({ accounts }: Observations, account: string, incarnation: number): number | undefined {
  return accounts.get(account)?.committedRoutes.find(({ route }) => route.incarnation > incarnation)?.time;
}

export function getSettledTime({ records }: Observations): number {
  return records.find((record) => record.type === "settled")?.time ?? Infinity;
}

export function describeExchange(exchange: Exchange): string {
  return `${exchange.method} ${exchange.url}${exchange.path} at ${exchange.start}: ${getErrorCode(exchange) ?? exchange.status}`;
}

function indexRoutes(account: AccountHistory, exchange: Exchange): void {
  const body = exchange.body as { placement?: Placement; routes?: Signed<Route>[] } | undefined;
  for (const { record } of body?.placement ? [body.placement.route] : (body?.routes ?? [])) {
    account.proposedRoutes.push({ route: record, time: exchange.start });
  }
  if (exchange.method === "PUT" && exchange.path === "/v1/account/standby-policy")
    account.policies.push({ policy: (exchange.body as Signed<StandbyPolicy>).record, time: exchange.start });
  const route = getCommittedRoute(exchange);
  if (route) account.committedRoutes.push({ route, time: exchange.end });
}

function indexMessage(
  { messages }: Observations,
  sender: AccountHistory,
  exchange: Exchange,
  deliveryWindowMs: number,
): void {
  const body = exchange.body as Submit | undefined;
  const key = body?.envelope.message.key ?? exchange.path.slice("/v1/messages/".length);
  if (body && !messages.has(key)) {
    const deadline = Number.parseInt(key.replace("-", "").slice(0, 12), 16) + deliveryWindowMs;
    const { flow } = body.envelope.message;
    messages.set(key, {
      key,
      flow,
      incarnation: body.incarnation,
      deadline,
      submits: [],
      exchanges: [],
      statuses: [],
      events: [],
    });
  }
  const message = messages.get(key);
  if (!message) throw new Error(`history has a status query for ${key} but no submit`);
  message.exchanges.push(exchange);
  if (body) message.submits.push({ ...exchange, body });
  if (exchange.status !== 200) return;
  const { status } = exchange.response as SavedMessage;
  // A recovered account's new home answers `unknown` for every earlier key, which says nothing about the message.
  if (
    status === "unknown" &&
    sender.proposedRoutes.some(({ route, time }) => route.incarnation > message.incarnation && time < exchange.end)
  )
    return;
  message.statuses.push({ status, start: exchange.start, end: exchange.end });
}

/** Returns the single submits that a request with many copies stands for, or else `exchange`. */
function expandCopies(exchange: Exchange): Exchange[] {
  if (!exchange.submits) return [exchange];
  return exchange.submits.map((body, index) => {
    const single = { ...exchange, path: "/v1/messages", body };
    if (exchange.status !== 200) return single;
    const result = (exchange.response as { results: CopyResult[] }).results[index];
    if (result?.key !== body.envelope.message.key) throw new Error(`no result for ${body.envelope.message.key}`);
    if (!result.error) return { ...single, response: result };
    return { ...single, status: result.error.code === "unavailable" ? 503 : 409, response: result.error };
  });
}

function indexRead({ messages }: Observations, account: AccountHistory, exchange: Exchange): void {
  const page = exchange.response as TimelinePage;
  const query = new URL(exchange.path, exchange.url).searchParams;
  // A cursor of an earlier incarnation reads the current timeline from its start.
  const after = Number(query.get("incarnation")) < page.incarnation ? 0 : Number(query.get("after"));
  account.reads.push({ ...exchange, page, after });
  for (const entry of page.entries) {
    const entryId = `${entry.incarnation}:${entry.position}`;
    if (account.entries.has(entryId)) continue;
    account.entries.set(entryId, entry);
    const { message, expired, unknown } = getEventContent(entry);
    const key = (message?.message ?? expired ?? unknown)?.key;
    const kind = message ? "message" : expired ? "expired" : "unknown";
    if (key) messages.get(key)?.events.push({ kind, account: account.id, entry, time: exchange.end });
  }
}

export function indexHistory(records: HistoryRecord[]): Observations {
  const [header] = records;
  if (header?.type !== "start") throw new Error("history does not begin with a start record");
  const observations: Observations = { records, accounts: new Map(), messages: new Map() };
  for (const exchange of records
    .filter((record) => record.type === "exchange")
    .flatMap(expandCopies)
    .sort((left, right) => left.end - right.end)) {
    const id = exchange.account;
    if (!id) continue;
    const account: AccountHistory = observations.accounts.get(id) ?? {
      id,
      exchanges: [],
      proposedRoutes: [],
      policies: [],
      committedRoutes: [],
      reads: [],
      entries: new Map(),
    };
    observations.accounts.set(id, account);
    account.exchanges.push(exchange);
    indexRoutes(account, exchange);
  }
  // Separate passes, because the effect of a request can be seen before that request returns.
  for (const account of observations.accounts.values()) {
    for (const exchange of account.exchanges) {
      if (exchange.path.startsWith("/v1/messages"))
        indexMessage(observations, account, exchange, header.deliveryWindowMs);
    }
  }
  for (const account of observations.accounts.values()) {
    for (const exchange of account.exchanges) {
      if (exchange.path.startsWith("/v1/timeline?") && exchange.status === 200)
        indexRead(observations, account, exchange);
    }
  }
  return observations;
}
