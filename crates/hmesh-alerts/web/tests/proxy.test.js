/** Single sign-on. The browser adds the header that a proxy would. */

import { appendFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { cluster, page, setUpSession, waitForText } from "./browser.js";

setUpSession();

test("a user whom a trusted proxy names needs no token", async () => {
  await cluster.runAction("kill", "console");
  const section = `\n[http.proxy]\naddresses = ["127.0.0.1"]\nuser_header = "X-User"\nrole = "read"\n`;
  appendFileSync(join(cluster.directory, "config/console.toml"), section);
  await cluster.runAction("start", "console");
  await cluster.waitForServer("console");
  await page.setExtraHTTPHeaders({ "X-User": "kim@example.com" });
  await page.reload();
  await waitForText("kim@example.com at console");
});
