/** The controls and texts of an incident do and say what an analyst expects. */

import assert from "node:assert/strict";
import { appendFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  MINUTE_MS,
  checkLayouts,
  clickButton,
  cluster,
  findIncident,
  openPage,
  page,
  setUpSession,
  showRoute,
  signIn,
  waitForText,
} from "./browser.js";
import { formatLogin, sendAttack, waitForIncident } from "./logins.js";

setUpSession({ usesBuiltInRules: true });

const ADDRESS = "68.21.137.138";
let incident;

test("Unmute ends the mute beside it, whichever rule the list shows", async () => {
  await cluster.runAction("kill", "console");
  for (const name of ["kim", "lee"]) {
    const section = `\n[[http.user]]\nname = "${name}"\ntoken = "token-of-the-user-${name}"\n`;
    appendFileSync(join(cluster.directory, "config/console.toml"), section);
  }
  await cluster.runAction("start", "console");
  await cluster.waitForServer("console");
  await signIn();
  await sendAttack(ADDRESS, "ops", "port-01");
  for (let index = 0; index < 12; index++) {
    const number = 1 + (index % 2);
    const line = formatLogin(ADDRESS, `staff${index}`, `gate-${number}`, Date.now());
    await cluster.sendLines(`port-01-00${number}`, [line]);
  }
  // A close is refused while the incident still gains activity.
  incident = await waitForIncident(
    ADDRESS,
    ({ rules, event_count: eventCount }) => rules.length > 1 && eventCount === 24,
  );
  const [rule, until] = [incident.rules.at(-1), new Date(Date.now() + 60 * MINUTE_MS)];
  await cluster.fetchJson(`incidents/${incident.stable_id}/mute`, { rule, until });
  await showRoute("#mutes");
  await page.locator("#mutes-view").getByRole("link", { name: ADDRESS }).click();
  await page.getByRole("button", { name: "Unmute" }).scrollIntoViewIfNeeded();
  await checkLayouts("unmute");
  await clickButton("Unmute");
  await waitForText("Unmuted");
  assert.deepEqual((await cluster.fetchJson("mutes")).mutes, []);
});

test("a brute force is not explained as a count of rules", async () => {
  await page.getByRole("button", { name: "brute_force_then_login" }).first().click();
  await waitForText("matched the rules that the condition needs, in order");
});

test("arrow keys in the list of assignees assign nobody until Enter", async () => {
  await page.getByLabel("Assigned to").focus();
  for (let step = 0; step < 3; step++) await page.keyboard.press("ArrowDown");
  await page.keyboard.press("Enter");
  await waitForText("Assigned it to lee");
  const { history } = await cluster.fetchJson(`incidents/${incident.stable_id}`);
  assert.equal(history.filter(({ action }) => action === "assign").length, 1);
});

test("Enter in the reason closes the incident", async () => {
  await page.locator("#close-reason").fill("handled");
  await page.keyboard.press("Enter");
  await waitForText("closed as: handled");
});

test("showing new incidents keeps the checks", async () => {
  await showRoute("#incidents");
  const checkbox = page.getByLabel(`Select ${ADDRESS}`).first();
  await checkbox.check();
  await sendAttack("68.22.0.9", "root", "port-02");
  await waitForIncident("68.22.0.9");
  await page.getByRole("button", { name: /Show \d+ new incident/ }).click();
  await findIncident("68.22.0.9").first().waitFor();
  assert.ok(await checkbox.isChecked());
});

test("a link with an unknown state names the valid ones", async () => {
  await showRoute("#incidents?state=new");
  await waitForText("Search failed: state must be one of");
  await page.getByLabel("State").selectOption("");
  await findIncident(ADDRESS).first().waitFor();
});

test("a vessel does not call evidence revoked that it cannot confirm", async () => {
  await cluster.runAction("partition", "vessel-01");
  await sendAttack("68.23.0.9", "anna.berg@corp.example", "port-01", Date.now() - 10_000);
  await waitForIncident("68.23.0.9");
  for (const number of [1, 2]) {
    const line = formatLogin(
      `10.9.0.${number}`,
      "anna.berg",
      `deck-${number}`,
      Date.now(),
      "Accepted",
    );
    await cluster.sendLines(`vessel-01-00${number}`, [line]);
  }
  await cluster.runAction("heal");
  const nodePage = await openPage("vessel-01-001", `#token=${cluster.manifest.token}`);
  await nodePage.locator(".incident", { hasText: "anna.berg" }).first().click();
  await nodePage.getByRole("columnheader", { name: "Proof" }).waitFor();
  assert.equal(await nodePage.getByText("Revoked", { exact: true }).count(), 0);
  assert.ok(await nodePage.getByText("Unconfirmed", { exact: true }).count());
  await nodePage.close();
});

test("an account's incident lists the other spellings of its name", async () => {
  const isAccount = ({ entity }) => entity["user.name"] === "anna.berg";
  const { incidents } = await cluster.waitForJson("incidents", (reply) =>
    reply.incidents.some(isAccount),
  );
  await showRoute(`#incidents/${incidents.find(isAccount).stable_id}`);
  await waitForText("All events of this entity");
  assert.equal(await page.getByText("more value").count(), 0);
  await page.getByRole("link", { name: "anna.berg@corp.example" }).first().click();
  await waitForText("14 events in 2 sites");
});
