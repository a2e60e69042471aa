/** Findings: the panel beside the incidents, the list of all, and the explanation of one. */

/** @import { Alert, LogLine } from "./api.js" */
import { describeError, downloadProof, fetchJson } from "./api.js";
import {
  createBadge,
  createButton,
  createCard,
  createElement,
  createRow,
  createTable,
  getElement,
  updateContent,
} from "./dom.js";
import { createEntityLink, loadActivity } from "./entity.js";
import { renderEvidence, renderProvenance, renderScore } from "./explanation.js";
import {
  formatCount,
  formatEntity,
  formatNumber,
  formatShortTime,
  formatTime,
  formatValue,
} from "./format.js";
import { createDetail, createLine } from "./list.js";
import { getPlotWidth } from "./plot.js";
import { buildRoute, getRoute } from "./route.js";

const PANEL_SIZE = 20;
const PAGE_SIZE = 50;
const DAY_MS = 86_400_000;
const DEFINITION =
  "A finding is not an alert. Its rule's condition was met, but all the evidence comes from one source, which could be faulty or compromised.";

let panelRequestCount = 0;
/** @type {{evidenceKey: string, lines: LogLine[]}} The lines that were fetched last, with the JSON of their evidence. */
let fetched = { evidenceKey: "", lines: [] };

/** @param {Record<string, string>} parameters */
function buildFindingsRoute(parameters) {
  return buildRoute("findings", "", new URLSearchParams(parameters));
}

/** @param {Alert} finding */
function describeSource({ evidence }) {
  const hosts = new Set(evidence.map((item) => formatValue(item.host ?? item.node)));
  return `${[...hosts].slice(0, 3).join(", ")}${hosts.size > 3 ? ", …" : ""} in ${evidence[0]?.site}`;
}

/** @param {Alert} finding */
function renderPanelRow(finding) {
  const entity = formatEntity(finding.entity);
  const link = createElement(
    "a",
    {
      id: `finding-${finding.id}`,
      href: buildFindingsRoute({ id: finding.id }),
      title: `${entity}\n${finding.title}`,
    },
    createLine(
      createElement("span", { class: "entity" }, entity),
      createBadge(finding.level),
      createBadge("neutral", "finding"),
    ),
    createLine(finding.title),
    createLine(
      createDetail(describeSource(finding)),
      createDetail(`${formatShortTime(finding.event_time)} UTC`),
    ),
  );
  return createElement("div", { class: `finding ${finding.level}` }, link);
}

/**
 * Shows the newest findings that have no alert, and match `search` if it is set. After a failure, the
 * incident list reports the error and calls again.
 * @param {string} search
 */
export async function refreshFindingPanel(search) {
  const requestNumber = ++panelRequestCount;
  const path = `findings/newest?limit=${PANEL_SIZE}`;
  /** @type {{findings: Alert[], unsearched_before?: number | null}[] | undefined} */
  const replies = await Promise.all(
    [path, ...(search ? [`${path}&${new URLSearchParams({ search })}`] : [])].map((item) =>
      fetchJson(item),
    ),
  ).catch(() => undefined);
  if (!replies || requestNumber < panelRequestCount) return;
  const [{ findings }, shown = replies[0]] = replies;
  const recentCount = findings.filter(
    (finding) => Date.now() - Date.parse(finding.received_at) < DAY_MS,
  ).length;
  getElement("finding-count").textContent = recentCount
    ? `${recentCount}${recentCount === PANEL_SIZE ? "+" : ""}`
    : "";
  getElement("finding-panel").hidden = !shown.findings.length;
  updateContent("finding-list", ...shown.findings.map(renderPanelRow));
  const matchCount = search ? shown.findings.length : 0;
  getElement("finding-matches").textContent = [
    matchCount > 0 &&
      `${matchCount === PANEL_SIZE ? "At least " : ""}${formatCount(matchCount, "finding")} below ${matchCount === 1 ? "matches" : "match"}.`,
    shown.unsearched_before && "Only the newest findings were searched.",
  ]
    .filter(Boolean)
    .join(" ");
}

/** @param {string | null} before */
async function loadList(before) {
  const query = new URLSearchParams({ include_superseded: "true", limit: String(PAGE_SIZE + 1) });
  if (before) query.set("before", before);
  /** @type {{findings: Alert[]}} */
  const { findings } = await fetchJson(`findings/newest?${query}`);
  const rows = findings
    .slice(0, PAGE_SIZE)
    .map((finding) =>
      createRow(
        formatTime(finding.event_time),
        createElement(
          "a",
          { class: "entity", href: buildFindingsRoute({ id: finding.id }) },
          formatEntity(finding.entity),
        ),
        finding.title,
        createBadge(finding.level),
        `${formatNumber(finding.score)} of ${formatNumber(finding.threshold)}`,
        describeSource(finding),
        finding.superseded
          ? createElement("a", { href: `#incidents/${finding.id}` }, "Superseded by an alert")
          : createBadge("neutral", "finding"),
      ),
    );
  const olderRoute =
    findings.length > PAGE_SIZE &&
    buildFindingsRoute({ before: String(findings[PAGE_SIZE - 1].sequence) });
  return createCard(
    "Findings",
    [
      !!before && createElement("a", { href: "#findings" }, "Newest"),
      !!olderRoute && createElement("a", { href: olderRoute }, "Older"),
    ],
    createElement("p", { class: "muted" }, DEFINITION),
    rows.length
      ? createTable(["Time (UTC)", "Entity", "Rule", "Level", "Score", "Source", "State"], rows)
      : createElement("p", { class: "placeholder" }, "No findings."),
  );
}

/**
 * @param {Alert} finding
 * @param {Node | false} activity
 * @param {string} errorMessage
 * @returns {import("./dom.js").Child[]}
 */
function renderFinding(finding, activity, errorMessage = "") {
  const evidenceKey = JSON.stringify(finding.evidence);
  /** @type {(id: string, label: string, action: () => Promise<void>) => Node} */
  const createAction = (id, label, action) =>
    createButton({ id }, label, async () => {
      const message = await action().then(
        () => "",
        (error) => `${label} failed: ${describeError(error)}`,
      );
      if (getRoute().query.get("id") === finding.id)
        updateContent("findings-view", ...renderFinding(finding, activity, message));
    });
  const fetchButton = createAction("fetch-finding-lines", "Fetch log lines", async () => {
    fetched = { evidenceKey, lines: (await fetchJson(`findings/${finding.id}/lines`)).lines };
  });
  const exportButton = createAction("export-finding", "Export proof", () =>
    downloadProof("findings", finding.id),
  );
  return [
    createElement(
      "header",
      { class: "row" },
      createElement("h2", { class: "entity" }, formatEntity(finding.entity)),
      createBadge(finding.level),
      createBadge("neutral", "finding"),
      createElement("span", { class: "grow" }),
      createEntityLink(finding.entity, "All its events"),
    ),
    finding.superseded
      ? createElement(
          "a",
          { class: "banner warning", href: `#incidents/${finding.id}` },
          "A second source has followed, and an alert supersedes this finding. Open its incident.",
        )
      : createElement("p", { class: "muted" }, DEFINITION),
    createElement("p", { class: "banner danger", role: "alert" }, errorMessage),
    activity && activity.cloneNode(true),
    renderScore(finding, getPlotWidth("findings-view")),
    renderEvidence(finding, fetched.evidenceKey === evidenceKey ? fetched.lines : [], fetchButton),
    renderProvenance(finding, exportButton),
  ];
}

/** @param {URLSearchParams} query */
export async function loadFindings(query) {
  const id = query.get("id");
  if (!id) return [await loadList(query.get("before"))];
  /** @type {Alert} */
  const finding = await fetchJson(`findings/${encodeURIComponent(id)}`);
  // A verdict lists only the events that first met its condition. This is an incident's `evidence_window`.
  const endMs = Date.parse(finding.window.end);
  const timespanMs = endMs - Date.parse(finding.window.start);
  const [start, end] = [Date.parse(finding.event_time) - timespanMs, endMs + timespanMs].map(
    (timeMs) => new Date(timeMs).toISOString(),
  );
  return renderFinding(
    finding,
    await loadActivity(finding.entity, { start, end }, "findings-view"),
  );
}
