# A test of upgrades from real builds

Date: 2027-01-09. Commit: 7513d31. Status: history.

A model that had not written the code tested the upgrade from 537f0ad, and what is left of protocols 3 and 4. It ran real builds of c7b185c, e0575b3 and 537f0ad, with four validators unless it says otherwise.

| Trial | Result |
|---|---|
| Validators and four gateways were swapped between 537f0ad and this release at random, under load, with revocations, rotations and three blackouts. Then came the switch, with one of each kind forgotten. Two runs, of 2,335 and 1,806 payments and faulty messages, each retried | Each got a final answer, and none changed between paid and rejected. In the second run, the events showed none paid twice, the webhook missed none, and the audit passed. A fault of the script left those three unchecked in the first |
| About 35 requests, and some reads, under each old build. All were repeated before the switch, under 537f0ad put back, after the switch, and on empty gateways | Whatever was logged kept its answer. A rejection that e0575b3 or c7b185c had not logged was 503 or PDNG until the switch |
| 19 files for `pay`, from e0575b3 and from 537f0ad | No row was paid again |
| Old programs on new folders | Validators changed nothing, and neither did gateways of c7b185c and e0575b3. Their `dev` rewrites its own `dev.json`, and that of e0575b3 the anchor. A forgotten gateway of 537f0ad renews its anchor before it exits |
| `dev` on each old build's folder, and on 16 validators of c7b185c | It ran with no flag, and switched protocols 3 and 4 |
| A pruning fleet was upgraded, put back, upgraded and switched | It stayed complete, and the audit passed |
| All validators were left behind at the switch, and upgraded 17 s later | The log went on with no flag |
| Each old build's backups were restored under this release, with a restart order | Retries kept their answers. The gateway that had seen a lost block exited |
| Receipts of protocol 3 were asked for in five ways by a payee and the authority, and in three with a token that lacks `read` | Only the sender's reader got one |
| Help, OpenAPI, metrics and Go's exported names were compared with 537f0ad's | Only `ledger.MemoMark` and `Bundle.Novel` were gone with no word in the changelog |

**Found, and only written into the guides.**

- In a folder of e0575b3 or c7b185c, `chown -R` and then any new file in `data_dir` look like a moved `log/`. The validator doubts its votes, and a fleet that has all done so needs `--trust-journal`. Either step alone is harmless. The file system's times cannot tell this from a move.
- A gateway of 537f0ad says `AM05` to a retry that a newer one has rejected with `DT01`, `AM09` or `AG09`. That befell 21 of the payments above.
- After a processor's key is replaced, its upgraded gateway on an empty folder gives 503 until the authority's is upgraded too.
- A gateway that passed a revocation as 537f0ad still takes that token once it is upgraded. Repeating the command with `--confirm` ends that.
- The path in a lapse's receipt of protocol 3 has unsalted hashes of other lapses. This was read in the code, and no guess was tried.

**A wrong guess.** A first start that fails, as on an expired anchor, was expected to spoil a folder whose owner had changed. It does not.

**Not tried.** Liars, load beyond about 25 requests a second, coded history across the upgrade, gateways that have passed their horizon, the console, and the TypeScript package.
