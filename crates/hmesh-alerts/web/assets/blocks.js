/** The blocks of an incident's entity, and the list of all blocks. */

/** @import { BlockCommand, Incident, Users } from "./api.js" */
import { describeError, fetchJson, sendRequest } from "./api.js";
import {
  createBadge,
  createButton,
  createCard,
  createElement,
  createRow,
  createSelect,
  createTable,
  getElement,
  getInput,
} from "./dom.js";
import { escapeInvisible, formatCount, formatNumber, formatTime } from "./format.js";

/** @typedef {(label: string, sendCommand: () => Promise<unknown>) => unknown} RunAction */

const PATH = "blocks/commands";
const SITE_FIELD = "hmesh.site";
const DURATION_OPTIONS = [
  ["3600", "1 hour"],
  ["14400", "4 hours"],
  ["86400", "1 day"],
  ["604800", "7 days"],
  ["2592000", "30 days"],
];

/** @param {Users} users */
function mayBlock({ current_user: currentUser, users }) {
  return !!users.find(({ name }) => name === currentUser)?.may_block;
}

/** @param {object} body */
function postCommand(body) {
  return sendRequest(PATH, { body, method: "POST" });
}

/** @param {Record<string, string>} entity */
function listFields(entity) {
  return Object.keys(entity).filter((field) => field !== SITE_FIELD);
}

/**
 * @param {Record<string, string>} entity
 * @returns {Promise<BlockCommand[]>}
 */
export async function fetchEntityBlocks(entity) {
  const requests = listFields(entity).map((field) =>
    fetchJson(`${PATH}?${new URLSearchParams({ field, value: entity[field] })}`),
  );
  return (await Promise.all(requests)).flatMap(({ commands }) => commands);
}

/**
 * @param {BlockCommand[]} commands
 * @param {Users} users
 * @param {RunAction} runAction
 */
function createCommandTable(commands, users, runAction) {
  const rows = commands.map((command) => {
    const { action, field, values, applied_sites: applied, lacking_sites: lacking } = command;
    const unlistedCount = command.value_count - values.length;
    const unblock = () => postCommand({ action: "unblock", field, value: values[0] });
    return createRow(
      field,
      values.map(escapeInvisible).join(", ") +
        (unlistedCount ? ` and ${formatNumber(unlistedCount)} more` : ""),
      command.expires_at ? formatTime(command.expires_at) : createBadge("closed", "unblocked"),
      command.alert_id
        ? createElement(
            "a",
            { class: "link", href: `#incidents/${encodeURIComponent(command.alert_id)}` },
            command.created_by,
          )
        : [command.created_by, command.reason].filter(Boolean).join(": "),
      createElement(
        "span",
        { title: applied.join(", ") },
        applied.length > 3 ? formatCount(applied.length, "site") : applied.join(", "),
      ),
      createElement("span", { class: "error" }, lacking.join(", ")),
      action === "block" &&
        command.value_count === 1 &&
        mayBlock(users) &&
        createButton({}, "Unblock", () => runAction("Unblock", unblock)),
    );
  });
  return createTable(["Field", "Value", "Until (UTC)", "By", "Applied in", "Not yet in", ""], rows);
}

/**
 * @param {Incident} incident
 * @param {BlockCommand[]} commands
 * @param {Users} users
 * @param {RunAction} runAction
 */
export function renderEntityBlocks({ entity, title }, commands, users, runAction) {
  // The same private address is another machine in another site.
  const sites = SITE_FIELD in entity ? [entity[SITE_FIELD]] : [];
  const block = () => {
    const field = getInput("block-field").value;
    return postCommand({
      action: "block",
      field,
      value: entity[field],
      duration_seconds: Number(getInput("block-duration").value),
      sites,
      reason: [...title].slice(0, 200).join(""),
    });
  };
  const form = createElement(
    "div",
    { class: "row" },
    createSelect(
      { id: "block-field", "aria-label": "Blocked field" },
      listFields(entity).map((field) => [field]),
      "source.ip",
    ),
    createElement("label", { for: "block-duration" }, `in ${sites[0] ?? "all sites"} for`),
    createSelect({ id: "block-duration" }, DURATION_OPTIONS, "14400"),
    createButton({}, "Block", () => runAction("Block", block)),
  );
  const hasForm = mayBlock(users) && listFields(entity).length > 0;
  return (
    (hasForm || commands.length > 0) &&
    createCard(
      "Blocks",
      [],
      hasForm && form,
      commands.length > 0 && createCommandTable(commands, users, runAction),
    )
  );
}

/**
 * @param {Users} users
 * @param {() => void} reloadView
 */
export async function loadBlocks(users, reloadView) {
  /** @type {{commands: BlockCommand[]}} */
  const { commands } = await fetchJson(PATH);
  /** @type {RunAction} */
  const runAction = (label, sendCommand) =>
    sendCommand().then(reloadView, (error) => {
      getElement("block-error").textContent = `${label} failed: ${describeError(error)}`;
    });
  const card = createCard(
    "Blocks in force",
    [],
    createElement(
      "p",
      { class: "muted" },
      "Firewalls read these from the nodes of their site. Add one in an incident, or with hmesh block.",
    ),
    createElement("p", { id: "block-error", class: "banner danger", role: "alert" }),
    commands.length
      ? createCommandTable(commands, users, runAction)
      : createElement("p", { class: "placeholder" }, "Nothing is blocked."),
  );
  return [card];
}
