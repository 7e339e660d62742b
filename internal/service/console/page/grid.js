// The committees: one row each, with its latest slots on the left and its members on the right. A column is a cycle:
// the few rounds in which every committee has one slot.

import { box, colour, count, label, pen } from "./paint.js";

// A slot is its number of entries, or one of these.
const PASSED = -1, FENCED = -2, WITHHELD = -3, UNSEEN = -4;
const TOP = 20, LEFT = 30, NOTES = 96;

function measure(view, width) {
  const row = Math.max(14, Math.min(34, Math.floor(448 / view.committees.length)));
  const seat = Math.min(row, 20, (0.32 * width) / view.network.committee_size);
  const seatsLeft = width - seat * view.network.committee_size;
  const cell = Math.min(row - 3, 16);
  const columns = Math.max(1, Math.floor((seatsLeft - NOTES - LEFT) / cell));
  const cycles = view.cycles.slice(-columns), next = LEFT + columns * cell;
  return { row, seat, seatsLeft, cell, cycles, next, first: next - cycles.length * cell };
}

// drawGrid returns a function that says what lies at a point.
export function drawGrid(canvas, view) {
  const m = measure(view, canvas.clientWidth);
  canvas.style.height = `${TOP + m.row * view.committees.length}px`;
  const { g, height } = pen(canvas);
  const fullest = Math.max(1, ...m.cycles.map((r) => Math.max(...r.slots)));
  const moved = new Set(view.moved.map((move) => move.id));

  view.committees.forEach((committee, c) => {
    const y = TOP + c * m.row, middle = y + m.row / 2 - 1;
    const [note, tone] = remark(committee);
    label(g, c, LEFT - 8, middle, "right", tone);
    label(g, note, m.next + 8, middle, "left", tone);
    m.cycles.forEach((r, i) => drawSlot(g, r.slots[c], fullest, m.first + i * m.cell, y, m.cell - 2, m.row - 2));
    committee.members.forEach((id, s) =>
      drawSeat(g, view.health[id], id === committee.leader, moved.has(id), m.seatsLeft + (s + 0.5) * m.seat, middle, 0.36 * m.seat));
  });

  let free = 0; // the leftmost place for the next epoch's label
  m.cycles.forEach((r, i) => {
    const x = m.first + i * m.cell;
    if (i > 0 && r.epoch === m.cycles[i - 1].epoch) return;
    if (i > 0) box(g, "text", x - 1.5, 2, 1, height - 2, 0.7);
    const endsSoon = i === 0 && m.cycles[Math.ceil(70 / m.cell)]?.epoch !== r.epoch; // the next epoch's label matters more
    if (!endsSoon && x >= free && x + 70 < m.next) {
      label(g, `epoch ${r.epoch}`, x + 4, 8);
      free = x + 70;
    }
  });
  label(g, "members, by seat", m.seatsLeft + 2, 8);
  return (x, y) => find(view, m, x, y);
}

function remark(committee) {
  if (committee.benched) return ["benched", "bad"];
  if (committee.stalled) return ["stalled", "bad"];
  if (committee.misses > 0) return [`missed ${committee.misses}`, "late"];
  if (committee.view > 0) return [`view ${committee.view}`, "faint"];
  return ["", "faint"];
}

function drawSlot(g, slot, fullest, x, y, width, height) {
  if (slot === UNSEEN) return;
  if (slot === PASSED) return box(g, "line", x, y + height / 2 - 1, width, 2);
  box(g, { [FENCED]: "bad", [WITHHELD]: "late" }[slot] ?? "empty", x, y, width, height);
  if (slot > 0) box(g, "batch", x, y, width, height, 0.25 + 0.75 * Math.sqrt(slot / fullest));
}

function drawSeat(g, health, leads, moved, x, y, radius) {
  const disc = (r) => { g.beginPath(); g.arc(x, y, r, 0, 2 * Math.PI); };
  g.fillStyle = colour({ ok: "seat", unknown: "empty", down: "bad" }[health] ?? "late");
  if (health === "down") {
    g.fillRect(x - radius, y - radius, 2 * radius, 2 * radius);
  } else {
    disc(radius);
    g.fill();
  }
  g.fillStyle = g.strokeStyle = colour("text");
  if (moved) { disc(1.4); g.fill(); }
  if (leads) { disc(radius + 0.5); g.lineWidth = 1.5; g.stroke(); g.lineWidth = 1; }
}

function find(view, m, x, y) {
  const c = Math.floor((y - TOP) / m.row), committee = view.committees[c];
  if (!committee?.members?.length) return null;
  const id = committee.members[Math.floor((x - m.seatsLeft) / m.seat)];
  if (id !== undefined) return { validator: id };
  const r = m.cycles[Math.floor((x - m.first) / m.cell)];
  if (!r) return { text: `Committee ${c}, led by validator ${committee.leader} in view ${committee.view}` };
  const slot = r.slots[c], title = `Committee ${c}, round ${count(r.round + Math.floor(c / view.network.wave))}\n`;
  if (slot <= 0) return { text: title + WITHOUT_ENTRIES[slot] };
  return { text: `${title}${count(slot)} entries, from position ${count(r.positions[c])}`, position: r.positions[c] };
}

const WITHOUT_ENTRIES = {
  0: "An empty batch, which shows that the committee works",
  [PASSED]: "Passed: it had nothing to order",
  [FENCED]: "Fenced: it was late, and the log went on without it",
  [WITHHELD]: "Withheld: it prepared a batch, and then did not commit it",
  [UNSEEN]: "Not sealed yet, or not seen by the console",
};

const MERGED_BATCHES = 48;

// drawMerged lays the latest batches end to end in their final order, each as wide as its share of
// entries. It returns what it covers.
export function drawMerged(canvas, view) {
  const { g, width, height } = pen(canvas);
  const batches = view.cycles
    .flatMap((r) => r.slots.map((entries, c) => ({ entries, c, first: r.positions[c], round: r.round + Math.floor(c / view.network.wave) })))
    .filter((batch) => batch.entries > 0)
    .slice(-MERGED_BATCHES);
  const total = batches.reduce((sum, batch) => sum + batch.entries, 0);
  box(g, "empty", 0, 0, width, height, total ? 0 : 1);
  if (!total) return view.cycles.length ? "none in the last blocks that were seen" : "no block has been seen";
  let x = 0;
  for (const { entries, c, round } of batches) {
    const span = (entries / total) * width;
    box(g, "batch", x, 0, Math.max(0.5, span - 1.5), height, round % 2 ? 0.28 : 0.48);
    if (span > 17) label(g, c, x + span / 2 - 1, height / 2 + 1, "center", "text");
    x += span;
  }
  const last = batches.at(-1);
  return `positions ${count(batches[0].first)} to ${count(last.first + last.entries - 1)}, by round and then by committee`;
}
