/** A local federation started with `vireo dev`, and control of its processes. */

import { type ChildProcess, execFile, spawn } from "node:child_process";
import { closeSync, existsSync, openSync, readFileSync } from "node:fs";
import { cp, rename, rm } from "node:fs/promises";
import { basename, dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { getTime, type Relay } from "../client/transport.js";

const BINARY = process.env.VIREO_BINARY ?? fileURLToPath(new URL("../../../../../target/debug/vireo", import.meta.url));
const WAIT_TIMEOUT_MS = 90_000;
const POLL_INTERVAL_MS = 50;
const LOG_TAIL_LINE_COUNT = 8;
const MAX_LOG_LINE_LENGTH = 240;

interface NodeDescription {
  config: string;
  data_dir: string;
  metrics_url: string;
  pid: number;
}

interface ClusterDescription {
  directory: NodeDescription[];
  relays: (Relay & { nodes: NodeDescription[] })[];
}

interface RelayStatus {
  mirror: { mirrors: { kind: string; is_complete: boolean }[] };
}

export interface RelayGroup extends Relay {
  nodes: NodeProcess[];
}

export async function waitUntil(description: string, condition: () => boolean | Promise<boolean>): Promise<void> {
  const deadline = getTime() + WAIT_TIMEOUT_MS;
  while (!(await condition())) {
    if (getTime() > deadline) throw new Error(`timed out after ${WAIT_TIMEOUT_MS} ms waiting until ${description}`);
    await sleep(POLL_INTERVAL_MS);
  }
}

export class NodeProcess {
  readonly name: string;
  readonly logFile: string;
  private readonly backupDirectory: string;
  private pid: number | undefined;

  constructor(
    private readonly role: "relay" | "directory",
    readonly description: NodeDescription,
  ) {
    this.name = basename(dirname(description.config));
    this.logFile = join(dirname(description.config), "node.log");
    this.backupDirectory = `${description.data_dir}.old`;
    this.pid = description.pid;
  }

  /** Compares the command line, so a zombie or a reused pid does not count. */
  isRunning(): boolean {
    try {
      return readFileSync(`/proc/${this.pid}/cmdline`, "utf8").includes(this.description.config);
    } catch {
      return false;
    }
  }

  sendSignal(signal: NodeJS.Signals): void {
    if (this.pid && this.isRunning()) process.kill(this.pid, signal);
  }

  /** Returns once every thread has exited, so that the node's ports and file locks are free. */
  async killProcess(): Promise<void> {
    this.sendSignal("SIGKILL");
    await waitUntil(`${this.name} has exited`, () => {
      try {
        return /^State:\s+Z.*^Threads:\s+1$/ms.test(readFileSync(`/proc/${this.pid}/status`, "utf8"));
      } catch {
        return !existsSync(`/proc/${this.pid}`);
      }
    });
  }

  startProcess(): void {
    const log = openSync(this.logFile, "a");
    const child = spawn(BINARY, [this.role, "run", "--config", this.description.config], {
      stdio: ["ignore", log, log],
    });
    closeSync(log);
    this.pid = child.pid;
  }

  waitUntilReady(): Promise<void> {
    return waitUntil(`${this.name} is ready`, async () => {
      const signal = AbortSignal.timeout(2000);
      const response = await fetch(new URL("/readyz", this.description.metrics_url), { signal }).catch(() => undefined);
      if (!this.isRunning()) throw new Error(`${this.name} exited by itself; see ${this.logFile}`);
      return response?.ok === true;
    });
  }

  /** Returns whether the process runs, and the end of its log. */
  describeState(): string {
    const lines = readFileSync(this.logFile, "utf8").trimEnd().split("\n").slice(-LOG_TAIL_LINE_COUNT);
    const heading = `--- ${this.name} (${this.isRunning() ? "running" : "EXITED"})`;
    return [heading, ...lines.map((line) => line.slice(0, MAX_LOG_LINE_LENGTH))].join("\n");
  }

  /** Returns the command's stdout. */
  async runAdminCommand(...args: string[]): Promise<string> {
    const { stdout } = await promisify(execFile)(BINARY, ["admin", "--config", this.description.config, ...args], {
      timeout: WAIT_TIMEOUT_MS,
    });
    return stdout;
  }

  /** Waits until another relay holds a complete mirror of this single-node relay. */
  waitUntilMirrored(): Promise<void> {
    return waitUntil(`${this.name} is mirrored on a relay`, async () => {
      const status: RelayStatus = JSON.parse(await this.runAdminCommand("status", "--json"));
      return status.mirror.mirrors.some(({ kind, is_complete }) => kind === "relay" && is_complete);
    });
  }

  /** Copies the data directory of the stopped node for `restoreBackup`. */
  createBackup(): Promise<void> {
    return cp(this.description.data_dir, this.backupDirectory, { recursive: true });
  }

  async restoreBackup(): Promise<void> {
    await this.eraseData();
    await rename(this.backupDirectory, this.description.data_dir);
  }

  eraseData(): Promise<void> {
    return rm(this.description.data_dir, { recursive: true });
  }
}

export class Federation {
  readonly directory: NodeProcess[];
  readonly relays: RelayGroup[];
  readonly nodes: NodeProcess[];

  constructor(
    private readonly supervisor: ChildProcess,
    cluster: ClusterDescription,
  ) {
    this.directory = cluster.directory.map((node) => new NodeProcess("directory", node));
    this.relays = cluster.relays.map((relay) => ({
      ...relay,
      nodes: relay.nodes.map((node) => new NodeProcess("relay", node)),
    }));
    this.nodes = [...this.directory, ...this.relays.flatMap((relay) => relay.nodes)];
  }

  async waitUntilReady(): Promise<void> {
    await Promise.all(this.nodes.map((node) => node.waitUntilReady()));
  }

  async waitUntilMirrored(): Promise<void> {
    const singleNodes = this.relays.flatMap(({ nodes }) => (nodes.length === 1 ? nodes : []));
    await Promise.all(singleNodes.map((node) => node.waitUntilMirrored()));
  }

  describeNodes(): string {
    const exitedNames = this.nodes.filter((node) => !node.isRunning()).map((node) => node.name);
    const summary = `Nodes that had exited when the run ended: ${exitedNames.join(", ") || "none"}\n`;
    return [...this.nodes.map((node) => node.describeState()), summary].join("\n");
  }

  async stopProcesses(): Promise<void> {
    const exits = this.nodes.map((node) => node.killProcess());
    this.supervisor.kill();
    await Promise.all(exits);
  }
}

export async function startFederation(
  dataDirectory: string,
  replicaCount: number,
  deliveryWindowMs: number,
): Promise<Federation> {
  const options = ["--relays", "3", "--replicas", `${replicaCount}`, "--delivery-window", `${deliveryWindowMs}ms`];
  const supervisor = spawn(BINARY, ["--json", "dev", "--data-dir", dataDirectory, ...options], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  for await (const line of createInterface(supervisor.stdout)) {
    const result: ClusterDescription | { detail: string } = JSON.parse(line);
    if ("detail" in result) throw new Error(`${BINARY} dev failed: ${result.detail}`);
    const federation = new Federation(supervisor, result);
    process.once("exit", () => void federation.stopProcesses());
    return federation;
  }
  throw new Error(`${BINARY} dev exited before it described the federation`);
}
