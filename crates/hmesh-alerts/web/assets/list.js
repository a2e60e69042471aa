/** The live list of incidents, with its filters and pagination. */

/** @import { Incident, IncidentList } from "./api.js" */
import { LONG_POLL_SECONDS, fetchJson, pollUntilAborted } from "./api.js";
import { createBadge, createElement, getElement, updateContent } from "./dom.js";
import { formatCount, formatEntity, formatShortTime } from "./format.js";

const PAGE_SIZE = 50;
/** Bounds the request rate during a burst of alerts. */
const MIN_POLL_INTERVAL_MS = 400;

export class ListPane {
  #filters = /** @type {HTMLFormElement} */ (getElement("filters"));
  #abortController = new AbortController();
  /** @type {Incident[]} */
  #incidents = [];
  /** @type {number | undefined} */
  #selectedId;

  /**
   * @param {(list: IncidentList) => void} handleUpdate
   * @param {(message: string) => void} handleError
   */
  constructor(handleUpdate, handleError) {
    this.handleUpdate = handleUpdate;
    this.handleError = handleError;
    this.#filters.addEventListener("input", () => this.startPolling());
    this.#filters.addEventListener("submit", (event) => event.preventDefault());
    getElement("newest-page").addEventListener("click", () => this.startPolling());
    getElement("older-page").addEventListener("click", () =>
      this.startPolling(this.#incidents.at(-1)?.last_sequence),
    );
  }

  /**
   * Follows the page of matching incidents whose `last_sequence` is below `before`.
   * @param {number} [before]
   */
  startPolling(before) {
    this.#abortController.abort();
    const { signal } = (this.#abortController = new AbortController());
    const query = new URLSearchParams();
    for (const [name, value] of new FormData(this.#filters)) {
      if (value) query.set(name, String(value));
    }
    if (before) query.set("before", String(before));
    const emptyText = query.size
      ? "No incident matches."
      : "No incidents. New alerts appear here as they arrive.";
    query.set("limit", String(PAGE_SIZE + 1));
    query.set("wait", String(LONG_POLL_SECONDS));
    getElement("list-scroll").scrollTop = 0;
    const update = async () => {
      /** @type {IncidentList} */
      const list = await fetchJson(`incidents?${query}`, signal);
      query.set("revision", String(list.revision));
      this.#incidents = list.incidents.slice(0, PAGE_SIZE);
      getElement("list-empty").textContent = list.incidents.length ? "" : emptyText;
      getElement("newest-page").hidden = !before;
      getElement("older-page").hidden = list.incidents.length <= PAGE_SIZE;
      renderOptions("state", ["open", "acknowledged", "closed"]);
      renderOptions("rule", Object.keys(list.counts.rule ?? {}));
      renderOptions("site", Object.keys(list.counts.site ?? {}));
      this.selectIncident(this.#selectedId);
      this.handleUpdate(list);
    };
    pollUntilAborted(signal, MIN_POLL_INTERVAL_MS, update, (message) => {
      query.delete("revision");
      this.handleError(message);
    });
  }

  /** @param {number | undefined} id */
  selectIncident(id) {
    this.#selectedId = id;
    updateContent(
      "incident-list",
      ...this.#incidents.map((incident) => renderIncident(incident, incident.id === id)),
    );
  }
}

/**
 * @param {string} facet
 * @param {string[]} values
 */
function renderOptions(facet, values) {
  const select = /** @type {HTMLSelectElement} */ (getElement(`${facet}-filter`));
  const selected = select.value;
  const options = [...new Set(["", ...values, selected])].map((value) =>
    createElement("option", { value }, value || `Any ${facet}`),
  );
  updateContent(select.id, ...options);
  if (select.value !== selected) select.value = selected;
}

/**
 * @param {Incident} incident
 * @param {boolean} isSelected
 */
function renderIncident(incident, isSelected) {
  const tone = incident.state === "closed" ? "closed" : incident.level;
  return createElement(
    "a",
    {
      id: `incident-${incident.id}`,
      class: `incident ${tone}`,
      href: `#incidents/${incident.id}`,
      "aria-current": isSelected,
    },
    createLine(
      createElement("span", { class: "entity" }, formatEntity(incident.entity)),
      createBadge(incident.level),
      createBadge(incident.state),
    ),
    createLine(
      incident.title,
      incident.alert_count > 1 &&
        createElement("span", { class: "muted" }, formatCount(incident.alert_count, "alert")),
    ),
    createLine(
      createElement("span", { class: "muted" }, incident.sites.join(", ")),
      createElement("span", { class: "muted" }, `${formatShortTime(incident.last_event_time)} UTC`),
    ),
  );
}

/**
 * @param {Node | string} text Truncated to the width that `annotations` leave.
 * @param {import("./dom.js").Child[]} annotations
 */
function createLine(text, ...annotations) {
  return createElement(
    "span",
    { class: "row" },
    createElement("span", { class: "grow" }, text),
    ...annotations,
  );
}
