/** Sampled proofs, rule changes and revoked keys. */

import assert from "node:assert/strict";
import { cpSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  MINUTE_MS,
  PORT_TOUCH,
  checkLayouts,
  cluster,
  findIncident,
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

const CRAWLER = "203.0.113.60";
const SITE_NODES = ["port-02-001", "port-02-002", "port-02-003"];

const revokeNode = (name, ...options) =>
  cluster.runOperatorCommand(
    "revoke",
    join(cluster.directory, "keys", name, "certificate.pem"),
    ...options,
  );

/** Two nodes may decide one episode, and each server lists the verdict that reached it first. */
async function findPeerAndDecider() {
  const headers = { Authorization: `Bearer ${cluster.manifest.token}` };
  for (const peer of SITE_NODES) {
    const { alerts } = await (await fetch(`${cluster.getUrl(peer)}/v1/alerts`, { headers })).json();
    const decider = alerts[0].detected_by;
    if (decider !== peer) return { peer, decider };
  }
  assert.fail("every node lists its own verdict");
}

test("a sampled proof is verified at the console, and withdrawn on a node when its decider is voided", async () => {
  await signIn();
  for (const nodeName of SITE_NODES) {
    await cluster.sendEvent(
      nodeName,
      Date.now(),
      { "event.category": "web", "source.ip": CRAWLER },
      200,
    );
  }
  await openIncident(CRAWLER);
  await waitForText("Proof verified");
  await waitForText("600 events within");
  await checkLayouts("completed-sample");

  const { peer, decider } = await findPeerAndDecider();
  const nodePage = await openPage(peer, `#token=${cluster.manifest.token}`);
  await nodePage.locator(".incident", { hasText: CRAWLER }).click();
  await nodePage.getByText("the verdict proves only a sample of its evidence").waitFor();
  await nodePage.getByText(/\d+ of 600 shown/).waitFor();

  await revokeNode(decider, "--void-history");
  await nodePage.getByText("Withdrawn", { exact: true }).waitFor();
  await nodePage.close();
  await findIncident(CRAWLER).getByText("revoked").waitFor();
  await openView("Quarantine");
  await page
    .getByRole("row", { name: `${decider} the origin's key is revoked` })
    .first()
    .waitFor();
  await checkLayouts("quarantine");
  await openView("Incidents");
});

test("an alert is marked when a source is revoked, and stays verified", async () => {
  await sendGuesses("deckhand", ["port-01-001", "vessel-01-001"]);
  await openIncident("deckhand");
  assert.doesNotMatch(await findIncident("deckhand").textContent(), /revoked/);
  await revokeNode("vessel-01-001");
  await findIncident("deckhand").getByText("revoked").waitFor();
  await waitForText("Key revoked since");
  await waitForText("Proof verified");
  await checkLayouts("revoked");
});

test("an alert that predates a lower threshold is marked retroactive", async () => {
  for (const nodeName of ["port-01-001", "port-01-002"]) {
    await cluster.sendEvent(nodeName, Date.now() - MINUTE_MS / 6, {
      ...PORT_TOUCH,
      "source.ip": "192.0.2.8",
    });
  }
  const directory = join(cluster.directory, "changed-rules");
  cpSync(join(import.meta.dirname, "rules"), directory, { recursive: true });
  const path = join(directory, "rules.yml");
  writeFileSync(path, readFileSync(path, "utf8").replace("gte: 100", "gte: 45"));
  await cluster.runOperatorCommand("rules", "publish", directory);
  await openIncident("192.0.2.8");
  assert.match(await findIncident("192.0.2.8").textContent(), /retroactive/);
  await waitForText("Predates its rule");
});
