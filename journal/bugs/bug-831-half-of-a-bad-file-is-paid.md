# 831: after a 413, half of a bad file was paid

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested suspicions from reading the code.

**How it showed.** Row 200 of 250 had an undated key, which a gateway with a horizon refuses. The first request was too large, and its first half was paid.

**Cause.** The first request began up to 255 rows before the row that might be refused.

**Fix.** It begins at that row, so it has it at any size. A pain.001 needs no such row, since a gateway refuses all of ISO 20022 or none.

**Test.** `TestAFileWithAKeyThatIsRefusedPaysNothingAtAnySizeOfRequest` draws the row, the limit and the batch. It failed without the fix.

**Cost.** None.
