/** What the connections of all tabs and the leader of a profile send each other, on broadcast channels. */

import { VireoError } from "./error.js";

/** A Rust object in one leader. */
export interface ObjectReference {
  objectType: string;
  objectId: number;
}

/** An object that exists only as long as its leader. */
export interface RemoteObject extends ObjectReference {
  leaderId: string;
  methodNames: string[];
}

export interface Call {
  /** `Type_method`, as the WebAssembly module exports it. */
  functionName: string;
  /** Unused for a constructor, and for a method of the profile's only client. */
  objectId: number;
  arguments: unknown[];
  /** Whether the last argument gets a callback `progress`, which sends responses before the final one. */
  hasProgress?: boolean;
}

export type RequestBody =
  | { type: "call"; callId: number; call: Call }
  | { type: "abort"; callId: number }
  | { type: "release"; objectId: number };

/** A connection's only message to its worker, which answers once it holds the connection's lock. */
export interface WorkerArguments {
  profile: string;
  connectionId: string;
}

/** A leader announces itself when it starts, and after each `discover`. */
export type Announcement = { type: "leader" | "cleared"; leaderId: string };

/** On the request channel. Only the leader with `leaderId` acts on a body. */
export type Request = { type: "discover" } | (RequestBody & { leaderId: string; connectionId: string });

/** On the channel of one connection. */
export type Response = { callId: number } & (
  | { progress: unknown }
  | { value: unknown }
  | { object: RemoteObject }
  | { code: string; detail: string }
);

/** Returns the names of the locks, channels and storage of a profile. */
export function getNames(profile: string) {
  if (typeof profile !== "string" || !/^[\w-]{1,64}$/.test(profile)) {
    throw new VireoError("invalid_argument", "a profile's name must be 1 to 64 ASCII letters, digits, '_' or '-'");
  }
  const prefix = `vireo-${profile}`;
  return {
    directory: prefix,
    leaderLock: `${prefix}/leader`,
    announcements: `${prefix}/announcements`,
    requests: `${prefix}/requests`,
    /** Names both the response channel and a lock that is held while the connection exists. */
    getConnectionName: (connectionId: string) => `${prefix}/connections/${connectionId}`,
  };
}
