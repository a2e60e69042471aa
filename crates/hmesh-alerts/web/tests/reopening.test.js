/** No close and no ended mute hides a break-in, from the page or from a webhook. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { appendFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import {
  MINUTE_MS,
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
import { formatLogin, sendAttack, waitForIncident } from "./logins.js";

setUpSession({ usesBuiltInRules: true });

const messages = [];
const webhook = createServer(async (request, response) => {
  messages.push({ key: request.headers["idempotency-key"], body: await json(request) });
  response.end();
});
after(() => webhook.close().closeAllConnections());

/** Returns the first message about `address` whose body `isExpected` accepts. */
async function waitForMessage(address, isExpected) {
  const signal = AbortSignal.timeout(40_000);
  for (;;) {
    const message = messages.find(
      ({ body }) => body.entity["source.ip"] === address && isExpected(body),
    );
    if (message) return message;
    await setTimeout(100, null, { signal });
  }
}

/** Returns the incident of an attack that ends at `endMs`, once it has all events. */
async function createIncident(address, endMs) {
  await sendAttack(address, "ops", "port-01", endMs);
  return waitForIncident(address, (incident) => incident.event_count === 12);
}

async function closeIncident({ stable_id: id }) {
  await showRoute(`#incidents/${id}`);
  await waitForText("At least 12 events");
  await clickButton("Close");
  await page.locator("#detail-pane header .badge.closed").waitFor();
}

test("a login to a new host reopens a closed incident at the top of the list, and the webhook is told", async () => {
  await once(webhook.listen(0, "127.0.0.1"), "listening");
  await cluster.runAction("kill", "console");
  const path = join(cluster.directory, "config/console.toml");
  appendFileSync(
    path,
    `\n[[output]]\nname = "siem"\nurl = "http://127.0.0.1:${webhook.address().port}/"\n`,
  );
  await cluster.runAction("start", "console");
  await cluster.waitForServer("console");
  await signIn();
  const address = "68.21.0.1";
  const [incident] = await Promise.all([
    createIncident(address, Date.now() - 20 * MINUTE_MS),
    createIncident("68.22.0.1", Date.now()),
  ]);
  await closeIncident(incident);
  // Within the window of the first alert, so that it causes no other.
  const loginMs = Date.parse(incident.last_event_time) + 1;
  await cluster.sendLines("port-01-003", [
    formatLogin(address, "root", "database", loginMs, "Accepted"),
  ]);
  await waitForText(/Reopened: success against new/);
  await page.getByRole("row", { name: /hmesh reopened: success against new/i }).waitFor();
  await page.locator(".incident:first-child", { hasText: address }).waitFor();
  await checkLayouts("reopened");
  const { key, body } = await waitForMessage(address, (message) => message.reopened);
  assert.match(key, /-reopened-\d+$/);
  assert.match(body.reopened.reason, /^success against new/);
});

test("a bulk close is refused for an incident that has spread to a site since it was checked", async () => {
  const address = "68.23.0.1";
  const incident = await createIncident(address, Date.now() - MINUTE_MS);
  await showRoute("#incidents");
  await findIncident(address).first().getByRole("checkbox").check();
  await sendAttack(address, "root", "port-02", Date.parse(incident.last_event_time));
  await waitForIncident(address, ({ sites }) => sites.includes("port-02"));
  await clickButton("Close 1 incident");
  await waitForText("and stayed open");
  assert.equal((await waitForIncident(address)).state, "open");
});

test("a break-in after a mute's end opens the muted incident, and the webhook is told", async () => {
  const address = "68.24.0.1";
  const { stable_id: id } = await createIncident(address, Date.now() - 3 * 24 * 60 * MINUTE_MS);
  await waitForMessage(address, () => true);
  const { rules } = await waitForIncident(address);
  const setMutes = async (until) => {
    for (const rule of rules) await cluster.fetchJson(`incidents/${id}/mute`, { rule, until });
  };
  await setMutes(new Date(Date.now() + 60 * MINUTE_MS));
  await cluster.fetchJson(`incidents/${id}/state`, { state: "closed" });
  await sendAttack(address, "ops", "port-01");
  const muted = await waitForIncident(
    address,
    (incident) => incident.muted && incident.event_count === 12,
  );
  await setMutes(null);
  await showRoute(`#incidents/${muted.stable_id}`);
  await page.locator("#detail-pane header .badge", { hasText: "muted" }).waitFor();
  const isRecent = (body) => Date.parse(body.event_time) > Date.now() - 60 * MINUTE_MS;
  assert.ok(!messages.some(({ body }) => body.entity["source.ip"] === address && isRecent(body)));

  await sendAttack(address, "root", "port-02", Date.now() + 2000);
  await waitForIncident(
    address,
    (incident) => incident.id === muted.id && incident.state === "open",
  );
  await page.locator("#detail-pane header .badge.open").waitFor();
  const { body } = await waitForMessage(address, isRecent);
  // If the attack falls into the next window, it has an alert of its own.
  if (body.reopened) assert.match(body.reopened.reason, /^events after the end of the mute/);
  else assert.ok(body.evidence.some(({ site }) => site === "port-02"));
});
