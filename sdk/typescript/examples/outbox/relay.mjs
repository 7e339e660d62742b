// Submits the outbox's unanswered rows, and records their results. It may be killed at any moment: a row that is sent
// again has the same key, and gets its first result.
import { setTimeout as sleep } from "node:timers/promises";
import pg from "pg";
import { Gateway, Refusal } from "@tidewater-ledger/client";

const [urls, token] = [process.env.TIDEWATER_URL.split(","), process.env.TIDEWATER_TOKEN];
const anyGateway = new Gateway({ url: urls, token, oneHorizon: true });
const eachGateway = urls.map((url) => new Gateway({ url, token, timeoutMs: 15_000 }));
const db = new pg.Pool({ connectionTimeoutMillis: 10_000, query_timeout: 60_000 });
const complain = (error) => console.error(error.message);
db.on("error", complain);

const [MOST_ROWS, REQUESTS_AT_ONCE] = [10_000, 32];
const IN_DOUBT = "one gateway does not take this key, and the others are being asked whether they have";

/** Returns the rows with their results. Those that are `local` rest on this gateway's horizon. */
async function submit(gateway, all) {
  const [requests, answered] = [[all], []];
  const send = async (rows) => {
    try {
      const results = await gateway.transfer(rows.map(({ digest, ...transfer }) => transfer));
      results.forEach(({ status, outcome, position }, i) => {
        answered.push({ ...rows[i], status, outcome, position, local: status === "forgotten" });
      });
    } catch (error) {
      const bad = error instanceof Refusal && /^transfers\[(\d+)\]/.exec(error.problem.field);
      if (!bad) {
        throw error;
      }
      // One bad row has the whole request refused. The rest go on in halves, so that more bad rows cost little.
      const local = ["undated_key", "future_key"].includes(error.code);
      answered.push({ ...rows[bad[1]], status: "refused", problem: error.problem.detail, local });
      const rest = rows.toSpliced(bad[1], 1);
      requests.push(...[rest.splice(rest.length >> 1), rest].filter((half) => half.length > 0));
    }
  };
  while (requests.length > 0) {
    await Promise.all(requests.splice(0, REQUESTS_AT_ONCE).map(send));
  }
  return answered;
}

/** Another gateway may hold a copy from any earlier attempt, and may yet log it. So a local result is not final. */
async function askAny(rows) {
  const results = await submit(anyGateway, rows);
  return results.map((row) => (row.local && urls.length > 1 ? { ...row, status: null, problem: IN_DOUBT } : row));
}

/** A local result is final once every gateway has given one. */
async function askEach(rows) {
  let [final, local, everyone] = [[], [], true];
  for (const gateway of eachGateway) {
    const settled = new Set(final.map((row) => row.key));
    const open = rows.filter((row) => !settled.has(row.key));
    try {
      const results = open.length > 0 ? await submit(gateway, open) : [];
      final = final.concat(results.filter((row) => !row.local));
      local = results.filter((row) => row.local);
    } catch (error) {
      everyone = false;
      complain(error);
    }
  }
  return everyone ? final.concat(local) : final;
}

/**
 * A result is written only on the very payment that was sent. Meanwhile its row may have been mended, or answered by
 * another relay, and a database that has failed over may have given its id to another. Only the log's word replaces a result.
 * References are compared by digest, since some encodings do not get their own bytes back from UTF-8.
 */
function record(results) {
  return db.query(
    `update outbox o set status = r.status, outcome = r.outcome, position = r.position, problem = r.problem
     from json_to_recordset($1) r (key uuid, "from" text, "to" text, amount bigint, digest text,
                                   status text, outcome text, position bigint, problem text)
     where o.key = r.key and (o.payer, o.payee, o.amount, md5(o.reference)) is not distinct from (r."from", r."to", r.amount, r.digest)
       and (o.status is null or o.status <> 'committed' and r.status = 'committed')`,
    [JSON.stringify(results)],
  );
}

/** Outside UTF-8, a database may hold text that it cannot send. One such row fails the whole query, so no relay has sent it. */
function refuseUnreadable() {
  return db.query(`do $$ declare r record; begin
    for r in select id, reference from outbox where status is null and reference ~ '[^ -~]' loop
      begin
        perform convert_to(r.reference, 'UTF8');
      exception when character_not_in_repertoire or untranslatable_character then
        update outbox set status = 'refused', problem = 'the reference has bytes that are no text'
        where id = r.id and reference = r.reference and status is null;
      end;
    end loop;
  end $$`);
}

async function relay(inDoubt, ask, idleMs) {
  for (let limit = MOST_ROWS; ;) {
    let [rows, results] = [[], []];
    try {
      ({ rows } = await db.query(
        `select key, payer as "from", payee as "to", amount, reference, md5(reference) as digest from outbox
         where status is null and (problem is not distinct from $1) = $2 order by id limit $3`,
        [IN_DOUBT, inDoubt, limit],
      ));
      await (rows.length > 0 ? record((results = await ask(rows))) : sleep(idleMs));
    } catch (error) {
      complain(error);
      if (["22021", "22P05"].includes(error.code)) {
        await refuseUnreadable().catch(complain);
      }
      await sleep(500);
    }
    // A proxy, a gateway or a narrow link may not take so many rows at once, and not all of them say so.
    if (results.length < rows.length) {
      limit = Math.ceil(rows.length / 2);
    } else if (rows.length === limit) {
      limit = Math.min(MOST_ROWS, limit + Math.ceil(limit / 16));
    }
  }
}

await Promise.all([relay(false, askAny, 20), relay(true, askEach, 1000)]);
