// Who may vote and who may amend: "Genesis and the roster" in docs/reference/formats.md.
import { digest, type Hex } from "./codec.js";
import { Amendment, Genesis, Terms, type Validator } from "./formats.js";
import { demand } from "./invalid.js";
import { signedBy, VoteKey } from "./signatures.js";

/** Genesis with some amendments applied. It never changes. */
export interface Roster {
  readonly network: Hex;
  readonly hash: Hex;
  /** What its votes are signed under: the network, or the hash of the roster that the last restart order made. */
  readonly incarnation: Hex;
  /** Its last amendment's restart order, if that is one. */
  readonly order?: Amendment["restart"];
  /** By number. A validator that was removed has no key, and its number is never given to another. */
  readonly validators: readonly (VoteKey | undefined)[];
  /** The operator of each validator. */
  readonly operatorOf: readonly number[];
  readonly operators: readonly Hex[];
  readonly threshold: number;
  /** The version of the headers that it seals. */
  readonly protocol: number;
}

export function found(genesis: Genesis, checkPossession: boolean): Roster {
  const network = digest("genesis", Genesis.encode(genesis));
  return withReachableThreshold({
    network,
    hash: network,
    incarnation: network,
    validators: genesis.validators.map((validator, id) => keyOf(validator, id, checkPossession)),
    operatorOf: genesis.validators.map((validator) => validator.operator),
    operators: genesis.operators.map((operator) => operator.key),
    threshold: genesis.threshold,
    protocol: "protocol" in genesis ? genesis.protocol : 3,
  });
}

/** The operators whose approvals count. From protocol 4 on, those are the ones with a validator in the fleet. */
function approversOf(roster: Roster): Set<number> {
  const active = roster.operatorOf.filter((_, id) => roster.validators[id] !== undefined);
  return new Set(roster.protocol < 4 ? roster.operators.keys() : active);
}

function withReachableThreshold(roster: Roster): Roster {
  return { ...roster, threshold: Math.min(roster.threshold, approversOf(roster).size) };
}

function keyOf(validator: Validator, id: number, checkPossession: boolean): VoteKey | undefined {
  if (validator.removed) {
    return undefined;
  }
  const key = new VoteKey(validator.vote_key);
  const possessed = !checkPossession || key.isPossessed(validator.possession);
  demand(possessed, "roster", `validator ${id} has no valid proof of possession`);
  return key;
}

/**
 * Returns the roster after each amendment of a history. `known` is what it returned for another history. A hash
 * covers an amendment's approvals and all that came before it, so where the hashes agree nothing is checked again.
 */
export function follow(founding: Roster, amendments: Amendment[], known: readonly Roster[]): Roster[] {
  const rosters: Roster[] = [];
  for (const [i, amendment] of amendments.entries()) {
    const before = rosters.at(-1) ?? founding;
    demand(amendment.previous === before.hash, "roster", `amendment ${i + 1} does not follow the roster before it`);
    const hash = digest("amendment", Amendment.encode(amendment));
    const same = known[i];
    rosters.push(same?.hash === hash ? same : amend(before, amendment, hash));
  }
  return rosters;
}

function amend(roster: Roster, amendment: Amendment, hash: Hex): Roster {
  checkApprovals(roster, amendment);
  const protocol = amendment.protocol || roster.protocol;
  demand(!amendment.protocol || protocol > roster.protocol, "roster", "an amendment can only raise the protocol");
  demand(roster.protocol >= 4 || !amendment.new_operators.length, "roster", "no operator can join before protocol 4");
  demand(roster.protocol >= 6 || !amendment.limits.length, "roster", "no limit can be set before protocol 6");
  const validators = [...roster.validators];
  const operatorOf = [...roster.operatorOf];
  for (const change of amendment.validators) {
    const mayChange = change.id === validators.length || validators[change.id] !== undefined;
    demand(mayChange, "roster", `validator ${change.id} is neither in the fleet nor the next to join`);
    validators[change.id] = keyOf(change, change.id, true);
    operatorOf[change.id] = change.operator;
  }
  const operators = [...roster.operators];
  for (const { id, key } of amendment.operators) {
    demand(id < operators.length, "roster", `there is no operator ${id} to give a key`);
    operators[id] = key;
  }
  const threshold = amendment.threshold || roster.threshold;
  operators.push(...amendment.new_operators.map((operator) => operator.key));
  const order = amendment.restart;
  demand(!order || protocol >= 6, "roster", "a restart order needs protocol 6");
  demand(
    !amendment.left_out === !(order && protocol >= 7),
    "roster",
    "a restart order of protocol 7, and nothing else, says what it leaves out",
  );
  const incarnation = order ? hash : roster.incarnation;
  const next = { ...roster, hash, incarnation, order, validators, operatorOf, operators, threshold };
  const approvers = approversOf(next).size;
  const isMajority = 2 * threshold > approvers && amendment.threshold <= approvers && approvers > 0;
  demand(isMajority, "roster", `the threshold must be a majority of the ${approvers} operators`);
  return withReachableThreshold({ ...next, protocol });
}

function checkApprovals(roster: Roster, amendment: Amendment): void {
  const count = amendment.approvals.length;
  demand(count >= roster.threshold, "roster", `${count} operators approved an amendment, but ${roster.threshold} must`);
  const terms = digest("terms", Terms.encode(amendment));
  const unheard = approversOf(roster);
  for (const { operator, signature } of amendment.approvals) {
    const key = roster.operators[operator];
    const valid = key !== undefined && unheard.delete(operator) && signedBy(key, terms, signature);
    demand(valid, "roster", `the approval of operator ${operator} is repeated or forged, or does not count`);
  }
}
