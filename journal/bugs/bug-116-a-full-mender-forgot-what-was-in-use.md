# 116: a full mender forgot the volumes that were in use

Date: 2027-01-10. Commit: 47d9c14b. Status: current.

**Found by** a model that ran the simulation at the size of [the run among 960](bug-116-menders-among-960.md): 960 keepers and 1,850 volumes, with repairs that begin within two minutes. The earlier one had 120 volumes, which fit in the menders' memory many times over.

**Cause.**

- About 430 menders were honest and complete, so each was the first sound one for 4.3 volumes on average, and many for six or more. Each held four, and forgot the one that had been idle for longest whenever another was wanted.
  Askers go through the volumes in one order, so that was the one which the next asker wanted. Such a mender fetched a whole volume for nearly every request, while others had room.
- That made the holders slow, and so the menders. An asker could not tell a slow mender from a silent one, and left both after 16 s.

**Fix.**

- A full mender forgets only a volume that has been idle for a minute. Otherwise it declines, and all askers find the volume at the next that has room. The minute shrinks to nothing down the list of twelve, so that a fleet which is full everywhere still mends.
- It holds six large volumes in place of four, and all share one workbench.
- Under protocol 7 it confirms each request at once, with `Mending`. It is awaited for 2 s without that, and for 48 s with it.
- `/status` counts requests, decodings and refusals, so that the next run need not infer them.

**Figures.** They are of `BenchmarkCrowdedRepair960` with `-volumes 1850`, and count from each repair's own beginning. Each row is one run. Liars' decodings are counted too. **None is of real machines.**

| Liars | Menders | Decodings of each volume | Shards for each lost one | The median repair, s | The slowest, s |
|---|---|---|---|---|---|
| False | As they were | 7.3 | 4.4 | 285 | 352 |
| | Keep what is in use* | 2.5 | 2.8 | 135 | 191 |
| | And hold six* | 2.6 | 2.4 | 128 | 177 |
| | Or eight* | 2.7 | 2.4 | 135 | 202 |
| | Hold six, and confirm | 1.9 | 2.1 | 131 | 181 |
| | **As built, with a fresh seed** | 1.8 | 2.0 | 119 | 165 |
| Silent | As they were | 10.6 | 5.2 | 383 | 500 |
| | Keep what is in use and hold six*, as under protocol 6 | 4.1 | 3.1 | 212 | 329 |
| | **As built, with a fresh seed** | 2.3 | 1.8 | 158 | 221 |
| False, and drop their refusals, as the real ones do | **As built, with a fresh seed** | 1.9 | 2.0 | 126 | 175 |
| True as twins, but as menders they confirm and never answer | **As built, with a fresh seed** | 1.2 | 1.4 | 176 | 309 |

In the rows with a star, a mender also remembered what it had declined. With four volumes, more of the wiped decoded for themselves: they took in 1.6 shards for each lost one, and 1.2 with six.
The real fleet had about 13 decodings, so the simulation is still kinder than it was.

Among 240 keepers with 8,000 volumes, which is over four times what the menders hold, the slowest repair went from 1,223 s to 686, and the decodings from 8.2 to 2.7.
Of 84 real validators, 16 were wiped while 25 lied. All had their files back as before in 21 s. With 5151f1b8 on about half of the honest ones, under protocol 6, it took 24 s.

**Tried, and not taken.**

| Change | Result |
|---|---|
| A mender goes on declining what it has once declined | 1.8 decodings in place of 1.9 |
| A wait of 32 s in place of 48 | 249 s in place of 309 in the last row, and 2.0 decodings in the one before. But real menders have needed 32 s for four volumes at once |
| Twice as many repairs at a time, and two minutes in place of one | No quicker among false liars, and it doubles what may queue on a link |
| [A mender repeats its confirmation](../repeated-confirmations.patch), and is left 6 s after the last | 2.2 decodings in place of 1.9, and no quicker. A liar can repeat it too |

**Not tried.** Askers could follow the clock through the volumes, so that all want one at the same time. But they begin minutes apart and go at different speeds, so the clock would hold back the quick or lose the slow.
Volumes on a mender's disk would compete with its votes' syncs. The repair need not yield to a restoration: it begins only once the validator has reached the present, and pauses if it falls far behind.

**Cost.** Among 960, a mender holds 125 MiB in place of 85, for five minutes. A liar that confirms holds up one share for 48 s in place of 16, and if all liars do so the slowest repair misses 300 s. Liars can keep a mender full, so that askers go on to the next, as they could with its quota.

**Tests.** `TestAMenderThatIsFullLeavesFurtherVolumesToTheNext` decodes 50 volumes 300 times without the fix. `TestAMenderThatConfirmsIsAwaitedThoughItIsSlow` and `TestAMenderThatDoesNotConfirmIsSoonPassedOver` fail without confirmations.
`TestAMenderThatHasConfirmedInVainIsNotBelievedAgain`, `TestAQuarterIsRepairedAmongLiarsThatAbuseConfirmations` and `TestUnderProtocol6NoMenderConfirmsAndEachIsAwaited` guard the new message.

**What remains.** This does nothing for [the wait to vote](bug-116-one-slow-mender-made-all-slow.md), or for payers' waits before the repairs begin, except that holders have less to do.
A validator that votes only after 216 s will still not be `complete` in 300. No simulation has those costs, so no test shows them: only [the benchmark](../../results/fleet/README.md#a-state-of-40-gb) does.

**On 960 real validators,** half of the wiped were then complete after 218 s and 85% after 300 s, where none had been. [All four targets are still missed](../the-limits-on-a-cluster.md#the-last-run-on-960).
