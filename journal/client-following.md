# How a client follows the log and takes its turn

Date: 2027-01-04. Commit: 14922b2. Status: current.

*The section on resending is history: with [waves](waves.md) a bundle is booked for one slot. So is the vote on a balance, since [reads are proved](verified-reads.md).*

**The problem.** A processor's answers come from validators, any of which may be slow, silent or lying, and its key index
may be empty, old or of another log. None of that may give a wrong answer, and little of it should show in the p99.

## Whom to follow

| Option | Why not, or why |
|---|---|
| Ask for each bundle's receipt | It cannot show that nothing is missing, which a new writer must know |
| Follow one validator, and replace it after a timeout | Each of its pauses becomes a wait for every transfer in flight |
| Follow two, and keep replacing the slower | Chosen. A duplicate costs no pairing: 20 blocks from two sources take 20 checks |

The first version stopped there, and rereading it showed a hole. Two sources that hold updates back *in step* are never
slower than each other and never silent. With 30% liars, that is one client in eleven at its start.
`TestSourcesThatDragTogetherAreFoundOut` delays the sources by 600 ms, and the tenth transfer still took 800 ms instead
of 200. Comparing header times with the local clock would have made clocks matter. So a client with work now follows a
third validator for 20 rounds in every 160, and continually while bundles take more than three rounds. That fix failed the
test twice: first the third source was tried too seldom, and then the same one was picked again.

History is verified in runs of up to 256 hash-linked updates, one seal for each: 1,000 old blocks take at most 12 checks.
A run ends where the roster changes, since a seal can vouch for earlier headers only if its own roster is known to be right.

## A stored cursor that may be false

Emptying the index when a validator contradicts its cursor would let one liar destroy hours of learning. Never emptying it
would leave a client stuck on the index of another log. So f+1 contradictions only make the client read from genesis. The
index is emptied when the sealed log itself differs at that height, or reaches the present short of it. The feed's cursor is
treated in the same way, which lets both share one stream.

## Conflicts wait for the log

A second entry with the key of one in flight, and other contents, could be refused at once. But the first may never be
logged, and a rival writer, or the history that is still being learnt, may hold the second's contents. "Conflict" would
then be false. It waits until the key is logged, which costs one commit.

## Duels

A deposed writer waits two *seals* before it swaps again, and then a random half to two and a half rounds. A back-off in time alone
would starve both writers on a slow network. At first every writer that had seen a recent swap added the random time, and a
test of takeover passed only by the luck of its seed (800 ms against a limit of 600, once other code drew from the same
stream). Now only a writer that has lost adds it.

## Resending

A bundle's number fixes its committee, and numbers need only stay within a window. So a client passes over the numbers of a
committee that is full, overdue or has a dead leader, and uses them later. In `TestWorkIsSteeredAwayFromALateCommittee`
entries commit in one round while one of two committees is fenced. This has not been measured on real machines.

A bundle is overdue after three seals and four rounds, or twice the usual wait, and then goes to its whole committee. That
multiplies its bytes by thirty, so each seal allows about 32 KiB of it for a committee, and a stalled seal allows none.

## The client's part of the wait

At 150,000 transfers a second, a profile showed about 22 ms between a seal's arrival and its answers, nearly all of it cache
misses in the map of pending keys and in the index. A bundle in flight now carries its askers in order, so its answers
need no lookup; the map and the index are brought up to date after the answers have left.

| `go test ./internal/protocol/writer -run - -bench Round -benchtime 50x`, three runs, side by side | From update to answers |
|---|---|
| Look up, delete and index each key, then answer | 18.6, 19.0, 19.9 ms |
| Answer first | 6.2, 6.2, 6.4 ms |

The time for a whole round, test fixture included, rose by about 4%.

Sixty clients in one process carried 200,000 a second on 1.95 cores, the load generator included, and 47% of that was
pairings (`tidewater bench --processors 60 --accounts 1000000 --rate 200000 --duration 20s --audit`, 4 × 7, bundling 20 ms).
They all check the same seal, but sharing that work would flatter the benchmark: real processors cannot.

All figures are from one 32-core machine that was busy with other work (load average 30 to 280).

## Can the tests fail?

Eighteen bugs were planted in `internal/protocol/writer`, one at a time: no seal check, no sifting after a swap, a rival's swap taken
for our own, "not found" without a nonce, f votes for a balance, and so on. Sixteen were caught. The other two (no wait for a
rival's turn, an unchecked plan) showed one missing test and one that never delivered its lie. Both are now caught.
