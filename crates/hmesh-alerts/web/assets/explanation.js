/** The parts that explain one alert: its score, its evidence and its provenance. */

/** @import { Alert, LogLine } from "./api.js" */
import {
  createBadge,
  createCard,
  createElement,
  createProperties,
  createRow,
  createTable,
} from "./dom.js";
import { createFieldLinks, createHostLink, renderLogLine } from "./entity.js";
import { formatCount, formatDuration, formatNumber, formatTime, formatValue } from "./format.js";
import { computeDecayedWeight, drawPlot, getCaps, getSeriesClass, listMatches } from "./plot.js";

/** Far above the mesh's detection latency plus a log shipper's usual batching. */
const LATE_THRESHOLD_MS = 60_000;

/** @type {Partial<Record<string, string>>} */
const SCORE_NAMES = {
  risk_score: "risk score",
  event_count: "event count",
  value_count: "count of distinct values",
  value_sum: "sum",
};
/** @type {Partial<Record<string, string>>} The types whose score tells a reader nothing. */
const OUTCOMES = {
  temporal: "matched the rules that the condition needs",
  temporal_ordered: "matched the rules that the condition needs, in order",
};

/** @param {Alert} alert */
function createProofBadge(alert) {
  if (alert.withdrawn) return createBadge("danger", "Withdrawn");
  return alert.verified
    ? createBadge("success", "Proof verified")
    : createBadge("warning", "Not yet verified");
}

/**
 * @param {Alert} alert
 * @param {number} plotWidth
 */
export function renderScore(alert, plotWidth) {
  const delayMs = Date.parse(alert.received_at) - Date.parse(alert.event_time);
  const timespan = formatDuration(Date.parse(alert.window.end) - Date.parse(alert.window.start));
  const outcome =
    OUTCOMES[alert.correlation_type] ??
    `brought the ${SCORE_NAMES[alert.correlation_type] ?? "score"} to ${formatNumber(alert.score)}`;
  const summary =
    `${formatCount(alert.evidence_count, "event")} within ${timespan} ${outcome}.` +
    (alert.half_life_ms ? ` Each weight halves every ${formatDuration(alert.half_life_ms)}.` : "");
  const { image, hasCurve } = drawPlot(alert, plotWidth);
  return createCard(
    alert.title,
    [
      delayMs > LATE_THRESHOLD_MS &&
        createBadge("warning", `Arrived ${formatDuration(delayMs)} late`),
      alert.retroactive && createBadge("neutral", "Predates its rule"),
      alert.revoked && createBadge("danger", "Key revoked since"),
      !!alert.single_source && createBadge("warning", "Single source"),
      createProofBadge(alert),
    ],
    !!alert.description && createElement("p", {}, alert.description),
    createElement("p", { class: "muted" }, summary),
    !!alert.matched_correlations &&
      createElement("p", {}, `Matched: ${Object.values(alert.matched_correlations).join("; ")}.`),
    createElement("p", { class: "error" }, alert.unverified_reason ?? ""),
    !!alert.single_source &&
      createElement(
        "p",
        {},
        "One node turned out to have all of these events, so the others may have received only copies.",
      ),
    image,
    !hasCurve &&
      createElement(
        "p",
        { class: "muted" },
        "This score is not the sum of the listed contributions, so only their times are plotted.",
      ),
  );
}

/** @param {import("./api.js").Evidence} item */
function listRules(item) {
  return [...new Set(listMatches(item).map(({ rule }) => rule))];
}

/**
 * An item is unverified if its key is revoked, or if this server cannot confirm the alert whose evidence it is.
 * @param {Alert} alert
 * @param {import("./api.js").Evidence} item
 */
function renderItemProof({ revoked }, { verified, evidence_of: followedIds }) {
  if (verified) return "Verified";
  return revoked && !followedIds
    ? createBadge("danger", "Revoked")
    : createBadge("warning", "Unconfirmed");
}

/** @param {number | undefined} lateBySeconds */
function renderArrival(lateBySeconds) {
  if (lateBySeconds === undefined) return createElement("span", { class: "muted" }, "Unknown");
  if (lateBySeconds === 0) return "On time";
  return createBadge("warning", `${formatDuration(lateBySeconds * 1000)} late`);
}

/**
 * @param {Alert} alert
 * @param {LogLine[]} logLines Empty until they are fetched.
 * @param {Node | false} fetchButton
 */
export function renderEvidence(alert, logLines, fetchButton) {
  const titles = new Map(Object.entries(alert.rule_titles ?? {}));
  /** @type {Record<string, (item: import("./api.js").Evidence) => Node | string>} */
  const columns = {
    "Time (UTC)": (item) => formatTime(item.time),
    Node: (item) =>
      createElement(
        "span",
        { class: `source ${getSeriesClass(alert, item.node)}` },
        [item.node, ...(item.copied_by ?? [])].join(", "),
      ),
    Host: createHostLink,
    "Matched rule": (item) =>
      listRules(item)
        .map((rule) => titles.get(rule) ?? rule)
        .join(", "),
  };
  if (alert.evidence.some((item) => item.evidence_of))
    columns["Counted as"] = ({ evidence_of: ids, attested_by: attester }) =>
      ids
        ? createElement(
            "a",
            { href: `#incidents/${encodeURIComponent(ids[0])}`, title: `Attested by ${attester}` },
            "evidence of an alert",
          )
        : "–";
  if (alert.half_life_ms) {
    const eventMs = Date.parse(alert.event_time);
    columns.Weight = (item) => formatNumber(item.weight);
    columns["After decay"] = (item) => formatNumber(computeDecayedWeight(alert, item, eventMs));
    const caps = getCaps(alert);
    if (alert.evidence.flatMap(listRules).some((rule) => caps.has(rule))) {
      columns["Rule's cap"] = (item) =>
        listRules(item)
          .map((rule) => caps.get(rule))
          .map((cap) => (cap === undefined ? "–" : formatNumber(cap)))
          .join(", ");
    }
  } else if (alert.correlation_type === "value_sum") {
    columns.Value = (item) => formatNumber(item.weight);
  } else if (alert.evidence.some((item) => item.value && !item.fields)) {
    columns.Value = (item) =>
      formatValue([...new Set(listMatches(item).map(({ value }) => value))].join(", "));
  }
  if (alert.evidence.some((item) => createFieldLinks(item.fields, alert.entity).hasChildNodes())) {
    columns.Fields = (item) => createFieldLinks(item.fields, alert.entity, item.time);
  }
  if (alert.evidence.some((item) => !item.verified)) {
    columns.Proof = (item) => renderItemProof(alert, item);
  }
  columns.Arrival = (item) => renderArrival(item.late_by_seconds);
  const rows = alert.evidence.flatMap((item, index) => [
    createRow(...Object.values(columns).map((renderCell) => renderCell(item))),
    ...(logLines[index]
      ? [renderLogLine(logLines[index], item.node, Object.keys(columns).length)]
      : []),
  ]);
  const siteCount = new Set(alert.evidence.map((item) => item.site)).size;
  const isSample = alert.evidence.length < alert.evidence_count;
  return createCard(
    `Proven by ${formatCount(alert.sources.length, "node")} in ${formatCount(siteCount, "site")}`,
    [
      isSample &&
        createBadge(
          "neutral",
          `${alert.evidence.length} of ${formatNumber(alert.evidence_count)} shown`,
        ),
      fetchButton,
    ],
    createTable(Object.keys(columns), rows),
  );
}

/**
 * @param {Alert} alert
 * @param {Node | false} exportButton
 */
export function renderProvenance(alert, exportButton) {
  const properties = {
    "Condition met": `${formatTime(alert.event_time)} UTC`,
    [`Decided by ${alert.detected_by}`]: `${formatTime(alert.detected_at)} UTC`,
    "Received here": `${formatTime(alert.received_at)} UTC`,
    Rule: [alert.rule, ...alert.tags].join(" · "),
    "Window start": `${formatTime(alert.window.start)} UTC`,
    [alert.finding ? "Episode id" : "Alert id"]: createElement("code", {}, alert.id),
  };
  return createCard("Verdict", [exportButton], createProperties(properties));
}
