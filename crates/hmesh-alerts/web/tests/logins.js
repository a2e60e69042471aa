/** Logins as sshd logs them, for the built-in rules. */

import { cluster } from "./browser.js";

let lastPort = 1024;

export function formatLogin(address, userName, host, timeMs, outcome = "Failed") {
  const message = `${outcome} password for ${userName} from ${address} port ${++lastPort} ssh2`;
  return `${new Date(timeMs).toISOString()} ${host} sshd[812]: ${message}`;
}

/** Sends 11 failed logins and one accepted, which end at `endMs`, from two hosts at two collectors of `site`. */
export async function sendAttack(address, userName, site, endMs = Date.now()) {
  for (let index = 0; index < 12; index++) {
    const [number, outcome] = [1 + (index % 2), index < 11 ? "Failed" : "Accepted"];
    const timeMs = endMs - (11 - index) * 100;
    await cluster.sendLines(`${site}-00${number}`, [
      formatLogin(address, userName, `${site}-host-${number}`, timeMs, outcome),
    ]);
  }
}

/** Returns the incident of `address` that has the rule of a successful brute force, once `isExpected` accepts it. */
export async function waitForIncident(address, isExpected = () => true) {
  const isMatch = (incident) =>
    incident.entity["source.ip"] === address &&
    incident.rules.includes("brute_force_then_login") &&
    isExpected(incident);
  const reply = await cluster.waitForJson(`incidents?value=${address}`, ({ incidents }) =>
    incidents.some(isMatch),
  );
  return reply.incidents.find(isMatch);
}
