/** The pane of the selected incident, with the actions on it. */

/** @import { Alert, IncidentDetail, IncidentState, LogLine } from "./api.js" */
import { describeError, fetchJson, sendRequest } from "./api.js";
import { createBadge, createButton, createElement, getElement, replaceContent } from "./dom.js";
import { renderEvidence, renderProvenance, renderScore } from "./explanation.js";
import { formatCount, formatEntity, formatShortTime, formatTime } from "./format.js";

/** The padding and borders between the pane's edges and the plot. */
const PLOT_INSET_PIXELS = 74;

/** @type {Record<IncidentState, [string, IncidentState][]>} */
const TRANSITIONS = {
  open: [
    ["Acknowledge", "acknowledged"],
    ["Close", "closed"],
  ],
  acknowledged: [
    ["Reopen", "open"],
    ["Close", "closed"],
  ],
  closed: [["Reopen", "open"]],
};

/** @type {Map<unknown, string>} */
const STATUS_MESSAGES = new Map([
  [403, "This token can only read. Sign in with the admin token to change an incident."],
  [409, "A new alert joined this incident, so its state was not changed. Review it and try again."],
]);

export class DetailPane {
  /** @type {IncidentDetail | undefined} */
  #detail;
  /** @type {Alert | undefined} */
  #selectedAlert;
  /**
   * The fetched lines, by the JSON of the evidence that they belong to.
   * @type {Map<string, LogLine[]>}
   */
  #logLines = new Map();
  /** The query string that selects the page of alerts. */
  #pageQuery = "";
  #requestCount = 0;
  #pendingActionId = "";
  #errorMessage = "";
  #abortController = new AbortController();

  /** @param {number} incidentId */
  constructor(incidentId) {
    this.incidentId = incidentId;
  }

  close() {
    this.#abortController.abort();
  }

  /** Loads the incident, and renders it if it changed. */
  async refresh() {
    const requestNumber = ++this.#requestCount;
    try {
      /** @type {IncidentDetail} */
      const detail = await fetchJson(
        `incidents/${this.incidentId}${this.#pageQuery}`,
        this.#abortController.signal,
      );
      if (requestNumber < this.#requestCount && this.#detail) return;
      if (JSON.stringify(detail) === JSON.stringify(this.#detail)) return;
      if (!this.#detail) this.#errorMessage = "";
      this.#detail = detail;
      const selected = this.#selectedAlert ?? detail.alerts[0];
      this.#selectedAlert =
        detail.alerts.find((alert) => alert.sequence === selected.sequence) ?? selected;
    } catch (error) {
      if (this.#detail) return;
      this.#errorMessage = describeError(error);
    }
    this.render();
  }

  render() {
    if (this.#abortController.signal.aborted) return;
    const [detail, alert] = [this.#detail, this.#selectedAlert];
    replaceContent(
      "detail-pane",
      createElement("a", { class: "back", href: "#incidents" }, "← All incidents"),
      !!detail && this.#renderHeader(detail),
      createElement("p", { class: "banner danger", role: "alert" }, this.#errorMessage),
      !!detail && detail.incident.alert_count > 1 && this.#renderEpisodes(detail),
      ...(alert ? this.#renderAlert(alert) : []),
    );
  }

  /** @param {IncidentDetail} detail */
  #renderHeader({ incident }) {
    const buttons = TRANSITIONS[incident.state].map(([label, state]) =>
      this.#createAction(`set-${state}`, label, async () => {
        const body = { state, last_sequence: incident.last_sequence };
        await sendRequest(`incidents/${incident.id}/state`, { body });
        await this.refresh();
      }),
    );
    buttons[1]?.classList.add("primary");
    const summary = [
      ...Object.keys(incident.entity),
      `${formatCount(incident.alert_count, "alert")} since ${formatTime(incident.first_event_time)} UTC`,
    ];
    const title = createElement(
      "div",
      { class: "row" },
      createElement("h2", { class: "entity" }, formatEntity(incident.entity)),
      createBadge(incident.level),
      createBadge(incident.state),
    );
    return createElement(
      "header",
      { class: "row" },
      createElement(
        "div",
        { class: "grow" },
        title,
        createElement("p", { class: "muted" }, summary.join(" · ")),
      ),
      ...buttons,
    );
  }

  /** @param {IncidentDetail} detail */
  #renderEpisodes({ incident, alerts }) {
    const buttons = alerts.map((alert) =>
      createButton(
        {
          id: `alert-${alert.sequence}`,
          "aria-pressed": alert.sequence === this.#selectedAlert?.sequence,
        },
        `${formatShortTime(alert.event_time)} ${alert.rule}`,
        () => {
          this.#selectedAlert = alert;
          this.render();
        },
      ),
    );
    /** @type {(id: string, label: string, query: string) => Node} */
    const createPageButton = (id, label, query) =>
      this.#createAction(id, label, () => {
        this.#pageQuery = query;
        return this.refresh();
      });
    const oldestSequence = alerts[alerts.length - 1].sequence;
    return createElement(
      "div",
      { class: "row episodes", role: "group", "aria-label": "Alerts" },
      this.#pageQuery !== "" && createPageButton("newest-alerts", "Newest alerts", ""),
      ...buttons,
      oldestSequence > incident.id &&
        createPageButton("older-alerts", "Older alerts", `?before=${oldestSequence}`),
    );
  }

  /** @param {Alert} alert */
  #renderAlert(alert) {
    const evidenceKey = JSON.stringify(alert.evidence);
    const fetchButton = this.#createAction("fetch-lines", "Fetch log lines", async () => {
      this.#logLines.set(evidenceKey, (await fetchJson(`alerts/${alert.id}/lines`)).lines);
    });
    const exportButton = this.#createAction("export-proof", "Export proof", async () => {
      const response = await sendRequest(`alerts/${alert.id}/proof`);
      const href = URL.createObjectURL(await response.blob());
      createElement("a", { href, download: `${alert.id}.proof` }).click();
      URL.revokeObjectURL(href);
    });
    return [
      renderScore(
        alert,
        Math.max((getElement("detail-pane").clientWidth || innerWidth) - PLOT_INSET_PIXELS, 280),
      ),
      renderEvidence(alert, this.#logLines.get(evidenceKey) ?? [], !alert.withdrawn && fetchButton),
      renderProvenance(alert, !alert.withdrawn && exportButton),
    ];
  }

  /**
   * Returns a button that shows the progress and the failure of `action`.
   * @param {string} id
   * @param {string} label
   * @param {() => Promise<void>} action
   */
  #createAction(id, label, action) {
    const isPending = this.#pendingActionId === id;
    return createButton(
      { id, "aria-disabled": isPending },
      isPending ? `${label}…` : label,
      async () => {
        if (isPending) return;
        [this.#pendingActionId, this.#errorMessage] = [id, ""];
        this.render();
        await action().catch((error) => {
          this.#errorMessage =
            STATUS_MESSAGES.get(error.cause) ?? `${label} failed: ${describeError(error)}`;
        });
        this.#pendingActionId = "";
        this.render();
      },
    );
  }
}
