import assert from "node:assert/strict";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { registerAccount } from "../src/client/device.js";
import { verifyRoute } from "../src/client/signing.js";
import { type Request, Transport } from "../src/client/transport.js";
import { type Federation, startFederation, waitUntil } from "../src/recorder/federation.js";
import { ignoreRefusal } from "../src/recorder/workload.js";

async function startTemporaryFederation(context: TestContext, replicaCount: number): Promise<Federation> {
  const dataDirectory = await mkdtemp(join(tmpdir(), "vireo-conformance-"));
  const federation = await startFederation(dataDirectory, replicaCount, 3_600_000);
  context.after(() => federation.stopProcesses().then(() => rm(dataDirectory, { recursive: true })));
  return federation;
}

test("a client written from the documentation registers, submits, reads and follows a move", async (context) => {
  const [first, second, third] = (await startTemporaryFederation(context, 1)).relays;
  assert(first && second && third);
  const transport = new Transport();
  const [sender] = await registerAccount(transport, first);
  const [owner, reader] = await registerAccount(transport, second);
  const deliverText = async (text: string) => {
    const envelope = sender.createEnvelope(reader.account.id, Buffer.from(text));
    const { key } = await sender.submitEnvelope(envelope);
    await waitUntil(`${key} is delivered`, async () => (await sender.getStatus(key)).status === "delivered");
    return envelope;
  };

  const beforeMove = await deliverText("before the move");
  await owner.moveAccount(third);
  const afterMove = await deliverText("after the move");
  assert.equal((await sender.submitEnvelope(beforeMove)).status, "delivered");

  assert.equal(reader.route.home, second.id);
  const { entries } = await reader.readTimeline(0, 0);
  assert.equal(reader.route.home, third.id);
  assert.deepEqual(
    entries.map(({ event }) => event),
    [{ message: beforeMove }, { message: afterMove }],
  );
  await reader.requestHome({ method: "PUT", path: "/v1/timeline/cursor", body: { incarnation: 1, position: 2 } });

  const altered = { ...beforeMove.message, ciphertext: "AAAA" };
  await assert.rejects(sender.submitEnvelope({ ...beforeMove, message: altered }), /invalid_signature/);
  await assert.rejects(sender.submitEnvelope(sender.signer.signMessage(altered)), /key_conflict/);
  const { route } = await reader.getAccount();
  assert.throws(
    () => verifyRoute(reader.account.federation, { ...route, directory_signature: route.account_signature }),
    /committed-route/,
  );
  await assert.rejects(
    transport.sendRequest({ id: first.id, urls: second.urls }, { method: "GET", path: "/v1/info" }),
    /certificate key/,
  );
});

test("each of 70 copies in one submit arrives as the envelope that was signed", async (context) => {
  const [first, second] = (await startTemporaryFederation(context, 1)).relays;
  assert(first && second);
  const transport = new Transport();
  const [sender] = await registerAccount(transport, first);
  const [reader] = await registerAccount(transport, second);
  const parts = Array.from({ length: 70 }, (_, index): [string, Buffer] => [
    reader.account.id,
    Buffer.alloc(index % 3),
  ]);
  const [request, submits] = sender.createCopies(Buffer.from("head"), parts, Buffer.from("tail"));

  await waitUntil("every copy is delivered", async () => {
    const { results } = await sender.submitCopies(request, submits);
    return results.length === 70 && results.every(({ status }) => status === "delivered");
  });
  assert.deepEqual(
    (await reader.readTimeline(0, 0)).entries.map(({ event }) => event),
    submits.map(({ envelope }) => ({ message: envelope })),
  );
  await assert.rejects(sender.submitCopies({ ...request, body: { head: "", tail: "" } }, []), /invalid_signature/);
});

test("a client whose descriptor lists only a follower reaches the leader", async (context) => {
  const [relay] = (await startTemporaryFederation(context, 3)).relays;
  assert(relay);
  const request: Request = { method: "GET", path: "/v1/info" };
  let followerCount = 0;
  for (const url of relay.urls) {
    const transport = new Transport();
    const requestInfo = () => transport.sendRequest({ id: relay.id, urls: [url] }, request);
    if (await ignoreRefusal(requestInfo())) continue;
    followerCount++;
    await waitUntil(`the leader is reached through ${url}`, async () => !!(await ignoreRefusal(requestInfo())));
  }
  assert(followerCount > 0);
});

test("a federation that cannot start reports the cause", async (context) => {
  const dataDirectory = await mkdtemp(join(tmpdir(), "vireo-conformance-"));
  context.after(() => rm(dataDirectory, { recursive: true }));
  await assert.rejects(startFederation(dataDirectory, 6, 3_600_000), /--replicas/);
});
