# Five replaced checks, and the late fixes of revocations and commas

Date: 2027-01-10. Commit: 10592b6a. Status: current.

A model that wrote none of this planted flaws under the replaced checks, and tested the fixes on real processes, with 4 validators.

**Found and mended.** Each has a test that fails without the fix.

- **A stolen token could still take a new key's room to revoke.** Requests that came together all saw the same room. If a thief with the key had left 1,025 places, a new key got no more, and 20 made-up IDs at once left 1,005.
  A gateway now takes none once the list is half full. Counting its own pending ones would not do, since other gateways have theirs. Eight gateways in one stall can still pass that margin. `TestAStolenTokenCannotTakeTheLastRoomWithManyRequestsAtOnce`.
- **`token revoke --confirm` failed right after `token add`,** six times of six, since the gateway had not read its file. The command now asks for two seconds, and passed ten times of ten. `TestAConfirmationWaitsForTheGatewayToReadANewToken`.

**Second readings.**

| Check | Planted | Verdict |
|---|---|---|
| The tight committee | Writers never go round it; a seal does not bring a member back; nothing does | As strict: old and new catch all three |
| Slow seals | `provenShare` 0 and 0.4, `mostSpans` 2, the flight of protocol 5 | As strict: both catch all four. With a `provenMemory` of 5 s only the old fails, but by its luck: the backlog then swings about as it does without the flaw |
| The two tests of commas | 13 flaws in the rule | As strict: they catch 12. The last, an amount that does not look past the key, is caught by `TestATableThatMayBeMisreadIsRefused` |
| The judge's excuse for a payee's 403 | 277 receipts of later protocols, refused in a record | As strict: it excused none. The old limit ended 0.6 s before a true receipt of protocol 3 |
| R2 of `witnesses` | Validators ignore the seals that gateways show | It breaks 18 of 26 checks. But it **asks less of `/status`**: a validator whose own vote is in that seal shows no `waits`, and the guide was changed, not the product |

**What held.**

| Subject | Tried | Result |
|---|---|---|
| Revocations | Three gateways, two with stale files. 750 repeats, some in a stall. A thief's 3,000 made-up IDs, also at a wiped gateway. Then a blackout, with every gateway wiped | Each of 1,035 was logged once. In the stall a token was refused at once, or 0.3 s after its file changed. None came back, and nothing of one was logged after its position |
| Commas | 1.2 million inserted commas, with unnamed columns, spaces, titles and IBANs. The cures of 5,510 refusals, as worded | No other key, account or amount. Each refusal named its line, and each cure worked |
| A return of a pruned payment | HTTP and TypeScript, at a gateway with a horizon | True while the archive was up, 503 while it was down, and `unchecked_returns` once it was wiped. A gateway without a horizon said true throughout |

**Left.** The usual columns with a reference of digits, in quotes or not, need `--full-rows` or a quoted amount, where 537f0ad took them. That is [the rule's price](one-rule-for-commas.md).
If every validator has pruned the event itself, `GET /v1/returns/{position}` gives 503 for ever, with a text that names the cause.
