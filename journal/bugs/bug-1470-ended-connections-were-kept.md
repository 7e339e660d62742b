# 1470: a link kept the buffers of connections that had ended

Date: 2027-01-10. Commit: afa3d460. Status: current.

**How it showed.** A model took heap profiles of a soak, to find why [an archive's heap grew](bug-127-the-cache-of-shards.md). Sockets' buffers rose from 6 to 14 in seven minutes, on every validator.
An earlier profile had shown the same in a gateway, and the pool had been blamed. But eleven outlasted three forced collections, while every reader was waiting with none.

**Cause.** A validator's link lists the connections that it still reads until their goodbye, and took one off only when a third came. So it kept the last two for good.
A goodbye that is written after the close is never sent, and leaves a buffer of 256 KiB in its socket. By arithmetic, that could come to 480 MiB among 960 validators, or in a client that has tried them all.

**Fix.** A link lets go of a connection when it closes it. The same soak then had one or two buffers.

**Test.** `TestNothingKeepsAConnectionThatHasEnded` ends connections in drawn ways, from either side, and waits until the collector has taken them all.

**Cost.** None.
