/** Drives the page in Chromium against a real cluster. The tests share both, and run in order. */

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { chromium } from "playwright-core";
import { Cluster, runHmesh } from "./cluster.js";

const MINUTE_MS = 60_000;
const LOGIN_FAILURE = { "event.category": "authentication" };
const PORT_TOUCH = { "event.category": "network" };
const ODD_DNS = { "dns.question.type": "TXT" };
const INTRUDER = "203.0.113.9";

const cluster = new Cluster();
const pageErrors = [];
let browser, page;

async function openPage(serverName, fragment = "") {
  const url = cluster.getUrl(serverName);
  const newPage = await browser.newPage({ viewport: { width: 1440, height: 945 } });
  newPage.setDefaultTimeout(40_000);
  newPage.on("pageerror", (error) => pageErrors.push(error.message));
  newPage.on("console", (message) => {
    if (message.text().includes("Content Security Policy")) pageErrors.push(message.text());
  });
  newPage.on("request", (request) => {
    if (new URL(request.url()).origin !== url) pageErrors.push(`request to ${request.url()}`);
  });
  await newPage.goto(url + fragment);
  return newPage;
}

async function saveScreenshot(name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`) });
}

const findIncident = (hasText) => page.locator(".incident", { hasText });
const clickButton = (name) => page.getByRole("button", { name, exact: true }).click();
const openView = (hasText) => page.locator("nav a", { hasText }).click();
const waitForText = (text) => page.getByText(text).first().waitFor();

async function openIncident(entity) {
  await findIncident(entity).click();
  await page.getByRole("heading", { name: entity }).waitFor();
}

async function sendGuesses(userName, nodeNames, timeMs = Date.now()) {
  for (const nodeName of nodeNames) {
    await cluster.sendEvent(nodeName, timeMs, { ...LOGIN_FAILURE, "user.name": userName });
  }
}

before(async () => {
  await cluster.start();
  const executablePath = process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim();
  browser = await chromium.launch({ executablePath });
  page = await openPage("console");
});

afterEach(() => assert.deepEqual(pageErrors.splice(0), []));

after(async () => {
  await browser?.close();
  await cluster.stop();
});

test("only a valid token signs in", async () => {
  await page.getByLabel("Access token").fill("not-the-token");
  await clickButton("Sign in");
  await waitForText("Sign-in failed");
  assert.ok(await page.locator("#application").isHidden());
  await saveScreenshot("sign-in");
  await page.getByLabel("Access token").fill(` ${cluster.manifest.token} `);
  await clickButton("Sign in");
  await waitForText("No incidents.");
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
  await clickButton("Acknowledge");
  await findIncident("acknowledged").waitFor();
  await saveScreenshot("episodes");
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
  await saveScreenshot("fleet");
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
  await page.getByRole("row", { name: /port-02-001 .* Verified 26(\.\d)? min late/ }).waitFor();
  await page.getByRole("row", { name: /port-02-003 .* Verified On time/ }).waitFor();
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
  await page.setViewportSize({ width: 1440, height: 945 });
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
