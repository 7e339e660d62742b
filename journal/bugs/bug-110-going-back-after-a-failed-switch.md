# 110: going back to c7b185c after a failed switch deleted blocks

Date: 2027-01-09. Commit: 2e56cfb. Status: superseded by [old protocols only replay](../old-protocols-only-replay.md).

**How it showed.** It was known from the work on switches. A model that checked every promise showed the gateway's part.

**Cause.** Protocol 3 logs a rejected switch, a partial acceptance or a rotation with a memo key. c7b185c cannot decode those, and takes the block for damage. Only a switch that succeeded marked the folder.

**Fix.** The store writes the mark before any block with such an entry, sealed or fetched. The scrub writes it for one that e0575b3 stored.

**Test.** `TestAFolderIsMarkedBeforeABlockThatTheFirstProgramsWouldDelete`, which failed without the fix.

**Cost.** One more pass over the entries of each block of protocol 3.

**The console** went on when it was too old. One with a key now stops, as an audit does. `TestTheProtocolIsSwitchedUnderLoad` has that case.
The first try failed it, since an idle console dials nobody. A status port that names an unknown protocol now makes it ask.

**The gateway, under protocol 5.** c7b185c's stops only if it cannot lock or list its folder, or is denied a file. It passes over a bad `roster.json`, and deletes parts that it cannot decode.
So before a switched network's first block of protocol 5 is stored, `history/lock` becomes a directory. Older programs cannot open that, and newer ones lock the directory itself. No part moves, so it is done while the gateway runs.
The real c7b185c then exited with 1, and all nine files stayed. The test is `TestOlderProgramsCannotLockAFolderThatHasSwitchedToProtocol5`.

**Still open: under protocol 4.** e0575b3 must still open such a folder. The two programs lock and list it with the same code, and each error of a read that stops c7b185c stops e0575b3 too.
So no state of the folder turns away only the one. With the same mark, e0575b3 exited as well. What c7b185c deletes is read from the log again.
`test/known/scripts/promises/known-110-old-gateway-on-a-switched-folder.py` shows it, and its control switches to 5.
