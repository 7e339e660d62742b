# 407: an anchor that could not be read was written over

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the operators' tools.

**How it showed.** `anchor --from` met a read error, and set the anchor back by an amendment.

**Cause.** A failed read counted as damage.

**Fix.** `anchors.Renew` replaces no file that it cannot read.

**Test.** `TestAnAnchorNeverGoesBack` covers the join. No test fails the read.

**Cost.** A file on a bad sector must be moved aside.
