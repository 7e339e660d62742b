# 301: long lists got 414 behind nginx

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that tested the connectors.

**How it showed.** TypeScript's `receiptsAt` and `balances` failed for 1,024 items, behind an nginx with nothing but `proxy_pass`.

**Cause.** The list was in the URL, of which nginx takes 8 KB.

**Fix.** Both calls also take their query as the body of a `POST`, which is then served as the `GET`, with its scope and its share of reads. Both clients send a query of over 2,000 bytes so, and use the URL if the gateway is too old for that, or a proxy refuses it.

**Weighed, and not done.** A client could split the list. But the balances would no longer be of one position, and a verifier takes one answer.

**Tests.** "a long list" in `TestAGatewayWithStandardClientsAndProxies`, which was seen to fail without the fix, and one in `sdk/typescript/test/gateway.test.ts`.

**Cost.** One more round trip for a long list at a gateway of e0575b3. A client that is generated from the OpenAPI document still uses the URL.
