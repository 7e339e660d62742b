# Upgrading a ledger that exists

Date: 2027-01-08. Commit: 5c9be3e. Status: current.

**Problem.** [The first switch](upgrades.md) was taken out before any ledger mattered, and could not simply come back. It added a byte to every
amendment, which would change the hashes of stored rosters. It did not version messages. And one liar could stop every old program with a switch that was approved and not logged.

| Question | Options | Choice |
|---|---|---|
| Where an amendment gets new fields | The top bit of `threshold`; a marker in place of a list's count; tagged fields after the terms | Tags. c7b185c decodes a high threshold, and calls it `unauthorized`, so that would change outcomes. A tag falls on the first byte of the approvals' count, which was always zero |
| What an old log's planted switch replays as | `invalid` unless it is approved; or a kind of entry of its own | The kind, `upgrade`. The first was my plan, but a processor can log an approved switch on a fleet that still runs c7b185c. That calls it `invalid`, and no later program could replay the block. c7b185c can log no `upgrade` at all |
| Amendments behind a pending switch | Judge them by the old rules, or the new, or refuse them | Refuse them. Old programs still vote then, and a receipt's verifier sees only the order of amendments, not when each was logged. The price is about an epoch without suspensions |
| How an old program learns that it is | The approved amendments; the last old header, which names the next roster; the word of f+1 validators | The word. Approval does not show that a switch is in force, and a validator that prunes lacks that header. The word also covers messages with no common version, and needs no new message. Each witness makes it dial two more, so 320 are reached in about nine steps, and a third of liars cannot keep that going |
| A mark in the folder | None, since unknown records now stop a start; a file of its own; a file that looks like a segment | The last. Only that stops c7b185c, which otherwise deletes blocks of protocol 4 |
| How many must be ready | A quorum; all; a quorum and half of the rest | The last, in the fleet and in each present committee. The seats of the switch's own epoch are not drawn yet, and a quarter of them change |
| How an operator leaves | A field of the amendment; with its last validator | With its last validator, so there is one rule. The threshold then falls to the operators that remain, or a network that had lost two of four under protocol 3 could never amend again |
| The date of genesis | The assembler's clock; the last founder's key; a flag | The last key, so that all get one hash, with a flag for old descriptors. `host found` has no descriptors, and rounds the clock down to half a trust period |

**Tested.** The runs on real processes had three cores of a machine whose load average was 35 to 60.

| Test | What it does | Result |
|---|---|---|
| `TestTheProtocolIsSwitchedUnderLoad` | Seven validators and three gateways go from one build to another, with one rollback. One validator and one gateway are forgotten, and one validator is killed for the switch. The old build must stop with its reason in 13 situations | 117,640 transfers, each logged once. The longest wait was 420 ms, and 408 ms in the switch |
| The same with `-founder` and `-max-wait 2s` | The real c7b185c founds and loads the ledger. All its processes are killed under load, and the rest follows | 119,220 transfers. The longest wait was 3.1 s across that restart, and 498 ms after it |
| `TestAValidatorIsKilledAtEveryWriteOfASwitch` | Two of seven real validators get SIGKILL in each of 12 switches: before each of the 24 writes and syncs from the last old header on | 46,440 transfers, each logged once. The longest wait was 342 ms. 11 crashes came before the folder's mark, and 13 after |
| `TestPowerLossAtEveryWriteOfASwitch` | The store loses power, with torn writes, before each write of a short log that switches | 243 crashes, and no synced record lost |
| `TestAPowerLossAtEveryWriteOfTheSwitch` | In the simulator, one of four validators, or all, lose power at each write | 44 writes, twice |
| `TestNoTransferWaitsTwoSecondsInAnUpgrade` | In the simulator, eight restarts, a crash and the switch | At most 1.2 s in 40 seeds |
| The scenarios `switch` and `switch-crash` | Storms and liars, one of whom drafts headers of the wrong protocol | 500 seeds of each, and none failed |

By hand, with the real c7b185c: a fleet went to the new program and back before a switch, and its audit passed. After a switch, the old validator refused its folder
and changed no file. The old gateway changed none either, but ran on without a connection, and only the validators' logs said why.

The first test found that an old gateway, put back after the switch, wrote its anchor anew before it stopped. A client now refuses such an anchor at once.

The tests on real processes report their waits, and hold them to a limit only with `-max-wait`, since a starved machine can miss any. The simulator's test always holds them to 2 s.

The search draws its lies by reflection, so a new field of a message would have dealt every seed again. The new fields have no share in that draw.
A hundred seeds of the search print what they did at c7b185c.

**Not shown.** The committed tests' old program is this source with one constant changed. *It has since become [the real previous release](testing-a-real-upgrade.md), and `-founder` has gone.* Messages have one version so far, so their negotiation is tested only
with made-up ranges. A frame is encoded once for all peers, and the release that first changes a message must encode it for each connection's version.
A fleet of 960 has not been switched. A console that is too old does not stop.
