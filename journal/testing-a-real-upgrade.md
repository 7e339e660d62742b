# Testing an upgrade from the real previous release

Date: 2027-01-09. Commit: d5f7bcb0. Status: current.

**Problem.** The "old" program of `TestTheProtocolIsSwitchedUnderLoad` was today's source with one constant changed. It shared every change to messages and folders with the new one, so no test could show that a rolling upgrade had broken.

| Option | Cost | Verdict |
|---|---|---|
| Commit a binary | Tens of megabytes for each release and platform | No |
| Take its path from a flag, as `-founder` did | CI never gave one | No |
| Build the commit from the repository's history | 18 s on four cores, once for each clone | Chosen: `test/e2e/released.go` |

A source archive or a shallow clone skips these tests, and says why. Any other trouble with git fails them.

**The test** keeps its name and every check. 537f0ad founds the network, and has a checkpoint before the first validator is replaced. A gateway now goes back for a while too, and the old audit reads a new validator's log before the switch.
A run logged 99,140 transfers, each once. The longest wait was 807 ms, on four busy cores. It switches from protocol 5, where it switched from 3. The stored fixtures of protocols 3 and 4 switch in `TestStoredNetworksGoOn`.

`TestAValidatorIsKilledAtEveryWriteOfASwitch` still builds today's source with a higher latest protocol, since it needs twelve switches. Its first is now from 5 to 6.

**Its one failure by chance was the product's** ([610](bugs/bug-610-tests-that-assumed-no-laggard.md)). A roll call asked once, and counted a validator that was a block behind as absent. It now asks the absent again twice a second.
`TestAValidatorThatCatchesUpDuringARollCallIsPresent` failed in 5 runs of 5 without that.

**Fixtures.** Those under `protocol-5` were recorded 30 commits before 537f0ad. None of those commits touches a stored format, so they were not recorded again.
But a list of their files, set beside the names in the source, showed gaps. The real 537f0ad has filled them in `test/e2e/stored/testdata/537f0ad/rare-files.zip`:
a proof of equivocation, an interrupted restoration and rotation, a history's index, and an audit's flows, checkpoints and result.

**What failed.** `tidewater-liar` equivocated for two minutes and left no proof, since no validator got both of its proposals. The recorder signs the two itself, and stores the release's encoding of them.

**Not recorded.** A spare file of profiles and an abandoned volume, which have the form of their usual siblings, and the mark of an audit's torn pipe.
