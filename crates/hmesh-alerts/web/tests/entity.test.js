/** The entity form and page under the built-in rules, across a cut of a vessel. */

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  MINUTE_MS,
  PORT_NODES,
  checkLayouts,
  clickButton,
  cluster,
  findIncident,
  page,
  setUpSession,
  showRoute,
  signIn,
  waitForText,
} from "./browser.js";

setUpSession({ usesBuiltInRules: true });

const [ADDRESS, START_MS] = ["198.51.100.23", Date.now() - 10 * MINUTE_MS];
const VESSEL_LINE = `${new Date(START_MS).toISOString()} bridge.ship.example sshd[812]: Failed password for <b>ops</b> from ${ADDRESS} port 4022 ssh2`;

const clickLink = (name) => page.getByRole("link", { name }).click();

/** Opens `hash` from the empty form, and returns the heading of the result. */
async function openEntity(hash) {
  await showRoute("#entity");
  await page.locator("#entity-view:not(:has(.card, .danger)) form").waitFor();
  if (!hash) return;
  await showRoute(hash);
  return page.locator("#entity-view h3").first().textContent();
}

async function submitForm(field, value) {
  await openEntity();
  await page.getByLabel("Field").fill(field);
  await page.getByLabel("Value").fill(value);
  await clickButton("Look up");
}

test("the form recognises what was typed", async () => {
  await signIn();
  await cluster.sendLines("vessel-01-001", [VESSEL_LINE]);
  await cluster.waitForJson("entity?field=host.name&value=bridge", (reply) => reply.event_count);
  for (const [field, value] of [
    ["", "198[.]51[.]100[.]23"],
    ["", `"${ADDRESS}:22"`],
    ["", `hxxps://${ADDRESS}/login?a=b`],
    ["source.ip", "198.51.100[.]23"],
  ]) {
    await submitForm(field, value);
    await waitForText(new RegExp(`${ADDRESS}: (at least )?1 event in 1 site`));
    await waitForText("Looked up as an IP address");
  }
  await submitForm("", "198.51.100.230-240");
  await waitForText("is not an IP address or a network");
  assert.equal(await page.getByLabel("Value").inputValue(), "198.51.100.230-240");
  await submitForm("", "bridge.ship.example");
  await clickLink("Search for the host bridge");
  await waitForText("1 event in 1 site");
});

test("an event without an alert has its original line, except while its vessel is cut off", async () => {
  await cluster.runAction("partition", "vessel-01");
  await clickLink("Fetch log lines");
  await waitForText("vessel-01-001 is unreachable");
  await cluster.runAction("heal");
  await cluster.waitForJson(
    "entity?field=host.name&value=bridge&lines=true",
    ({ events }) => events[0].original.status === "found",
  );
  await clickLink("Hide log lines");
  await clickLink("Fetch log lines");
  assert.equal(await page.locator(".log-line code").textContent(), VESSEL_LINE);
  await checkLayouts("entity-lines");
});

test("every link that the incidents, the watchlist and their entities lead to has events", async () => {
  const login = { "event.category": "authentication", "source.ip": ADDRESS };
  const users = [
    "Anna.Berg@corp.example",
    "bo, silva",
    "-",
    "Çelik",
    "10.0.0.5",
    "bo.silva",
    "cy.novak",
    "di.okafor",
    "ed.tanaka",
  ];
  for (const [index, user] of users.entries()) {
    const fields = { ...login, "event.outcome": "failure", "user.name": user };
    await cluster.sendEvent(PORT_NODES[index % 2], START_MS + index * 1000, fields, 2);
  }
  await cluster.sendEvent(PORT_NODES[0], START_MS + 9000, {
    ...login,
    "event.outcome": "success",
    "source.ip": "2A00:1450::77",
    "host.name": "10.0.0.8",
    "user.name": "CORP\\anna.berg",
  });
  await cluster.sendEvent(PORT_NODES[1], START_MS, {
    "event.category": "network",
    "event.type": "denied",
    "event.action": "deny",
    "source.ip": ADDRESS,
    "destination.ip": ["10.0.0.1", "10.0.0.2"],
    "destination.port": 22,
  });
  const { incidents } = await cluster.waitForJson("incidents", (reply) =>
    reply.incidents.some(({ entity }) => entity["user.name"] === "anna.berg"),
  );
  const hashes = new Map();
  const collectLinks = async (selector) => {
    const links = page.locator(`${selector} a[href^="#entity?"][title]`);
    await links.first().waitFor();
    for (const hash of await links.evaluateAll((elements) => elements.map((link) => link.hash)))
      hashes.set(hash.replace(/&seen=.*/, ""), hash);
  };
  await showRoute("#incidents");
  await findIncident(ADDRESS).first().waitFor();
  for (const { stable_id: id } of incidents) {
    await showRoute(`#incidents/${id}`);
    await page.locator("#detail-pane .plot").nth(1).waitFor();
    await collectLinks("#detail-pane");
  }
  await showRoute("#watchlist?level=informational");
  await collectLinks("#watchlist-view");
  // The iteration includes the links that are added meanwhile.
  for (const hash of hashes.values()) {
    assert.doesNotMatch(await openEntity(hash), / 0 events/, hash);
    await collectLinks("#entity-view");
  }
  assert.ok(hashes.size >= 15, [...hashes.keys()].join("\n"));
});

test("a link leads to its event also if a search of the newest logs ends before that", async () => {
  const reply = await cluster.fetchJson("entity?field=host.name&value=absent");
  // This stands for a site whose logs of one minute use up the search's time.
  const isNewestSearch = (url) => url.pathname === "/v1/entity" && !url.searchParams.has("until");
  await openEntity(`#entity?field=source.ip&value=${ADDRESS}`);
  const hash = await page.getByRole("link", { name: "bridge" }).last().getAttribute("href");
  const json = { ...reply, scanned_since: new Date(Date.now() - MINUTE_MS) };
  await page.route(isNewestSearch, (route) => route.fulfill({ json }));
  assert.match(await openEntity(hash), /bridge: (at least )?1 event in 1 site/);
  await page.getByRole("link", { name: "Search the newest events" }).waitFor();
});
