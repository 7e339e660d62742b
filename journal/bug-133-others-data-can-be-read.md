# 133: protocol 3 shows others' data (open)

Date: 2027-01-09. Commit: f26f265. Status: current.

Under protocol 3 a `TxId` can be guessed, and receipts and checkpoints show others' data. What it has logged cannot be hidden afterwards, and protocol 4 ended that for later blocks.

Under any protocol, a processor can estimate others' numbers of accounts. No fix of that has been tried. The script in `test/known` shows a receipt of protocol 3, and is expected to fail.
