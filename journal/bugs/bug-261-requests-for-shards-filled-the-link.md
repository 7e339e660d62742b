# 261: requests for shards filled a narrow link

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** A model that tested storage found it. At 20 Mbit/s, 38 old receipts made the validators receive 1,554 MB, and stopped the log for 40 s. A wiped validator received 174 MB for a share of 32, and was not complete after 71 s.

**Cause.** A request for 2 MiB was late after 250 ms, whatever was arriving. So all peers were asked, the gathering gave up, and their shards were thrown away.

**Fix.** The mesh counts the bytes of answers as they arrive, and those put off a request's deadline, at 256 KiB/s. No source can save up more than a second, or earn time with more than twice the shard.
At most 2 MiB are awaited at once. A late request counts again while its bytes come, also after its gathering has ended, and its shard goes to every gathering of that volume.

**Tests.** `TestANarrowLinkBringsEachShardOnce` and `TestSourcesThatTrickleArePassedOver`. On real processes at 20 Mbit/s, in one run each, 60 of 60 receipts took 303 MB, and another's payment waited 1.0 s. The repair took 13 s and 31 MB.

**Cost.** A frozen source of a 2 MiB shard costs 0.75 s, where it cost 0.25. A liar that keeps just to the pace can hold one such request for up to 16 s, and is then asked last.
A gateway still asks several validators for one slow receipt, and each gathers its shard.

**Not taken.** Fetching only the wanted leaves would cut the traffic tenfold, but needs a new message.
