/** Lookups and searches find values as people paste them, and as logs have them. */

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  checkLayouts,
  cluster,
  findIncident,
  page,
  setUpSession,
  showRoute,
  signIn,
  waitForText,
} from "./browser.js";
import { runHmesh } from "./cluster.js";
import { formatLogin, sendAttack, waitForIncident } from "./logins.js";

setUpSession({ usesBuiltInRules: true });

const ADDRESS = "68.21.137.138";
const buildLookup = (field, value) =>
  `entity?${new URLSearchParams({ field, value, typed: "true" })}`;

test("a lookup finds an account in each spelling, and an address amid punctuation", async () => {
  await signIn();
  await sendAttack(ADDRESS, "CORP\\jon.doe", "port-01");
  const line = formatLogin("68.21.9.9", "jon.doe@corp.example", "gate", Date.now(), "Accepted");
  await cluster.sendLines("port-02-001", [line]);
  await cluster.waitForJson(buildLookup("*", "jon.doe"), (reply) => reply.event_count === 13);
  for (const [field, value, expectedCount] of [
    ["*", "CORP\\jon.doe", 13],
    ["user.name", "CORP\\jon.doe", 13],
    ["*", "(jon.doe@corp.example),", 13],
    ["user.name", "jon.doe@corp.example", 13],
    ["*", `${ADDRESS}.`, 12],
    ["source.ip", `(${ADDRESS})`, 12],
  ]) {
    const { event_count: eventCount, sites } = await cluster.fetchJson(buildLookup(field, value));
    assert.equal(eventCount, expectedCount, value);
    assert.equal(sites["port-01"], 12, value);
  }
  await showRoute(`#${buildLookup("*", "CORP\\jon.doe")}`);
  await waitForText("This includes the events of jon.doe");
  await checkLayouts("entity-account");
});

test("a list of values finds the same spellings", async () => {
  const path = join(cluster.directory, "values.txt");
  writeFileSync(path, `CORP\\jon.doe\n(${ADDRESS})\n`);
  const server = ["--url", cluster.getUrl("console"), "--token", cluster.manifest.token];
  const { matches } = JSON.parse(await runHmesh("entity", "--values", path, "--json", ...server));
  assert.deepEqual(matches.map(({ value }) => value).sort(), [ADDRESS, "jon.doe"]);
});

test("a host's full name finds its events that have only the first label, and another domain does not", async () => {
  const host = "crane-7.port.example";
  await cluster.sendLines("port-01-001", [
    formatLogin("10.1.0.7", "bo", host, Date.now(), "Accepted"),
    formatLogin("10.1.0.8", "cy", host, Date.now()),
  ]);
  await cluster.waitForJson(buildLookup("host.name", host), (reply) => reply.event_count === 2);
  const reply = await cluster.fetchJson(buildLookup("*", host));
  assert.deepEqual([reply.event_count, reply.sites], [2, { "port-01": 2 }]);
  assert.equal((await cluster.fetchJson(buildLookup("*", "crane-7.evil.example"))).event_count, 0);
});

test("the search finds an incident by its address in any notation", async () => {
  await waitForIncident(ADDRESS);
  await showRoute("#incidents");
  for (const text of ["68[.]21[.]137[.]138", `${ADDRESS}:22`, `"${ADDRESS}"`, "68.21.0.0/16"]) {
    await page.getByLabel("Search").fill("absent");
    await waitForText("No incident matches");
    await page.getByLabel("Search").fill(text);
    await findIncident(ADDRESS).first().waitFor();
  }
});

test("a finding shows the hosts that followed its verdict, and the search finds it", async () => {
  const [address, startMs] = ["203.0.113.50", Date.now() - 20_000];
  const lines = Array.from({ length: 12 }, (_, index) =>
    formatLogin(address, "eve", "first", startMs + index * 100, index < 11 ? "Failed" : "Accepted"),
  );
  await cluster.sendLines("port-02-002", lines);
  const isExpected = ({ rule, entity }) =>
    rule === "brute_force_then_login" && entity["source.ip"] === address;
  const { findings } = await cluster.waitForJson("findings", (reply) =>
    reply.findings.some(isExpected),
  );
  await page.getByLabel("Search").fill("absent");
  await page.locator("#finding-panel").waitFor({ state: "hidden" });
  await page.getByLabel("Search").fill("203.0.113[.]50");
  await waitForText(/findings? below match/);
  await checkLayouts("finding-search");
  await cluster.sendLines("port-02-002", [
    formatLogin(address, "eve", "second", Date.now(), "Accepted"),
  ]);
  await showRoute(`#findings?id=${findings.find(isExpected).id}`);
  await waitForText("At least 13 events on 2 hosts");
  await page.locator("#findings-view").getByRole("link", { name: "second", exact: true }).waitFor();
  await checkLayouts("finding-activity");
});
