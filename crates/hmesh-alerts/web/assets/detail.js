/** The pane of the selected incident, with the actions on it. */

/** @import { Alert, Incident, IncidentDetail, LogLine, Timeline, Users } from "./api.js" */
import { BLOCK_POLL_INTERVAL_MS, fetchEntityBlocks, renderEntityBlocks } from "./blocks.js";
import { renderChain } from "./chain.js";
import { describeError, downloadProof, fetchJson, pollUntilAborted, sendRequest } from "./api.js";
import {
  createBadge,
  createButton,
  createElement,
  getElement,
  getInput,
  updateContent,
} from "./dom.js";
import { buildEntityQuery, renderActivity } from "./entity.js";
import { renderEvidence, renderProvenance, renderScore } from "./explanation.js";
import { formatCount, formatEntity, formatShortTime, formatTime } from "./format.js";
import { getPlotWidth } from "./plot.js";
import { canTriage, createStateBadge, hasUnsentAssignee, renderTriage } from "./triage.js";

/**
 * All three are always shown, so that a second click hits the same button.
 * @type {Record<string, string>}
 */
export const STATE_BUTTONS = { open: "Reopen", acknowledged: "Acknowledge", closed: "Close" };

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
  /** @type {Set<string>} */
  #pendingActionIds = new Set();
  /** @type {Promise<unknown>} Changes are sent in the order in which the user made them. */
  #lastChange = Promise.resolve();
  /** @type {Incident | undefined} Names the incident in an error while `#detail` is missing. */
  #knownIncident;
  #loadError = "";
  #errorMessage = "";
  #abortController = new AbortController();

  /** @type {{commands: import("./api.js").BlockCommand[], error: string}} */
  #blocks = { commands: [], error: "" };
  #blockRequestCount = 0;

  /** @type {Timeline | null} */
  #timeline = null;

  /**
   * @param {string} alertId Any alert of the incident.
   * @param {Users} users
   * @param {(incident: Incident) => void} handleUpdate
   */
  constructor(alertId, users, handleUpdate) {
    this.alertId = alertId;
    this.users = users;
    this.handleUpdate = handleUpdate;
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
        `incidents/${encodeURIComponent(this.alertId)}${this.#pageQuery}`,
        this.#abortController.signal,
      );
      if (requestNumber < this.#requestCount && this.#detail) return;
      if (!this.#detail) {
        const loadBlocks = () => this.#loadBlocks(detail.incident);
        pollUntilAborted(
          this.#abortController.signal,
          BLOCK_POLL_INTERVAL_MS,
          loadBlocks,
          console.warn,
        );
      }
      if (JSON.stringify(detail) === JSON.stringify(this.#detail)) return;
      this.#loadError = "";
      if (detail.incident.event_count !== this.#detail?.incident.event_count)
        this.#loadTimeline(detail.incident);
      this.#detail = detail;
      this.alertId = detail.incident.stable_id;
      this.handleUpdate(detail.incident);
      const selected =
        this.#selectedAlert ??
        detail.alerts.find((alert) => alert.level === detail.incident.level) ??
        detail.alerts[0];
      // A withdrawn alert and its replacement have the same id.
      const matches = detail.alerts.filter((alert) => alert.id === selected.id);
      this.#selectedAlert =
        matches.find((alert) => alert.sequence === selected.sequence) ?? matches[0] ?? selected;
    } catch (error) {
      if (this.#detail) return;
      this.#loadError = `This incident cannot be shown: ${describeError(error)}`;
    }
    this.render();
  }

  /** @param {Incident} incident */
  async #loadTimeline({ entity, evidence_window: { start, end } }) {
    const path = `entity?${buildEntityQuery(entity)}&since=${start}&until=${end}&limit=0&scan=false`;
    this.#timeline = (await fetchJson(path).catch(() => ({}))).timeline ?? this.#timeline;
    this.render();
  }

  /** @param {Incident} incident */
  async #loadBlocks({ entity }) {
    const requestNumber = ++this.#blockRequestCount;
    const blocks = await fetchEntityBlocks(entity).then(
      (commands) => ({ commands, error: "" }),
      (error) => ({ ...this.#blocks, error: describeError(error) }),
    );
    if (requestNumber < this.#blockRequestCount) return;
    if (JSON.stringify(blocks) === JSON.stringify(this.#blocks)) return;
    this.#blocks = blocks;
    this.render();
  }

  /** @param {Incident} incident */
  #renderBlocks(incident) {
    return renderEntityBlocks(incident, this.#blocks, this.users, (label, sendCommand) =>
      this.#runAction(label, label, async () => {
        await sendCommand();
        await this.#loadBlocks(incident);
      }),
    );
  }

  render() {
    if (this.#abortController.signal.aborted) return;
    const [detail, alert] = [this.#detail, this.#selectedAlert];
    const error = createElement(
      "p",
      { class: "banner danger", role: "alert" },
      this.#errorMessage || this.#loadError,
    );
    updateContent(
      "detail-pane",
      createElement(
        "a",
        { class: "back", href: location.hash.replace(/\/[^?]*/, "") },
        "← All incidents",
      ),
      createElement(
        "header",
        { class: "row" },
        ...(detail ? this.#renderHeader(detail) : []),
        error,
      ),
      !!detail?.chain.length && renderChain(detail),
      !!detail && renderActivity(detail.incident, this.#timeline),
      !!detail && detail.incident.alert_count > 1 && this.#renderEpisodes(detail),
      ...(alert ? this.#renderAlert(alert) : []),
      !!detail && this.#renderBlocks(detail.incident),
      !!detail && renderTriage(detail, this.users, this.#sendChange.bind(this)),
    );
    // A select ignores its `selected` attributes once the user has chosen an option.
    if (
      detail &&
      canTriage(this.users) &&
      !this.#pendingActionIds.has("Assign") &&
      !hasUnsentAssignee()
    )
      getInput("assignee").value = detail.incident.assignee ?? "";
  }

  /** @type {import("./triage.js").SendChange} */
  #sendChange(label, path, body, method) {
    const send = () => sendRequest(`incidents/${this.alertId}/${path}`, { body, method });
    return this.#runAction(label, label, async () => {
      const response = this.#lastChange.then(send, send);
      this.#lastChange = response;
      this.handleUpdate(await (await response).json());
      await this.refresh();
    });
  }

  /**
   * Sets the state, also while the incident is loading.
   * @param {string} state
   * @param {Incident | undefined} row The incident as the list shows it.
   */
  async setState(state, row) {
    if (!this.#detail && !row) await this.refresh();
    const reasonInput = this.#detail && state === "closed" ? getInput("close-reason") : undefined;
    this.#knownIncident = row;
    const seen = this.#detail?.incident ?? row;
    const body = {
      state,
      reason: reasonInput?.value,
      last_sequence: seen?.last_sequence,
      alert_count: seen?.alert_count,
      scope_revision: seen?.scope_revision,
    };
    return this.#sendChange(STATE_BUTTONS[state], "state", body);
  }

  /** @param {IncidentDetail} detail */
  #renderHeader({ incident }) {
    const buttons = Object.entries(STATE_BUTTONS).map(([state, label]) =>
      createButton(
        {
          id: `set-${state}`,
          "aria-disabled": state === incident.state,
          "aria-keyshortcuts": label[0].toLowerCase(),
        },
        label,
        () => this.setState(state, incident),
      ),
    );
    buttons[2].classList.add("primary");
    const summary = [
      ...Object.keys(incident.entity),
      `${formatCount(incident.alert_count, "alert")} since ${formatTime(incident.first_event_time)} UTC`,
      incident.assignee && `assigned to ${incident.assignee}`,
      incident.close_reason && `closed as: ${incident.close_reason}`,
    ].filter(Boolean);
    const title = createElement(
      "div",
      { class: "row" },
      createElement("h2", { class: "entity" }, formatEntity(incident.entity)),
      createBadge(incident.level),
      createStateBadge(incident),
    );
    const reasonInput = createElement("input", {
      id: "close-reason",
      list: "close-reasons",
      maxlength: 200,
      placeholder: "Reason",
      "aria-label": "Reason for closing",
    });
    return [
      createElement(
        "div",
        { class: "grow" },
        title,
        createElement("p", { class: "muted" }, summary.join(" · ")),
      ),
      canTriage(this.users) &&
        createElement("div", { class: "row" }, buttons[0], buttons[1], reasonInput, buttons[2]),
      createElement(
        "p",
        { class: "banner warning" },
        !!incident.reopen_reason && `Reopened: ${incident.reopen_reason}.`,
      ),
    ];
  }

  /** @param {IncidentDetail} detail */
  #renderEpisodes({ alerts, has_older_alerts: hasOlderAlerts }) {
    const buttons = alerts.map((alert) =>
      createButton(
        {
          id: `alert-${alert.sequence}`,
          "aria-pressed": alert.sequence === this.#selectedAlert?.sequence,
        },
        `${formatShortTime(alert.event_time)} ${alert.rule} (${alert.level})`,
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
      hasOlderAlerts &&
        createPageButton("older-alerts", "Older alerts", `?before=${oldestSequence}`),
    );
  }

  /** @param {Alert} alert */
  #renderAlert(alert) {
    const evidenceKey = JSON.stringify(alert.evidence);
    const fetchButton = this.#createAction("fetch-lines", "Fetch log lines", async () => {
      this.#logLines.set(evidenceKey, (await fetchJson(`alerts/${alert.id}/lines`)).lines);
    });
    const exportButton = this.#createAction("export-proof", "Export proof", () =>
      downloadProof("alerts", alert.id),
    );
    return [
      renderScore(alert, getPlotWidth("detail-pane")),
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
    const isPending = this.#pendingActionIds.has(id);
    return createButton({ id, "aria-disabled": isPending }, isPending ? `${label}…` : label, () =>
      this.#runAction(id, label, action),
    );
  }

  /**
   * Runs `action` unless the one with `id` is running, and returns whether it succeeded.
   * @param {string} id
   * @param {string} label
   * @param {() => Promise<void>} action
   */
  async #runAction(id, label, action) {
    if (this.#pendingActionIds.has(id)) return false;
    this.#pendingActionIds.add(id);
    this.#errorMessage = "";
    this.render();
    const isSuccess = await action().then(
      () => true,
      (error) => {
        this.#errorMessage = `${label} failed: ${describeError(error)}`;
        if (this.#abortController.signal.aborted) this.#showErrorElsewhere();
        return false;
      },
    );
    this.#pendingActionIds.delete(id);
    this.render();
    return isSuccess;
  }

  /** Adds the error to the page's banner, with a link that dismisses it. The user has left this pane. */
  #showErrorElsewhere() {
    const entity = (this.#detail?.incident ?? this.#knownIncident)?.entity;
    const link = createElement(
      "a",
      { class: "banner danger", href: `#incidents/${this.alertId}` },
      `${entity ? formatEntity(entity) : "An incident"}: ${this.#errorMessage}`,
    );
    link.onclick = () => link.remove();
    getElement("action-errors").append(link);
  }
}
