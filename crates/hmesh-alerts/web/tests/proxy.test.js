/** Single sign-on. The browser adds the header that a proxy would. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { appendFileSync } from "node:fs";
import { createServer, request } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { cluster, launchBrowser, page, setUpSession, waitForText } from "./browser.js";

setUpSession();

test("a user whom a trusted proxy names needs no token", async () => {
  await cluster.runAction("kill", "console");
  const section = `\n[http.proxy]\naddresses = ["127.0.0.1"]\nuser_header = "X-User"\nrole = "analyst"\n`;
  appendFileSync(join(cluster.directory, "config/console.toml"), section);
  await cluster.runAction("start", "console");
  await cluster.waitForServer("console");
  await page.setExtraHTTPHeaders({ "X-User": "kim@example.com" });
  await page.reload();
  await waitForText("kim@example.com at console");
});

test("behind a proxy without TLS, the page works and another site's page is refused", async (context) => {
  const statuses = new Map();
  const proxy = createServer((incoming, outgoing) => {
    if (incoming.headers.host.startsWith("other.test"))
      return outgoing.setHeader("Content-Type", "text/html").end();
    // Like nginx by default, it replaces `Host`.
    const url = new URL(incoming.url, cluster.getUrl("console"));
    const headers = { ...incoming.headers, host: url.host, "x-user": "kim@example.com" };
    const forwarded = request(url, { method: incoming.method, headers }, (reply) => {
      statuses.set(incoming.url, reply.statusCode);
      reply.pipe(outgoing.writeHead(reply.statusCode, reply.headers));
    });
    incoming.pipe(forwarded).on("error", () => outgoing.destroy());
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  // A browser trusts localhost, and sends it `Sec-Fetch-Site` even without TLS.
  const browser = await launchBrowser([
    "--host-resolver-rules=MAP *.test 127.0.0.1",
    "--no-proxy-server",
  ]);
  context.after(async () => {
    await browser.close();
    proxy.close().closeAllConnections();
  });
  const [ownUrl, otherUrl] = ["hmesh", "other"].map(
    (name) => `http://${name}.test:${proxy.address().port}`,
  );
  const tab = await browser.newPage();
  await tab.goto(ownUrl);
  await tab.getByText("kim@example.com at console").waitFor();
  await tab.goto(otherUrl);
  await tab.evaluate(async (url) => {
    const options = { mode: "no-cors", credentials: "include", referrerPolicy: "no-referrer" };
    await fetch(`${url}/v1/mutes`, options).catch(String);
    await fetch(`${url}/v1/entity/values`, { ...options, method: "POST", body: "{}" }).catch(
      String,
    );
    await fetch(`${url}/v1/watchlist`, { headers: { "Content-Type": "application/json" } }).catch(
      String,
    );
  }, ownUrl);
  assert.deepEqual(
    ["/v1/mutes", "/v1/entity/values", "/v1/watchlist"].map((path) => statuses.get(path)),
    [401, 401, 401],
  );
});
