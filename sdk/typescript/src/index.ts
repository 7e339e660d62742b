export {
  Gateway,
  newKey,
  type Answered,
  type BulkOptions,
  type CallOptions,
  type FinalResult,
  type ReceiptOptions,
} from "./gateway.js";
export { InDoubt, Refusal } from "./errors.js";
export type { GatewayOptions } from "./transport.js";
export { InvalidProof, type Check } from "./verify/invalid.js";
export {
  logHashOf,
  Verifier,
  type ProvedBalance,
  type VerifierOptions,
  type VerifyOptions,
} from "./verify/verifier.js";
export type * from "./types.js";
