/** An intruder over several hops, under the built-in rules and across a cut of a vessel. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import {
  checkLayouts,
  clickButton,
  cluster,
  findIncident,
  page,
  setUpSession,
  signIn,
  waitForText,
} from "./browser.js";
import { runHmesh } from "./cluster.js";

setUpSession({ usesBuiltInRules: true });

const [SPRAYER, SECOND_ADDRESS, ACCOUNT] = ["198.51.100.23", "203.0.113.77", "anna.berg"];
const START_MS = Date.now() - 60_000;
const sendLogin = (nodeName, offsetSeconds, outcome, address, user) =>
  cluster.sendEvent(nodeName, START_MS + offsetSeconds * 1000, {
    "event.category": "authentication",
    "event.outcome": outcome,
    "source.ip": address,
    "user.name": user,
  });
const waitForAlert = async (rule) => {
  const isOfRule = (alert) => alert.rule === rule;
  const reply = await cluster.waitForJson("alerts", ({ alerts }) => alerts.some(isOfRule));
  return reply.alerts.find(isOfRule);
};
const listChain = () => page.locator(".chain li .entity").allTextContents();

test("the alerts of an address and of the account that it attacked form one chain", async () => {
  await signIn();
  await cluster.runAction("partition", "vessel-01");
  await sendLogin("vessel-01-001", 20, "success", "10.9.0.1", ACCOUNT);
  await sendLogin("vessel-01-002", 30, "success", "10.9.0.2", ACCOUNT);
  const users = [`${ACCOUNT}@corp.example`, "bo.silva", "cy.novak", "di.okafor", "ed.tanaka"];
  for (const [index, user] of users.entries())
    await sendLogin(`port-01-00${1 + (index % 2)}`, index, "failure", SPRAYER, user);
  const spray = await waitForAlert("external_password_spray");
  await sendLogin("port-01-001", 10, "success", SECOND_ADDRESS, `CORP\\${ACCOUNT}`);
  const login = await waitForAlert("attacked_account_login");
  assert.deepEqual(login.entity, { "user.name": ACCOUNT });
  assert.deepEqual(login.sources, ["port-01-001", "port-01-002"]);
  assert.deepEqual(login.evidence[0].evidence_of, [spray.id]);
  await cluster.runAction("heal");
  const movement = await waitForAlert("compromised_account_movement");
  assert.ok(movement.evidence[0].evidence_of.includes(login.id));

  await findIncident(ACCOUNT).filter({ hasText: "Login to an account" }).click();
  await waitForText("Chain of incidents");
  assert.deepEqual(await listChain(), [SPRAYER, ACCOUNT]);
  await waitForText(`follows ${SPRAYER}`);
  await checkLayouts("chain");
  await page.locator(".chain a", { hasText: SPRAYER }).click();
  await page.locator(".chain [aria-current] .entity", { hasText: SPRAYER }).waitFor();
  assert.deepEqual(await listChain(), [SPRAYER, ACCOUNT]);
});

test("the last hop has the original lines, and its proof verifies offline", async () => {
  await page.locator(".chain a", { hasText: ACCOUNT }).click();
  await page.getByRole("button", { name: "compromised_account_movement" }).first().click();
  await page.getByRole("link", { name: "evidence of an alert" }).first().waitFor();
  await clickButton("Fetch log lines");
  await page.locator(".log-line", { hasText: SECOND_ADDRESS }).first().waitFor();
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    clickButton("Export proof"),
  ]);
  const credentials = ["--credentials-directory", join(cluster.directory, "keys/operator")];
  assert.match(
    await runHmesh("verify", await download.path(), ...credentials, "--rules", "builtin"),
    /^verified: .*compromised_account_movement/,
  );
});
