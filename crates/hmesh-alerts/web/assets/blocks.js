/** The blocks of an incident's entity, and the list of all blocks. */

/** @import { BlockCommand, Incident, Users } from "./api.js" */
import { SITE_FIELD, describeError, fetchJson, sendRequest } from "./api.js";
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
/** Sites report a command within seconds, and no long poll announces that. */
export const BLOCK_POLL_INTERVAL_MS = 3000;
/** A block that ends this close to an equal one is a repeated click. */
const REPEAT_TOLERANCE_MS = 60_000;
const MAX_CONFIRMED_BLOCKS = 10;
const DURATION_OPTIONS = [
  ["3600", "1 hour"],
  ["14400", "4 hours"],
  ["86400", "1 day"],
  ["604800", "7 days"],
  ["2592000", "30 days"],
];

let isUnblockPending = false;
/** @type {WeakMap<URLSearchParams, string>} The failure of an action, which lasts until the view is opened again. */
const viewErrors = new WeakMap();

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
 * Returns the commands about `value`, or a network that contains it.
 * @param {string} field
 * @param {string} value
 * @returns {Promise<BlockCommand[]>}
 */
async function fetchCommands(field, value) {
  return (await fetchJson(`${PATH}?${new URLSearchParams({ field, value })}`)).commands;
}

/** @param {Record<string, string>} entity Returns the commands that affect it, in its site if it has one. */
export async function fetchEntityBlocks(entity) {
  const requests = listFields(entity).map((field) =>
    fetchCommands(field, entity[field]).catch((error) => {
      // The value is one that cannot be blocked.
      if (error.cause === 400) return [];
      throw error;
    }),
  );
  const site = entity[SITE_FIELD];
  return (await Promise.all(requests))
    .flat()
    .filter(({ sites }) => !site || !sites.length || sites.includes(site));
}

/** @param {BlockCommand} command */
function isInForce({ action, exemption }) {
  return action === "block" && !exemption;
}

/** @param {BlockCommand} command */
function describeScope({ sites }) {
  return sites.join(", ") || "all sites";
}

/**
 * Unblocks `value` once the user has confirmed the list of the blocks that this ends. Rows move as
 * commands arrive, so a click alone may have been meant for another value.
 * @param {string} field
 * @param {string} value
 */
async function confirmUnblock(field, value) {
  if (isUnblockPending) return;
  isUnblockPending = true;
  try {
    const blocks = (await fetchCommands(field, value)).filter(({ action }) => action === "block");
    const ended = blocks.filter(({ values }) => values.includes(value));
    const networks = new Set(blocks.filter(isInForce).flatMap(({ values }) => values));
    networks.delete(value);
    const scopes = [
      ...new Set(ended.map((block) => `${describeScope(block)}, by ${block.created_by}`)),
    ];
    const lines = [
      `Unblock ${escapeInvisible(value)} in all sites? This ends ${formatCount(ended.length, "block")}:`,
      ...scopes.slice(0, MAX_CONFIRMED_BLOCKS).map((scope) => `- in ${scope}`),
      scopes.length > MAX_CONFIRMED_BLOCKS && "- and others",
      networks.size > 0 && `It stays blocked as a part of ${[...networks].join(", ")}.`,
    ];
    if (confirm(lines.filter(Boolean).join("\n")))
      await postCommand({ action: "unblock", field, value });
  } finally {
    isUnblockPending = false;
  }
}

/** @param {BlockCommand} command Says where its values are blocked, and where not. */
function renderDelivery(command) {
  const {
    applied_sites: applied,
    unconfirmed_sites: unconfirmed,
    lacking_sites: lacking,
  } = command;
  const [doneLabel, pendingLabel] =
    command.action === "block"
      ? ["Blocked in", "Not yet blocked in"]
      : ["Earlier blocks of this value ended in", "Earlier blocks still hold in"];
  /** @type {(label: string, sites: string[], tone?: string) => Node | false} */
  const createSiteLine = (label, sites, tone = "") =>
    sites.length > 0 &&
    createElement(
      "div",
      {},
      `${label} `,
      createElement(
        "span",
        { class: tone, title: sites.join(", ") },
        sites.length > 3 && !tone ? formatCount(sites.length, "site") : sites.join(", "),
      ),
    );
  const lines = command.exemption
    ? [
        createElement("div", {}, `Lifted: ${escapeInvisible(command.exemption)}`),
        createSiteLine(
          "May hold under another rule pack in",
          [...applied, ...unconfirmed],
          "error",
        ),
      ]
    : [
        createSiteLine(doneLabel, applied),
        createSiteLine(`${doneLabel} the reachable nodes of`, unconfirmed, "error"),
        createSiteLine(pendingLabel, lacking, "error"),
        createSiteLine("Not blocked, because of a mute there, in", command.muted_sites, "error"),
      ];
  return createElement("div", { class: "delivery" }, ...lines);
}

/**
 * @param {BlockCommand[]} commands
 * @param {Users} users
 * @param {RunAction} runAction
 */
function createCommandTable(commands, users, runAction) {
  const rows = commands.map((command) => {
    const { field, values } = command;
    const unlistedCount = command.value_count - values.length;
    return createRow(
      field,
      values.map(escapeInvisible).join(", ") +
        (unlistedCount ? ` and ${formatNumber(unlistedCount)} more` : ""),
      command.expires_at && !command.exemption
        ? formatTime(command.expires_at)
        : createBadge("closed", command.exemption ? "lifted" : "unblock"),
      command.alert_id
        ? createElement(
            "a",
            { class: "link", href: `#incidents/${encodeURIComponent(command.alert_id)}` },
            command.created_by,
          )
        : [command.created_by, command.reason].filter(Boolean).join(": "),
      renderDelivery(command),
      command.action === "block" &&
        command.value_count === 1 &&
        mayBlock(users) &&
        createButton({}, "Unblock", () =>
          runAction("Unblock", () => confirmUnblock(field, values[0])),
        ),
    );
  });
  return createTable(["Field", "Value", "Until (UTC)", "By", "State", ""], rows);
}

/**
 * Names the networks whose blocks cover `entity`, which an unblock of its own value does not end.
 * @param {Record<string, string>} entity
 * @param {BlockCommand[]} commands
 */
function describeCoveringNetworks(entity, commands) {
  const values = new Set(commands.filter(isInForce).flatMap((command) => command.values));
  const networks = [...values].filter(
    (value) => value.includes("/") && !Object.values(entity).includes(value),
  );
  return networks.length ? `This entity is blocked as a part of ${networks.join(", ")}.` : "";
}

/**
 * @param {Incident} incident
 * @param {{commands: BlockCommand[], error: string}} blocks `error` is that of the last request.
 * @param {Users} users
 * @param {RunAction} runAction
 */
export function renderEntityBlocks({ entity, title }, { commands, error }, users, runAction) {
  // The same private address is another machine in another site.
  const sites = SITE_FIELD in entity ? [entity[SITE_FIELD]] : [];
  const block = async () => {
    const field = getInput("block-field").value;
    const durationSeconds = Number(getInput("block-duration").value);
    const endMs = Date.now() + durationSeconds * 1000;
    const isRepeated = (await fetchCommands(field, entity[field])).some(
      (command) =>
        isInForce(command) &&
        !command.alert_id &&
        command.values.includes(entity[field]) &&
        String(command.sites) === String(sites) &&
        Math.abs(Date.parse(command.expires_at ?? "") - endMs) < REPEAT_TOLERANCE_MS,
    );
    if (isRepeated) return;
    return postCommand({
      action: "block",
      field,
      value: entity[field],
      duration_seconds: durationSeconds,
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
    (hasForm || commands.length > 0 || !!error) &&
    createCard(
      "Blocks",
      [],
      hasForm && form,
      createElement(
        "p",
        { class: "banner danger" },
        error && `The current state of the blocks is unknown: ${error}`,
      ),
      createElement("p", { class: "banner warning" }, describeCoveringNetworks(entity, commands)),
      commands.length > 0 && createCommandTable(commands, users, runAction),
    )
  );
}

/**
 * @param {URLSearchParams} query
 * @param {Users} users
 * @param {() => void} reloadView
 */
export async function loadBlocks(query, users, reloadView) {
  /** @type {{commands: BlockCommand[]}} */
  const { commands } = await fetchJson(PATH);
  /** @type {RunAction} */
  const runAction = (label, sendCommand) => {
    viewErrors.delete(query);
    return sendCommand().then(reloadView, (error) => {
      viewErrors.set(query, `${label} failed: ${describeError(error)}`);
      getElement("block-error").textContent = viewErrors.get(query) ?? "";
    });
  };
  const card = createCard(
    "Blocks in force",
    [],
    createElement(
      "p",
      { class: "muted" },
      "Firewalls read these from the nodes of their site. Add one in an incident, or with hmesh block.",
    ),
    createElement(
      "p",
      { id: "block-error", class: "banner danger", role: "alert" },
      viewErrors.get(query) ?? "",
    ),
    commands.length
      ? createCommandTable(commands, users, runAction)
      : createElement("p", { class: "placeholder" }, "Nothing is blocked."),
  );
  return [card];
}
