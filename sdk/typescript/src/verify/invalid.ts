/** The checks that a receipt must pass, in the order of docs/reference/formats.md. */
export type Check =
  | "form" // the JSON is written in the one way that is allowed
  | "claims" // what is in plain sight is what the proof gives
  | "inclusion" // the entry is under the header
  | "roster" // the header's roster follows from genesis
  | "votes" // a quorum of the fleet sealed and endorsed the header
  | "committee" // a quorum of the slot's committee is in the endorsement
  | "expired" // the verifier knows a roster from within the trust period, or a log hash confirms the receipt
  | "retired" // the keys that sealed it are still in the roster, or a log hash confirms it
  | "subject"; // the receipt is about what the caller asked for

/** A receipt, or a genesis, that does not prove what it claims. */
export class InvalidProof extends Error {
  override readonly name = "InvalidProof";

  constructor(
    readonly check: Check,
    message: string,
  ) {
    super(message);
  }
}

export function demand(condition: unknown, check: Check, message: string): asserts condition {
  if (!condition) {
    throw new InvalidProof(check, message);
  }
}
