# A rerun of `pay` wrote over the only record of paid rows

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested the connectors. A third run replaced the second's results with forgotten rows. An interrupted rerun replaced whole results with pending ones. A pain.001 that was run again at another processor's gateway had its paid rows marked as rejected.

**Cause.** The command never read the file that it replaced. It did not ask whose gateway it had.

**Fix.** `internal/service/payfile/save.go` compares the two, row by row, and replaces a file only if the new results say all that it does. The processor is checked before anything is sent.
Giving every new file a spare name was simpler, but a job that pays under one name each month would then read last month's results. So results of other rows move aside instead.

**Test.** `TestNoRunDestroysTheRecordOfAPaidRow`, `TestNothingIsSentToAnotherProcessorsGateway`.

**Cost.** A rerun reads the old results, and earlier ones gather beside the new.
