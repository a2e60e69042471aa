/** The list of verdicts that failed their check. */

/** @import { Quarantine } from "./api.js" */
import { createElement, createRow, createTable, updateContent } from "./dom.js";
import { formatTime } from "./format.js";

/** @param {Quarantine} quarantine */
export function renderQuarantine({ verdicts }) {
  const rows = verdicts.map((verdict) =>
    createRow(formatTime(verdict.received_at), verdict.origin, verdict.reason),
  );
  const card = createElement(
    "section",
    { class: "card" },
    createElement("h3", {}, "Quarantined verdicts"),
    createElement(
      "p",
      { class: "muted" },
      "A verdict whose proof fails its check raises no alert and blocks none. The node that signed it is faulty or compromised.",
    ),
    rows.length
      ? createTable(["Received (UTC)", "Signed by", "Reason"], rows)
      : createElement("p", { class: "placeholder" }, "No verdict has failed its check."),
  );
  updateContent("quarantine-view", card);
}
