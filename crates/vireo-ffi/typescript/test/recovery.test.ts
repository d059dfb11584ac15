/** What needs the directory, which a browser reaches through other relays while its home is down. */

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Testbed, TIMEOUT_MS } from "./support.js";

const testbed = new Testbed();
const options = { timeout: TIMEOUT_MS };
before(() => testbed.start(), options);
after(() => testbed.stop());

test("an account is recovered with a device and with a key, and another browser finds it", options, async () => {
  const [firstHome, secondHome, thirdHome] = testbed.relays;
  const [browser, otherBrowser] = await Promise.all([testbed.startBrowser("first"), testbed.startBrowser("second")]);
  const { tab, account } = await testbed.openClient(browser, firstHome);
  const exportedKey = await tab.evaluate(() => client.exportKey("passphrase"));
  const otherTab = await testbed.openTab(otherBrowser);
  await otherTab.evaluate(async (exportedKey) => {
    await (await vireo.Client.importKey("test", exportedKey, "passphrase")).close();
  }, exportedKey);
  await testbed.createAccount("peer", thirdHome);
  await testbed.runCommand("peer", ["send", account, "before", "--wait"]);

  const route = await tab.evaluate((url) => client.recoverAt(url), secondHome.url);
  assert.deepEqual([route.home, route.incarnation], [secondHome.id, 2]);
  await testbed.runCommand("peer", ["send", account, "after", "--wait"]);
  assert.deepEqual(await tab.evaluate(() => readTexts(2)), ["before", "after"]);
  assert.equal(await tab.evaluate((url) => client.fetchArchive(url), firstHome.url), 0);

  for (const { pid } of firstHome.nodes) process.kill(pid, "SIGKILL");
  const foundRoute = await otherTab.evaluate(async () => {
    globalThis.client = await vireo.Client.open("test");
    return client.getRoute();
  });
  assert.deepEqual(foundRoute, route);

  const result = await otherTab.evaluate(
    async ({ exportedKey, url }) => {
      const recovered = await vireo.Client.recoverFromKey("recovered", exportedKey, "passphrase", url);
      return [
        (await recovered.getRoute()).home,
        (await recovered.listDevices()).filter(({ revoked }) => !revoked).length,
      ];
    },
    { exportedKey, url: thirdHome.url },
  );
  assert.deepEqual(result, [thirdHome.id, 1]);
  assert.equal(await tab.evaluate(() => getCode(client.getRoute())), "unauthorized");
});
