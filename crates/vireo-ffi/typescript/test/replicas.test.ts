/** A relay of three nodes. */

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Testbed, TIMEOUT_MS } from "./support.js";

const testbed = new Testbed();
before(() => testbed.start("--relays", "1", "--replicas", "3"), { timeout: TIMEOUT_MS });
after(() => testbed.stop());

test("each node's URL finds the leader, and a client follows a failover", { timeout: TIMEOUT_MS }, async () => {
  const [relay] = testbed.relays;
  const { tab, account } = await testbed.openClient(await testbed.startBrowser("replicas"), relay);
  const ids = await tab.evaluate((urls) => Promise.all(urls.map((url) => client.discoverRelay(url))), relay.urls);
  assert.deepEqual(ids, [relay.id, relay.id, relay.id]);

  await tab.evaluate((account) => client.send(account, "before"), account);
  const isLeader = async (url: string) => (await fetch(`${url.replace("https", "http")}/v1/info`)).ok;
  const leader = relay.nodes[(await Promise.all(relay.urls.map(isLeader))).indexOf(true)];
  assert.ok(leader);
  process.kill(leader.pid, "SIGKILL");
  await tab.evaluate((account) => client.send(account, "after"), account);
  assert.deepEqual(await tab.evaluate(() => readTexts(2)), ["before", "after"]);
});
