# A client that starts hears from all, and dials few

Date: 2027-01-09. Commit: 248e8f5. Status: current.

**Problem.** A client that started dialled every validator, since [one honest answer exposes retired keys](bugs/bug-w8c-new-clients.md). Sixty clients and 960 validators make 57,600 handshakes.
With thirty clients on a load machine, some missed the start of the load.

Any one validator may be the only honest one, so the client needs something from each that a thief cannot make.

| Option | Verdict |
|---|---|
| Ask a sample | A sample of 64 finds the one honest validator once in fifteen times |
| Ask only those who did not sign a recent seal | It would still dial a third. And an amendment can replace a vote key alone, so the thief can sign for the honest validator |
| Ask nobody if the stored seal is under 10 s old | It helps only a quick restart, and the stored seal may be the thief's |
| One member of each committee collects signatures of the client's nonce and roster, by the identity keys | Chosen. A relay can only leave one out, and the client then dials that validator as before |

A pledge rests on the same key as an answer on a connection. One thing differs: whoever has a validator's identity key need not also hold its address. Such a validator counted as a liar before too.

A validator pays one signature and two small messages, in place of a handshake. Those who are asked after all still have their whole 2 s, so a start with a silent validator takes 0.4 s longer, or 0.8 s if a relay is silent.
A client whose anchor lacks the latest amendments dials everyone as before, since a validator that shows news must back it itself.

| Validators that a starting client dials | Before | After |
|---|---|---|
| 960 in the writer's test world | 960 | Under 40 |
| The same, with nine silent in each committee | 960 | Under 480 |
| 90 real processes, counting leaders and spare sources | 90 | 13 |

It has not run on 960 real validators.

**Tests.** `TestAWriterThatStartsDialsFewOfALargeFleet`, `TestNoRelayCanSpeakForTheOneHonestValidator`, which fails if signatures are not checked, and `TestAPollGoesToTheCommitteeAndEachPledgeComesBackOnce`.
