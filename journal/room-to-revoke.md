# A replaced key gets room to revoke

Date: 2027-01-10. Commit: 38b4ce9. Status: current.

**Problem.** A thief with a processor's key could fill its [list of revocations](revocations-in-the-tip.md) for good. So could a stolen `administer` token that reached sixteen gateways in one stall.

**Choice.** When the operators replace the key and the list has room for fewer than 1,024, the log appends the zero user, and takes 1,024 after it. Nothing is dropped, so no token comes back.
The mark is part of the list, so the book, the tip and the messages keep their bytes, and a client works out the room as validators do. The list ends at 65,536, which is at least 47 replacements.

| Option | Why not |
|---|---|
| Empty the list, or drop its oldest | A revoked token comes back at a gateway with a stale file |
| The amendment says how much to keep | The owner's revocations during the theft lie among the thief's. And each gateway's folder would log the thief's again |
| Any rotation gives room | The thief can rotate too, until the bound is spent |
| A field of the book for the room | A client cannot read its book, so it would learn of a full list only by logging an entry that does nothing |

**What reading the code showed.** A writer reported every revocation that it read, listed or not. Its gateway kept those in its folder, without bound, and after a restart logged whatever the list lacked.
So the thief's overflow would have taken the new room at once. A writer now reports only what its tip proves. Where a block and the tip differ, it fetches the list, and sends nothing until it has that.

**Left.** The owner cannot make room by itself. Whichever of its true tokens the thief has revoked stay revoked, and must be issued anew. While the list is full, a token is revoked in each gateway's file, and is logged once there is room.

**Tests.** `TestRevocationsAgainstAModel` fills the list to its end, with rotations and amendments. `TestARestartThatKeepsANewKeyGivesItRoomToRevoke` replays both kinds of replacement.
`TestAWriterSendsNothingUntilItKnowsWhomAFullListHas` withholds the list, and `TestAListThatAThiefHasFilledHasRoomOnceTheKeyIsReplaced` has real processes. No vector has a full list.
