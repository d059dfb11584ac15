/**
 * The worker of one connection. It waits to become the profile's leader.
 *
 * It also holds the connection's lock, because a page no longer shares locks with new workers once its storage has been cleared.
 */

import initialize, { installStorage } from "./generated/vireo_ffi.js";
import { Leader } from "./leader.js";
import { getNames, type WorkerArguments } from "./messages.js";
import { retryUntilReleased, waitForRemoval } from "./storage.js";

async function runWorker({ profile, connectionId }: WorkerArguments): Promise<void> {
  const { getConnectionName, leaderLock } = getNames(profile);
  await navigator.locks.request(getConnectionName(connectionId), () => {
    postMessage(null);
    return navigator.locks.request(leaderLock, () => leadProfile(profile));
  });
}

/** Never returns, so that the locks are held until the worker ends. */
async function leadProfile(profile: string): Promise<never> {
  const { directory } = getNames(profile);
  await initialize();
  await retryUntilReleased(() => installStorage(directory));
  const leader = new Leader(profile);
  leader.start();
  // Chromium still accepts writes to the open files, so the client would acknowledge messages that it has not stored.
  await waitForRemoval(directory);
  leader.announce({ type: "cleared" });
  return new Promise(() => {});
}

// The connection ends after a reported error, which a panic is too.
self.onmessage = ({ data }: MessageEvent<WorkerArguments>) => runWorker(data).catch(reportError);
