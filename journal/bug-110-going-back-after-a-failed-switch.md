# 110: going back to c7b185c after a failed switch deleted blocks

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** It was known from the work on switches. A model that checked every promise showed the gateway's part.

**Cause.** Protocol 3 logs a rejected switch, a partial acceptance or a rotation with a memo key. c7b185c cannot decode those, and takes the block for damage. Only a switch that succeeded marked the folder.

**Fix.** The store writes the mark before any block with such an entry, sealed or fetched. The scrub writes it for one that e0575b3 stored.

**Test.** `TestAFolderIsMarkedBeforeABlockThatTheFirstProgramsWouldDelete`, which failed without the fix.

**Cost.** One more pass over the entries of each block of protocol 3.

**The console** went on when it was too old. One with a key now stops, as an audit does. `TestTheProtocolIsSwitchedUnderLoad` has that case.
The first try failed it, since an idle console dials nobody. A status port that names an unknown protocol now makes it ask.

**Still open: the gateway.** c7b185c's stops only if it cannot lock or list its folder, or is denied a file. It passes over a bad `roster.json`, and deletes parts that it cannot decode.
Each of those stops e0575b3 too, which must still open a folder of protocol 4. So no mark can turn away only the one. What it deletes is read from the log again.

**Checked by a model that did not write it.** The argument holds under protocol 4, but not under 5, which e0575b3 cannot run either. With a plain file in place of `history`, the gateway of c7b185c exited and deleted nothing. Making that change at the switch is untried.
