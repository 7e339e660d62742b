// Failover and shared requests, in simulated time. The table of cases is the one that the Go caller is held to.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { Gateway, InDoubt, newKey, Refusal, type Transfer } from "../src/index.js";

const table = new URL("../../../../internal/service/gateway/api/testdata/failover.json", import.meta.url);
const refusals: Record<string, number> = {
  undated_key: 400,
  invalid_amount: 400,
  unauthenticated: 401,
  overloaded: 429,
  learning: 503,
};

/** Starts a simulated clock, and gives a function that runs it until a promise is settled. */
function simulate(t: TestContext) {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  t.mock.timers.enable({ apis: ["setTimeout"] });
  return async <T>(call: Promise<T>) => {
    let done = false;
    call.then(
      () => (done = true),
      () => (done = true),
    );
    for (await new Promise(setImmediate); !done; await new Promise(setImmediate)) {
      now += 50;
      t.mock.timers.tick(50);
    }
    return call;
  };
}

const aborted = (signal: AbortSignal) =>
  new Promise<never>((_, reject) => signal.addEventListener("abort", () => reject(signal.reason)));

function refuse(code: string): Response {
  const status = refusals[code]!;
  return Response.json({ type: `urn:tidewater:problem:${code}`, status, code, detail: code }, { status });
}

/** Gateways that do as they are told with a request's transfers. Each one's host is its place. */
function scripted(count: number, script: (place: number, sent: Transfer[]) => string | string[]): Gateway {
  const fetch: typeof globalThis.fetch = async (input, init) => {
    const [{ host, pathname }, signal] = [input as URL, init!.signal!];
    const sent: Transfer[] = init!.body ? JSON.parse(init!.body as string).transfers : [];
    const does = script(Number(host.slice(1)), sent);
    const probe = !pathname.startsWith("/v1/");
    if (typeof does !== "string") {
      return Response.json({ results: sent.map(({ key }, i) => ({ key, status: does[i] })) });
    } else if (does === "stopped" || does === "hang_up") {
      throw new TypeError("fetch failed", { cause: { code: does === "stopped" ? "ECONNREFUSED" : "UND_ERR_SOCKET" } });
    } else if (does === "frozen" || (does === "freezes" && probe)) {
      return aborted(signal);
    } else if (does === "freezes") {
      return new Response(new ReadableStream({ pull: () => aborted(signal) })); // after its answer's header
    } else if (does === "proxy_502" || (does.startsWith("proxy_") && !probe)) {
      return new Response("", { status: Number(does.slice("proxy_".length)) });
    } else if (probe) {
      return new Response("", { status: pathname === "/readyz" && ["learning", "behind"].includes(does) ? 503 : 200 });
    } else if (pathname === "/v1/events") {
      return new Response('data: {"position": 1}\n\n');
    } else if (does in refusals) {
      return refuse(does);
    }
    const status = does === "behind" ? "pending" : does;
    return Response.json({ results: sent.map(({ key }) => ({ key, status })), behind: does === "behind" });
  };
  const url = Array.from({ length: count }, (_, place) => `https://g${place}`);
  return new Gateway({ url, token: "token", fetch, timeoutMs: 20_000 });
}

const always = (gateways: string[]) => scripted(gateways.length, (place) => gateways[place]!);
const transfer = (key: string): Transfer => ({ key, from: "0:0", to: "1:0", amount: "5" });

/** Gives how a call ends, in the words of the table. */
function endOf(call: Promise<{ status: string }>): Promise<string> {
  return call.then(
    ({ status }) => status,
    (error) => {
      assert.ok(error instanceof InDoubt || error instanceof Refusal, String(error));
      return error instanceof Refusal && ![429, 503].includes(error.problem.status) ? error.code : "open";
    },
  );
}

/** Gives whole numbers below a bound, which the seed decides. */
function seeded(seed: number) {
  return (bound: number) => (seed = (seed * 48271) % 2147483647) % bound;
}

test("the table of failovers", async (t) => {
  const run = simulate(t);
  const cases: { gateways: string[]; ends: string }[] = JSON.parse(readFileSync(table, "utf8")).cases;
  const ended = cases.map(async ({ gateways }) => ({
    gateways,
    ends: await endOf(always(gateways).pay(transfer("1"))),
  }));
  assert.deepEqual(await run(Promise.all(ended)), cases);
});

test("the doubt about a forgotten key names the gateway that must answer", async (t) => {
  const call = simulate(t)(always(["forgotten", "stopped"]).pay(transfer("1")));
  await assert.rejects(call, (error: InDoubt) => String(error.cause).includes("https://g1"));
});

test("a gateway that freezes before or after its header is left within two seconds", async (t) => {
  const run = simulate(t);
  for (const does of ["frozen", "freezes"]) {
    const events = always([does, "committed"]).events(0);
    for (const call of [() => events.next(), () => always([does, "committed"]).pay(transfer("1"))]) {
      const began = performance.now();
      await run<unknown>(call());
      assert.ok(performance.now() - began <= 2200, `${does}: it took ${performance.now() - began} ms`);
    }
    await events.return(undefined);
  }
});

test("calls that share a request end as they do alone, and as soon", async (t) => {
  const [run, draw] = [simulate(t), seeded(1)];
  for (let round = 0; round < 40; round++) {
    const [learning, standby] = [draw(2) === 0, ["stopped", "proxy_502", "same"][draw(3)]!];
    const fates = new Map<string, string>();
    for (let i = 0; i < 6; i++) {
      const fate = ["committed", "committed", "conflict", "forgotten", "pending", "invalid_amount"][draw(6)]!;
      fates.set(draw(3) === 0 ? String(i) : newKey(), fate);
    }
    const connect = () =>
      scripted(2, (place, sent) => {
        const each = sent.map(({ key }) => fates.get(key)!);
        if (place === 1 && standby !== "same") {
          return standby;
        } else if (each.includes("invalid_amount")) {
          return "invalid_amount";
        }
        return learning && sent.some(({ key }) => !key.includes("-")) ? each.map(() => "pending") : each;
      });
    const ends = (gateway: () => Gateway) => {
      const began = performance.now();
      const timed = (end: string) => (performance.now() - began < 5000 || end === "open" ? end : `${end}, late`);
      return Promise.all([...fates.keys()].map((key) => endOf(gateway().pay(transfer(key))).then(timed)));
    };
    const one = connect();
    const [alone, shared] = await run(Promise.all([ends(connect), ends(() => one)]));
    assert.deepEqual(shared, alone, `round ${round}: ${[...fates.values()]}`);
  }
});

test("a call that is aborted while it waits for others is in doubt, like any other that is aborted", async (t) => {
  const [run, stop] = [simulate(t), new AbortController()];
  const call = always(["committed"]).pay(transfer("1"), { signal: stop.signal });
  stop.abort();
  await assert.rejects(run(call), InDoubt);
});

test("once an order is known, a gateway that has missed it is not believed", async (t) => {
  const run = simulate(t);
  const [after, kept, lost] = [2e12 + 1, 5, 7];
  for (const missed of [true, false]) {
    let [downFor, stalled, old] = [0, false, {}];
    const fetch: typeof globalThis.fetch = async (input, init) => {
      const { host, pathname } = input as URL;
      const position = host === "g0" ? (stalled ? kept : after) : missed ? lost : kept;
      if (host === "g0" && downFor-- > 0) {
        throw new TypeError("fetch failed");
      } else if (!pathname.startsWith("/v1/")) {
        const ready = !stalled && (host === "g0" || !missed);
        return new Response("", { status: ready || pathname !== "/readyz" ? 200 : 503 });
      } else if (pathname === "/v1/events") {
        return new Response(`data: {"position": ${position}}\n\n`);
      }
      const [{ key }] = JSON.parse(init!.body as string).transfers;
      const result = { key, status: "committed", outcome: "posted", position, ...(host === "g1" && old) };
      return Response.json({ results: [result] });
    };
    const gateway = new Gateway({ url: ["https://g0", "https://g1"], token: "t", fetch });
    const pay = async () =>
      (await run(gateway.transfer([{ key: newKey(), from: "0:1", to: "1:1", amount: "1" }])))[0]!.position;
    assert.equal(await pay(), after);
    stalled = true;
    assert.equal(await pay(), kept, "from the gateway that has shown the order, in a stall");
    [downFor, stalled] = [3, false];
    assert.equal(await pay(), missed ? after : kept);
    downFor = 3;
    assert.equal((await run(gateway.events(0).next())).value?.position, missed ? after : kept);
    [downFor, old] = [3, { status: "conflict", position: undefined }];
    assert.equal(await pay(), missed ? after : undefined);
  }
});
