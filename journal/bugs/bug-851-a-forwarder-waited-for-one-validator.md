# 851: a gateway with `--forward` paid nothing while it could not reach one validator

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the gateway's API and the scheme's controls.

**How it showed.** With its link to the only committee's leader broken, a ready gateway kept a transfer `pending` for 150 s.

**Cause.** The wait for the writer began when a message was sent. With no leader in reach none was, so the time never ran out.

**Fix.** A message is made whether or not it has a way, and so becomes overdue. With no leader in reach, and in every retry, it also goes through the client's sources. The writer's word that the fleet is slow takes the same ways.

**What else was tried.** Only taking over would have a gateway with a bad link duel with a sound writer. The first version used the sources only if no unsuspected leader was left. Two seeds then deposed a live writer, since both leaders' links were dead without a word.

**What the simulator then found.** Forwarding had no flow control. A restarted writer on a narrow link sent its whole backlog to its former self, now with those copies too, and its swap waited 16 s behind that. Four of 4,000 mixed seeds failed.
So the bytes that are not yet logged have a window. It begins at one bundle, doubles with each trip that does not queue, and is quartered at a retry. Seeds 701 and 2269 of `narrow-link` are among the regressions.

**Test.** `TestAForwarderPaysWhicheverLeadersItCannotReach` draws the committees, the moment, the broken links and the writer's death.

**Cost.** After a retry, each message is sent up to three times until that leader changes. A writer that is connected to none of those validators is still deposed.
In the writer's simulated world, a forwarder's first 16,000 transfers take 0.8 s where they took 0.6 s. Later ones take 0.6 s, as before.
