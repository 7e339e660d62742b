# W8 and W13: keys that had left the roster convinced a client

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** With a former fleet's keys, one liar gave a running client the receipt of an invented payment, at a position that the client had seen
the new fleet seal. Replaced operators' keys did the same, by approving a fleet of their own. A client that had to read the log again gave its feed a false past.
Independent reviews of the client and of changes of roster found it.

**Cause.** A receipt was verified against genesis alone. Following took any seal by the roster that the cursor named, although the client knew a later one.

**Fix.** A seal counts only if its roster is the client's newest or one before that, and no key in it has been retired since (`follow/past.go`).
Refusing a roster for positions after its end would not do, since retired keys can as well forge the positions of their own time.

- A receipt waits until the client is current. If its seal does not count, more than f of the present fleet must give the same header. Beside that, the client follows
  hashes down from a header that it knows, which works when only one validator has the blocks. It remembers every 128th header to start from.
- Before it follows through blocks that retired keys may have sealed, it reads them backwards from where its newest roster began, and notes every 16th hash.
- A `client.Landmark` carries the roster and that header over a restart. A gateway keeps it as `roster.json`.

**What is left.** A client that has not seen the keys leave cannot refuse them: one with an empty folder, one that was down meanwhile, or a program that
stores no landmark and reads the log again. If it hears only the forger, all that it gets is what it would get in a network where those keys were never replaced and that log is true.
If it hears honest validators too, it can do better: see [W8c](bug-w8c-new-clients.md).

**Tests.** In `internal/protocol/writer`, `TestKeysThatHaveLeftTheRosterForgeNoReceipt` (validators' and operators' keys, old and new positions, running and restarted,
with the blocks pruned) and `TestRetiredKeysFeedNoFalsePast`. In `client`, `TestALandmarkIsBelievedOnlyIfItIsIntact`, over real connections.

**Cost.** A receipt from before a change of keys takes more requests: up to f+1 of them, or the blocks down to it. A client that has just started gives no receipt while the log is stalled.
Blocks from before a known change of keys are read twice. The remembered headers take 48 bytes each, up to a million. A gateway's folder has one more file.

**Tried by another.** Each of the two tests of forgeries fails without its part of the fix. Slow liars could hold up the backward reading ([L8](bug-l8-slow-sources-learning.md)).
Forgeries have still been tried only in simulated time.

What is left was read again by another. The argument holds; it is that of [W8c](bug-w8c-new-clients.md).
