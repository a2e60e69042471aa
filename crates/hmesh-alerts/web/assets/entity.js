/** What the fleet knows of an entity, with or without an alert: its page, and the watchlist. */

/** @import { EntityReport, Incident, LogLine, MissingSite, Score, Timeline, Watchlist } from "./api.js" */
import { SITE_FIELD, describeError, fetchJson } from "./api.js";
import {
  createBadge,
  createCard,
  createElement,
  createProperties,
  createRow,
  createSelect,
  createTable,
  getInput,
} from "./dom.js";
import {
  escapeInvisible,
  formatCount,
  formatEntity,
  formatNumber,
  formatShortTime,
  formatTime,
} from "./format.js";
import { drawTimeline, getPlotWidth } from "./plot.js";
import { buildRoute } from "./route.js";
import { createStateBadge } from "./triage.js";

export const ANY_FIELD = "*";
const MAX_INCIDENT_ROWS = 20;
const WATCHLIST_LIMITS = [50, 200, 1000];
/** @type {Record<string, string>} */
const KIND_NAMES = {
  address: "an IP address",
  network: "a network",
  name: "a domain, host or user name",
  text: "text",
};

/** @param {Record<string, string>} entity */
export function buildEntityQuery(entity) {
  return new URLSearchParams(
    Object.entries(entity).flatMap(([field, value]) => [
      ["field", field],
      ["value", value],
    ]),
  );
}

/**
 * @param {Record<string, string>} entity
 * @param {string} label
 * @param {string} [seenAt] When it had an event. A large site's logs are searched only near some time.
 */
export function createEntityLink(entity, label = formatEntity(entity), seenAt) {
  const query = buildEntityQuery(entity);
  if (seenAt) query.set("seen", seenAt);
  return createElement(
    "a",
    {
      class: "link",
      href: `#entity?${query}`,
      title: Object.keys(entity).join(", "),
    },
    label,
  );
}

/**
 * Returns a link to `view` with `query`, after `changes`.
 * @param {string} label
 * @param {string} view
 * @param {URLSearchParams} query
 * @param {Record<string, string | null>} changes Null removes a parameter.
 */
function createQueryLink(label, view, query, changes) {
  const changed = new URLSearchParams(query);
  for (const [name, value] of Object.entries(changes))
    if (value === null) changed.delete(name);
    else changed.set(name, value);
  return createElement("a", { class: "link", href: buildRoute(view, "", changed) }, label);
}

/**
 * @param {string[][]} pairs Fields and values.
 * @param {string} [seenAt]
 */
function createLinks(pairs, seenAt) {
  return createElement(
    "span",
    { class: "row" },
    ...pairs.map(([field, value]) => createEntityLink({ [field]: value }, undefined, seenAt)),
  );
}

/**
 * Returns links to the `fields` of an event, other than its host and those of `entity`.
 * @param {Record<string, string> | undefined} fields
 * @param {Record<string, string>} entity
 * @param {string} [seenAt]
 */
export function createFieldLinks(fields, entity, seenAt) {
  return createLinks(
    Object.entries(fields ?? {}).filter(([field]) => !(field in entity) && field !== "host.name"),
    seenAt,
  );
}

/** @param {{host?: string | null, time: string}} event */
export function createHostLink({ host, time }) {
  return host ? createEntityLink({ "host.name": host }, undefined, time) : "–";
}

/**
 * @param {string[]} sites
 * @param {{hosts: string[], values: Record<string, string[]>}} related
 * @param {string | undefined} seenAt
 * @param {Record<string, string>} others
 */
function renderRelated(sites, { hosts, values }, seenAt, others = {}) {
  const links = Object.entries({ ...values, "host.name": hosts }).map(([field, list]) => [
    // A long list scrolls, and a tablet shows no scroll bar.
    list.length > 1 ? `${field} (${list.length})` : field,
    list.length > 0 &&
      createLinks(
        list.map((value) => [field, value]),
        seenAt,
      ),
  ]);
  return createProperties({ Sites: sites.join(", "), ...others, ...Object.fromEntries(links) });
}

/**
 * @param {Incident} incident
 * @param {Timeline | null} timeline
 */
export function renderActivity(incident, timeline) {
  const { sources, sites, activity } = incident;
  // `incident.event_count` adds the sites' counts, so it has an event twice if two sites received it.
  const eventCount = Math.max(
    (timeline?.event_counts ?? []).reduce((sum, count) => sum + count, 0),
    ...Object.values(activity).map((site) => site.event_count),
  );
  const events = eventCount ? `At least ${formatCount(eventCount, "event")}` : "Events";
  return createCard(
    `${describeFlood(timeline, eventCount) || events} on ${formatCount(sources.length, "node")} in ${formatCount(sites.length, "site")}`,
    [createEntityLink(incident.entity, "All events of this entity")],
    ...renderTimeline(timeline, "detail-pane"),
    renderRelated(
      sites.map((site) =>
        activity[site] ? `${site} (${formatNumber(activity[site].event_count)})` : site,
      ),
      incident,
      incident.last_event_time,
      {
        "Detection rules": incident.detection_rules.join(", "),
        "Not listed": incident.unlisted_value_count
          ? `At least ${formatCount(incident.unlisted_value_count, "more value")}`
          : "",
      },
    ),
  );
}

/**
 * Returns a card with the events of `entity` in `window`, whether or not a verdict lists them.
 * @param {Record<string, string>} entity
 * @param {import("./api.js").TimeWindow} window
 * @param {string} paneId
 */
export async function loadActivity(entity, { start, end }, paneId) {
  /** @type {EntityReport} */
  let report;
  try {
    report = await fetchJson(
      `entity?${buildEntityQuery(entity)}&since=${start}&until=${end}&scan=false`,
    );
  } catch (error) {
    const message = `The other events of this entity are unknown: ${describeError(error)}`;
    return createElement("p", { class: "banner danger" }, message);
  }
  const sites = Object.entries(report.sites).map(
    ([site, count]) => `${site} (${formatNumber(count)})`,
  );
  const events = `At least ${formatCount(report.event_count, "event")}`;
  return (
    (report.event_count > 0 || report.missing_sites.length > 0) &&
    createCard(
      `${describeFlood(report.timeline, report.event_count) || events} on ${formatCount(report.hosts.length, "host")} so far`,
      [],
      renderMissingSites(report.missing_sites),
      ...renderTimeline(report.timeline, paneId),
      renderRelated(sites, report, report.events[0]?.time),
    )
  );
}

/**
 * Returns a heading for a thinned flood, and otherwise an empty text.
 * @param {Timeline | null} timeline
 * @param {number} eventCount
 */
function describeFlood(timeline, eventCount) {
  return timeline?.thinned.includes(true)
    ? `A flood with ${formatCount(eventCount, "published event")}`
    : "";
}

/**
 * @param {Timeline | null} timeline
 * @param {string} paneId
 */
function renderTimeline(timeline, paneId) {
  return [
    !!timeline && drawTimeline(timeline, getPlotWidth(paneId)),
    !!timeline?.thinned.includes(true) &&
      createElement(
        "p",
        { class: "muted" },
        "In the red band a collector had a flood, of which it publishes only the events that a rule needs. The true number may be far higher, and the flood may have lasted longer.",
      ),
  ];
}

/**
 * @param {string[]} searchedSites
 * @param {string} serverSite
 */
function renderScope(searchedSites, serverSite) {
  return createElement(
    "p",
    { class: "banner warning" },
    String(searchedSites) === serverSite &&
      `This server searches only ${serverSite}. The console searches the whole fleet.`,
  );
}

/** @param {MissingSite[]} sites */
function renderMissingSites(sites) {
  const names = sites.map(({ site, since }) =>
    since ? `${site} since ${formatShortTime(since)} UTC` : site,
  );
  return createElement(
    "p",
    { class: "banner warning" },
    names.length > 0 && `Evidence may be missing from ${names.join(", ")}.`,
  );
}

/**
 * @param {Score[]} scores
 * @param {boolean} isWatchlist
 */
function renderScores(scores, isWatchlist = false) {
  const rows = scores.map((item) =>
    createRow(
      createElement("div", { class: "name" }, createEntityLink(item.entity)),
      createElement("div", { class: "name" }, item.rule),
      createBadge(item.level),
      ...[item.score, item.peak_score, item.threshold].map(formatNumber),
      createElement(
        "div",
        { class: "peak muted" },
        createElement("progress", {
          value: item.peak_score,
          max: item.threshold,
          "aria-label": "Peak",
        }),
        isWatchlist && describeMissingAlert(item),
      ),
      formatNumber(item.source_count),
    ),
  );
  return createTable(
    ["Entity", "Rule", "Level", "Score now", "Peak", "Threshold", "", "Sources"],
    rows,
  );
}

/** @param {Score} score */
function describeMissingAlert({
  condition_met: isMet,
  source_count: sourceCount,
  after_close: isAfterClose,
}) {
  if (isAfterClose) return "Events after a close";
  if (!isMet) return "Condition not met";
  return sourceCount > 1 ? "Met, but the nodes may hold copies" : "Met on one source";
}

/**
 * @param {URLSearchParams} query
 * @param {string} serverSite
 */
export async function loadWatchlist(query, serverSite) {
  /** @type {Watchlist} */
  const { entities, ...reply } = await fetchJson(`watchlist?${query}`);
  const nextLimit = WATCHLIST_LIMITS.find((limit) => limit > entities.length);
  const level = createSelect(
    { id: "watchlist-level", "aria-label": "Lowest level" },
    ["informational", "low", "medium", "high", "critical"].map((name) => [name, `${name} and up`]),
    query.get("level") ?? "medium",
    (name) => (location.hash = `watchlist?level=${name}`),
  );
  return [
    renderScope(reply.searched_sites, serverSite),
    renderMissingSites(reply.missing_sites),
    createCard(
      "Entities without an alert",
      [level],
      createElement(
        "p",
        { class: "muted" },
        "First those that meet a condition on one source, since an alert needs two. Then those closest to a threshold.",
      ),
      entities.length
        ? renderScores(entities, true)
        : createElement("p", { class: "placeholder" }, "No entity has a score."),
      reply.has_more &&
        createElement(
          "p",
          {},
          `These are only the first ${formatNumber(entities.length)}. `,
          !!nextLimit &&
            createQueryLink("Show more", "watchlist", query, { limit: String(nextLimit) }),
        ),
    ),
  ];
}

/**
 * Returns the report and its query. If the search has no event, and ended before it reached the time
 * `seen` of the link, it searches up to that time instead.
 * @param {URLSearchParams} routeQuery
 */
async function fetchEntity(routeQuery) {
  const query = new URLSearchParams(routeQuery);
  const seenMs = Date.parse(query.get("seen") ?? "");
  query.delete("seen");
  /** @type {EntityReport} */
  let report = await fetchJson(`entity?${query}`);
  if (!report.event_count && seenMs < Date.parse(report.scanned_since ?? "")) {
    query.set("until", new Date(seenMs + 1000).toISOString());
    report = await fetchJson(`entity?${query}`);
  }
  return { report, query };
}

/**
 * @param {URLSearchParams} routeQuery
 * @param {string} serverSite
 */
export async function loadEntity(routeQuery, serverSite) {
  // The form has one field. A site is no entity by itself.
  const shownIndex = Math.max(
    routeQuery.getAll("field").findIndex((field) => field !== SITE_FIELD),
    0,
  );
  const shownField = routeQuery.getAll("field").at(shownIndex) ?? ANY_FIELD;
  const shownValue = routeQuery.getAll("value").at(shownIndex) ?? "";
  const form = createElement(
    "form",
    { class: "row" },
    createElement("input", {
      id: "entity-field",
      list: "entity-fields",
      "aria-label": "Field",
      placeholder: "Any field",
      value: shownField.replace(ANY_FIELD, ""),
    }),
    createElement("input", {
      id: "entity-value",
      class: "grow",
      "aria-label": "Value",
      placeholder: "An address, network, user, host, domain or URL",
      value: shownValue,
      required: "",
    }),
    createElement("button", { class: "primary" }, "Look up"),
  );
  form.onsubmit = (event) => {
    event.preventDefault();
    const field = getInput("entity-field").value.trim() || ANY_FIELD;
    const value = getInput("entity-value").value.trim();
    // An unchanged form stands for all fields of the entity.
    if (routeQuery.getAll("field").length > 1 && field === shownField && value === shownValue)
      return;
    location.hash = `entity?${buildEntityQuery({ [field]: value })}&typed=true`;
  };
  if (!routeQuery.has("value")) return [form];
  let report, query;
  try {
    ({ report, query } = await fetchEntity(routeQuery));
  } catch (error) {
    // The form stays, so that the value can be corrected.
    if (!(error instanceof Error) || error.cause !== 400) throw error;
    return [form, createElement("p", { class: "banner danger" }, describeError(error))];
  }
  const { entity } = report;
  const incidents = await loadIncidents(
    report.other_spellings?.find((spelling) => "host.name" in spelling) ?? entity,
  );
  const sites = Object.entries(report.sites).map(
    ([site, count]) => `${site} (${formatNumber(count)})`,
  );
  const events = `${report.lower_bound ? "at least " : ""}${formatCount(report.event_count, "event")}`;
  return [
    form,
    renderScope(report.searched_sites, serverSite),
    renderMissingSites(report.missing_sites),
    createCard(
      `${formatEntity(entity)}: ${describeFlood(report.timeline, report.event_count).toLowerCase() || events} in ${formatCount(sites.length, "site")}`,
      [],
      renderSearchedEvents(report, query),
      ...renderTimeline(report.timeline, "entity-view"),
      renderRelated(sites, report, report.events[0]?.time),
    ),
    incidents,
    report.scores.length > 0 && createCard("Scores", [], renderScores(report.scores)),
    report.events.length > 0 && renderEvents(report, query),
  ];
}

/**
 * Says which events `report` covers, with links to the others.
 * @param {EntityReport} report
 * @param {URLSearchParams} query
 */
function renderSearchedEvents(
  {
    scanned,
    scanned_since: since,
    searched_rules: rules,
    event_count: eventCount,
    entity,
    kind,
    other_spellings: spellings = [],
  },
  query,
) {
  const [fields, until] = [query.getAll("field"), query.get("until")];
  /** @type {(label: string, changes: Record<string, string | null>) => Node} */
  const createLink = (label, changes) =>
    createQueryLink(label, "entity", query, { before: null, ...changes });
  const [label, domain] = (entity[ANY_FIELD] ?? "").split(".");
  const parts = [
    !!kind && `Looked up as ${KIND_NAMES[kind]}. `,
    ...spellings.map((spelling) =>
      "host.name" in spelling && !("host.name" in entity)
        ? `This includes the events of the host ${label}. `
        : `This includes the events of ${formatEntity(spelling)}. `,
    ),
    !!until && `Only events before ${formatTime(until)} UTC. `,
    !!until && createLink("Search the newest events", { until: null }),
    " ",
    scanned
      ? "The mesh records only the events that match a detection rule, with their host and the fields that a correlation reads. "
      : `These are the events that count for ${rules.join(", ")}. `,
    !scanned && createLink("Search all recorded events", { scan: "true" }),
    !!since && `The search reached back to ${formatTime(since)} UTC. `,
    !!since && createLink("Search earlier events", { until: since, scan: "true" }),
    " ",
    !eventCount &&
      fields.length === 1 &&
      fields[0] !== ANY_FIELD &&
      createLink("Search every field", { field: ANY_FIELD }),
    // Events name a host by its first label, which other hosts may share.
    !spellings.some((spelling) => "host.name" in spelling) &&
      !!domain &&
      kind === "name" &&
      createLink(`Search for the host ${label}`, { field: "host.name" }),
  ];
  return createElement("p", { class: "muted" }, ...parts);
}

/** @param {Record<string, string>} entity Returns a card with the incidents that name its values. */
async function loadIncidents(entity) {
  // Events name a host by its first label.
  const pairs = Object.entries(entity).sort(
    ([left], [right]) => Number(left === SITE_FIELD) - Number(right === SITE_FIELD),
  );
  const [value, ...others] = pairs.map(([field, text]) =>
    field === "host.name" && !/^[\d.]+$|:/.test(text) ? text.split(".")[0] : text,
  );
  const query = new URLSearchParams({
    value,
    search: others.join(" "),
    order: "time",
    limit: `${MAX_INCIDENT_ROWS + 1}`,
  });
  /** @type {Incident[]} */
  let incidents;
  try {
    ({ incidents } = await fetchJson(`incidents?${query}`));
  } catch (error) {
    return createElement(
      "p",
      { class: "banner danger" },
      `The search for incidents failed: ${describeError(error)}`,
    );
  }
  const rows = incidents
    .slice(0, MAX_INCIDENT_ROWS)
    .map((incident) =>
      createRow(
        formatTime(incident.last_event_time),
        createElement(
          "a",
          { class: "link", href: `#incidents/${incident.stable_id}` },
          incident.title,
        ),
        formatEntity(incident.entity),
        createBadge(incident.level),
        createStateBadge(incident),
      ),
    );
  return (
    rows.length > 0 &&
    createCard(
      "Incidents",
      [],
      createTable(["Last alert (UTC)", "Title", "Entity", "Level", "State"], rows),
      incidents.length > rows.length &&
        createQueryLink("More incidents", "incidents", new URLSearchParams(), {
          search: [value, ...others].join(" "),
        }),
    )
  );
}

/**
 * @param {EntityReport} report
 * @param {URLSearchParams} query
 */
function renderEvents({ events, next }, query) {
  const columns = ["Time (UTC)", "Node", "Host", "Matched rules", "Fields"];
  const rows = events.flatMap((event) => [
    createRow(
      formatTime(event.time),
      event.node,
      createHostLink(event),
      event.rules.join(", "),
      createFieldLinks(event.fields, {}, event.time),
    ),
    ...(event.original ? [renderLogLine(event.original, event.node, columns.length)] : []),
  ]);
  return createCard(
    "Events",
    [
      query.has("lines")
        ? createQueryLink("Hide log lines", "entity", query, { lines: null })
        : createQueryLink("Fetch log lines", "entity", query, { lines: "true" }),
    ],
    createTable(columns, rows),
    !!next && createQueryLink("Older events", "entity", query, { before: next }),
  );
}

/**
 * @param {LogLine} logLine
 * @param {string} node
 * @param {number} columnCount
 */
export function renderLogLine({ status, line, truncated, verified }, node, columnCount) {
  const notice = {
    found: !!truncated && createBadge("neutral", `${node} kept only the start of this line`),
    altered: createBadge("danger", `This line has been altered on ${node}`),
    not_kept: createBadge("neutral", `${node} no longer holds this line`),
    unreachable: createBadge("warning", `${node} is unreachable`),
  }[status];
  return createElement(
    "tr",
    { class: "log-line" },
    createElement(
      "td",
      { colspan: columnCount },
      !!line && createElement("code", {}, escapeInvisible(line)),
      notice,
      status === "found" && !verified && createBadge("warning", "Not checked for alterations"),
    ),
  );
}
