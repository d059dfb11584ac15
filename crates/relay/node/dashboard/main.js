// Polls the admin API and renders it. Values are inserted as text nodes, never as markup.

import { Chart, computeQuantile, parseMetrics } from "./charts.js";

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10_000;
const MAX_ROW_COUNT = 20;
// Bounds the load that an open dashboard adds to a relay with a long queue.
const MAX_SCANNED_FLOW_COUNT = 10_000;

const getElement = (id) => document.getElementById(id);
const throughputChart = new Chart(getElement("throughput"), ["submitted", "received"]);
const latencyChart = new Chart(getElement("latency"), ["delivery p50", "delivery p99", "save p99"]);
let hostName = "Vireo relay";
let previousScrape = null;

class RefusalError extends Error {}

async function refreshPage() {
  let state = "disconnected";
  let problems;
  try {
    const [status, health] = await Promise.all([fetchJson("status"), fetchJson("health")]);
    const metrics = parseMetrics(await (await fetchResource("metrics")).text());
    renderStatus(status, metrics);
    renderCharts(metrics, status.uptime_seconds);
    renderChecks(health.findings);
    const isServing = status.unavailable_reason === null;
    state = health.state === "healthy" ? (isServing ? "serving" : "following") : health.state;
    problems = health.findings.filter((finding) => finding.severity !== "ok").map(createProblem);
    const fetchIfServing = (path) => (isServing ? fetchJson(path).catch(() => null) : null);
    const paths = [`peers?limit=${MAX_SCANNED_FLOW_COUNT}`, "moves", "drain"];
    const [peers, moves, drain] = await Promise.all(paths.map(fetchIfServing));
    renderPeers(peers ?? { peers: null });
    renderMoves(moves);
    renderDrain(drain);
  } catch (error) {
    const cause = error instanceof RefusalError ? error.message : "it does not answer";
    const fix = "After a restart, run `vireo admin dashboard` again.";
    state = "disconnected";
    problems = [
      createProblem({ check: "page", severity: "error", detail: `Cannot read from the relay: ${cause}`, fix }),
    ];
  }
  document.title = `${state} · ${hostName}`;
  document.querySelector("main").hidden = state === "disconnected";
  Object.assign(getElement("state"), { className: `badge ${state}`, textContent: state });
  updateChildren(getElement("problems"), problems);
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

async function fetchResource(path) {
  const response = await fetch(path, {
    headers: { authorization: `Bearer ${location.hash.slice(1)}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (!response.ok) throw new RefusalError((await response.json()).detail);
  return response;
}

async function fetchJson(path) {
  return (await fetchResource(path)).json();
}

function createProblem({ check, severity, detail, fix }) {
  const element = createElement("p", createElement("strong", `${check}: ${detail}`), createElement("br"), fix);
  return Object.assign(element, { className: severity });
}

function renderChecks(findings) {
  const createRow = ({ check, severity, detail }) => [check, createBadge(severity), detail];
  renderTable("checks", findings, createRow);
}

function renderStatus(status, metrics) {
  const uptime = formatDuration(1000 * status.uptime_seconds);
  hostName = new URL(status.url).host;
  const identity = [status.url, status.relay, `version ${status.version}`, `up ${uptime}`];
  updateChildren(
    getElement("identity"),
    identity.map((text) => createElement("span", text)),
  );
  const formatSample = (count) => (count === null ? "unknown" : formatCount(count));
  const totals = {
    Accounts: formatSample(status.account_count),
    Connections: formatCount(status.connection_count),
    "Queued messages": formatSample(status.pending_message_count),
    Memory: formatBytes(metrics.get("vireo_process_resident_memory_bytes")),
    Storage: formatBytes(status.storage_bytes + status.unflushed_bytes),
    "Free disk space": formatBytes(status.available_bytes),
    Mirror: status.mirror?.state ?? "none",
    ...(status.mirror?.missing_bytes > 0 && {
      "Not restored yet, only on the mirror": `${formatBytes(status.mirror.missing_bytes)} of ${formatBytes(status.mirror.restore_total_bytes)}`,
    }),
    "Mirror switches": formatCount(metrics.get("vireo_mirror_switches_total") ?? 0),
    "Relays mirrored here": formatCount(status.mirror_host.relay_count),
    "Their copies": `${formatBytes(status.mirror_host.stored_bytes)} of ${formatBytes(status.mirror_host.quota_bytes)}`,
  };
  const createTile = ([name, value]) => createElement("div", createElement("dt", name), createElement("dd", value));
  updateChildren(getElement("totals"), Object.entries(totals).map(createTile));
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
  const headers = getElement(id).parentElement.querySelectorAll("th");
  const createCell = (content, index) => {
    const cell = createElement("td", content);
    cell.dataset.label = headers[index].textContent;
    return cell;
  };
  const createRow = (item) => createElement("tr", ...createCells(item).map(createCell));
  updateChildren(getElement(id), (items ?? []).slice(0, MAX_ROW_COUNT).map(createRow));
  const prefix = items?.length > MAX_ROW_COUNT ? `first ${MAX_ROW_COUNT} of ` : "";
  const emptyText = items === null ? "unknown" : "none";
  getElement(`${id}-summary`).textContent = items?.length ? prefix + formatCount(items.length) : emptyText;
}

/** Like `replaceChildren`, but keeps the nodes that are unchanged, and so the user's selection. */
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (current === undefined) parent.append(child);
    else if (!current.cloneNode().isEqualNode(child.cloneNode())) current.replaceWith(child);
    else updateChildren(current, [...child.childNodes]);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

function createElement(tagName, ...children) {
  const element = document.createElement(tagName);
  element.append(...children);
  return element;
}

function createBadge(state) {
  return Object.assign(createElement("span", state), { className: `badge ${state}` });
}

/** The style shortens the id, and a click selects all of it. */
function createShortId(id) {
  return Object.assign(createElement("code", id), { title: id });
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
