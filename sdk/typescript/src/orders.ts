// Keeps a caller that knows of a restart order from believing a gateway that has missed it. One that is cut off still
// answers for the keys of lost blocks.

/** A restart order leaves out at least so many positions. */
const POSITION_STEP = 1e12;

const stepsOf = (position: number) => Math.floor(position / POSITION_STEP);

export class Orders {
  /** Those that the log is known to have passed. */
  private steps = 0;
  /** By gateway, the steps that it has shown to have passed. */
  private readonly passed: number[] = [];

  /** A gateway that has missed an order cannot be ready, since the log that it follows has stopped. */
  constructor(private readonly isReady: (gateway: number, signal: AbortSignal) => Promise<boolean>) {}

  note(position: number): void {
    this.steps = Math.max(this.steps, stepsOf(position));
  }

  /** Throws if all the positions in an answer are from before the last order, and its gateway may not know of that. */
  async check(gateway: number, answer: string, signal: AbortSignal): Promise<void> {
    const { steps } = this;
    if ((this.passed[gateway] ?? 0) >= steps) {
      return;
    }
    const given = Array.from(answer.matchAll(/"position":\s*([1-9]\d*)/g), (match) => stepsOf(Number(match[1])));
    if (given.length === 0) {
      return;
    }
    if (!given.some((step) => step >= steps) && !(await this.isReady(gateway, signal))) {
      throw new Error("the gateway has not shown that it has the log as operators have restarted it");
    }
    this.passed[gateway] = steps;
  }
}
