/** The objects of the interface, whose methods send calls on a connection. */

import { type CallOptions, type CallResult, Connection } from "./connection.js";
import { VireoError } from "./error.js";
import type { Client, Cursor, Entry, Timeline } from "./generated/vireo_ffi.js";
import type { RemoteObject } from "./messages.js";

type Method = (...values: unknown[]) => Promise<unknown>;

/** Calls that change nothing, or that have the same effect when they are repeated at once. */
const REPEATABLE_METHOD =
  /^(get|is|list|read|open|resolve|discover|export|upload|download|retain|waitFor|synchronize|refresh|retry|finish)/;

const finalizers = new FinalizationRegistry<() => void>((release) => release());

/** Calls a constructor, whose first argument names the profile, on a new connection. */
export async function constructObject<T>(objectType: string, methodName: string, values: unknown[]): Promise<T> {
  const connection = new Connection(values[0] as string);
  try {
    const object = await callMethod(connection, `${objectType}Constructors`, methodName, values);
    // Without this, the browser may evict the keys when the disk is full. It can refuse.
    navigator.storage.persist?.().catch(() => {});
    return object as T;
  } catch (error) {
    connection.close();
    throw error;
  }
}

/** Calls a constructor or a method of the client. Every leader can run those. */
async function callMethod(connection: Connection, type: string, name: string, values: unknown[]): Promise<unknown> {
  const { copiedValues, signal, progress } = separateOptions(values);
  const call = { functionName: `${type}_${name}`, objectId: 0, arguments: copiedValues, hasProgress: !!progress };
  const sendCall = (signal?: AbortSignal) =>
    connection.sendCall(call, { signal, progress, isRepeatable: isRepeatable(name, values) });
  const result = await sendCall(signal);
  return convertResult(connection, result, name === "openEphemerals" ? sendCall : undefined);
}

function convertResult(connection: Connection, result: CallResult, reopen?: () => Promise<CallResult>): unknown {
  if ("value" in result) return result.value;
  if (result.object.objectType === "Client") return createClient(connection, result.object.methodNames);
  return createObject(connection, result.object, reopen);
}

function createClient(connection: Connection, methodNames: string[]): Client {
  const client = createMethods<Client>(methodNames, (name, values) => callMethod(connection, "Client", name, values));
  let closure: Promise<void> | undefined;
  client.close = (options) => {
    // The Rust client is shared, and ends with its leader.
    closure ??= client.finishMaintenance(options).finally(() => connection.close());
    return closure;
  };
  client.openTimeline = async (options) => createTimeline(connection, options?.after ?? null, options?.signal);
  return client;
}

/** Keeps the cursor here, so that neither an aborted call nor a new leader skips an entry. */
async function createTimeline(connection: Connection, after: Cursor | null, signal?: AbortSignal): Promise<Timeline> {
  const openTimeline = async (signal?: AbortSignal) => {
    const call = { functionName: "Client_openTimeline", objectId: 0, arguments: [{ after }] };
    return ((await connection.sendCall(call, { signal, isRepeatable: true })) as { object: RemoteObject }).object;
  };
  connection.releaseObject(await openTimeline(signal));
  return {
    async nextEntries(options) {
      for (;;) {
        const start = after;
        const timeline = await openTimeline(options?.signal);
        const result = await callObject(connection, timeline, "nextEntries", [options])
          .catch(ignoreInterruption)
          .finally(() => connection.releaseObject(timeline));
        // A concurrent call may have returned these entries.
        if (result && after === start) {
          const entries = convertResult(connection, result) as Entry[];
          after = entries.at(-1)?.cursor ?? after;
          return entries;
        }
      }
    },
  };
}

/** With `reopen`, a call that the end of a leader interrupts continues on a new object. */
function createObject(connection: Connection, initial: RemoteObject, reopen?: () => Promise<CallResult>): object {
  let remote = initial;
  const object = createMethods<object>(remote.methodNames, async (name, values) => {
    for (;;) {
      const call = callObject(connection, remote, name, values);
      if (!reopen) return convertResult(connection, await call);
      const result = await call.catch(ignoreInterruption);
      if (result) return convertResult(connection, result);
      remote = ((await reopen()) as { object: RemoteObject }).object;
    }
  });
  // The callback must not reference `object`.
  finalizers.register(object, () => connection.releaseObject(remote));
  return object;
}

function callObject(
  connection: Connection,
  remote: RemoteObject,
  name: string,
  values: unknown[],
): Promise<CallResult> {
  const { copiedValues, signal } = separateOptions(values);
  const call = { functionName: `${remote.objectType}_${name}`, objectId: remote.objectId, arguments: copiedValues };
  return connection.sendCall(call, { signal, isRepeatable: false, requiredLeaderId: remote.leaderId });
}

function createMethods<T>(names: string[], call: (name: string, values: unknown[]) => Promise<unknown>): T {
  return Object.fromEntries(names.map((name): [string, Method] => [name, (...values) => call(name, values)])) as T;
}

function isRepeatable(methodName: string, values: unknown[]): boolean {
  if (methodName === "send") return hasIdempotencyKey(values[2]);
  if (methodName === "sendBatch" || methodName === "enqueue") {
    return Array.isArray(values[0]) && values[0].every(hasIdempotencyKey);
  }
  return REPEATABLE_METHOD.test(methodName);
}

function hasIdempotencyKey(value: unknown): boolean {
  return typeof (value as { idempotencyKey?: unknown } | undefined)?.idempotencyKey === "string";
}

/** Takes what cannot be sent to the leader out of the final options. */
function separateOptions(values: unknown[]): { copiedValues: unknown[] } & Pick<CallOptions, "signal" | "progress"> {
  const last = values.at(-1);
  if (typeof last !== "object" || last === null || !("signal" in last || "progress" in last)) {
    return { copiedValues: values };
  }
  const { signal, progress, ...options } = last as CallOptions;
  if ((signal && !(signal instanceof AbortSignal)) || (progress && typeof progress !== "function")) {
    throw new VireoError("invalid_argument", "signal must be an AbortSignal, and progress a function");
  }
  return { copiedValues: values.with(-1, options), signal, progress };
}

function ignoreInterruption(error: unknown): undefined {
  if (!(error instanceof VireoError && error.code === "interrupted")) throw error;
}
