# 482: a wiped validator made its peers archives

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** A model that tested storage found it. Under protocol 3, validators restored a checkpoint during a stall. After the switch, some of their peers dropped nothing.

**Cause.** The fix of 109 took any recent voter's question for holdings for that of one who prunes. A restoration asks it too.

**Fix.** The peer must go on to ask for two single blocks from before the checkpoints, within a minute and with no piece of a checkpoint between. Every release does that before it prunes.

**Test.** `TestAnArchiveOfProtocol3DropsNothingUnlessItIsTold` has a restoration's requests, and failed without the fix.

**Cost.** None. A liar can still ask in that way.
