/** The page that times attachments for `benchmark.ts`. It logs each figure, and then "end". */

import { Client } from "../src/index.js";

function formatTimes(timesMs: number[]): string {
  const sorted = timesMs.map(Math.round).sort((left, right) => left - right);
  return `median ${sorted[sorted.length >> 1]} ms, worst ${sorted.at(-1)} ms`;
}

async function recordDuration<T>(timesMs: number[], operation: () => Promise<T>): Promise<T> {
  const startedAt = performance.now();
  const result = await operation();
  timesMs.push(performance.now() - startedAt);
  return result;
}

async function computeDigest(blob: Blob): Promise<string> {
  return new Uint8Array(await crypto.subtle.digest("SHA-256", await blob.arrayBuffer())).join();
}

function generateBlob(length: number): Blob {
  const bytes = new Uint8Array(length);
  for (let offset = 0; offset < length; offset += 65536) crypto.getRandomValues(bytes.subarray(offset, offset + 65536));
  return new Blob([bytes]);
}

async function measureTransfers(senderUrl: string, recipientUrl: string): Promise<void> {
  const sender = await Client.openOrCreate("sender", senderUrl);
  const recipient = await Client.openOrCreate("recipient", recipientUrl);
  for (const [length, count] of [
    [10_000, 20],
    [5e6, 5],
    [200e6, 1],
  ] as const) {
    const uploadTimes: number[] = [];
    const downloadTimes: number[] = [];
    while (uploadTimes.length < count) {
      const blob = generateBlob(length);
      const expected = await computeDigest(blob);
      const attachment = await recordDuration(uploadTimes, () => sender.uploadAttachment(blob, "file"));
      const copy = await recordDuration(downloadTimes, () => recipient.downloadAttachment(attachment));
      if ((await computeDigest(copy)) !== expected) throw new Error("the download differs from the upload");
    }
    console.log(`${length} B: upload ${formatTimes(uploadTimes)}; download ${formatTimes(downloadTimes)}`);
  }
  const account = await recipient.getAccountId();
  await sender.send(account, "first");
  const sendTimes: number[] = [];
  let isUploading = true;
  const upload = sender.uploadAttachment(generateBlob(50e6), "file").finally(() => {
    isUploading = false;
  });
  while (isUploading) await recordDuration(sendTimes, () => sender.send(account, "text"));
  await upload;
  console.log(`a message during an upload: ${formatTimes(sendTimes)}`);
}

const relays = await (await fetch("/relays.json")).json();
await measureTransfers(relays[0].url, relays[1].url).catch((error) => console.log(`failed: ${error}`));
console.log("end");
