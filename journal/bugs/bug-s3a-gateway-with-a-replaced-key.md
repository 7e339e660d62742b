# S3a: a gateway exited when it had work and its key had been replaced

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** A standby with the old key was sent a transfer just after `rotate-key`, and exited with 1. So did a busy gateway whose key an amendment replaced.
The independent check of the promises found it.

**Cause.** A writer that needs a generation, and sees another long-term key in the log, stops its client, and the gateway stopped with that. It said `wrong_key` only
after validators had refused it for two seconds. If they cut it off before it saw the block, a request that it had taken by then waited for all of its `wait`.

**Fix.** The gateway opens its client with `OutliveKey`, so work only waits. It says `wrong_key` as soon as it has seen the new key in the log, and is then not current.
Calls that are waiting end about a second later. Their entries are `pending` and `behind`, and not refused, since a bundle of them may have been logged. A client of the library stops as before.

**Reads.** Validators serve a replaced key nothing, and must not, since it may be a thief's. So the gateway answers what its folder can, such as lookups of logged keys and the events that it has.
Whatever needs the present gets `wrong_key`, as every read did before.

**Tests.** `TestAStandbyOutlivesARotation` and `TestAGatewayOutlivesAnAmendmentOfItsKey`, on real processes. `test/check` no longer lets such a gateway exit.

**Cost.** A read that cannot be answered takes a second to be refused. `client.Options.OutliveKey` and `Client.KeyReplaced` are new.
