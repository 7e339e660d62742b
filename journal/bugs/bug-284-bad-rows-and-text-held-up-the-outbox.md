# Refused rows held up the outbox, and a euro sign stopped an inbox

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested the connectors. A good row behind 9,000 bad ones was unpaid after a minute. An inbox in LATIN1 answered 503 for ever to a reference with a euro sign.

**Cause.** Each bad row cost a request of 10,000 rows and an update. `jsonb` converts text to the database's encoding.

**Fix.** After a refusal the other rows go on in halves, 32 requests at a time. The inbox sends only ASCII, and outside UTF-8 its column is `json`, which keeps the escapes.

**Test.** `sdk/typescript/test/guides.test.ts`: "neither a limit on a request's size nor many bad rows stop the relay", and the inboxes in three encodings.

**Cost.** Each bad row still costs one small request, since a gateway names only the first. An inbox outside UTF-8 needs its column's type changed.
