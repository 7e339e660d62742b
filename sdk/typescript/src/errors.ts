import type { Problem, Result } from "./types.js";

/** A gateway refused the request. If a call that submits throws this, that call has submitted nothing. */
export class Refusal extends Error {
  override readonly name = "Refusal";
  /** Never changes its meaning, so branch on this. */
  readonly code: Problem["code"];

  constructor(readonly problem: Problem) {
    super(`${problem.field ? `${problem.field}: ` : ""}${problem.detail} (${problem.code})`);
    this.code = problem.code;
  }
}

/**
 * The call ended while some of its entries may or may not be logged. Send the same entries again, with the same
 * keys: new keys could pay twice. `cause` says why the call ended.
 */
export class InDoubt extends Error {
  override readonly name = "InDoubt";

  constructor(
    /** In the order of the request. Those that are not known are `pending`. */
    readonly results: Result[],
    cause: unknown,
  ) {
    super(`some entries may yet be logged, so send them again with the same keys (${cause})`, { cause });
  }
}
