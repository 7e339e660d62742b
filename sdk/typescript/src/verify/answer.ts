// A gateway's answer with receipts, whole or in the form of "Shared receipts" in docs/reference/formats.md.
import type { Claims } from "../types.js";
import { checkClaims, claimsOf, RUN_LENGTH } from "./claims.js";
import { bytes, digest, hash, list, struct, text, u32, u64, unlessEmpty, type Hex } from "./codec.js";
import { readProof, type Proof } from "./formats.js";
import { FANOUT, hashLeaf } from "./inclusion.js";
import { demand } from "./invalid.js";
import { parseObject, type Json, type JsonObject } from "./json.js";
import { normalKey } from "./text.js";

/** Checks all of a whole receipt. */
type Verify = (receipt: JsonObject) => Claims;

/** Proofs that are known to hold, by position. A leaf's may have a neighbour's path. */
type Proved = Map<bigint, Proof>;

const MultiPath = struct({ indexes: list(u32), leaves: u32, siblings: unlessEmpty(list(hash), []) });

/** Returns what is proved of each result, or undefined for one that is not committed. */
export function checkAnswer(answer: JsonObject, verify: Verify): (Claims | undefined)[] {
  demand(without(answer, "results", "shared", "behind").size === 0, "form", "this is not a gateway's answer");
  const proved: Proved = new Map();
  if (answer.has("shared")) {
    const shared = objectOf(answer.get("shared"), "shared");
    demand(shared.size === 1, "form", "shared may have only blocks");
    for (const block of objectsOf(shared.get("blocks"), "blocks")) {
      objectsOf(block.get("groups"), "groups").forEach((group) => checkGroup(block, group, verify, proved));
    }
  }
  return objectsOf(answer.get("results"), "results").map((result, i) => {
    const at = `results[${i}]`;
    const key = text.read(result.get("key"), `${at}.key`);
    demand(normalKey(text.read(result.get("key_as_given") ?? key, at)) === key, "claims", `${at} has two keys`);
    const stated = without(result, "key_as_given", "receipt");
    if (result.get("status") !== "committed") {
      demand(stated.size === 2 && !result.has("receipt"), "claims", `${at} is not committed, and may state nothing`);
      return undefined;
    }
    const claims = result.has("receipt")
      ? verify(objectOf(result.get("receipt"), `${at}.receipt`))
      : sharedClaims(proved, u64.read(result.get("position"), `${at}.position`));
    if (claims.entry?.kind === "open") {
      stated.delete("account"); // no receipt shows it
    }
    const { position, outcome, time } = claims;
    checkClaims(
      stated,
      { key: (claims.transfer ?? claims.entry)?.key, status: "committed", position, outcome, time },
      at,
    );
    return claims;
  });
}

function sharedClaims(proved: Proved, position: bigint): Claims {
  const proof = proved.get(position);
  demand(proof, "claims", `the answer has no receipt of position ${position}`);
  return claimsOf(proof, position);
}

/** Verifies one whole receipt for each run or lapse, and one for all the leaves, whose path depends on every other. */
function checkGroup(block: JsonObject, group: JsonObject, verify: Verify, proved: Proved): void {
  const check = (common: JsonObject, own: JsonObject): Proof => {
    const fields = [...without(block, "version", "groups"), ...common, ...own];
    const json = new Map(fields);
    demand(json.size === fields.length, "form", "a field of a shared receipt is given twice");
    const proof = readProof(new Map(block).set("proof", json));
    const position = positionsOf(proof)[0]!;
    verify(parseObject(JSON.stringify(claimsOf(proof, position))).set("proof", json));
    return proof;
  };
  let proofs: Proof[];
  if (group.has("leaves")) {
    const leaves = list(bytes).read(group.get("leaves"), "leaves");
    const own = new Map<string, Json>().set("leaf_path", firstPath(leaves, group.get("leaves_path")));
    const first = check(without(group, "leaves", "leaves_path"), own.set("leaf", leaves[0]!));
    proofs = leaves.map((leaf) => ({ ...first, leaf }));
  } else {
    const quotes = group.has("runs") ? objectsOf(group.get("runs"), "runs") : [new Map()];
    proofs = quotes.map((quote) => check(without(group, "runs"), quote));
  }
  for (const proof of proofs) {
    positionsOf(proof).forEach((position) => proved.set(position, proof));
  }
}

/** Lists the positions of which a proof speaks. There is at least one. */
function positionsOf(proof: Proof): bigint[] {
  if ("leaf" in proof) {
    return [BigInt(`0x0${proof.leaf.slice(2 * 17, 2 * 25)}`)];
  }
  if ("lapse" in proof) {
    return [proof.header.position - BigInt(proof.lapse.path.leaves - proof.lapse.path.index - 1)];
  }
  const start = proof.run_path.index * RUN_LENGTH;
  const length = Math.max(1, Math.min(RUN_LENGTH, proof.bundle.count - start));
  return Array.from({ length }, (_, i) => proof.result.first + BigInt(start + i));
}

/** Goes up the wide tree from all the leaves, and returns the JSON of the first one's path. */
function firstPath(leaves: Hex[], json: Json | undefined): JsonObject {
  const path = MultiPath.read(json, "leaves_path");
  const ascend = path.indexes.every((index, i) => index < (path.indexes[i + 1] ?? path.leaves));
  demand(ascend && leaves.length > 0 && leaves.length === path.indexes.length, "inclusion", "leaves lack their places");
  let known = new Map(path.indexes.map((index, i) => [index, hashLeaf(leaves[i]!)]));
  let used = 0;
  const siblings: Hex[] = [];
  for (let width = path.leaves; width > 1; width = Math.ceil(width / FANOUT)) {
    const parents = new Map<number, Hex>();
    for (const index of known.keys()) {
      const start = index - (index % FANOUT);
      if (parents.has(start / FANOUT)) {
        continue;
      }
      const children = Array.from({ length: Math.min(FANOUT, width - start) }, (_, i) => {
        const child = known.get(start + i) ?? path.siblings[used++];
        demand(child, "inclusion", "a path has too few siblings");
        return child;
      });
      if (parents.size === 0) {
        siblings.push(...children.filter((_, i) => start + i !== index));
      }
      parents.set(start / FANOUT, digest("branch", ...children));
    }
    known = parents;
  }
  demand(used === path.siblings.length, "inclusion", "a path has a sibling left over");
  const first = new Map<string, Json>().set("index", BigInt(path.indexes[0]!)).set("leaves", BigInt(path.leaves));
  return siblings.length > 0 ? first.set("siblings", siblings) : first;
}

function objectOf(json: Json | undefined, at: string): JsonObject {
  demand(json instanceof Map, "form", `${at} must be an object`);
  return json;
}

function objectsOf(json: Json | undefined, at: string): JsonObject[] {
  demand(Array.isArray(json), "form", `${at} must be a list`);
  return json.map((item) => objectOf(item, `each of ${at}`));
}

function without(object: JsonObject, ...names: string[]): JsonObject {
  const rest = new Map(object);
  names.forEach((name) => rest.delete(name));
  return rest;
}
