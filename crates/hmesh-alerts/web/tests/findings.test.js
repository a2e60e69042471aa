/** Findings beside the incidents, at the console and on a vessel that is cut off. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import {
  ODD_DNS,
  checkLayouts,
  clickButton,
  cluster,
  findIncident,
  openPage,
  openView,
  page,
  setUpSession,
  signIn,
  waitForText,
} from "./browser.js";
import { runHmesh } from "./cluster.js";

setUpSession();

const INTRUDER = "198.51.100.23";
const MARKUP = "<img src=x onerror=alert(1)>";
const findFinding = (somePage) =>
  somePage.locator("#incidents-view .finding", { hasText: INTRUDER });
const sendQueries = (nodeName, count, fields) =>
  cluster.sendEvent(nodeName, EVENT_MS, { ...ODD_DNS, "source.ip": INTRUDER, ...fields }, count);
const EVENT_MS = Date.now();

test("a cut-off vessel lists a finding with its evidence, and the console does after the heal", async () => {
  await signIn();
  await cluster.runAction("partition", "vessel-01");
  const nodePage = await openPage("vessel-01-002", `#token=${cluster.manifest.token}`);
  await sendQueries("vessel-01-001", 3, { "host.name": MARKUP });
  await findFinding(nodePage).getByText("finding", { exact: true }).waitFor();
  await nodePage.getByText("These are not alerts").waitFor();
  assert.equal(await nodePage.locator(".incident").count(), 0);
  await findFinding(nodePage).click();
  await nodePage.getByText("A finding is not an alert").waitFor();
  await nodePage.getByText("Proven by 1 node in 1 site").waitFor();
  await nodePage.getByRole("button", { name: "Fetch log lines" }).click();
  await nodePage.locator(".log-line", { hasText: MARKUP }).nth(2).waitFor();
  await nodePage.close();

  assert.deepEqual((await cluster.fetchJson("findings")).findings, []);
  await cluster.runAction("heal");
  await findFinding(page).waitFor();
  assert.equal(await page.locator("#finding-count").textContent(), "1");
  assert.deepEqual((await cluster.fetchJson("alerts")).alerts, []);
  await checkLayouts("finding-panel");
});

test("the exported proof of a finding verifies as a finding", async () => {
  await findFinding(page).click();
  await waitForText("Proof verified");
  await checkLayouts("finding");
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    clickButton("Export proof"),
  ]);
  const options = [
    "--credentials-directory",
    join(cluster.directory, "keys/operator"),
    "--rules",
    join(import.meta.dirname, "rules"),
  ];
  assert.match(
    await runHmesh("verify", await download.path(), ...options),
    /^verified: .* finding \(not an alert\)/,
  );
});

test("a second source raises the alert, which supersedes the finding", async () => {
  await openView("Incidents");
  await sendQueries("port-01-001", 1);
  await findIncident(INTRUDER).waitFor();
  await findFinding(page).waitFor({ state: "detached" });
  await openView("Findings");
  await waitForText("Superseded by an alert");
  await checkLayouts("findings");
  await page.getByText("Superseded by an alert").click();
  await waitForText("Proven by 2 nodes in 2 sites");
});
