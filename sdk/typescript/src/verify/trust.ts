// The light client: "Trust" in docs/reference/formats.md.
import { digest, hash, list, struct, u64, type Value } from "./codec.js";
import { Amendment, Header, type Certificate, type Genesis } from "./formats.js";
import { demand } from "./invalid.js";
import type { JsonObject } from "./json.js";
import { follow, type Roster } from "./roster.js";
import { faults, fleetOf, quorum, signersOf } from "./votes.js";

const DEFAULT_PERIOD_MS = 14 * 24 * 3600 * 1000;
/** The most by which a fast clock can lengthen the trust in an anchor. */
const MAX_SKEW_MS = 10 * 60 * 1000;

const Mark = struct({ height: u64, position: u64, header: hash });
type Mark = Value<typeof Mark>;

function markOf(header: Header): Mark {
  return { height: header.height, position: header.position, header: digest("header", Header.encode(header)) };
}

function milliseconds(nanoseconds: bigint): number {
  return Number(nanoseconds / 1_000_000n);
}

/** What a verifier believes of the roster. A history is the roster after each amendment, as `follow` gives it. */
export class Trust {
  private history: Roster[] = [];
  /** A header of the log, above which no earlier roster has sealed any. */
  private since: Mark | undefined;
  /** The last time at which the roster is known not to have been replaced, in Unix milliseconds. */
  private asOf: number;
  private readonly period: number;

  constructor(
    readonly founding: Roster,
    genesis: Genesis,
  ) {
    this.asOf = "founded_ns" in genesis ? milliseconds(genesis.founded_ns) : -Infinity;
    this.period = "trust_period_ns" in genesis ? milliseconds(genesis.trust_period_ns) : DEFAULT_PERIOD_MS;
  }

  get amendments(): number {
    return this.history.length;
  }

  /** Applies amendments to the known roster that has a hash. */
  follow(amendments: Amendment[], from = this.founding.hash): Roster[] {
    const omitted = this.upTo(this.history, from);
    const start = this.last(omitted);
    demand(
      start.hash === from,
      "roster",
      "it belongs to another network or roster, or leaves out amendments that this verifier lacks",
    );
    return [...omitted, ...follow(start, amendments, this.history.slice(omitted.length))];
  }

  /** Cuts a history off after a roster. It is empty if it lacks that one. */
  upTo(history: Roster[], roster: string): Roster[] {
    return history.slice(0, history.findIndex(({ hash }) => hash === roster) + 1);
  }

  last(history: Roster[]): Roster {
    return history.at(-1) ?? this.founding;
  }

  addAnchor(anchor: JsonObject): void {
    demand(anchor.has("sum"), "form", "this is neither a receipt nor an anchor with a date");
    const history = this.follow(list(Amendment).read(anchor.get("amendments") ?? [], "amendments"));
    const since = anchor.has("since") ? Mark.read(anchor.get("since"), "since") : undefined;
    const asOf = Date.parse(String(anchor.get("as_of")));
    demand(asOf > 0, "form", "the anchor has no date");
    const mark = Mark.encode(since ?? { height: 0n, position: 0n, header: "00".repeat(32) });
    const sum = digest("landmark", this.last(history).hash, mark, u64.encode(BigInt(Math.floor(asOf / 1000))));
    demand(sum === anchor.get("sum"), "form", "the anchor is damaged, or of another network");
    demand(asOf - Date.now() <= MAX_SKEW_MS, "form", "the anchor is dated in the future, so some clock is wrong");
    this.join(history, since, asOf);
  }

  /** Takes a header that is known to be of the log. None counts as later than now. */
  addHeader(history: Roster[], header: Header): void {
    const since = history.length > 0 ? markOf(header) : undefined;
    this.join(history, since, Math.min(milliseconds(header.time_ns), Date.now()));
  }

  /** Keeps the later roster, as of the last time that is given for it. */
  private join(history: Roster[], since: Mark | undefined, asOf: number): void {
    this.demandSameLog(history);
    if (history.length > this.history.length) {
      [this.history, this.since, this.asOf] = [history, since, asOf];
    } else if (history.length === this.history.length) {
      this.asOf = Math.max(this.asOf, asOf);
      if (since && !(this.since && this.since.height <= since.height)) {
        this.since = since;
      }
    }
  }

  private demandSameLog(history: Roster[]): void {
    const last = Math.min(history.length, this.history.length) - 1;
    demand(history[last]?.hash === this.history[last]?.hash, "roster", "its amendments are not those of the log");
  }

  /** Tells whether a restart order has given up a header. */
  givesUp(history: Roster[], header: Header): boolean {
    this.demandSameLog(history);
    for (let count = this.history.length; count > history.length; count--) {
      const order = this.history[count - 1]?.order;
      if (order) {
        const kept = header.height < order.height || markOf(header).header === order.header;
        if (!kept || history.length > order.in_force) {
          return true;
        }
        count = Math.min(count, order.in_force + 1); // the orders between those two are void
      }
    }
    return false;
  }

  /** Refuses a header that cannot be of the trusted log. */
  admit(history: Roster[], header: Header): void {
    demand(!this.givesUp(history, header), "roster", `operators have given up header ${header.height}`);
    const since = this.since;
    if (since) {
      const same = header.height !== since.height || markOf(header).header === since.header;
      demand(same, "roster", `the log has another header ${header.height}`);
      const earlier = header.height <= since.height && header.position <= since.position;
      demand(earlier || history.length >= this.history.length, "roster", "a roster that had been replaced sealed it");
    }
  }

  /** Refuses a checked seal that does not prove its header now. One that does renews the trust. */
  confirm(history: Roster[], header: Header, seal: Certificate): void {
    const remedy = "call trust() with a recent anchor, such as your own gateway's";
    demand(Date.now() - this.asOf <= this.period, "expired", `the roster may have been replaced long ago: ${remedy}`);
    if (history.length >= this.history.length) {
      this.addHeader(history, header);
      return;
    }
    const [sealer, later] = [this.last(history), this.last(this.history)];
    const size = fleetOf(sealer).length;
    const signers = [...signersOf(seal, "seal", sealer)];
    const kept = signers.filter(([id, key]) => later.validators[id]?.compressed === key.compressed).length;
    const restarted = sealer.incarnation !== later.incarnation;
    const honest = restarted ? 0 : kept - faults(Math.max(size, fleetOf(later).length));
    const recent = Date.now() - milliseconds(header.time_ns) <= this.period;
    const stands = honest >= quorum(size) - faults(size) || (honest > 0 && recent);
    demand(stands, "retired", "a former fleet sealed it, so it needs a logHash to confirm it");
  }
}
