/** Alerts, their explanations and outages, as the page shows them. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import {
  LAPTOP,
  LOGIN_FAILURE,
  MINUTE_MS,
  ODD_DNS,
  PORT_TOUCH,
  checkLayouts,
  clickButton,
  cluster,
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
import { runHmesh } from "./cluster.js";

setUpSession();

const INTRUDER = "203.0.113.9";

test("only a valid token signs in", async () => {
  await signIn("not-the-token");
  await waitForText("Sign-in failed");
  assert.ok(await page.locator("#application").isHidden());
  await saveScreenshot("sign-in");
  await signIn(` ${cluster.manifest.token} `);
  await waitForText("No incidents of level");
});

test("consecutive episodes are one incident, and old ones are marked late", async () => {
  const nowMs = Date.now();
  for (const ageMinutes of [45, 35, 25]) {
    await sendGuesses("svc-backup", ["port-01-001", "port-02-002"], nowMs - ageMinutes * MINUTE_MS);
  }
  await findIncident("3 alerts").click();
  await waitForText(/Arrived .* min late/);
  assert.equal(await page.locator(".incident").count(), 1);
  assert.equal(await page.locator(".episodes button").count(), 3);
  assert.ok((await page.locator(".episodes").boundingBox()).height >= 20);
  await page.locator(".episodes button").last().click();
  await checkLayouts("episodes");
  await clickButton("Acknowledge");
  await findIncident("acknowledged").waitFor();
});

test("a vessel that is cut off shows its own alerts, and the console says it has no news", async () => {
  await sendGuesses("pilot", ["vessel-02-001", "port-01-003"]);
  await openIncident("pilot");
  const crewPage = await openPage("vessel-02-002", `#token=${cluster.manifest.token}`);
  await crewPage.getByText("pilot").waitFor();
  await cluster.runAction("partition", "vessel-02");
  await clickButton("Fetch log lines");
  await waitForText("vessel-02-001 is unreachable");
  assert.match(await page.locator(".log-line code").textContent(), /port-01-003.*pilot/);

  await sendGuesses("engine-room", ["vessel-02-001", "vessel-02-002"]);
  await crewPage.getByText("engine-room").waitFor();
  assert.ok(!crewPage.url().includes(cluster.manifest.token));
  await crewPage.getByText("No news from the shore since").waitFor();
  await crewPage.locator("nav a", { hasText: "Fleet" }).click();
  await crewPage.getByRole("row", { name: "vessel-02 No news satellite" }).waitFor();
  await crewPage.close();

  await waitForText("No news from vessel-02");
  assert.equal(await findIncident("engine-room").count(), 0);
  await openView("Fleet");
  await page.getByRole("row", { name: "vessel-02 No news satellite" }).waitFor();
  await page.getByRole("row", { name: /port-01 Connected .* 3 \/ 3/ }).waitFor();
  await checkLayouts("fleet");
  await openView("Incidents");
  await cluster.runAction("heal");
  await findIncident("engine-room").waitFor();
  await page.locator("#fleet-warning").waitFor({ state: "hidden" });
});

test("an alert arrives live, explains itself, exports its proof and is closed", async () => {
  const nowMs = Date.now();
  for (const nodeName of ["port-02-001", "port-02-002", "port-02-003", "port-01-001"]) {
    await cluster.sendEvent(nodeName, nowMs, { ...PORT_TOUCH, "source.ip": "198.51.100.23" });
  }
  const attack = [
    [31, "port-01-002", LOGIN_FAILURE],
    [26, "port-02-001", PORT_TOUCH],
    [17, "vessel-01-001", LOGIN_FAILURE],
    [11, "port-01-002", LOGIN_FAILURE],
    [6, "vessel-01-001", PORT_TOUCH],
    [0, "port-02-003", ODD_DNS],
  ];
  for (const [ageMinutes, nodeName, fields] of attack) {
    await cluster.sendEvent(nodeName, nowMs - ageMinutes * MINUTE_MS, {
      ...fields,
      "source.ip": INTRUDER,
    });
  }
  await openIncident(INTRUDER);
  await page.getByRole("img", { name: "Score 104.6 against threshold 100" }).waitFor();
  await page.locator(".plot .projection").waitFor();
  await waitForText("Proof verified");
  assert.deepEqual(
    await page.locator(".source").allTextContents(),
    attack.map(([, nodeName]) => nodeName),
  );
  assert.equal(await page.getByText(/Arrived .* late/).count(), 0);
  await page.getByRole("row", { name: /port-02-001 .* 26(\.\d)? min late/ }).waitFor();
  await page.getByRole("row", { name: /port-02-003 .* On time/ }).waitFor();
  await waitForText("At least 6 events on 4 nodes in 3 sites");
  await checkLayouts("incident");
  await page.setViewportSize({ width: 1440, height: 1080 });
  await saveScreenshot("console");

  await clickButton("Fetch log lines");
  await page.locator(".log-line").first().waitFor();
  assert.equal(await page.locator(".log-line code", { hasText: INTRUDER }).count(), attack.length);
  await page.emulateMedia({ colorScheme: "dark" });
  await saveScreenshot("dark");

  const [download] = await Promise.all([
    page.waitForEvent("download"),
    clickButton("Export proof"),
  ]);
  const report = await runHmesh(
    "verify",
    await download.path(),
    "--credentials-directory",
    join(cluster.directory, "keys/console"),
    "--rules",
    join(import.meta.dirname, "rules"),
  );
  assert.match(report, /ip_risk +source.ip="203.0.113.9"/);

  await clickButton("Close");
  await findIncident(INTRUDER).getByText("closed").waitFor();
});

test("search and filters narrow the list", async () => {
  await page.getByLabel("Search").fill("intrusion");
  await findIncident("pilot").waitFor({ state: "detached" });
  await page.getByLabel("State").selectOption("open");
  await findIncident(INTRUDER).waitFor({ state: "detached" });
  assert.deepEqual(await page.locator(".incident .entity").allTextContents(), ["198.51.100.23"]);
  await page.getByLabel("State").selectOption("");
  await page.getByLabel("Search").fill("");
});

test("a user name that contains HTML stays text", async () => {
  const userName = "<img src=x onerror=alert(1)><b>root</b>";
  await sendGuesses(userName, ["port-01-001", "port-01-002"]);
  await openIncident(userName);
  await clickButton("Fetch log lines");
  await page.locator(".log-line code", { hasText: userName }).first().waitFor();
  assert.equal(await page.locator("main img, main b").count(), 0);
  await page.setViewportSize({ width: 400, height: 800 });
  await saveScreenshot("phone");
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 400);
  await page.setViewportSize(LAPTOP);
});

test("the page reports a lost console, and resumes with the states kept", async () => {
  await cluster.runAction("kill", "console");
  await waitForText("This page is out of date");
  await sendGuesses("during-restart", ["port-01-001", "port-01-002"]);
  await cluster.runAction("start", "console");
  await findIncident("during-restart").waitFor();
  assert.match(await findIncident(INTRUDER).textContent(), /closed/);
  assert.equal(await page.getByRole("status").textContent(), "Live");
});

test("the plot and the evidence table apply a rule's caps", async () => {
  const target = { "destination.ip": "192.0.2.80" };
  await cluster.sendEvent("port-01-001", Date.now() - MINUTE_MS, { ...PORT_TOUCH, ...target });
  await cluster.sendEvent("port-01-002", Date.now(), { ...LOGIN_FAILURE, ...target });
  await openIncident("192.0.2.80");
  const plot = page.getByRole("img", { name: "Score 105 against threshold 100" });
  await plot.locator(".area").waitFor();
  await page.getByRole("row", { name: /port_touch 80 78\.\d 65/ }).waitFor();
  await checkLayouts("caps");
});

test("the watchlist leads to an entity that has no alert", async () => {
  for (const [index, nodeName] of ["port-01-001", "port-02-001", "vessel-01-001"].entries()) {
    await cluster.sendEvent(nodeName, Date.now() - index * MINUTE_MS, {
      ...PORT_TOUCH,
      "source.ip": "192.0.2.7",
    });
  }
  await openView("Watchlist");
  await page.getByRole("row", { name: /192.0.2.7 ip_risk high .* 73.3 100/ }).waitFor();
  assert.equal(await page.getByRole("link", { name: INTRUDER }).count(), 0);
  await checkLayouts("watchlist");
  await page.getByRole("link", { name: "192.0.2.7" }).click();
  await waitForText("192.0.2.7: 3 events in 3 sites");
  await page.getByRole("row", { name: /vessel-01-001 .*port_touch/ }).waitFor();
  await checkLayouts("entity");
});

test("the fleet view names a dead collector and a wrong clock on a vessel", async () => {
  await cluster.sendEvent("vessel-01-002", Date.now() + 120 * MINUTE_MS, { "host.name": "radar" });
  await cluster.runAction("kill", "port-02-003");
  await openView("Fleet");
  await page.getByRole("row", { name: "port-02-003 The collector is down." }).waitFor();
  await page
    .getByRole("row", { name: "vessel-01-002 The events of radar are 2 h ahead" })
    .waitFor();
  await checkLayouts("blind-spots");
  const headers = { Authorization: `Bearer ${cluster.manifest.token}` };
  const metrics = await (await fetch(`${cluster.getUrl("console")}/metrics`, { headers })).text();
  assert.match(metrics, /^hmesh_site_problems\{site="port-02",kind="node_down"\} 1$/m);
});
