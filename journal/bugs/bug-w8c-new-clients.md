# W8c: retired keys deceive a client that has not seen them leave

Date: 2027-01-05. Commit: f94e435. Status: current.

*In a large fleet, most validators now [answer through a poll](../polling-the-fleet.md).*

*What this entry leaves open is mended by [the trust period](../trust-period.md), whose rules replace those for old seals here.*

**How it showed.** Three of four founders were re-keyed, and their old keys went on with another log at the old addresses. A gateway with an empty folder said `committed` for a transfer
that the true log lacks, although the fourth founder was honest and up. A client that has seen the keys leave [is safe](bug-w8-retired-keys-client.md).
Who first found it was not recorded; the independent check of the promises later showed it too.

**Cause.** At first a client believed any block that verified under the roster that it knew. A first fix had it hear two validators, once. But the thief may answer for all of a former fleet but one.

**Fix.** One honest validator that answers is now enough (`follow/survey.go`, `canvass.go` and `claim.go`).

- *At its start,* once anyone has answered, a client asks the whole fleet for its amendments. It believes no block until each has answered, has refused the connection, or has had 2 s.
  If some amendments retire enough keys to make a quorum with f liars or, with a horizon, replace an operator's key, whoever shows them must give a header that their roster has sealed. The later roster wins.
  The client reads the log backwards from that header, and checks that each fleet sealed its handover to the next. With a horizon it takes an undisputed roster without that check.
- *After 10 s without a block* it does the same again, since it may have been cut off while the keys left.
- *If two sealed histories part,* each validator must show its history's handovers, which the client finds by bisection. A fleet that has sealed two handovers has lost its keys, and that happens only once
  they are retired. So the true history is the one that retires them, and a thief's approved but unlogged amendment loses. If both retire them the client stops with `ErrFalseLog`. If neither is proved, it follows the log from where it stands.
- *While it runs* it asks one more validator every 5 s, and hears every new source. If one proves such a roster, the client checks that this leads to its own last header. If not, it stops with `ErrFalseLog`, and its
  landmark has the true roster. A false cursor from an earlier run is given up, and the log is read again.

**What a liar gains.** By silence, 2 s at a start or after a stall. With an approved amendment that was never logged, 5 s. With former operators' keys, up to 35 s, and a client with a horizon reads from genesis if nobody who
answers still has the handovers. To stop a client it must prove a handover, which takes a quorum of a fleet that the client has not seen retired. With those and an approved amendment that retires them too, it can stop every client that starts without a landmark.
Before, it could deceive them.

**No fix is possible for a client that hears only the thief.** Take two worlds with one genesis. In A the founders keep their keys, and seal a log L, and one of them is down. In B the others have been re-keyed, a thief
runs the same program with their old keys and seals L, and the messages of the one honest founder are delayed. A client's input is its folder, its clock, its random choices and what it receives, and the thief can make all of that the same in both,
fresh nonces included. So the client does the same in both. A is within the fault model, so there it must answer from L after some time T. Then it answers from L in B too, if the delay is longer than T.
The same holds for a client whose folder ends before the keys left. So waiting longer only moves T, and what helps is input that differs: a later landmark, or old keys that were destroyed.
A running client is in this position until it next hears an honest validator, if the thief takes over its sources in under 10 s.

**Tests.** `internal/protocol/writer/thief_test.go` runs two logs side by side, with one slow honest validator among eight: a new client, one that was cut off, one that finds out late, a false index, two proved histories,
and what a liar can delay or stop. `TestTwoLiarsWithRetiredKeysCannotDeceiveANewWriter` passes now. `TestAWriterThatHearsOnlyTheThiefIsNotDeceived` is expected to fail.
On real processes there are the black-box scenario `retired` and, without a liar, `TestAWipedGatewayFindsOutThatKeysHaveBeenRetired`.

**Cost.** A start dials every validator once, and so does each 10 s of a stall; that has not been measured at 960. A running client keeps about a dozen more connections. A start, or the end of a stall of over 10 s, takes 2 s longer if any
validator is silent, and 5 s if only one can be reached. A client without a landmark reads the log twice once a third of a fleet's keys have been replaced. No format changes. The simulator has no thief, so its
clients do all this only in the runs that add and remove validators (`Config.SourcesOnly`), and its other seeds play as before.

**The argument, checked by another.** It holds, by reading: the client must answer in A, where one of four is down, and its input in B is the same. It covers only a client that has nothing from after the keys left.

**Tried by another.** 150 random runs mixed honest amendments, stalls, cut-offs, slow and silent validators, and restarts with and without an index, a landmark or a horizon. In half of them two liars showed
short histories and twins. No client stopped or was stranded. The scenario `retired` held. Two things broke with 960 validators in the writer's test world, where 360 keys had been replaced.
Liars without any keys, by showing a shorter history between honest answers, had a new client check 65,880 proofs of possession and not 1,080. A survey now checks each once
(`TestLiarsCannotHaveTheSameKeysCheckedAgainAndAgain`). And with no liar, every step hashed two amendments for each validator's claim, for as long as the trace lasted: that start took 5 s of a core, and now takes 0.7 s
(`TestAStepDoesNotWeighEveryClaimAgain`). A start sent about two messages to each validator. What the connections cost on real sockets at that size is still not measured.

A further reader found that the proofs which a survey remembers had no bound. The watch lasts as long as the client, and a liar with former operators' keys can show it new ones for ever.
It now keeps 16,384 at most, and checks any others each time (`TestASurveyRemembersOnlySoManyKeys`).
