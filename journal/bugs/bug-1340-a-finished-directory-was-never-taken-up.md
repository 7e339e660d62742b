# 1340: a finished directory was never taken up

Date: 2027-01-10. Commit: 20c686d4. Status: current.

**Found by** a model that checked its record of requests against the promises, in two forms. Both files took a bank out.

- `cp new.csv v2.csv && ln -sfn v2.csv directory.csv` was not taken up in 7 of 10 tries. The gateway went on paying the bank that had left.
- A ConfigMap's update that came in the middle of a reading was never taken up.

**Cause.** [A link had to be later than its file by their timestamps](bug-1280-a-file-of-unknown-origin-passed-for-renamed.md), and both fell in one tick. And each reading's verdict was built on the last one's, so one unlucky reading spoilt all that followed.

**Fix.** Each reading judges afresh. A text is whole if a rename or a link has put it in place since it was last written, and nobody has it open for writing. The watch now numbers its events, which gives that order for any folder
that was watched by then. Timestamps give it for any other. So making a link again now counts too, and no file is kept open.

**What is left.** A link into a folder that is new, made within a tick of its file, proves nothing: a copy that began behind the link and died at once looks just the same. The guide says to wait, or to link again.
Nor does such a link once its file's mode has been changed, nor a hard link, which the watch cannot tell from a new file. The gateway logs each of those.
Kubernetes' `..data` is still believed in a tie, unless a write is seen or under way. Its volumes are read-only, so only an imitation of one could be written there.

**What else was weighed.** Believing every tie would pass such a dead copy. Watching each new folder as it appears needs a goroutine that races the copy.

**Tests.** `TestOnlyATextThatWasFinishedAndThenPutInPlaceIsWhole` has the link that is made at once, and `TestAReadingThatMeetsAPlacingSpoilsNoLaterOne` the race.

**Cost.** A lease on the file for a few microseconds in each second, during which a writer's open waits.

**Expected to fail.** `TestAFinishedTextIsWholeHoweverItIsLinked` shows the hard link and the change of mode.
