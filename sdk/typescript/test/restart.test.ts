import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { mock, test } from "node:test";
import { Verifier } from "../src/index.js";

const vector = (name: string) =>
  readFileSync(new URL(`../../../../docs/vectors/restart/${name}.json`, import.meta.url), "utf8");
const fresh = () => new Verifier(vector("genesis"), { possessionChecked: true });
mock.timers.enable({ apis: ["Date"], now: Date.parse(JSON.parse(vector("order")).as_of) + 60_000 });

test("a receipt that is sealed under a restart order verifies from genesis", () => {
  assert.equal(fresh().verify(vector("receipt-after")).version, 6);
});

for (const source of ["order", "receipt-after"]) {
  test(`whoever knows ${source} believes only the seals under the order`, () => {
    const verifier = fresh().trust(vector(source));
    assert.throws(() => verifier.verify(vector("receipt-lost")), /given up/);
    assert.throws(() => verifier.verify(vector("receipt-kept")), { check: "retired" });
    assert.throws(() => verifier.verify(vector("receipt-lost-seal")), { check: "retired" });
    assert.deepEqual(verifier.verify(vector("receipt-reissued")), fresh().verify(vector("receipt-kept")));
  });
}

test("an order of protocol 7 must say what it leaves out", () => {
  const dated = (name: string) => vector(`../restart-7/${name}`);
  const verifier = () => new Verifier(dated("genesis"), { possessionChecked: true });
  assert.equal(verifier().trust(dated("order")).verify(dated("receipt-after")).version, 7);
  const order = JSON.parse(dated("order"));
  delete order.amendments[0].left_out;
  assert.throws(() => verifier().trust(JSON.stringify(order)), { check: "roster" });
});
