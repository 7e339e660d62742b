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
