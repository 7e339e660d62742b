# 848: after a restart order, two liars stopped a restoring validator

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested other testers' leads.

**How it showed.** An order gave up an amendment that nobody knew of. Two liars of seven showed that log's head, and a validator with an empty disk exited with `peers show two histories of amendments`.

**Cause.** A restoration took every head of another history for a sign of stolen keys, and stopped once two peers had shown one and were most of those asked. It asked neither its anchor nor the order.

**Fix.** A rival head is passed over if the anchor contradicts it, or if `Head.Displaces` shows that an order has given it up. That takes a seal under the order by more of the rival's own fleet than may lie, which retired keys cannot forge.
If it is the restoration's own head that is displaced, it turns to the order's checkpoint, where it used to exit.

**Also considered.** Stopping only for more than f rivals would take 320 polls in the largest fleet, by when a thief's checkpoint would have been restored.

**Test.** `TestWhatAnOrderGaveUpStopsNoRestoration` draws the lost amendments, the liars, and which log is heard first. It failed without the fix.

**Cost.** None.
