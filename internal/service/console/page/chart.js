// Lines over the last few minutes.

import { box, colour, label, pen } from "./paint.js";

const LEFT = 56, BOTTOM = 16, TOP = 8;

// ceiling rounds up to 1, 2, 4 or 6 times a power of ten, so that half of it is round as well.
function ceiling(value) {
  const power = 10 ** Math.floor(Math.log10(Math.max(value, 2)));
  return power * [1, 2, 4, 6, 10].find((step) => step * power >= Math.max(value, 2));
}

// drawChart draws one line for each [field, colour]. Samples are a second apart; a line has a gap where
// its field is missing.
export function drawChart(canvas, samples, lines, format) {
  const { g, width, height } = pen(canvas);
  const top = ceiling(Math.max(0, ...lines.flatMap(([field]) => samples.map((s) => s[field] ?? 0))));
  const seconds = Math.max(60, 60 * Math.ceil((samples.length - 1) / 60));
  const x = (i) => width - 2 - ((samples.length - 1 - i) / seconds) * (width - 2 - LEFT);
  const y = (value) => height - BOTTOM - (value / top) * (height - BOTTOM - TOP);

  for (const value of [0, top / 2, top]) {
    box(g, "line", LEFT, Math.round(y(value)), width - LEFT, 1);
    label(g, value ? format(value) : "0", LEFT - 6, y(value), "right");
  }
  label(g, `${seconds / 60} min ago`, LEFT, height - 5);
  label(g, "now", width, height - 5, "right");
  samples.forEach((sample, i) => {
    if (sample.fences) box(g, "bad", x(i) - 1, y(0) - 3, 2, 6);
  });

  g.lineWidth = 1.6;
  g.lineJoin = g.lineCap = "round";
  for (const [field, name] of lines) {
    g.strokeStyle = colour(name);
    g.beginPath();
    samples.forEach((sample, i) => {
      if (sample[field] === undefined) return;
      if (samples[i - 1]?.[field] === undefined) g.moveTo(x(i) - 0.1, y(sample[field]));
      g.lineTo(x(i), y(sample[field]));
    });
    g.stroke();
  }
}
