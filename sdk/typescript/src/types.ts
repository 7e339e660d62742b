// The gateway's JSON. The build generates openapi.ts from the gateway's own OpenAPI document.
import type { components, operations } from "./openapi.js";

export type { components, operations, paths } from "./openapi.js";

type Schemas = components["schemas"];

export type Transfer = Schemas["Transfer"];
export type Resolution = Schemas["Resolution"];
export type Freeze = Schemas["Freeze"];
export type Permit = Schemas["Permit"];
export type Closure = Schemas["Closure"];
export type Opening = Schemas["Opening"];
export type Issue = Schemas["Issue"];
export type Redemption = Schemas["Redemption"];
export type Result = Schemas["Result"];
export type Results = Schemas["Results"];
export type Lookup = Schemas["Lookup"];
export type Balance = Schemas["Balance"];
export type Balances = Schemas["Balances"];
export type Position = Schemas["Position"];
export type Participant = Schemas["Participant"];
export type Participants = Schemas["Participants"];
export type Limits = Schemas["Limits"];
export type CheckedReturn = Schemas["CheckedReturn"];
export type Holds = Schemas["Holds"];
export type Payment = Schemas["Payment"];
export type Payments = Schemas["Payments"];
export type NetPositions = Schemas["NetPositions"];
export type Settlement = Schemas["Settlement"];
export type Accounts = Schemas["Accounts"];
export type AccountLine = Schemas["AccountLine"];
export type AccountLines = Schemas["AccountLines"];
export type Profile = Schemas["Profile"];
export type Statement = Schemas["Statement"];
export type Line = Schemas["Line"];
export type LedgerEvent = Schemas["Event"];
export type Health = Schemas["Health"];
export type TokenLimits = Schemas["TokenLimits"];
export type Problem = Schemas["Problem"];
export type Entry = Schemas["Entry"];
export type Hold = Schemas["Hold"];
export type Receipt = Schemas["Receipt"];
export type Outcome = Receipt["outcome"];

/** Chooses the lines of a statement, by position or by time. */
export type Period = Omit<NonNullable<operations["getStatement"]["parameters"]["query"]>, "wait" | "min_position">;

/** Chooses among the processor's accounts. Both ends are included, and either may be left out. */
export type AccountRange = { first?: string; last?: string };

/** What a receipt has in plain sight. */
export type Claims = Omit<Receipt, "proof">;
