# 845: an early booking got an honest leader deposed as a liar

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** A model that followed other testers' leads had a processor book sound bundles two windows ahead, and then had the epoch cut short. An honest leader proposed them in the next epoch, where they were of another lane, and was replaced for a false proposal.

**Cause.** A batch checked the lane of watched bundles, and trusted the check of booked ones that was made in the epoch of their booking.

**Fix.** One check, of all that waits, as the batch is filled. The writer of a bundle that is left out sees its slot close, and sends it again.

**Test.** `TestABatchHasOnlyItsLanesBundlesWhateverWasBooked`.

**Cost.** One addition and one remainder for each bundle.
