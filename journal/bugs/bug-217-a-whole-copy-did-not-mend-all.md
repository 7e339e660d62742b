# 217: a whole copy did not make up for every loss of shares

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** A model that tested storage found it. All 16 lost one volume's file, or all but the whole copy lost a share of profiles. They never became `complete`.

**Cause.** A descriptor was only ever fetched, and the scrub ended at one that nobody gave. Shards were cut from whole blocks, but not from whole pages.

**Fix.** A validator that has the blocks codes again from the volume below the gap, and returns to its newest once the chain is joined. Any other goes on scrubbing below the gap. Plain shards of profiles are cut from whole pages.

**Tests.** `TestAWholeCopyCodesAgainWhatAllHaveLost` and `TestShardsOfProfilesAreCutFromWholePages`.

**Cost.** None.

**Volumes of profiles.** The whole copy codes a lost one again from its pages, and the next descriptor vouches for it. Nothing vouches for the last, and one validator's word is too little.
So each validator fetches those pages whole, and codes them itself. It keeps the pages. `TestVolumesOfProfilesThatAllHaveLostAreCodedAgain` failed without this.
