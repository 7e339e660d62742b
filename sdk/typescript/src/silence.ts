// A gateway that is frozen, or whose machine has gone, closes no connection and says nothing. Nor does a sound one while
// the log is slow, so it is asked for /healthz while calls wait. It is given up only if that is not answered either, and
// a standby is ready: on a link that is congested, neither answers.

const ASK_EVERY_MS = 600;
const PATIENCE_MS = 1200;

/** Gives the status of a path at a gateway, or 0 if none comes. */
type Ask = (gateway: number, path: string, signal: AbortSignal) => Promise<number>;

/** Watches one gateway of several while attempts wait for it. */
export class Vigil {
  private readonly waiting = new Set<(reason: Error) => void>();
  private timer?: ReturnType<typeof setTimeout>;
  private asking?: AbortController;

  constructor(
    private readonly gateway: number,
    private readonly standbys: number[],
    private readonly ask: Ask,
  ) {}

  /** Calls `abort` if the gateway falls silent before the attempt has ended. */
  begin(abort: (reason: Error) => void): void {
    this.waiting.add(abort);
    if (this.waiting.size === 1) {
      this.restart();
    }
  }

  end(abort: (reason: Error) => void, answered: boolean): void {
    if (this.waiting.delete(abort) && (answered || this.waiting.size === 0)) {
      this.restart();
    }
  }

  private restart(): void {
    clearTimeout(this.timer);
    this.asking?.abort();
    this.timer = this.asking = undefined;
    if (this.waiting.size > 0) {
      this.timer = setTimeout(() => this.check(), ASK_EVERY_MS);
    }
  }

  private check(): void {
    const { signal } = (this.asking = new AbortController());
    let standbyIsReady = false;
    this.timer = setTimeout(() => {
      for (const standby of this.standbys) {
        void this.ask(standby, "/readyz", signal).then((status) => (standbyIsReady ||= status === 200));
      }
      this.timer = setTimeout(() => this.judge(standbyIsReady), (2 * PATIENCE_MS) / 3);
    }, PATIENCE_MS / 3);
    // One that refuses the connection may be stopping, and is then about to answer.
    void this.ask(this.gateway, "/healthz", signal).then(() => signal.aborted || this.restart());
  }

  private judge(standbyIsReady: boolean): void {
    if (standbyIsReady) {
      this.waiting.forEach((abort) => abort(new Error("the gateway has fallen silent, and its standby has not")));
    }
    this.restart();
  }
}
