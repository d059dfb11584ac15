/** Prints the figures of docs/performance/operations.md. Set `VIREO_BINARY` to a release build. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { CHROMIUM_PATH, Testbed } from "./support.js";

const MESSAGE_COUNT = 10_000;

async function printDuration<T>(name: string, operation: () => Promise<T>): Promise<T> {
  const startedAt = performance.now();
  const result = await operation();
  console.log(`${name}: ${Math.round(performance.now() - startedAt)} ms`);
  return result;
}

/** Runs without Playwright, to which the browser would copy every WebSocket frame. */
async function printTransferTimes({ directory, webUrl }: Testbed): Promise<void> {
  writeFileSync(join(import.meta.dirname, "transfers.html"), '<script type="module" src="transfer-page.js"></script>');
  const options = ["--headless", "--no-sandbox", "--enable-logging=stderr", `--user-data-dir=${directory}/transfers`];
  const child = spawn(CHROMIUM_PATH, [...options, `${webUrl}/test/transfers.html`], { stdio: "pipe" });
  const exit = once(child, "exit");
  for await (const line of createInterface(child.stderr)) {
    const text = line.match(/CONSOLE.*?\] "(.*)", source/)?.[1];
    if (text === "end") child.kill();
    else if (text) console.log(text);
  }
  await exit;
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
  await printDuration("move", () => tab.evaluate((url) => client.moveTo(url), otherRelay.url));
  await browser.close();
  await printTransferTimes(testbed);
} finally {
  await testbed.stop();
}
