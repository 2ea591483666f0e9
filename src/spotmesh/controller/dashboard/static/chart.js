// A line chart over time.

import { formatTime } from "./elements.js";

const MARGIN = { top: 8, right: 8, bottom: 20, left: 44 };
const MIN_SPAN_S = 30;
// Controllers sample every 2 s. Nothing is known of a longer gap, so no line crosses it.
const MAX_GAP_S = 10;
const GRID_STEP_COUNT = 4;
const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 2 });

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.textContent = text;
  return shape;
}

function chooseGridStep(maxValue, resolution) {
  const minStep = Math.max(resolution, (maxValue * 1.05) / GRID_STEP_COUNT);
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  const steps = [1, 1.5, 2, 3, 4, 5, 6, 8, 10].map((factor) => Math.ceil((factor * magnitude) / resolution) * resolution);
  return steps.find((step) => step >= minStep);
}

function splitAtGaps(samples) {
  const segments = [];
  samples.forEach((sample, index) => {
    if (!index || sample.time - samples[index - 1].time > MAX_GAP_S) segments.push([]);
    segments.at(-1).push(sample);
  });
  return segments;
}

// Each entry of series is {key, className, isFilled}. A sample whose value is null is skipped.
// Grid lines are at multiples of resolution.
export function drawChart(svg, samples, series, resolution) {
  const { width, height } = svg.getBoundingClientRect();
  const [right, bottom] = [width - MARGIN.right, height - MARGIN.bottom];
  const endTime = samples.at(-1).time;
  const spanS = Math.max(MIN_SPAN_S, endTime - samples[0].time);
  const maxValue = Math.max(...series.flatMap(({ key }) => samples.map((sample) => sample[key])));
  const step = chooseGridStep(maxValue, resolution);
  const getX = (time) => right - ((endTime - time) / spanS) * (right - MARGIN.left);
  const getY = (value) => bottom - (value / (step * GRID_STEP_COUNT)) * (bottom - MARGIN.top);

  const shapes = [];
  for (let index = 0; index <= GRID_STEP_COUNT; index++) {
    const y = getY(index * step);
    const label = compactFormat.format(index * step);
    shapes.push(createShape("line", { x1: MARGIN.left, x2: right, y1: y, y2: y }));
    shapes.push(createShape("text", { x: MARGIN.left - 8, y: y + 4, "text-anchor": "end" }, label));
  }
  ["end", "middle", "start"].forEach((anchor, index) => {
    const time = endTime - (index * spanS) / 2;
    shapes.push(createShape("text", { x: getX(time), y: height - 3, "text-anchor": anchor }, formatTime(time) + (index ? "" : " UTC")));
  });
  // The series lack the routers that nobody reached, so only this band may show their outage.
  let bandStartX = null;
  samples.forEach((sample, index) => {
    if (!sample.is_degraded) return;
    bandStartX ??= getX(Math.max(samples[Math.max(index - 1, 0)].time, sample.time - MAX_GAP_S));
    if (samples[index + 1]?.is_degraded) return;
    const size = { width: getX(sample.time) - bandStartX, height: bottom - MARGIN.top };
    shapes.push(createShape("rect", { class: "degraded", x: bandStartX, y: MARGIN.top, ...size }));
    bandStartX = null;
  });
  for (const { key, className, isFilled } of series) {
    for (const segment of splitAtGaps(samples.filter((sample) => sample[key] !== null))) {
      const points = segment.map((sample) => [getX(sample.time), getY(sample[key])]);
      if (isFilled) {
        const outline = [[points[0][0], bottom], ...points, [points.at(-1)[0], bottom]];
        shapes.push(createShape("polygon", { class: className, points: outline.join(" ") }));
      }
      shapes.push(createShape("polyline", { class: className, points: points.join(" ") }));
    }
  }
  svg.replaceChildren(...shapes);
}
