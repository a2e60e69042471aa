/** The plots of an alert's score against its threshold, and of an entity's events over time. */

/** @import { Alert, Evidence, Timeline } from "./api.js" */
import { fillElement, getElement } from "./dom.js";
import { formatNumber } from "./format.js";

/** @typedef {{timeMs: number, sums: Map<string, number>}} Step Each listed rule's sum, before its cap. */

const DOT_RADIUS = 5;
const SCORE_HEIGHT = 200;
const TIMELINE_HEIGHT = 120;
const MARGIN = { top: 12, right: 12, bottom: 26, left: 44 };
const CARD_INSET_PIXELS = 34;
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

/** @param {Evidence} item Returns the contributions of one event. */
export function listMatches(item) {
  return item.matches ?? [item];
}

/** @param {Alert} alert Returns the cap of each listed rule that has one. */
export function getCaps(alert) {
  return new Map(Object.entries(alert.caps ?? {}));
}

/**
 * Returns the score at `timeMs`, if no evidence follows `step`.
 * @param {Alert} alert
 * @param {Step} step
 * @param {number} timeMs
 */
function computeScore(alert, step, timeMs) {
  const [caps, decay] = [getCaps(alert), computeDecay(alert, timeMs - step.timeMs)];
  let score = 0;
  for (const [rule, sum] of step.sums) score += Math.min(sum * decay, caps.get(rule) ?? Infinity);
  return score;
}

/**
 * Returns the state just after each item of the evidence.
 * @param {Alert} alert
 */
function computeSteps(alert) {
  const countedValues = new Set();
  /** @type {Step} */
  let previous = { timeMs: -Infinity, sums: new Map() };
  return alert.evidence.map((item) => {
    const timeMs = Date.parse(item.time);
    const decay = computeDecay(alert, timeMs - previous.timeMs);
    const sums = new Map([...previous.sums].map(([rule, sum]) => [rule, sum * decay]));
    // An event adds to a count or a sum once, however many listed rules it matched.
    const isSingle = ["event_count", "value_sum"].includes(alert.correlation_type);
    for (const match of isSingle ? [item] : listMatches(item)) {
      // With more items than listed rules, it is unknown which item completed each rule.
      let increment = alert.correlation_type.startsWith("temporal") ? 1 : match.weight;
      if (alert.correlation_type === "value_count") {
        increment = countedValues.has(match.value ?? match) ? 0 : 1;
        countedValues.add(match.value ?? match);
      }
      sums.set(match.rule, (sums.get(match.rule) ?? 0) + increment);
    }
    previous = { timeMs, sums };
    return { timeMs, sums, score: computeScore(alert, previous, timeMs), item };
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
  /** @param {Record<"startMs" | "endMs" | "maxScore" | "width" | "height", number>} extent */
  constructor({ startMs, endMs, maxScore, width, height }) {
    this.startMs = startMs;
    this.endMs = endMs;
    this.maxScore = maxScore * 1.15 || 1;
    this.height = height;
    this.right = width - MARGIN.right;
  }

  /** @param {number} timeMs */
  getX(timeMs) {
    const share = (timeMs - this.startMs) / (this.endMs - this.startMs);
    return MARGIN.left + share * (this.right - MARGIN.left);
  }

  /** @param {number} score */
  getY(score) {
    return MARGIN.top + (1 - score / this.maxScore) * (this.height - MARGIN.top - MARGIN.bottom);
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
    /** @param {number} timeMs A tick at midnight shows its date, and any other its time. */
    const formatTick = (timeMs) => {
      const text = new Date(timeMs).toISOString();
      return timeMs % 86_400_000 ? text.slice(11, tickSeconds >= 60 ? 16 : 19) : text.slice(5, 10);
    };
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
            { x: this.getX(timeMs), y: this.height - 6, "text-anchor": "middle" },
            formatTick(timeMs),
          ),
      ),
    ];
  }
}

/**
 * Draws the score up to the last step, and dotted, how it decays without further evidence.
 * @param {Alert} alert
 * @param {Axes} axes
 * @param {Step[]} steps
 */
function drawCurve(alert, axes, steps) {
  const sampleMs = (axes.endMs - axes.startMs) / SAMPLE_COUNT;
  const segments = [{ timeMs: axes.startMs, sums: new Map() }, ...steps].map((step, index) => {
    const endMs = steps[index]?.timeMs ?? axes.endMs;
    return [step.timeMs, ...listMultiples(step.timeMs, endMs, sampleMs), endMs].map(
      (sampleTimeMs) =>
        `${axes.getX(sampleTimeMs)},${axes.getY(computeScore(alert, step, sampleTimeMs))}`,
    );
  });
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
  const eventMs = Date.parse(alert.event_time);
  const spanMs = Math.max(eventMs - Date.parse(alert.evidence[0]?.time ?? alert.event_time), 2000);
  const axes = new Axes({
    startMs: eventMs - spanMs * 1.06,
    endMs: eventMs + spanMs * 0.2,
    maxScore: Math.max(alert.score, alert.threshold),
    width,
    height: SCORE_HEIGHT,
  });
  const steps = computeSteps(alert);
  const hasCurve = Math.abs((steps.at(-1)?.score ?? NaN) - alert.score) <= alert.score * 1e-3;
  const [x, y] = [axes.getX(eventMs), axes.getY(alert.score)];
  const [score, threshold] = [alert.score, alert.threshold].map(formatNumber);
  // One dot in each cell of a grid, because the outlines of hundreds would erase the curve.
  const dots = new Map(
    steps.map(({ item, timeMs, score: level }) => {
      const [cx, cy] = [axes.getX(timeMs), axes.getY(hasCurve ? level : 0)];
      return [[cx, cy].map((value) => Math.round(value / 2 / DOT_RADIUS)).join(), { item, cx, cy }];
    }),
  );
  const image = createShape(
    "svg",
    {
      class: "plot",
      viewBox: `0 0 ${width} ${SCORE_HEIGHT}`,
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
    ...[...dots.values()].map(({ item, cx, cy }) =>
      createShape(
        "circle",
        { class: getSeriesClass(alert, item.node), cx, cy, r: DOT_RADIUS },
        createShape("title", {}, `${item.rule} on ${item.node} at ${item.time}`),
      ),
    ),
  );
  return { image, hasCurve };
}

/**
 * @param {Timeline} timeline
 * @param {number} width In pixels.
 */
export function drawTimeline({ start, bucket_ms: bucketMs, event_counts: counts, thinned }, width) {
  const startMs = Date.parse(start);
  const axes = new Axes({
    startMs,
    endMs: startMs + bucketMs * counts.length,
    maxScore: Math.max(...counts),
    width,
    height: TIMELINE_HEIGHT,
  });
  const bucketWidth = axes.getX(startMs + bucketMs) - MARGIN.left;
  // A thinned bucket's count says nothing about its events, so all of them form one band.
  const bars = counts.map((count, index) => {
    const top = thinned[index] ? MARGIN.top : axes.getY(count);
    return createShape("rect", {
      class: thinned[index] ? "thinned" : "",
      x: axes.getX(startMs + index * bucketMs),
      y: top,
      width: bucketWidth * (thinned[index] ? 1 : 0.8),
      height: axes.getY(0) - top,
    });
  });
  const attributes = {
    class: "plot",
    viewBox: `0 0 ${width} ${TIMELINE_HEIGHT}`,
    role: "img",
    "aria-label": "Events over time",
  };
  return createShape("svg", attributes, ...axes.drawGrid(), ...bars);
}

/** @param {string} id Returns the width of a plot in a card of this pane. */
export function getPlotWidth(id) {
  const columnWidth = parseFloat(getComputedStyle(getElement(id)).gridTemplateColumns);
  return Math.max((columnWidth || innerWidth) - CARD_INSET_PIXELS, 280);
}
