/** Prints the figures of docs/performance/operations.md. Set `VIREO_BINARY` to a release build. */

import assert from "node:assert/strict";
import { Testbed } from "./support.js";

const MESSAGE_COUNT = 10_000;

async function printDuration<T>(name: string, operation: () => Promise<T>): Promise<T> {
  const startedAt = performance.now();
  const result = await operation();
  console.log(`${name}: ${Math.round(performance.now() - startedAt)} ms`);
  return result;
}

const testbed = new Testbed();
try {
  await testbed.start();
  const [home, otherRelay] = testbed.relays;
  const peer = await testbed.createAccount("peer", otherRelay);
  const browser = await testbed.startBrowser("benchmark");
  const { tab, account } = await printDuration("load and sign up", () => testbed.openClient(browser, home));
  await printDuration("first message", () => tab.evaluate((peer) => client.send(peer, "first"), peer));
  await printDuration("100 messages, one at a time", () =>
    tab.evaluate(async (peer) => {
      for (let index = 0; index < 100; index++) await client.send(peer, "x".repeat(200));
    }, peer),
  );
  await printDuration("1,000 messages in a batch", () =>
    tab.evaluate((recipient) => client.sendBatch(Array(1000).fill({ recipient, content: "x".repeat(200) })), peer),
  );
  await tab.evaluate(() => client.close());
  assert.equal((await testbed.readMessages("peer")).length, 1101);

  const texts = Array.from({ length: MESSAGE_COUNT }, (_, index) => String(index).padEnd(200, "x"));
  await testbed.runCommand("peer", ["send", account, "--lines", "--wait"], texts.join("\n"));
  const received = await printDuration("open, and read 10,000 unread messages", () =>
    tab.evaluate(async (count) => {
      globalThis.client = await vireo.Client.open("test");
      return (await readTexts(count)).join("\n");
    }, MESSAGE_COUNT),
  );
  assert.equal(received, texts.join("\n"));
  await tab.evaluate(() => client.close());
  await printDuration("open, and read the last 50", () =>
    tab.evaluate(async (peer) => {
      globalThis.client = await vireo.Client.open("test");
      await client.readConversation(peer);
    }, peer),
  );
  for (const megabyteCount of [5, 200]) {
    const blob = await tab.evaluateHandle((length) => new Blob([new Uint8Array(length).fill(1)]), megabyteCount * 1e6);
    const attachment = await printDuration(`upload ${megabyteCount} MB`, () =>
      blob.evaluate((blob) => client.uploadAttachment(blob, "file")),
    );
    const length = await printDuration(`download ${megabyteCount} MB`, () =>
      tab.evaluate(async (attachment) => (await client.downloadAttachment(attachment)).size, attachment),
    );
    assert.equal(length, megabyteCount * 1e6);
    await tab.evaluate((id) => client.deleteAttachment(id), attachment.id);
  }
  const latencies = await tab.evaluate(async (peer) => {
    const latencies = [];
    let isUploading = true;
    const upload = client.uploadAttachment(new Blob([new Uint8Array(50e6)]), "file").finally(() => {
      isUploading = false;
    });
    while (isUploading) {
      const startedAt = performance.now();
      await client.send(peer, "text");
      latencies.push(Math.round(performance.now() - startedAt));
    }
    await upload;
    return latencies.sort((left, right) => left - right);
  }, peer);
  console.log(
    `a message during an upload: median ${latencies[latencies.length >> 1]} ms, worst ${latencies.at(-1)} ms`,
  );
  await printDuration("move", () => tab.evaluate((url) => client.moveTo(url), otherRelay.url));
} finally {
  await testbed.stop();
}
