/** Sign-in and navigation. */

/** @import { IncidentList, Users } from "./api.js" */
import { TOKEN_KEY, describeError, fetchJson, pollUntilAborted } from "./api.js";
import { BLOCK_POLL_INTERVAL_MS, loadBlocks } from "./blocks.js";
import { DetailPane, STATE_BUTTONS } from "./detail.js";
import { createElement, fillElement, getElement, getInput, updateContent } from "./dom.js";
import { loadEntity, loadWatchlist } from "./entity.js";
import { loadFindings, refreshFindingPanel } from "./findings.js";
import { renderFleet } from "./fleet.js";
import { formatNumber } from "./format.js";
import { ListPane } from "./list.js";
import { loadQuarantine } from "./quarantine.js";
import { getRoute } from "./route.js";
import { canTriage, loadMutes } from "./triage.js";

/** @type {Record<string, (query: URLSearchParams, serverSite: string) => Promise<import("./dom.js").Child[]>>} */
const VIEW_LOADERS = {
  findings: loadFindings,
  watchlist: loadWatchlist,
  entity: loadEntity,
  blocks: (query) => loadBlocks(query, users, showRoute),
  mutes: loadMutes,
  quarantine: loadQuarantine,
};
const VIEWS = ["incidents", "fleet", ...Object.keys(VIEW_LOADERS)];
const FLEET_POLL_INTERVAL_MS = 3000;
const VIEW_POLL_INTERVAL_MS = 15_000;
/** @type {Record<string, string>} The button that Enter presses in each input. */
const SUBMIT_BUTTON_IDS = { "close-reason": "set-closed", "bulk-reason": "bulk-close" };
const PLACEHOLDER =
  "Select an incident to see why it was raised. Keys: j and k move, a acknowledges, c closes, r reopens, n writes a note, x selects, / searches.";

const listPane = new ListPane(handleListUpdate, showConnectionError);
const tokenInput = getInput("token");
/** @type {DetailPane | undefined} */
let detailPane;
/** @type {Users} */
let users;
let serverSite = "";
/** Where a narrow screen's list was scrolled when an incident replaced it. */
let listScrollY = 0;
let viewController = new AbortController();

/** @param {IncidentList} list */
function handleListUpdate(list) {
  const { medium = 0, high = 0, critical = 0 } = list.counts.open_level ?? {};
  const openCount = medium + high + critical;
  document.title = openCount ? `(${formatNumber(openCount)}) hmesh` : "hmesh";
  getElement("open-count").textContent = formatNumber(openCount);
  getElement("quarantine-count").textContent = list.quarantined_count
    ? formatNumber(list.quarantined_count)
    : "";
  getElement("connection-error").textContent = "";
  fillElement(getElement("connection"), { class: "badge success" }, ["Live"]);
  refreshFindingPanel(listPane.getSearch());
  detailPane?.refresh();
}

/** @param {unknown} error */
function showConnectionError(error) {
  fillElement(getElement("connection"), { class: "badge danger" }, ["Offline"]);
  getElement("connection-error").textContent =
    `This page is out of date, and keeps retrying: ${describeError(error)}`;
}

function showRoute() {
  const route = getRoute();
  const hadDetail = !!detailPane;
  if (!hadDetail) listScrollY = scrollY;
  const currentView = VIEWS.includes(route.view) ? route.view : "incidents";
  for (const view of VIEWS) {
    getElement(`${view}-view`).hidden = view !== currentView;
    document
      .querySelector(`nav [href^="#${view}"]`)
      ?.setAttribute("aria-current", String(view === currentView));
  }
  viewController.abort();
  const { signal } = (viewController = new AbortController());
  detailPane?.close();
  let shownId = route.id;
  detailPane = route.id
    ? new DetailPane(route.id, users, (incident) => {
        // The route may have changed before its `hashchange` event has closed this pane.
        if (getRoute().id !== shownId) return listPane.updateRow(incident);
        shownId = incident.stable_id;
        listPane.selectIncident(incident);
      })
    : undefined;
  updateContent(
    "detail-pane",
    !detailPane && createElement("p", { class: "placeholder" }, PLACEHOLDER),
  );
  detailPane?.render();
  detailPane?.refresh();
  if (currentView === "incidents") listPane.showRoute(route);
  getElement("detail-pane").scrollTop = 0;
  if (detailPane || hadDetail)
    scrollTo(0, currentView === "incidents" && !detailPane ? listScrollY : 0);
  if (!(currentView in VIEW_LOADERS)) return;
  const id = `${currentView}-view`;
  updateContent(id, createElement("p", { class: "placeholder" }, "Loading…"));
  const updateView = async () => {
    const content = await VIEW_LOADERS[currentView](route.query, serverSite);
    if (!signal.aborted) updateContent(id, ...content);
  };
  const intervalMs = currentView === "blocks" ? BLOCK_POLL_INTERVAL_MS : VIEW_POLL_INTERVAL_MS;
  pollUntilAborted(signal, intervalMs, updateView, (error) =>
    updateContent(
      id,
      createElement("p", { class: "banner danger" }, `Loading failed: ${describeError(error)}`),
    ),
  );
}

/** @param {KeyboardEvent} event */
function handleKey(event) {
  const { key, target } = event;
  if (event.ctrlKey || event.metaKey || event.altKey || getElement("incidents-view").hidden) return;
  if (
    target instanceof HTMLElement &&
    target.matches("input:not([type=checkbox]), select, textarea")
  ) {
    if (key === "Enter" && !event.isComposing && target.id in SUBMIT_BUTTON_IDS) {
      getElement(SUBMIT_BUTTON_IDS[target.id]).click();
      target.blur();
    }
    if (key === "Escape" || (key === "Enter" && target.id === "search")) target.blur();
    return;
  }
  const control = document.querySelector(`[aria-keyshortcuts="${CSS.escape(key)}"]`);
  const state = Object.keys(STATE_BUTTONS).find(
    (name) => STATE_BUTTONS[name][0].toLowerCase() === key,
  );
  if (key === "j" || key === "k") {
    if (listPane.moveSelection(key === "j" ? 1 : -1)) showRoute();
  } else if (key === "/") getElement("search").focus();
  else if (key === "n") document.getElementById("note")?.focus();
  else if (state && canTriage(users)) detailPane?.setState(state, listPane.getSelectedRow());
  else if (control instanceof HTMLElement) control.click();
  else return;
  event.preventDefault();
}

/** @param {string} token */
async function signIn(token) {
  sessionStorage.setItem(TOKEN_KEY, token.trim());
  /** @type {{node: string, site: string}} */
  let server;
  try {
    [server, users] = await Promise.all([fetchJson("status"), fetchJson("users")]);
  } catch (error) {
    showSignIn(`Sign-in failed: ${describeError(error)}`);
    return;
  }
  if (!getElement("application").hidden) return;
  getElement("server-name").textContent = `${users.current_user} at ${server.node}`;
  serverSite = server.site;
  getElement("application").classList.toggle("read-only", !canTriage(users));
  getElement("sign-in").remove();
  getElement("application").hidden = false;
  addEventListener("unauthorized", signOut);
  addEventListener("hashchange", showRoute);
  addEventListener("resize", () => detailPane?.render());
  addEventListener("keydown", handleKey);
  showRoute();
  listPane.startPolling();
  const updateFleet = async () => renderFleet(await fetchJson("fleet"), server.site);
  pollUntilAborted(new AbortController().signal, FLEET_POLL_INTERVAL_MS, updateFleet, () => {
    getElement("fleet-warning").textContent = "The current state of the fleet is unknown.";
  });
}

/** @param {string} errorMessage */
function showSignIn(errorMessage) {
  sessionStorage.removeItem(TOKEN_KEY);
  getElement("sign-in-error").textContent = errorMessage;
  getElement("sign-in").hidden = false;
  tokenInput.select();
}

function signOut() {
  sessionStorage.removeItem(TOKEN_KEY);
  location.reload();
}

getElement("sign-out").addEventListener("click", signOut);
getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(tokenInput.value);
});

const linkToken = new URLSearchParams(location.hash.slice(1)).get("token");
if (linkToken) history.replaceState(null, "", "#incidents");
const initialToken = linkToken ?? sessionStorage.getItem(TOKEN_KEY);
if (initialToken) signIn(initialToken);
else {
  showSignIn("");
  // Behind a proxy with single sign-on, the page needs no token.
  fetchJson("proxy-user").then(({ user }) => user && signIn(""), console.warn);
}
