/** The example page, with the command line as the other side. `SCREENSHOT_DIRECTORY` gets pictures of it. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import type { Page } from "playwright-core";
import { Testbed, TIMEOUT_MS } from "./support.js";

const MARKUP = '<img src="x" onerror="document.title = 1"><b>bold</b>';

const testbed = new Testbed();
before(() => testbed.start(), { timeout: TIMEOUT_MS });
after(() => testbed.stop());

async function takeScreenshot(page: Page, name: string): Promise<void> {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`) });
}

async function sendText(page: Page, text: string): Promise<void> {
  await page.getByLabel("Message").fill(text);
  await page.getByRole("button", { name: "Send" }).click();
  await page.locator("#messages .sent", { hasText: text }).getByText("delivered").waitFor();
}

test("a user signs up, writes to an address and a group, sends a photo, and moves", {
  timeout: 2 * TIMEOUT_MS,
}, async () => {
  const [browser, bob] = await Promise.all([
    testbed.startBrowser("alice"),
    testbed.createAccount("bob", testbed.relays[1]),
  ]);
  const page = await browser.newPage();
  await page.goto(testbed.webUrl);
  await page.getByPlaceholder("alice").fill("bob");
  await takeScreenshot(page, "sign-up");
  await page.getByLabel("Relay").first().selectOption("relay-1.test");
  await page.getByRole("button", { name: "Sign up" }).click();
  await page.getByRole("status").getByText(bob).waitFor();
  await page.getByPlaceholder("alice").fill("alice");
  await page.getByLabel("Relay").first().selectOption("relay-0.test");
  await page.getByRole("button", { name: "Sign up" }).click();
  await page.locator("#own-address").getByText("alice@relay-0.test").waitFor();

  await page.getByLabel("Address", { exact: true }).fill(bob);
  await page.getByRole("button", { name: "Chat", exact: true }).click();
  await sendText(page, "Hello, Bob");
  await testbed.runCommand("bob", ["send", "alice@relay-0.test", MARKUP]);
  await page.locator("#messages").getByText(MARKUP).waitFor();
  assert.deepEqual([await page.locator("img, b").count(), await page.title()], [0, "Vireo chat"]);

  const [photoPath, copyPath] = [join(testbed.directory, "photo.png"), join(testbed.directory, "copy.png")];
  const photo = await page.screenshot({ path: photoPath, clip: { x: 0, y: 0, width: 320, height: 200 } });
  await page.locator("#photo").setInputFiles(photoPath);
  await page.locator("#messages .sent:has(img)").getByText("delivered").waitFor();
  const attachment = (await testbed.readMessages("bob")).at(-1)?.attachments[0];
  await testbed.runCommand("bob", ["attachment", "download", attachment.id, "--output", copyPath]);
  assert.deepEqual(readFileSync(copyPath), photo);
  await testbed.runCommand("bob", ["send", "alice@relay-0.test", "A copy", "--attach", copyPath]);
  await page.waitForFunction(() => document.querySelector<HTMLImageElement>("[alt='copy.png']")?.naturalWidth === 320);

  await page.getByLabel("Home").selectOption("relay-2.test");
  await page.getByRole("status").getByText("has moved").waitFor();
  await sendText(page, "From my new home");
  await takeScreenshot(page, "desktop");

  await page.setViewportSize({ width: 375, height: 667 });
  await takeScreenshot(page, "phone-conversation");
  await page.getByLabel("Back").click();
  await page.getByText("New group").click();
  await page.getByLabel("Group name").fill("Birders");
  await page.getByLabel("Members").fill(bob);
  await takeScreenshot(page, "phone-list");
  await page.getByRole("button", { name: "Create" }).click();
  await page.locator("#title").getByText("Birders").waitFor();
  await sendText(page, "Hello, all");
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 375);

  const messages = await testbed.readMessages("bob");
  assert.deepEqual(
    messages.map(({ text }) => text),
    ["Hello, Bob", "", "From my new home", "Hello, all"],
  );
  const group = messages.at(-1)?.group;
  await testbed.runCommand("bob", ["group", "accept", group]);
  await testbed.runCommand("bob", ["send", group, "Hello, birders"]);
  await page.reload();
  await page.getByRole("button", { name: "Birders" }).click();
  await page.locator("#messages").getByText("Hello, birders").waitFor();
  await page.waitForFunction(
    (url) => document.querySelector<HTMLSelectElement>("#home")?.value === url,
    testbed.relays[2].url,
  );
});
