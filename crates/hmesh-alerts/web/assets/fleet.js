/** The fleet view, and the warning that distinguishes "no attacks" from "no news". */

/** @import { Fleet, Problem, Site } from "./api.js" */
import {
  createBadge,
  createCard,
  createElement,
  createRow,
  createTable,
  getElement,
  updateContent,
} from "./dom.js";
import {
  formatCount,
  formatDuration,
  formatNumber,
  formatShortTime,
  formatValue,
} from "./format.js";

const MAX_SITES_IN_WARNING = 3;
const NODE_SCOPE_NOTE =
  "A node reports on its own site only. The console shows every site and its link.";

/**
 * @param {Fleet} fleet
 * @param {string} ownSite The site of the server.
 */
export function renderFleet(fleet, ownSite) {
  const sites = fleet.sites.toSorted(
    (first, second) =>
      Number(first.connected) - Number(second.connected) || first.site.localeCompare(second.site),
  );
  const connected = sites.filter((site) => site.connected);
  const sitesByVersion = Map.groupBy(
    sites.filter((site) => site.rule_version),
    (site) => site.rule_version,
  );
  const [largestGroup] = [...sitesByVersion.values()].sort(
    (first, second) => second.length - first.length,
  );
  const statistics = {
    "Sites connected": `${connected.length} / ${sites.length}`,
    "Nodes alive and connected": `${sumField(connected, "members_alive")} / ${sumField(sites, "members_enrolled")}`,
    "Backlog entries, as last heard": sumField(sites, "backlog_entries"),
    "Rule versions in use": String(sitesByVersion.size),
  };
  const cards = Object.entries(statistics).map(([name, value]) =>
    createElement(
      "div",
      { class: "card" },
      createElement("span", { class: "muted" }, name),
      createElement("strong", {}, value),
    ),
  );
  const ownReport = sites.find((site) => site.site === ownSite);
  const isNode = ownReport !== undefined;
  const headings = [
    "Site",
    "Link",
    "Uplink",
    "Last heard",
    "Live nodes",
    "Backlog",
    "Rule version",
    "Releases",
  ];
  const rows = sites.map((site) =>
    renderSite(site, site.site === ownSite, fleet.time, largestGroup?.[0].rule_version),
  );
  updateContent(
    "fleet-view",
    isNode
      ? createElement("p", { class: "muted" }, NODE_SCOPE_NOTE)
      : createElement("div", { class: "statistics" }, ...cards),
    renderBlindSpots(sites),
    createElement("section", { class: "card" }, createTable(headings, rows)),
  );
  getElement("site-count").textContent = isNode ? "" : `${connected.length}/${sites.length}`;
  getElement("fleet-warning").textContent = isNode
    ? describeUplinkOutage(ownReport)
    : describeDisconnected(sites);
}

/**
 * @param {Site[]} sites
 * @param {"members_alive" | "members_enrolled" | "backlog_entries"} field
 */
function sumField(sites, field) {
  return formatNumber(sites.reduce((sum, site) => sum + site[field], 0));
}

/** @param {Site} ownReport On a vessel, its link and time describe the contact with the shore. */
function describeUplinkOutage({ uplink, connected, last_heard_at: lastHeardAt }) {
  if (connected || uplink !== "satellite") return "";
  const since = lastHeardAt ? ` since ${formatShortTime(lastHeardAt)} UTC` : "";
  return `No news from the shore${since}. Detection on board continues.`;
}

/** @param {Site[]} allSites */
function describeDisconnected(allSites) {
  if (allSites.length === 0) return "This console knows no site. List one in [[mesh.sites]].";
  const sites = allSites.filter((site) => !site.connected);
  if (sites.length === 0) return "";
  const names = sites
    .slice(0, MAX_SITES_IN_WARNING)
    .map(({ site, last_heard_at: lastHeardAt }) =>
      lastHeardAt ? `${site} since ${formatShortTime(lastHeardAt)} UTC` : site,
    );
  if (sites.length > names.length)
    names.push(formatCount(sites.length - names.length, "more site"));
  return `No news from ${new Intl.ListFormat("en").format(names)}. Alerts from there arrive when the link returns.`;
}

/**
 * @param {Site} site
 * @param {boolean} isOwnSite
 * @param {string} serverTime
 * @param {string | null} commonVersion The rule version of most sites.
 */
function renderSite(site, isOwnSite, serverTime, commonVersion) {
  const link = site.connected
    ? createBadge("success", "Connected")
    : createBadge("warning", "No news");
  const identity = [
    createElement("strong", {}, site.site),
    isOwnSite && site.uplink !== "satellite" ? createBadge("neutral", "This site") : link,
    renderUplink(site),
  ];
  const lastHeard = formatLastHeard(site, serverTime);
  if (!site.last_heard_at && !isOwnSite)
    return createRow(...identity, lastHeard, "–", "–", "–", "–");
  const members = `${site.members_alive} / ${site.members_enrolled}`;
  const version = site.rule_version?.slice(0, 8) ?? "–";
  const row = createRow(
    ...identity,
    lastHeard,
    site.members_alive < site.members_enrolled ? createBadge("warning", members) : members,
    site.uplink_budget?.exhausted
      ? createBadge("warning", `${formatNumber(site.backlog_entries)} until 00:00 UTC`)
      : formatNumber(site.backlog_entries),
    site.rule_version && site.rule_version !== commonVersion
      ? createBadge("warning", `${version} differs`)
      : createElement("code", {}, version),
    Object.entries(site.health.releases)
      .map(([name, count]) => `${name} (${count})`)
      .join(", "),
  );
  row.classList.toggle("muted", !site.connected && !isOwnSite);
  return row;
}

/** @param {Site} site */
function renderUplink({ uplink, uplink_budget: budget }) {
  if (!budget) return uplink;
  const [used, daily] = [budget.used_bytes, budget.daily_bytes].map((byteCount) =>
    formatNumber(Math.floor(byteCount / 2 ** 20)),
  );
  return `${uplink}, ${used} of ${daily} MiB today`;
}

/**
 * @param {Site} site
 * @param {string} serverTime
 */
function formatLastHeard(site, serverTime) {
  if (!site.last_heard_at) return "not yet";
  const ageMs = Math.max(Date.parse(serverTime) - Date.parse(site.last_heard_at), 0);
  return site.connected && ageMs < 15_000
    ? "just now"
    : `${formatDuration(ageMs - (ageMs % 1000))} ago`;
}

/** @param {Problem} problem */
function describeProblem({ kind, subject, value }) {
  const [name, duration] = [formatValue(subject), formatDuration(Math.abs(value) * 1000)];
  return (
    {
      node_down: "The collector is down.",
      certificate_expired: "The certificate has expired, so no peer accepts the collector.",
      certificate_unsaved: "The renewed certificate is in use, but its file cannot be written.",
      renewal_pending: "The collector has not yet installed its renewed certificate.",
      key_revoked: "The key is revoked, so no peer accepts the collector.",
      cloned_key: `Two processes use this key, at ${name}. They count as one source. Enrol one anew.`,
      clock_wrong: `The clock is ${duration} ${value > 0 ? "ahead of" : "behind"} those of its peers.`,
      no_route: "The collector has no route to other sites, and is passed over for roles.",
      disk_failed: "The disk has refused writes, so the collector is passed over for roles.",
      name_unresolved: `The host name ${name} does not resolve.`,
      dial_unanswered: `No answer from ${name} for ${duration}. Check the link and the firewalls.`,
      dial_refused: `No valid handshake with ${name} for ${duration}. Check certificates, clocks and releases.`,
      path_mtu: `Small packets reach ${name}, but handshakes do not. The path MTU may be below 1,228 bytes.`,
      copies_unanswered: `${name} has answered no request for copies for ${duration}, which delays alerts without two hosts. Restart or revoke it.`,
      disk_full: "The disk budget is used up, so the collector refuses events.",
      archive_filling: `This archive will be full in ${duration}. Raise its disk budget.`,
      disk_small: `The disk budget holds only ${duration} of evidence, so the collector takes no role.`,
      withheld_deleted: `A new rule may miss attacks: this collector had no room for a flood's events of over ${duration} ago.`,
      search_abandoned: `The rule ${name} may have missed an attack: too many of its events share a millisecond. The collector’s log names the entity.`,
      history_unavailable: `Other sites depend on this collector, whose disk budget holds only ${duration}.`,
      silent_source: `${name} has sent nothing for ${duration}.`,
      clock_skew: `The events of ${name} are ${duration} ${value > 0 ? "ahead" : "behind"}. Check its clock and time zone.`,
      unrecognised_lines: `No format recognises ${formatCount(value, "line")} of the program “${name}”.`,
      undeclared_host: `${name} has ${formatCount(value, "matching line")} without a host name. Set the input’s “host”.`,
      nginx_error_log: `${name} contains nginx’s error log, in which clients can forge lines, so ${formatCount(value, "line")} gave no evidence. Exclude that log, or declare its format.`,
      certificate_expiry:
        value > 0 ? `The certificate expires in ${duration}.` : "The certificate has expired.",
    }[kind] ?? `${kind.replaceAll("_", " ")} ${subject}`
  );
}

/** @param {Site[]} sites */
function renderBlindSpots(sites) {
  const rows = sites.flatMap(({ site, health: { problems, problem_counts: counts } }) => {
    const omittedCount = Object.values(counts).reduce(
      (sum, count) => sum + count,
      -problems.length,
    );
    return [
      ...problems.map((problem) => createRow(site, problem.node, describeProblem(problem))),
      ...(omittedCount > 0 ? [createRow(site, "", `${formatNumber(omittedCount)} more.`)] : []),
    ];
  });
  return createCard(
    "Blind spots",
    [],
    rows.length
      ? createTable(["Site", "Node", "Problem"], rows)
      : createElement("p", { class: "muted" }, "No site has reported any."),
  );
}
