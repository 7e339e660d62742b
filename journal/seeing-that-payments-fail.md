# Seeing that payments fail, and who is suspended

Date: 2027-01-09. Commit: 8c09ab8. Status: current.

**Problem.** A model that tried the ledger as a new scheme would let every instant payment fail for five minutes, with one processor suspended and no validator to spare. Nothing paged.
Metrics called a rejection `committed`, a suspended gateway said `ready`, and the two dead validators showed only on their own private ports. A new bank needed every gateway restarted, and the authority could not see a member's money.

## Outcomes

They are counted from the verified feed. Counting answers would count each retry, and would miss a lapse for which nobody waits, which is the payee's whole failure.
It costs a gateway one more pass over its entries: 39 ns each in one run, or about 1% of its 4 µs for a transfer. A label for the counterparty was left out: metrics need no token, and it would make 60 times as many series.
One ratio over all payments would let busy transfers hide every instant payment, so each flow has its own.

## The margin

| Option | Why not |
|---|---|
| Roll calls, as before an amendment | Each is 1,920 requests, and every gateway or validator would make them all the time |
| The signers of seals | A seal stops at a quorum, so a healthy fleet with a slow region would show no margin |
| What the draw knows | It forgets a signature after four blocks, and is built to doubt |
| **Signers, and the attendance in batches, over 30 s** | It needs no message. It misses a reserve that is always slow, which errs towards paging |

## Suspensions

An amendment is only its sender's entry, and a client learns the roster up to two epochs later. That was too late for a list of participants, and gave an event no position.
So under protocol 6 every tip has the set of suspended processors, and the position at which its own standing last changed. No outcome changes. A network that has never suspended anyone pays nothing, and otherwise a tip is about 13 bytes longer.
Making the amendment a credit would have given a receipt too, but credits have no protocol to go by, and every verifier would have changed.

The new events begin with protocol 6, since a folder that 537f0ad has filled lacks earlier embargoes, and two gateways would differ. They are in the usual stream, with the amount 0, as notices already are.
The project's own check took such an event for a payment to return, so the changelog warns of them. Both judges now require each one.
`/readyz` still succeeds: if it failed, a load balancer would take away the gateway that must refuse holds and pay the authority.

## Totals

A header hides each tip from other processors. The authority now asks one validator for all tips of its last block, and the header proves them.
It thereby learns that block's secret, which salts only tips and lapses. The audit's flows were the other source, but need an audit that is running, and are of periods.

## The directory

It is read every second, and a change counts once two readings agree. A file that is cut at a row's end is a sound directory, and a missing bank spends identifiers with `AC01`.
An unusable file leaves the last sound text in force, unlike a token file, since a stale route grants nothing and the payee checks it.

**Tried again.** The same five minutes ran on a founded network of seven validators, with a Prometheus server that scraped one of them and three gateways.
`FleetMarginGone`, `ProcessorSuspended` and each gateway's `PaymentsFailing` fired. `FleetMarginLow` was pending too, for want of a bracket. A newly listed bank was routed with no restart.

**Tests.** `TestSilentFailuresPage` plays those minutes with whole programs, scrapes them, and has Prometheus evaluate the shipped rules.
`TestEveryoneIsToldOfASuspensionAtItsPosition`, `TestASuspensionOutlastsTheSwitchToProtocol6`, `TestTotalsRestOnNoValidatorsWordAndGoOnlyToTheAuthority` and `TestANewBankIsReachableWithoutARestart` have the rest.
