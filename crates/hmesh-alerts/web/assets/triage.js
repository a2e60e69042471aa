/** An incident's assignee, notes, mutes and history, and the list of all mutes. */

/** @import { Annotation, Incident, IncidentDetail, Users } from "./api.js" */
import { fetchJson } from "./api.js";
import {
  createBadge,
  createButton,
  createCard,
  createElement,
  createRow,
  createSelect,
  createTable,
  getInput,
} from "./dom.js";
import { formatEntity, formatTime } from "./format.js";

/**
 * Sends `body` to the incident's `path`, shows a failure under `label`, and returns the success.
 * @typedef {(label: string, path: string, body: object, method?: string) => Promise<boolean>} SendChange
 */

const DEFAULT_MUTE_MS = 7 * 86_400_000;

/** @type {HTMLInputElement | undefined} The list of assignees, while keys have changed its value. */
let unsentAssigneeList;
let isHandlingKey = false;

export function hasUnsentAssignee() {
  return !!unsentAssigneeList?.isConnected;
}

/**
 * A closed select changes its value at each arrow key or letter. Such a value is sent at Enter, or when
 * the focus leaves. Escape discards it.
 * @param {string[]} names
 * @param {string} assignee
 * @param {(name: string) => void} assign
 */
function createAssigneeList(names, assignee, assign) {
  const select = createSelect(
    { id: "assignee", "aria-label": "Assigned to" },
    [...new Set(["", ...names, assignee])].map((name) => [name, name || "Unassigned"]),
    assignee,
    (name) => {
      unsentAssigneeList = isHandlingKey ? getInput("assignee") : undefined;
      if (!isHandlingKey) assign(name);
    },
  );
  const sendUnsent = () => {
    const name = hasUnsentAssignee() ? unsentAssigneeList?.value : undefined;
    unsentAssigneeList = undefined;
    if (name !== undefined && name !== assignee) assign(name);
  };
  select.onblur = sendUnsent;
  select.onkeydown = (event) => {
    isHandlingKey = event.key !== "Enter";
    setTimeout(() => (isHandlingKey = false));
    if (event.key === "Escape") getInput("assignee").value = assignee;
    if (event.key !== "Enter" || !hasUnsentAssignee()) return;
    event.preventDefault();
    sendUnsent();
  };
  return select;
}

/** @param {Incident} incident */
export function createStateBadge({ state, muted, reopen_reason: reopenReason }) {
  return createBadge(state, (muted && "muted") || (reopenReason && "reopened") || state);
}

/** @param {Annotation} annotation */
function describeAction({ action, state, reason, assignee, text, rule, until, node }) {
  return (
    {
      set_state: `Set the state to ${state}${reason ? `: ${reason}` : ""}`,
      assign: `Assigned it to ${assignee ?? "nobody"}`,
      mark_single_source: `Found that ${node} had all the events of an alert`,
      clear_single_source: "Cleared the single-source mark of an alert after further events",
      add_note: `Note: ${text}`,
      mute: until ? `Muted ${rule} until ${formatTime(until)}` : `Unmuted ${rule}`,
    }[action] ?? "An action that needs a later release"
  );
}

/** @param {Users} users Returns whether the signed-in user may change incidents. */
export function canTriage({ current_user: currentUser, users }) {
  return users.find(({ name }) => name === currentUser)?.role !== "read";
}

/**
 * Returns the storage key of the user's unsent note on `incident`.
 * @param {Incident} incident
 * @param {Users} users
 */
function getDraftKey(incident, users) {
  return `hmesh-draft ${JSON.stringify([users.current_user, incident.id])}`;
}

/**
 * The second click of a double click is ignored, here and on Mute, because another button may have moved under it.
 * @param {string} rule
 * @param {SendChange} sendChange
 */
function createUnmuteButton(rule, sendChange) {
  return createButton(
    { title: `End the mute of ${rule}` },
    "Unmute",
    (event) => event.detail < 2 && sendChange("Unmute", "mute", { rule, until: null }),
  );
}

/**
 * @param {IncidentDetail} detail
 * @param {Users} allUsers
 * @param {SendChange} sendChange
 */
export function renderTriage({ incident, history, mutes }, allUsers, sendChange) {
  const [{ users }, draftKey] = [allUsers, getDraftKey(incident, allUsers)];
  const analysts = users
    .filter(({ role }) => ["analyst", "admin"].includes(role))
    .map(({ name }) => name);
  const assignee = createAssigneeList(analysts, incident.assignee ?? "", (name) =>
    sendChange("Assign", "assignee", { assignee: name }),
  );
  const note = createElement(
    "textarea",
    { id: "note", class: "grow", "aria-label": "Note", placeholder: "Note", maxlength: 2000 },
    sessionStorage.getItem(draftKey) ?? "",
  );
  note.oninput = () => sessionStorage.setItem(draftKey, getInput("note").value);
  const noteForm = createElement(
    "div",
    { class: "row" },
    note,
    createButton({}, "Add note", async () => {
      const input = getInput("note");
      const text = input.value;
      if (!(await sendChange("Add note", "notes", { text }, "POST"))) return;
      // The user may have gone on typing.
      const draft = sessionStorage.getItem(draftKey) ?? "";
      input.value = draft.startsWith(text) ? draft.slice(text.length) : draft;
      sessionStorage.setItem(draftKey, input.value);
    }),
  );
  const sendMute = () => {
    const until = `${getInput("mute-date").value}T23:59:59.999Z`;
    if (getInput("mute-date").reportValidity())
      sendChange("Mute", "mute", { rule: getInput("mute-rule").value, until });
  };
  // The rule is in the id, so that a button never changes its rule under the focus.
  const muteRows = mutes.map(({ rule, until, user, alert_id: alertId }) =>
    createElement(
      "div",
      { id: `mute-of-${rule}`, class: "row" },
      createElement("span", {}, `${user} has muted ${rule} until ${formatTime(until)} UTC.`),
      canTriage(allUsers) &&
        (incident.rules.includes(rule)
          ? createUnmuteButton(rule, sendChange)
          : createElement(
              "a",
              { class: "link", href: `#incidents/${alertId}` },
              "End it in its incident",
            )),
    ),
  );
  const defaultDate = new Date(Date.now() + DEFAULT_MUTE_MS).toISOString().slice(0, 10);
  const muteForm = createElement(
    "div",
    { class: "row" },
    createSelect(
      { id: "mute-rule", "aria-label": "Muted rule" },
      incident.rules.map((rule) => [rule]),
      "",
    ),
    createElement("label", { for: "mute-date" }, "for this entity until the end of"),
    createElement("input", { id: "mute-date", type: "date", value: defaultDate, required: "" }),
    createButton({}, "Mute", (event) => event.detail < 2 && sendMute()),
  );
  const rows = history.map((item) =>
    createRow(
      formatTime(item.time),
      item.user,
      createElement("span", { class: "text" }, describeAction(item)),
    ),
  );
  if (incident.reopened_at) {
    const reason = incident.reopen_reason ? `: ${incident.reopen_reason}` : "";
    const reopenedAt = incident.reopened_at;
    rows.splice(
      history.filter((item) => Date.parse(item.time) <= Date.parse(reopenedAt)).length,
      0,
      createRow(
        formatTime(reopenedAt),
        "hmesh",
        createElement("span", { class: "text" }, `reopened${reason}`),
      ),
    );
  }
  return createCard(
    "Notes and history",
    [canTriage(allUsers) && assignee],
    rows.length > 0 && createTable(["Time (UTC)", "User", "Action"], rows),
    canTriage(allUsers) && noteForm,
    createElement("div", {}, ...muteRows),
    canTriage(allUsers) && muteForm,
  );
}

export async function loadMutes() {
  /** @type {{mutes: Required<Annotation>[]}} */
  const { mutes } = await fetchJson("mutes");
  const rows = mutes.map((mute) =>
    createRow(
      createElement(
        "a",
        { class: "link", href: `#incidents/${mute.alert_id}` },
        formatEntity(mute.entity),
      ),
      mute.rule,
      formatTime(mute.until),
      mute.user,
    ),
  );
  return [
    createCard(
      "Mutes in force",
      [],
      createElement(
        "p",
        { class: "muted" },
        "A muted alert is stored, but opens no incident and goes to no output. Set or end a mute in its incident.",
      ),
      rows.length
        ? createTable(["Entity", "Rule", "Until (UTC)", "Set by"], rows)
        : createElement("p", { class: "placeholder" }, "Nothing is muted."),
    ),
  ];
}
