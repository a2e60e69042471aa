/** The incidents that one intruder has caused, hop by hop. */

import { createBadge, createCard, createElement } from "./dom.js";
import { formatEntity, formatTime } from "./format.js";

/** @param {import("./api.js").IncidentDetail} detail */
export function renderChain({ chain, incident }) {
  const entities = new Map(chain.map((item) => [item.stable_id, formatEntity(item.entity)]));
  const items = chain.map((item) => {
    const isCurrent = item.stable_id === incident.stable_id;
    const followed = item.follows.map((id) => entities.get(id)).join(", ");
    const notes = [
      item.title,
      `${formatTime(item.first_event_time)} UTC`,
      item.state,
      followed && `follows ${followed}`,
    ];
    return createElement(
      "li",
      isCurrent ? { "aria-current": "step" } : {},
      createElement(
        "div",
        { class: "row" },
        createElement(
          isCurrent ? "strong" : "a",
          { class: "entity", ...(isCurrent ? {} : { href: `#incidents/${item.stable_id}` }) },
          formatEntity(item.entity),
        ),
        createBadge(item.level),
      ),
      createElement("p", { class: "muted" }, notes.filter(Boolean).join(" · ")),
    );
  });
  return createCard("Chain of incidents", [], createElement("ol", { class: "chain" }, ...items));
}
