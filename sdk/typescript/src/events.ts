import { createParser } from "eventsource-parser";
import { Failure, type Transport } from "./transport.js";
import type { LedgerEvent } from "./types.js";

/** An event takes under a kilobyte. */
const MAX_EVENT_LENGTH = 1 << 16;

/** Yields each event after a position exactly once, across any number of connections. */
export async function* events(
  transport: Transport,
  after: number,
  signal: AbortSignal | undefined,
): AsyncGenerator<LedgerEvent, void> {
  for (let failures = 0; !signal?.aborted; failures++) {
    try {
      for await (const event of connect(transport, after, signal)) {
        if (signal?.aborted) {
          return;
        }
        if (event.position > after) {
          after = event.position;
          failures = 0;
          yield event;
        }
      }
    } catch (error) {
      if (!(error instanceof Failure)) {
        throw error;
      }
      if (!error.passing) {
        throw error.cause;
      }
      await transport.pause(failures, error, signal);
    }
  }
}

/**
 * Yields the events of one connection. It reads on only when they have been taken, so nothing piles up behind a
 * slow consumer. An event that the connection's end cuts short is dropped, and one that cannot be read is an error:
 * passing over it would leave a gap.
 */
async function* connect(transport: Transport, after: number, signal: AbortSignal | undefined) {
  const decoder = new TextDecoder();
  const complete: string[] = [];
  const parser = createParser({
    maxBufferSize: MAX_EVENT_LENGTH,
    onEvent: ({ data }) => complete.push(data),
    onError(error) {
      throw error;
    },
  });
  for await (const chunk of transport.stream({ path: "/v1/events", query: { after } }, signal)) {
    parser.feed(decoder.decode(chunk, { stream: true }));
    for (const data of complete.splice(0)) {
      const event: LedgerEvent = JSON.parse(data);
      if (!Number.isSafeInteger(event.position)) {
        throw new Error("the gateway sent an event with no position");
      }
      yield event;
    }
  }
}
