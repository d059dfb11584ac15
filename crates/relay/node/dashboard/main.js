// Polls the admin API and renders it. Values are inserted as text nodes, never as markup.

import { Chart, computeQuantile, parseMetrics } from "./charts.js";

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10_000;
const MAX_ROW_COUNT = 20;
// A lease is renewed every second.
const MAX_LEASE_AGE_SECONDS = 10;
// Bounds the load that an open dashboard adds to a relay with a long queue.
const MAX_SCANNED_FLOW_COUNT = 10_000;

const getElement = (id) => document.getElementById(id);
const throughputChart = new Chart(getElement("throughput"), ["submitted", "received"]);
const latencyChart = new Chart(getElement("latency"), ["delivery p50", "delivery p99", "save p99"]);
const lease = { renewedSeconds: 0, remainingSeconds: 0 };
let previousScrape = null;

async function refreshPage() {
  let [state, problem] = ["disconnected", null];
  try {
    const status = await fetchJson("status");
    const metrics = parseMetrics(await (await fetchResource("metrics")).text());
    renderStatus(status, metrics);
    renderCharts(metrics, status.uptime_seconds);
    const isServing = status.unavailable_reason === null;
    let requestProblem = null;
    const recordError = (error) => {
      requestProblem = `Cannot read a table: ${error.message}`;
      return null;
    };
    const fetchIfServing = (path) => (isServing ? fetchJson(path).catch(recordError) : null);
    renderPeers((await fetchIfServing(`peers?limit=${MAX_SCANNED_FLOW_COUNT}`)) ?? { peers: null });
    renderMoves(await fetchIfServing("moves"));
    const drain = await fetchIfServing("drain");
    renderDrain(drain);
    const group = await fetchJson("replication");
    const isAvailable = isServing || (!status.is_leader && group.is_ready && group.leader !== null);
    problem = findProblem(status, isAvailable, drain, group) ?? requestProblem;
    if (!isAvailable) state = "unavailable";
    else if (problem !== null) state = "degraded";
    else state = isServing ? "serving" : "following";
  } catch (error) {
    problem = `Cannot read from the relay: ${error.message}. After a restart, run \`vireo admin dashboard\` again.`;
  }
  document.querySelector("main").hidden = state === "disconnected";
  Object.assign(getElement("state"), { className: `badge ${state}`, textContent: state });
  Object.assign(getElement("problem"), { hidden: problem === null, textContent: problem });
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

async function fetchResource(path) {
  const response = await fetch(path, {
    headers: { authorization: `Bearer ${location.hash.slice(1)}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (!response.ok) throw new Error((await response.json()).detail);
  return response;
}

async function fetchJson(path) {
  return (await fetchResource(path)).json();
}

function findProblem(status, isAvailable, drain, group) {
  const leaseAgeSeconds = updateLeaseAge(status.lease_remaining_seconds);
  if (status.is_damaged) return "Stored data has failed a checksum. Run `vireo admin doctor`.";
  if (!status.has_disk_space) return "The disk is nearly full, so new messages are refused.";
  if (!isAvailable) return status.unavailable_reason;
  if (status.lease_remaining_seconds === 0 || leaseAgeSeconds > MAX_LEASE_AGE_SECONDS) {
    return "The directory does not renew the lease. Run `vireo admin doctor`.";
  }
  const addresses = group.unresponsive_members.join(", ");
  if (addresses) return `A follower does not answer: ${addresses}. Stop no other node meanwhile.`;
  if (drain?.state === "stalled") return "The drain has stalled. Run `vireo admin drain --list`.";
  return findMirrorProblem(status.mirror) ?? findHostProblem(status.mirror_host);
}

/** Returns for how long this page has seen the lease run down without a renewal. */
function updateLeaseAge(remainingSeconds) {
  if (remainingSeconds > lease.remainingSeconds) lease.renewedSeconds = remainingSeconds;
  lease.remainingSeconds = remainingSeconds;
  return lease.renewedSeconds - remainingSeconds;
}

function findHostProblem({ error, stored_bytes, quota_bytes }) {
  if (error !== null) return `This node cannot mirror other relays: ${error}`;
  const isNearlyFull = stored_bytes > 0.75 * quota_bytes;
  return isNearlyFull ? "The quota for other relays' copies is nearly full. Run `vireo admin doctor`." : null;
}

function findMirrorProblem(source) {
  if (source?.state === "unmirrored") return "The relay has no mirror yet. Run `vireo admin doctor`.";
  if (source?.state === "degraded") return "A mirror does not answer. Run `vireo admin doctor`.";
  const isNearlyFull = (mirror) => mirror.stored_bytes > 3 * mirror.available_bytes;
  return source?.mirrors.some(isNearlyFull) ? "The mirror is nearly full. Run `vireo admin doctor`." : null;
}

function renderStatus(status, metrics) {
  const uptime = formatDuration(1000 * status.uptime_seconds);
  getElement("identity").textContent = `${status.url} · ${status.relay} · version ${status.version} · up ${uptime}`;
  const formatSample = (count) => (count === null ? "unknown" : formatCount(count));
  const totals = {
    Accounts: formatSample(status.account_count),
    Connections: formatCount(status.connection_count),
    "Queued messages": formatSample(status.pending_message_count),
    Memory: formatBytes(metrics.get("vireo_process_resident_memory_bytes")),
    Storage: formatBytes(status.storage_bytes),
    "Free disk space": formatBytes(status.available_bytes),
    Mirror: status.mirror?.state ?? "none",
    "Relays mirrored here": formatCount(status.mirror_host.relay_count),
    "Their copies": `${formatBytes(status.mirror_host.stored_bytes)} of ${formatBytes(status.mirror_host.quota_bytes)}`,
  };
  const createTile = ([name, value]) => createElement("div", createElement("dt", name), createElement("dd", value));
  getElement("totals").replaceChildren(...Object.entries(totals).map(createTile));
}

function renderCharts(metrics, uptime) {
  const [previous, time] = [previousScrape, performance.now()];
  previousScrape = { metrics, time, uptime };
  if (previous === null || uptime < previous.uptime) return;
  const computeIncrease = ([series, value]) => [series, value - (previous.metrics.get(series) ?? 0)];
  const increases = new Map([...metrics].map(computeIncrease));
  const computeRate = (series) => (1000 * increases.get(series)) / (time - previous.time);
  throughputChart.addSample(time, [
    computeRate("vireo_messages_saved_total"),
    computeRate("vireo_messages_appended_total"),
  ]);
  latencyChart.addSample(time, [
    computeQuantile(increases, "vireo_delivery_duration_seconds", 0.5),
    computeQuantile(increases, "vireo_delivery_duration_seconds", 0.99),
    computeQuantile(increases, "vireo_submit_duration_seconds", 0.99),
  ]);
}

function renderPeers({ peers, is_truncated }) {
  renderTable("peers", peers, (peer) => [
    peer.peer === null ? "not looked up" : createShortId(peer.peer),
    peer.url ?? "–",
    createBadge(peer.state),
    (is_truncated ? "≥ " : "") + formatCount(peer.message_count),
    formatDuration(peer.oldest_age_ms),
    formatDuration(peer.next_retry_ms),
    peer.last_error ?? "–",
  ]);
}

function renderMoves(moves) {
  renderTable("moves", moves, (move) => [createShortId(move.account), createBadge(move.state), describeMove(move)]);
}

function describeMove({ progress, timeline_bytes }) {
  if (progress === null) return `leaving with ${formatBytes(timeline_bytes)}`;
  if (progress.claiming) return "waiting for the previous home's acknowledgement or lease";
  if (!progress.copying) return "waiting for the directory";
  const { source_reachable, copied_bytes, estimated_bytes } = progress.copying;
  if (!source_reachable) return "no link between this relay and the previous home; see the peer's last error";
  return `copied ${formatBytes(copied_bytes)} of ${formatBytes(estimated_bytes)}`;
}

function renderDrain(drain) {
  getElement("drain").hidden = drain === null;
  if (drain === null) return;
  const { state, moved_count, remaining_count, estimated_seconds } = drain;
  const total = moved_count + remaining_count;
  const parts = [state, `${formatCount(moved_count)} of ${formatCount(total)} accounts have left`];
  if (state === "running" && estimated_seconds !== null) {
    parts.push(`about ${formatDuration(1000 * estimated_seconds)} remaining`);
  }
  getElement("drain-summary").textContent = parts.join(" · ");
  getElement("drain-progress").value = total ? moved_count / total : 1;
}

function renderTable(id, items, createCells) {
  const createRow = (item) => createElement("tr", ...createCells(item).map((cell) => createElement("td", cell)));
  getElement(id).replaceChildren(...(items ?? []).slice(0, MAX_ROW_COUNT).map(createRow));
  const prefix = items?.length > MAX_ROW_COUNT ? `first ${MAX_ROW_COUNT} of ` : "";
  const emptyText = items === null ? "unknown" : "none";
  getElement(`${id}-summary`).textContent = items?.length ? prefix + formatCount(items.length) : emptyText;
}

function createElement(tagName, ...children) {
  const element = document.createElement(tagName);
  element.append(...children);
  return element;
}

function createBadge(state) {
  return Object.assign(createElement("span", state), { className: `badge ${state}` });
}

function createShortId(id) {
  return Object.assign(createElement("code", `${id.slice(0, 14)}…`), { title: id });
}

function formatCount(count) {
  return count.toLocaleString("en");
}

function formatBytes(byteCount) {
  if (!Number.isFinite(byteCount)) return "–";
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
  const index = Math.floor(Math.log2(Math.max(1, byteCount)) / 10);
  return `${(byteCount / 1024 ** index).toFixed(index ? 1 : 0)} ${units[index]}`;
}

function formatDuration(milliseconds) {
  if (milliseconds === null) return "–";
  const units = Object.entries({ d: 86_400_000, h: 3_600_000, min: 60_000 });
  const [name, size] = units.find(([, size]) => milliseconds >= 2 * size) ?? ["s", 1000];
  return `${Math.floor(milliseconds / size)} ${name}`;
}

refreshPage();
