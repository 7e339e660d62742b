# 1143: a main gateway has no say after its standby has paid (open)

Date: 2027-01-10. Commit: 412e78cd. Status: current.

**How it showed.** A model that tested the fix of [1061](bug-1061-a-gateway-that-lost-sight-consented.md) had the standby take over once at half of the processors, and then stopped it. The main gateways ran on, and paid nothing further.
After an ordinary blackout the validators waited for them. 5151f1b8 resumes.

**Cause.** Only a processor's last writer speaks for it. A main gateway takes that place back with its next payment, and until then is a standby.

**Why it stays.** Such a gateway cannot tell a blackout from being cut off while the last writer goes on, which is how 1061 sealed a second log. This halt loses nothing, and the waiver ends it, so that fix is kept.

**The fix to try.** Have a gateway that is no standby take the generation back when the last writer has been quiet for a minute. It must not depose a standby that its callers are using.

**Test.** `TestAFolderVouchesOnlyForWhatItWatchedAsTheWriter` requires this silence. It waits only seconds. `TestAMainGatewayVouchesAgainOnceItsStandbyIsLongGone` waits two minutes, and is expected to fail.
