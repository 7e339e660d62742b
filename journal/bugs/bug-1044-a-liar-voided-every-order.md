# 1044: one liar could void every restart order

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** A model that tested operators' tools kept the lost blocks on one validator, and let out one more while each order was approved. Every honest validator then refused the order, as it should for a later block.

**Cause.** The guide left validators running from the proposal until the order, where they take any sealed block.

**Fix.** The guide was at fault, and now stops them once the proposal is written. A validator that starts with the order takes no block that this gives up.
A flag that accepts the loss was not added: an honest survivor's block looks just the same, and the refusal is what saves it.

**Test.** None: no program has changed.

**Cost.** Validators must be stopped while the order is approved.
