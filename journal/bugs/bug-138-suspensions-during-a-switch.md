# 138: a pending switch held up suspensions

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** A model read in the guide that for up to an epoch and an eighth, no processor could be suspended and no stolen key replaced.

**Cause.** An amendment behind a switch is judged by the new protocol, which old programs do not know.

**Fix.** Protocol 5 takes one that only suspends, reinstates or replaces processors' keys. Later protocols must judge those as it does.

**Test.** `TestASuspensionNeedNotWaitForASwitch` shows both protocols.

**Cost.** None.

**What remains.** A switch *from* protocol 3 or 4 is logged under their rules, which cannot change. Suspend first.

TestASuspensionNeedNotWaitForASwitchFromProtocol4 (since removed: a [restart order](../restart-orders.md) ends this) was expected to fail. It showed that for protocol 4.
