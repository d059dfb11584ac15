/**
 * End-to-end encrypted, exactly-once messaging on a Vireo federation.
 *
 * Start with `Client.openOrCreate`. Calls retry without limit: bound them with the option `signal`.
 */

import type * as bindings from "./generated/vireo_ffi.js";
import { constructObject } from "./objects.js";

export { VireoError } from "./error.js";
export type * from "./generated/vireo_ffi.js";
export { deleteProfile } from "./storage.js";

/** One device of one account, with its keys, outbox and history in a profile that all tabs share. */
export type Client = bindings.Client;
/** The first argument of each constructor names the profile. */
export const Client: bindings.ClientConstructors = {
  open: (...values) => constructObject("Client", "open", values),
  openOrCreate: (...values) => constructObject("Client", "openOrCreate", values),
  importKey: (...values) => constructObject("Client", "importKey", values),
  recoverFromKey: (...values) => constructObject("Client", "recoverFromKey", values),
};

/** A new device that waits for `Client.approveLink`. */
export type LinkRequest = bindings.LinkRequest;
export const LinkRequest: bindings.LinkRequestConstructors = {
  create: (...values) => constructObject("LinkRequest", "create", values),
};

/** Yields every entry after the cursor `after`, once and in order: stored ones, then new ones. */
export async function* streamTimeline(
  client: Client,
  options: { after?: bindings.Cursor | null; signal?: AbortSignal } = {},
): AsyncGenerator<bindings.Entry, never> {
  const timeline = await client.openTimeline(options);
  for (;;) yield* await timeline.nextEntries({ signal: options.signal });
}
