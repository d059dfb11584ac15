/** Single HTTPS attempts to relays whose certificate key is their relay id. */

import type { IncomingMessage } from "node:http";
import https from "node:https";
import { text } from "node:stream/consumers";
import tls from "node:tls";
import { decodeId, exportPublicKey } from "./signing.js";
import type { Problem, Submit } from "./types.js";

const REQUEST_TIMEOUT_MS = 3000;

export interface Relay {
  id: string;
  urls: string[];
}

export interface Request {
  method: "GET" | "POST" | "PUT";
  path: string;
  body?: unknown;
  /** The account on whose behalf the request is made. It is recorded, not sent. */
  account?: string;
  /** The submits that a request with many copies stands for. They are recorded, not sent. */
  submits?: Submit[];
}

/** One attempt. `start` and `end` are monotonic Unix milliseconds; `status` is 0 if no response arrived. */
export interface Exchange extends Request {
  relay: string;
  url: string;
  start: number;
  end: number;
  status: number;
  response: unknown;
}

/** A relay's refusal, or a transport failure with the code `no_response`. */
export class RequestError extends Error {
  constructor(readonly problem: Problem) {
    super(`${problem.code}: ${problem.detail}`);
  }
}

export function getTime(): number {
  return performance.timeOrigin + performance.now();
}

/** Creates an agent that releases a connection to a request only after checking the certificate's key. */
function createPinnedAgent(relayId: string): https.Agent {
  const createConnection = (
    options: tls.ConnectionOptions,
    callback: (error: Error | null, socket?: tls.TLSSocket) => void,
  ) => {
    const socket = tls.connect({
      host: options.host,
      port: options.port,
      minVersion: "TLSv1.3",
      rejectUnauthorized: false,
    });
    socket.setNoDelay().setTimeout(REQUEST_TIMEOUT_MS, () => socket.destroy(new Error("TLS handshake timed out")));
    socket.once("error", callback).once("secureConnect", () => {
      const key = socket.getPeerX509Certificate()?.publicKey;
      if (key?.asymmetricKeyType === "ed25519" && exportPublicKey(key).equals(decodeId(relayId))) {
        callback(null, socket.setTimeout(0).off("error", callback));
      } else {
        socket.destroy(new Error(`certificate key is not ${relayId}`));
      }
    });
  };
  return Object.assign(new https.Agent({ keepAlive: true }), { createConnection });
}

export class Transport {
  private readonly pools = new Map<string, { agent: https.Agent; urlIndex: number; leaderUrl?: string }>();

  constructor(private readonly recordExchange?: (exchange: Exchange) => void) {}

  /**
   * Makes one attempt. After a transport failure or `unavailable`, the next attempt uses the URL in `Vireo-Leader`,
   * which an outdated `relay.urls` may lack, or else the relay's next URL.
   */
  async sendRequest<T>(relay: Relay, request: Request, token?: string): Promise<T> {
    const poolKey = [relay.id, ...relay.urls].join(" ");
    const pool = this.pools.get(poolKey) ?? { agent: createPinnedAgent(relay.id), urlIndex: 0 };
    this.pools.set(poolKey, pool);
    const { agent, urlIndex } = pool;
    const url = pool.leaderUrl ?? relay.urls[urlIndex];
    if (url === undefined) throw new Error(`relay ${relay.id} has no client URL`);
    const headers = { "content-type": "application/json", ...(token && { authorization: `Bearer ${token}` }) };
    const start = getTime();
    let status = 0;
    let responseText: string;
    let leaderUrl: string | undefined;
    try {
      const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
      const incoming = await new Promise<IncomingMessage>((resolve, reject) => {
        https
          .request(url + request.path, { method: request.method, agent, headers, signal }, resolve)
          .on("error", reject)
          .end(JSON.stringify(request.body));
      });
      responseText = await text(incoming);
      status = incoming.statusCode ?? 0;
      leaderUrl = incoming.headersDistinct["vireo-leader"]?.[0];
    } catch (error) {
      responseText = JSON.stringify({ code: "no_response", detail: String(error) });
    }
    const response = JSON.parse(responseText || "null");
    this.recordExchange?.({ ...request, relay: relay.id, url, start, end: getTime(), status, response });
    if (status >= 200 && status < 300) return response;
    if (status === 0 || response.code === "unavailable") {
      pool.urlIndex = (urlIndex + 1) % relay.urls.length;
      pool.leaderUrl = leaderUrl;
    }
    throw new RequestError(response);
  }
}
