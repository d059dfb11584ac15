/** Sends calls to the leader of a profile, which is the worker of this or of another connection, in any tab. */

import { VireoError } from "./error.js";
import {
  type Announcement,
  type Call,
  getNames,
  type RemoteObject,
  type RequestBody,
  type Response,
  type WorkerArguments,
} from "./messages.js";

export type CallResult = { value: unknown } | { object: RemoteObject };

export interface CallOptions {
  signal?: AbortSignal;
  progress?: (state: unknown) => void;
  /** Whether the next leader may run the call again. */
  isRepeatable: boolean;
  /** The only leader that can run the call, because it has an object that the call names. */
  requiredLeaderId?: string;
}

interface PendingCall extends CallOptions {
  call: Call;
  /** The leader that the call has been sent to. */
  leaderId?: string;
  settle: (result: CallResult | { error: unknown }) => void;
}

export class Connection {
  readonly #id = crypto.randomUUID();
  readonly #announcements: BroadcastChannel;
  readonly #requests: BroadcastChannel;
  readonly #responses: BroadcastChannel;
  readonly #calls = new Map<number, PendingCall>();
  /** An announcement can arrive after that of a later leader. */
  readonly #knownLeaderIds = new Set<string>();
  readonly #worker: Worker;
  #closeError: VireoError | undefined;
  #leaderId: string | undefined;
  #lastCallId = 0;

  constructor(readonly profile: string) {
    const names = getNames(profile);
    if (!globalThis.navigator?.locks || !navigator.storage?.getDirectory) {
      throw new VireoError("profile", "the package needs Web Locks and OPFS, on a page from HTTPS or localhost");
    }
    this.#announcements = new BroadcastChannel(names.announcements);
    this.#requests = new BroadcastChannel(names.requests);
    this.#responses = new BroadcastChannel(names.getConnectionName(this.#id));
    this.#responses.onmessage = ({ data }: MessageEvent<Response>) => this.#handleResponse(data);
    this.#worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
    this.#worker.onerror = ({ message = "its script cannot be loaded" }) =>
      this.close(new VireoError("worker_failed", `the worker of profile "${profile}" has failed: ${message}`));
    // The leader takes a free lock for the end of this connection, so no call precedes the worker's message.
    this.#worker.onmessage = () => {
      this.#announcements.onmessage = ({ data }: MessageEvent<Announcement>) => this.#handleAnnouncement(data);
      this.#requests.postMessage({ type: "discover" });
    };
    this.#worker.postMessage({ profile, connectionId: this.#id } satisfies WorkerArguments);
  }

  sendCall(call: Call, options: CallOptions): Promise<CallResult> {
    const [callId, { signal }] = [++this.#lastCallId, options];
    return new Promise((resolve, reject) => {
      if (this.#closeError) throw this.#closeError;
      signal?.throwIfAborted();
      const abort = () => this.#abortCall(callId, signal?.reason);
      const settle: PendingCall["settle"] = (result) => {
        this.#calls.delete(callId);
        signal?.removeEventListener("abort", abort);
        "error" in result ? reject(result.error) : resolve(result);
      };
      const pending = { ...options, call, settle };
      this.#calls.set(callId, pending);
      signal?.addEventListener("abort", abort);
      this.#transmitCall(callId, pending);
    });
  }

  releaseObject({ leaderId, objectId }: RemoteObject): void {
    if (leaderId === this.#leaderId) this.#postRequest({ type: "release", objectId });
  }

  /** Ends the worker, so that another connection's takes over. Running and later calls fail with `error`. */
  close(error = new VireoError("closed", "the client is closed")): void {
    this.#closeError ??= error;
    this.#leaderId = undefined;
    for (const { settle } of this.#calls.values()) settle({ error });
    this.#worker.terminate();
    for (const channel of [this.#announcements, this.#requests, this.#responses]) channel.close();
  }

  #handleAnnouncement({ type, leaderId }: Announcement): void {
    const isKnown = this.#knownLeaderIds.has(leaderId);
    if (type === "cleared" && isKnown) {
      this.close(new VireoError("no_account", `the browser has cleared the storage of profile "${this.profile}"`));
    } else if (type === "leader" && !isKnown) {
      this.#adoptLeader(leaderId);
    }
  }

  #adoptLeader(leaderId: string): void {
    this.#knownLeaderIds.add(leaderId);
    this.#leaderId = leaderId;
    for (const [callId, pending] of this.#calls) this.#transmitCall(callId, pending);
  }

  #transmitCall(callId: number, pending: PendingCall): void {
    if (!this.#leaderId) return;
    if (
      (pending.leaderId && !pending.isRepeatable) ||
      (pending.requiredLeaderId ?? this.#leaderId) !== this.#leaderId
    ) {
      const detail = "the tab that ran the profile has ended; the call may have taken effect";
      pending.settle({ error: new VireoError("interrupted", detail) });
      return;
    }
    pending.leaderId = this.#leaderId;
    try {
      this.#postRequest({ type: "call", callId, call: pending.call });
    } catch (error) {
      pending.settle({ error: new VireoError("invalid_argument", `an argument cannot be copied: ${error}`) });
    }
  }

  #abortCall(callId: number, error: unknown): void {
    this.#postRequest({ type: "abort", callId });
    this.#calls.get(callId)?.settle({ error });
  }

  #postRequest(body: RequestBody): void {
    if (this.#leaderId) this.#requests.postMessage({ ...body, leaderId: this.#leaderId, connectionId: this.#id });
  }

  #handleResponse(response: Response): void {
    const pending = this.#calls.get(response.callId);
    if ("code" in response) {
      pending?.settle({ error: new VireoError(response.code, response.detail) });
    } else if ("progress" in response) {
      pending?.progress?.(response.progress);
    } else if (pending) {
      pending.settle(response);
    } else if ("object" in response) {
      this.releaseObject(response.object);
    }
  }
}
