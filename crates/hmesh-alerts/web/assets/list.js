/** The live list of incidents, with its filters, pagination and bulk close. */

/** @import { Incident, IncidentList } from "./api.js" */
import {
  LONG_POLL_SECONDS,
  describeError,
  fetchJson,
  pollUntilAborted,
  sendRequest,
} from "./api.js";
import { createBadge, createElement, getElement, getInput, updateContent } from "./dom.js";
import { ANY_FIELD, buildEntityQuery } from "./entity.js";
import { formatCount, formatEntity, formatShortTime } from "./format.js";
import { buildRoute } from "./route.js";
import { createStateBadge } from "./triage.js";

const PAGE_SIZE = 50;
/** Bounds the request rate during a burst of alerts. */
const MIN_POLL_INTERVAL_MS = 400;

export class ListPane {
  /** The filters that the user has set. */
  #filters = new URLSearchParams();
  #abortController = new AbortController();
  /** @type {Incident[]} The rows, which lag behind `#latest` while the user works in the list. */
  #rows = [];
  /** @type {Incident[]} */
  #latest = [];
  /** Each checked incident as it was when it was checked, by `stable_id`. */
  #checkedIds = new Map();
  #selectedId = "";
  /** @type {Map<string, Incident>} What the incident panes have read or changed since `#rows` was listed. */
  #paneIncidents = new Map();
  /** @type {Incident | undefined} The last of `#rows` as it was listed, which later alerts do not move. */
  #pageEnd;
  /** The row that took the index of the selected one, if that has left the list. */
  #successorId = "";

  /**
   * @param {(list: IncidentList) => void} handleUpdate
   * @param {(error: unknown) => void} handleError
   */
  constructor(handleUpdate, handleError) {
    this.handleUpdate = handleUpdate;
    this.handleError = handleError;
    getElement("filters").onsubmit = (event) => event.preventDefault();
    getElement("filters").oninput = (event) => {
      const { name, value } = /** @type {HTMLInputElement} */ (event.target);
      if (value) this.#filters.set(name, value);
      else this.#filters.delete(name);
      this.#saveRoute();
      this.startPolling();
    };
    getElement("newest-page").onclick = () => this.startPolling();
    getElement("older-page").onclick = () => this.startPolling(this.#pageEnd);
    getElement("show-changes").onclick = () => this.startPolling(undefined, true);
    getElement("bulk-close").onclick = () => this.#closeChecked();
    getElement("select-all").onclick = () => {
      this.#checkedIds = new Map(
        this.#checkedIds.size ? [] : this.#rows.map((row) => [row.stable_id, row]),
      );
      this.#render();
    };
  }

  /** @param {{id: string, query: URLSearchParams}} route */
  showRoute({ id, query }) {
    if (id !== this.#selectedId) this.#successorId = "";
    this.#selectedId = id;
    if (String(query) !== String(this.#filters)) {
      this.#filters = query;
      getInput("search").value = query.get("search") ?? "";
      this.startPolling();
    }
    this.#render();
  }

  #saveRoute() {
    history.replaceState(null, "", buildRoute("incidents", this.#selectedId, this.#filters));
  }

  /** @param {Incident} incident */
  selectIncident(incident) {
    this.#selectedId = incident.stable_id;
    this.#saveRoute();
    this.updateRow(incident);
  }

  /** @param {string} id */
  #findIndex(id) {
    return this.#rows.findIndex((row) => row.stable_id === id);
  }

  getSearch() {
    return this.#filters.get("search")?.trim() ?? "";
  }

  getSelectedRow() {
    return this.#rows.find((row) => row.stable_id === this.#selectedId);
  }

  /** Replaces the rows with `#latest`. */
  #showLatest() {
    const index = Math.max(this.#findIndex(this.#selectedId), this.#findIndex(this.#successorId));
    const laterIds = index < 0 ? [] : this.#rows.slice(index).map((row) => row.stable_id);
    this.#paneIncidents.clear();
    [this.#rows, this.#pageEnd] = [this.#latest, this.#latest.at(-1)];
    for (const id of this.#checkedIds.keys())
      if (this.#findIndex(id) < 0) this.#checkedIds.delete(id);
    this.#successorId = laterIds.find((id) => this.#findIndex(id) >= 0) ?? "";
  }

  /**
   * Changes the route without a `hashchange` event, which the next key could precede. Returns whether it did.
   * @param {number} step
   */
  moveSelection(step) {
    const index = this.#findIndex(this.#selectedId);
    const successorIndex = this.#findIndex(this.#successorId);
    const row =
      this.#rows[
        index < 0 && successorIndex >= 0 ? successorIndex + Math.min(step, 0) : index + step
      ];
    if (!row) return false;
    [this.#selectedId, this.#successorId] = [row.stable_id, ""];
    getElement(`incident-${row.stable_id}`).focus();
    history.pushState(null, "", buildRoute("incidents", row.stable_id, this.#filters));
    return true;
  }

  /**
   * Follows the first page of matching incidents, or the page after `previous`.
   * @param {Incident} [previous]
   * @param {boolean} keepsChecks Whether the checked incidents stay so, if the page still has them.
   */
  startPolling(previous, keepsChecks = false) {
    this.#abortController.abort();
    const { signal } = (this.#abortController = new AbortController());
    const query = new URLSearchParams(
      `${this.#filters}&order=time&limit=${PAGE_SIZE + 1}&wait=${LONG_POLL_SECONDS}`,
    );
    const level = query.get("level") ?? (query.has("search") ? "any" : "medium");
    getInput("level-filter").value = level;
    if (level === "any") query.delete("level");
    else query.set("level", level);
    if (previous) {
      query.set("before", String(previous.last_sequence));
      query.set("before_time", previous.last_event_time);
    }
    this.#renderOptions("state", ["open", "acknowledged", "closed"]);
    const scroller = getElement("list-scroll");
    let isFirstReply = true;
    if (!keepsChecks) this.#checkedIds.clear();
    scroller.scrollTop = 0;
    getElement("list-error").textContent = "";
    const update = async () => {
      /** @type {IncidentList} */
      const list = await fetchJson(`incidents?${query}`, signal);
      query.set("revision", String(list.revision));
      this.#latest = list.incidents.slice(0, PAGE_SIZE);
      const isInUse =
        scroller.scrollTop ||
        scrollY ||
        this.#checkedIds.size ||
        scroller.querySelector(".incident:hover");
      if (isFirstReply || !isInUse) this.#showLatest();
      isFirstReply = false;
      getElement("newest-page").hidden = !previous;
      // Older incidents move up into `#latest` when the shown ones leave the filter.
      const lastId = list.incidents.at(-1)?.stable_id;
      getElement("older-page").hidden =
        !lastId || (list.incidents.length <= PAGE_SIZE && this.#findIndex(lastId) >= 0);
      const emptyText = this.#filters.size
        ? "No incident matches."
        : "No incidents of level medium or higher. New ones appear here as they arrive.";
      // An incident holds a bounded number of its events' values.
      const search = this.getSearch();
      const href = `#entity?${buildEntityQuery({ [ANY_FIELD]: search })}&typed=true`;
      const lookup =
        !!search && createElement("a", { class: "link", href }, "Look for it in all events");
      updateContent("list-empty", ...(this.#rows.length ? [] : [`${emptyText} `, lookup]));
      for (const facet of ["rule", "site", "assignee"])
        this.#renderOptions(facet, Object.keys(list.counts[facet] ?? {}));
      // An earlier reply may have overwritten a change that has since taken its row out of the filter.
      this.#updateRows([...this.#latest, ...this.#paneIncidents.values()]);
      this.handleUpdate(list);
    };
    pollUntilAborted(signal, MIN_POLL_INTERVAL_MS, update, (error) => {
      query.delete("revision");
      if (!(error instanceof Error) || ![400, 414, 431].includes(Number(error.cause)))
        return this.handleError(error);
      getElement("list-error").textContent = `Search failed: ${describeError(error)}`;
      this.#rows = this.#latest = [];
      this.#render();
    });
  }

  /** @param {Incident} incident */
  updateRow(incident) {
    this.#paneIncidents.set(incident.stable_id, incident);
    this.#updateRows([incident]);
  }

  /** @param {Incident[]} incidents The first with a row's id replaces it, and no row moves. */
  #updateRows(incidents) {
    this.#rows = this.#rows.map(
      (row) => incidents.find((other) => other.stable_id === row.stable_id) ?? row,
    );
    this.#render();
  }

  async #closeChecked() {
    const incidents = [...this.#checkedIds].map(([id, seen]) => ({
      id,
      last_sequence: seen.last_sequence,
      alert_count: seen.alert_count,
      scope_revision: seen.scope_revision,
    }));
    try {
      const body = { incidents, reason: getInput("bulk-reason").value };
      const { refused } = await (
        await sendRequest("incidents/close", { body, method: "POST" })
      ).json();
      this.startPolling();
      if (refused.length)
        getElement("list-error").textContent =
          `${formatCount(refused.length, "incident")} gained an alert or new activity meanwhile, and stayed open.`;
    } catch (error) {
      getElement("list-error").textContent = `Close failed: ${describeError(error)}`;
    }
  }

  #render() {
    const focusedId = document.activeElement?.closest(".incident > a")?.id;
    updateContent("incident-list", ...this.#rows.map((row) => this.#renderRow(row)));
    if (focusedId) {
      const link =
        document.getElementById(focusedId) ??
        document.getElementById(`incident-${this.#successorId}`);
      link?.focus({ preventScroll: true });
    }
    for (const { stable_id: id } of this.#rows)
      getInput(`check-${id}`).checked = this.#checkedIds.has(id);
    const [shownIds, latestIds] = [this.#rows, this.#latest].map((rows) =>
      rows.map((row) => row.stable_id),
    );
    const newCount = latestIds.filter((id) => !shownIds.includes(id)).length;
    getElement("show-changes").hidden = String(shownIds) === String(latestIds);
    getElement("show-changes").textContent = newCount
      ? `Show ${formatCount(newCount, "new incident")}`
      : "Update the list";
    getElement("select-all").textContent = this.#checkedIds.size ? "Select none" : "Select all";
    getElement("bulk-actions").hidden = !this.#checkedIds.size;
    getElement("bulk-close").textContent =
      `Close ${formatCount(this.#checkedIds.size, "incident")}`;
    document
      .querySelector("nav a")
      ?.setAttribute("href", buildRoute("incidents", "", this.#filters));
  }

  /**
   * @param {string} facet
   * @param {string[]} values
   */
  #renderOptions(facet, values) {
    const [select, selected] = [getInput(`${facet}-filter`), this.#filters.get(facet) ?? ""];
    const options = [...new Set(["", ...values, selected])].map((value) =>
      createElement("option", { value }, value || `Any ${facet}`),
    );
    updateContent(select.id, ...options);
    if (select.value !== selected) select.value = selected;
  }

  /** @param {Incident} incident */
  #renderRow(incident) {
    const id = incident.stable_id;
    const checkbox = createElement("input", {
      id: `check-${id}`,
      type: "checkbox",
      tabindex: -1,
      "aria-label": `Select ${formatEntity(incident.entity)}`,
      "aria-keyshortcuts": id === this.#selectedId ? "x" : "",
    });
    checkbox.onchange = () => {
      const shown = this.#rows.find((row) => row.stable_id === id) ?? incident;
      if (!this.#checkedIds.delete(id)) this.#checkedIds.set(id, shown);
      this.#render();
    };
    // One row is a tab stop, so that Tab leads on to the incident.
    const tabStop = this.#rows.find((row) => row.stable_id === this.#selectedId) ?? this.#rows[0];
    const link = createElement(
      "a",
      {
        id: `incident-${id}`,
        href: buildRoute("incidents", id, this.#filters),
        tabindex: incident === tabStop ? 0 : -1,
        title: `${formatEntity(incident.entity)}\n${incident.title}`,
      },
      createLine(
        createElement("span", { class: "entity" }, formatEntity(incident.entity)),
        createBadge(incident.level),
        createStateBadge(incident),
      ),
      createLine(
        incident.title,
        !!incident.assignee && createBadge("neutral", incident.assignee),
        incident.alert_count > 1 && createDetail(formatCount(incident.alert_count, "alert")),
      ),
      createLine(
        createDetail(incident.sites.join(", ")),
        ...incident.flags.map((flag) =>
          createBadge(flag === "revoked" ? "danger" : "neutral", flag.replace("_", " ")),
        ),
        createDetail(`${formatShortTime(incident.last_event_time)} UTC`),
      ),
    );
    const tone = incident.state === "closed" ? "closed" : incident.level;
    return createElement(
      "div",
      { class: `incident ${tone}`, "aria-current": id === this.#selectedId },
      createElement("label", {}, checkbox),
      link,
    );
  }
}

/** @param {string} text */
export function createDetail(text) {
  return createElement("span", { class: "muted" }, text);
}

/**
 * @param {Node | string} text Truncated to the width that `details` leave.
 * @param {import("./dom.js").Child[]} details
 */
export function createLine(text, ...details) {
  return createElement(
    "span",
    { class: "row" },
    createElement("span", { class: "grow" }, text),
    ...details,
  );
}
