# 1120: on a long link, a forwarder's window stayed narrow

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tried to break the fix of [851](bug-851-a-forwarder-waited-for-one-validator.md), which caused it.

**How it showed.** With a round trip of 0.6 s, a forwarder carried 12,000 transfers a second, where 5151f1b8 carried 82,000.

**Cause.** A message was overdue after half a second whatever the link, so nearly each was sent again, and each retry quartered the window. A copy's trip counted from the copy, and the quickest trip was never forgotten.

**Fix.** The patience is the quickest trip of the last ten seconds and a quarter of a second more, between 0.5 and 1 s. A trip counts from a message's first copy.

**Test.** `TestAForwarderOnALongLinkComesToSendABurstOnceAndInOneTrip` fails without the fix.

**Cost.** That link now carried 74,000 a second, in one run on a crowded machine, and each burst is sent once. The first burst of 16,384 still takes 2.8 s there, where it took 0.8 s. On a long link, a dead writer is replaced up to a second later.
