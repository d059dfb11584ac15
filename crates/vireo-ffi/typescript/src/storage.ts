/** Access to a profile's files in the origin's private file system. */

import { VireoError } from "./error.js";
import { getNames } from "./messages.js";

const RELEASE_TIMEOUT_MS = 10_000;
const RETRY_INTERVAL_MS = 50;
const CHECK_INTERVAL_MS = 1000;

/** Deletes a profile with its keys and messages, if it exists. Fails with `in_use` while any tab has it open. */
export async function deleteProfile(profile: string): Promise<void> {
  const { directory, leaderLock } = getNames(profile);
  const removeDirectory = async () => {
    const root = await navigator.storage.getDirectory();
    await root.getDirectoryHandle(directory, { create: true });
    await retryUntilReleased(() => root.removeEntry(directory, { recursive: true }));
  };
  try {
    await navigator.locks.request(leaderLock, { signal: AbortSignal.timeout(RELEASE_TIMEOUT_MS) }, removeDirectory);
  } catch (error) {
    throw error instanceof DOMException && error.name === "TimeoutError"
      ? new VireoError("in_use", `profile "${profile}" is open`)
      : new VireoError("profile", `cannot delete profile "${profile}": ${error}`);
  }
}

/** Repeats `attempt`, because a browser may release the lock of a worker that has ended before its files. */
export async function retryUntilReleased(attempt: () => Promise<void>): Promise<void> {
  const deadline = performance.now() + RELEASE_TIMEOUT_MS;
  for (;;) {
    try {
      return await attempt();
    } catch (error) {
      if (performance.now() > deadline) throw error;
      await sleep(RETRY_INTERVAL_MS);
    }
  }
}

export async function waitForRemoval(directory: string): Promise<void> {
  for (;;) {
    await sleep(CHECK_INTERVAL_MS);
    try {
      await (await navigator.storage.getDirectory()).getDirectoryHandle(directory);
    } catch (error) {
      if (error instanceof DOMException && error.name === "NotFoundError") return;
    }
  }
}

function sleep(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}
