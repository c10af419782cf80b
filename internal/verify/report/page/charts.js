// Draws the charts that charts.go describes. Text enters the page only through textContent and title.
"use strict";

const data = JSON.parse(document.getElementById("chart-data").textContent);
const phases = data.phases ?? [];
const events = data.events ?? [];
const labelHeight = 20;
const maxLabelRowCount = 4;
const lineColors = ["--series-1", "--series-2", "--series-3", "--series-4", "--muted", "--bad", "--warning", "--text"];
const colorsByLabel = { diverged: "--bad", pending: "--bad", sent: "--muted" };
const restoringActions = new Set(["start", "resume", "heal"]);

const formattersByUnit = {
  "": (value) => value.toLocaleString("en-US"),
  ms: (value) => (value >= 1000 ? `${+(value / 1000).toFixed(2)} s` : `${Math.round(value)} ms`),
  cores: (value) => value.toFixed(2),
  bytes: (value) => `${(+(value / 2 ** 20).toFixed(1)).toLocaleString("en-US")} MiB`,
};
const integerIncrements = [0, 1, 2, 3, 4, 5, 6, 7, 8].flatMap((exponent) => [1, 2, 5].map((digit) => digit * 10 ** exponent));
const incrementsByUnit = {
  "": integerIncrements,
  ms: integerIncrements,
  cores: integerIncrements.map((increment) => increment / 100),
  bytes: integerIncrements.map((increment) => increment * 2 ** 19),
};
const timeIncrements = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 1800, 3600, 7200, 21600, 86400, 604800];

function getColor(variable) {
  return getComputedStyle(document.documentElement).getPropertyValue(variable).trim();
}

function formatTime(seconds) {
  if (data.endSeconds > 7200) return `${+(seconds / 3600).toFixed(2)} h`;
  return data.endSeconds > 600 ? `${+(seconds / 60).toFixed(2)} min` : `${+seconds.toFixed(1)} s`;
}

function appendElement(parent, tagName, className, text = "") {
  return parent.appendChild(Object.assign(document.createElement(tagName), { className, textContent: text }));
}

// assignLabelRows returns a row index for each phase, so that overlapping phases get different rows.
function assignLabelRows() {
  const rowEnds = [];
  return phases.map((phase) => {
    const freeRow = rowEnds.findIndex((end) => end <= phase.begin_seconds);
    const row = freeRow >= 0 ? freeRow : Math.min(rowEnds.length, maxLabelRowCount - 1);
    rowEnds[row] = phase.end_seconds;
    return row;
  });
}

// drawFaults shades the phases that act on the network, and marks each event on the top edge.
function drawFaults(plot) {
  const { ctx: context, bbox: area } = plot;
  const getX = (seconds) => plot.valToPos(seconds, "x", true);
  const size = 4 * devicePixelRatio;
  context.save();
  context.beginPath();
  context.rect(area.left, area.top, area.width, area.height);
  context.clip();
  context.fillStyle = getColor("--bad");
  context.globalAlpha = 0.08;
  for (const phase of phases.filter((candidate) => candidate.action)) {
    context.fillRect(getX(phase.begin_seconds), area.top, Math.max(2, getX(phase.end_seconds) - getX(phase.begin_seconds)), area.height);
  }
  context.globalAlpha = 0.9;
  for (const event of events) {
    const x = getX(event.seconds);
    context.fillStyle = getColor(restoringActions.has(event.action) ? "--good" : "--bad");
    context.beginPath();
    context.moveTo(x - size, area.top);
    context.lineTo(x + size, area.top);
    context.lineTo(x, area.top + 2 * size);
    context.fill();
  }
  context.restore();
}

function positionPhaseLabels(plot, labels, rows) {
  phases.forEach((phase, index) => {
    const left = Math.max(0, plot.valToPos(phase.begin_seconds, "x"));
    const right = Math.min(plot.over.clientWidth, plot.valToPos(phase.end_seconds, "x"));
    labels[index].hidden = right <= left;
    Object.assign(labels[index].style, { left: `${left}px`, width: `${right - left}px`, top: `${-labelHeight * (rows[index] + 1)}px` });
  });
}

function buildOptions(chart) {
  const formatValue = formattersByUnit[chart.unit];
  const buildAxis = (format, options) => ({
    stroke: () => getColor("--muted"),
    grid: { stroke: () => getColor("--border"), width: 1 },
    ticks: { show: false },
    values: (_, splits) => splits.map(format),
    ...options,
  });
  const buildSeries = (line, index) => ({
    label: line.label,
    stroke: () => getColor(Object.hasOwn(colorsByLabel, line.label) ? colorsByLabel[line.label] : lineColors[index % lineColors.length]),
    width: index === 0 ? 2 : 1.25,
    points: { show: line.label === "pending", size: 5 },
    value: (_, value) => (value == null ? "" : formatValue(value)),
    ...(chart.isStepped && { paths: uPlot.paths.stepped({ align: 1 }) }),
  });
  return {
    height: chart.isWide ? 320 : 200,
    cursor: { sync: { key: "time" }, y: false },
    scales: { x: { time: false, min: 0, max: data.endSeconds }, y: { range: (_, __, highest) => [0, 1.12 * (highest || 1)] } },
    axes: [buildAxis(formatTime, { incrs: timeIncrements, size: 30, space: 60 }), buildAxis(formatValue, { size: 70, incrs: incrementsByUnit[chart.unit] })],
    series: [{ label: "time", value: (_, seconds) => (seconds == null ? "" : formatTime(seconds)) }, ...chart.lines.map(buildSeries)],
    hooks: { drawClear: [drawFaults] },
  };
}

function appendChartCard(chart) {
  const card = appendElement(document.getElementById(chart.isWide ? "wide-charts" : "charts"), "section", "card");
  appendElement(card, "h2", "", chart.title);
  return card;
}

function drawChart(chart, card) {
  const container = appendElement(card, "div", "");
  const options = { ...buildOptions(chart), width: container.clientWidth };
  const labels = [];
  if (chart.isWide) {
    const rows = assignLabelRows();
    options.padding = [labelHeight * (Math.max(0, ...rows) + 1), null, null, null];
    options.hooks.draw = [(plot) => positionPhaseLabels(plot, labels, rows)];
  }
  const tables = chart.lines.map((line) => ["x", "y"].map((axis) => (line.points ?? []).map((point) => point[axis])));
  const plot = new uPlot(options, uPlot.join(tables), container);
  for (const phase of chart.isWide ? phases : []) {
    const label = appendElement(plot.over, "div", phase.action ? "phase-label has-action" : "phase-label", phase.name);
    label.title = [phase.name, phase.action, phase.detail].filter(Boolean).join(" · ");
    labels.push(label);
  }
  if (chart.isWide && events.length > 0) {
    const key = appendElement(card, "p", "muted", "Shaded: a step acts on the network. ");
    appendElement(key, "span", "bad", "▼");
    key.append(" stop, kill, pause, partition, slow link or drain. ");
    appendElement(key, "span", "good", "▼");
    key.append(" start, resume or heal. Pending: transfers of that second had no answer at the end, after waiting at least this long. Drag to zoom; double-click to reset.");
  }
  const resizePlot = () => plot.setSize({ width: container.clientWidth, height: options.height });
  new ResizeObserver(() => requestAnimationFrame(resizePlot)).observe(container);
  matchMedia("(prefers-color-scheme: dark)").addEventListener("change", () => plot.redraw());
}

// Every card is in the grid before the first chart measures its width.
const charts = (data.charts ?? []).filter((chart) => chart.lines?.length > 0);
charts.map(appendChartCard).forEach((card, index) => drawChart(charts[index], card));
