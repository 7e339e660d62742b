# S7: TLS key updates, and questions about holdings, stalled validators

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** A processor sent one small frame on each of 16 connections, with 15 TLS key updates for each byte. With one validator of four down, most
transfers had no answer in 5 s. And with 216 KB of amendments, a validator that asked the others what they held, 20,000 times a second, made the median wait 3 s or more.
An independent review of security found it.

**Cause.** Quotas were charged for frames, and a key update is no part of one. A validator's `GetHoldings` passed before the core's purses, and the loop encodes
answers outside its fair queue. A `Status` lists the amendments too, and its purse allowed 640 a second.

**Fix.** An honest peer makes about one TLS record for each frame. So each record is a debt that a frame, or a kilobyte of one, repays, and a connection that owes
16 is closed and its key shunned (`internal/runtime/mesh/records.go`). That holds for every role and on both sides. Charging clients for records was considered: it leaves
validators free, and makes honest clients pay twice.

`Holdings` and `Status` are rationed as they leave the core, at 64 a second for a key after its first 512. Making the asker wait would hold its votes behind its questions, so it is
refused as busy, or gets no `Status` and asks again. A first version charged each for its whole history of amendments. Since H11 a long history is sent once for each
connection, so that would have slowed honest validators. Its pieces come out of the key's quota for the past instead, or one could ask for it anew with each connection.

**Tests.** `TestRecordsThatCarryNextToNothingEndTheConnection`, `TestAnswersThatListTheAmendmentsAreRationed` and `TestALongHistoryOfAmendmentsIsPaidForEachTime` count, and fail without
the fix. `TestHonestRecordsOfEverySizeAreNoAbuse` is the honest side. Both cases were run again on four validators and three cores. Beside the key updates the median wait was 51 ms, against 33 when calm.
Beside the questions it was 56 ms against 48, and 861 ms with H11 mended but without this ration. Each is one run.

**Cost.** TLS now takes each record from the socket's buffer in two copies, its header and its body; this was not measured. A client with its own TLS must not cut small frames into many records.

**Tried by another.** The tests of the records and of the ration fail without their fixes, and all pass under the race detector on a starved core. The two attacks were not run again on real processes.
By reading, a validator can still pay for key updates with tiny pieces of a bulk frame. That costs its reader about what any other junk on that one connection does.
