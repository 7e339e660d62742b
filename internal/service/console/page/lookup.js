// Look-ups, which show the ledger's contents and so need the token.

import { count } from "./paint.js";

const $ = (id) => document.getElementById(id);

// A secure context is a page that came by TLS, or from this machine.
function authorization() {
  if (!isSecureContext) throw new Error("The token would cross the network in the clear. Open this page with https://.");
  return { Authorization: `Bearer ${$("token").value}` };
}

// A token in the address's fragment never reaches a server or its logs. It is moved out of sight at once.
function takeToken() {
  const given = new URLSearchParams(location.hash.slice(1)).get("token");
  if (given) {
    sessionStorage.setItem("token", given);
    history.replaceState(null, "", location.pathname);
  }
  $("token").value = sessionStorage.getItem("token") ?? "";
}
takeToken();
addEventListener("hashchange", takeToken);

function request(query, after) {
  if (/^\{[^]*"proof"/.test(query)) return ["api/receipts", { method: "POST", body: query }];
  if (/^\d+:\d+$/.test(query)) return [`api/accounts/${query}`, {}];
  if (/^\d[\d,]*$/.test(query)) return [`api/positions/${query.replaceAll(",", "")}`, {}];
  return [`api/payments?${new URLSearchParams({ q: query.replace(/^"(.*)"$/, "$1"), after })}`, {}];
}

function addButton(parent, text, onclick) {
  Object.assign(parent.appendChild(document.createElement("button")), { textContent: text, onclick });
}

function showPayments(found, query) {
  const list = Object.assign(document.createElement("div"), { className: "scroll" });
  const table = list.appendChild(document.createElement("table"));
  for (const p of found.payments.flatMap((p) => (p.end ? [p, p.end] : [p]))) {
    const row = table.insertRow();
    addButton(row.insertCell(), count(p.position), () => lookUp(p.position));
    row.insertCell().textContent = `${BigInt(p.amount).toLocaleString("en")} from ${p.from} to ${p.to}, ${p.outcome}`;
  }
  if (found.next_after) addButton(list, "Later ones", () => lookUp(query, found.next_after));
  const note = Object.assign(document.createElement("p"), { className: "note" });
  const among = `${found.payments.length ? "Found" : "None found"} among the payments of processors ${found.processors.toSorted((a, b) => a - b).join(", ")}.`;
  note.textContent = [among, ...(found.gaps ?? [])].join(" ");
  $("answer").replaceChildren(note, list);
}

function facts(found) {
  if (found.account) return [["Account", found.account], ["Balance", BigInt(found.balance).toLocaleString("en")], ["At position", count(found.position)]];
  const t = found.transfer, { slot, header } = found.proof;
  return [
    ["Position", `${count(found.position)}, ${found.outcome}`],
    t ? ["Transfer", `${BigInt(t.amount).toLocaleString("en")} from ${t.from} to ${t.to}`] : ["Entry", found.entry.kind],
    ["Key", (t ?? found.entry).key],
    ["Verified", `${slot ? `committee ${slot.committee} in round ${count(slot.round)}, ` : ""}seal ${count(header.height)}`],
  ];
}

function show(found, text) {
  const table = document.createElement("table");
  for (const [name, value] of facts(found)) {
    const row = table.insertRow();
    row.appendChild(document.createElement("th")).textContent = name;
    row.insertCell().textContent = value;
  }
  $("answer").replaceChildren(table);
  if (!found.proof) return;
  const link = $("answer").appendChild(document.createElement("a"));
  link.href = `data:application/json,${encodeURIComponent(text)}`;
  link.download = `receipt-${found.position}.json`;
  link.textContent = "Save the receipt";
}

let lookUps = 0;

export async function lookUp(query, after = 0) {
  const turn = ++lookUps; // an earlier answer may come last, and must not stand under a later query
  $("query").value = query;
  $("answer").className = "";
  $("answer").textContent = "Looking…";
  sessionStorage.setItem("token", $("token").value);
  try {
    const [path, options] = request(String(query).trim(), after);
    const response = await fetch(path, { ...options, headers: authorization() });
    const text = await response.text();
    if (turn !== lookUps) return;
    if (!response.ok) throw new Error(text);
    const found = JSON.parse(text);
    if (found.payments) showPayments(found, query);
    else show(found, text);
  } catch (error) {
    if (turn !== lookUps) return;
    $("answer").className = "refused";
    $("answer").textContent = error.message;
  }
}

// Each reading fetches a whole block from a validator, so they are seconds apart.
async function showTotals() {
  try {
    if (!$("token").value) throw new Error("Give the token, under Look up, to see each processor's money.");
    if (document.hidden) return;
    const response = await fetch("api/totals", { headers: authorization() });
    if (!response.ok) throw new Error(await response.text());
    const { position, totals } = await response.json();
    const money = (text) => BigInt(text).toLocaleString("en");
    const sum = (field) => money(totals.reduce((all, t) => all + BigInt(t[field]), 0n));
    const table = $("totals");
    table.replaceChildren();
    const heading = table.insertRow();
    for (const name of ["Processor", "Name", "Accounts", "Total", "Held"]) heading.appendChild(document.createElement("th")).textContent = name;
    const rows = totals.map((t) => [t.processor, t.name, count(t.accounts), money(t.total), money(t.held)]);
    for (const cells of [["All", "", sum("accounts"), sum("total"), sum("held")], ...rows]) {
      const row = table.insertRow();
      for (const text of cells) row.insertCell().textContent = text;
    }
    $("totals-note").textContent = `verified, at position ${count(position)}`;
  } catch (error) {
    $("totals").replaceChildren();
    $("totals-note").textContent = error.message;
  } finally {
    setTimeout(showTotals, 3000);
  }
}
showTotals();

$("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  lookUp($("query").value);
});
