// What every drawing shares.

const styles = getComputedStyle(document.documentElement);
export const colour = (name) => styles.getPropertyValue(`--${name}`);

export const count = (n) => Math.round(n).toLocaleString("en");
export const duration = (ms) => (ms < 1000 ? `${Math.round(ms)} ms` : `${(ms / 1000).toFixed(1)} s`);

// pen clears a canvas, and returns a context that draws in CSS pixels at the screen's full resolution.
export function pen(canvas) {
  const width = canvas.clientWidth, height = canvas.clientHeight;
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const g = canvas.getContext("2d");
  g.scale(devicePixelRatio, devicePixelRatio);
  g.font = "11px system-ui, sans-serif";
  g.textBaseline = "middle";
  return { g, width, height };
}

export function label(g, text, x, y, align = "left", name = "faint") {
  g.textAlign = align;
  g.fillStyle = colour(name);
  g.fillText(text, x, y);
}

export function box(g, name, x, y, width, height, alpha = 1) {
  g.globalAlpha = alpha;
  g.fillStyle = colour(name);
  g.fillRect(x, y, width, height);
  g.globalAlpha = 1;
}
