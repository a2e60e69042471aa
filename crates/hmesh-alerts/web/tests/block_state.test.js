/** The page says where a value is blocked, and an unblock ends only what the analyst has confirmed. */

import assert from "node:assert/strict";
import { appendFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  checkLayouts,
  clickButton,
  cluster,
  page,
  setUpSession,
  showRoute,
  signIn,
  waitForText,
} from "./browser.js";
import { runHmesh } from "./cluster.js";
import { sendAttack, waitForIncident } from "./logins.js";

setUpSession({ usesBuiltInRules: true });

const sendCommand = (action, value, options) =>
  cluster.fetchJson("blocks/commands", { action, field: "source.ip", value, ...options }, "POST");
const blockValue = (value, sites = []) =>
  sendCommand("block", value, { duration_seconds: 3600, sites });
const findRow = (hasText) =>
  page.locator(".card:has(th:text('Until (UTC)')) tbody tr:visible", { hasText });
const waitForDelivery = () =>
  cluster.waitForJson("blocks/commands", ({ commands }) =>
    commands.every((command) => command.action === "block" && !command.lacking_sites.length),
  );
async function listBlockedValues() {
  const { commands } = await cluster.fetchJson("blocks/commands");
  return commands.filter(({ action }) => action === "block").flatMap(({ values }) => values);
}

/** Runs `click`, answers the confirmation, and returns its text. */
async function answerDialog(click, answer) {
  const clicked = click();
  const dialog = await page.waitForEvent("dialog");
  await dialog[answer]();
  await clicked;
  return dialog.message();
}

test("a second click where Unblock was lifts no other block", async () => {
  await signIn();
  for (const address of ["203.0.113.1", "203.0.113.2"]) await blockValue(address);
  await waitForDelivery();
  await showRoute("#blocks");
  const button = findRow("203.0.113.2").getByRole("button");
  const { x, y } = await button.boundingBox();
  const click = () => page.mouse.click(x + 30, y + 15);
  assert.match(await answerDialog(click, "accept"), /^Unblock 203.0.113.2 /);
  await waitForDelivery();
  await findRow("203.0.113.2").waitFor({ state: "detached" });
  const nextClick = () => findRow("203.0.113.1").getByRole("button").click();
  assert.match(await answerDialog(nextClick, "dismiss"), /^Unblock 203.0.113.1 /);
  assert.deepEqual(await listBlockedValues(), ["203.0.113.1"]);
});

test("a vessel's incident lists only its own block, and Unblock names the other vessel's", async () => {
  const address = "192.168.1.50";
  await sendAttack(address, "ops", "vessel-01");
  const incident = await waitForIncident(address);
  await blockValue(address, ["vessel-02"]);
  await showRoute(`#incidents/${incident.stable_id}`);
  await clickButton("Block");
  await findRow("Blocked in vessel-01").filter({ hasNotText: "Not yet" }).waitFor();
  await Promise.all([page.waitForResponse("**/blocks/commands?*"), clickButton("Block")]);
  const click = () => findRow(address).getByRole("button").click();
  const message = await answerDialog(click, "dismiss");
  assert.match(message, /in all sites\? This ends 2 blocks:\n- in vessel-01.*\n- in vessel-02/);
  assert.equal(await findRow(address).count(), 1);
});

test("the entity form of a site-local address has the address", async () => {
  await page.getByRole("link", { name: "All events of this entity" }).click();
  await waitForText("12 events in 1 site");
  assert.equal(await page.getByLabel("Field", { exact: true }).inputValue(), "source.ip");
  assert.equal(await page.getByLabel("Value").inputValue(), "192.168.1.50");
});

test("an incident shows the block of its network, also after an unblock of its address", async () => {
  const address = "68.21.137.138";
  await sendAttack(address, "root", "port-01");
  await showRoute(`#incidents/${(await waitForIncident(address)).stable_id}`);
  await blockValue("68.21.137.0/24");
  await blockValue(address);
  await waitForDelivery();
  await findRow("68.21.137.0/24").getByText("4 sites").waitFor();
  await cluster.runAction("partition", "vessel-01");
  const click = () => findRow(address).getByRole("button").click();
  assert.match(await answerDialog(click, "accept"), /stays blocked as a part of 68.21.137.0\/24/);
  await findRow(
    /ended in port-01, port-02, vessel-02Earlier blocks still hold in vessel-01$/,
  ).waitFor();
  await waitForText("This entity is blocked as a part of 68.21.137.0/24.");
  await findRow(address).scrollIntoViewIfNeeded();
  await checkLayouts("block-card");
});

test("a block that the pack has lifted is in force only where the pack is missing", async () => {
  const directory = join(cluster.directory, "pack");
  const server = ["--url", cluster.getUrl("console"), "--token", cluster.manifest.token];
  await runHmesh("rules", "export", "--pack", "fleet", directory, ...server);
  appendFileSync(join(directory, "lists/never_block.txt"), "\n68.21.137.1\n");
  await cluster.runOperatorCommand("rules", "publish", directory);
  await showRoute("#blocks");
  const row = findRow("68.21.137.0/24");
  await row
    .filter({
      hasText: /Lifted: .*never_block.txtMay hold under another rule pack in vessel-01Unblock$/,
    })
    .waitFor();
  await checkLayouts("block-states");
  await cluster.runAction("heal");
  await row.filter({ hasText: /never_block.txtUnblock$/ }).waitFor();
});

test("a site with an unreachable node does not count as blocked throughout", async () => {
  await cluster.runAction("kill", "port-02-003");
  await blockValue("203.0.113.3");
  await findRow("203.0.113.3")
    .filter({ hasText: "Blocked in the reachable nodes of port-02" })
    .waitFor();
  const { commands } = await cluster.fetchJson("blocks/commands?field=source.ip&value=203.0.113.3");
  assert.deepEqual(commands[0].unconfirmed_sites, ["port-02"]);
  assert.ok(!commands[0].applied_sites.includes("port-02"));
});
