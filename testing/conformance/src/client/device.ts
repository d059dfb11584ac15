/** The "minimal client" of docs/client-api.md. It treats ciphertext as opaque bytes. */

import { generateKeyPairSync } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { computeRank } from "./routes.js";
import {
  addKeyOffset,
  COPIES_PER_SIGNATURE,
  createMessageKey,
  DEVICE_LIST,
  exportPublicKey,
  LOGIN,
  ROUTE,
  Signer,
  STANDBY_POLICY,
  verifyDescriptor,
  verifyRoute,
} from "./signing.js";
import { getTime, type Relay, type Request, RequestError, type Transport } from "./transport.js";
import type {
  AccountInfo,
  CommittedRoute,
  CopyResult,
  DeviceList,
  Envelope,
  Placement,
  RelayDescriptor,
  Route,
  SavedMessage,
  Signed,
  Submit,
  SubmitMany,
  TimelinePage,
} from "./types.js";

const RETRY_TIMEOUT_MS = 120_000;
const RETRY_INTERVAL_MS = 100;
const RETRYABLE_CODES = [
  "no_response",
  "unauthorized",
  "moved",
  "moving",
  "overloaded",
  "unavailable",
  "rate_limited",
  "quota_exceeded",
];

async function retryRequest<T>(attempt: () => Promise<T>): Promise<T> {
  const deadline = getTime() + RETRY_TIMEOUT_MS;
  for (;;) {
    try {
      return await attempt();
    } catch (error) {
      if (!(error instanceof RequestError && RETRYABLE_CODES.includes(error.problem.code))) throw error;
      if (getTime() > deadline) throw new Error(`request still fails after ${RETRY_TIMEOUT_MS} ms`, { cause: error });
      await sleep(error.problem.retry_after_ms ?? RETRY_INTERVAL_MS);
    }
  }
}

/** One device, with the account key and its own, possibly stale, copy of the account's route. */
export class Device {
  private readonly tokens = new Map<string, string>();
  private lastKeyTimestamp = 0;

  constructor(
    private readonly transport: Transport,
    readonly account: Signer,
    readonly signer: Signer,
    public route: Route,
    private relay: Relay,
  ) {}

  /** Makes the next request to `relay` log in again. */
  deleteToken(relay: Relay): void {
    this.tokens.delete(relay.id);
  }

  /** Makes one attempt at `relay`, logging in first if necessary. */
  async requestRelay<T>(relay: Relay, request: Request): Promise<T> {
    const token = this.tokens.get(relay.id) ?? (await this.logIn(relay));
    try {
      return await this.transport.sendRequest<T>(relay, { ...request, account: this.account.id }, token);
    } catch (error) {
      if (error instanceof RequestError && error.problem.code === "unauthorized") this.deleteToken(relay);
      throw error;
    }
  }

  /** Repeats `request` until the home answers it, following `moved` errors. */
  requestHome<T>(request: Request): Promise<T> {
    return retryRequest(async () => {
      try {
        return await this.requestRelay<T>(await this.resolveHome(), request);
      } catch (error) {
        if (error instanceof RequestError && error.problem.route) this.updateRoute(error.problem.route);
        throw error;
      }
    });
  }

  createEnvelope(recipient: string, ciphertext: Buffer): Envelope {
    return this.signer.signMessage({
      flow: { sender: this.account.id, device: this.signer.id, recipient },
      key: this.assignKey(),
      ciphertext: ciphertext.toString("base64"),
    });
  }

  /** Returns a request that sends `head`, its own part and `tail` to each recipient, and the submits that it stands for. */
  createCopies(head: Buffer, parts: [recipient: string, part: Buffer][], tail: Buffer): [SubmitMany, Submit[]] {
    const [sender, device, firstKey] = [this.account.id, this.signer.id, this.assignKey()];
    const { incarnation } = this.route;
    const envelopes = this.signer.signCopies(
      parts.map(([recipient, part], index) => ({
        flow: { sender, device, recipient },
        key: addKeyOffset(firstKey, index),
        ciphertext: Buffer.concat([head, part, tail]).toString("base64"),
      })),
    );
    const request = {
      sender,
      device,
      first_key: firstKey,
      body: { head: head.toString("base64"), tail: tail.toString("base64") },
      copies: parts.map(([recipient, part]) => ({ recipient, part: part.toString("base64") })),
      signatures: envelopes.filter((_, index) => index % COPIES_PER_SIGNATURE === 0).map(({ signature }) => signature),
      incarnation,
    };
    return [request, envelopes.map((envelope) => ({ envelope, after: null, incarnation }))];
  }

  submitCopies(body: SubmitMany, submits: Submit[]): Promise<{ results: CopyResult[] }> {
    return this.requestHome({ method: "POST", path: "/v1/copies", body, submits });
  }

  private assignKey(): string {
    this.lastKeyTimestamp = Math.max(Date.now(), this.lastKeyTimestamp + 1);
    return createMessageKey(this.lastKeyTimestamp);
  }

  submitEnvelope(
    envelope: Envelope,
    incarnation = this.route.incarnation,
    after: string | null = null,
  ): Promise<SavedMessage> {
    return this.requestHome({ method: "POST", path: "/v1/messages", body: { envelope, after, incarnation } });
  }

  getStatus(key: string): Promise<SavedMessage> {
    return this.requestHome({ method: "GET", path: `/v1/messages/${key}` });
  }

  readTimeline(after: number, waitMs: number, incarnation = this.route.incarnation): Promise<TimelinePage> {
    return this.requestHome({
      method: "GET",
      path: `/v1/timeline?after=${after}&incarnation=${incarnation}&wait_ms=${waitMs}`,
    });
  }

  async getAccount(): Promise<AccountInfo> {
    const info = await this.requestHome<AccountInfo>({ method: "GET", path: "/v1/account" });
    this.updateRoute(info.route);
    return info;
  }

  signNextRoute(changes: Partial<Route>): Signed<Route> {
    const { account, version, incarnation, home } = this.route;
    return this.account.signRecord(ROUTE, {
      account,
      version: version + 1,
      incarnation,
      home,
      standby: false,
      ...changes,
    });
  }

  /** Lets a closing home move the account to one of `preferredHomes`, or else to any relay. */
  async setStandbyPolicy(preferredHomes: string[]): Promise<void> {
    const { account, version, incarnation, home } = this.route;
    const signHops = (destination: string, any_relay: boolean) =>
      this.account.signRecord(ROUTE, { ...this.route, home: destination, standby: true, hop: { count: 1, any_relay } })
        .signature;
    const body = this.account.signRecord(STANDBY_POLICY, {
      account,
      version,
      incarnation,
      preferred_homes: preferredHomes.map((id) => ({ home: id, signature: signHops(id, false) })),
      any_relay: signHops(home, true),
    });
    await this.requestHome({ method: "PUT", path: "/v1/account/standby-policy", body });
  }

  moveAccount(destination: Relay): Promise<void> {
    return this.placeAccount(destination, { route: this.signNextRoute({ home: destination.id }) });
  }

  async recoverAccount(destination: Relay, devices: Signed<DeviceList>): Promise<void> {
    const route = this.signNextRoute({ home: destination.id, incarnation: this.route.incarnation + 1 });
    await this.placeAccount(destination, { route, initial_state: { devices, standby_routes: [] } });
  }

  /** Repeats `placement` until `destination` reports it as complete. */
  placeAccount(destination: Relay, placement: Placement): Promise<void> {
    const request: Request = { method: "POST", path: "/v1/placements", body: { placement }, account: this.account.id };
    return retryRequest(async () => {
      const progress = await this.transport.sendRequest<{ complete?: CommittedRoute }>(destination, request);
      if (!progress.complete) throw new RequestError({ code: "moving", detail: JSON.stringify(progress) });
      this.updateRoute(progress.complete);
    });
  }

  private updateRoute(committed: CommittedRoute): void {
    const route = verifyRoute(this.account.federation, committed);
    if (route.account !== this.account.id)
      throw new Error(`expected a route of ${this.account.id}, got one of ${route.account}`);
    if (computeRank(route) > computeRank(this.route)) this.route = route;
  }

  private async resolveHome(): Promise<Relay> {
    const id = this.route.home;
    if (this.relay.id !== id) {
      const signed = await this.transport.sendRequest<Signed<RelayDescriptor>>(this.relay, {
        method: "GET",
        path: `/v1/relays/${id}`,
      });
      this.relay = { id, urls: verifyDescriptor(this.account.federation, id, signed).client_urls };
    }
    return this.relay;
  }

  private async logIn(relay: Relay): Promise<string> {
    const account = this.account.id;
    const { nonce } = await this.transport.sendRequest<{ nonce: string }>(relay, {
      method: "POST",
      path: "/v1/challenges",
    });
    const body = this.signer.signRecord(LOGIN, { relay: relay.id, nonce, account, device: this.signer.id });
    const { token } = await this.transport.sendRequest<{ token: string }>(relay, {
      method: "POST",
      path: "/v1/logins",
      body,
      account,
    });
    this.tokens.set(relay.id, token);
    return token;
  }
}

/** Registers a new account with two devices at `relay`. */
export async function registerAccount(transport: Transport, relay: Relay): Promise<[Device, Device]> {
  const { federation } = await retryRequest(() =>
    transport.sendRequest<{ federation: { id: string } }>(relay, { method: "GET", path: "/v1/info" }),
  );
  const account = new Signer("vireo", federation.id);
  const route = { account: account.id, version: 1, incarnation: 1, home: relay.id, standby: false };
  const createDevice = () => new Device(transport, account, new Signer("device", federation.id), route, relay);
  const devices: [Device, Device] = [createDevice(), createDevice()];
  const deviceList = account.signRecord(DEVICE_LIST, {
    account: account.id,
    version: 1,
    devices: devices.map((device) => ({
      id: device.signer.id,
      encryption_key: exportPublicKey(generateKeyPairSync("x25519").publicKey).toString("base64"),
      revoked: false,
    })),
  });
  await devices[0].placeAccount(relay, {
    route: account.signRecord(ROUTE, route),
    initial_state: { devices: deviceList, standby_routes: [] },
  });
  return devices;
}
