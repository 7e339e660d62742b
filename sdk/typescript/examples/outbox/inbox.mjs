// Receives a gateway's webhook, and stores each event once. It answers only after the database has committed.
import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";
import pg from "pg";
import { Webhook, WebhookVerificationError } from "standardwebhooks";

const webhook = new Webhook(process.env.WEBHOOK_SECRET);
const db = new pg.Pool({ connectionTimeoutMillis: 10_000, query_timeout: 20_000 });
db.on("error", (error) => console.error(error.message));

// A payer's text may have characters that the database's encoding lacks.
const escaped = (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`;
const inAscii = (event) => JSON.stringify(event).replace(/[^ -~]/g, escaped);

async function receive(request) {
  if (!(Number(request.headers["content-length"]) <= 1_000_000)) {
    return 413;
  }
  try {
    const { events } = webhook.verify(await buffer(request), request.headers).data;
    await db.query("insert into inbox select * from unnest($1::bigint[], $2::json[]) on conflict do nothing", [
      events.map((event) => event.position),
      events.map(inAscii),
    ]);
    return 204;
  } catch (error) {
    console.error(error.message);
    return error instanceof WebhookVerificationError ? 401 : 503;
  }
}

const server = createServer(async (request, response) => response.writeHead(await receive(request)).end());
server.listen(Number(process.env.PORT), "127.0.0.1");
