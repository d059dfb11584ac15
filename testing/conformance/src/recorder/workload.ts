/** What the devices do. Responses are judged by the checker, not here. */

import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import type { Device } from "../client/device.js";
import { type Relay, type Request, RequestError } from "../client/transport.js";
import type { Submit } from "../client/types.js";
import type { Random } from "./random.js";

const SKEW = 3;
const MAX_BURST_SIZE = 4;
const RESUBMIT_BUFFER_SIZE = 256;
const SUBMIT_REFUSALS = ["key_conflict", "key_too_old", "key_out_of_order", "after_not_saved", "stale_incarnation"];

/** Resolves to `undefined` if `request` is refused with one of `codes`, or with any code if there is no list. */
export async function ignoreRefusal<T>(request: Promise<T>, codes?: string[]): Promise<T | undefined> {
  try {
    return await request;
  } catch (error) {
    if (error instanceof RequestError && (codes?.includes(error.problem.code) ?? true)) return undefined;
    throw error;
  }
}

/** One iteration of a task. */
type Step = () => Promise<unknown>;

export async function repeatStep(
  step: Step,
  meanIntervalMs: number,
  random: Random,
  signal: AbortSignal,
): Promise<void> {
  while (!signal.aborted) {
    await step();
    await sleep(2 * meanIntervalMs * random.drawFraction());
  }
}

/** Sends pipelined bursts and copies, races two contents under one key, and repeats or alters earlier submits. */
export function createSendStep(device: Device, recipients: string[], random: Random): Step {
  const submits: Submit[] = [];
  const sendSubmit = ({ envelope, incarnation, after }: Submit) =>
    ignoreRefusal(device.submitEnvelope(envelope, incarnation, after), SUBMIT_REFUSALS);
  const alterSubmit = (submit: Submit): Submit => ({
    ...submit,
    envelope: device.signer.signMessage({ ...submit.envelope.message, ciphertext: randomBytes(24).toString("base64") }),
  });
  return async () => {
    const recipient = random.chooseItem(recipients, SKEW);
    const burst: Submit[] = [];
    for (let count = Math.floor(random.drawFraction() * MAX_BURST_SIZE); count >= 0; count--) {
      const after = burst.at(-1)?.envelope.message.key ?? null;
      burst.push({
        envelope: device.createEnvelope(recipient, randomBytes(24)),
        after,
        incarnation: device.route.incarnation,
      });
    }
    const conflicts = random.drawFraction() < 0.1 ? burst.map(alterSubmit) : [];
    const results = await Promise.all([...burst, ...conflicts].map(sendSubmit));
    for (const [index, submit] of burst.entries()) if (!results[index]) await sendSubmit(submit);
    submits.unshift(...burst);
    if (random.drawFraction() < 0.2) {
      const members = recipients.filter((member) => member === recipient || random.drawFraction() < 0.3);
      const parts = members.map((member, index): [string, Buffer] => [member, randomBytes(index % 2)]);
      const [request, copies] = device.createCopies(randomBytes(8), parts, randomBytes(16));
      await ignoreRefusal(device.submitCopies(request, copies), SUBMIT_REFUSALS);
      submits.unshift(...copies);
    }
    submits.splice(RESUBMIT_BUFFER_SIZE);

    const earlier = random.chooseItem(submits, SKEW);
    await random.chooseItem<Step>([
      () => sendSubmit(earlier),
      () => sendSubmit(alterSubmit(earlier)),
      () => ignoreRefusal(device.getStatus(earlier.envelope.message.key), ["not_found", "key_too_old"]),
    ])();
  };
}

/** Follows the timeline with long polls. */
export function createReadStep(device: Device): Step {
  let cursor = { incarnation: 1, position: 0 };
  return async () => {
    const page = await device.readTimeline(cursor.position, 500, cursor.incarnation);
    cursor = page.entries.at(-1) ?? cursor;
  };
}

/** Sends a new message or a read to every relay at once, former homes included, without retries. */
export function createProbeStep(device: Device, relays: Relay[], random: Random): Step {
  return () => {
    const body = {
      envelope: device.createEnvelope(device.account.id, randomBytes(24)),
      after: null,
      incarnation: device.route.incarnation,
    };
    const request = random.chooseItem<Request>([
      { method: "POST", path: "/v1/messages", body },
      { method: "GET", path: "/v1/account" },
    ]);
    return Promise.all(relays.map((relay) => ignoreRefusal(device.requestRelay(relay, request))));
  };
}

/** Moves to another relay, there and back at once, or to all relays concurrently, which includes a renewal. */
export function createMoveStep(device: Device, relays: Relay[], random: Random): Step {
  const raceMoves = (destinations: Relay[]) =>
    Promise.all(destinations.map((relay) => ignoreRefusal(device.moveAccount(relay), ["route_conflict"])));
  return () => {
    const home = random.chooseItem(relays.filter((relay) => relay.id === device.route.home));
    const others = relays.filter((relay) => relay !== home);
    return random.chooseItem<Step>([
      () => device.moveAccount(random.chooseItem(others)),
      () => device.moveAccount(random.chooseItem(others)).then(() => device.moveAccount(home)),
      () => raceMoves(others),
      () => raceMoves(relays),
    ])();
  };
}
