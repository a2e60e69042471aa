/** Checks /openapi.json against the OpenAPI schema, and real replies against /openapi.json. */

import assert from "node:assert/strict";
import { test } from "node:test";
import SwaggerParser from "@apidevtools/swagger-parser";
import Ajv from "ajv/dist/2020.js";
import { Cluster } from "./cluster.js";

const ajv = new Ajv({ formats: { "date-time": /^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{3}Z$/ } });

/** Returns a copy of `schema` that refuses undocumented fields. */
function closeObjects(schema) {
  return JSON.parse(JSON.stringify(schema), (_, value) =>
    value.properties ? { ...value, additionalProperties: false } : value,
  );
}

test("every GET of a node and of the console answers as documented", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start();
  const headers = { Authorization: `Bearer ${cluster.manifest.token}` };
  for (const nodeName of ["port-01-001", "port-01-002"]) {
    await cluster.sendEvent(nodeName, Date.now(), {
      "event.category": "authentication",
      "user.name": "ops",
    });
  }
  await cluster.runOperatorCommand("block", "user.name", "ops", "--for", "1h");
  await cluster.runOperatorCommand("block", "source.ip", "203.0.113.9", "--for", "1h");
  await cluster.sendEvent(
    "port-01-001",
    Date.now(),
    { "dns.question.type": "TXT", "source.ip": "192.0.2.1" },
    3,
  );
  const query =
    "rule=account_guessing&field=user.name&value=ops&site=port-01&node=port-01-001&wait=60&ip=203.0.113.9";
  for (const serverName of ["port-01-001", "console"]) {
    const url = cluster.getUrl(serverName);
    const { alerts } = await (await fetch(`${url}/v1/alerts?${query}`, { headers })).json();
    const { findings } = await (await fetch(`${url}/v1/findings?${query}`, { headers })).json();
    const { paths } = await SwaggerParser.validate(
      await (await fetch(`${url}/openapi.json`)).json(),
    );
    for (const [template, { get }] of Object.entries(paths).filter(([, item]) => item.get)) {
      const path = template.replace(
        "{id}",
        { alerts: alerts[0].id, findings: findings[0].id }[template.split("/")[2]] ?? "1",
      );
      const response = await fetch(`${url}${path}?${query}`, { headers });
      const isAbsent = serverName === "console" && get.summary.includes("node only");
      assert.equal(response.status, isAbsent ? 404 : 200, `${serverName} ${path}`);
      if (isAbsent) continue;
      assert.equal((await fetch(url + path)).status, get.security ? 200 : 401, path);
      const [[mediaType, { schema }]] = Object.entries(get.responses[200].content);
      assert.ok(response.headers.get("content-type").startsWith(mediaType), path);
      if (schema)
        assert.ok(
          ajv.validate(closeObjects(schema), await response.json()),
          `${path}: ${JSON.stringify(ajv.errors)}`,
        );
    }
  }
});
