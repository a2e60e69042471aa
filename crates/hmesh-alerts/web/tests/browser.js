/** Chromium and a real cluster, which the tests of one file share. They run in order. */

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { join } from "node:path";
import { after, afterEach, before } from "node:test";
import { chromium } from "playwright-core";
import { Cluster } from "./cluster.js";

export const MINUTE_MS = 60_000;
export const LOGIN_FAILURE = { "event.category": "authentication" };
export const PORT_TOUCH = { "event.category": "network" };
export const ODD_DNS = { "dns.question.type": "TXT" };
export const PORT_NODES = ["port-01-001", "port-01-002"];
export const LAPTOP = { width: 1366, height: 768 };
export const TABLETS = [
  { width: 1024, height: 768 },
  { width: 768, height: 1024 },
];

export const cluster = new Cluster();
export let page;
const pageErrors = [];
let browser;

export function launchBrowser(args = []) {
  const executablePath = process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim();
  return chromium.launch({ executablePath, args });
}

export async function openPage(serverName, fragment = "") {
  const url = cluster.getUrl(serverName);
  const newPage = await browser.newPage({ viewport: LAPTOP });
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

export async function saveScreenshot(name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`) });
}

/** Checks that nothing overflows sideways on a tablet or a laptop. */
export async function checkLayouts(name) {
  for (const size of [...TABLETS, LAPTOP]) {
    await page.setViewportSize(size);
    await saveScreenshot(`${name}-${size.width}`);
    const overflowing = await page
      .locator("html, nav, main, #detail-pane, .table")
      .evaluateAll((elements) =>
        elements
          .filter((element) => element.scrollWidth > element.clientWidth)
          .map((element) => element.id || element.className || element.tagName),
      );
    assert.deepEqual(overflowing, [], `${name} at width ${size.width}`);
  }
}

export const findIncident = (hasText) => page.locator(".incident", { hasText });
export const findButton = (name) => page.getByRole("button", { name, exact: true });
export const clickButton = (name) => findButton(name).click();
export const waitForText = (text) =>
  page.getByText(text).filter({ visible: true }).first().waitFor();

export const showRoute = (hash) => page.evaluate((text) => (globalThis.location.hash = text), hash);

export async function openView(hasText) {
  await page.locator("nav a", { hasText }).click();
  await page.locator("nav a[aria-current=true]", { hasText }).waitFor();
}

export async function signIn(token = cluster.manifest.token) {
  await page.getByLabel("Access token").fill(token);
  await clickButton("Sign in");
}

export async function openIncident(entity) {
  await findIncident(entity).click();
  // The list does not reorder under the pointer.
  await page.getByRole("heading", { name: entity }).hover();
}

export async function sendGuesses(userName, nodeNames = PORT_NODES, timeMs = Date.now()) {
  for (const nodeName of nodeNames) {
    await cluster.sendEvent(nodeName, timeMs, { ...LOGIN_FAILURE, "user.name": userName });
  }
}

/** Registers the hooks that start and stop the cluster and the browser. */
export function setUpSession(clusterOptions) {
  before(async () => {
    await cluster.start(clusterOptions);
    browser = await launchBrowser();
    page = await openPage("console");
  });

  afterEach(() => assert.deepEqual(pageErrors.splice(0), []));

  after(async () => {
    await browser?.close();
    await cluster.stop();
  });
}
