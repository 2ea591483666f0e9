// A line chart over time.

import { formatTime, isUnknown } from "./elements.js";

const MARGIN = { top: 8, right: 8, bottom: 20, left: 44 };
const MIN_SPAN_S = 30;
const SAMPLE_INTERVAL_S = 2;
// Nothing is known of a longer gap between samples, so no line or band crosses it.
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

// Return the runs of adjacent samples that satisfy predicate.
function listSegments(samples, predicate) {
  const segments = [];
  samples.forEach((sample, index) => {
    if (!predicate(sample)) return;
    const previous = samples[index - 1];
    if (!previous || !predicate(previous) || sample.time - previous.time > MAX_GAP_S) segments.push([]);
    segments.at(-1).push(sample);
  });
  return segments;
}

// Each entry of series is {key, className, group, isFilled}. A sample whose value is null is skipped.
// While its group is unknown, a value is partial: the line is dotted, and is omitted at 0.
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
  for (const segment of listSegments(samples, (sample) => sample.is_degraded)) {
    const x = Math.max(getX(segment[0].time - SAMPLE_INTERVAL_S), MARGIN.left);
    const size = { width: getX(segment.at(-1).time) - x, height: bottom - MARGIN.top };
    shapes.push(createShape("rect", { class: "degraded", x, y: MARGIN.top, ...size }));
  }
  for (const { key, className, group, isFilled } of series) {
    const getPoints = (segment) => segment.map((sample) => [getX(sample.time), getY(sample[key])]);
    for (const points of listSegments(samples, (sample) => sample[key] !== null && !isUnknown(sample, group)).map(getPoints)) {
      if (isFilled) {
        const outline = [[points[0][0], bottom], ...points, [points.at(-1)[0], bottom]];
        shapes.push(createShape("polygon", { class: className, points: outline.join(" ") }));
      }
      shapes.push(createShape("polyline", { class: className, points: points.join(" ") }));
    }
    for (const points of listSegments(samples, (sample) => sample[key] > 0 && isUnknown(sample, group)).map(getPoints)) {
      shapes.push(createShape("polyline", { class: `${className} partial`, points: points.join(" ") }));
    }
  }
  svg.replaceChildren(...shapes);
}
