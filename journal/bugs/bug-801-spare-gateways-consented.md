# 801: spare gateways consented to a second log

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** A model that followed other testers' leads set every validator's machine back to a snapshot. The validators waited, and asked for gateways. Two processors started spares on empty folders,
and a second log was sealed while every main gateway still had the lost seal. A standby that had been stopped as the snapshots were taken did the same, and so did a spare whose anchor had a lost amendment.

**Cause.** Consent meant "I know of no later block", and a client that knows nothing can say that.

**Fix.** [The rule](../who-may-vouch-for-a-restored-fleet.md): a client consents only with a *sighting*, a header that it saw while that was new, near the validator's last. Only the processor's writer
has one. A client also names its anchor's header if the validator lacks it. One that holds a restart order consents to that order.

**Tests.** `TestOnlyWholeDisksGoOnWithoutAnOrder` draws the protocol, the snapshots' ages and the gateways for whole programs. `TestAFolderVouchesOnlyForWhatItWatchedAsTheWriter`, `TestOnlyAClientThatWatchedTheLogStopConsents`,
`TestAClientThatHoldsARestartOrderConsentsToIt`, and the simulator's `snapshots`, with three planted bugs that put the old rules back.

**Changed tests.** These required the bug, and now require its opposite: the row "30, on empty folders" of `TestWhoseWordLetsAFleetResume`, the end of `TestAfterABlackoutHalfOfTheProcessorsMustSpeak`, and the black-box claim R1.
Three black-box faults wipe every gateway in a blackout. They now require the fleet to wait, give the waiver as the guide says, and go on as before.
Rigs whose validators restarted with no processor now have processors that answer. Their limits, faults and seeds are as they were.

**Cost.** A blackout needs the operators' waiver unless half of the processors had a client watching. The seal's file grows by 56 bytes in each slot, which 5151f1b8 passes over, and takes no further write.
A gateway of 5151f1b8 on an empty folder still consents once it has read the snapshots' blocks, and cannot say that it holds an order.
