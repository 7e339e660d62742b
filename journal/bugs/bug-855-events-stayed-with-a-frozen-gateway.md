# 855: streams of events stayed with a frozen gateway for 45 s

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the clients and connectors.

**How it showed.** A payee's gateway froze. Its next event came 45 s late, when that hold had lapsed.

**Cause.** Go watched for silence only until an answer's header. TypeScript did so too, and never for a stream.

**Fix.** Both watch during every wait for a part of an answer, and not while the consumer is slow. A stream's bytes may have waited in a buffer, so they are no sign of life for other calls. In Go, a stream also begins at the gateway that the last call used.

**Tests.** `TestAGatewayThatFreezesAfterItsHeaderIsLeftWithinTwoSeconds`, and its twin in `sdk/typescript/test/failover.test.ts`. Both fail without the fix.

**Cost.** A consumer that has a standby asks for `/healthz` every 0.6 s while its stream is idle.
