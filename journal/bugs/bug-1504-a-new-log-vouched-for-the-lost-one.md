# 1504: sightings of a new log counted as consent to the lost one

Date: 2027-01-10. Commit: 140bb2d9. Status: current.

**Found by** a model that tested the core on real processes. A restart order lacked an amendment of the lost log. Every validator's machine was then set back to a snapshot of that log, which was still the longer.
They resumed in 2 s, although every processor's writer ran with seals of the new log. A key that was posted there was posted again.

**Cause.** Those seals do not verify under the snapshots' roster. And a sighting was judged by its height and its time apart: it was neither too high nor too early.

**Fix.** A sighting dissents if it is later than the log's last header and no higher, or if its generation is one that only an order could have begun. The second covers a sighting of exactly the next height.
Neither applies while the log ends at an order's header, since the processors may then have seen any lost log.

**Test.** `TestASightingOfALaterLogIsNoConsentHoweverLowItIs` draws the height, the time, the waiver and whether a generation is named. All 16 of its seeds with a later log fail without the fix.

**Cost.** None for a sound fleet. A liar could already dissent by naming a greater height.

**What it rests on.** A sighting of exactly the next height counts as consent if it names no generation, as a copied folder's or an earlier release's does.
