# 215: anchors were overwritten by older ones

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the operators' tools.

**How it showed.** A start with a slow clock, or a lagging standby, replaced an anchor by an earlier one.

**Cause.** Writers did not read the file first.

**Fix.** `anchors.Renew` joins the trust with the file under its lock, whatever the clock says.

**Test.** `TestAnAnchorNeverGoesBack`.

**Cost.** It caused [423](bug-423-anchor-dated-ahead.md).
