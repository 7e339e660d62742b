# Limits, permits and closures under faults

Date: 2027-01-09. Commit: ef96fe7. Status: current.

No fault test had met the entries of protocol 6's controls. A model that tested them, and had not written them, judged them by the rules in `docs/reference/formats.md`.

## What was tried

| Trial | Size | Wrong answers |
|---|---|---|
| The simulator's new scenario `controls`: liars, crashes, lost disks, restored checkpoints, rival writers and replaced keys, with a midnight in every storm | 1,800 seeds, 188,365 blocks | 0 |
| 4 validators and 4 gateways as processes, with 12 kills, restarts, wipes, pauses and blackouts, while limits and suspensions changed every 4 s | 56,905 entries | 0 |
| The same across a real midnight, with a blackout at 00:00:00. Each processor paid exactly its daily outflow on each day | 62,038 entries | 0 |
| The same from the real 537f0ad, through a rolling upgrade, the switch and 9 such faults | 82,735 entries | 0 |
| 8 processors that filled the room for holds, with a kill and a wipe | 982,169 open holds of 1,048,576. The last to come placed 65,211, and its share was 58,254 | 0 |

In the three with mixed traffic on processes, a separate replay of the audit's entries judged every outcome, every answer and retry, balances and lists of holds at their positions, both sides' ISO 20022 statuses,
each gateway's whole stream of events, net positions, 46 statements, audits that stop beside a closure, and joined stretches. Go and TypeScript verified about 144 receipts in each.

By hand, a pacs.004 met a permit, both limits and a closed account, and its retries kept their answers at a wiped gateway. The 65th permit was `over_quota`.

`controls` is a scenario of its own, so the seeds of `payments` keep their traffic. Three planted bugs show that it can fail: execution ahead that ignores midnight, a failed chain that
uses up a permit or a limit, and a restoration that forgets a closure. Each is caught within 27 seeds.

## What was found

- No way round a limit, but limits do not bound all harm. A stolen key can empty its processor's accounts into one of them and close the rest for good, until it is suspended. The guide now says so.
  A cure would be a new rule, such as a daily bound on closures, or an amendment that reopens accounts. *[A processor can now reopen them](undoing-a-theft.md).*
- The guide promised each processor its whole share of holds. The rule for one payee applies to the share too, so only half is sure towards one payee. The guide now says so.
- A status, a log line and an alert said that a suspended processor cannot pay, though it can pay the authority.
- Not mended: `amend propose` takes the roster of a validator that has just lost its disk. It then says that the network has an old protocol, or writes a proposal that the log refuses as `invalid`. Nothing wrong is enacted. *[It is mended now](undoing-a-theft.md#three-smaller-faults).*

## Not tried

A restart order or a gateway's horizon together with these entries, webhooks, sixty full quotas of holds, and the cost of a transfer.
`test/check` and `test/black-box` still send none of these entries.
