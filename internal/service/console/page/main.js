// Fetches the console's view of the network and shows it. Every judgement is made by the server.

import { drawChart } from "./chart.js";
import { drawGrid, drawMerged } from "./grid.js";
import { lookUp } from "./lookup.js";
import { count, duration } from "./paint.js";

const $ = (id) => document.getElementById(id);
const REFRESH_MS = 250;

let view, fleet = { validators: [] }, find = () => null;

function fill(table, headings, rows, otherwise) {
  const contents = JSON.stringify([rows, otherwise]);
  if (table.contents === contents) return; // rebuilding would lose a selection
  table.contents = contents;
  table.replaceChildren();
  for (const [i, cells] of (rows.length ? [headings, ...rows] : [[otherwise]]).entries()) {
    const row = table.insertRow();
    for (const cell of cells) row.appendChild(document.createElement(i ? "td" : "th")).textContent = cell;
  }
}

function say(level, text) {
  $("verdict").dataset.level = level;
  if ($("verdict").textContent !== text) $("verdict").textContent = text;
}

function showFigures() {
  const { network, head, samples } = view;
  const recent = samples.slice(-5), sealing = recent.findLast((s) => s.sealing_ms)?.sealing_ms;
  $("network").textContent = `${network.name} · ${network.committees} committees of ${network.committee_size} · ${network.hash.slice(0, 12)}`;
  const sealed = head.height > 0, planned = view.committees.some((c) => c.members?.length);
  const rates = recent.flatMap((s) => s.entries ?? []), known = inStep() + view.laggards.length;
  $("position").textContent = sealed ? count(head.position) : "–";
  $("sealed").textContent = sealed ? `seal ${count(head.height)}, round ${count(head.round)}` : "no block has been seen";
  $("rate").textContent = rates.length ? count(rates.reduce((sum, rate) => sum + rate) / rates.length) : "–";
  $("wait").textContent = view.client_wait_ms ? duration(view.client_wait_ms) : "–";
  $("wait-source").textContent = waitSource();
  $("sealing").textContent = sealing ? duration(sealing) : "–";
  $("epoch").textContent = planned ? count(head.epoch) : "–";
  $("epoch-progress").style.visibility = sealed && planned ? "" : "hidden";
  $("epoch-progress").value = head.epoch_progress;
  $("in-step").textContent = known ? `${inStep()} of ${known}` : "–";
  $("quorum").textContent = `${head.quorum} of ${head.fleet} seal${sealed ? `; validator ${head.seal_leader} leads` : ""}`;
}

const inStep = () => view.health.filter((h) => h === "ok").length;

function waitSource() {
  const { watched, answering } = view.gateways;
  if (!watched) return "no gateway is watched";
  if (answering < watched) return `${answering} of ${watched} watched gateways answer`;
  return view.client_wait_ms ? "for a verified receipt: worst p99 in 10 s" : "no watched gateway has given a result lately";
}

function showTables() {
  const who = (id) => [id, fleet.validators[id]?.operator ?? "", fleet.validators[id]?.region ?? ""];
  const seat = (c) => (c < 0 ? "reserve" : c);
  fill($("laggards"), ["Validator", "Operator", "Region", "State"],
    view.laggards.map((l) => [...who(l.id < 0 ? l.url : l.id), l.behind ? `${l.health}, ${count(l.behind)} seals behind` : l.health]),
    inStep() < view.head.watched ? "Not every watched validator has been heard yet." : "Every watched validator is in step.");
  fill($("moved"), ["Validator", "Operator", "Region", "Committee"],
    view.moved.map((m) => [...who(m.id), `${seat(m.from)} → ${seat(m.to)}`]), "No move has been seen.");
  $("laggard-count").textContent = view.laggards.length || "";
  $("moved-count").textContent = view.moved.length || "";
}

function show() {
  say(view.verdict.level, view.verdict.text);
  showFigures();
  showTables();
  find = drawGrid($("grid"), view);
  $("merged-range").textContent = drawMerged($("merged"), view);
  drawChart($("rate-chart"), view.samples, [["entries", "batch"]], count);
  drawChart($("wait-chart"), view.samples, [["sealing_ms", "faint"], ["p99_ms", "p99"], ["p50_ms", "batch"]], duration);
}

async function get(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(5000) });
  if (!response.ok) throw new Error(response.statusText);
  return response.json();
}

async function refresh() {
  let reached = false;
  try {
    view = await get("api/view");
    if (fleet.roster !== view.head.roster) fleet = await get("api/fleet");
    reached = true;
  } catch {
    say("bad", "The console cannot be reached. What is shown is old.");
  }
  document.body.classList.toggle("stale", !reached);
  setTimeout(refresh, document.hidden ? 5000 : REFRESH_MS);
  if (reached) show();
}

function describe(id) {
  const v = fleet.validators[id];
  return `Validator ${id}: ${view.health[id]}\n${v?.operator}, ${v?.region}\n${v?.address}`;
}

$("grid").addEventListener("mousemove", (event) => {
  const found = find(event.offsetX, event.offsetY), tip = $("tip");
  tip.hidden = !found;
  $("grid").style.cursor = found?.position ? "pointer" : "";
  if (!found) return;
  tip.textContent = found.text ?? describe(found.validator);
  tip.style.left = `${Math.min(event.clientX + 12, innerWidth - tip.offsetWidth - 20)}px`;
  tip.style.top = `${event.clientY + 14}px`;
});
$("grid").addEventListener("mouseleave", () => { $("tip").hidden = true; });
$("grid").addEventListener("click", (event) => {
  const position = find(event.offsetX, event.offsetY)?.position;
  if (!position) return;
  lookUp(position);
  $("lookup").scrollIntoView({ block: "center", behavior: "smooth" });
});

refresh();
