// The package against real validators and gateways. Each test has accounts of its own.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { Gateway, newKey, Verifier, type FinalResult, type LedgerEvent, type Transfer } from "../src/index.js";
import { Network, run } from "./network.js";

const root = new URL("../../", import.meta.url);
const inFuture = (ms: number) => new Date(Date.now() + ms).toISOString();
const outcomes = (results: FinalResult[]) => results.map((result) => result.outcome ?? result.status);

function transfer(from: string, to: string, amount: number, terms: Partial<Transfer> = {}): Transfer {
  return { key: newKey(), from, to, amount: String(amount), ...terms };
}

/** Ends the streams of a test that has failed, which would otherwise reconnect for ever. */
let streams = new AbortController();

async function takeEvents(gateway: Gateway, after: number, count: number): Promise<LedgerEvent[]> {
  const taken: LedgerEvent[] = [];
  for await (const event of gateway.events(after, { signal: streams.signal })) {
    if (taken.push(event) === count) {
      break;
    }
  }
  return taken;
}

async function all<T>(items: AsyncIterable<T>): Promise<T[]> {
  const taken = [];
  for await (const item of items) {
    taken.push(item);
  }
  return taken;
}

describe("a live network", { timeout: 300_000 }, () => {
  const network = new Network();
  let payer: Gateway;
  let payee: Gateway;
  let verifier: Verifier;

  before(async () => {
    await network.start();
    payer = new Gateway(network.gateway(0));
    payee = new Gateway(network.gateway(1));
    verifier = new Verifier(network.genesis);
  });
  afterEach(() => {
    streams.abort();
    streams = new AbortController();
  });
  after(() => {
    streams.abort();
    return network.stop();
  });

  test("the README's example runs as it is written", async () => {
    const readme = readFileSync(new URL("README.md", root), "utf8");
    const [, example, shown] = /```js\n(.*?)```.*?```text\n(.*?)```/s.exec(readme)!;
    const file = fileURLToPath(new URL("build/pay.mjs", root));
    writeFileSync(file, example!);
    const { url, token } = network.gateway(0);
    const { stdout } = await run(process.execPath, [file], { cwd: network.home, env: { URL: url, TOKEN: token } });
    assert.match(stdout, new RegExp(`^${shown!.replaceAll("…", "\\S+")}$`));
  });

  for (const receipts of ["each", "shared"] as const) {
    test(`results carry their receipts as ${receipts}`, async () => {
      const transfers = Array.from({ length: 40 }, (_, i) => transfer("0:37", "1:37", i === 3 ? 5_000_000 : i + 1));
      await payer.pay({ ...transfers[0]!, amount: "7" });
      const { results, answer } = await payer.transferWithReceipts(transfers, { receipts });
      const [conflict, ...claims] = verifier.verifyAnswer(answer);
      assert.equal(conflict, undefined);
      assert.deepEqual(
        claims.map((proved) => proved?.transfer),
        transfers.slice(1),
      );
      assert.equal(results[1]!.receipt !== undefined, receipts === "each");

      const paid = [1, 5, 6, 39];
      const credits = await payee.receiptsAt(
        paid.map((i) => results[i]!.position!),
        { receipts },
      );
      assert.deepEqual(
        verifier.verifyAnswer(credits).map((proved) => proved?.transfer),
        paid.map((i) => transfers[i]),
      );

      const lie = answer.replace('"outcome":"insufficient_funds"', '"outcome":"posted"');
      assert.throws(() => verifier.verifyAnswer(lie), { check: "claims" });
      // The last digit of every value counts, although the verifier has seen the true votes.
      for (const { index } of credits.matchAll(/[0-9a-f](?="?[,\]}])/g)) {
        const changed = credits.slice(0, index) + (credits[index] === "1" ? "2" : "1") + credits.slice(index + 1);
        assert.throws(
          () => verifier.verifyAnswer(changed),
          { name: "InvalidProof" },
          credits.slice(index - 80, index + 1),
        );
      }
    });
  }

  test("a key is logged once, and each final answer has a receipt", async () => {
    assert.equal((await payer.status()).network, verifier.trust(await payer.anchor()).network);
    const paid = transfer("0:1", "1:1", 250, { reference: "Café <7>", deadline: inFuture(600_000) });
    const transfers = [
      paid,
      transfer("0:1", "1:1", 1, { deadline: inFuture(-600_000) }),
      transfer("0:1", "1:1", 1, { linked: true }),
      transfer("0:1", "1:1", 5_000_000),
    ];
    const results = await payer.transfer(transfers);
    assert.deepEqual(outcomes(results), ["posted", "expired", "linked_failed", "insufficient_funds"]);
    assert.deepEqual(await payer.transfer(transfers), results);
    for (const [i, sent] of transfers.entries()) {
      const { position, outcome, time } = verifier.verifyTransfer(await payer.receipt(sent.key), sent);
      assert.deepEqual({ key: sent.key, status: "committed", position, outcome, time }, results[i]);
    }

    assert.equal((await payer.pay({ ...paid, amount: "251" })).status, "conflict");
    assert.equal((await payer.lookUp(paid.key))?.transfer?.amount, "250");

    const [respelt] = await payer.transfer([{ ...paid, key: "0099", amount: "1000000000" }]);
    assert.deepEqual([respelt?.key, respelt?.key_as_given], ["99", "0099"]);
    assert.equal(await payer.lookUp(newKey()), undefined);
    assert.equal((await payer.balance("0:1")).balance, "99750");
    await assert.rejects(payer.pay(transfer("1:1", "0:1", 1)), { name: "Refusal", code: "foreign_account" });
  });

  test("a memo is read by both parties, and is encrypted in its receipt", async () => {
    const sent = transfer("0:9", "1:9", 1, { memo: Buffer.from("For the rent of March").toString("hex") });
    const result = await payer.pay(sent);
    assert.deepEqual(await payer.pay(sent), result);
    assert.equal((await payer.lookUp(sent.key))?.transfer?.memo, sent.memo);
    assert.equal((await takeEvents(payee, result.position! - 1, 1))[0]?.memo, sent.memo);
    const receipt = await payer.receipt(sent.key);
    assert.ok(!receipt.includes(sent.memo!));
    assert.equal(verifier.verifyTransfer(receipt, sent).outcome, "posted");
    for (const change of [{ memo: undefined }, { memo: "00" }, { raw_memo: true }]) {
      assert.throws(() => verifier.verifyTransfer(receipt, { ...sent, ...change }), /memo/);
    }
  });

  test("holds are accepted, refused and left to lapse, and the payee can prove each event", async () => {
    const start = (await payer.status()).position ?? 0;
    const holdFor = (ms: number) => transfer("0:2", "1:2", 10, { hold_until: inFuture(ms) });
    const held = await payer.transfer([600_000, 600_000, 600_000, 5000].map(holdFor));
    assert.deepEqual(outcomes(held), ["held", "held", "held", "held"]);
    const answers = await payee.resolve([
      { key: newKey(), hold: held[0]!.position!, action: "accept" },
      { key: newKey(), hold: held[1]!.position!, action: "refuse" },
    ]);
    assert.deepEqual(outcomes(answers), ["posted", "released"]);

    const events = await takeEvents(payee, start, 7);
    const ends = events.slice(4).map((event) => event.kind);
    assert.deepEqual(ends.sort(), ["accept", "lapse", "refuse"]);
    for (const event of events) {
      assert.equal((await payee.checkReturn(event.position)).returns, event.returns);
      const { position, outcome, transfer, resolved } = verifier.verify(await payee.receiptAt(event.position));
      const { from, to, amount } = transfer ?? resolved!;
      assert.deepEqual([position, outcome, from, to, amount], [event.position, event.outcome, "0:2", "1:2", "10"]);
    }

    await payer.freeze([{ key: newKey(), account: "0:2", frozen: true }]);
    const proved = verifier.verifyBalance(await payer.balanceProof("0:2"), "0:2");
    assert.deepEqual([proved.balance, proved.held, proved.frozen], ["99980", "10", true]);

    const open = [];
    for await (const hold of payee.holds()) {
      open.push(hold.position);
    }
    assert.deepEqual(open, [held[2]!.position]);
    assert.equal((await payer.totals()).held, "10");
  });

  test("the payee finds a payment by its reference, and in its net position", async () => {
    const paid = await payer.pay(transfer("0:9", "1:9", 7, { reference: "A & B+1" }));
    await takeEvents(payee, paid.position! - 1, 1);
    const found = [];
    for await (const payment of payee.payments("A & B+1")) {
      found.push(payment.position);
    }
    assert.deepEqual(found, [paid.position]);
    const { counterparties } = await payee.netPositions({ from: paid.time! });
    assert.deepEqual(counterparties, [{ processor: 0, sent: "0", received: "7", net: "7" }]);
  });

  test("a hold that is accepted in part warns, is found by its UETR, and is settled", async () => {
    const after = (await payer.status()).position ?? 0;
    const warnings = payer.lowBalances({ below: "500", after, first: "0:44" }, { signal: streams.signal });
    const warned = warnings.next();
    const uetr = randomUUID();
    const hold = await payer.pay(transfer("0:44", "1:44", 99_900, { key: uetr, hold_until: inFuture(600_000) }));
    const { value: low } = await warned;
    assert.deepEqual(low && [low.account, low.balance, low.position], ["0:44", "100", hold.position]);
    const [paid] = await payee.resolve([{ key: newKey(), hold: hold.position!, action: "accept", amount: "99700" }]);
    const { entry, resolved } = verifier.verify(await payee.receiptAt(paid!.position!));
    assert.deepEqual([entry?.amount, resolved?.amount], ["99700", "99900"]);
    await takeEvents(payer, paid!.position! - 1, 1);

    for (const gateway of [payer, payee]) {
      const found = await all(gateway.payments({ uetr }));
      assert.deepEqual(
        found.map((p) => [p.position, p.end?.amount, p.end?.released]),
        [[hold.position, "99700", "200"]],
      );
    }
    const lines = await all(payer.wholeStatement({ since: hold.time!, limit: 1 }));
    assert.equal(lines.map((l) => `${l.account} ${l.change} ${l.balance}`).join(), "0:44 -99900 100,0:44 200 300");
    assert.equal((await all(payer.accounts())).length, 50);
    assert.equal((await all(payer.accounts({ below: "500" }))).map((a) => a.account).join(), "0:44");

    const period = { from: hold.time!, to: new Date(Date.parse(paid!.time!) + 1).toISOString() };
    await payer.pay(transfer("0:45", "1:45", 1)); // which is after the period
    await network.tidewater("audit", "--flows", network.path("flows"));
    const { pairs } = await new Gateway(network.processes.authority).settlement(period);
    assert.deepEqual(pairs, [{ payer: 0, payee: 1, sent: "99700", returned: "0", net: "99700" }]);

    const ended = warnings.next();
    streams.abort();
    assert.ok((await ended).done);
  });

  test("the authority's embargo has a receipt that the account's processor can verify", async () => {
    const authority = new Gateway(network.processes.authority);
    const [placed] = await authority.embargo([{ key: newKey(), account: "1:2", frozen: true }]);
    const { entry } = verifier.verify(await payee.receiptAt(placed!.position!));
    assert.deepEqual([entry?.kind, entry?.to], ["embargo", "1:2"]);
    assert.deepEqual(outcomes(await payee.transfer([transfer("1:2", "0:1", 1)])), ["account_frozen"]);
    assert.deepEqual(outcomes(await authority.embargo([{ key: newKey(), account: "1:2", frozen: false }])), ["posted"]);
  });

  test("only the authority's list of participants has totals", async () => {
    const [all, own] = [await new Gateway(network.processes.authority).participants(), await payee.participants()];
    assert.equal(all.participants[1]?.total, (await payee.totals()).total);
    assert.deepEqual(own.participants[1], { processor: 1, name: "processor-1", suspended: false });
    assert.deepEqual(own.limits, {});
  });

  test("a permit lets a frozen account's money out, and the account is then closed and reopened", async () => {
    const [opened] = await payee.open([{ key: newKey() }]);
    const account = opened!.account!;
    await payer.pay(transfer("0:31", account, 9));
    await payee.freeze([{ key: newKey(), account, frozen: true }]);
    const [permit] = await payee.permit([{ key: newKey(), from: account, to: "0:31", amount: "9" }]);
    assert.equal(verifier.verify(await payee.receiptAt(permit!.position!)).entry?.kind, "permit");
    assert.deepEqual(outcomes(await payee.transfer([transfer(account, "0:31", 9)])), ["posted"]);
    assert.deepEqual(outcomes(await payee.closeAccounts([{ key: newKey(), account }])), ["closed"]);
    assert.deepEqual(outcomes(await payer.transfer([transfer("0:31", account, 1)])), ["account_closed"]);
    const [reopened] = await payee.closeAccounts([{ key: newKey(), account, reopen: true }]);
    assert.equal(verifier.verify(await payee.receiptAt(reopened!.position!)).entry?.kind, "reopen");
    assert.deepEqual(outcomes(await payer.transfer([transfer("0:31", account, 1)])), ["posted"]);
  });

  test("an account is opened, and money is issued to it and redeemed", async () => {
    const authority = new Gateway(network.processes.authority);
    const [opened] = await payee.open([{ key: newKey(), profile: "customer 8812" }]);
    const account = opened!.account!;
    const amount = String(2n ** 62n + 1n);
    assert.equal((await payee.profile(account)).profile, "customer 8812");
    assert.deepEqual(outcomes(await authority.issue([{ key: newKey(), to: account, amount }])), ["posted"]);
    await payee.pay(transfer(account, "65535:0", 2));
    assert.deepEqual(outcomes(await authority.redeem([{ key: newKey(), amount: "2" }])), ["posted"]);
    assert.equal(verifier.verifyBalance(await payee.balanceProof(account), account).balance, String(2n ** 62n - 1n));
  });

  test("a receipt verifies under an amended roster, and so does one from before it", async () => {
    const early = transfer("0:3", "1:3", 1);
    await payer.pay(early);
    const earlyReceipt = await payer.receipt(early.key);

    const status = network.processes.validators[0]!.status_url;
    const genesis = ["--genesis", network.path("genesis.json")];
    const amend = (...words: string[]) => network.tidewater("amend", ...words, ...genesis);
    const quota = "0=profile_bytes:9007199254740993"; // which JSON.parse would round
    await amend("propose", "--status", status, "--quota", quota, "--out", "proposal.json");
    const approvals: string[] = [];
    for (let operator = 0; operator < JSON.parse(network.genesis).threshold; operator++) {
      const key = network.path(`keys/operator-${operator}.key`);
      approvals.push(`approval-${operator}.json`);
      await amend("approve", "proposal.json", "--key", key, "--out", approvals.at(-1)!);
    }
    const { url, token } = network.gateway(0);
    await amend("submit", "proposal.json", ...approvals, "--url", url, "--token", token);

    let receipt = "";
    while (!receipt.includes('"amendments"')) {
      await sleep(300);
      const late = transfer("0:3", "1:3", 1);
      await payer.pay(late);
      receipt = await payer.receipt(late.key);
      assert.equal(verifier.verifyTransfer(receipt, late).outcome, "posted");
    }
    assert.equal(verifier.verifyTransfer(earlyReceipt, early).outcome, "posted");

    writeFileSync(join(network.home, "receipt.json"), receipt);
    assert.match((await network.tidewater("verify", ...genesis, "receipt.json")).stdout, /^valid/);
  });

  test("each payment is made and seen once, though answers are lost and both gateways are killed", async () => {
    const [senders, rounds, batch] = [4, 10, 25];
    const total = senders * rounds * batch;
    let answers = 0;
    let crashes: Promise<unknown> | undefined;
    const lossy: typeof fetch = async (url, request) => {
      const response = await fetch(url, request);
      if (++answers === 20) {
        crashes = Promise.all([network.crashGateway(0), network.crashGateway(1)]);
      }
      if (answers % 3 === 0) {
        throw new Error("the answer is lost");
      }
      return response;
    };
    const gateway = new Gateway({ ...network.gateway(0), fetch: lossy });

    let reconnections = 0;
    const listener = new Gateway({ ...network.gateway(1), onRetry: () => reconnections++ });
    const start = await payer.pay(transfer("0:5", "1:5", 1));
    const listening = takeEvents(listener, start.position!, total);
    const results: FinalResult[] = [];
    const send = async () => {
      for (let round = 0; round < rounds; round++) {
        results.push(...(await gateway.transfer(Array.from({ length: batch }, () => transfer("0:4", "1:4", 1)))));
      }
    };
    await Promise.all(Array.from({ length: senders }, send));
    await crashes;

    const place = ({ position, key, outcome }: FinalResult | LedgerEvent) => ({ position, key, outcome });
    const logged = results.map(place).sort((a, b) => a.position! - b.position!);
    assert.deepEqual((await listening).map(place), logged);
    assert.ok(reconnections > 0);
    assert.equal((await gateway.balances(["0:4"])).balances[0]!.balance, String(100_000 - total));

    const lines = [];
    for await (const line of listener.statement("1:4", { limit: 300 })) {
      lines.push(place(line));
    }
    assert.deepEqual(lines, logged);
  });
});
