// The throughput and latency charts, with a marker at each fault or membership change.

import { createElement, formatCount, formatNumber, formatSample, formatTime, getElement, updateChildren } from "./dom.js";

const CHART_HEIGHT = 150;
const MIN_TIME_SPAN_SECONDS = 60;
const LABEL_SIZE = 11;
const MAX_LISTED_EVENTS = 12;

/** @type {EventSummary[]} */
let events = [];

/** @param {string} name @returns {() => string} A function, so that a redraw follows the color scheme. */
function bindColor(name) {
  return () => getComputedStyle(document.documentElement).getPropertyValue(name);
}

/** Draws a line at each event, with a label along it. Lines that are closer than a label's height share one. @param {any} plot */
function drawEventMarkers(plot) {
  /** @type {CanvasRenderingContext2D} */
  const context = plot.ctx;
  const { left, top, width, height } = plot.bbox;
  context.save();
  context.strokeStyle = context.fillStyle = bindColor("--muted")();
  context.font = `${LABEL_SIZE * devicePixelRatio}px system-ui, sans-serif`;
  context.textAlign = "left";
  context.textBaseline = "bottom";
  context.lineWidth = devicePixelRatio;
  context.setLineDash([2 * devicePixelRatio, 3 * devicePixelRatio]);
  /** @type {{x: number, texts: Set<string>}[]} */
  const labels = [];
  for (const event of events) {
    const x = Math.round(plot.valToPos(event.unix_ms / 1000, "x", true));
    if (x < left || x > left + width) continue;
    context.beginPath();
    context.moveTo(x, top);
    context.lineTo(x, top + height);
    context.stroke();
    if (x - (labels.at(-1)?.x ?? -Infinity) > LABEL_SIZE * devicePixelRatio) labels.push({ x, texts: new Set() });
    labels.at(-1)?.texts.add(`${event.action} ${event.node_count}`);
  }
  context.rotate(-Math.PI / 2);
  for (const { x, texts } of labels) {
    context.fillText(texts.size > 2 ? `${[...texts][0]} and more` : [...texts].join(", "), -(top + height - 4 * devicePixelRatio), x, height);
  }
  context.restore();
}

/**
 * @param {string} containerID @param {{key: SeriesKey, label: string}[]} series @param {object} yScale
 * @returns {(samples: Sample[]) => void} A function that redraws the chart.
 */
function createChart(containerID, series, yScale) {
  const container = getElement(containerID);
  /** @type {Sample[]} */
  let drawnSamples = [];
  const axis = { stroke: bindColor("--muted"), grid: { stroke: bindColor("--border"), width: 1 }, ticks: { show: false }, font: "11px system-ui, sans-serif" };
  /** Without a cursor, the legend shows the latest value. @param {(sample: Sample) => string} format */
  const formatLegend = (format) => (/** @type {unknown} */ _plot, /** @type {unknown} */ _value, /** @type {number} */ _seriesIndex, /** @type {number | null} */ index) => {
    const sample = drawnSamples.at(index ?? -1);
    return sample ? format(sample) : "–";
  };
  /** @param {(value: number) => string} format */
  const formatTicks = (format) => (/** @type {unknown} */ _, /** @type {number[]} */ ticks) => ticks.map((tick) => (tick == null ? "" : format(tick)));
  const formatSeconds = (/** @type {number} */ seconds) => formatTime(seconds * 1000);
  const plot = new uPlot({
    width: container.clientWidth, height: CHART_HEIGHT, padding: [16, 24, 0, 0],
    cursor: { y: false, drag: { x: false }, sync: { key: "time" } },
    scales: {
      x: { range: (/** @type {unknown} */ _, /** @type {number} */ first, /** @type {number} */ last) => [Math.min(first, last - MIN_TIME_SPAN_SECONDS), last] },
      y: yScale,
    },
    axes: [{ ...axis, size: 24, space: 90, values: formatTicks(formatSeconds) }, { ...axis, size: 54, space: 20, values: formatTicks(formatNumber) }],
    series: [{ label: "time", value: formatLegend((sample) => formatTime(sample.unix_ms)) }, ...series.map(({ key, label }, index) => ({
      label, stroke: bindColor(`--series-${index + 1}`), width: 1.5, dash: index > 0 ? [6, 3] : undefined,
      value: formatLegend((sample) => formatSample(sample, key)), points: { show: false, size: 4, filter: listIsolatedPoints },
    }))],
    hooks: { draw: [drawEventMarkers] },
  }, [[], ...series.map(() => [])], container);
  new ResizeObserver(() => plot.setSize({ width: container.clientWidth, height: CHART_HEIGHT })).observe(container);
  return (samples) => {
    drawnSamples = samples;
    plot.setData([samples.map((sample) => sample.unix_ms / 1000), ...series.map(({ key }) => samples.map((sample) => sample[key]))]);
  };
}

/** @param {any} plot @param {number} seriesIndex @returns {number[]} The values between two gaps, which no line shows. */
function listIsolatedPoints(plot, seriesIndex) {
  /** @type {(number | null)[]} */
  const values = plot.data[seriesIndex];
  return [...values.keys()].filter((index) => values[index] != null && values[index - 1] == null && values[index + 1] == null);
}

/** @typedef {(plot: unknown, lowest: number, highest: number) => number[]} RangeFunction */

/** @type {{range: RangeFunction}} */
const LINEAR_SCALE = { range: (_, __, highest) => [0, Math.max(10, highest * 1.1)] };
/** @type {{distr: number, range: RangeFunction}} On it, one stall does not flatten the other values. */
const LOG_SCALE = { distr: 3, range: (_, lowest, highest) => [lowest > 0 && lowest < 10 ? 1 : 10, Math.max(1000, highest * 1.5)] };

const charts = [
  createChart("throughput-chart", [{ key: "accepted_per_second", label: "accepted" }, { key: "rejected_per_second", label: "rejected" }], LINEAR_SCALE),
  createChart("latency-chart", [{ key: "p50_ms", label: "p50" }, { key: "p99_ms", label: "p99" }], LOG_SCALE),
];

/** @param {Overview} overview */
export function drawCharts(overview) {
  events = (overview.events ?? []).toSorted((a, b) => a.unix_ms - b.unix_ms);
  for (const drawChart of charts) drawChart(overview.samples ?? []);
  const firstUnixMs = Math.min(overview.samples?.[0]?.unix_ms ?? Infinity, overview.polled_at_unix_ms - MIN_TIME_SPAN_SECONDS * 1000);
  updateChildren(getElement("events"), events.filter((event) => event.unix_ms >= firstUnixMs).slice(-MAX_LISTED_EVENTS).map((event) =>
    createElement("span", "", `${formatTime(event.unix_ms)} ${event.action} ${formatCount(event.node_count, "node")}`)));
}
