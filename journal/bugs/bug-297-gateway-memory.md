# A gateway took twice its promised memory

Date: 2027-01-08. Commit: e0575b3. Status: current.

A model that tested the promises saw 900 MB under sixteen clients that sent full memos. One that tested under stress saw 728 MB from four million holds that others had left open.

**Cause.** `--max-pending` counts entries, and not bytes. Nothing bounded the bodies that were being read, and the mirror kept every open hold in a map.

**Fix.** Memos and profiles are accepted only while under 32 MiB of them are pending, and under 16 MiB of one token's. Each token can always have 512 KiB.
A token's large bodies wait their turn beyond 48 MiB. Holds are kept in sorted pages.

**Tests.** `TestPendingMemosAreBoundedInBytes`, `TestLargeBodiesWaitUntilEarlierOnesAreAnswered` and `TestAMirrorTakesLittleMemoryForAHold` fail without the fixes.

**Cost.** A burst of large memos gets 429 sooner.

The same sixteen clients now bring it to about 400 MB, and to 586 with the first rule alone. An open hold takes about 45 bytes, and the four million now bring it to 365 MB.

**Several tokens, or bodies that stated no length,** could still take more. Such a body now counts as it arrives, and all tokens together have 96 MiB. With 80, a model that tested it saw a lone token get 429 before its own room was full.
`TestLargeBodiesAreBoundedWithoutALengthAndAcrossTokens` fails without either. Beyond that sum, a large body gets 429.
Counting it as the largest until it ended was tried first, and let four slow uploads of 0.4 MB keep out a fifth: `TestABodyWithoutALengthCountsOnlyAsItArrives`.

**Left.** Only the payers' quotas bound the number of open holds. The part "in all" of `TestAMirrorTakesLittleMemoryForAHold` is expected to fail.

**Tried,** in code that was not kept: the mirror keeps only the processor's own holds, and a gateway lists the others from its history.

| | 560,000 holds take | Listing one, before 200,000 that lapsed | The same beyond a horizon |
|---|---|---|---|
| Now | 22 MiB | 2 ms | 1 ms |
| In that attempt | Nothing | 816 ms | 410 |

It was not kept. A payer would then slow every list for ever, a hold can outlast a horizon, and a Go client has no history.

**It came back** when a busy program was allowed 32 MiB of garbage for each core, and the guide was changed to match. The sixteen clients then brought it to 455 to 461 MB on five cores, and now bring it to 317 to 321.
That garbage no longer takes a heap beyond 224 MiB, except by half of what must be scanned, and the pace is set after each collection. Updates that nobody looks for are kept for a second, and spare lists no longer hold on to memos.
`TestMoreCoresAndMoreGarbageDoNotEnlargeAHeapOfMemos` and `TestFewBlocksAreKeptUntilOneIsLookedFor` show the first two. The cost is more collections: they were a quarter of the CPU of a gateway with 75,000 memos a second.

**It still took 540 to 670 MiB** when it fell behind the instant preset's peak, or with `--max-pending` nearly full. [One room for all unanswered work](../a-gateway-in-400-mb.md), and half as much for each entry, now keep those to about 355.
`TestUnansweredWorkOfAnyKindTakesHalfOfAGatewaysMemory` fails without that. The cost is a 429 where the waits of memos or instant payments are long, and a third more files.

**Still open.** One of two runs that were far behind on memos, with no core to spare, took 396 MiB. That figure depends on the machine.
`TestBodiesThatAwaitParsingCountAmongAGatewaysUnansweredWork` is expected to fail, and shows one cause: such bodies come on top of a full room.
