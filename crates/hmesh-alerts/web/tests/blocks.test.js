/** An analyst blocks an incident's entity while a vessel is cut off, and a rule blocks another. */

import assert from "node:assert/strict";
import { appendFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  MINUTE_MS,
  checkLayouts,
  clickButton,
  cluster,
  openIncident,
  openPage,
  openView,
  page,
  sendGuesses,
  setUpSession,
  signIn,
  waitForText,
} from "./browser.js";

setUpSession();

const getToken = (name) => `token-of-the-user-${name}`;

test("only an analyst with may_block blocks, and the page names the site that lacks it", async () => {
  await cluster.runAction("kill", "console");
  for (const [name, mayBlock] of Object.entries({ kim: true, lee: false })) {
    const section = `\n[[http.user]]\nname = "${name}"\nmay_block = ${mayBlock}\ntoken = "${getToken(name)}"\n`;
    appendFileSync(join(cluster.directory, "config/console.toml"), section);
  }
  await cluster.runAction("start", "console");
  await sendGuesses("backup");
  await cluster.waitForServer("console");
  await signIn(getToken("kim"));
  await page.locator("#site-count", { hasText: "4/4" }).waitFor();
  await cluster.runAction("partition", "vessel-01");
  await openIncident("backup");
  await clickButton("Block");
  await page.getByRole("row", { name: "kim at console" }).waitFor();
  const waitForLacking = (sites) =>
    cluster.waitForJson(
      "blocks/commands",
      ({ commands }) => `${commands[0].lacking_sites}` === sites,
    );
  await waitForLacking("vessel-01");
  await openView("Blocks");
  const row = page.locator("#blocks-view").getByRole("row", { name: "backup" });
  assert.equal(await row.locator(".error").textContent(), "vessel-01");
  await checkLayouts("blocks");

  const request = { method: "POST", headers: { Authorization: `Bearer ${getToken("lee")}` } };
  const response = await fetch(`${cluster.getUrl("console")}/v1/blocks/commands`, request);
  assert.equal(response.status, 403);

  await cluster.runAction("heal");
  await waitForLacking("");
  page.once("dialog", (dialog) => dialog.accept());
  await row.getByRole("button", { name: "Unblock" }).click();
  await cluster.waitForJson("blocks/commands", ({ commands }) => commands.length === 0);
  assert.deepEqual(await cluster.fetchJson("blocks"), { blocks: [] });
});

test("a nested rule names the branch that matched, and its automatic block links to the incident", async () => {
  for (const node of ["port-01-001", "port-01-002"])
    await cluster.sendEvent(node, Date.now(), { "event.action": "deletion", "user.name": "eve" });
  await cluster.waitForJson("blocks", ({ blocks }) => blocks[0]?.value === "eve");
  await openView("Fleet");
  await openView("Blocks");
  await page.getByRole("link", { name: "rule destruction" }).click();
  await waitForText("Matched: Two deletions.");
});

test("a vessel whose crew has muted the entity is not listed as blocking it", async () => {
  const deletion = { "event.action": "deletion", "user.name": "mallory" };
  const sendDeletions = async (site, timeMs) => {
    for (const number of [1, 2]) await cluster.sendEvent(`${site}-00${number}`, timeMs, deletion);
  };
  await sendDeletions("vessel-01", Date.now() - 5 * 60 * MINUTE_MS);
  const crewPage = await openPage("vessel-01-001", `#token=${cluster.manifest.token}`);
  await crewPage.locator(".incident", { hasText: "mallory" }).click();
  await crewPage.getByLabel("Muted rule").selectOption("destruction");
  await crewPage.getByRole("button", { name: "Mute", exact: true }).click();
  await crewPage.getByText("has muted destruction").waitFor();
  await crewPage.close();
  await sendDeletions("port-01", Date.now());
  await openView("Blocks");
  const row = page.locator("#blocks-view").getByRole("row", { name: "mallory" });
  await row.getByText("Blocked in port-01, port-02, vessel-02").waitFor();
  await row.getByText("because of a mute there, in vessel-01").waitFor();
});
