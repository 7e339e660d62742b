# Can tolerated liars stop the log?

Date: 2027-01-05. Commit: 704c3f9. Status: history.

A reader who wrote none of it went through the seal, the committees, the mempool, the pacemaker, the vote tree, `epoch`, `pbft` and the
writer's outbox and routes at `414bdd6` (rebased as `704c3f9`), looking for lies that cost time. Lines are those of that commit, under `internal/protocol`.
Times are for the default round. The tests of one validator use rounds of 200 ms, which double them.

**The reader fixed four faults, and left five open. One of those broke the published bound.** [The last section](#what-was-done-about-those) says what became of them. No wrong answer, panic, overflow or
unbounded queue was found in the changes to those parts. Catching up and the writer's other parts were not reviewed.

The seal's leader now stays from one epoch to the next. So whatever it can do unpunished, it can do for ever. Liars can
get that place when they like: four committee leaders that propose and never certify are four wrongs for an honest one.

## Fixed

Each test failed before its fix.

### 1. The seal's leader silences any committee's leader, and is not blamed

`validator/internal/votetree/votetree.go:88`. Just before a committee's slot, it sends that committee's leader 128 copies of its
draft as a `Relay`. Each goes on to the row, which uses up that leader's allowance for proposals at every member. Each is also answered,
which uses up the members' allowance for votes at that leader. The proposal is dropped, so the row passes on no batch, and too few voters
hold one to count a wrong. The slot is fenced, and the members depose their own leader. Done to every committee, this stops all transfers.
The 128 copies were measured; the rest is from reading.

A question now goes to the row at most once in 30 ms. `TestTheSealsLeaderCannotMakeAnAggregatorSpendItsAllowance`.

### 2. The seal's leader stops the log for 2.4 s at a time, for ever

`validator/internal/seal/conduct.go:122`. It drafts at once a header that closes no round, and keeps the seal until the last moment.
Then it promptly seals all that waits. Only blocks with work were timed, so neither height counted against it. But each slow seal raised
`Measures.Sealing`, and so its own next deadline. Batches waited 0.5 s, 1.8 s and then 2.4 s each time, the flight fell from its most to 3, and the voter never complained.

A header without work is now timed while a batch waits behind it. `TestALeaderCannotHideItsDelayInHeadersWithoutBatches`.

### 3. One processor deposes the honest leaders of its choice

`validator/internal/mempool/watch.go:95`. After a leader's last slot of an epoch, it fills its quota of watched bundles at that leader alone.
Their bucket moves on, so they are kept and never ordered. It then shows the members a bundle with a higher number. The leader drops each
copy for lack of room, and after three turns the members take it for a censor.

Bundles of other lanes now make room first. `TestBundlesOfAnotherLaneKeepOutNoneThatIsOwed`.

### 4. The log's clock never comes back

`validator/internal/pacemaker/pacemaker.go:152`. One sealed header that is dated 1.5 s ahead moves every validator's timetable. An honest leader then dates
its headers by that timetable, and measures them against it, so the lead never shrinks. Deadlines and holds end early for good, and a voter
whose clock is behind the leader's waits out the difference at every height.

A leader now gives up 1.6 ms with each header, which is slow enough for its voters to follow. `TestTheLogsClockComesRoundToItsLeaders`.

## Left open by the reader

### 5. A leader of the seal can use three tenures, and the bound allows it one

`validator/internal/seal/conduct.go:70` and `:154`. At each height it calls its second try at once, drafts a header that closes no round, and seals at
the last moment. That is one wrong, is not timed, and stretches the next deadline. A batch waits 7.1 s before the voter complains.
`TestALeaderOfTheSealHoldsABatchForOneTenureAtMost` shows it, and is a known miss. Nine such leaders in a row would take over a minute, against a bound of 46 s.

A deadline for each height cannot bound a leader. The general fix is one budget for each leader: add up the time that its heights with a wrong, or
without work, have kept a batch waiting, and end the present height's patience when that sum reaches a tenure. Until then the bound should allow 4 tenures for each such leader.

### 6. A stand-in shields a censor

`validator/internal/mempool/watch.go:156`. A leader ignores one processor. The writer shows the members its oldest bundle, and the lane's other committee orders that one.
This ends the watch, and with it the leader's record. With the simulator's frugal sender the censor still led after 133 rounds, against a limit of 56, and
the victim's wait had grown to 7.8 s. `TestAStandInDoesNotShieldACensor` shows it, and is a known miss. The library also avoids a leader that loses bundles, which that sender does not,
so it may suffer less; that was not measured. The fix is to keep the age for the processor and not the bundle, until this leader orders one of that processor's.

### 7. The seal's leader can throttle the log without a wrong

From reading. `validator/internal/seal/conduct.go:97` and `:125`. It seals each header in just under the 250 ms that are allowed, which stretches `LongFence + Height` to 0.95 s.
It closes only the rounds that would otherwise lag by that much. A draft's delay counts from the last seal, so there is no debt. Every round is then sealed about 1.2 s late,
and the flight settles near 5: a fifth of the rounds, with the smallest batches. The fix is to add to the debt the time by which the first round left open is past `LongFence`.

### 8. The seal's leader chooses who leads committees

From reading. `validator/internal/committee/committee.go:427`. It passes over a committee's certified batch, without fencing it. Members strike their leader for that, even
if it was certified in time, and depose it at the second. A committee counts as one wrong however often that is done, so it can work on three at a time until liars lead them.
The fix is to strike only a leader whose `Pass` can be shown, which means signing it.

### 9. A header that is dated ahead voids a second of bookings

From reading. `validator/internal/committee/lead.go:118`. When it is sealed, the open rounds are all past their fence at once, so their leaders pass them. No batch is left out, so it is no wrong, and
writers avoid those honest leaders. It can be repeated only as fast as the clock is brought back. The fix is to count a round as due no sooner than the jump that made it so.

## Statements that do not hold

- "A leader has one deadline, which its own acts cannot extend": its own slow seals take its first view from 0.55 s to 2.4 s.
- "Each lying leader of the seal in a row can stop the log for up to 2 s", and the bound's L × 2.4 s: see 5.
- "A lying leader of the seal can shrink the flight only by being slow, for which it is replaced": see 7.
- "Members do not blame a leader that was certified in time": see 8.

## Tried in thought, without gain

- A voter that stands alone forgets a wrong. To have groups of voters withhold by turns, the leader needs three groups, and one wrong that all see puts them into two.
- `firstView` passes over at most f leaders, so it ends. The flight fits its byte for every window, and no divisor in it or in `evenLoad` can be zero.
- A leader's `Booking` moves only what is sent to itself, and medians that headers or the least payload bound.

## What was done about those

The author of the core wrote this section and these changes. The reader has not seen them.

| | Change | Test |
|---|---|---|
| 5 | Heights with a wrong, and the debt, now use up one tenure between them | The reader's passes, at 0.6 tenures |
| 6 | A processor's next watched bundle starts at the age of its last, until this leader orders one | The reader's passes on its own seed. Of 13 seeds, none fails with the frugal sender, where 8 did. **One still fails with the wasteful one**, where 2 did, with a wait of 3.9 s |
| 7 | The time by which a header lags adds to its leader's debt. That narrows the gain, and does not end it | None of its own |
| 8 | **Not fixed.** It is among the known limits in ARCHITECTURE.md | |
| 9 | Rounds that a jump of the clock makes due are due from then | `TestAJumpOfTheLogsClockLeavesTheNextRoundsTheirTime` |

The four statements have been corrected or made true.
