/** An analyst follows real attacks under the built-in rule pack, and must get no wrong answer. */

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  LAPTOP,
  MINUTE_MS,
  PORT_NODES,
  TABLETS,
  checkLayouts,
  clickButton,
  cluster,
  findIncident,
  openIncident,
  openPage,
  openView,
  page,
  saveScreenshot,
  setUpSession,
  signIn,
  waitForText,
} from "./browser.js";
import { formatLogin } from "./logins.js";

setUpSession({ usesBuiltInRules: true });

const SPRAYER = "198.51.100.7";

/** Sends `count` failed logins, alternating between two hosts with their own collectors. */
async function sendSpray(address, count, hosts = ["gate-1", "gate-2"]) {
  const startMs = Date.now() - 10 * MINUTE_MS;
  for (const [parity, nodeName] of PORT_NODES.entries()) {
    const indexes = [...Array(count).keys()].filter((index) => index % 2 === parity);
    const formatLine = (index) =>
      formatLogin(
        address,
        `${address.slice(-3).replace(".", "")}staff${index}`,
        hosts[parity],
        startMs + index * 1000,
      );
    await cluster.sendLines(nodeName, indexes.map(formatLine));
  }
}

async function lookUp(field, value, target = page) {
  await target.evaluate(() => (globalThis.location.hash = "#entity"));
  await target.locator("#entity-view:not(:has(.card)) form").waitFor();
  await target.getByLabel("Field").fill(field);
  await target.getByLabel("Value").fill(value);
  await target.getByRole("button", { name: "Look up" }).click();
  return target.locator("#entity-view h3").first().textContent();
}

async function showIncidents(query) {
  const reply = page.waitForResponse((response) => response.url().includes("/v1/incidents?"));
  await page.evaluate((hash) => (globalThis.location.hash = hash), `#incidents?${query}`);
  await reply;
}

const listEntities = () => page.locator(".incident .entity").allTextContents();
const getIncident = async (value) =>
  (await cluster.fetchJson(`incidents?value=${value}&level=medium`)).incidents[0];

test("the account that logged in after a spray of 300 is found", async () => {
  await signIn();
  await page.locator("#site-count", { hasText: "4/4" }).waitFor();
  await sendSpray(SPRAYER, 300);
  await cluster.sendLines(PORT_NODES[0], [
    formatLogin(SPRAYER, "zz.victim", "gate-1.example.com", Date.now() - MINUTE_MS, "Accepted"),
  ]);
  await page.getByLabel("Search").fill("zz.nobody");
  await page.getByRole("link", { name: "Look for it in all events" }).waitFor();
  await page.getByLabel("Search").fill("zz.victim");
  await findIncident(SPRAYER).first().waitFor();
});

test("every link of an incident leads to events", async () => {
  await findIncident(SPRAYER).filter({ hasText: "high" }).first().click();
  await page.locator("#detail-pane .plot").nth(1).waitFor();
  await saveScreenshot("spray");
  const links = await page
    .locator('#detail-pane a[href^="#entity"]')
    .evaluateAll((elements) => elements.map((element) => [element.title, element.hash]));
  // The last link of each field.
  for (const hash of new Map(links).values()) {
    await page.evaluate((text) => (globalThis.location.hash = text), hash);
    const value = new URLSearchParams(hash.split("?")[1]).get("value");
    const heading = page.locator("#entity-view h3", { hasText: `${value}:` });
    assert.doesNotMatch(await heading.textContent(), / 0 events/, hash);
  }
  assert.ok(new Map(links).size >= 3);
});

test("a host, a user in the default field and a network have their events", async () => {
  const timeMs = Date.now() - MINUTE_MS;
  await cluster.sendLines("vessel-01-001", [
    formatLogin("10.9.8.7", "j.doe", "bridge.ship.example", timeMs),
    formatLogin("10.9.8.6", "j.doe", "bridge.ship.example", timeMs, "Accepted"),
  ]);
  await cluster.sendLines(PORT_NODES[0], [formatLogin("10.9.8.5", "j.doe", "quay", timeMs)]);
  await cluster.waitForJson(
    "entity?field=host.name&value=bridge",
    (reply) => reply.event_count === 2,
  );
  for (const [field, value, expected] of [
    ["host.name", "BRIDGE.ship.example", /2 events in 1 site$/],
    ["", "bridge", /2 events in 1 site$/],
    ["", "J.Doe", /3 events in 2 sites$/],
    ["source.ip", "10.9.8.0/24", /3 events in 2 sites$/],
    ["source.network", "10.9.8.0/24", /3 events in 2 sites$/],
    ["", "10.9.0.0/16", /3 events in 2 sites$/],
    ["source.ip", "j.doe", / 0 events/],
  ]) {
    assert.match(await lookUp(field, value), expected, `${field} ${value}`);
  }
  await page.getByRole("link", { name: "Search every field" }).click();
  await waitForText("3 events in 2 sites");
  await checkLayouts("any-field");

  const vesselPage = await openPage("vessel-01-001", `#token=${cluster.manifest.token}`);
  await vesselPage.locator("#application").waitFor();
  assert.match(await lookUp("", "j.doe", vesselPage), /2 events in 1 site$/);
  await vesselPage.getByText("This server searches only vessel-01").waitFor();
  await vesselPage.close();
});

test("a thinned flood is drawn without pauses", async () => {
  const startMs = Date.now() - 50 * MINUTE_MS;
  const formatLine = (_, index) =>
    formatLogin("198.51.100.99", "root", "gate-1", startMs + index * 500);
  await cluster.sendLines(PORT_NODES[0], Array.from({ length: 5000 }, formatLine));
  const path = "entity?field=source.ip&value=198.51.100.99";
  const { timeline } = await cluster.waitForJson(path, (reply) => reply.event_count > 64);
  const first = timeline.event_counts.findIndex(Boolean);
  const pauses = timeline.event_counts.filter(
    (count, index) => index > first && !count && !timeline.thinned[index],
  );
  assert.deepEqual(pauses, []);
  assert.match(await lookUp("source.ip", "198.51.100.99"), /a flood with/);
  await saveScreenshot("flood");
});

test("a successful brute force on a new host shows after its address's incident is closed", async () => {
  const address = "198.51.100.8";
  await sendSpray(address, 20);
  await cluster.sendLines(PORT_NODES[0], [
    formatLogin(address, "ops", "gate-1", Date.now() - MINUTE_MS, "Accepted"),
  ]);
  await cluster.waitForJson(
    `incidents?value=${address}&level=high`,
    (reply) => reply.incidents.length,
  );
  const path = `incidents/${(await getIncident(address)).id}/state`;
  await cluster.fetchJson(path, { state: "closed" });
  const timeMs = Date.now() + 2000;
  await cluster.sendLines("port-01-003", [
    ...Array.from({ length: 12 }, () => formatLogin(address, "ops", "new-host", timeMs)),
    formatLogin(address, "ops", "new-host", timeMs + 1000, "Accepted"),
  ]);
  await cluster.waitForJson(`incidents?value=new-host`, (reply) => reply.incidents.length);
  // A new alert reopens the incident. Without one, the watchlist must have the address.
  await cluster.waitForJson(
    "watchlist",
    async ({ entities }) =>
      (await getIncident(address)).state === "open" ||
      entities.some(
        ({ rule, entity }) => rule === "brute_force_then_login" && entity["source.ip"] === address,
      ),
  );
});

test("a host's page lists its incident although many similar names are newer", async () => {
  await sendSpray("203.0.113.1", 8, ["web-1", "gate-2"]);
  await cluster.waitForJson(
    "incidents?value=web-1&level=medium",
    (reply) => reply.incidents.length,
  );
  for (let index = 100; index < 160; index++)
    await sendSpray(`203.0.113.${index}`, 8, [`web-${index}`, "gate-2"]);
  await cluster.waitForJson(
    "incidents?search=203.0.113.&rule=password_spray&limit=99",
    (reply) => reply.incidents.length > 60,
  );
  await lookUp("host.name", "web-1");
  await page.getByRole("cell", { name: "203.0.113.1", exact: true }).first().waitFor();
  await lookUp("host.name", "gate-2");
  await page.getByRole("link", { name: "More incidents" }).waitFor();
});

test("Older skips no incident after some have left the filter", async () => {
  const query = "state=open&rule=password_spray";
  const { incidents } = await cluster.fetchJson(`incidents?${query}&order=time&limit=999`);
  await showIncidents(query);
  await page.locator(".incident").nth(49).hover();
  const shown = await listEntities();
  const closed = incidents.slice(0, 20).map(({ id }) => ({ id }));
  await cluster.fetchJson("incidents/close", { incidents: closed, reason: "Seen by lee" }, "POST");
  await page.locator("#show-changes").waitFor();
  await clickButton("Older");
  await page.locator("#newest-page").waitFor();
  const expected = incidents.map(({ entity }) => entity["source.ip"]);
  assert.deepEqual([...shown, ...(await listEntities())], expected);
});

test("a bulk close keeps a colleague's reason", async () => {
  await showIncidents("state=open&rule=password_spray&level=medium");
  await page.locator("#newest-page").waitFor({ state: "hidden" });
  const [first, second] = await listEntities();
  for (const index of [0, 1]) await page.locator(".incident input").nth(index).check();
  const body = { state: "closed", reason: "Seen by lee" };
  await cluster.fetchJson(`incidents/${(await getIncident(first)).id}/state`, body);
  await page.locator("#bulk-reason").fill("Scanner");
  await clickButton("Close 2 incidents");
  await findIncident(second).waitFor({ state: "detached" });
  assert.equal((await getIncident(first)).close_reason, "Seen by lee");
  assert.equal((await getIncident(second)).close_reason, "Scanner");
});

test("keys triage incidents that are still loading, and j continues after a close", async () => {
  const entities = await listEntities();
  await openIncident(entities[1]);
  const isDetail = (url) => /incidents\/\w+$/.test(url.pathname);
  await page.route(isDetail, () => {});
  for (const key of "jajc") await page.keyboard.press(key);
  await findIncident(entities[3]).waitFor({ state: "detached" });
  await page.unroute(isDetail);
  const states = [];
  for (const entity of entities.slice(1, 5)) states.push((await getIncident(entity)).state);
  assert.deepEqual(states, ["open", "acknowledged", "closed", "open"]);
  assert.equal(await page.locator(".incident > a:focus .entity").textContent(), entities[4]);
  await page.keyboard.press("j");
  await page.getByRole("heading", { name: entities[4] }).waitFor();
});

test("a list that holds still shows a close after the analyst has moved on", async () => {
  const entity = await page.locator("#detail-pane h2").textContent();
  await findIncident(entity).hover();
  for (const key of "cj") await page.keyboard.press(key);
  await findIncident(entity).getByText("closed").waitFor();
  await page.getByRole("heading", { name: entity }).waitFor({ state: "detached" });
});

test("a close that fails after the analyst has moved on shows its error", async () => {
  const entity = await page.locator("#detail-pane h2").textContent();
  const request = new Promise((resolve) => page.route("**/state", resolve, { times: 1 }));
  await page.locator("#detail-pane h2").click();
  for (const key of "cj") await page.keyboard.press(key);
  await (await request).fulfill({ status: 503, json: { error: "the disk is full" } });
  await page.getByText(`${entity}: Close failed: the disk is full.`).click();
  await page.getByRole("heading", { name: entity }).waitFor();
});

test("the assignee box shows what the server has", async () => {
  const { id } = await getIncident(await page.locator("#detail-pane h2").textContent());
  const assignee = page.getByLabel("Assigned to");
  await page.route("**/assignee", (route) => route.fulfill({ status: 403, json: {} }), {
    times: 1,
  });
  await assignee.selectOption("admin");
  await waitForText("Assign failed");
  assert.equal(await assignee.inputValue(), "");
  await assignee.selectOption("admin");
  await waitForText("Assigned it to admin");
  await cluster.fetchJson(`incidents/${id}/assignee`, { assignee: null });
  await waitForText("Assigned it to nobody");
  assert.equal(await assignee.inputValue(), "");
});

test("an unsent note survives a move and a reload, and stays with its incident", async () => {
  const entity = await page.locator("#detail-pane h2").textContent();
  await page.locator("#detail-pane h2").click();
  await page.keyboard.press("n");
  await page.keyboard.type("Called the jetty");
  for (const key of ["Escape", "j"]) await page.keyboard.press(key);
  await page.getByRole("heading", { name: entity }).waitFor({ state: "detached" });
  assert.equal(await page.getByLabel("Note").inputValue(), "");
  await page.keyboard.press("k");
  await page.getByRole("heading", { name: entity }).waitFor();
  await page.reload();
  assert.equal(await page.getByLabel("Note").inputValue(), "Called the jetty");
  await clickButton("Add note");
  await waitForText("Note: Called the jetty");
  await page.waitForFunction(() => !globalThis.document.getElementById("note").value);
  await clickButton("Mute");
  await waitForText("admin has muted");
});

test("a portrait tablet opens an incident at its top, and Back returns to the row", async () => {
  await page.setViewportSize(TABLETS[1]);
  await page.getByText("All incidents").click();
  const getScrollY = () => page.evaluate(() => globalThis.scrollY);
  await page.locator(".incident").nth(30).scrollIntoViewIfNeeded();
  const listScrollY = await getScrollY();
  assert.ok(listScrollY > 0);
  await page.locator(".incident").nth(30).click();
  await page.locator("#detail-pane h2").waitFor();
  assert.equal(await getScrollY(), 0);
  await page.getByText("All incidents").click();
  await page.waitForFunction((expected) => globalThis.scrollY === expected, listScrollY);
  await page.setViewportSize(LAPTOP);
});

test("the watchlist says that it has more rows, and why each has no alert", async () => {
  const formatLine = (_, index) => formatLogin(`192.0.2.${index}`, "ops", "gate-1", Date.now());
  await cluster.sendLines(PORT_NODES[0], Array.from({ length: 70 }, formatLine));
  await openView("Watchlist");
  await waitForText("These are only the first 50.");
  await waitForText("Condition not met");
  await checkLayouts("long-watchlist");
  await page.getByRole("link", { name: "Show more" }).click();
  await page.locator("#watchlist-view tbody tr").nth(69).waitFor();
});

test("an alert is labelled once a returning site shows that one node had all of its events", async () => {
  const [address, timeMs] = ["203.0.113.250", Date.now() - MINUTE_MS];
  const lines = Array.from({ length: 8 }, (_, index) =>
    formatLogin(address, `crew${index}`, "relay", timeMs),
  );
  await cluster.runAction("partition", "vessel-02");
  await cluster.sendLines("vessel-02-001", lines);
  await cluster.sendLines(PORT_NODES[0], lines.slice(0, 4));
  await cluster.sendLines(PORT_NODES[1], lines.slice(4));
  await showIncidents("search=crew0");
  await findIncident(address).click();
  await waitForText("Proof verified");
  await cluster.runAction("heal");
  await findIncident(address).getByText("single source").waitFor();
  await waitForText("One node turned out to have all of these events");
  await waitForText("Found that vessel-02-001 had all the events");
  await waitForText("At least 8 events on 3 nodes in 2 sites");
  await saveScreenshot("single-source");
});
