# A webhook skipped events in silence

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested the connectors. An `after` that was too high could not be corrected. A folder that was copied from a standby brought another receiver's cursor.

**Cause.** The cursor did not say under which settings it had got where it was.

**Fix.** It notes what `after` has passed over, and digests of its receiver's URL and secrets. Two receivers that share either still look like one, since a new URL must keep its cursor. A cursor of e0575b3 has neither note, and is taken as it is.

**Test.** `TestACursorPassesOnlyWhatItsOwnReceiverHasOrWasSpared`.

**Cost.** Changing the URL and every secret at once repeats the events.
