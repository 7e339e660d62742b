# S6: holds that lapse filled a payee's gateway

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** Another processor offered holds that lapsed at once. They stayed in the payee's memory without bound, and its horizon forgot none.
An independent review of the client and the gateway found it.

**Cause.** The history's tail was written out after a million postings, and such holds made none. They have since been given two each, which bounded the tail,
but only at a million memos of 2 KiB. Nor did they count towards a copy of the balances, without which no file can be forgotten.

**Fix.** The tail is also full at 64 MiB. Holds and memos count towards the next copy, and that is never empty.

**Test.** `TestHoldsThatLapseDoNotFillThePayeesMemory`, with a real folder and sealed blocks. Before, memos took nearly twenty times the room of a segment, and nothing was forgotten.

**Cost.** Events of over 64 bytes make segments with fewer postings, so a search passes over more files. A gateway without a horizon still keeps every event on its disk.

**Tried by another.** On real processes, a payee's gateway with a horizon of 5 s was offered 1.7 million holds that lapsed, and then 143,000 with memos of 2,000 bytes.
It peaked at 202 MB, and its folder stayed under 40 MB. After a kill it started again with 164 MB. The fix held, but its test failed three runs of four on one busy core,
since it ended before the saves did. It now also runs waiting for each save, and judges the horizon only then.
