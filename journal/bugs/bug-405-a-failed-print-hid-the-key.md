# 405: a command that could not print hid the key that it had paid

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that tested the operators' tools.

**How it showed.** With its output on a full disk, `issue` exited with 1 and named only the disk. A repeat issued the money again.

**Cause.** The fresh key was only in the result. A closed pipe ended the command with no word at all.

**Fix.** Every command that makes a key reports through one function. If the result cannot be printed, it goes to standard error with the flags for a safe repeat.
If that fails too, the exit code is that of the entries. `token add` takes back a token that it could not print. `pay`, `amend submit` and messages of ISO 20022 are safe to repeat as they are.

**A killed command** still told nothing, since the key came only with the result. A command that has made a key now gives the flags for a repeat on standard error, before it sends anything.

**Tests.** `TestACommandThatCannotPrintHidesNoKeyThatItPaid`, `TestACommandThatIsKilledHasToldItsKeys` and `TestATokenThatCouldNotBePrintedCanBeAddedAgain`. Each was seen to fail without its fix.

**Cost.** With neither output working, exit code 0 comes with no text. A script that gives no `--key`, and reads both outputs together, gets one more line.
