# 896: eight gateways in one stall could use up a new key's room to revoke

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the fixes of revocations. It was a known issue.

**How it showed.** Eight gateways that took revocations in one stall used up all the room to revoke that a new key brings.

**Cause.** A gateway checked the room when it took a stranger's ID, and could queue 1,024 before it saw a block.

**Fix.** It checks the room each time that it sends one, and has at most 16 on their way. The rest wait at the gateway, which refuses those tokens meanwhile.

**What else was considered.** The writer could check as it cuts a bundle, but a forwarded entry does not say whether its token was a stranger. Keys that derive from the list's length would make gateways contend for each place, but a horizon refuses such keys, and a caller could take them.

**Test.** `TestGatewaysInOneStallTakeLittleOfTheKeptRoom` fails without the fix.

**Cost.** A thousand strangers take about a minute to be logged. The room is still lost if over 448 of a processor's gateways are reached in one stall.
