/** A team of analysts works through a long list. */

import assert from "node:assert/strict";
import { appendFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  MINUTE_MS,
  ODD_DNS,
  PORT_NODES,
  checkLayouts,
  clickButton,
  cluster,
  findButton,
  findIncident,
  openIncident,
  openPage,
  openView,
  page,
  saveScreenshot,
  sendGuesses,
  setUpSession,
  signIn,
  waitForText,
} from "./browser.js";

setUpSession();

const getToken = (name) => `token-of-the-user-${name}`;
const listEntities = () => page.locator(".incident .entity").allTextContents();
const waitForState = (state) =>
  page.locator("#detail-pane header .badge", { hasText: state }).waitFor();

test("an analyst's actions appear in the history, and a reader's are refused", async () => {
  await cluster.runAction("kill", "console");
  for (const [name, role] of Object.entries({ kim: "analyst", lee: "analyst", sam: "read" })) {
    const section = `\n[[http.user]]\nname = "${name}"\nrole = "${role}"\ntoken = "${getToken(name)}"\n`;
    appendFileSync(join(cluster.directory, "config/console.toml"), section);
  }
  await cluster.runAction("start", "console");
  await sendGuesses("backup");
  await cluster.waitForServer("console");
  await signIn(getToken("kim"));
  // The warning about disconnected sites moves the page when it ends, also during a double click.
  await page.locator("#site-count", { hasText: "4/4" }).waitFor();
  await openIncident("backup");
  await page.getByLabel("Note").fill("Called the vessel");
  await page.getByLabel("Assigned to").selectOption("lee");
  await page.getByRole("row", { name: "kim Assigned it to lee" }).waitFor();
  await clickButton("Add note");
  await page.getByRole("row", { name: "kim Note: Called the vessel" }).waitFor();
  await clickButton("Mute");
  await page.getByRole("row", { name: "kim Muted account_guessing until" }).waitFor();
  await checkLayouts("history");

  const readerPage = await openPage("console", `#token=${getToken("sam")}`);
  await readerPage.locator(".incident", { hasText: "lee" }).click();
  await readerPage.getByText("kim has muted account_guessing until").waitFor();
  const controls = readerPage.locator("#set-closed, #assignee, #note, #mute-rule, .incident input");
  assert.equal(await controls.filter({ visible: true }).count(), 0);
  const path = `${cluster.getUrl("console")}/v1/incidents/1/mute`;
  const headers = { Authorization: `Bearer ${getToken("sam")}` };
  assert.equal((await fetch(path, { method: "PUT", headers })).status, 403);
  await readerPage.close();
  const request = { method: "POST", headers: { Authorization: `Bearer ${getToken("kim")}` } };
  assert.equal((await fetch(`${cluster.getUrl("console")}/v1/control`, request)).status, 403);

  await openView("Mutes");
  await page.getByRole("link", { name: "backup" }).click();
});

test("a double click sets the state once", async () => {
  await findButton("Acknowledge").dblclick({ delay: 80 });
  await waitForState("acknowledged");
  await page.getByLabel("Reason for closing", { exact: true }).fill("Expected activity");
  await findButton("Close").dblclick({ delay: 80 });
  await page.reload();
  await waitForText("closed as: Expected activity");
  assert.equal(await page.getByRole("row", { name: "Set the state" }).count(), 2);
});

test("a scrolled list stays still while alerts arrive", async () => {
  for (let number = 1; number <= 60; number++) {
    await sendGuesses(`user${number}`, PORT_NODES, Date.now() - (61 - number) * MINUTE_MS);
  }
  await findIncident("user60").waitFor();
  await findIncident("user30").scrollIntoViewIfNeeded();
  const [entities, box] = [await listEntities(), await findIncident("user30").boundingBox()];
  await sendGuesses("newcomer");
  await findButton("Show 1 new incident").waitFor();
  assert.deepEqual(
    [await listEntities(), await findIncident("user30").boundingBox()],
    [entities, box],
  );
  assert.match(await findIncident("user30").textContent(), /late/);
  await saveScreenshot("held-list");
  await clickButton("Show 1 new incident");
  await openIncident("newcomer");
});

test("a list that is not scrolled stays still under the pointer", async () => {
  await findIncident("newcomer").hover();
  assert.equal(await page.locator("#list-scroll").evaluate((element) => element.scrollTop), 0);
  const entities = await listEntities();
  await sendGuesses("second-arrival");
  await findButton("Show 1 new incident").waitFor();
  assert.deepEqual(await listEntities(), entities);
  await clickButton("Show 1 new incident");
  await openIncident("second-arrival");
});

test("search lists the exact match first, and explains a refusal", async () => {
  await page.getByLabel("Search").fill("USER1");
  await findIncident("newcomer").waitFor({ state: "detached" });
  assert.deepEqual((await listEntities()).slice(0, 2), ["user1", "user19"]);
  await page.getByLabel("Search").fill("word ".repeat(20));
  await waitForText("search has 20 words, but the limit is 16");
  assert.equal(await page.getByRole("status").textContent(), "Live");
});

test("filters survive a reload, and a few keys triage an incident", async () => {
  await page.getByLabel("Search").fill("user2");
  await page.getByLabel("Site").selectOption("port-01");
  await page.reload();
  await findIncident("user29").waitFor();
  assert.equal((await listEntities()).length, 11);
  assert.equal(await page.getByLabel("Site").inputValue(), "port-01");
  await page.keyboard.type("jj");
  await page.getByRole("heading", { name: "user29" }).waitFor();
  await page.keyboard.type("a");
  await findIncident("user29").getByText("acknowledged").waitFor();
});

test("a late reply for the previous incident does not undo a move", async () => {
  let releaseReplies;
  const released = new Promise((resolve) => (releaseReplies = resolve));
  await page.addInitScript(
    `addEventListener("hashchange", (event) => window.isHashChangeHeld && event.stopImmediatePropagation())`,
  );
  await page.route("**/v1/incidents/*", (route) => released.then(() => route.continue()));
  await page.reload();
  await findIncident("user28").waitFor();
  // The reply arrives after the click and before its `hashchange` event.
  await page.evaluate("window.isHashChangeHeld = true");
  await findIncident("user28").click();
  releaseReplies();
  await page.getByRole("heading", { name: "user29" }).waitFor();
  await page.evaluate(`window.isHashChangeHeld = false; dispatchEvent(new Event("hashchange"))`);
  await page.getByRole("heading", { name: "user28" }).waitFor();
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a bulk close closes the selected incidents", async () => {
  await clickButton("Select all");
  await page.getByLabel("Select user25").uncheck();
  await saveScreenshot("bulk");
  await clickButton("Close 10 incidents");
  await findIncident("user20").getByText("closed").waitFor();
  assert.equal(await findIncident("closed").count(), 10);
  assert.match(await findIncident("user25").textContent(), /open/);
});

test("a bulk close leaves an incident open that gained an alert after the selection", async () => {
  await findButton("Select all").waitFor();
  await page.getByLabel("Select user25").check();
  const headers = { Authorization: `Bearer ${getToken("sam")}` };
  const url = `${cluster.getUrl("console")}/v1/incidents?search=user25`;
  const { incidents } = await (await fetch(url, { headers })).json();
  await sendGuesses("user25", PORT_NODES, Date.parse(incidents[0].window.end));
  await findIncident("user25").getByText("2 alerts").waitFor();
  await clickButton("Close 1 incident");
  await waitForText("1 incident gained an alert or new activity meanwhile, and stayed open.");
});

test("an incident of level low is hidden by default, and search finds it", async () => {
  for (const nodeName of PORT_NODES) {
    await cluster.sendEvent(nodeName, Date.now(), {
      ...ODD_DNS,
      "dns.question.name": "c2.example",
    });
  }
  await page.getByLabel("Search").fill("c2.example");
  await openIncident("c2.example");
  await waitForText("TXT records can carry commands.");
  await page.getByLabel("Search").fill("");
  await findIncident("newcomer").waitFor();
  assert.equal(await findIncident("c2.example").count(), 0);
});

test("a very long name and a name of spaces leave the page usable", async () => {
  await sendGuesses("   ");
  await openIncident("\\u{20}");
  await sendGuesses("n".repeat(5000));
  await openIncident("nnnnnnnn");
  await clickButton("Fetch log lines");
  await page.locator(".log-line code").first().waitFor();
  await checkLayouts("long-name");
  assert.ok((await page.locator("#detail-pane header").boundingBox()).height < 200);
});

test("a link names the same incident after the console loses its disk", async () => {
  await openIncident("backup");
  const entities = await listEntities();
  for (const action of ["kill", "wipe", "start"]) await cluster.runAction(action, "console");
  await cluster.waitForServer("console");
  await page.reload();
  await page.getByRole("heading", { name: "backup" }).waitFor();
  await page.getByRole("row", { name: "kim Note: Called the vessel" }).waitFor();
  await waitForState("closed");
  for (const entity of entities) await findIncident(entity).waitFor();
  const selectUsers = (list) => list.filter((entity) => entity.startsWith("user"));
  assert.deepEqual(selectUsers(await listEntities()), selectUsers(entities));
});
