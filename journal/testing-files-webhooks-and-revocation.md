# A test of ambiguous rows, webhooks' cursors and revocation

Date: 2027-01-09. Commit: fd09f78. Status: current.

[Keys that callers cannot take](keys-that-callers-cannot-take.md) supersedes what it says of a revocation's key and of `--confirm`.

A model that had written none of them tested them on real processes: four validators, and up to four gateways of one processor.

## What was wrong

| Finding | Change |
|---|---|
| **A stolen token could block its own revocation.** The claim's key is the log's millisecond, a mark and the token's ID, all of which the thief knows. With 60,000 transfers of 1 it took the next minute's keys. Each claim met a conflict, `--confirm` failed, and a gateway with a stale file went on paying | A gateway refuses any entry whose key has the mark and the ID of a token that it knows. That is 74 bits, so no key is unlucky. The mark alone is in one version 7 UUID of 67 million |
| **A repeated `token revoke eshop` revoked `shop` for ever,** if that line was commented out as `#shop`. It looked like eshop's line after the first of two writes | An earlier write, also of one byte, puts a vertical tab after the name. Only a line with that is finished |
| `12,50;INV-1001`, the same with a tab, and the Dutch `12,=` paid 12 | They are refused |
| The error told a row whose amount had quotes to put it in quotes, in 11 of 3,551 drawn files | It names quotes around every cell, and tabs, which a spreadsheet can save in any locale. Quotes around every cell, or semicolons, cured all 3,551 |
| A gateway that read the claim as 537f0ad still takes the token after its upgrade, if its file is stale | The guide says to repeat `--confirm`, which ended that |

## What is left

- The keys of a revocation can still be taken through a gateway of 537f0ad, or by another token through a gateway that does not know the first. `--confirm` then fails, and says so. Random bits in the key would end that, but change its form.
- `--confirm` at another processor's gateway prints a position that means nothing.
- `12,50-INV7` paid 12, since it has the form of `950,7-11`. Both are [now refused](ambiguous-rows.md).

## What held

- 80 revocations under load, with gateways killed, paused and wiped, and the log stalled. 48 were on a network of 537f0ad, beside a gateway of that release. None of the 331,197 stolen transfers came after its position. Another token's 157,320 were each logged once, and waited 2.9 s at most with `--forward`, and 5 s among four rival writers.
- Nine pain.001 files with a padded account, and a CSV whose last of 20,001 rows was ambiguous, submitted nothing.
- 379,071 commas, each put into one of 3,043 drawn files, changed no amount.
- A webhook skipped only what `after` spared in 17 restarts with other settings, releases or folders. It lost none of 11,280 events in 20 kills, and `Tidewater-Previous` was right in all 414 messages.
- A transfer cost a gateway 4.1 to 5.1 µs of CPU, and one of 537f0ad 4.1 to 5.4 µs, in four alternating runs of 300,000 each on a busy machine.

It did not try routed pain.001 files, cursors of e0575b3, a webhook behind a horizon, a key in an HSM or lying validators.
