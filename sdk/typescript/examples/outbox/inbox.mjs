// Receives a gateway's webhook, and stores each event once. It answers only after the database has committed.
import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";
import pg from "pg";
import { Webhook, WebhookVerificationError } from "standardwebhooks";

const webhook = new Webhook(process.env.WEBHOOK_SECRET);
const db = new pg.Pool({ connectionTimeoutMillis: 10_000, query_timeout: 20_000 });
db.on("error", (error) => console.error(error.message));

async function receive(request) {
  if (!(Number(request.headers["content-length"]) <= 1_000_000)) {
    return 413;
  }
  try {
    const message = webhook.verify(await buffer(request), request.headers);
    await db.query(
      `insert into inbox select (event->>'position')::bigint, event from jsonb_array_elements($1) event
       on conflict do nothing`,
      [JSON.stringify(message.data.events)],
    );
    return 204;
  } catch (error) {
    console.error(error.message);
    return error instanceof WebhookVerificationError ? 401 : 503;
  }
}

const server = createServer(async (request, response) => response.writeHead(await receive(request)).end());
server.listen(Number(process.env.PORT), "127.0.0.1");
