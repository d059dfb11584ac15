/** Access to a profile's files in the origin's private file system. */

import { VireoError } from "./error.js";
import { getNames } from "./messages.js";

const RELEASE_TIMEOUT_MS = 10_000;
const RETRY_INTERVAL_MS = 50;
const MARKER_DIRECTORY = "leader";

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

/** Replaces the marker in the profile's `directory` with an empty file of `name`. */
export async function writeMarker(directory: string, name: string): Promise<void> {
  const markers = await openMarkers(directory, true);
  for await (const previous of markers.keys()) await markers.removeEntry(previous);
  await markers.getFileHandle(name, { create: true });
}

export async function hasMarker(directory: string, name: string): Promise<boolean> {
  try {
    await (await openMarkers(directory, false)).getFileHandle(name);
    return true;
  } catch (error) {
    return !(error instanceof DOMException && error.name === "NotFoundError");
  }
}

async function openMarkers(directory: string, create: boolean): Promise<FileSystemDirectoryHandle> {
  const profile = await (await navigator.storage.getDirectory()).getDirectoryHandle(directory);
  return profile.getDirectoryHandle(MARKER_DIRECTORY, { create });
}

export function sleep(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}
