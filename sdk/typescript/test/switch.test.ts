import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { mock, test } from "node:test";
import { logHashOf, Verifier } from "../src/index.js";

const vector = (name: string) =>
  readFileSync(new URL(`../../../../docs/vectors/${name}.json`, import.meta.url), "utf8");
const fresh = () => new Verifier(vector("genesis"), { possessionChecked: true }).trust(vector("switch/receipt-before"));
const dated = vector("switch/dated-genesis");
mock.timers.enable({ apis: ["Date"], now: Number(BigInt(JSON.parse(dated).founded_ns) / 1_000_000n) });

test("receipts verify on both sides of a switch of protocol", () => {
  const verifier = fresh();
  const names = ["upgrade", "after", "operators", "before"];
  const claims = names.map((name) => verifier.verify(vector(`switch/receipt-${name}`)));
  assert.deepEqual(
    claims.map(({ version }) => version),
    [3, 4, 4, 3],
  );
  assert.equal(claims[0]?.entry?.kind, "upgrade");
});

test("a header must be of its roster's protocol", () => {
  assert.throws(() => fresh().verify(vector("switch/forged-early")), /seals only version 3/);
  assert.throws(() => fresh().verify(vector("switch/forged-late")), /seals only version 4/);
});

test("an operator that has left approves nothing", () => {
  assert.throws(() => fresh().verify(vector("switch/forged-leaver")), /approval of operator 0/);
});

test("a receipt under a later seal proves the same, and gives that seal's roster", () => {
  const verifier = fresh();
  assert.deepEqual(verifier.verify(vector("switch/receipt-reissued")), fresh().verify(vector("switch/receipt-after")));
  assert.equal(verifier.knownAmendments, 3);
  assert.throws(() => fresh().verify(vector("switch/forged-history")), { check: "inclusion" });
});

test("the log's hash vouches for no later seal", () => {
  const [verifier, receipt] = [fresh(), vector("switch/receipt-reissued")];
  verifier.verify(receipt, { logHash: logHashOf(receipt) });
  assert.equal(verifier.knownAmendments, 1);
});

test("a receipt may leave out only the amendments that its verifier has", () => {
  const receipt = vector("switch/receipt-abridged");
  assert.throws(() => fresh().verify(receipt), /leaves out amendments/);
  for (const known of ["after", "operators"]) {
    assert.equal(
      fresh()
        .trust(vector(`switch/receipt-${known}`))
        .verify(receipt).outcome,
      "posted",
    );
  }
});

test("a dated genesis begins with its own protocol", () => {
  assert.equal(new Verifier(dated, { possessionChecked: true }).verify(vector("switch/dated-receipt")).version, 4);
});

for (const name of ["draws", "pending"]) {
  test(`the receipt of ${name} verifies under protocol 5`, () => {
    const verifier = new Verifier(vector(`protocol-5/${name}-genesis`), { possessionChecked: true });
    assert.equal(verifier.verify(vector(`protocol-5/${name}-receipt`)).version, 5);
  });
}

for (const { name, fails, receipt } of JSON.parse(vector("switch/dated-cases"))) {
  test(`under protocol 4, ${fails ? "refuses" : "accepts"} ${name}`, () => {
    const verify = () => new Verifier(dated, { possessionChecked: true }).verify(JSON.stringify(receipt));
    if (fails) {
      assert.throws(verify, { check: fails });
    } else {
      assert.deepEqual({ ...verify(), proof: receipt.proof }, receipt);
    }
  });
}

for (const name of ["receipt-transfer", "receipt-lapse"]) {
  test(`the shared form of ${name}, of protocol 3, proves the same`, () => {
    const { proof, ...claims } = JSON.parse(vector(name));
    const { header, seal, endorsement, amendments, run, run_path, ...group } = proof;
    const { version, position, outcome, time } = claims;
    const results = [{ key: (claims.transfer ?? claims.entry).key, status: "committed", position, outcome, time }];
    const answerWith = (runs: object[] | undefined) => {
      const block = { version, header, seal, endorsement, amendments, groups: [{ ...group, runs }] };
      return JSON.stringify({ results, shared: { blocks: [block] } });
    };
    assert.deepEqual(fresh().verifyAnswer(answerWith(run && [{ run, run_path }])), [claims]);
    const forged = [
      { run, run_path },
      { run: `${run}00`, run_path },
    ];
    assert.throws(() => fresh().verifyAnswer(answerWith(forged)), { name: "InvalidProof" });
  });
}
