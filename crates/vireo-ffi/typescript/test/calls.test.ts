/** The package's calls, with the command line as the other side. */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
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
