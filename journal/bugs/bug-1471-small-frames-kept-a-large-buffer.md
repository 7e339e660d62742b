# 1471: small answers kept the buffer of the largest

Date: 2027-01-10. Commit: afa3d460. Status: current.

**How it showed.** In a model's heap profiles of [the soak](bug-127-the-cache-of-shards.md), the archive gained 2.4 MiB at once, in the encoding of a bulk frame, and kept it until the run was stopped two minutes later.
That is about what the failed run had gained. Another validator held 1 MiB for two minutes.

**Cause.** Bulk frames are encoded in pooled buffers, which only grew. A pool drops what is unused, but any trickle of small answers, such as to an audit that follows the log, went on using the buffer that a wiped peer's fetch had enlarged.

**Fix.** A buffer gives up its room once no frame has taken a quarter of it for 10 s.

**Test.** `TestSmallFramesDoNotKeepTheRoomOfALargeOne`.

**Cost.** A large frame after such a pause is allocated anew.
