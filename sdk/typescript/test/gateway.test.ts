// Retries and streams, against a server that fails on cue.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { Gateway, InDoubt, Refusal, type GatewayOptions, type Transfer } from "../src/index.js";

type Reply = (response: ServerResponse, body?: string) => void;

/** Serves the replies in turn, and the last one from then on. */
async function serve(t: TestContext, ...replies: Reply[]) {
  const requests: { url: URL; body: string; at: number }[] = [];
  const server = createServer(async (request, response) => {
    if (request.url === "/healthz") {
      return void response.end(); // so only a call's own time runs out
    }
    const reply = replies[Math.min(requests.length, replies.length - 1)]!;
    const body = await text(request);
    requests.push({ url: new URL(request.url!, url), body, at: performance.now() });
    reply(response, body);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const connect = (options: Partial<GatewayOptions> = {}) => new Gateway({ url, token: "token", ...options });
  return { url, requests, connect };
}

function json(body: object, status = 200, headers = {}): Reply {
  return (response) => response.writeHead(status, headers).end(JSON.stringify(body));
}

function problem(status: number, code: string, headers = {}): Reply {
  return json({ type: `urn:tidewater:problem:${code}`, status, code, detail: code }, status, headers);
}

const hangUp: Reply = (response) => response.destroy();
const hang: Reply = () => {};
const results = (...list: object[]) => json({ results: list });
const committed = (key: string, position: number) => ({ key, status: "committed", position, outcome: "posted" });
const pending = (key: string) => ({ key, status: "pending" });
const transfer = (key: string): Transfer => ({ key, from: "0:0", to: "1:0", amount: "5" });
const refusal = (code: string) => (error: unknown) => error instanceof Refusal && error.code === code;

test("the same bytes are sent through every passing failure, even if the caller changes its transfers", async (t) => {
  const { requests, connect } = await serve(
    t,
    hangUp,
    problem(500, "internal"),
    json({}, 502),
    results(committed("1", 7), pending("2")),
    results(committed("2", 8), committed("1", 7)),
    results(committed("1", 7), committed("2", 8)),
  );
  const transfers = [{ ...transfer("1"), linked: true }, transfer("2")];
  const sent = JSON.stringify({ transfers });
  const call = connect().transfer(transfers);
  transfers[0]!.key = "3";
  assert.deepEqual(await call, [committed("1", 7), committed("2", 8)]);
  assert.deepEqual(
    requests.map(({ body }) => body),
    Array(6).fill(sent),
  );
});

test("a committed result is kept when a later attempt has forgotten its key", async (t) => {
  const forgotten = { key: "1", status: "forgotten" };
  const { connect } = await serve(t, results(committed("1", 7), pending("2")), results(forgotten, committed("2", 8)));
  assert.deepEqual(await connect().transfer([transfer("1"), transfer("2")]), [committed("1", 7), committed("2", 8)]);
});

test("a key is forgotten only if no gateway may hold a copy from the call", async (t) => {
  const forgotten = { key: "1", status: "forgotten" };
  const behind = json({ results: [pending("1")], behind: true });
  const pay = async (timeoutMs: number, ...replies: Reply[]) => {
    const [first, standby] = [await serve(t, ...replies), await serve(t, results(forgotten))];
    return first.connect({ url: [first.url, standby.url], timeoutMs }).pay(transfer("1"));
  };
  assert.deepEqual(await pay(60_000, behind, results(committed("1", 7))), committed("1", 7));
  assert.deepEqual(await pay(60_000, hangUp, results(forgotten)), forgotten);
  assert.deepEqual(await pay(60_000, problem(503, "learning"), results(committed("1", 7))), committed("1", 7));
  await assert.rejects(pay(500, hangUp), { name: "InDoubt", results: [pending("1")] });
});

test("calls of pay share a request, and each ends as it would have alone", async (t) => {
  const judge: Reply = (response, body) => {
    const sent: Transfer[] = JSON.parse(body!).transfers;
    if (sent.some(({ amount }) => amount === "0") || sent.at(-1)!.linked) {
      return problem(400, sent.at(-1)!.linked ? "invalid_chain" : "invalid_amount")(response);
    }
    results(...sent.map(({ key }) => (key === "9" ? pending(key) : committed(key, Number(key)))))(response);
  };
  const { requests, connect } = await serve(t, judge);
  const gateway = connect();
  const many = Array.from({ length: 1500 }, (_, i) => String(i + 100));
  const paid = await Promise.all(many.map((key) => gateway.pay(transfer(key))));
  assert.deepEqual([paid, requests.length], [many.map((key) => committed(key, Number(key))), 2]);

  const [first, bad, linked, aborted, last] = [
    gateway.pay(transfer("1")),
    gateway.pay({ ...transfer("2"), amount: "0" }),
    gateway.pay({ ...transfer("3"), linked: true }),
    gateway.pay(transfer("4"), { signal: AbortSignal.abort() }),
    gateway.pay(transfer("5")),
  ];
  await Promise.all([
    assert.rejects(bad, refusal("invalid_amount")),
    assert.rejects(linked, refusal("invalid_chain")),
    assert.rejects(aborted, { name: "AbortError" }),
  ]);
  assert.deepEqual([await first, await last], [committed("1", 1), committed("5", 5)]);
  assert.ok(requests.every(({ body }) => !body.includes('"key":"4"')));

  const leaving = new AbortController();
  const [answered, waiting] = ["8", "9"].map((key) => gateway.pay(transfer(key), { signal: leaving.signal }));
  while (requests.filter(({ body }) => body.includes('"key":"9"')).length < 2) {
    await new Promise((resolve) => setTimeout(resolve, 10));
  }
  leaving.abort();
  await assert.rejects(waiting!, { name: "InDoubt", results: [pending("9")] });
  assert.deepEqual(await answered, committed("8", 8));
});

test("a bad call of pay fails no other after a lost attempt, and none is told that nothing was submitted", async (t) => {
  const judge: Reply = (response, body) => {
    const keys = (JSON.parse(body!).transfers as Transfer[]).map(({ key }) => key);
    if (keys.includes("2")) {
      return problem(403, "forbidden")(response);
    }
    results(...keys.map((key) => (key === "4" ? { key, status: "forgotten" } : committed(key, Number(key)))))(response);
  };
  const gateway = (await serve(t, hangUp, judge)).connect();
  const [first, bad, third, forgotten] = ["1", "2", "3", "4"].map((key) => gateway.pay(transfer(key)));
  const [paid] = await Promise.all([
    Promise.all([first, third, forgotten]),
    assert.rejects(bad!, { name: "InDoubt", results: [pending("2")] }),
  ]);
  assert.deepEqual(paid, [committed("1", 1), committed("3", 3), { key: "4", status: "forgotten" }]);
});

test("calls of pay with an unknown token cost one request", async (t) => {
  const { requests, connect } = await serve(t, problem(401, "unauthenticated"));
  const gateway = connect();
  await Promise.all(["1", "2"].map((key) => assert.rejects(gateway.pay(transfer(key)), refusal("unauthenticated"))));
  assert.equal(requests.length, 1);
});

test("1,024 balances fit a stock nginx's request line", async (t) => {
  const { requests, connect } = await serve(t, json({}));
  await connect().balances(Array.from({ length: 1024 }, (_, i) => `0:${i}`));
  assert.ok(requests.every(({ url }) => url.search.length < 8000));
});

test("a refusal is final, and is a Refusal if no attempt can have arrived", async (t) => {
  const { requests, connect } = await serve(t, problem(503, "learning"), problem(401, "unauthenticated"));
  await assert.rejects(connect().pay(transfer("1")), refusal("unauthenticated"));
  assert.equal(requests.length, 2);
});

test("a term that JSON would lose is refused", async (t) => {
  const { requests, connect } = await serve(t, results(committed("1", 7)));
  const pay = (terms: object) => connect().pay({ ...transfer("1"), ...terms });
  for (const terms of [{ returns: NaN }, { amount: Infinity }, { hold_until: new Date("") }]) {
    await assert.rejects(pay(terms), TypeError);
  }
  assert.equal(requests.length, 0);
  await pay({ reference: null, deadline: new Date(1) });
});

const doubtful = {
  "a lost answer": hangUp,
  "an internal error": problem(500, "internal"),
  "a proxy's 503": json({}, 503),
};
for (const [name, reply] of Object.entries(doubtful)) {
  test(`a refusal after ${name} leaves the transfer in doubt`, async (t) => {
    const { connect } = await serve(t, reply, problem(401, "unauthenticated"));
    await assert.rejects(connect().pay(transfer("1")), (error) => {
      return error instanceof InDoubt && refusal("unauthenticated")(error.cause);
    });
  });
}

test("a call that is aborted says what is known", async (t) => {
  const stop = new AbortController();
  const { connect } = await serve(t, results(committed("1", 7), pending("2")), () => stop.abort());
  await assert.rejects(connect().transfer([transfer("1"), transfer("2")], { signal: stop.signal }), {
    name: "InDoubt",
    results: [committed("1", 7), pending("2")],
  });
});

test("a call ends when its time is up", async (t) => {
  const { connect } = await serve(t, hang);
  await assert.rejects(connect({ timeoutMs: 50 }).pay(transfer("1")), InDoubt);
  await assert.rejects(connect({ timeoutMs: 50 }).balance("0:0"), { name: "TimeoutError" });
});

test("a busy gateway is kept, and its Retry-After is obeyed", async (t) => {
  const busy = await serve(t, problem(429, "overloaded", { "Retry-After": "1" }), results(committed("1", 7)));
  const standby = await serve(t, hangUp);
  await busy.connect({ url: [busy.url, standby.url] }).pay(transfer("1"));
  assert.ok(busy.requests[1]!.at - busy.requests[0]!.at >= 1000);
  assert.equal(standby.requests.length, 0);
});

test("a gateway is kept if its proxy is busy", async (t) => {
  const busy = await serve(t, json({}, 429, { "Retry-After": "1" }), results(committed("1", 7)));
  const standby = await serve(t, hangUp);
  await busy.connect({ url: [busy.url, standby.url] }).pay(transfer("1"));
  assert.ok(busy.requests[1]!.at - busy.requests[0]!.at >= 1000);
  assert.equal(standby.requests.length, 0);
});

/** Pays in simulated time through two gateways, each of which answers a path after so many milliseconds. */
async function payInTime(t: TestContext, delayOf: (url: URL) => number, refusal?: Response) {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const payments: string[] = [];
  const fetch: typeof globalThis.fetch = async (input, init) => {
    const url = input as URL;
    if (url.pathname === "/v1/transfers" && payments.push(url.host) === 1 && refusal) {
      return refusal;
    }
    await new Promise((resolve, reject) => {
      setTimeout(resolve, delayOf(url));
      init!.signal!.addEventListener("abort", () => reject(init!.signal!.reason));
    });
    return Response.json({ results: [committed("1", 7)] });
  };
  let paid = false;
  const gateway = new Gateway({ url: ["https://first", "https://standby"], token: "token", fetch });
  const call = gateway.pay(transfer("1")).finally(() => (paid = true));
  while (!paid) {
    now += 10;
    t.mock.timers.tick(10);
    await new Promise(setImmediate);
  }
  await call;
  return { took: now, payments };
}

test("a frozen gateway is left within two seconds", async (t) => {
  const { took, payments } = await payInTime(t, (url) => (url.host === "first" ? 3_600_000 : 10));
  assert.deepEqual(payments, ["first", "standby"]);
  assert.ok(took < 2200, `it took ${took} ms`);
});

test("a gateway is kept while the log is slow", async (t) => {
  const { payments } = await payInTime(t, (url) => (url.pathname === "/v1/transfers" ? 9000 : 10));
  assert.deepEqual(payments, ["first"]);
});

test("a gateway is kept while the link to both is congested", async (t) => {
  assert.deepEqual((await payInTime(t, () => 9000)).payments, ["first"]);
});

test("a standby is asked without waiting for the Retry-After of the gateway before it", async (t) => {
  const refusal = new Response(null, { status: 503, headers: { "Retry-After": "8" } });
  const { took, payments } = await payInTime(t, () => 10, refusal);
  assert.deepEqual(payments, ["first", "standby"]);
  assert.ok(took < 1000, `it took ${took} ms`);
});

for (const date of ["Sun, 06 Nov 1994 08:49:38 GMT", "Sunday, 06-Nov-94 08:49:38 GMT", "Sun Nov  6 08:49:38 1994"]) {
  test(`a Retry-After of ${date} is obeyed by the server's clock`, async (t) => {
    const later = json({}, 503, { Date: "Sun, 06 Nov 1994 08:49:37 GMT", "Retry-After": date });
    const { requests, connect } = await serve(t, later, results(committed("1", 7)));
    await connect().pay(transfer("1"));
    assert.ok(requests[1]!.at - requests[0]!.at >= 1000);
  });
}

test("a token goes in the clear only to this machine, unless that is allowed", () => {
  for (const url of ["http://gateway.test", "http://192.0.2.1", "http://127.0.0.1.test", "http://localhost@a.test"]) {
    assert.throws(() => new Gateway({ url: ["https://gateway.test", url], token: "token" }), /in the clear/);
    assert.doesNotThrow(() => new Gateway({ url, token: "token", allowHttp: true }));
  }
  assert.doesNotThrow(() => new Gateway({ url: ["http://localhost", "http://127.0.0.2", "http://[::1]"], token: "t" }));
});

test("a standby that lacks the token is left by the next call, and one that refuses a request is kept", async (t) => {
  const first = await serve(t, hangUp, results(committed("1", 7)));
  const standby = await serve(t, problem(403, "missing_scope"), problem(401, "unauthenticated"));
  const gateway = first.connect({ url: [first.url, standby.url] });
  await assert.rejects(gateway.pay(transfer("1")), InDoubt);
  await assert.rejects(gateway.pay(transfer("1")), refusal("unauthenticated"));
  assert.deepEqual(await gateway.pay(transfer("1")), committed("1", 7));
});

test("a silent gateway is left for a standby, which must not answer from the past", async (t) => {
  const first = await serve(t, results(committed("1", 7)), hang);
  const standby = await serve(t, json({ position: 9 }));
  const gateway = first.connect({ url: [first.url, standby.url], attemptMs: 2000 });
  await gateway.pay(transfer("1"));
  await gateway.balance("0:0");
  await gateway.balance("0:0");
  assert.deepEqual(
    standby.requests.map(({ url }) => url.searchParams.get("min_position")),
    ["7", "9"],
  );
});

/** Calls until one succeeds. */
async function persist(call: () => Promise<unknown>): Promise<void> {
  for (let calls = 0; calls < 100; calls++) {
    try {
      return void (await call());
    } catch {
      // as the guide says, the same is sent again
    }
  }
  assert.fail("no call succeeded");
}

test("a silent gateway is left although every call ends before an attempt would", async (t) => {
  const first = await serve(t, hang);
  const standby = await serve(t, json({ position: 9, results: [committed("1", 7)] }));
  const options = { url: [first.url, standby.url], attemptMs: 1000 };
  const [payer, reader] = [first.connect(options), first.connect({ ...options, timeoutMs: 200 })];
  await Promise.all([
    persist(() => payer.pay(transfer("1"), { signal: AbortSignal.timeout(200) })),
    persist(() => reader.balance("0:0")),
  ]);
});

test("a gateway that answers reads is left if it is silent on transfers", async (t) => {
  const first = await serve(t, (response) => response.req.method === "GET" && json({ position: 9 })(response));
  const standby = await serve(t, json({ position: 9, results: [committed("1", 7)] }));
  const gateway = first.connect({ url: [first.url, standby.url], attemptMs: 1000 });
  await persist(async () => {
    await gateway.balance("0:0");
    await gateway.pay(transfer("1"), { signal: AbortSignal.timeout(200) });
  });
});

for (const ready of [false, true]) {
  test(`a gateway that answers only some calls is ${ready ? "kept if it is" : "left if it is not"} ready`, async (t) => {
    let now = 0;
    t.mock.method(performance, "now", () => now);
    let [host, probes, answers] = ["", 0, false];
    const gateway = new Gateway({
      url: ["https://first", "https://standby"],
      token: "token",
      fetch: async (url, init) => {
        if ((url as URL).pathname === "/readyz") {
          probes++;
          return new Response(null, { status: ready ? 200 : 503 });
        }
        host = (url as URL).host;
        if (answers) {
          return Response.json({ position: 9 });
        }
        await once(init!.signal!, "abort");
        throw init!.signal!.reason;
      },
    });
    for (let round = 0; round < 3; round++) {
      const stop = new AbortController();
      const call = assert.rejects(gateway.balance("0:0", { signal: stop.signal }));
      now += 10_000;
      stop.abort();
      await call;
      answers = true;
      await gateway.balance("0:0");
      answers = false;
      await new Promise(setImmediate);
    }
    assert.deepEqual([host, probes], [ready ? "first" : "standby", 1]);
  });
}

test("calls that are given up count once if they overlap, and not at all after an answer", async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const hosts = new Set<string>();
  let answers = false;
  const gateway = new Gateway({
    url: ["https://first", "https://standby"],
    token: "token",
    fetch: async (url, init) => {
      hosts.add((url as URL).host);
      if (answers) {
        return Response.json({ position: 9 });
      }
      await once(init!.signal!, "abort");
      throw init!.signal!.reason;
    },
  });
  for (let round = 0; round < 3; round++) {
    const stop = new AbortController();
    const calls = [1, 2, 3].map(() => assert.rejects(gateway.balance("0:0", { signal: stop.signal })));
    now += 10_000;
    stop.abort();
    await Promise.all(calls);
    answers = true;
    await gateway.balance("0:0");
    answers = false;
  }
  assert.deepEqual([...hosts], ["first"]);
});

test("transfers that are pending go to a standby only if their gateway says that it is behind", async (t) => {
  const first = await serve(t, results(pending("1")), json({ results: [pending("1")], behind: true }));
  const standby = await serve(t, results(committed("1", 7)));
  const gateway = first.connect({ url: [first.url, standby.url] });
  assert.deepEqual(await gateway.pay(transfer("1")), committed("1", 7));
  assert.equal(first.requests.length, 2);
});

test("a look-up goes to a standby only if its gateway says that it is behind", async (t) => {
  const first = await serve(t, json(pending("1")), json({ ...pending("1"), behind: true }));
  const standby = await serve(t, json(committed("1", 7)));
  const gateway = first.connect({ url: [first.url, standby.url] });
  assert.deepEqual(await gateway.lookUp("1"), pending("1"));
  assert.deepEqual(await gateway.lookUp("1"), committed("1", 7));
});

test("a refusal that would pass sends a call to a standby if its gateway says that it is behind", async (t) => {
  const behind = (status: number, code: string) =>
    json({ type: `urn:tidewater:problem:${code}`, status, code, detail: code, behind: true }, status);
  const first = await serve(t, behind(429, "overloaded"), behind(409, "not_committed"), problem(400, "asked_again"));
  const standby = await serve(t, results(committed("1", 7)), json({ position: 7 }));
  const url = [first.url, standby.url];
  assert.deepEqual(await first.connect({ url }).pay(transfer("1")), committed("1", 7));
  assert.equal(await first.connect({ url }).receipt("1"), JSON.stringify({ position: 7 }));
});

const waysToSeePosition9: [string, object, (gateway: Gateway) => Promise<unknown>][] = [
  ["a statement", { lines: [{ position: 9 }], next_after: 9 }, (gateway) => gateway.statement("0:0").next()],
  ["an empty statement", { lines: [], next_after: 9 }, (gateway) => gateway.statement("0:0").next()],
  ["a receipt", { position: 9 }, (gateway) => gateway.receipt("1")],
  ["a receipt by position", { position: 9 }, (gateway) => gateway.receiptAt(9)],
  ["a proof of the balance", { position: 9 }, (gateway) => gateway.balanceProof("0:0")],
];
for (const [name, answer, see] of waysToSeePosition9) {
  test(`a balance from the standby is no older than ${name} before it`, async (t) => {
    const first = await serve(t, json(answer), hangUp);
    const standby = await serve(t, json({ position: 9 }));
    const gateway = first.connect({ url: [first.url, standby.url] });
    await see(gateway);
    await gateway.balance("0:0");
    assert.equal(standby.requests[0]!.url.searchParams.get("min_position"), "9");
  });
}

test("a statement after a position that the log has not reached holds up no later read", async (t) => {
  const { requests, connect } = await serve(t, json({ lines: [], next_after: 1000 }), json({ position: 9 }));
  const gateway = connect();
  await gateway.statement("0:0", { after: 1000 }).next();
  await gateway.balance("0:0");
  assert.equal(requests[1]!.url.searchParams.get("min_position"), "0");
});

const event = (position: number) => `id: ${position}\ndata: {"position":${position},"reference":"café"}\n\n`;

test("events resume after a cut, a silence and a refusal, with no gap and no repeat", async (t) => {
  const split = Buffer.from(event(9));
  const { requests, connect } = await serve(
    t,
    (response) => response.end(`: waiting\n\n${event(3)}${event(5).slice(0, -1)}`),
    (response) => response.write(event(3) + event(5)),
    problem(503, "learning"),
    (response) => {
      response.write(split.subarray(0, -5)); // in the middle of a character
      setTimeout(() => response.end(split.subarray(-5)), 20);
    },
    problem(410, "beyond_horizon"),
  );
  const seen: string[] = [];
  await assert.rejects(async () => {
    for await (const { position, reference } of connect({ silenceMs: 2000 }).events(2)) {
      seen.push(`${position} ${reference}`);
    }
  }, refusal("beyond_horizon"));
  assert.deepEqual(seen, ["3 café", "5 café", "9 café"]);
  assert.deepEqual(
    requests.map(({ url }) => url.searchParams.get("after")),
    ["2", "3", "5", "5", "9"],
  );
});

test("events go on at a standby when a gateway ends its stream", async (t) => {
  const first = await serve(t, (response) => response.end(`${event(3)}: this gateway may be 11s behind the log\n\n`));
  const standby = await serve(t, (response) => response.write(event(5)));
  for await (const { position } of first.connect({ url: [first.url, standby.url] }).events(0)) {
    if (position === 5) {
      break;
    }
  }
  assert.equal(standby.requests[0]!.url.searchParams.get("after"), "3");
});

test("an event that cannot be read, or that never ends, is an error and not a gap", async (t) => {
  for (const bad of ["data: {\n\n", "data: {}\n\n", `data: ${"x".repeat(1 << 20)}`]) {
    const { connect } = await serve(t, (response) => response.write(bad + event(4)));
    await assert.rejects(connect().events(0).next());
  }
});

test("leaving the loop, or aborting it, closes the stream", async (t) => {
  const closed: Promise<unknown>[] = [];
  const { connect } = await serve(t, (response) => {
    closed.push(once(response, "close"));
    response.write(event(1));
  });
  for await (const _ of connect().events(0)) {
    break;
  }
  const stop = new AbortController();
  for await (const _ of connect().events(0, { signal: stop.signal })) {
    setTimeout(() => stop.abort(), 10);
  }
  assert.equal((await Promise.all(closed)).length, 2);
});

test("a long list travels as a form, and in the URL only to a gateway that takes no form", async (t) => {
  const { requests, connect } = await serve(t, results(), problem(405, "wrong_method"), results());
  const positions = Array.from({ length: 1024 }, (_, i) => 10_000 + i);
  await connect().receiptsAt(positions);
  assert.equal(requests[0]!.url.search, "");
  assert.equal(new URLSearchParams(requests[0]!.body).get("positions"), positions.join());
  await connect().receiptsAt(positions);
  assert.equal(requests[2]!.url.searchParams.get("positions"), positions.join());
});

test("a forgotten key is asked of a standby, which may hold an earlier call's copy", async (t) => {
  const [first, standby] = [
    await serve(t, results({ key: "1", status: "forgotten" })),
    await serve(t, results(pending("1")), results(committed("1", 7))),
  ];
  assert.deepEqual(await first.connect({ url: [first.url, standby.url] }).pay(transfer("1")), committed("1", 7));
});

test("a standby that gives no answer hides no other from a forgotten key", async (t) => {
  const first = await serve(t, results({ key: "1", status: "forgotten" }));
  const [broken, healthy] = [await serve(t, hangUp), await serve(t, results(committed("1", 7)))];
  const gateway = first.connect({ url: [first.url, broken.url, healthy.url], timeoutMs: 30_000 });
  assert.deepEqual(await gateway.pay(transfer("1")), committed("1", 7));
});

test("what one gateway refuses for its horizon is asked of the others", async (t) => {
  const [narrow, wide] = [await serve(t, problem(400, "undated_key")), await serve(t, results(committed("1", 7)))];
  const url = [narrow.url, wide.url];
  assert.deepEqual(await narrow.connect({ url }).pay(transfer("1")), committed("1", 7));
  const [short, long] = [
    await serve(t, problem(410, "beyond_horizon")),
    await serve(t, (response) => response.end('data: {"position": 1}\n\n')),
  ];
  const events = short.connect({ url: [short.url, long.url] }).events(0);
  assert.deepEqual((await events.next()).value, { position: 1 });
  await events.return(undefined);
});

test("what is refused for a horizon is not offered to a gateway that is down behind its proxy", async (t) => {
  const [narrow, down] = [await serve(t, problem(400, "undated_key")), await serve(t, json({}, 502))];
  const wide = await serve(t, results(committed("1", 7)));
  const pay = (...url: string[]) => narrow.connect({ url, timeoutMs: 20_000 }).pay(transfer("1"));
  await assert.rejects(
    pay(narrow.url, down.url),
    (error) => error instanceof InDoubt && refusal("undated_key")(error.cause),
  );
  assert.deepEqual(await pay(narrow.url, down.url, wide.url), committed("1", 7));
});

test("a read beyond a horizon moves no payment to the standby", async (t) => {
  const first = await serve(t, problem(410, "beyond_horizon"), results(committed("1", 7)));
  const standby = await serve(t, results(committed("1", 8)));
  const gateway = first.connect({ url: [first.url, standby.url] });
  await gateway.receiptsAt([1]);
  assert.deepEqual(await gateway.pay(transfer("1")), committed("1", 7));
});

test("a long list passes a proxy that allows only GET", async (t) => {
  const { requests, connect } = await serve(t, json({}, 403), json({}));
  await connect().balances(Array(450).fill("0:100"));
  assert.equal(requests[1]!.body, "");
});
