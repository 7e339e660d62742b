# Paying a file

Date: 2027-01-08. Commit: c7b185c. Status: current.

**The problem.** A processor with a payroll had to write its own loop, with its own checks and retries.

**State.** A file of progress could be lost, stale or another file's. The log already knows every key, so the command keeps nothing, and a second run sends every row again.

**Order.** The first design tried to keep the file's order, so that the last rows would be the ones to fail. It sent each request with no wait, and again for its results ([the patch](paying-a-file.patch)).
A million rows took 17.4 s on three cores that also ran the network, and the order still broke in ten places, since nothing promises it. Sending each request once, 16 side by side, took 12.2 s. The guide says that rows are independent.

**What is refused.** Of 61 forms of one table, none was misread. `12.00` and `1,200` are refused, since a guess would be wrong by a hundred or a thousand times. An account with a leading zero is refused,
since a spreadsheet may have saved `1:67` as `2:07`. One that it turns into `2:15` cannot be told, which is why IBANs are taken too. An unknown column is refused, since it may be a deadline, a currency or a misspelt reference.

**A pain.001** could have become JSON transfers, but names and remittance text would then be dropped. It could have become a pacs.008, but then a payroll to the ledger's own accounts would lapse unless each payee answered.
So the gateway reads it, and holds only what goes to another bank's customer. A key made of a transaction's place was the first thought: inserting a row would then pay the last one twice. It is made of identifiers, and two alike are refused.

**Tests.** `TestAFileIsPaidOnceThroughAStallAndALostGateway`, `TestAFaultyCSVIsRefusedByLine`, `TestACorrectedInitiationKeepsItsKeys`.
