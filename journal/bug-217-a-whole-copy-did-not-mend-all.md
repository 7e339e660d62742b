# 217: a whole copy did not make up for every loss of shares

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** A model that tested storage found it. All 16 lost one volume's file, or all but the whole copy lost a share of profiles. They never became `complete`.

**Cause.** A descriptor was only ever fetched, and the scrub ended at one that nobody gave. Shards were cut from whole blocks, but not from whole pages.

**Fix.** A validator that has the blocks codes again from the volume below the gap, and returns to its newest once the chain is joined. Any other goes on scrubbing below the gap. Plain shards of profiles are cut from whole pages.

**Tests.** `TestAWholeCopyCodesAgainWhatAllHaveLost` and `TestShardsOfProfilesAreCutFromWholePages`.

**Cost.** None. A descriptor of profiles that every validator has lost, the whole copy included, is still not made again.
