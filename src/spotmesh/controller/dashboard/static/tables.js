// The routers, the supplies of capacity, the regions and the decisions.

import { createElement, formatNumber, formatPercent, formatTime, formatTtft, getElement, isTtftMissed, isUnknown, setText, updateChildren } from "./elements.js";

const MAX_REPLICA_MARKS = 400;
const IDLE_REVISION_TRAFFIC = { answers_per_s: 0, failures_per_s: 0, resumes_per_s: 0, ttft_p50_s: null, ttft_p99_s: null };

// Each entry of columns is [heading, className]. Each row has the content of one cell per column.
function renderTable(id, columns, rows) {
  const headings = columns.map(([heading, className]) => createElement("th", className, heading));
  const createCell = (content, index) => {
    const cell = createElement("td", columns[index][1], ...[content].flat());
    cell.dataset.label = columns[index][0];
    return cell;
  };
  updateChildren(getElement(id), [
    createElement("thead", "", createElement("tr", "", ...headings)),
    createElement("tbody", "", ...rows.map((cells) => createElement("tr", "", ...cells.map(createCell)))),
  ]);
}

const createNumberColumns = (...headings) => headings.map((heading) => [heading, "number"]);
const markIfMissed = (isMissed, text) => createElement("span", isMissed ? "missed" : "", text);

function createRouterCells(name, router, ttftTargetS) {
  const { traffic } = router;
  const title = [name, createElement("small", "", router.region)];
  const label = router.is_stopped ? "stopped" : router.state;
  if (router.state !== "ready") title.push(createElement("span", `badge ${router.state}`, label));
  if (router.state === "silent") return [title, "", "", "", "", "", ""];
  const rates = [...Object.entries(traffic.refusals_by_cause), ...Object.entries(traffic.failures_by_cause)];
  const causes = rates.map(([code, rate]) => `${code} ${formatNumber(rate, 1, "/s")}`);
  return [
    title,
    formatNumber(traffic.open_streams),
    formatNumber(traffic.attempts_per_s, 1),
    markIfMissed(traffic.refused_share > 0, formatPercent(traffic.refused_share, 1)),
    markIfMissed(isTtftMissed(traffic, ttftTargetS), formatTtft(traffic.ttft_p99_s)),
    formatPercent(traffic.cache_hit_rate),
    [router.unready_reason, router.ledger_error, ...causes].filter(Boolean).join(" · "),
  ];
}

function createReplicaMarks(region) {
  const { replicas } = region;
  const counts = Object.entries({
    ready: Math.max(0, region.ready_replicas - region.ready_replicas_under_notice),
    notice: region.ready_replicas_under_notice,
    loading: (replicas.launching ?? 0) + (replicas.loading ?? 0),
    hung: region.hung_replicas + region.silent_replicas,
    draining: (replicas.draining ?? 0) + (replicas.terminating ?? 0),
  });
  const scale = Math.min(1, MAX_REPLICA_MARKS / counts.reduce((sum, [, count]) => sum + count, 0));
  const marks = counts.flatMap(([state, count]) =>
    Array.from({ length: Math.ceil(count * scale) }, () => createElement("i", `replica ${state}`)),
  );
  const container = createElement("div", "replicas", ...marks);
  container.title = counts.map(([state, count]) => `${state}: ${count}`).join(", ");
  return container;
}

const hasReservedMachines = (status) => Object.values(status.regions).some((region) => region.reserved_replicas);

function createRegionCells(name, region, status) {
  const title = [name, createElement("small", "", region.cloud)];
  if (region.is_cordoned) title.push(createElement("span", "badge operator", "cordoned"));
  if (!region.is_api_reachable) title.push(createElement("span", "badge degraded", "API down"));
  if (region.unavailable_offerings.length) {
    const badge = createElement("span", "badge warning", "backoff");
    badge.title = region.unavailable_offerings.map((item) => `${item.zone} ${describeOffering(item)}`).join(", ");
    title.push(badge);
  }
  const formatFigure = (group, ...value) => (isUnknown(status, group) ? "unknown" : formatNumber(...value));
  const numbers = [
    formatFigure("replicas", region.ready_replicas),
    formatFigure("slots", region.spot_replicas),
    formatFigure("slots", region.on_demand_replicas - region.reserved_replicas),
    ...(hasReservedMachines(status) ? [formatFigure("slots", region.reserved_replicas)] : []),
    formatFigure("replicas", region.stream_count),
    formatFigure("slots", region.hourly_cost, 2),
  ];
  return [title, createReplicaMarks(region), ...numbers];
}

function createSupplyCells(supply, status) {
  return [
    [supply.source, createElement("small", "", supply.source === "overflow" ? "" : supply.machine_type || "default type")],
    formatNumber(supply.machine_count),
    isUnknown(status, "replicas") ? "unknown" : formatNumber(supply.ready_capacity, 1),
    formatNumber(supply.hourly_cost, 2),
  ];
}

function describeOffering(offering) {
  const source = offering.reservation_id ? "reserved" : offering.capacity_type;
  return [source, offering.machine_type].filter(Boolean).join(" ");
}

function createDecisionItem({ time, action, reason, offering, count, repeated_at: repeatedAt }) {
  const lastTime = formatTime(repeatedAt ?? time);
  const period = lastTime === formatTime(time) ? "" : ` since ${formatTime(time)}`;
  const subject = offering ? `${count} ${describeOffering(offering)} in ${offering.region}/${offering.zone}${period} · ` : "";
  return createElement(
    "li",
    "",
    createElement("small", "", lastTime),
    createElement("span", `badge ${action}`, action),
    createElement("span", "", subject, createElement("span", "muted", reason)),
  );
}

function renderRevisions(status) {
  getElement("revisions-panel").hidden = !status.settings.canary;
  const byRevision = status.traffic.by_revision;
  const getRate = (traffic) => traffic.answers_per_s + traffic.failures_per_s;
  const totalRate = Object.values(byRevision).reduce((sum, traffic) => sum + getRate(traffic), 0);
  const createCells = (name) => {
    const traffic = byRevision[name] ?? IDLE_REVISION_TRAFFIC;
    return [
      name,
      formatNumber(status.ready_replicas_by_revision[name] ?? 0),
      formatPercent(totalRate ? getRate(traffic) / totalRate : null, 1),
      ...[traffic.answers_per_s, traffic.failures_per_s, traffic.resumes_per_s].map((rate) => formatNumber(rate, 1)),
      ...[traffic.ttft_p50_s, traffic.ttft_p99_s].map(formatTtft),
    ];
  };
  renderTable(
    "revisions",
    [["Revision", ""], ...createNumberColumns("Ready", "Share", "Answers/s", "Failures/s", "Resumes/s", "TTFT p50", "TTFT p99")],
    Object.keys({ ...byRevision, ...status.replicas_by_revision }).sort().map(createCells),
  );
}

export function renderTables(status) {
  renderRevisions(status);
  renderTable(
    "routers",
    [["Router", ""], ...createNumberColumns("Streams", "Attempts/s", "Refused", "TTFT p99", "Cache"), ["Causes", "causes"]],
    Object.entries(status.routers).map(([name, router]) => createRouterCells(name, router, status.ttft_target_s)),
  );
  renderTable(
    "supplies",
    [["Source", ""], ...createNumberColumns("Machines", "Ready capacity", "Cost/h")],
    status.cost.supplies.map((supply) => createSupplyCells(supply, status)),
  );
  const priceAgeS = status.cost.price_age_s;
  setText("price-age", priceAgeS === null ? "configured prices" : `providers' prices, up to ${formatNumber(priceAgeS, 0, " s")} old`);
  renderTable(
    "regions",
    [["Region", ""], ["Replicas", ""], ...createNumberColumns("Ready", "Spot", "On-demand", ...(hasReservedMachines(status) ? ["Reserved"] : []), "Streams", "Cost/h")],
    Object.entries(status.regions).map(([name, region]) => createRegionCells(name, region, status)),
  );
  const getLastTime = (decision) => decision.repeated_at ?? decision.time;
  const decisions = status.decisions.toSorted((first, second) => getLastTime(first) - getLastTime(second));
  updateChildren(getElement("decisions"), decisions.map(createDecisionItem).reverse());
}
