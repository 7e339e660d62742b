// Ed25519 for operators' approvals, and BLS12-381 for validators' votes.
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import type { Hex } from "./codec.js";

const VOTE_SUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_SUITE = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

const bls = bls12_381.shortSignatures;
const G2 = bls12_381.G2.Point;
type Point = typeof G2.BASE;

/** The library throws on some bytes that are no point of the group. Those are just another bad signature. */
function holds(check: () => boolean): boolean {
  try {
    return check();
  } catch {
    return false;
  }
}

export function signedBy(key: Hex, message: Hex, signature: Hex): boolean {
  return holds(() => ed25519.verify(hexToBytes(signature), hexToBytes(message), hexToBytes(key), { zip215: true }));
}

/** A validator's key. Decompressing one costs far more than adding it to others, so that is done only once. */
export class VoteKey {
  private decompressed?: Point;

  constructor(readonly compressed: Hex) {}

  get point(): Point {
    this.decompressed ??= G2.fromHex(this.compressed);
    return this.decompressed;
  }

  /** Without a proof of possession, a key could be chosen to cancel the others in a sum. */
  isPossessed(proof: Hex): boolean {
    return holds(() => verify(this.point, this.compressed, POSSESSION_SUITE, proof));
  }
}

/** Reports whether a signature is the sum of every key's signature of the message. */
export function votedBy(keys: VoteKey[], message: Hex, signature: Hex): boolean {
  return holds(() => {
    const sum = keys.reduce((total, key) => total.add(key.point), G2.ZERO);
    return verify(sum, message, VOTE_SUITE, signature);
  });
}

function verify(key: Point, message: Hex, suite: string, signature: Hex): boolean {
  return !key.is0() && bls.verify(hexToBytes(signature), bls.hash(hexToBytes(message), suite), key);
}
