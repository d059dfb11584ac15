/** The phases of a run: faults and moves, a recovery, a drain, the final reads, and a rollback. */

import { randomBytes } from "node:crypto";
import { appendFile, readFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { type Device, registerAccount } from "../client/device.js";
import { getTime, type Relay, Transport } from "../client/transport.js";
import type { TimelinePage } from "../client/types.js";
import type { AppendRecord } from "../history.js";
import { injectFaults } from "./faults.js";
import { type Federation, type NodeProcess, type RelayGroup, waitUntil } from "./federation.js";
import type { Random } from "./random.js";
import {
  createMoveStep,
  createProbeStep,
  createReadStep,
  createSendStep,
  ignoreRefusal,
  repeatStep,
} from "./workload.js";

const ACCOUNT_COUNT = 12;
/** docs/recovery.md: the directory's receipt is "normally about a second old". */
const RECEIPT_DELAY_MS = 3000;

async function readAllPages(readPage: (after: number) => Promise<TimelinePage | undefined>): Promise<void> {
  let position = 0;
  await waitUntil("a timeline is read to its end", async () => {
    const page = await readPage(position);
    position = page?.entries.at(-1)?.position ?? position;
    return position === page?.last_position;
  });
}

/** Recovers the account from a running home, then reads the timeline that this home has kept. */
async function recoverAccount(device: Device, home: Relay, destination: Relay): Promise<void> {
  await device.recoverAccount(destination, (await device.getAccount()).devices);
  device.deleteToken(home);
  await readAllPages((after) =>
    ignoreRefusal(
      device.requestRelay(home, { method: "GET", path: `/v1/timeline?after=${after}&incarnation=1&archived=true` }),
    ),
  );
}

/** Of every three accounts, one allows any relay, one prefers a relay, and one has only standby routes. */
async function drainRelay(relay: RelayGroup, destinations: Relay[], owners: Device[]): Promise<void> {
  const homes = destinations.map(({ id }) => id);
  for (const [index, owner] of owners.filter((device) => device.route.home === relay.id).entries()) {
    if (index % 3 < 2) {
      await owner.setStandbyPolicy(homes.slice(0, index % 3));
    } else {
      const routes = homes.map((home) => owner.signNextRoute({ home, standby: true }));
      await owner.requestHome({ method: "PUT", path: "/v1/account/standby-routes", body: { routes } });
    }
  }
  // Only the leader accepts the command.
  await Promise.any(relay.nodes.map((node) => node.runAdminCommand("drain", "--wait")));
}

/** Restores every node of `device`'s home from a copy that lacks a saved message, and probes until one exits. */
async function rollBackRelay(
  relay: RelayGroup,
  device: Device,
  random: Random,
  appendRecord: AppendRecord,
): Promise<void> {
  // A single node would otherwise restore itself from its mirror, which the `rollback` fault covers.
  for (const node of relay.nodes.length === 1 ? relay.nodes : []) {
    await appendFile(node.description.config, "\n[mirror]\nenabled = false\ndiscard_copies = true\n");
  }
  const restartNodes = async (changeData: (node: NodeProcess) => Promise<void>) => {
    await Promise.all(relay.nodes.map((node) => node.killProcess()));
    await Promise.all(relay.nodes.map(changeData));
    for (const node of relay.nodes) node.startProcess();
  };
  await restartNodes((node) => node.createBackup());
  await device.submitEnvelope(device.createEnvelope(device.account.id, randomBytes(24)));
  await sleep(RECEIPT_DELAY_MS);
  await restartNodes((node) => node.restoreBackup());
  appendRecord({ type: "rolled_back", relay: relay.id, time: getTime() });
  const probeRelay = createProbeStep(device, [relay], random);
  await waitUntil("the restored relay reports the rollback", async () => {
    await probeRelay();
    const logs = await Promise.all(
      relay.nodes.filter((node) => !node.isRunning()).map((node) => readFile(node.logFile, "utf8")),
    );
    return logs.some((log) => log.includes("rollback detected"));
  });
}

export async function runScenario(
  federation: Federation,
  faultDurationMs: number,
  random: Random,
  appendRecord: AppendRecord,
): Promise<void> {
  const { relays } = federation;
  const findHome = (device: Device) => random.chooseItem(relays.filter(({ id }) => id === device.route.home));
  const listOthers = (device: Device) => relays.filter(({ id }) => id !== device.route.home);
  const transport = new Transport((exchange) => appendRecord({ type: "exchange", ...exchange }));
  const accounts = await Promise.all(
    Array.from({ length: ACCOUNT_COUNT }, () => registerAccount(transport, random.chooseItem(relays))),
  );
  // Only the first device moves an account. The second learns of each move from a redirect.
  const owners = accounts.map(([owner]) => owner);
  const accountIds = owners.map((owner) => owner.account.id);

  const load = new AbortController();
  const loadTasks = accounts.flat().flatMap((device, index) => {
    // Probes use the flow to the device's own account.
    const recipients = accountIds.filter((id) => id !== device.account.id);
    return [
      repeatStep(
        createSendStep(device, recipients, random.forkStream()),
        20 * (index + 1),
        random.forkStream(),
        load.signal,
      ),
      repeatStep(createReadStep(device), 100, random.forkStream(), load.signal),
      repeatStep(createProbeStep(device, relays, random.forkStream()), 300, random.forkStream(), load.signal),
    ];
  });
  const runPhases = async () => {
    const signal = AbortSignal.timeout(faultDurationMs);
    await Promise.all([
      injectFaults(federation, random.forkStream(), appendRecord, signal),
      ...owners.map((owner) =>
        repeatStep(createMoveStep(owner, relays, random.forkStream()), 1000, random.forkStream(), signal),
      ),
    ]);
    const recovered = random.chooseItem(owners, 3);
    await recoverAccount(recovered, findHome(recovered), random.chooseItem(listOthers(recovered)));
    const drained = random.chooseItem(owners);
    const drainedRelay = findHome(drained);
    await drainRelay(drainedRelay, listOthers(drained), owners);
    appendRecord({ type: "drained", relay: drainedRelay.id, time: getTime() });
    await sleep(1000);
  };
  await Promise.all([runPhases().finally(() => load.abort()), ...loadTasks]);

  await Promise.all(
    owners.map((owner) =>
      waitUntil(
        `${owner.account.id} has no pending message`,
        async () => (await owner.getAccount()).pending_message_count === 0,
      ),
    ),
  );
  appendRecord({ type: "settled", time: getTime() });
  await Promise.all(owners.map((owner) => readAllPages((after) => owner.readTimeline(after, 0))));
  await federation.waitUntilReady();
  const owner = random.chooseItem(owners);
  await rollBackRelay(findHome(owner), owner, random, appendRecord);
}
