// Runs the examples of docs/integrate/outbox.md and docs/integrate/mutual-tls.md against a real network.
import assert from "node:assert/strict";
import { execFileSync, spawn, type ChildProcess, type SpawnOptions } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { chownSync, existsSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import * as http from "node:http";
import { createServer, type AddressInfo } from "node:net";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { after, before, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { Webhook } from "standardwebhooks";
import { Gateway, type Transfer } from "../src/index.js";
import { Network, run } from "./network.js";

const local = (path: string) => fileURLToPath(new URL(`../../${path}`, import.meta.url));
const block = (page: string, language: string) =>
  new RegExp("```" + language + "\n(.*?)```", "s").exec(readFileSync(local(`../../docs/${page}`), "utf8"))![1]!;

const debian = "/usr/lib/postgresql";
const postgres = (existsSync(debian) ? readdirSync(debian) : [])
  .map((version) => join(debian, version, "bin"))
  .find((folder) => existsSync(join(folder, "initdb")));

const network = new Network();
before(() => network.start());
after(() => network.stop());

/** A program that is started again whenever it ends, as under a supervisor. */
class Service {
  private child?: ChildProcess;
  private stopped = false;
  private readonly ended: Promise<void>;

  constructor(
    [program, ...words]: string[],
    options: SpawnOptions,
    private readonly signal: NodeJS.Signals = "SIGKILL",
  ) {
    this.ended = (async () => {
      for (; !this.stopped; await sleep(100)) {
        await once((this.child = spawn(program!, words, { stdio: "ignore", ...options })), "exit");
      }
    })();
  }

  crash(): void {
    this.child?.kill(this.signal);
  }

  stop(): Promise<void> {
    this.stopped = true;
    this.crash();
    return this.ended;
  }
}

async function eventually(what: string, done: () => Promise<unknown>): Promise<void> {
  let last: unknown;
  for (const end = Date.now() + 180_000; !(await done().catch((error) => void (last = error))); await sleep(50)) {
    assert(Date.now() < end, `still waiting for ${what} (${last})`);
  }
}

/** Finds a port below those of outgoing connections and of local networks, so that it stays free while its server is down. */
async function freePort(): Promise<number> {
  let port = 0;
  await eventually("a free port", async () => {
    const server = createServer().listen((port = 5500 + Math.floor(Math.random() * 490)), "127.0.0.1");
    await once(server, "listening");
    return once(server.close(), "close");
  });
  return port;
}

/** Starts PostgreSQL with the example's tables. */
async function database(t: TestContext, encoding = "UTF8") {
  const services: Service[] = [];
  const serve = (...given: ConstructorParameters<typeof Service>) => services.push(new Service(...given));
  const folder = mkdtempSync("/tmp/tidewater-postgres-");
  t.after(() => Promise.all(services.map((s) => s.stop())).then(() => rmSync(folder, { recursive: true })));

  const id = (flag: string) => Number(execFileSync("id", [flag, "postgres"]));
  const owner = process.getuid!() === 0 ? { uid: id("-u"), gid: id("-g") } : undefined; // it refuses to run as root
  chownSync(folder, owner?.uid ?? -1, owner?.gid ?? -1);
  const asOwner = { ...owner, cwd: folder };
  await run(join(postgres!, "initdb"), `-D data -U postgres -E ${encoding} --no-locale --no-sync`.split(" "), asOwner);
  serve([join(postgres!, "postgres"), "-D", "data", "-k", folder, "-h", "", "-p", "5432"], asOwner, "SIGQUIT");
  const env = { ...process.env, PGHOST: folder, PGPORT: "5432", PGUSER: "postgres", PGDATABASE: "postgres" };
  const sql = async (text: string) =>
    (await run(join(postgres!, "psql"), ["-XAtqc", text], { env, maxBuffer: 1 << 28 })).stdout.trim();
  const count = async (rows: string) => Number(await sql(`select count(*) from ${rows}`));
  await eventually("the database", () => sql("select 1"));
  await sql(readFileSync(local("examples/outbox/schema.sql"), "utf8"));
  const relay = (...urls: string[]) =>
    serve([process.execPath, local("examples/outbox/relay.mjs")], {
      env: { ...env, TIDEWATER_URL: urls.join(), TIDEWATER_TOKEN: "token" },
    });
  const insert = (rows: number, payer = "0:1") =>
    sql(`insert into outbox (payer, payee, amount) select '${payer}', '1:9', 7 from generate_series(1, ${rows})`);
  const awaitRows = (rows: number, where: string) =>
    eventually(`${rows} rows with ${where}`, async () => (await count(`outbox where ${where}`)) === rows);
  return { services, serve, env, sql, count, relay, insert, awaitRows };
}

type Reply = [status: number, body: object];

/** Starts a gateway that answers on cue, and returns its URL. */
async function mock(t: TestContext, reply: (transfers: Transfer[]) => Reply | Promise<Reply>): Promise<string> {
  const server = http.createServer(async (request, response) => {
    const [status, body] = await text(request).then(
      (body) => reply(JSON.parse(body).transfers),
      (): Reply => [400, {}],
    );
    response.writeHead(status).end(JSON.stringify(body));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

const all = (transfers: Transfer[], result: (transfer: Transfer) => object): Reply => [
  200,
  { results: transfers.map((one) => ({ key: one.key, ...result(one) })) },
];
const posted = (position: number) => ({ status: "committed", outcome: "posted", position });
const foreign = (i: number): Reply => [
  403,
  {
    type: "urn:tidewater:problem:foreign_account",
    code: "foreign_account",
    status: 403,
    field: `transfers[${i}].from`,
  },
];

test("the relay writes a late result only on the payment that it sent", { skip: !postgres }, async (t) => {
  const { sql, relay, insert, awaitRows } = await database(t);
  let requests = 0;
  const url = await mock(t, async (transfers) => {
    switch (++requests) {
      case 1: // The database fails over, and another payment gets the id.
        await sql("update outbox set key = gen_random_uuid()");
        return all(transfers, () => posted(1));
      case 2: // The row is mended.
        await sql("update outbox set payer = '0:2'");
        return foreign(0);
      case 3: // Another relay answers it.
        await sql("update outbox set status = 'committed', position = 3");
        await insert(1);
        return foreign(0);
    }
    return all(transfers, () => posted(4));
  });
  await insert(1);
  relay(url);
  await awaitRows(2, "status is not null");
  assert.equal(await sql("select status, position from outbox order by id"), "committed|3\ncommitted|4");
});

test("neither a limit on a request's size nor many bad rows stop the relay", { skip: !postgres }, async (t) => {
  const { relay, insert, awaitRows } = await database(t);
  let sent = 0;
  const url = await mock(t, (transfers) => {
    sent += transfers.length;
    const bad = transfers.findIndex(({ from }) => from === "1:1");
    return transfers.length > 600 ? [413, {}] : bad >= 0 ? foreign(bad) : all(transfers, () => posted(1));
  });
  await insert(500, "1:1");
  await insert(500);
  relay(url);
  await awaitRows(500, "status = 'committed'");
  await awaitRows(500, "status = 'refused'");
  assert.ok(sent < 10_000, `${sent} rows were sent`);
});

test(
  "a row that one gateway has forgotten waits for the others, and holds up no row",
  { skip: !postgres },
  async (t) => {
    const { sql, relay, insert, awaitRows } = await database(t);
    let cutOff = true;
    const short = await mock(t, (transfers) =>
      all(transfers, ({ from }) => (from === "0:1" ? posted(1) : { status: "forgotten" })),
    );
    const long = await mock(t, (transfers) =>
      cutOff ? [502, {}] : all(transfers, ({ from }) => (from === "0:2" ? posted(2) : { status: "forgotten" })),
    );
    await insert(1, "0:2");
    await insert(1, "0:3");
    await insert(1);
    relay(short, long);
    await awaitRows(1, "status = 'committed'");
    await insert(1);
    await awaitRows(2, "status = 'committed'");
    assert.equal(await sql("select payer from outbox where status is null order by id"), "0:2\n0:3");
    cutOff = false;
    await awaitRows(0, "status is null");
    assert.equal(await sql("select status from outbox order by id limit 2"), "committed\nforgotten");
  },
);

for (const [encoding, bytes, status] of [
  ["SQL_ASCII", "\\xe9", "refused"],
  ["WIN1252", "\\x81", "refused"],
  ["EUC_JP", "\\xad\\xf0", "committed"],
]) {
  test(`an odd reference in ${encoding} holds up no row`, { skip: !postgres }, async (t) => {
    const { sql, relay, insert, awaitRows } = await database(t, encoding);
    await sql(`insert into outbox (payer, payee, amount, reference) values ('0:1', '1:9', 7, E'caf${bytes}')`);
    await insert(1);
    relay(await mock(t, (transfers) => all(transfers, () => posted(1))));
    await awaitRows(2, "status is not null");
    assert.equal(await sql("select status from outbox order by id"), `${status}\ncommitted`);
  });
}

for (const encoding of ["LATIN1", "SQL_ASCII", "UTF8"]) {
  test(`an inbox in ${encoding} stores any payer's text`, { skip: !postgres }, async (t) => {
    const { serve, env, sql } = await database(t, encoding);
    const [secret, port] = [randomBytes(32).toString("base64"), await freePort()];
    serve([process.execPath, local("examples/outbox/inbox.mjs")], {
      env: { ...env, PORT: `${port}`, WEBHOOK_SECRET: secret },
    });
    const event = { position: 1, reference: 'Less 5 € 🌊 "\\u0000"' };
    const [body, now] = [JSON.stringify({ data: { events: [event] } }), new Date()];
    const headers = {
      "webhook-id": "1",
      "webhook-timestamp": `${Math.floor(now.getTime() / 1000)}`,
      "webhook-signature": new Webhook(secret).sign("1", now, body),
    };
    let status = 0;
    await eventually(
      "the inbox",
      async () => ({ status } = await fetch(`http://127.0.0.1:${port}/`, { method: "POST", headers, body })),
    );
    assert.equal(status, 204);
    assert.deepEqual(JSON.parse(await sql("select event from inbox")), event);
  });
}

test("the outbox pays each row once, and the inbox stores each event once", { skip: !postgres }, async (t) => {
  const { services, serve, env, sql, count } = await database(t);
  const [secret, port] = [`whsec_${randomBytes(32).toString("base64")}`, await freePort()];
  const inbox = `http://127.0.0.1:${port}/`;
  serve([process.execPath, local("examples/outbox/inbox.mjs")], {
    env: { ...env, PORT: `${port}`, WEBHOOK_SECRET: secret },
  });
  const forged = { method: "POST", body: `{"data":{"events":[{"position":1}]}}` };
  await eventually("a forgery to be refused", async () => (await fetch(inbox, forged)).status === 401);

  const [file, address] = [join(network.home, "webhooks.toml"), `127.0.0.1:${await freePort()}`];
  writeFileSync(file, `[[webhook]]\nname = "books"\nurl = "${inbox}"\nsecrets = ["${secret}"]`, { mode: 0o600 });
  const { command, url, token } = network.gateway(0);
  serve([...command, "--listen", address, "--data-dir", "outbox", "--webhook-file", file], { cwd: network.home });
  serve([process.execPath, local("examples/outbox/relay.mjs")], {
    env: { ...env, TIDEWATER_URL: `http://${address}`, TIDEWATER_TOKEN: token },
  });

  await sql(block("integrate/outbox.md", "sql"));
  await sql(`insert into outbox (payer, payee, amount, reference) values
    ('1:1', '0:1', 1, 'foreign'), ('0:1', '1:1', 9223372036854775807, 'too much'), ('0:2', '1:1', 1, null),
    ('0:2', '1:1', 1, '''); drop table inbox; -- "\\')`);
  const [rounds, rows] = [12, 2000];
  for (let round = 0; round < rounds; round++) {
    await sql(`insert into outbox (payer, payee, amount, reference)
      select '0:' || i % 50, '1:' || i % 7, 1 + i % 9, 'Order ' || i from generate_series(1, ${rows}) i`);
    await sleep(50 + 25 * round); // so that each dies at several points of its work
    services[round % services.length]!.crash();
    await sleep(100);
    await eventually("the round's events", async () => (await count("inbox")) >= 3 + (round + 1) * rows);
  }
  await eventually("every answer", async () => (await count("outbox where status is null")) === 0);

  const paid = 3 + rounds * rows;
  assert.equal(
    await sql("select status, outcome, count(*) from outbox group by 1, 2 order by 1, 2"),
    `committed|insufficient_funds|1\ncommitted|posted|${paid}\nrefused||1`,
  );
  const same = "(event->>'key')::uuid = key and event->>'reference' is not distinct from reference";
  assert.equal(await count(`outbox join inbox using (position) where ${same}`), paid);
  const gateway = new Gateway({ url, token });
  const streamed = [];
  for await (const event of gateway.events(0)) {
    if (streamed.push(event) === paid) {
      break;
    }
  }
  assert.deepEqual(JSON.parse(await sql("select json_agg(event order by position) from inbox")), streamed);
  const left = await sql("select 50 * 100000 - sum(amount) from outbox where outcome = 'posted'");
  assert.equal((await new Gateway({ url: `http://${address}`, token }).totals()).total, left);
});

test("the example of mutual TLS reads a balance", async (t) => {
  const [cwd, address] = [network.home, `127.0.0.1:${await freePort()}`];
  await run("sh", ["-ec", block("integrate/mutual-tls.md", "sh")], { cwd });
  const { command, token } = network.gateway(0);
  const flags = block("integrate/mutual-tls.md", "flags").trim().split(" ");
  const secure = new Service([...command, "--standby", "--listen", address, "--data-dir", "tls", ...flags], { cwd });
  t.after(() => secure.stop());
  writeFileSync(local("dist/mutual-tls.mjs"), block("integrate/mutual-tls.md", "js"));
  const env = { ...process.env, URL: `https://${address}`, TOKEN: token };
  const { stdout } = await run(process.execPath, [local("dist/mutual-tls.mjs")], { cwd, env });
  assert.equal(stdout.trim(), (await new Gateway(network.gateway(0)).balance("0:1")).balance);
});
