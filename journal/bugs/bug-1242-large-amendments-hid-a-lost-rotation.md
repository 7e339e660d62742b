# 1242: large amendments hid a lost rotation

Date: 2027-01-10. Commit: c05cbc74. Status: current.

**Found by** a model that tested the fix of [545](bug-545-a-lost-rotation-hides-a-second-log.md).

**How it showed.** The lost blocks had a rotation, and over 32 KiB of amendments. The gateway ran throughout, yet `/plan` had no `lost_keys`, and the former key paid after the order.

**Cause.** A client's introduction had only the amendments that stay in a message, so its seal did not verify. And validators did not use the roster that the same client had shown them over its connection.

**Fix.** An introduction has as many of the latest amendments as a validator reads from a stranger, which is 108 KiB. It is also verified from the latest roster that any seal has shown.

**Cost.** A restored validator reads that much from a client, where it read 32 KiB.

**What is left.** After more than 108 KiB of lost amendments, a gateway whose key is refused is heard only if another client or a survivor has shown the earlier ones. Otherwise it counts as not started, as in 545.

**Tests.** `TestARefusedClientsSealComesWithLargeAmendments` and `TestALostKeyIsHeardByAmendmentsThatWereShownBefore` each fail without their half of the fix.
