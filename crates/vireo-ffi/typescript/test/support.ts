/** A federation from `vireo dev`, its command line, and tabs in Chromium. */

import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";
import { type Browser, type BrowserContext, chromium, type Page } from "playwright-core";
import type * as library from "../src/index.js";

/** The globals of a tab from `openTab`. */
declare global {
  var vireo: typeof library;
  var client: library.Client;
  /** Waits for `count` messages from the start of the timeline, and returns their texts. */
  function readTexts(count: number): Promise<string[]>;
  /** Returns the error code of `call`. */
  function getCode(call: Promise<unknown>): Promise<string>;
}

export const TIMEOUT_MS = 120_000;
const BINARY = process.env.VIREO_BINARY ?? join(import.meta.dirname, "../../../../../target/debug/vireo");
export const CHROMIUM_PATH = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
const CHROMIUM_OPTIONS = {
  executablePath: CHROMIUM_PATH,
  // For the test of TLS.
  ignoreHTTPSErrors: true,
};

export interface Relay {
  id: string;
  url: string;
  urls: string[];
  nodes: { pid: number }[];
}

// biome-ignore lint/suspicious/noExplicitAny: the fields depend on the command
export type JsonLine = Record<string, any>;

export class Testbed {
  readonly directory = mkdtempSync(join(tmpdir(), "vireo-browser-"));
  relays!: [Relay, Relay, Relay];
  webUrl!: string;
  readonly #browsers: (Browser | BrowserContext)[] = [];
  #stopFederation = async () => {};

  async start(...options: string[]): Promise<void> {
    const values = ["--data-dir", join(this.directory, "federation"), "--web-root", join(import.meta.dirname, "..")];
    const child = spawn(BINARY, ["--json", "dev", ...values, "--web-port", "0", ...options], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    const exit = once(child, "exit");
    this.#stopFederation = async () => {
      child.kill();
      await exit;
    };
    for await (const line of createInterface(child.stdout)) {
      ({ relays: this.relays, web_url: this.webUrl } = JSON.parse(line));
      if (this.webUrl) return;
      throw new Error(`vireo dev has failed: ${line}`);
    }
    throw new Error("vireo dev has exited");
  }

  async stop(): Promise<void> {
    await Promise.all([...this.#browsers.map((browser) => browser.close()), this.#stopFederation()]);
    rmSync(this.directory, { recursive: true, maxRetries: 3 });
  }

  async runCommand(profile: string, values: string[], input = ""): Promise<JsonLine[]> {
    const allValues = ["--json", "--profile", join(this.directory, profile), ...values];
    const result = promisify(execFile)(BINARY, allValues, { timeout: TIMEOUT_MS, maxBuffer: 1 << 28 });
    result.child.stdin?.end(input);
    return ((await result).stdout.match(/.+/g) ?? []).map((line) => JSON.parse(line));
  }

  /** Creates an account with the command line, and returns its address. */
  async createAccount(name: string, relay: Relay): Promise<string> {
    const [account] = await this.runCommand(name, ["account", "create", "--name", name, "--relay", relay.url]);
    return account?.address;
  }

  async readMessages(profile: string): Promise<JsonLine[]> {
    return (await this.runCommand(profile, ["timeline"])).filter((entry) => entry.kind === "message");
  }

  /** Starts a browser whose storage is on disk, in the directory `name`. A private one keeps it in memory. */
  async startBrowser(name: string): Promise<BrowserContext> {
    const browser = await chromium.launchPersistentContext(join(this.directory, `browser-${name}`), CHROMIUM_OPTIONS);
    browser.setDefaultTimeout(TIMEOUT_MS);
    this.#browsers.push(browser);
    return browser;
  }

  /** Opens an empty page that has imported the package. */
  async openTab(browser: BrowserContext): Promise<Page> {
    const tab = await browser.newPage();
    await tab.goto(`${this.webUrl}/relays.json`);
    await tab.evaluate(async (url) => {
      globalThis.vireo = await import(url);
      globalThis.readTexts = async (count) => {
        const texts = [];
        for await (const { message } of vireo.streamTimeline(client)) {
          if (message && texts.push(new TextDecoder().decode(message.content)) === count) break;
        }
        return texts;
      };
      globalThis.getCode = (call) => call.then(() => "no error").catch((error) => error.code || error.name);
    }, "/src/index.js");
    return tab;
  }

  /** Opens a tab whose `client` has the profile "test", which is created at `relay` if it is missing. */
  async openClient(browser: BrowserContext, relay: Relay): Promise<{ tab: Page; account: string }> {
    const tab = await this.openTab(browser);
    const account = await tab.evaluate(async (url) => {
      globalThis.client = await vireo.Client.openOrCreate("test", url);
      return client.getAccountId();
    }, relay.url);
    return { tab, account };
  }
}

/** Kills the process of `tab`, as the system does when it lacks memory. */
export async function killTab(tab: Page): Promise<void> {
  const session = await tab.context().newCDPSession(tab);
  await Promise.all([tab.waitForEvent("crash"), void session.send("Page.crash").catch(() => {})]);
}
