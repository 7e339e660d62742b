# An adopter's four bugs

Date: 2027-01-09. Commit: 8c09ab8. Status: current.

A model that tried the ledger as a new scheme would found these.

| Bug | Cause | Change |
|---|---|---|
| The packaged validator did not start after founding as root | `node create` made `/var/lib/tidewater` with the data folder's mode, 0700, and systemd hands over only the folder below it. The key was root's too | Only the data folder is private, and the package has its parent. The guide hands the key over, and the error says how |
| `audit --entries` had no account for an opening, and nothing of an amendment | No cell was theirs | Mended by [`--changes`](undoing-a-theft.md#three-smaller-faults). We first put the account in `to` and the changes in `reference`, and took that back: a resumed export then differed from a fresh one, which `TestStoredNetworksGoOn` forbids. |
| A joiner's early gateway logged that payments may be missing | A refused key had one message | A processor that the client's roster lacks gets its own, as a warning |
| `tidewater help` was an error, and `send` named three of seven messages | | Both are mended |

Under a real systemd, in an emulated machine, the package then ran four validators, a gateway and a console by the guide's commands. They paid, rotated the key, and came back after SIGKILL. No test repeats that.

No program changes a key's owner by itself. Making every key of `/etc/tidewater` readable by the service would include an operator's.
A new column for amendments would have broken every table that loads the export, and every file that is being continued.

`TestAnAuditThatC7b185cSavedGoesOn` required a continued export to equal a fresh one. It now requires the stored rows unchanged, and every later row equal to the fresh one's.
