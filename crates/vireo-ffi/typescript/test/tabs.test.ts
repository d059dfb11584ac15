/** Several tabs of one profile, and the loss of a tab or of the storage. */

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { killTab, Testbed, TIMEOUT_MS } from "./support.js";

const testbed = new Testbed();
const options = { timeout: TIMEOUT_MS };
before(() => testbed.start(), options);
after(() => testbed.stop());

/** The first tab is the leader, and the others take over in their order. */
async function openTabs(name: string, count: number) {
  const [browser, peer] = await Promise.all([
    testbed.startBrowser(name),
    testbed.createAccount(name, testbed.relays[1]),
  ]);
  const { tab: leader, account } = await testbed.openClient(browser, testbed.relays[0]);
  const followers = [];
  while (followers.length < count - 1) followers.push((await testbed.openClient(browser, testbed.relays[0])).tab);
  return { browser, peer, account, leader, followers, lastTab: followers.at(-1) ?? leader };
}

test("messages in both directions arrive once and in order while two leaders are killed", options, async () => {
  const { peer, account, leader, followers, lastTab } = await openTabs("killed", 3);
  const texts = Array.from({ length: 300 }, (_, index) => `message ${index}`);
  const progress = await lastTab.evaluateHandle(() => ({ sentCount: 0 }));
  const received = lastTab.evaluate((count) => readTexts(count), texts.length);
  const sent = progress.evaluate(
    async (progress, { peer, texts }) => {
      for (; progress.sentCount < texts.length; progress.sentCount += 10) {
        const batch = texts.slice(progress.sentCount, progress.sentCount + 10);
        const results = await Promise.all(batch.map((text) => client.send(peer, text, { idempotencyKey: text })));
        await client.waitForOutcomes(results.map(({ key }) => key));
      }
    },
    { peer, texts },
  );
  const sendTexts = (start: number) =>
    testbed.runCommand("killed", ["send", account, "--lines"], texts.slice(start, start + 100).join("\n"));
  for (const [index, tab] of [leader, ...followers.slice(0, -1)].entries()) {
    await lastTab.waitForFunction(([progress, count]) => progress.sentCount >= count, [
      progress,
      30 + 100 * index,
    ] as const);
    await Promise.all([sendTexts(100 * index), killTab(tab)]);
  }
  await Promise.all([sendTexts(200), sent]);
  assert.deepEqual(await received, texts);
  assert.deepEqual(
    (await testbed.readMessages("killed")).map(({ text }) => text),
    texts,
  );
});

test("a call that is not safe to repeat fails when the leader ends, and a stream continues", options, async () => {
  const { account, leader, lastTab } = await openTabs("interrupted", 2);
  await testbed.runCommand("interrupted", ["send", account, "first", "--wait"]);
  const calls = await lastTab.evaluateHandle(async () => {
    await readTexts(1);
    const message = (await client.openEphemerals()).nextMessage();
    // Nothing listens there, so the call retries.
    const code = getCode(client.moveTo("https://127.0.0.1:1"));
    await client.getAccountId();
    return { message, code };
  });
  await leader.evaluate(() => client.close());
  assert.equal(await calls.evaluate(({ code }) => code), "interrupted");
  // An ephemeral message is lost until the new leader has subscribed.
  let text: string | undefined;
  void calls
    .evaluate(async ({ message }) => new TextDecoder().decode((await message).content))
    .then((value) => {
      text = value;
    });
  while (!text) await testbed.runCommand("interrupted", ["send", account, "typing", "--ephemeral"]);
  assert.equal(text, "typing");
});

test("concurrent sign-ups in two tabs create one account, which outlasts the browser", options, async () => {
  const browser = await testbed.startBrowser("restarted");
  const openClient = () => testbed.openClient(browser, testbed.relays[0]);
  const [first, second] = await Promise.all([openClient(), openClient()]);
  assert.equal(first.account, second.account);
  await first.tab.evaluate((account) => client.send(account, "stored"), first.account);
  assert.deepEqual(await second.tab.evaluate(() => readTexts(1)), ["stored"]);
  await browser.close();

  const { tab, account } = await testbed.openClient(await testbed.startBrowser("restarted"), testbed.relays[0]);
  assert.deepEqual([account, await tab.evaluate(() => readTexts(1))], [first.account, ["stored"]]);
  const code = await tab.evaluate(async () => {
    await client.close();
    await vireo.deleteProfile("test");
    return getCode(vireo.Client.open("test"));
  });
  assert.equal(code, "no_account");
});

test("after its storage is cleared, each tab stops, and the exported key restores it", options, async () => {
  const { browser, account, leader, lastTab: tab } = await openTabs("evicted", 2);
  const exportedKey = await leader.evaluate(async () => {
    await client.synchronize();
    return client.exportKey("passphrase");
  });
  const reading = await tab.evaluateHandle(() => ({ code: getCode(readTexts(1)) }));
  const session = await browser.newCDPSession(leader);
  await session.send("Storage.clearDataForOrigin", { origin: testbed.webUrl, storageTypes: "all" });
  assert.equal(await reading.evaluate(({ code }) => code), "no_account");
  await testbed.runCommand("evicted", ["send", account, "after the eviction", "--wait"]);
  assert.equal(await leader.evaluate(() => getCode(client.synchronize())), "no_account");
  assert.equal(await tab.evaluate(() => getCode(vireo.Client.open("test"))), "no_account");
  await tab.evaluate(async (exportedKey) => {
    globalThis.client = await vireo.Client.importKey("test", exportedKey, "passphrase");
    await client.synchronize();
    await client.finishMaintenance();
  }, exportedKey);
  // The sender's device sends the message again when it runs.
  let texts: string[] | undefined;
  void tab
    .evaluate(() => readTexts(1))
    .then((value) => {
      texts = value;
    });
  while (!texts) await testbed.runCommand("evicted", ["timeline"]);
  assert.deepEqual(texts, ["after the eviction"]);
});

test("a tab stops although another has opened the profile right after the clearing", options, async () => {
  const { browser, account, leader } = await openTabs("recreated", 1);
  const [tab, session] = await Promise.all([testbed.openTab(browser), browser.newCDPSession(leader)]);
  await leader.evaluate(() => client.synchronize());
  const reading = await leader.evaluateHandle(() => ({ code: getCode(readTexts(1)) }));
  await session.send("Storage.clearDataForOrigin", { origin: testbed.webUrl, storageTypes: "all" });
  const newAccount = await tab.evaluate(async (url) => {
    globalThis.client = await vireo.Client.openOrCreate("test", url);
    return client.getAccountId();
  }, testbed.relays[0].url);
  assert.notEqual(newAccount, account);
  assert.equal(await reading.evaluate(({ code }) => code), "no_account");
  await tab.evaluate((account) => client.send(account, "stored"), newAccount);
  assert.deepEqual(await tab.evaluate(() => readTexts(1)), ["stored"]);
});
