/** A temporary cluster of real processes, driven through `hmesh cluster` and the HTTP API. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomUUID } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

const EXECUTABLE = process.env.HMESH ?? join(import.meta.dirname, "../../../../target/debug/hmesh");

export async function runHmesh(...commandArguments) {
  return (await promisify(execFile)(EXECUTABLE, commandArguments)).stdout;
}

export class Cluster {
  directory = mkdtempSync(join(tmpdir(), "hmesh-web-"));

  async start({ usesBuiltInRules = false } = {}) {
    const [topology, rules] = ["topology.toml", "rules"].map((name) =>
      join(import.meta.dirname, name),
    );
    await this.runAction(
      "up",
      "--topology",
      topology,
      ...(usesBuiltInRules ? [] : ["--rules", rules]),
    );
    this.manifest = JSON.parse(readFileSync(join(this.directory, "cluster.json"), "utf8"));
  }

  async stop() {
    await this.runAction("down");
    rmSync(this.directory, { recursive: true });
  }

  runAction(...action) {
    return runHmesh("cluster", ...action, "--dir", this.directory);
  }

  getUrl(name) {
    const { console, nodes } = this.manifest;
    return (name === "console" ? console : nodes.find((node) => node.name === name)).url;
  }

  async waitForServer(name) {
    const signal = AbortSignal.timeout(40_000);
    while (!(await fetch(`${this.getUrl(name)}/readyz`).catch(() => null))?.ok)
      await setTimeout(100, null, { signal });
  }

  runOperatorCommand(...command) {
    const operator = ["--operator", join(this.directory, "keys/operator")];
    const server = ["--url", this.getUrl("console"), "--token", this.manifest.token];
    return runHmesh(...command, ...operator, ...server);
  }

  async sendEvent(nodeName, timeMs, fields, count = 1) {
    const formatEvent = () =>
      JSON.stringify({
        "@timestamp": new Date(timeMs),
        "event.id": randomUUID(),
        "host.name": nodeName,
        ...fields,
      });
    await this.sendLines(nodeName, Array.from({ length: count }, formatEvent));
  }

  async sendLines(nodeName, lines) {
    const response = await fetch(`${this.getUrl(nodeName)}/v1/events`, {
      method: "POST",
      headers: { Authorization: `Bearer ${this.manifest.token}` },
      body: lines.join("\n"),
    });
    assert.equal((await response.json()).accepted, lines.length);
  }

  /** Sends the console a GET, or by default a PUT of `body`. */
  async fetchJson(path, body, method = "PUT") {
    const response = await fetch(`${this.getUrl("console")}/v1/${path}`, {
      method: body ? method : "GET",
      headers: {
        Authorization: `Bearer ${this.manifest.token}`,
        "Content-Type": "application/json",
      },
      body: JSON.stringify(body),
    });
    assert.equal(response.status, 200, path);
    return response.json();
  }

  async waitForJson(path, isExpected) {
    const signal = AbortSignal.timeout(40_000);
    for (;;) {
      const reply = await this.fetchJson(path);
      if (await isExpected(reply)) return reply;
      await setTimeout(200, null, { signal });
    }
  }
}
