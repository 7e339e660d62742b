import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { mock, test } from "node:test";
import { InvalidProof, logHashOf, Verifier, type Check, type Transfer } from "../src/index.js";
import { entryOfRun } from "../src/verify/entries.js";
import { quorum } from "../src/verify/votes.js";

const folder = new URL("../../../../docs/vectors/", import.meta.url);
const vector = (name: string) => readFileSync(new URL(name, folder), "utf8");
const receipts = readdirSync(folder).filter((name) => name.startsWith("receipt-"));

// The vectors' genesis has no date. Their first receipt is the anchor, and the clock stands at its time.
const anchor = vector("receipt-transfer.json");
const then = Date.parse(JSON.parse(anchor).time);
mock.timers.enable({ apis: ["Date"], now: then });

// One verifier serves nearly every test, so that what it remembers of rosters is put to the test as well.
const verifier = new Verifier(vector("genesis.json")).trust(anchor);

function refuses(run: () => unknown, check?: Check, what?: string): void {
  assert.throws(run, (error) => error instanceof InvalidProof && (check ?? error.check) === error.check, what);
}

function claimsIn(receipt: string): unknown {
  const { proof: _, ...claims } = JSON.parse(receipt);
  return claims;
}

test("genesis has the published hash", () => {
  assert.equal(verifier.network, JSON.parse(vector("steps.json")).network);
  assert.equal(new Verifier(`\uFEFF${vector("genesis.json")}`, { possessionChecked: true }).network, verifier.network);
});

test("a quorum is 20 of 30, and 640 of 960", () => {
  assert.deepEqual([4, 7, 8, 30, 960].map(quorum), [3, 5, 6, 20, 640]);
});

test("each published receipt proves what it shows", () => {
  assert.ok(receipts.length >= 6);
  for (const name of receipts) {
    assert.deepEqual(verifier.verify(vector(name)), claimsIn(vector(name)), name);
  }
});

for (const line of vector("cases.jsonl").trimEnd().split("\n")) {
  const { name, fails } = JSON.parse(line);
  const receipt = line.slice(line.indexOf('"receipt":') + '"receipt":'.length, -1); // with its numbers unrounded
  test(`${fails ? "refuses" : "accepts"} ${name}`, () => {
    if (fails) {
      refuses(() => verifier.verify(receipt), fails);
    } else {
      // A valid case may be of another history than the published receipts, which the shared verifier has seen.
      const fresh = new Verifier(vector("genesis.json"), { possessionChecked: true }).trust(anchor);
      assert.deepEqual(fresh.verify(receipt), claimsIn(receipt));
    }
  });
}

for (const name of ["retired-validators.json", "retired-operators.json"]) {
  test(`${name} convinces only a verifier that has not seen the true log`, () => {
    const fresh = () => new Verifier(vector("genesis.json"), { possessionChecked: true }).trust(anchor);
    assert.deepEqual(fresh().verify(vector(name)), claimsIn(vector(name)));
    const informed = fresh();
    informed.verify(vector("receipt-amended.json"));
    refuses(() => informed.verify(vector(name)), "roster");
    assert.deepEqual(informed.verify(vector("receipt-transfer.json")), claimsIn(vector("receipt-transfer.json")));
  });
}

test("a receipt of a former fleet's own time needs the log's hash, once the verifier has seen its keys leave", () => {
  const [honest, forged] = [vector("receipt-transfer.json"), vector("retired-own-time.json")];
  const informed = new Verifier(vector("genesis.json"), { possessionChecked: true }).trust(anchor);
  informed.verify(forged); // genesis alone cannot tell
  informed.verify(vector("rekeyed-two.json"));
  assert.deepEqual(informed.verify(honest), claimsIn(honest));

  informed.verify(vector("rekeyed-all.json"));
  refuses(() => informed.verify(forged), "retired");
  refuses(() => informed.verify(honest), "retired");
  const confirmed = { logHash: logHashOf(honest) };
  refuses(() => informed.verify(forged, confirmed), "subject");
  assert.equal(informed.verifyTransfer(honest, JSON.parse(honest).transfer, confirmed).outcome, "insufficient_funds");
  assert.equal(logHashOf(vector("receipt-lapse.json")), JSON.parse(vector("steps.json")).log_hash);
});

test("trust lasts for the period, and old receipts then need a recent anchor", (t) => {
  t.after(() => mock.timers.setTime(then));
  const away = new Verifier(vector("genesis.json"), { possessionChecked: true });
  refuses(() => away.verify(anchor), "expired");
  away.trust(anchor).verify(anchor);

  const recent = vector("anchor.json");
  refuses(() => away.trust(recent), "form"); // it is of the future
  mock.timers.setTime(Date.parse(JSON.parse(recent).as_of));
  refuses(() => away.verify(anchor), "expired");
  refuses(() => away.verify(vector("retired-operators.json")), "expired");
  refuses(() => away.trust(recent.replace('"as_of": "2', '"as_of": "3')), "form");
  away.trust(recent).verify(vector("rekeyed-two.json"));
  refuses(() => away.verify(vector("retired-operators.json")), "roster");
  refuses(() => away.verify(vector("retired-own-time.json")), "retired");
  away.verify(anchor, { logHash: logHashOf(anchor) });
});

/** A value of the same type that differs as little as it can. */
function nudged(value: unknown): unknown {
  if (typeof value === "string") {
    const lastDigit = /[0-9a-f](?=[^0-9a-f]*$)/;
    return lastDigit.test(value) ? value.replace(lastDigit, (digit) => (digit === "1" ? "2" : "1")) : `${value}x`;
  }
  return typeof value === "number" ? value + 1 : !value;
}

/** Yields copies of a value with one part changed, emptied, left out or added. */
function* mutations(value: unknown, at: string): Generator<[string, unknown]> {
  yield [`${at} is null`, null];
  if (Array.isArray(value)) {
    yield [`${at} has an element more`, [...value, value[0]]];
    for (const [i, element] of value.entries()) {
      yield [`${at}[${i}] is left out`, value.toSpliced(i, 1)];
      for (const [what, mutant] of mutations(element, `${at}[${i}]`)) {
        yield [what, value.with(i, mutant)];
      }
    }
  } else if (typeof value === "object" && value !== null) {
    yield [`${at} has a field more`, { ...value, note: "paid" }];
    for (const [name, field] of Object.entries(value)) {
      yield [`${at}.${name} is left out`, { ...value, [name]: undefined }];
      for (const [what, mutant] of mutations(field, `${at}.${name}`)) {
        yield [what, { ...value, [name]: mutant }];
      }
    }
  } else {
    yield [`${at} is changed`, nudged(value)];
  }
}

for (const name of receipts) {
  test(`no part of ${name} can be changed, left out or added to`, (t) => {
    let count = 0;
    for (const [what, mutant] of mutations(JSON.parse(vector(name)), "receipt")) {
      refuses(() => verifier.verify(JSON.stringify(mutant)), undefined, what);
      count++;
    }
    t.diagnostic(`${count} mutations`);
  });
}

test("a receipt can be written in only one way, apart from layout and order", () => {
  const receipt = JSON.parse(vector("receipt-transfer.json"));
  verifier.verify(JSON.stringify(Object.fromEntries(Object.entries(receipt).reverse()), null, "\t"));

  const compact = JSON.stringify(receipt);
  const edits: [string | RegExp, string][] = [
    ['"amount":"60"', '"amount":"6000","amount":"60"'],
    ['"amount":"60"', '"amount":"60","\\u0061mount":"60"'],
    ['"amount":"60"', '"amount":"060"'],
    ['"amount":"60"', '"amount":60'],
    ['"amount":"60"', '"Amount":"60"'],
    ['"amount":"60"', '"amount":"60","linked":false'],
    ['"amount":"60"', '"amount":"60","__proto__":{"reference":"rent"}'],
    ['"transfer":{', '"entry":{"kind":"transfer",'],
    ["123e4567", "123E4567"],
    [/"position":(\d+)/, '"position":$1.0'],
    [/"position":(\d+)/, '"position":$1e0'],
    [/"time":"(.*?)Z"/, '"time":"$1+00:00"'],
    ['"view":0', '"view":-0'],
    ['"view":0', '"view":4294967296'],
    ['"signers":"ff"', '"signers":"FF"'],
    ['"slot_path":{', '"slot_path":{"siblings":[],'],
    ['"header":{', '"header":{"hailed":"",'],
    ['"header":{', '"header":{"constructor":0,'],
    ['"result":{', '"result":{"skip":0,'],
    [/$/, "{}"],
  ];
  for (const [from, to] of edits) {
    refuses(() => verifier.verify(compact.replace(from, to)), undefined, to);
  }
});

test("a proof is refused if its JSON differs, though its bytes would be the same", () => {
  const edits: ((proof: any) => void)[] = [
    ({ header }) => Object.assign(header, { tips: header.tips + header.nonces, nonces: "" }),
    ({ result }) => (result.resolutions[0].hold.to = "01:0"),
    ({ result }) => (result.attestations[0].balance.frozen = 1),
  ];
  for (const edit of edits) {
    const receipt = JSON.parse(vector("receipt-balance.json"));
    edit(receipt.proof);
    refuses(() => verifier.verify(JSON.stringify(receipt)), "form", String(edit));
  }
});

test("an entry is read only from its one encoding, and no position in it is rounded", () => {
  const key = "00".repeat(16);
  const read = (run: string) => entryOfRun(run.replace("K", key).replaceAll(" ", ""), 0, 0);
  assert.equal(read("80 K 00 01 02 3c 01").linked, true);
  const malformed = {
    "a padded varint": "00 K 00 01 02 bc00",
    "a processor of 2^16": "00 K 00 808004 02 3c",
    "no flags": "80 K 00 01 02 3c 00",
    "a deadline of 0": "80 K 00 01 02 3c 02 00",
    "a linked issue": "81 K 00 01 02 3c 01",
    "a reference that is not UTF-8": "80 K 00 01 02 3c 10 01 ff",
    "a body that is cut short": "03 K 02 61",
    "a lapse": "09 K 00",
  };
  for (const [what, run] of Object.entries(malformed)) {
    refuses(() => read(run), "claims", what);
  }
  refuses(() => read("07 K 8180808080808010"), "form", "an accept of the hold at 2^53+1");
});

test("a version that is not known is named as the reason", () => {
  const later = (name: string) => vector(name).replace(/"version": \d+/, '"version": 99');
  assert.throws(() => new Verifier(later("genesis.json")), /must be of version/);
  assert.throws(() => verifier.verify(later("receipt-transfer.json")), /must be of version/);
});

test("text that is no receipt is refused like any other forgery", () => {
  const deep = `{"proof":${"[".repeat(100_000)}${"]".repeat(100_000)}}`;
  for (const text of ["", "null", "[]", "{}", '{"version":3}', deep, vector("receipt-transfer.json").slice(0, -9)]) {
    refuses(() => verifier.verify(text), "form");
  }
});

test("another network's genesis refuses the receipts", () => {
  const other = new Verifier(vector("genesis.json").replace('"testnet"', '"another"'));
  for (const name of receipts) {
    refuses(() => other.verify(vector(name)), "roster", name);
  }
});

test("genesis is refused if a validator has no proof of possession", () => {
  const genesis = JSON.parse(vector("genesis.json"));
  genesis.validators[7].possession = genesis.validators[6].possession;
  refuses(() => new Verifier(JSON.stringify(genesis)), "roster");
});

test("a valid receipt for another transfer is refused", () => {
  const receipt = vector("receipt-return.json");
  const transfer: Transfer = JSON.parse(receipt).transfer;
  const respelt = { key: "00000000-0000-0000-0000-00000000001C", deadline: "2030-01-01T01:01:01.800+01:00" };
  assert.equal(verifier.verifyTransfer(receipt, { ...transfer, ...respelt, linked: false }).outcome, "posted");
  const untyped: object = { deadline: new Date(transfer.deadline!), hold_until: null };
  assert.equal(verifier.verifyTransfer(receipt, { ...transfer, ...untyped }).outcome, "posted");

  const changes: Partial<Transfer>[] = [
    { key: "29" },
    { from: "0:1" },
    { to: "1:1" },
    { amount: "280" },
    { reference: undefined },
    { returns: 5 },
    { deadline: "2030-01-01T00:01:01.800000001Z" },
    { hold_until: transfer.deadline },
    { linked: true },
  ];
  for (const change of changes) {
    refuses(() => verifier.verifyTransfer(receipt, { ...transfer, ...change }), "subject", JSON.stringify(change));
  }
  refuses(() => verifier.verifyTransfer(vector("receipt-accept.json"), transfer), "subject");
});

test("a proof of a balance holds only for its own account", () => {
  const proof = vector("receipt-balance.json");
  const { account, balance, held, frozen, position, time } = JSON.parse(proof);
  assert.deepEqual(verifier.verifyBalance(proof, account), { account, balance, held, frozen, position, time });
  refuses(() => verifier.verifyBalance(proof, "1:1"), "subject");
  refuses(() => verifier.verifyBalance(vector("receipt-accept.json"), account), "subject");
});
