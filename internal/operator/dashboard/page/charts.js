// The throughput and latency charts, with a marker at each fault or membership change.

import { formatNumber, formatTime, getElement } from "./dom.js";

const CHART_HEIGHT = 150;
const MIN_TIME_SPAN_SECONDS = 60;

/** @type {EventSummary[]} */
let events = [];

/** @param {string} name @returns {() => string} A function, so that a redraw follows the color scheme. */
function bindColor(name) {
  return () => getComputedStyle(document.documentElement).getPropertyValue(name);
}

/** Draws a line at each event, and labels those that have room. @param {any} plot */
function drawEventMarkers(plot) {
  /** @type {CanvasRenderingContext2D} */
  const context = plot.ctx;
  const { left, top, width, height } = plot.bbox;
  context.save();
  context.strokeStyle = context.fillStyle = bindColor("--muted")();
  context.font = `${11 * devicePixelRatio}px system-ui, sans-serif`;
  context.textAlign = "right";
  context.textBaseline = "bottom";
  context.lineWidth = devicePixelRatio;
  context.setLineDash([2 * devicePixelRatio, 3 * devicePixelRatio]);
  let labelEnd = 0;
  for (const event of events) {
    const x = Math.round(plot.valToPos(event.unix_ms / 1000, "x", true));
    if (x < left || x > left + width) continue;
    context.beginPath();
    context.moveTo(x, top);
    context.lineTo(x, top + height);
    context.stroke();
    const label = `${event.action} ${event.node_count} `;
    if (x - context.measureText(label).width >= labelEnd) {
      context.fillText(label.trimEnd(), x, top - 2);
      labelEnd = x;
    }
  }
  context.restore();
}

/**
 * @param {string} containerID @param {{key: SeriesKey, label: string}[]} series
 * @returns {(samples: Sample[]) => void} A function that redraws the chart.
 */
function createChart(containerID, series) {
  const container = getElement(containerID);
  const axis = { stroke: bindColor("--muted"), grid: { stroke: bindColor("--border"), width: 1 }, ticks: { show: false }, font: "11px system-ui, sans-serif" };
  /** Without a cursor, the legend shows the latest value. @param {(value: any) => string} format */
  const formatLegend = (format) => (/** @type {any} */ plot, /** @type {unknown} */ _, /** @type {number} */ seriesIndex, /** @type {number | null} */ index) =>
    plot.data[0].length === 0 ? "–" : format(plot.data[seriesIndex].at(index ?? -1));
  /** @param {(value: number) => string} format */
  const formatTicks = (format) => (/** @type {unknown} */ _, /** @type {number[]} */ ticks) => ticks.map(format);
  const formatSeconds = (/** @type {number} */ seconds) => formatTime(seconds * 1000);
  const plot = new uPlot({
    width: container.clientWidth, height: CHART_HEIGHT, padding: [16, 24, 0, 0],
    cursor: { y: false, drag: { x: false }, sync: { key: "time" } },
    scales: {
      x: { range: (/** @type {unknown} */ _, /** @type {number} */ first, /** @type {number} */ last) => [Math.min(first, last - MIN_TIME_SPAN_SECONDS), last] },
      y: { range: (/** @type {unknown} */ _, /** @type {unknown} */ __, /** @type {number} */ highest) => [0, Math.max(10, highest * 1.1)] },
    },
    axes: [{ ...axis, size: 24, space: 90, values: formatTicks(formatSeconds) }, { ...axis, size: 54, values: formatTicks(formatNumber) }],
    series: [{ label: "time", value: formatLegend(formatSeconds) }, ...series.map(({ label }, index) => ({
      label, stroke: bindColor(`--series-${index + 1}`), width: 1.5, dash: index > 0 ? [6, 3] : undefined,
      value: formatLegend(formatNumber), points: { show: false, size: 4, filter: listIsolatedPoints },
    }))],
    hooks: { draw: [drawEventMarkers] },
  }, [[], ...series.map(() => [])], container);
  new ResizeObserver(() => plot.setSize({ width: container.clientWidth, height: CHART_HEIGHT })).observe(container);
  return (samples) => plot.setData([samples.map((sample) => sample.unix_ms / 1000), ...series.map(({ key }) => samples.map((sample) => sample[key]))]);
}

/** @param {any} plot @param {number} seriesIndex @returns {number[]} The values between two gaps, which no line shows. */
function listIsolatedPoints(plot, seriesIndex) {
  /** @type {(number | null)[]} */
  const values = plot.data[seriesIndex];
  return [...values.keys()].filter((index) => values[index] != null && values[index - 1] == null && values[index + 1] == null);
}

const charts = [
  createChart("throughput-chart", [{ key: "accepted_per_second", label: "accepted" }, { key: "rejected_per_second", label: "rejected" }]),
  createChart("latency-chart", [{ key: "p50_ms", label: "p50" }, { key: "p99_ms", label: "p99" }]),
];

/** @param {Overview} overview */
export function drawCharts(overview) {
  events = (overview.events ?? []).toSorted((a, b) => a.unix_ms - b.unix_ms);
  for (const drawChart of charts) drawChart(overview.samples ?? []);
}
