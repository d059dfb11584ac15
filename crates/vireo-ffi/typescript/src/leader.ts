/** Runs the calls of all tabs on the profile's only Rust client. */

import initialize, * as bindings from "./generated/vireo_ffi.js";
import {
  type Announcement,
  type Call,
  getNames,
  type ObjectReference,
  type Request,
  type Response,
} from "./messages.js";
import { hasMarker, retryUntilReleased, sleep, writeMarker } from "./storage.js";

const CHECK_INTERVAL_MS = 1000;

type ExportedFunction = (callId: number, objectId: number, values: unknown[]) => Promise<unknown>;

const exportedFunctions = new Map(Object.entries(bindings)) as Map<string, ExportedFunction>;

/** What the leader releases when a connection or its tab ends. */
interface ConnectionState {
  responses: BroadcastChannel;
  /** The Rust id of each running call, by the connection's id for it. */
  calls: Map<number, number>;
  objectIds: Set<number>;
}

export class Leader {
  readonly #id = crypto.randomUUID();
  readonly #names: ReturnType<typeof getNames>;
  readonly #announcements: BroadcastChannel;
  readonly #requests: BroadcastChannel;
  readonly #connections = new Map<string, ConnectionState>();
  #clientId: Promise<number> | undefined;
  #lastCallId = 0;

  constructor(readonly profile: string) {
    this.#names = getNames(profile);
    this.#announcements = new BroadcastChannel(this.#names.announcements);
    this.#requests = new BroadcastChannel(this.#names.requests);
  }

  /** Returns once the profile's storage has been cleared. */
  async run(): Promise<void> {
    const installation = this.#installStorage();
    this.#requests.onmessage = ({ data }: MessageEvent<Request>) => installation.then(() => this.#handleRequest(data));
    // Until this announcement, the tabs send their calls to the previous leader, and those fail.
    this.#announce("leader");
    await installation;
    // Chromium still accepts writes to the open files, so the client would acknowledge messages that it has not stored.
    while (await this.#hasStorage()) await sleep(CHECK_INTERVAL_MS);
    this.#announce("cleared");
  }

  async #installStorage(): Promise<void> {
    await initialize();
    await retryUntilReleased(() => bindings.installStorage(this.#names.directory));
    await writeMarker(this.#names.directory, this.#id);
  }

  /** A tab that opens the profile after a clearing creates the directory again, with a leader of its own. */
  #hasStorage(): Promise<boolean> {
    return hasMarker(this.#names.directory, this.#id);
  }

  #announce(type: Announcement["type"]): void {
    this.#announcements.postMessage({ type, leaderId: this.#id } satisfies Announcement);
  }

  #handleRequest(request: Request): void {
    if (request.type === "discover") {
      void this.#hasStorage().then((hasStorage) => this.#announce(hasStorage ? "leader" : "cleared"));
    } else if (request.leaderId === this.#id) {
      const connection = this.#getConnection(request.connectionId);
      if (request.type === "call") {
        void this.#answerCall(connection, request.callId, request.call);
      } else if (request.type === "abort") {
        abortCall(connection, request.callId);
      } else if (connection.objectIds.delete(request.objectId)) {
        bindings.releaseObject(request.objectId);
      }
    }
  }

  #getConnection(id: string): ConnectionState {
    const known = this.#connections.get(id);
    if (known) return known;
    const name = this.#names.getConnectionName(id);
    const connection: ConnectionState = {
      responses: new BroadcastChannel(name),
      calls: new Map(),
      objectIds: new Set(),
    };
    this.#connections.set(id, connection);
    void navigator.locks.request(name, () => {
      this.#connections.delete(id);
      for (const callId of connection.calls.keys()) {
        abortCall(connection, callId);
        connection.responses.postMessage({ callId, code: "closed", detail: "the client is closed" } satisfies Response);
      }
      for (const objectId of connection.objectIds) bindings.releaseObject(objectId);
      connection.responses.close();
    });
    return connection;
  }

  async #answerCall(connection: ConnectionState, callId: number, call: Call): Promise<void> {
    const rustCallId = ++this.#lastCallId;
    connection.calls.set(callId, rustCallId);
    if (call.hasProgress) {
      const progress = (state: unknown) => {
        if (connection.calls.has(callId)) connection.responses.postMessage({ callId, progress: state });
      };
      Object.assign(call.arguments.at(-1) ?? {}, { progress });
    }
    let response: Response;
    try {
      const objectId = call.functionName.startsWith("Client_") ? await this.#openClient() : call.objectId;
      if (!connection.calls.has(callId)) return;
      const value = await this.#runCall(rustCallId, { ...call, objectId });
      response = isReference(value)
        ? { callId, object: { ...value, leaderId: this.#id, methodNames: listMethodNames(value.objectType) } }
        : { callId, value };
    } catch (error) {
      // After a trap, such as a failed allocation, the module's memory may be inconsistent.
      if (error instanceof WebAssembly.RuntimeError) return reportError(error);
      const { code = "invalid_argument", detail = String(error) } = error as { code?: string; detail?: string };
      response = { callId, code, detail };
    }
    const objectId = "object" in response && response.object.objectType !== "Client" && response.object.objectId;
    if (connection.calls.delete(callId)) {
      if (objectId) connection.objectIds.add(objectId);
      connection.responses.postMessage(response);
    } else if (objectId) {
      bindings.releaseObject(objectId);
    }
  }

  /** A client that the call returns becomes the profile's. */
  async #runCall(rustCallId: number, call: Call): Promise<unknown> {
    if (call.functionName.startsWith("ClientConstructors_open")) {
      const objectId = await this.#openClient().catch(() => undefined);
      if (objectId) return { objectType: "Client", objectId };
    }
    const value = await callRust(rustCallId, call);
    if (isReference(value) && value.objectType === "Client") {
      this.#clientId?.then(bindings.releaseObject, () => {});
      this.#clientId = Promise.resolve(value.objectId);
    }
    return value;
  }

  #openClient(): Promise<number> {
    if (this.#clientId) return this.#clientId;
    const call = { functionName: "ClientConstructors_open", objectId: 0, arguments: [this.profile] };
    const clientId = callRust(++this.#lastCallId, call).then((client) => (client as ObjectReference).objectId);
    clientId.catch(() => {
      if (this.#clientId === clientId) this.#clientId = undefined;
    });
    this.#clientId = clientId;
    return clientId;
  }
}

/** A tab may have loaded another release of the package than the leader. */
async function callRust(rustCallId: number, call: Call): Promise<unknown> {
  const exported = exportedFunctions.get(call.functionName);
  if (!exported) throw new Error(`the tab that runs the profile has no call ${call.functionName}; reload it`);
  return exported(rustCallId, call.objectId, call.arguments);
}

function abortCall(connection: ConnectionState, callId: number): void {
  const rustCallId = connection.calls.get(callId);
  connection.calls.delete(callId);
  if (rustCallId) bindings.abortCall(rustCallId);
}

function isReference(value: unknown): value is ObjectReference {
  return typeof value === "object" && value !== null && "objectId" in value;
}

function listMethodNames(objectType: string): string[] {
  const prefix = `${objectType}_`;
  return [...exportedFunctions.keys()]
    .filter((name) => name.startsWith(prefix))
    .map((name) => name.slice(prefix.length));
}
