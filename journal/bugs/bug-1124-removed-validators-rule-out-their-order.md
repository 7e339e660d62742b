# 1124: validators that an order had removed ruled that order out

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the fix of [bug 837](bug-837-console-shows-a-lost-payment.md).

**How it showed.** An order removed three validators of eight, which came back with their disks. Four consoles of twelve, which could reach all eight, showed a lost payment as verified.

**Cause.** The console took the first f+1 answers that agreed. An order may remove half of the fleet, so that many honest validators can have missed it.

**Fix.** Only a quorum rules an order out at once. Otherwise all have 2 s to answer, and any valid order that one of them shows keeps the look-up from being answered. An audit's survey already waited for all.

**What remains.** If only those that missed the order can be reached, they look exactly like the survivors of an outage. To be sure takes a quorum, which would end all look-ups in every stall.

**Test.** `TestValidatorsThatAnOrderRemovedDoNotRuleItOut` draws who has missed the order, and who answers when. It failed without the fix.

**Cost.** While the log stalls without a quorum, a look-up waits 2 s, at most once in 5 s. A liar that has an order which never came into force can then fail it.

**Expected to fail.** `TestAConsoleThatHearsOnlyThoseThatMissedAnOrderDoesNotRuleItOut` shows a console that rules out an order on the word of three validators of eight.
