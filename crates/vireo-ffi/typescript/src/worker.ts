/** The worker of one connection. It waits to become the leader of the profile that its name gives. */

import initialize, { installStorage } from "./generated/vireo_ffi.js";
import { Leader } from "./leader.js";
import { getNames } from "./messages.js";
import { retryUntilReleased, watchStorage } from "./storage.js";

const profile = self.name;
const names = getNames(profile);

async function leadProfile(): Promise<never> {
  await initialize();
  await retryUntilReleased(() => installStorage(names.directory));
  new Leader(profile).start();
  // The lock is held until the worker ends.
  return watchStorage(names.directory);
}

/** The connection replaces its worker after an error, as it does after a panic. */
function reportFailure(error: unknown): void {
  reportError(error);
  self.close();
}

navigator.locks.request(names.leaderLock, leadProfile).catch(reportFailure);
