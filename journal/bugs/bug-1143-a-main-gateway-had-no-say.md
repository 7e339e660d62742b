# 1143: a main gateway had no say after its standby had paid

Date: 2027-01-10. Commit: 412e78cd. Status: current.

**How it showed.** A model that tested the fix of [1061](bug-1061-a-gateway-that-lost-sight-consented.md) had the standby take over once at half of the processors, and then stopped it. The main gateways ran on, and paid nothing further.
After an ordinary blackout the validators waited for them. 5151f1b8 resumes.

**Cause.** Only a processor's last writer speaks for it. A main gateway took that place back with its next payment, and until then was a standby.

**Fix.** Such a gateway cannot tell a blackout from being cut off while the last writer goes on, so the rule of 1061 stays. Instead a gateway without `--standby` takes the generation back once the other has logged nothing for a minute (`client.Options.Reclaim`).
The wait doubles each time, up to 64 minutes, and begins afresh when the gateway has work. So a standby that is seldom used is soon left alone, and two main gateways do not swap every minute.

**A wrong guess.** At first any bundle that came while the generation was held began the wait afresh. The rival's own swap is one, so two idle gateways swapped every minute.

**Cost.** A swap is an entry, and the standby's next payment waits for one more. A blackout within that wait still needs the standby's folder, or the waiver.

**Tests.** `TestAMainGatewayVouchesAgainOnceItsStandbyIsLongGone` and, with whole programs, `TestABlackoutNeedsNoOperatorOnceAStandbyHasPaidAndGone` fail without it. `TestAStandbyThatIsInUseStaysTheWriter` and `TestTwoIdleMainGatewaysTakeTurnsEverMoreRarely` bound it.
