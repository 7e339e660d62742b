# W8c: retired keys deceive a client that has not seen them leave

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it shows.** A client starts with only genesis, after the fleet's keys have been replaced. One of its two sources has the old keys, and is the quicker. The client's feed
is given a false log, although the other source is honest. By the code, a client with a horizon can be deceived by a threshold of replaced operators' keys alone, since it
starts from any header that an approved roster has sealed. A client that has seen the keys leave [is safe](bug-w8-retired-keys-client.md).

**Cause.** A client believes the first block that verifies under the roster that it knows. Approved amendments need not have been logged, so the honest source's list proves nothing by itself.

**Not fixed, and no fix was built.** Waiting for both sources' amendments would fail whenever both lie, which is one start in nine. What is left to try: before it follows, the client asks
the fleet that it knows, and takes as its landmark what more than f of them give. That costs hundreds of connections at each start, and needs another rule for when few of that fleet are left (H5).

**Test.** `TestOneLiarWithRetiredKeysCannotDeceiveANewWriter` in `internal/protocol/writer`, which is expected to fail.

**Until then,** start a gateway with a copy of another's `roster.json`, and a Go client with a `Landmark`.
