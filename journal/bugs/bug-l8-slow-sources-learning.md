# L8: two slow liars kept a gateway learning

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** Both sources sent true old blocks, slowly. A third was tried every 38 s. Where validators prune, most of those turned the client away,
and 3 of 8 new writers among 28 validators had logged nothing after three minutes.
An independent review of the client and the gateway found it.

**Cause.** A trial that brought nothing used up its turn.

**Fix.** While a writer is learning, a trial lasts a second, and one that is turned away is followed by the next at once. So is any other, unless the writer gains
on the log at eight times its pace. Of the three sources, the one that was first with the fewest verified blocks goes, so a liar keeps its place only by being useful.

**Tests.** `TestTwoSlowLiarsCannotHideTheArchives` in `internal/protocol/writer`. `TestTwoSlowLiarsCannotKeepAWriterLearning` is the case without pruning, which the slower trials had mended already.

**Cost.** A writer that learns slowly receives three streams in place of two, and opens a connection every second. Liars can still hold it to eight times the log's pace, for 38 s at a time.

**Tried by another.** Its test fails without the fix. The backward reading that W8 added had the same fault: a liar that gave one block at a time was asked for 30 s, and some of 8 writers
had not read 313 blocks after two minutes. A validator that gives less than eight times the log's pace now has a second, or twice the time that it took to find, and is then passed over.
The last of them took 24 s (`TestSlowLiarsCannotHideTheArchivesFromATrace`).
