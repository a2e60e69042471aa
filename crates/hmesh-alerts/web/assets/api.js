/** The HTTP API and its types. */

/**
 * @typedef {{start: string, end: string}} TimeWindow
 * @typedef {{rule: string, weight: number, value?: string}} Match
 * @typedef {{node: string, site: string, rule: string, time: string, weight: number,
 *   matches?: Match[], copied_by?: string[], value?: string, host?: string, fields?: Record<string, string>,
 *   verified: boolean, late_by_seconds?: number, evidence_of?: string[], attested_by?: string}} Evidence
 * @typedef {{stable_id: string, entity: Record<string, string>, title: string, level: string,
 *   state: IncidentState, first_event_time: string, follows: string[]}} ChainItem
 * @typedef {{sequence: number, id: string, rule: string, title: string, level: string,
 *   tags: string[], correlation_type: string, half_life_ms: number | null, window: TimeWindow,
 *   event_time: string, detected_at: string, received_at: string, detected_by: string,
 *   detected_in: string, score: number, threshold: number, sources: string[],
 *   evidence: Evidence[], evidence_count: number, verified: boolean, unverified_reason?: string,
 *   withdrawn?: boolean, description: string, retroactive: boolean, revoked: boolean,
 *   entity: Record<string, string>, caps?: Record<string, number>, single_source?: boolean,
 *   matched_correlations?: Record<string, string>,
 *   rule_titles?: Record<string, string>, finding?: boolean, superseded?: boolean}} Alert
 * @typedef {"open" | "acknowledged" | "closed"} IncidentState
 * @typedef {{id: number, last_sequence: number, state: IncidentState, level: string, title: string,
 *   entity: Record<string, string>, alert_count: number, first_event_time: string,
 *   scope_revision: number, reopened_at?: string,
 *   last_event_time: string, sites: string[], tags: string[], stable_id: string,
 *   assignee: string | null, close_reason: string | null, reopen_reason: string | null,
 *   muted: boolean, flags: string[], rules: string[], sources: string[], hosts: string[],
 *   detection_rules: string[], values: Record<string, string[]>, event_count: number,
 *   evidence_window: TimeWindow, activity: Record<string, {event_count: number}>,
 *   unlisted_value_count: number}} Incident
 * @typedef {{alert_id: string, time: string, user: string, action: string, state?: IncidentState,
 *   reason?: string, assignee?: string, text?: string, entity?: Record<string, string>,
 *   rule?: string, until?: string, node?: string}} Annotation
 * @typedef {{current_user: string, users: {name: string, role: string, may_block: boolean}[]}} Users
 * @typedef {{action: "block" | "unblock", field: string, values: string[], value_count: number,
 *   expires_at: string | null, created_by: string, reason: string, applied_sites: string[],
 *   unconfirmed_sites: string[], lacking_sites: string[], muted_sites: string[], sites: string[],
 *   exemption: string | null, alert_id: string | null}} BlockCommand
 * @typedef {{rule: string, level: string, entity: Record<string, string>, score: number,
 *   peak_score: number, threshold: number, source_count: number, condition_met: boolean,
 *   after_close?: boolean}} Score
 * @typedef {{time: string, node: string, site: string, host?: string, rules: string[],
 *   fields: Record<string, string>, original?: LogLine}} EntityEvent
 * @typedef {{start: string, bucket_ms: number, event_counts: number[],
 *   thinned: boolean[]}} Timeline
 * @typedef {{site: string, since: string | null}} MissingSite
 * @typedef {{events: EntityEvent[], event_count: number, lower_bound: boolean, next: string | null,
 *   scores: Score[], timeline: Timeline | null, missing_sites: MissingSite[], hosts: string[],
 *   sites: Record<string, number>, values: Record<string, string[]>,
 *   searched_rules: string[], searched_sites: string[], scanned: boolean,
 *   scanned_since: string | null, entity: Record<string, string>, kind?: string,
 *   other_spellings?: Record<string, string>[]}} EntityReport
 * @typedef {{entities: Score[], missing_sites: MissingSite[], has_more: boolean,
 *   searched_sites: string[]}} Watchlist
 * @typedef {{revision: number, incidents: Incident[], quarantined_count: number,
 *   counts: Partial<Record<string, Record<string, number>>>}} IncidentList
 * @typedef {{incident: Incident, alerts: Alert[], history: Annotation[],
 *   has_older_alerts: boolean, chain: ChainItem[], mutes: Required<Annotation>[]}} IncidentDetail
 * @typedef {{status: "found" | "altered" | "not_kept" | "unreachable", line?: string,
 *   truncated?: boolean, verified?: boolean}} LogLine
 * @typedef {{site: string, uplink: string, connected: boolean, last_heard_at: string | null,
 *   members_alive: number, members_enrolled: number, backlog_entries: number,
 *   uplink_budget: {daily_bytes: number, used_bytes: number, exhausted: boolean} | null,
 *   rule_version: string | null, health: Health}} Site
 * @typedef {{kind: string, node: string, subject: string, value: number}} Problem
 * @typedef {{problems: Problem[], problem_counts: Record<string, number>,
 *   releases: Record<string, number>}} Health
 * @typedef {{time: string, sites: Site[]}} Fleet
 * @typedef {{verdicts: {origin: string, reason: string, received_at: string}[]}} Quarantine
 */

import { createElement } from "./dom.js";

export const TOKEN_KEY = "hmesh-token";
export const SITE_FIELD = "hmesh.site";
export const LONG_POLL_SECONDS = 20;
const REQUEST_TIMEOUT_MS = 35_000;
const RETRY_INTERVAL_MS = 2000;

/** @type {Map<unknown, string>} */
const STATUS_MESSAGES = new Map([
  [401, "this token is not valid here."],
  [403, "your token does not permit this."],
  [409, "this incident has gained an alert or new activity. Review it and try again."],
]);

/**
 * Sends a GET, or by default a PUT of `body`. Status 401 dispatches `unauthorized` on the window.
 * @param {string} path
 * @param {{signal?: AbortSignal, body?: object, method?: string}} options
 */
export async function sendRequest(path, { signal, body, method = "PUT" } = {}) {
  const timeout = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch(`v1/${path}`, {
    method: body ? method : "GET",
    headers: {
      Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`,
      // Also in a GET: over plain HTTP, single sign-on accepts a browser's request only with it.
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

/**
 * Saves the signed verdict of an alert or a finding as a file.
 * @param {"alerts" | "findings"} collection
 * @param {string} id
 */
export async function downloadProof(collection, id) {
  const response = await sendRequest(`${collection}/${id}/proof`);
  const href = URL.createObjectURL(await response.blob());
  createElement("a", { href, download: `${id}.proof` }).click();
  URL.revokeObjectURL(href);
}

/** @param {unknown} error */
export function describeError(error) {
  if (!(error instanceof Error)) return String(error);
  if (!error.cause) return "the server does not answer.";
  return STATUS_MESSAGES.get(error.cause) ?? `${error.message}.`;
}

/**
 * Calls `update` until `signal` aborts, with `intervalMs` between calls.
 * @param {AbortSignal} signal
 * @param {number} intervalMs
 * @param {() => Promise<void>} update
 * @param {(error: unknown) => void} handleError
 */
export async function pollUntilAborted(signal, intervalMs, update, handleError) {
  while (!signal.aborted) {
    let delayMs = intervalMs;
    try {
      await update();
    } catch (error) {
      if (!signal.aborted) handleError(error);
      delayMs = RETRY_INTERVAL_MS;
    }
    await new Promise((resolve) => setTimeout(resolve, delayMs));
  }
}
