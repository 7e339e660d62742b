# A header commits to its parent's votes and to all earlier headers

Date: 2027-01-08. Commit: 811ea8d. Status: current.

**Problem.** Once validators had been replaced, an old receipt needed a third of the fleet as witnesses, or a walk along every later header. A validator checked two signatures for each old block that it fetched.

**Votes.** Validators can hold different seals of one header, so the proposer's are the ones that count.

| Option | Cost at 960 validators |
|---|---|
| The votes in the header | 350 bytes or more in every receipt |
| Their hash in the header, and each voter verifies them | Two more checks of signatures at every height |
| Their hash, and a voter verifies only votes that differ from its own | 460 bytes in a draft and in a block. The checks follow a change of view, or a lying leader |

**Headers.** A path needs inner nodes, which a validator that was restored from a checkpoint never computed.

| Option | Cost |
|---|---|
| A file of all nodes | Another thing to sync, repair, fetch and prune |
| Links to earlier headers, as in a skip list | A proof has tens of whole headers |
| Each block has the path of the last leaf | 32 bytes for each set bit of its height. A path reads one later block for each level, at most |

**Choice.** The last of each. Whoever has a block, and those after it, can issue its receipts again.

**What remains.** A checkpoint of protocol 3 has no such path, so the history begins at the switch. The walk and the witnesses stay for older receipts, and for a validator's proof
that a processor is no party to an entry. A path reads whole blocks, although it needs only their outlines, and the asker's quota pays for them.
