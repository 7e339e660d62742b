# 1041: the guide's way to mend a wrong order failed if the survivor held an amendment

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** A model that tested operators' tools brought back a survivor with a later amendment, after an order and before its first block. The guide said to make a second order follow the first, and `amend propose` refused.

**Cause.** The first order and the survivor's amendment follow one roster, so no roster follows both. The guide promised what no order can do.

**Fix.** The guide gives the steps for a rival order in that case, and the refusal names that section. A rival's date [keeps its positions apart](bug-892-an-unknown-orders-positions.md).
Validators cannot take a rival by themselves, since only operators know that nothing was sealed under the first.

**Test.** None: only a message has changed.

**Cost.** None, since only the guide and a message have changed.
