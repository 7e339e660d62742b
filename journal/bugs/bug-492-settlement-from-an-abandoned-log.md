# 492: settlement came from the flows of an abandoned log

Date: 2027-01-09. Commit: 7fbdb67. Status: current.

**How it showed.** A model that tested operators' tools restored most of a fleet by the guides. The authority's gateway then gave 70,100 for a finished period in which the accepted log has 100. e0575b3 does the same.

**Cause.** A file of flows was tied to its network, and not to its log.

**Fix.** Before each answer the gateway requires that its own log has the file's last position, logged at the same nanosecond (`Client.TimeOf`). A second log's blocks have other times. A model that tested this gave the abandoned log only empty blocks, so the next position must also be later than the file's end. The file's format is unchanged, so old files are checked too.

**Test.** `TestADay` moves every block of its flows by a nanosecond, and then adds an empty block instead. It gets 200 without the fix.

**Cost.** Two questions to a validator, unless the file ends among the last 1,024 blocks with entries that this gateway has followed. If none answers then, the call gets 503.
