// Polls GET /status and GET /history, and renders them.

import { drawChart } from "./chart.js";
import { createElement, formatNumber, formatPercent, formatTime, formatTtft, getElement, isTtftMissed, isUnknown, setText, updateChildren } from "./elements.js";
import { renderTables } from "./tables.js";

const POLL_INTERVAL_MS = 1000;
const POLL_TIMEOUT_MS = 3000;
const HISTORY_S = 3600;
const CHARTS = [
  {
    id: "streams-chart",
    resolution: 1,
    series: [
      { key: "capacity_streams", group: "replicas", className: "ready", isFilled: true },
      { key: "offered_streams", group: "traffic", className: "demand" },
    ],
  },
  {
    id: "replicas-chart",
    resolution: 1,
    series: [
      { key: "on_demand_replicas", group: "slots", className: "demand" },
      { key: "starting_replicas", group: "slots", className: "loading" },
      { key: "replicas_under_notice", group: "slots", className: "notice" },
      { key: "ready_replicas", group: "replicas", className: "ready", isFilled: true },
    ],
  },
  {
    id: "errors-chart",
    resolution: 0.25,
    series: [
      { key: "failures_per_s", group: "traffic", className: "notice" },
      { key: "refusals_per_s", group: "traffic", className: "refused", isFilled: true },
    ],
  },
  {
    id: "ttft-chart",
    resolution: 0.05,
    series: [
      { key: "ttft_target_s", className: "target" },
      { key: "ttft_p99_s", group: "traffic", className: "demand" },
    ],
  },
];
// By tile, the groups of ServiceStatus.unknown_figures that its figure depends on.
const GROUPS_BY_TILE = {
  ready: ["replicas"],
  load: ["replicas", "traffic"],
  ttft: ["traffic"],
  refusals: ["traffic"],
  cache: ["traffic"],
  cost: ["slots"],
  savings: ["slots"],
};

let samples = [];
let otherControllers = [];

// Each entry of alerts is a level and the alert's content.
function renderHealth(health, alerts) {
  getElement("health").textContent = health;
  getElement("health").className = `badge ${health}`;
  updateChildren(getElement("alerts"), alerts.map(([level, ...content]) => createElement("li", level, ...content)));
  document.querySelector("main").classList.toggle("stale", health === "unreachable");
}

const createLinks = (controllers) => controllers.map(([name, href]) => Object.assign(createElement("a", "", name), { href }));

function renderHeader(status) {
  const alerts = [
    ...status.reasons.map((reason) => ["degraded", reason]),
    ...status.warnings.map((warning) => ["warning", warning]),
  ];
  const silentLinks = createLinks(otherControllers.filter(([name]) => status.silent_controllers.includes(name)));
  if (silentLinks.length) {
    alerts.unshift(["warning", "The figures may be incomplete. This controller gets no answer from:", ...silentLinks]);
  }
  const revisions = Object.entries(status.replicas_by_revision);
  const { canary } = status.settings;
  if (canary) {
    const percentage = Number((100 * canary.traffic_share).toPrecision(3));
    const condition = status.ready_replicas_by_revision[canary.revision] ? "" : ", once it is ready";
    alerts.push(["operator", `Canary ${canary.revision} gets ${percentage}% of the conversations${condition}`]);
  }
  if (status.settings.cordoned_regions.length) alerts.push(["operator", `Cordoned: ${status.settings.cordoned_regions.join(", ")}`]);
  if (revisions.some(([revision]) => revision !== status.revision && revision !== canary?.revision)) {
    const verb = status.settings.mode === "running" ? "Rolling out" : "Waiting for `spotmesh resume` to roll out";
    const counts = revisions.map(([revision, count]) => `${count} on ${revision}`).join(", ");
    alerts.push(["operator", `${verb} revision ${status.revision}: ${counts}`]);
  }
  renderHealth(status.health, alerts);
  document.title = `${status.service}: ${status.health} · spotmesh`;
  setText("service", status.service);
  setText("source", `revision ${status.revision ?? "unknown"} · ${status.source} ${status.source_name ?? ""} · ${formatTime(status.time)} UTC`);
}

function renderFigures(status) {
  const { traffic, cost } = status;
  const hasLoad = traffic.offered_streams !== null && traffic.capacity_streams > 0;
  const isLate = isTtftMissed(traffic, status.ttft_target_s);
  const [mainCause] = Object.keys(traffic.refusals_by_cause);
  const flexDetail = traffic.flex_open_streams ? ` · ${formatNumber(traffic.flex_open_streams)} flex` : "";
  const flexRefusals = traffic.flex_attempts_per_s
    ? ` · flex: ${formatPercent(traffic.flex_refusals_per_s / traffic.flex_attempts_per_s)} of ${formatNumber(traffic.flex_attempts_per_s, 1, "/s")}`
    : "";
  const silentCount = Object.values(status.routers).filter((router) => router.state === "silent" && !router.is_stopped).length;
  const silentDetail = silentCount ? ` · without ${silentCount} silent router${silentCount > 1 ? "s" : ""}` : "";
  const residentDetails = Object.entries(status.residency ?? {}).map(
    ([limit, item]) => ` · only ${limit}: ${formatNumber(item.offered_streams)} of ${formatNumber(item.capacity_streams)}`,
  );
  const formatFigure = (group, value) => (isUnknown(status, group) ? "unknown" : formatNumber(value));
  const partialShare = isUnknown(status, "traffic") ? `${formatPercent(traffic.refused_share, 1)} ` : "";
  const refusalDetail = `${partialShare}of ${formatNumber(traffic.attempts_per_s)} attempts/s${mainCause ? ` · ${mainCause}` : ""}${flexRefusals}`;
  const costLimit = cost.max_hourly_cost === null ? "" : ` · limit ${formatNumber(cost.max_hourly_cost, 2)}`;
  const texts = {
    ready: formatNumber(status.ready_replicas),
    "ready-detail": `target ${formatNumber(status.target_replicas)} · floor ${status.min_ready_replicas}`,
    load: formatPercent(hasLoad ? traffic.offered_streams / traffic.capacity_streams : null),
    "load-detail": `${formatFigure("traffic", traffic.offered_streams)} of ${formatFigure("replicas", traffic.capacity_streams)} streams${flexDetail}${residentDetails.join("")}`,
    ttft: formatTtft(traffic.ttft_p99_s),
    "ttft-detail": `${isLate ? "misses the " : ""}target ${status.ttft_target_s ?? "–"}\u00a0s`,
    refusals: formatPercent(traffic.refused_share, 1),
    "refusals-detail": partialShare && !traffic.reporting_routers ? "no router reports" : refusalDetail + silentDetail,
    cache: formatPercent(traffic.cache_hit_rate),
    cost: formatNumber(cost.hourly_cost, 2),
    "cost-detail": isUnknown(status, "slots") ? "" : `${formatNumber(cost.on_demand_hourly_cost, 2)} on-demand${costLimit}`,
    savings: formatPercent(cost.savings),
  };
  for (const [id, groups] of Object.entries(GROUPS_BY_TILE)) {
    if (getElement(id).classList.toggle("unknown", groups.some((group) => isUnknown(status, group)))) texts[id] = "unknown";
    getElement(id).style.setProperty("--character-count", texts[id].length);
  }
  for (const [id, text] of Object.entries(texts)) setText(id, text);
  getElement("ready").classList.toggle("missed", status.ready_replicas < status.min_ready_replicas && !isUnknown(status, "replicas"));
  getElement("ttft").classList.toggle("missed", isLate);
  getElement("refusals").classList.toggle("missed", traffic.refused_share > 0);
}

function renderCharts(newSamples, now) {
  samples = [...samples, ...newSamples].filter(({ time }) => time > now - HISTORY_S);
  if (!samples.length) return;
  for (const { id, series, resolution } of CHARTS) drawChart(getElement(id), samples, series, resolution);
}

function renderUnreachable(error) {
  const links = createLinks(otherControllers);
  const message = `Cannot read this controller's status (${error.message}). The figures below are stale.`;
  renderHealth("unreachable", [["degraded", message, ...(links.length ? [" Try another controller:", ...links] : [])]]);
  document.title = "unreachable · spotmesh";
}

async function fetchJson(path) {
  // fetch() rejects a relative URL if the page's own URL carries credentials.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { cache: "no-store", signal: AbortSignal.timeout(POLL_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`status ${response.status}`);
  return response.json();
}

async function pollStatus() {
  try {
    const paths = ["status", `history?after=${samples.at(-1)?.time ?? 0}`];
    const [status, newSamples] = await Promise.all(paths.map(fetchJson));
    otherControllers = Object.entries(status.controller_urls).filter(([name]) => name !== status.source_name);
    renderHeader(status);
    renderFigures(status);
    renderCharts(newSamples, status.time);
    renderTables(status);
  } catch (error) {
    renderUnreachable(error);
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

pollStatus();
