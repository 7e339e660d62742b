// Sends the transfers of many `pay` calls in one request, which costs Node a millisecond however few it has.
// Each call still ends as it would have alone: it gets its own result, its own refusal, or its own doubt.
import { InDoubt, Refusal } from "./errors.js";
import { pendingResult, type FinalResult } from "./submit.js";
import { Watchdog } from "./transport.js";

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

export class Gatherer {
  /** Only calls with the same signal can share a request, since an abort must stop its retries. */
  private readonly batches = new Map<AbortSignal | undefined, Batch>();
  private underWay = 0;

  constructor(
    private readonly send: (transfers: Written[], signal: AbortSignal) => Promise<FinalResult[]>,
    private readonly timeoutMs: number,
  ) {}

  pay(transfer: Written, signal: AbortSignal | undefined): Promise<FinalResult> {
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
    await this.settle(calls, watchdog.signal);
    this.underWay--;
    watchdog.close();
  }

  /**
   * A gateway refuses a request whole, so each half is then sent by itself, until the calls at fault are alone.
   * If an earlier attempt may have arrived, neither a refusal nor `forgotten` ends the doubt.
   */
  private async settle(calls: Call[], parent: AbortSignal, earlier?: InDoubt): Promise<void> {
    const doubt = (call: Call, cause: unknown) => call.reject(new InDoubt([pendingResult(call.key)], cause));
    const answer = (call: Call, result: FinalResult) =>
      earlier && result.status === "forgotten" ? doubt(call, earlier.cause) : call.resolve(result);
    const own = new Watchdog(parent); // or Node would warn of so many listeners to one signal
    try {
      (await this.send(calls, own.signal)).forEach((result, i) => answer(calls[i]!, result));
    } catch (error) {
      const latest = error instanceof InDoubt ? error : undefined;
      latest?.results.forEach((result, i) => result.status !== "pending" && answer(calls[i]!, result as FinalResult));
      const open = calls.filter((_, i) => !latest || latest.results[i]!.status === "pending");
      const [cause, doubted] = [latest ? latest.cause : error, latest ?? earlier];
      if (calls.length === 1 || parent.aborted || (cause instanceof Refusal && cause.code === "unauthenticated")) {
        open.forEach((call) => (doubted ? doubt(call, cause) : call.reject(cause)));
      } else {
        const halves = [open.slice(0, open.length >> 1), open.slice(open.length >> 1)];
        await Promise.all(halves.map((half) => half.length > 0 && this.settle(half, own.signal, doubted)));
      }
    } finally {
      own.close();
    }
  }
}
