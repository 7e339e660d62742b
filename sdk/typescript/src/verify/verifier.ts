import type { Balance, Claims, Transfer } from "../types.js";
import { checkClaims, claimsOf } from "./claims.js";
import { digest, u64 } from "./codec.js";
import { Genesis, Header, readProof } from "./formats.js";
import { checkInclusion } from "./inclusion.js";
import { demand } from "./invalid.js";
import { mayEncrypt } from "./memo.js";
import { parseObject } from "./json.js";
import { follow, found, type Roster } from "./roster.js";
import { normalKey, normalTime, withoutLeadingZeros } from "./text.js";
import { checkVotes, standsUnder } from "./votes.js";

export interface VerifierOptions {
  /**
   * Skips the founding validators' proofs of possession, which are slow to check in a large network. Set it only for
   * a genesis file that has passed that check before, here or in `tidewater verify`.
   *
   * With 960 validators it skips about 30 s, and the first receipt then takes 3 s. It is off since a slow start is
   * noticed, and a rogue key is not. See journal/typescript.md.
   */
  possessionChecked?: boolean;
}

export interface VerifyOptions {
  /**
   * The hash of the log up to the receipt's position, from someone whom you trust: `tidewater audit --until`, or
   * `logHashOf` your own gateway's receipt. It confirms a receipt whose signers' keys have been retired.
   *
   * That gain was not measured. It is off since only you can say whom you trust. Give it when a receipt is refused as
   * unconfirmed. See journal/bug-w13-verifiers-and-former-keys.md.
   */
  logHash?: string;
}

/** Returns the hash of the log up to a receipt's position, as the receipt has it. It verifies nothing. */
export function logHashOf(receipt: string): string {
  const json = parseObject(receipt);
  const header = digest("header", Header.encode(readProof(json).header));
  return digest("log", header, u64.encode(u64.read(json.get("position"), "position")));
}

export type ProvedBalance = Balance & Pick<Claims, "time">;

/**
 * Checks receipts and proofs of balances offline, trusting only genesis, and refuses those that contradict the
 * rosters of earlier ones. Every method takes JSON as text, because
 * parsing it first would hide repeated fields. It returns what is proved, or throws InvalidProof.
 */
export class Verifier {
  private readonly founding: Roster;
  /** The rosters of the longest history of amendments that a valid receipt has had. */
  private history: Roster[] = [];
  /** The lowest header that the last of those rosters is known to have sealed. */
  private landmark?: Header;

  /** Takes the text of genesis.json. Get that from the network's operators, and never along with a receipt. */
  constructor(genesis: string, options: VerifierOptions = {}) {
    const json = parseObject(genesis);
    json.set("auditors", json.get("auditors") ?? []);
    this.founding = found(Genesis.read(json, "genesis"), !options.possessionChecked);
  }

  /** The hash of genesis, which names the network. */
  get network(): string {
    return this.founding.network;
  }

  /**
   * Checks a receipt of any kind. A rejected entry has a valid receipt too, and so has someone else's payment: look
   * at the outcome, and at what the entry is.
   */
  verify(receipt: string, { logHash }: VerifyOptions = {}): Claims {
    const json = parseObject(receipt);
    const proof = readProof(json);
    const claims = claimsOf(proof, u64.read(json.get("position"), "position"));
    json.delete("proof");
    checkClaims(json, claims, "receipt");
    checkInclusion(proof);

    const history = follow(this.founding, proof.amendments, this.history);
    const roster = history.at(-1) ?? this.founding;
    demand(proof.header.roster === roster.hash, "roster", "the header belongs to another network or roster");
    checkVotes(proof, roster);
    demand(logHash === undefined || logHash === logHashOf(receipt), "subject", "it is not of the log with that hash");
    this.compare(history, proof.header);
    const stands = logHash !== undefined || standsUnder(proof.seal, roster, this.history.at(-1) ?? this.founding);
    demand(stands, "retired", "keys that have since been retired sealed it, so it needs a logHash to confirm it");
    return claims;
  }

  /**
   * Keys that have left the roster can sign a history that is valid from genesis. So a receipt must also agree with
   * the latest roster of those before it. Only that roster and later ones can change what is remembered.
   */
  private compare(history: Roster[], header: Header): void {
    const shared = Math.min(history.length, this.history.length);
    const sameLog = history[shared - 1]?.hash === this.history[shared - 1]?.hash;
    demand(sameLog, "roster", "its amendments are not those of a receipt that was verified before");
    const known = this.landmark;
    if (known && history.length < this.history.length) {
      const earlier = header.height < known.height && header.position <= known.position;
      demand(earlier && header.time_ns < known.time_ns, "roster", "it is sealed by a roster that had been replaced");
    } else if (!known || history.length > this.history.length || header.height < known.height) {
      [this.history, this.landmark] = [history, header];
    }
  }

  /** Checks that a receipt is valid, and is for exactly this transfer. Its outcome says whether money moved. */
  verifyTransfer(receipt: string, transfer: Transfer, options?: VerifyOptions): Claims {
    const claims = this.verify(receipt, options);
    const proved = claims.transfer;
    demand(proved, "subject", "the receipt is not for a transfer");
    const expected = asInReceipt(transfer, proved.memo);
    for (const name of Object.keys(expected) as (keyof Transfer)[]) {
      demand(proved[name] === expected[name], "subject", `the receipt's transfer differs in "${name}"`);
    }
    return claims;
  }

  /** Checks the proof of this account's balance. A proof stays valid for ever, so see whether its time will do. */
  verifyBalance(proof: string, account: string, options?: VerifyOptions): ProvedBalance {
    const { account: owner, balance, held, frozen, position, time } = this.verify(proof, options);
    demand(balance !== undefined && held !== undefined && frozen !== undefined, "subject", "this proves no balance");
    demand(owner === withoutLeadingZeros(account), "subject", `this proves the balance of ${owner}`);
    return { account: owner, balance, held, frozen, position, time };
  }
}

/** The type names every field, so that one which the gateway gains cannot go uncompared. */
function asInReceipt(transfer: Transfer, loggedMemo: string | undefined): Record<keyof Transfer, unknown> {
  const encrypted = !transfer.raw_memo && mayEncrypt(loggedMemo, transfer.memo);
  return {
    key: normalKey(transfer.key),
    from: withoutLeadingZeros(transfer.from),
    to: withoutLeadingZeros(transfer.to),
    amount: withoutLeadingZeros(transfer.amount),
    reference: transfer.reference || undefined,
    deadline: transfer.deadline && normalTime(transfer.deadline),
    hold_until: transfer.hold_until && normalTime(transfer.hold_until),
    linked: transfer.linked || undefined,
    returns: transfer.returns || undefined,
    memo: encrypted ? loggedMemo : transfer.memo?.toLowerCase() || undefined,
    raw_memo: undefined,
  };
}
