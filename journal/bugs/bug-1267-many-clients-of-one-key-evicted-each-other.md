# 1267: many clients of one key evicted one another (partly open)

Date: 2027-01-10. Commit: 20c686d4. Status: current.

**Found by** a model that tested clients. 5151f1b8 has it too.

**How it showed.** One processor ran 40 gateways with `--forward` against four validators. Of 641 payments, 611 got 503 or stayed pending. No page gave a limit, and no log a cause.

**Cause.** A validator keeps 16 connections for each key, and closed the oldest for each new one. Its owner dialled again, so every client lost its connection in turn, the writer too.

**Fix.** It closes one that has been silent for 3 s, or else the one that came last, and never that of the client which last submitted. It logs why. With 24 gateways all 626 payments were then committed, and with 40, 558 of 661.

**Cost.** Only Linux tells how long a peer has been silent. Elsewhere a dead connection keeps its place until TCP notices, within a minute.

**Left.** The limit itself, which bounds the memory that one key can take. The Go client's page said "any number", and now gives it. The client that loses its connection is not told why, since older programs could not read such a message.

**Tests.** `TestClientsBeyondAKeysLimitDisplaceNeitherItsWriterNorThoseWithin`. `TestConnectionsForOneKeyAreBounded` no longer asks that the oldest be the one to go.

**Expected to fail.** `TestOneKeyCanHaveTwentyClients` shows the limit.
