// Submits the outbox's unanswered rows, and records their results. It may be killed at any moment: a row that is sent
// again has the same key, and gets its first result.
import { setTimeout as sleep } from "node:timers/promises";
import pg from "pg";
import { Gateway, Refusal } from "@tidewater-ledger/client";

const gateway = new Gateway({ url: process.env.TIDEWATER_URL.split(","), token: process.env.TIDEWATER_TOKEN });
const db = new pg.Pool({ connectionTimeoutMillis: 10_000, query_timeout: 60_000 });
db.on("error", (error) => console.error(error.message));

async function resultsOf(rows) {
  try {
    const results = await gateway.transfer(rows.map(({ id, ...transfer }) => transfer));
    return results.map(({ status, outcome, position }, i) => ({ id: rows[i].id, status, outcome, position }));
  } catch (error) {
    // One bad row has the whole request refused. Set it aside, so that it does not hold up the rest.
    const bad = error instanceof Refusal && /^transfers\[(\d+)\]/.exec(error.problem.field);
    if (!bad) {
      throw error;
    }
    return [{ id: rows[bad[1]].id, status: "refused", problem: error.problem.detail }];
  }
}

for (;;) {
  try {
    const { rows } = await db.query(
      `select id, key, payer as "from", payee as "to", amount, reference
       from outbox where status is null order by id limit 10000`,
    );
    if (rows.length === 0) {
      await sleep(20);
      continue;
    }
    await db.query(
      `update outbox set status = r.status, outcome = r.outcome, position = r.position, problem = r.problem
       from json_to_recordset($1) r (id bigint, status text, outcome text, position bigint, problem text)
       where outbox.id = r.id`,
      [JSON.stringify(await resultsOf(rows))],
    );
  } catch (error) {
    console.error(error.message);
    await sleep(500);
  }
}
