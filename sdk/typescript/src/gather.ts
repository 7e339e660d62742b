// Sends the transfers of many `pay` calls in one request, which costs Node a millisecond however few it has.
// Each call still ends as it would have alone: it gets its own result, its own refusal, or its own doubt.
import { InDoubt, Refusal } from "./errors.js";
import { isFinal, pendingResult, type FinalResult } from "./submit.js";
import { Watchdog } from "./transport.js";
import type { Result } from "./types.js";
import { normalKey } from "./verify/text.js";

/** One transfer, as JSON. */
export interface Written {
  key: string;
  text: string;
}

interface Call extends Written {
  resolve(result: FinalResult): void;
  reject(error: unknown): void;
}

interface Batch {
  calls: Call[];
  characters: number;
  timer: ReturnType<typeof setTimeout>;
}

/** At three bytes a character, these stay within the megabyte that a stock proxy takes. */
const [maxCalls, maxCharacters] = [1000, 256 << 10];
/** How long a call waits for others while a request is under way. */
const lingerMs = 5;
/** A version 7 UUID. */
const datedKey = /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab]/;

export class Gatherer {
  /** Only calls with the same signal can share a request, since an abort must stop its retries. */
  private readonly batches = new Map<AbortSignal | undefined, Batch>();
  private underWay = 0;

  constructor(
    private readonly send: (transfers: Written[], signal: AbortSignal) => Promise<Result[]>,
    private readonly timeoutMs: number,
  ) {}

  pay(transfer: Written, signal: AbortSignal | undefined): Promise<FinalResult> {
    signal?.throwIfAborted();
    return new Promise((resolve, reject) => {
      const open = this.batches.get(signal);
      if (open && (open.calls.length === maxCalls || open.characters + transfer.text.length > maxCharacters)) {
        void this.flush(signal);
      }
      const batch = this.batches.get(signal) ?? {
        calls: [],
        characters: 0,
        timer: setTimeout(() => this.flush(signal), this.underWay > 0 ? lingerMs : 0),
      };
      batch.calls.push({ ...transfer, resolve, reject });
      batch.characters += transfer.text.length;
      this.batches.set(signal, batch);
    });
  }

  private async flush(signal: AbortSignal | undefined): Promise<void> {
    const { calls, timer } = this.batches.get(signal)!;
    this.batches.delete(signal);
    clearTimeout(timer);
    const watchdog = new Watchdog(signal);
    watchdog.arm(this.timeoutMs);
    this.underWay++;
    // A gateway that is learning takes a request only if all of its keys are dated.
    const kinds = [true, false].map((dated) => calls.filter(({ key }) => datedKey.test(normalKey(key)) === dated));
    await this.settleEach(kinds, watchdog.signal);
    this.underWay--;
    watchdog.close();
  }

  private async settleEach(groups: Call[][], signal: AbortSignal, doubted = false): Promise<void> {
    await Promise.all(groups.map((calls) => calls.length > 0 && this.settle(calls, signal, doubted)));
  }

  /**
   * A call that has its result is not sent again. A gateway refuses a request whole, so each half is then sent by
   * itself, until the calls at fault are alone. If an earlier attempt may have arrived, no refusal ends the doubt.
   */
  private async settle(calls: Call[], parent: AbortSignal, doubted: boolean): Promise<void> {
    const leftOpen = (results: Result[]) =>
      calls.filter((call, i) => {
        const result = results[i]!;
        return isFinal(result) ? void call.resolve(result) : true;
      });
    const own = new Watchdog(parent); // or Node would warn of so many listeners to one signal
    try {
      await this.settleEach([leftOpen(await this.send(calls, own.signal))], own.signal, true);
    } catch (error) {
      const [open, cause] = error instanceof InDoubt ? [leftOpen(error.results), error.cause] : [calls, error];
      doubted ||= !(error instanceof Refusal);
      if (calls.length === 1 || parent.aborted || (cause instanceof Refusal && cause.code === "unauthenticated")) {
        open.forEach((call) => call.reject(doubted ? new InDoubt([pendingResult(call.key)], cause) : cause));
      } else {
        await this.settleEach([open.slice(0, open.length >> 1), open.slice(open.length >> 1)], own.signal, doubted);
      }
    } finally {
      own.close();
    }
  }
}
