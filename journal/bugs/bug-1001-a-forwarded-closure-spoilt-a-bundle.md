# 1001: under protocol 5, a forwarded closure kept other payments pending

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the core under a recorded load.

**How it showed.** A closure whose key was beyond a forwarder's horizon got `pending`, and not `switch_needed`. The writer bundled it, no validator took that bundle, and its payments waited without end.

**Cause.** The client took a forgotten key for one that is answered without being sent. A forwarder does send it, since the writer may have a longer horizon. The writer did not check its guests' protocol.

**Fix.** Only a logged key excuses an entry from `ErrSwitchNeeded`. The writer also drops a guest of a later protocol, since an earlier release may forward one.

**The same mistake elsewhere.** A forgotten key also excuses a memo for a payee that has no memo key. Such a transfer is well formed, and is logged with a memo that only its payer can read. A refusal would hide that it may have been paid, so that stays.

**Tests.** `TestAClosureWithAForgottenKeyWaitsForProtocol6AtAGatewayThatForwards` and `TestTheHolderBundlesNoGuestOfALaterProtocol`. Each fails without its part of the fix.

**Cost.** Until the switch, such an entry gets `switch_needed` where it could get `forgotten`.
