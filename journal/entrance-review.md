# A hostile review of the entrances

Date: 2027-01-04. Commit: 5d8d5e1. Status: current.

**Problem.** Each package that faces a network had been tested only by whoever wrote it. This review was made by
reading the mesh, the node, catching up, the gateway, the console, the writer, the index of keys, `client` and the network side of
`internal/service/audit` as a stranger, a lying validator and a corrupt processor would. Every finding below is a test that
failed before its fix. None gave a wrong answer; all cost availability or memory.

| Who | Could | Now | Test |
|---|---|---|---|
| Validators that were asked for something | Each stall an answer of up to 64 MiB in mid-frame, outside any budget: 20 GiB from a third of 960 | Answers share a budget of four of the largest; the oldest gives way | `TestStalledAnswersGiveWay` |
| One machine with an IPv6 subnet | Pass for any number of hosts | A /64 is one host | `TestASubnetIsOneHost` |
| Strangers at a few hundred addresses | Spend all 64 shared handshake allowances, so that no member could connect again | The host from which a key was last proved has its own | `TestStrangersCannotSpendAMembersAllowance` |
| Anyone who reaches a status port | Hold its 128 connections, so that `/healthz` hung and a supervisor would restart a healthy validator | One more closes the quietest | `TestHeldConnectionsDoNotShutTheStatusPort` |
| The same | Force collections, run traces and read stacks | Only the validator's own machine may | `TestOnlyItsOwnMachineMayProfile` |
| One validator of the eight that an audit samples | Claim height 2^60, so that an audit of a live network never ended | A height that stands out needs its seal | `TestAFalseHeightDoesNotKeepAnAuditGoing` |
| One status port | Freeze a console for good with a false height, break its JSON with an infinite bucket, or report for another validator | It starts afresh when most voters seem to lag; nonsense is dropped; a port keeps its name | `TestOneStatusPortCannotBlindTheConsole` |

## One thread

A second review came when validators on a crowded machine were given one thread. Until then "beside the loop" had meant
another core. Now every goroutine with work gets its 10 ms before the loop's turn comes again, and the inbox, which is fair,
never sees that time. `TestOneThreadOutlastsASiege` (`go test -tags long -run OneThread -v ./test/e2e`) attacks the one validator
that every transfer needs, and fails if the median wait passes a second. One run of each, with the attackers and the
network on the same six cores of a shared machine. It was much busier during the second run, as the first row shows:

| Attack | Before: p50, p99 in ms | After | Cure |
|---|---|---|---|
| None | 86, 141 | 187, 669 | |
| Strangers at 250 addresses replay a hello | **5,349, 9,011** | 142, 268 | See below |
| A stranger with 100 connections to the status port asks ahead of the answers | **9,486, 19,284** | 96, 159 | An answered connection pauses 1 ms for each that is open; 100 dear pages a second |
| A validator, an auditor and a processor copy the log without end | 521, 925 | 106, 173 | With one thread, reading rests twice as long as it worked |
| Strangers connect and say nothing | 101, 333 | 122, 461 | None needed |
| Members send forged bundles on 33 connections | 272, 400 | 417, 845 | None |
| Members send large bundles on 17 | 369, 598 | 338, 492 | None |

**Handshakes.** The 64 shared allowances of 200 a second came to 12,800, which is several cores, and the stranger could
choose the dearest curve. They now come to 256 a second, only X25519 is offered (alone or with ML-KEM), and a host that has
spent its allowance is closed on as it is accepted. Members' hosts keep 200 each, which many liars could add up, so all
handshakes also wait in one line: 512 a second for each thread, after a first 1,024. Small shared allowances would have
slowed a fleet's start, so the roster's addresses have their own from the beginning. That also closes most of a gap that the
first review left (`TestStrangersCannotDelayAValidatorsFirstConnection`). I did not pace accepting itself: one stranger could
then fill the kernel's backlog and keep members out.

**The price of resting.** With 2.4 million transfers in the log of four validators with one thread each, `tidewater audit`
took 0.97 s instead of 0.85, and a `bench` of one second, which first learns its keys, 2.8 s instead of 2.2 (two runs each).
Followers at the head are served from memory, and never rest.

**Also closed.** Strangers could hold all 65,536 of a gateway's connections, and any number of a console's. Both now close
the quietest, as the status port did, and a gateway spares those that have shown a token (`TestStrangersCannotHoldAllConnections`;
the console uses the same code, and has no test of its own).

## An old folder taken for damage

Headers went to version 2, and the store's own version stayed at 1. Started on a folder that the older program had written,
a validator could decode no block, logged "the journal is damaged", **deleted the segment** and began at height 0. Every
validator of an upgraded network would have done the same. The store's version is now that of headers, so it stops with both
numbers and changes nothing (`TestAnOlderFormatIsRefusedAndLeftAlone`, on bytes that the older program wrote).

## Can a key be logged twice?

I found no way. I followed: the index failing inside `submit`, `sift` and `learn`; a swap that is still on its way
when following starts afresh; a rival's bundle between two swaps; a rotation while a swap is in flight; a stale
prefetch across a save of the index; stored cursors of another log; and runs of updates across a change of roster.
Each ends in `resign` or in a sift before the next bundle is cut. This is reading, not proof.

## Left as it is

- A balance or profile is believed from f+1 members of one committee, so a captured committee can forge one.
- Any processor can read any balance and the receipt of any position. Members have no secrets from each other.
- Strangers at many addresses can still delay the *first* connection, since a validator started, of a client, or of a
  validator that does not dial from the numeric address that the roster gives it.
- A corrupt member can slow a validator with one thread to waits of about 400 ms (see above), and nobody shuns it.
- A stranger who reaches a status port can use up its ration of pages, and so blind its metrics. The probes still answer.
- `/metrics` of a gateway and the console's view need no token and have no ration. Both belong on a private network.
- An audit does not leave a validator that is slow but answers every request in time. Name another with `--validator`.
- `govulncheck` v1.11.0 could not reach its database from here, so **the dependencies have not been checked**.

## The paused validator that never came back

Once, in `TestLaggingValidators`, a validator was paused and continued, and never answered or logged again.
1,418 more pauses had not repeated it.

Wrong guesses: a deadlock (`/status` takes no lock), the status port's limit (real, see above, but a validator that
wakes logs its view changes, and this one logged nothing), and a signal to a reused process number (the harness could
send one; it now compares the time of birth first. Comparing the arguments, my first try, broke three tests that restart
a validator with other ones).

It came back by accident. I left three networks pausing their validators in the background, and in the same instant
each lost the one that happened to be paused: `ended (signal: hangup)`. That was when the shell that had started them
ended. The system hangs up on the stopped members of a process group that is orphaned; two `sleep`s, one of them
stopped, show the same. Go dies of that signal without a word. The failed run's own record of how its validator ended
was not kept, so this is the same symptom reproduced, not a confession.

A pause must cost only time, so `node` and `gateway` now ignore hangups (`TestAHangupEndsNoServer`), a validator logs
why it stops, and the harness fails at once, with the reason, if a process ends while paused.

## From outside

Odd inputs to the commands showed two faults in `bench`. A conflict that the trace itself caused was counted as a wrong
answer and had no row in the receipts. A trace whose rows were all due at once was rated at 0 a second.

## A false alarm from the fuzzer

The first whole run of `.ci/run` to reach `FuzzMessages` failed there: "proof that honest v0 equivocated". The input came
from Go's cache, where an older commit's fuzzing had left it. It is a draft that v0 really signed in that commit's
history (the signature is in its recording, and the input passes there), and never signed in this one. No liar could
have it, so each run now starts with an empty cache. The test and its stored inputs are unchanged. By hand, run
`go clean -fuzzcache` after changing the protocol.
