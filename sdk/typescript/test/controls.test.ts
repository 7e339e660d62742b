import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { mock, test } from "node:test";
import { InvalidProof, Verifier } from "../src/index.js";

const folder = new URL("../../../../docs/vectors/controls/", import.meta.url);
const vector = (name: string) => readFileSync(new URL(name, folder), "utf8");
const verifier = () => new Verifier(vector("genesis.json"), { possessionChecked: true });
const permit = vector("receipt-permit-posted.json");
mock.timers.enable({ apis: ["Date"], now: Date.parse(JSON.parse(permit).time) });

test("the receipts of closures, permits and limits prove what they show", () => {
  const receipts = readdirSync(folder).filter((name) => name.startsWith("receipt-"));
  assert.equal(receipts.length, 7);
  for (const name of receipts) {
    const { proof: _, ...claims } = JSON.parse(vector(name));
    assert.deepEqual(verifier().verify(vector(name)), claims, name);
  }
});

test("neither a permit's account nor an amendment's limit can be changed", () => {
  for (const forged of [permit.replace('"0:1"', '"65535:1"'), permit.replace('"600"', '"601"')]) {
    assert.throws(() => verifier().verify(forged), InvalidProof);
  }
});
