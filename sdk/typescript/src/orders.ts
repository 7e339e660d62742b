// Keeps a caller that knows of a restart order from believing a gateway that has missed it. One that is cut off still
// answers for the keys of lost blocks.

/** A restart order leaves out at least so many positions. */
const POSITION_STEP = 1e12;

export class Orders {
  /** Those that the log is known to have passed. */
  private steps = 0;
  /** By gateway, the steps that it has shown to have passed. */
  private readonly passed: number[] = [];

  /** A gateway that has missed an order cannot be ready, since the log that it follows has stopped. */
  constructor(private readonly isReady: (gateway: number, signal: AbortSignal) => Promise<boolean>) {}

  /** Throws if a gateway may not know of the last order. An answer with a position from after it shows that it does. */
  async check(gateway: number, answer: string, signal: AbortSignal): Promise<void> {
    for (const [, position] of answer.matchAll(/"position":\s*(\d{13,})/g)) {
      this.pass(gateway, Math.floor(Number(position) / POSITION_STEP));
    }
    const { steps } = this;
    if ((this.passed[gateway] ?? 0) < steps && !(await this.isReady(gateway, signal))) {
      throw new Error("the gateway has not shown that it has the log as operators have restarted it");
    }
    this.pass(gateway, steps);
  }

  private pass(gateway: number, steps: number): void {
    this.passed[gateway] = Math.max(this.passed[gateway] ?? 0, steps);
    this.steps = Math.max(this.steps, steps);
  }
}
