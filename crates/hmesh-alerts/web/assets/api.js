/** The HTTP API and its types. */

/**
 * @typedef {{start: string, end: string}} TimeWindow
 * @typedef {{node: string, site: string, rule: string, time: string, weight: number,
 *   value?: string, verified: boolean, late_by_seconds?: number}} Evidence
 * @typedef {{sequence: number, id: string, rule: string, title: string, level: string,
 *   tags: string[], correlation_type: string, half_life_ms: number | null, window: TimeWindow,
 *   event_time: string, detected_at: string, received_at: string, detected_by: string,
 *   detected_in: string, score: number, threshold: number, sources: string[],
 *   evidence: Evidence[], evidence_count: number, verified: boolean, unverified_reason?: string,
 *   withdrawn?: boolean}} Alert
 * @typedef {"open" | "acknowledged" | "closed"} IncidentState
 * @typedef {{id: number, last_sequence: number, state: IncidentState, level: string, title: string,
 *   entity: Record<string, string>, alert_count: number, first_event_time: string,
 *   last_event_time: string, sites: string[], tags: string[]}} Incident
 * @typedef {{revision: number, incidents: Incident[], quarantined_count: number,
 *   counts: Partial<Record<string, Record<string, number>>>}} IncidentList
 * @typedef {{incident: Incident, alerts: Alert[]}} IncidentDetail
 * @typedef {{status: "found" | "not_kept" | "unreachable", line?: string}} LogLine
 * @typedef {{site: string, uplink: string, connected: boolean, last_heard_at: string | null,
 *   members_alive: number, members_enrolled: number, backlog_entries: number,
 *   rule_version: string | null}} Site
 * @typedef {{time: string, sites: Site[]}} Fleet
 * @typedef {{verdicts: {origin: string, reason: string, received_at: string}[]}} Quarantine
 */

export const TOKEN_KEY = "hmesh-token";
export const LONG_POLL_SECONDS = 20;
const REQUEST_TIMEOUT_MS = 35_000;
const RETRY_INTERVAL_MS = 2000;

/**
 * Sends a GET, or a PUT of `body`. Status 401 dispatches `unauthorized` on the window.
 * @param {string} path
 * @param {{signal?: AbortSignal, body?: object}} options
 */
export async function sendRequest(path, { signal, body } = {}) {
  const timeout = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch(`v1/${path}`, {
    method: body ? "PUT" : "GET",
    headers: {
      Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`,
      "Content-Type": "application/json",
    },
    body: JSON.stringify(body),
    cache: "no-store",
    signal: signal ? AbortSignal.any([signal, timeout]) : timeout,
  });
  if (response.status === 401) dispatchEvent(new Event("unauthorized"));
  if (!response.ok) {
    const reply = await response.json().catch(() => ({}));
    throw new Error(reply.error ?? `HTTP status ${response.status}`, { cause: response.status });
  }
  return response;
}

/**
 * @param {string} path
 * @param {AbortSignal} [signal]
 */
export async function fetchJson(path, signal) {
  return (await sendRequest(path, { signal })).json();
}

/** @param {unknown} error */
export function describeError(error) {
  return error instanceof Error ? error.message : String(error);
}

/**
 * Calls `update` until `signal` aborts, with `intervalMs` between calls.
 * @param {AbortSignal} signal
 * @param {number} intervalMs
 * @param {() => Promise<void>} update
 * @param {(message: string) => void} handleError
 */
export async function pollUntilAborted(signal, intervalMs, update, handleError) {
  while (!signal.aborted) {
    let delayMs = intervalMs;
    try {
      await update();
    } catch (error) {
      if (!signal.aborted) handleError(describeError(error));
      delayMs = RETRY_INTERVAL_MS;
    }
    await new Promise((resolve) => setTimeout(resolve, delayMs));
  }
}
