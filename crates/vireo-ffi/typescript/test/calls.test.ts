/** The package's calls, with the command line as the other side. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { type AddressInfo, connect } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { after, before, test } from "node:test";
import { createServer } from "node:tls";
import { Testbed, TIMEOUT_MS } from "./support.js";

const testbed = new Testbed();
const options = { timeout: TIMEOUT_MS };
before(() => testbed.start(), options);
after(() => testbed.stop());

async function createUsers(name: string) {
  const [browser, peer] = await Promise.all([
    testbed.startBrowser(name),
    testbed.createAccount(name, testbed.relays[1]),
  ]);
  return { ...(await testbed.openClient(browser, testbed.relays[0])), browser, peer };
}

test("messages are sent, edited, deleted and read", options, async () => {
  const { tab, account, peer } = await createUsers("messages");
  await testbed.runCommand("messages", ["send", account, "héllo 🐦", "--wait"]);
  const result = await tab.evaluate(async (peer) => {
    const received = await readTexts(1);
    const [request] = await client.listConversations();
    await client.acceptContact(peer);
    await client.markRead(peer);
    const first = await client.send(peer, "first", { idempotencyKey: "1", lifetime: 3_600_000 });
    const repeated = await client.send(peer, "first", { idempotencyKey: "1", lifetime: 3_600_000 });
    const [second, conflict] = await client.sendBatch([
      { recipient: peer, content: new TextEncoder().encode("second") },
      { recipient: peer, content: "other", idempotencyKey: "1" },
    ]);
    const edit = await client.editMessage(first.messageId ?? "", "edited");
    await client.deleteMessage(second?.saved?.messageId ?? "", "everyone");
    await client.enqueue([{ recipient: peer, content: "third" }]);
    await client.finishMaintenance();
    const outcomes = await client.waitForOutcomes([first.key, edit.key]);
    await client.refreshOutcomes();
    const [stored] = await client.readMessages([first.messageId ?? ""]);
    const [conversation] = await client.listConversations();
    const cursor = await client.synchronize();
    const historyLength = (await client.readHistory()).length;
    const texts = (await client.readConversation(peer)).map(({ content }) => new TextDecoder().decode(content));
    await client.deleteHistory(cursor);
    return {
      received,
      request: [request?.address, request?.isRequest, request?.unreadCount],
      conversation: [conversation?.isRequest, conversation?.unreadCount],
      isSameKey: first.key === repeated.key,
      conflict: conflict?.errorCode,
      statuses: [...outcomes, await client.getStatus(first.key)].map(({ status }) => status),
      stored: [stored?.revision, typeof stored?.expiresAtMs],
      texts,
      history: [historyLength > 0, await client.readHistory()],
    };
  }, peer);
  assert.deepEqual(result, {
    received: ["héllo 🐦"],
    request: [peer, true, 1],
    conversation: [false, 0],
    isSameKey: true,
    conflict: "key_conflict",
    statuses: ["delivered", "delivered", "delivered"],
    stored: [1, "number"],
    texts: ["third", "edited", "héllo 🐦"],
    history: [true, []],
  });
  await tab.evaluate(async (peer) => client.waitForOutcome((await client.send(peer, "last")).key), peer);
  const conversation = await testbed.runCommand("messages", ["conversation", account]);
  assert.deepEqual(conversation.map(({ text }) => text).sort(), ["edited", "héllo 🐦", "last", "third"]);
});

test("attachments are transferred with progress, retained and deleted", options, async () => {
  const { tab, account, peer } = await createUsers("files");
  const [path, content] = [join(testbed.directory, "file.bin"), randomBytes(3_000_001)];
  writeFileSync(path, content);
  await testbed.runCommand("files", ["send", account, "a file", "--attach", path, "--wait"]);
  const { uploadedId, ...result } = await tab.evaluate(async (peer) => {
    await readTexts(1);
    const attachment = await client.getAttachment((await client.readConversation(peer))[0]?.attachments[0]?.id ?? "");
    const byteCounts: number[] = [];
    const blob = await client.downloadAttachment(attachment, {
      progress: (state) => byteCounts.push(state.transferredBytes),
    });
    const uploaded = await client.uploadAttachment(new Blob([blob, "!"]), "../copy.bin");
    await client.waitForOutcome((await client.send(peer, "", { attachments: [uploaded] })).key);
    await client.retainAttachment(attachment);
    const small = await client.uploadAttachmentBytes("small", "small.txt");
    const text = new TextDecoder().decode(await client.downloadAttachmentBytes(small));
    await client.deleteAttachment(small.id);
    return {
      uploadedId: uploaded.id,
      hasProgress: byteCounts.some((count) => count > 0 && count < blob.size),
      text,
      emptySize: (await client.downloadAttachment(await client.uploadAttachment(new Blob(), "empty"))).size,
      lengths: (await client.listAttachments()).map(({ length }) => length).sort(),
      code: await getCode(client.downloadAttachment(small)),
    };
  }, peer);
  const lengths = [0, 3_000_001, 3_000_002];
  assert.deepEqual(result, { hasProgress: true, text: "small", emptySize: 0, lengths, code: "attachment_unavailable" });
  await testbed.readMessages("files");
  await testbed.runCommand("files", ["attachment", "download", uploadedId, "--output", path, "--overwrite"]);
  assert.ok(readFileSync(path).equals(Buffer.concat([content, Buffer.from("!")])));
});

test("a group is created and changed", options, async () => {
  const { tab, account, peer } = await createUsers("groups");
  const group = await tab.evaluate((peer) => client.createGroup("Birds", [peer]), peer);
  const messageId = await tab.evaluate(async (group) => {
    const { key, messageId } = await client.send(group, "to all");
    await client.waitForOutcome(key);
    return messageId ?? "";
  }, group);
  const [message] = await testbed.readMessages("groups");
  assert.deepEqual([message?.text, message?.group], ["to all", group]);
  await testbed.runCommand("groups", ["group", "accept", group]);
  await testbed.runCommand("groups", ["send", group, "reply", "--wait"]);
  const [created] = await testbed.runCommand("groups", ["group", "create", "Other", "--member", account]);
  const result = await tab.evaluate(
    async ({ group, peer, messageId, otherGroup }) => {
      const texts = await readTexts(1);
      const outcomes = (await client.listMemberOutcomes(messageId)).map(({ status }) => status);
      await client.setAdmins(group, [peer]);
      const adminCount = (await client.getGroup(group)).admins.length;
      await client.removeMembers(group, [peer]);
      const memberCounts = [(await client.getGroup(group)).members.length];
      await client.addMembers(group, [peer]);
      memberCounts.push((await client.getGroup(group)).members.length);
      for await (const entry of vireo.streamTimeline(client)) if (entry.group === otherGroup) break;
      await client.acceptGroup(otherGroup);
      await client.leaveGroup(otherGroup);
      const groups = (await client.listGroups()).map(({ name, status }) => `${name} ${status}`);
      return { texts, outcomes, adminCount, memberCounts, groups };
    },
    { group, peer, messageId, otherGroup: created?.group as string },
  );
  assert.deepEqual(result, {
    texts: ["reply"],
    outcomes: ["delivered"],
    adminCount: 2,
    memberCounts: [1, 2],
    groups: ["Birds member", "Other removed"],
  });
});

test("addresses, contacts and settings are stored, and the account moves and closes", options, async () => {
  const { tab, account, peer } = await createUsers("settings");
  await testbed.runCommand("settings", ["send", account, "unwanted", "--wait"]);
  const result = await tab.evaluate(
    async ({ peer, relay }) => {
      const address = await client.claimAddress(" Alice ");
      const peerId = await client.resolveAddress(peer);
      await client.setContact("__proto__", peerId);
      const contacts = [
        (await client.listContacts()).get("__proto__") === peerId,
        await client.removeContact("__proto__"),
      ];
      await client.setStandbyPreferences([await client.discoverRelay(relay.url)], { anyRelay: false });
      await client.setPushSubscription(null);
      await readTexts(1);
      await client.reportSender(peerId, { reason: "spam" });
      await client.setBlocked(peerId, true);
      await client.retryNow();
      return {
        addresses: [address, await client.getAddress(), await client.findAddress(peerId)],
        hasPin: (await client.listAddresses()).has(peer),
        contacts,
        standby: await client.getStandbyPreferences(),
        home: (await client.moveTo(relay.url)).home,
      };
    },
    { peer, relay: testbed.relays[2] },
  );
  assert.deepEqual(result, {
    addresses: ["alice@relay-0.test", "alice@relay-0.test", peer],
    hasPin: true,
    contacts: [true, true],
    standby: { preferredHomes: [testbed.relays[2].id], anyRelay: false },
    home: testbed.relays[2].id,
  });
  const [outcome] = await testbed.runCommand("settings", ["send", "alice@relay-0.test", "blocked", "--wait"]);
  assert.equal(outcome?.reason, "sender_blocked");
  assert.equal(await tab.evaluate(() => client.closeAccount().then(() => client.isAccountClosed())), true);
});

test("devices are linked in both directions, and revoked", options, async () => {
  const { tab, peer } = await createUsers("devices");
  const request = await tab.evaluateHandle(({ url, peer }) => vireo.LinkRequest.create("linked", url, peer), {
    url: testbed.relays[0].url,
    peer,
  });
  await testbed.runCommand("devices", ["device", "approve", await request.evaluate((request) => request.getCode())]);
  const linked = await request.evaluateHandle((request) => request.waitForApproval());
  assert.equal(await linked.evaluate((linked) => linked.getAddress()), peer);

  const result = await tab.evaluate(async (url) => {
    const request = await vireo.LinkRequest.create("second", url, await client.getAccountId());
    const device = await client.approveLink(await request.getCode());
    const second = await request.waitForApproval();
    const imported = await vireo.Client.importKey("third", await client.exportKey("passphrase"), "passphrase");
    await imported.revokeDevice(device);
    const devices = await client.listDevices();
    return {
      isSameDevice: device === (await second.getDeviceId()),
      deviceCount: devices.length,
      isRevoked: devices.filter(({ revoked }) => revoked).map(({ id }) => id === device),
      code: await getCode(second.getRoute()),
    };
  }, testbed.relays[0].url);
  assert.deepEqual(result, { isSameDevice: true, deviceCount: 3, isRevoked: [true], code: "unauthorized" });
});

test("a relay is reached over TLS", options, async () => {
  const { tab } = await createUsers("tls");
  const values = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=localhost -keyout -";
  const pem = execFileSync("openssl", values.split(" "), { stdio: ["ignore", "pipe", "ignore"] });
  const { hostname, port } = new URL(testbed.relays[2].url);
  const proxy = createServer({ key: pem, cert: pem }, (socket) =>
    pipeline(socket, connect(Number(port), hostname), socket, () => {}),
  );
  await once(proxy.unref().listen(0, "127.0.0.1"), "listening");
  const url = `https://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  assert.equal(await tab.evaluate((url) => client.discoverRelay(url), url), testbed.relays[2].id);
});

test("an ephemeral message reaches another profile", options, async () => {
  const { tab, account } = await createUsers("ephemerals");
  const result = await tab.evaluate(async (url) => {
    const other = await vireo.Client.openOrCreate("other", url);
    const stream = await other.openEphemerals();
    // It is lost until the recipient has subscribed.
    const timer = setInterval(async () => client.sendEphemeral(await other.getAccountId(), "typing"), 100);
    const { sender, content } = await stream.nextMessage().finally(() => clearInterval(timer));
    return [sender, new TextDecoder().decode(content)];
  }, testbed.relays[2].url);
  assert.deepEqual(result, [account, "typing"]);
});

test("bad input and an abort fail only their call", options, async () => {
  const { tab, peer } = await createUsers("input");
  const codes = await tab.evaluate(async (peer) => {
    const send = client.send as (...values: unknown[]) => Promise<unknown>;
    const invalidCalls = [
      send(peer),
      send(42, "text"),
      send("nobody", "text"),
      send(peer, "text", { idempotency_key: "1" }),
      send(peer, "text", { lifetime: -1 }),
      send(peer, "text", {}, {}),
      send(peer, () => {}),
      client.deleteMessage("id", "all" as "everyone"),
      client.readHistory({ after: { incarnation: 1, position: 0.5 } }),
      vireo.Client.open("../test"),
    ];
    const invalidCodes = [...new Set(await Promise.all(invalidCalls.map(getCode)))];
    const timeline = await client.openTimeline({ after: await client.synchronize() });
    const aborted = await timeline.nextEntries({ signal: AbortSignal.timeout(50) }).catch((error) => error.name);
    await client.send(await client.getAccountId(), "after the abort");
    const [entry] = await timeline.nextEntries();
    return [
      ...invalidCodes,
      aborted,
      entry?.kind,
      await getCode(client.send(peer, new Uint8Array(1 << 20))),
      await getCode(vireo.Client.open("missing")),
      await client.close().then(() => getCode(client.listOutbox())),
    ];
  }, peer);
  assert.deepEqual(codes, ["invalid_argument", "TimeoutError", "message", "too_large", "no_account", "closed"]);
});

// Last, because it ends a relay.
test("without a home, messages wait in the outbox and can be cancelled", options, async () => {
  const relay = testbed.relays[2];
  const { tab, account } = await testbed.openClient(await testbed.startBrowser("offline"), relay);
  await tab.evaluate(() => client.close());
  for (const { pid } of relay.nodes) process.kill(pid, "SIGKILL");
  const result = await tab.evaluate(async (recipient) => {
    globalThis.client = await vireo.Client.open("test");
    const [id] = await client.enqueue(["cancelled", "kept"].map((content) => ({ recipient, content })));
    await client.cancelMessage(id ?? 0);
    while (!(await client.getLastError())) await new Promise((resolve) => setTimeout(resolve, 20));
    return (await client.listOutbox()).map(({ excerpt }) => new TextDecoder().decode(excerpt));
  }, account);
  assert.deepEqual(result, ["kept"]);
});
