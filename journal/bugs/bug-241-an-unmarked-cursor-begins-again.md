# 241: a cursor that 537f0ad took over without a mark had passed over events

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the connectors. It was what remained of [the first note](bug-241-webhook-skipped-events.md), and a known issue.

**How it showed.** A webhook of e0575b3 could have passed over events, and no later release sent them.

**Cause.** A wrong `after` was taken out under e0575b3. 537f0ad then gave the cursor notes, which are those of any sound cursor that never had an `after`.

**Fix.** Every such cursor begins again, once, and is then marked as whole. e0575b3 knew no protocol after 4, so only a ledger that began with 3 or 4 can have one.

**What else was considered.** Rewinding on every ledger would keep new events waiting behind the whole history, where nothing can be missing.

**Test.** `TestACursorThatMayBeOlderThanItsNotesBeginsAgainOnce` fails without the fix.

**Cost.** On such a ledger, sound webhooks repeat their events once too, unless `after` is raised first.
