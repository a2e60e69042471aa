/** Sign-in and navigation. */

/** @import { IncidentList } from "./api.js" */
import { TOKEN_KEY, describeError, fetchJson, pollUntilAborted } from "./api.js";
import { DetailPane } from "./detail.js";
import { createElement, fillElement, getElement, replaceContent } from "./dom.js";
import { renderFleet } from "./fleet.js";
import { formatNumber } from "./format.js";
import { ListPane } from "./list.js";
import { renderQuarantine } from "./quarantine.js";

const VIEWS = ["incidents", "fleet", "quarantine"];
const FLEET_POLL_INTERVAL_MS = 3000;

const listPane = new ListPane(handleListUpdate, showConnectionError);
const tokenInput = /** @type {HTMLInputElement} */ (getElement("token"));
/** @type {DetailPane | undefined} */
let detailPane;

/** @param {IncidentList} list */
function handleListUpdate(list) {
  const openCount = list.counts.state?.open ?? 0;
  document.title = openCount ? `(${formatNumber(openCount)}) hmesh` : "hmesh";
  getElement("open-count").textContent = formatNumber(openCount);
  getElement("quarantine-count").textContent = list.quarantined_count
    ? formatNumber(list.quarantined_count)
    : "";
  getElement("connection-error").textContent = "";
  fillElement(getElement("connection"), { class: "badge success" }, ["Live"]);
  refreshView();
}

/** @param {string} message */
function showConnectionError(message) {
  fillElement(getElement("connection"), { class: "badge danger" }, ["Offline"]);
  getElement("connection-error").textContent =
    `This page is out of date, and keeps retrying: ${message}`;
}

function refreshView() {
  detailPane?.refresh();
  if (!getElement("quarantine-view").hidden) {
    fetchJson("quarantine").then(renderQuarantine, (error) =>
      showConnectionError(describeError(error)),
    );
  }
}

/** Shows the view that the URL's fragment names: `#fleet`, `#quarantine` or `#incidents/ID`. */
function showRoute() {
  const [name, idText] = location.hash.slice(1).split("/");
  const currentView = VIEWS.includes(name) ? name : "incidents";
  for (const view of VIEWS) {
    getElement(`${view}-view`).hidden = view !== currentView;
    document
      .querySelector(`nav [href="#${view}"]`)
      ?.setAttribute("aria-current", String(view === currentView));
  }
  const incidentId = Number(idText) || undefined;
  listPane.selectIncident(incidentId);
  detailPane?.close();
  detailPane = incidentId ? new DetailPane(incidentId) : undefined;
  replaceContent(
    "detail-pane",
    !detailPane &&
      createElement("p", { class: "placeholder" }, "Select an incident to see why it was raised."),
  );
  refreshView();
}

/** @param {string} token */
async function signIn(token) {
  sessionStorage.setItem(TOKEN_KEY, token.trim());
  /** @type {{node: string, site: string}} */
  let server;
  try {
    server = await fetchJson("status");
  } catch (error) {
    showSignIn(`Sign-in failed: ${describeError(error)}`);
    return;
  }
  if (!getElement("application").hidden) return;
  getElement("server-name").textContent = server.node;
  getElement("sign-in").remove();
  getElement("application").hidden = false;
  addEventListener("unauthorized", signOut);
  addEventListener("hashchange", showRoute);
  addEventListener("resize", () => detailPane?.render());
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
else showSignIn("");
