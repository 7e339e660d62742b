# `tidewater events` died if it was read slowly

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested the connectors. After a pause of over a minute behind nginx, it ended with an error of JSON.

**Cause.** It parsed a line that the connection's end had cut, and gave up at the first break if it had one URL.

**Fix.** A line with no end is dropped, and a connection that has brought events is always followed by another.

**Test.** `TestEventsGoOnAtAGatewayThatHasHungUpOnASlowConsumer`.

**Cost.** None.
