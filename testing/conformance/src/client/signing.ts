/** Binary encoding, ids and signatures, as specified in docs/protocol.md. */

import {
  createHash,
  createPublicKey,
  generateKeyPairSync,
  type KeyObject,
  randomBytes,
  sign,
  verify,
} from "node:crypto";
import { bech32m } from "@scure/base";
import type {
  CommittedRoute,
  DeviceList,
  Envelope,
  Login,
  Message,
  RelayDescriptor,
  Route,
  Signed,
  StandbyPolicy,
} from "./types.js";

const PUBLIC_KEY_BYTES = 32;
export const COPIES_PER_SIGNATURE = 32;

export function decodeId(id: string): Buffer {
  return Buffer.from(bech32m.decodeToBytes(id).bytes);
}

export function exportPublicKey(key: KeyObject): Buffer {
  return key.export({ type: "spki", format: "der" }).subarray(-PUBLIC_KEY_BYTES);
}

function encodeInteger(value: number): Buffer {
  const bytes = [];
  let remainder = value;
  for (; remainder >= 128; remainder = Math.floor(remainder / 128)) bytes.push((remainder % 128) + 128);
  return Buffer.from([...bytes, remainder]);
}

function encodeString(text: string): Buffer {
  return Buffer.concat([encodeInteger(Buffer.byteLength(text)), Buffer.from(text)]);
}

function encodeList<T>(items: T[], encodeItem: (item: T) => Buffer): Buffer {
  return Buffer.concat([encodeInteger(items.length), ...items.map(encodeItem)]);
}

interface RecordFormat<T> {
  domain: string;
  encodeFields(record: T): Buffer[];
}

const COMMITTED_ROUTE: RecordFormat<Route> = {
  domain: "vireo/committed-route/1",
  encodeFields: (route) => [
    decodeId(route.account),
    encodeInteger(route.version),
    encodeInteger(route.incarnation),
    decodeId(route.home),
    encodeInteger(route.hop ? 2 * route.hop.count + Number(route.hop.any_relay) : Number(route.standby)),
  ],
};

const ANY_RELAY = bech32m.encode("relay", bech32m.toWords(Buffer.alloc(PUBLIC_KEY_BYTES)));

/** One signature of the account covers all hops of a version to one home, or to any relay. */
export const ROUTE: RecordFormat<Route> = {
  domain: "vireo/route/1",
  encodeFields: (route) =>
    COMMITTED_ROUTE.encodeFields(
      route.hop
        ? { ...route, home: route.hop.any_relay ? ANY_RELAY : route.home, hop: { ...route.hop, count: 1 } }
        : route,
    ),
};

export const STANDBY_POLICY: RecordFormat<StandbyPolicy> = {
  domain: "vireo/standby-policy/1",
  encodeFields: (policy) => [
    decodeId(policy.account),
    encodeInteger(policy.version),
    encodeInteger(policy.incarnation),
    encodeList(policy.preferred_homes, ({ home, signature }) =>
      Buffer.concat([decodeId(home), Buffer.from(signature, "base64")]),
    ),
    Buffer.of(Number(policy.any_relay !== null)),
    Buffer.from(policy.any_relay ?? "", "base64"),
  ],
};

export const DEVICE_LIST: RecordFormat<DeviceList> = {
  domain: "vireo/device-list/1",
  encodeFields: (list) => [
    decodeId(list.account),
    encodeInteger(list.version),
    encodeList(list.devices, (device) =>
      Buffer.concat([
        decodeId(device.id),
        Buffer.from(device.encryption_key, "base64"),
        Buffer.of(Number(device.revoked)),
      ]),
    ),
  ],
};

export const LOGIN: RecordFormat<Login> = {
  domain: "vireo/login/1",
  encodeFields: (login) => [
    decodeId(login.relay),
    Buffer.from(login.nonce, "base64"),
    decodeId(login.account),
    decodeId(login.device),
  ],
};

const ENVELOPE_ROOT: RecordFormat<Buffer> = { domain: "vireo/envelope/1", encodeFields: (root) => [root] };

const DESCRIPTOR: RecordFormat<RelayDescriptor> = {
  domain: "vireo/relay-descriptor/1",
  encodeFields: (descriptor) => [
    decodeId(descriptor.relay),
    encodeInteger(descriptor.version),
    encodeList(descriptor.client_urls, encodeString),
    encodeList(descriptor.peer_addresses, encodeString),
    encodeList(descriptor.protocol_versions, encodeInteger),
  ],
};

function encodeSignedBytes<T>(federation: string, format: RecordFormat<T>, record: T): Buffer {
  return Buffer.concat([encodeString(format.domain), decodeId(federation), ...format.encodeFields(record)]);
}

function verifyRecord<T>(
  federation: string,
  format: RecordFormat<T>,
  signer: string,
  record: T,
  signature: string,
): void {
  const key = createPublicKey({
    format: "jwk",
    key: { kty: "OKP", crv: "Ed25519", x: decodeId(signer).toString("base64url") },
  });
  if (!verify(null, encodeSignedBytes(federation, format, record), key, Buffer.from(signature, "base64"))) {
    throw new Error(`invalid ${format.domain} signature by ${signer} on ${JSON.stringify(record)}`);
  }
}

/** Returns the route, or throws unless both the account and the directory have signed it. */
export function verifyRoute(federation: string, committed: CommittedRoute): Route {
  verifyRecord(federation, ROUTE, committed.route.account, committed.route, committed.account_signature);
  verifyRecord(federation, COMMITTED_ROUTE, federation, committed.route, committed.directory_signature);
  return committed.route;
}

/** Returns the descriptor, or throws unless `relay` has signed it. */
export function verifyDescriptor(federation: string, relay: string, signed: Signed<RelayDescriptor>): RelayDescriptor {
  verifyRecord(federation, DESCRIPTOR, relay, signed.record, signed.signature);
  return signed.record;
}

function formatMessageKey(hexDigits: string): string {
  return hexDigits.replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

/** Returns a random UUIDv7 for `timestamp`, in Unix milliseconds, that 2^60 valid keys follow. */
export function createMessageKey(timestamp: number): string {
  const bytes = randomBytes(16);
  bytes.writeUIntBE(timestamp, 0, 6);
  bytes[6] = 0x70 | (bytes.readUInt8(6) & 0x0f);
  bytes[8] = 0x80 | (bytes.readUInt8(8) & 0x1f);
  return formatMessageKey(bytes.toString("hex"));
}

export function addKeyOffset(key: string, offset: number): string {
  return formatMessageKey((BigInt(`0x${key.replaceAll("-", "")}`) + BigInt(offset)).toString(16).padStart(32, "0"));
}

function computeDigest({ flow, key, ciphertext }: Message): Buffer {
  return createHash("sha256")
    .update(Buffer.of(0))
    .update(Buffer.concat([flow.sender, flow.device, flow.recipient].map(decodeId)))
    .update(key.replaceAll("-", ""), "hex")
    .update(ciphertext, "base64")
    .digest();
}

/** Returns the Merkle root of the non-empty `envelopes`, and extends the proof of each. */
function buildTree(envelopes: Envelope[]): Buffer {
  const [first] = envelopes;
  if (first && envelopes.length === 1) return computeDigest(first.message);
  const middle = Math.floor(envelopes.length / 2);
  const [left, right] = [buildTree(envelopes.slice(0, middle)), buildTree(envelopes.slice(middle))];
  for (const [index, { proof }] of envelopes.entries()) proof.push((index < middle ? right : left).toString("base64"));
  return createHash("sha256")
    .update(Buffer.concat([Buffer.of(1), ...[left, right].sort(Buffer.compare)]))
    .digest();
}

/** A new Ed25519 key that signs records for one federation. */
export class Signer {
  readonly id: string;
  private readonly keys = generateKeyPairSync("ed25519");

  constructor(
    prefix: "vireo" | "device",
    readonly federation: string,
  ) {
    this.id = bech32m.encode(prefix, bech32m.toWords(exportPublicKey(this.keys.publicKey)));
  }

  signRecord<T>(format: RecordFormat<T>, record: T): Signed<T> {
    const signature = sign(null, encodeSignedBytes(this.federation, format, record), this.keys.privateKey);
    return { record, signature: signature.toString("base64") };
  }

  signMessage(message: Message): Envelope {
    return { message, proof: [], signature: this.signRecord(ENVELOPE_ROOT, computeDigest(message)).signature };
  }

  signCopies(messages: Message[]): Envelope[] {
    const envelopes = messages.map((message): Envelope => ({ message, proof: [], signature: "" }));
    for (let start = 0; start < envelopes.length; start += COPIES_PER_SIGNATURE) {
      const block = envelopes.slice(start, start + COPIES_PER_SIGNATURE);
      const { signature } = this.signRecord(ENVELOPE_ROOT, buildTree(block));
      for (const envelope of block) envelope.signature = signature;
    }
    return envelopes;
  }
}
