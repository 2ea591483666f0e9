// Polls GET /status and renders it. Every value from the controller is inserted as text.

import { drawChart, formatTime } from "./chart.js";

const POLL_INTERVAL_MS = 1000;
const POLL_TIMEOUT_MS = 3000;
const HISTORY_S = 900;
const MAX_REPLICA_MARKS = 400;
const MAX_DECISION_COUNT = 100;
const STREAM_SERIES = [
  { key: "capacity", className: "ready", isFilled: true },
  { key: "demand", className: "demand" },
];
const REPLICA_SERIES = [
  { key: "onDemand", className: "demand" },
  { key: "starting", className: "loading" },
  { key: "underNotice", className: "notice" },
  { key: "ready", className: "ready", isFilled: true },
];

let samples = [];

const getElement = (id) => document.getElementById(id);

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function formatNumber(value, digitCount = 0, unit = "") {
  if (value === null) return "–";
  const options = { minimumFractionDigits: digitCount, maximumFractionDigits: digitCount };
  return value.toLocaleString("en", options) + unit;
}

const formatPercent = (ratio) => formatNumber(ratio === null ? null : ratio * 100, 0, "%");
const countStarting = ({ replicas }) => (replicas.launching ?? 0) + (replicas.loading ?? 0);
const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);

function renderHealth(health, alerts) {
  getElement("health").textContent = health;
  getElement("health").className = `badge ${health}`;
  getElement("alerts").replaceChildren(...alerts.map(([level, text]) => createElement("li", level, text)));
  document.querySelector("main").classList.toggle("stale", health === "unreachable");
}

function renderHeader(status) {
  const alerts = [
    ...status.reasons.map((reason) => ["degraded", reason]),
    ...status.warnings.map((warning) => ["warning", warning]),
  ];
  if (status.settings.mode !== "running") alerts.push(["operator", `Launch mode: ${status.settings.mode}`]);
  const revisions = Object.entries(status.replicas_by_revision);
  if (revisions.some(([revision]) => revision !== status.revision)) {
    const counts = revisions.map(([revision, count]) => `${count} on ${revision}`).join(", ");
    alerts.push(["operator", `Rolling out revision ${status.revision}: ${counts}`]);
  }
  renderHealth(status.health, alerts);
  document.title = `${status.service}: ${status.health} · spotmesh`;
  getElement("service").textContent = status.service;
  getElement("source").textContent =
    `revision ${status.revision ?? "unknown"} · ${status.source} ${status.source_name ?? ""} · ${formatTime(status.time)}`;
}

function renderFigures(status) {
  const { traffic, cost } = status;
  const hasLoad = traffic.offered_streams !== null && traffic.capacity_streams > 0;
  const texts = {
    ready: formatNumber(status.ready_replicas),
    "ready-detail": `target ${formatNumber(status.target_replicas)} · floor ${status.min_ready_replicas}`,
    load: formatPercent(hasLoad ? traffic.offered_streams / traffic.capacity_streams : null),
    "load-detail": `${formatNumber(traffic.offered_streams)} of ${formatNumber(traffic.capacity_streams)} streams`,
    ttft: formatNumber(traffic.ttft_p99_s, 2, " s"),
    "ttft-detail": `p50 ${formatNumber(traffic.ttft_p50_s, 2, " s")}`,
    refusals: formatNumber(traffic.refusals_per_s, 1, "/s"),
    "refusals-detail": `of ${formatNumber(traffic.requests_per_s, 1)} requests/s`,
    cost: formatNumber(cost.hourly_cost, 2),
    "cost-detail": `${formatNumber(cost.on_demand_hourly_cost, 2)} on-demand`,
    savings: formatPercent(cost.savings),
  };
  for (const [id, text] of Object.entries(texts)) getElement(id).textContent = text;
}

function renderCharts(status) {
  const regions = Object.values(status.regions);
  samples = samples.filter(({ time }) => time > status.time - HISTORY_S && time < status.time);
  samples.push({
    time: status.time,
    capacity: status.traffic.capacity_streams,
    demand: status.traffic.offered_streams,
    ready: status.ready_replicas,
    starting: countStarting(status),
    underNotice: sumValues(regions.map((region) => region.replicas_under_notice)),
    onDemand: sumValues(regions.map((region) => region.on_demand_replicas)),
  });
  drawChart(getElement("streams-chart"), samples, STREAM_SERIES);
  drawChart(getElement("replicas-chart"), samples, REPLICA_SERIES);
}

function createReplicaMarks(region) {
  const counts = Object.entries({
    ready: Math.max(0, region.ready_replicas - region.replicas_under_notice),
    notice: region.replicas_under_notice,
    loading: countStarting(region),
    draining: (region.replicas.draining ?? 0) + (region.replicas.terminating ?? 0),
  });
  const scale = Math.min(1, MAX_REPLICA_MARKS / sumValues(counts.map(([, count]) => count)));
  const marks = counts.flatMap(([state, count]) =>
    Array.from({ length: Math.ceil(count * scale) }, () => createElement("i", `replica ${state}`)),
  );
  const container = createElement("div", "replicas", ...marks);
  container.title = counts.map(([state, count]) => `${state}: ${count}`).join(", ");
  return container;
}

function createRegionRow([name, region]) {
  const labels = [createElement("small", "", region.cloud)];
  if (region.is_cordoned) labels.push(createElement("span", "badge operator", "cordoned"));
  if (!region.is_api_reachable) labels.push(createElement("span", "badge degraded", "API down"));
  if (region.unavailable_offerings.length) {
    const badge = createElement("span", "badge warning", "stockout");
    badge.title = region.unavailable_offerings.map((item) => `${item.zone} ${item.capacity_type}`).join(", ");
    labels.push(badge);
  }
  const counts = [region.ready_replicas, region.spot_replicas, region.on_demand_replicas, region.stream_count];
  const numbers = [...counts.map((count) => formatNumber(count)), formatNumber(region.hourly_cost, 2)];
  return createElement(
    "tr",
    "",
    createElement("td", "", name, ...labels),
    createElement("td", "", createReplicaMarks(region)),
    ...numbers.map((text) => createElement("td", "number", text)),
  );
}

function createDecisionItem({ time, action, reason, offering, count }) {
  const subject = offering ? `${count} ${offering.capacity_type} in ${offering.region}/${offering.zone} · ` : "";
  return createElement(
    "li",
    "",
    createElement("small", "", formatTime(time)),
    createElement("span", `badge ${action}`, action),
    createElement("span", "", subject, createElement("span", "muted", reason)),
  );
}

async function fetchStatus() {
  // fetch() rejects a relative URL if the page's own URL carries credentials.
  const url = new URL("status", location.origin + location.pathname);
  const response = await fetch(url, { cache: "no-store", signal: AbortSignal.timeout(POLL_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`status ${response.status}`);
  return response.json();
}

async function pollStatus() {
  try {
    const status = await fetchStatus();
    renderHeader(status);
    renderFigures(status);
    renderCharts(status);
    getElement("regions").replaceChildren(...Object.entries(status.regions).map(createRegionRow));
    const decisions = status.decisions.slice(-MAX_DECISION_COUNT).reverse();
    getElement("decisions").replaceChildren(...decisions.map(createDecisionItem));
  } catch (error) {
    const message = `Cannot read this controller's status (${error.message}). The figures below are stale.`;
    renderHealth("unreachable", [["degraded", message]]);
    document.title = "unreachable · spotmesh";
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

pollStatus();
