/** The plot of an alert's score against its threshold. */

/** @import { Alert, Evidence } from "./api.js" */
import { fillElement } from "./dom.js";
import { formatNumber } from "./format.js";

const HEIGHT = 220;
const MARGIN = { top: 12, right: 12, bottom: 26, left: 44 };
const SERIES_COUNT = 6;
const SAMPLE_COUNT = 200;
const TICK_SECONDS = [1, 2, 5, 15, 30, 60, 120, 300, 600, 1800, 3600, 10_800, 21_600, 43_200];
const AXIS_FORMAT = new Intl.NumberFormat("en", { notation: "compact" });

/**
 * Returns the class that gives `node` its colour.
 * @param {Alert} alert
 * @param {string} node
 */
export function getSeriesClass(alert, node) {
  return `series-${alert.sources.indexOf(node) % SERIES_COUNT}`;
}

/**
 * @param {Alert} alert
 * @param {Evidence} item
 * @param {number} timeMs
 */
export function computeDecayedWeight(alert, item, timeMs) {
  return item.weight * computeDecay(alert, timeMs - Date.parse(item.time));
}

/**
 * @param {Alert} alert
 * @param {number} elapsedMs
 */
function computeDecay(alert, elapsedMs) {
  return alert.half_life_ms ? 2 ** (-elapsedMs / alert.half_life_ms) : 1;
}

/**
 * Returns the score just after each item of the evidence.
 * @param {Alert} alert
 */
function computeSteps(alert) {
  const countedValues = new Set();
  let previous = { timeMs: -Infinity, score: 0 };
  return alert.evidence.map((item) => {
    const timeMs = Date.parse(item.time);
    let score = previous.score * computeDecay(alert, timeMs - previous.timeMs) + item.weight;
    // With more items than listed rules, it is unknown which item completed each rule.
    if (alert.correlation_type.startsWith("temporal")) score = previous.score + 1;
    if (alert.correlation_type === "value_count")
      score = countedValues.add(item.value ?? item).size;
    previous = { timeMs, score };
    return { timeMs, score, item };
  });
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {(Node | string)[]} children
 */
function createShape(tag, attributes, ...children) {
  return fillElement(
    document.createElementNS("http://www.w3.org/2000/svg", tag),
    attributes,
    children,
  );
}

/**
 * Returns the multiples of `step` from `start` to `end`.
 * @param {number} start
 * @param {number} end
 * @param {number} step
 */
function listMultiples(start, end, step) {
  const first = Math.ceil(start / step);
  const length = Math.floor(end / step) - first + 1;
  return Array.from({ length }, (_, index) => (first + index) * step);
}

/** Maps times and scores to coordinates. */
class Axes {
  /**
   * @param {Alert} alert
   * @param {number} width
   */
  constructor(alert, width) {
    const eventMs = Date.parse(alert.event_time);
    const spanMs = Math.max(
      eventMs - Date.parse(alert.evidence[0]?.time ?? alert.event_time),
      2000,
    );
    this.startMs = eventMs - spanMs * 1.06;
    this.endMs = eventMs + spanMs * 0.2;
    this.maxScore = Math.max(alert.score, alert.threshold) * 1.15 || 1;
    this.right = width - MARGIN.right;
  }

  /** @param {number} timeMs */
  getX(timeMs) {
    const share = (timeMs - this.startMs) / (this.endMs - this.startMs);
    return MARGIN.left + share * (this.right - MARGIN.left);
  }

  /** @param {number} score */
  getY(score) {
    return MARGIN.top + (1 - score / this.maxScore) * (HEIGHT - MARGIN.top - MARGIN.bottom);
  }

  /**
   * @param {string} className
   * @param {number} score
   */
  drawLevel(className, score) {
    const y = this.getY(score);
    return createShape("line", { class: className, x1: MARGIN.left, x2: this.right, y1: y, y2: y });
  }

  drawGrid() {
    const magnitude = 10 ** Math.floor(Math.log10(this.maxScore / 5));
    const scoreStep =
      magnitude * ([1, 2, 5].find((factor) => factor * magnitude * 5 >= this.maxScore) ?? 10);
    const minTickSeconds = (this.endMs - this.startMs) / 1000 / (this.right / 90);
    const tickSeconds =
      TICK_SECONDS.find((seconds) => seconds >= minTickSeconds) ??
      Math.ceil(minTickSeconds / 86_400) * 86_400;
    const labelRange = tickSeconds >= 86_400 ? [5, 10] : [11, tickSeconds >= 60 ? 16 : 19];
    return [
      ...listMultiples(
        0,
        this.maxScore,
        this.maxScore > 1 ? Math.ceil(scoreStep) : scoreStep,
      ).flatMap((score) => [
        this.drawLevel("grid", score),
        createShape(
          "text",
          { x: MARGIN.left - 8, y: this.getY(score) + 4, "text-anchor": "end" },
          AXIS_FORMAT.format(score),
        ),
      ]),
      ...listMultiples(this.startMs, this.endMs - minTickSeconds * 200, tickSeconds * 1000).map(
        (timeMs) =>
          createShape(
            "text",
            { x: this.getX(timeMs), y: HEIGHT - 6, "text-anchor": "middle" },
            new Date(timeMs).toISOString().slice(...labelRange),
          ),
      ),
    ];
  }
}

/**
 * Draws the score up to the last step, and dotted, how it decays without further evidence.
 * @param {Alert} alert
 * @param {Axes} axes
 * @param {{timeMs: number, score: number}[]} steps
 */
function drawCurve(alert, axes, steps) {
  const sampleMs = (axes.endMs - axes.startMs) / SAMPLE_COUNT;
  const segments = [{ timeMs: axes.startMs, score: 0 }, ...steps].map(
    ({ timeMs, score }, index) => {
      const endMs = steps[index]?.timeMs ?? axes.endMs;
      return [timeMs, ...listMultiples(timeMs, endMs, sampleMs), endMs].map(
        (sampleTimeMs) =>
          `${axes.getX(sampleTimeMs)},${axes.getY(score * computeDecay(alert, sampleTimeMs - timeMs))}`,
      );
    },
  );
  const projection = segments.pop() ?? [];
  const points = [...segments.flat(), projection[0]].join(" ");
  const corner = `${axes.getX(steps[steps.length - 1].timeMs)},${axes.getY(0)}`;
  return [
    createShape("polygon", { class: "area", points: `${points} ${corner}` }),
    createShape("polyline", { class: "curve", points }),
    ...(alert.half_life_ms
      ? [createShape("polyline", { class: "curve projection", points: projection.join(" ") })]
      : []),
  ];
}

/**
 * Returns the plot. It has a curve only if the listed evidence reproduces the alert's score, which
 * a sample or the events of a nested rule do not.
 * @param {Alert} alert
 * @param {number} width In pixels.
 */
export function drawPlot(alert, width) {
  const axes = new Axes(alert, width);
  const steps = computeSteps(alert);
  const hasCurve = Math.abs((steps.at(-1)?.score ?? NaN) - alert.score) <= alert.score * 1e-3;
  const [x, y] = [axes.getX(Date.parse(alert.event_time)), axes.getY(alert.score)];
  const [score, threshold] = [alert.score, alert.threshold].map(formatNumber);
  const image = createShape(
    "svg",
    {
      class: "plot",
      viewBox: `0 0 ${width} ${HEIGHT}`,
      role: "img",
      "aria-label": `Score ${score} against threshold ${threshold}`,
    },
    ...axes.drawGrid(),
    ...(hasCurve ? drawCurve(alert, axes, steps) : []),
    axes.drawLevel("threshold", alert.threshold),
    createShape(
      "text",
      { class: "threshold", x: MARGIN.left + 4, y: axes.getY(alert.threshold) - 6 },
      `threshold ${threshold}`,
    ),
    createShape("circle", { class: "score", cx: x, cy: y, r: 8 }),
    createShape("text", { class: "score", x: x + 13, y: y - 6 }, score),
    ...steps.map((step) =>
      createShape(
        "circle",
        {
          class: getSeriesClass(alert, step.item.node),
          cx: axes.getX(step.timeMs),
          cy: axes.getY(hasCurve ? step.score : 0),
          r: 5,
        },
        createShape("title", {}, `${step.item.rule} on ${step.item.node} at ${step.item.time}`),
      ),
    ),
  );
  return { image, hasCurve };
}
