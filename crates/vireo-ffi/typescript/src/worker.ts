/**
 * The worker of one connection. It waits to become the profile's leader.
 *
 * It also holds the connection's lock, because a page no longer shares locks with new workers once its storage has been cleared.
 */

import { Leader } from "./leader.js";
import { getNames, type WorkerArguments } from "./messages.js";

async function runWorker({ profile, connectionId }: WorkerArguments): Promise<void> {
  const { getConnectionName, leaderLock } = getNames(profile);
  await navigator.locks.request(getConnectionName(connectionId), () => {
    postMessage(null);
    return navigator.locks.request(leaderLock, () => leadProfile(profile));
  });
}

/** Never returns, so that the locks are held until the worker ends. */
async function leadProfile(profile: string): Promise<never> {
  await new Leader(profile).run();
  return new Promise(() => {});
}

// The connection ends after a reported error, which a panic is too.
self.onmessage = ({ data }: MessageEvent<WorkerArguments>) => runWorker(data).catch(reportError);
