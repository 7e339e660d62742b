# 405: a command that could not print hid the key that it had paid

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that tested the operators' tools.

**How it showed.** With its output on a full disk, `issue` exited with 1 and named only the disk. A repeat issued the money again.

**Cause.** The fresh key was only in the result. A closed pipe ended the command with no word at all.

**Fix.** Every command that makes a key reports through one function. If the result cannot be printed, it goes to standard error with the flags for a safe repeat.
If that fails too, the exit code is that of the entries. `token add` takes back a token that it could not print. `pay`, `amend submit` and messages of ISO 20022 are safe to repeat as they are.

**Weighed, and not done.** Printing the key before sending would also cover a command that is killed, or is pending with neither output working. But it adds a line for every script that reads both outputs together. Those cases need `--key`.

**Tests.** `TestACommandThatCannotPrintHidesNoKeyThatItPaid` and `TestATokenThatCouldNotBePrintedCanBeAddedAgain`. Both were seen to fail without the fix.

**Cost.** With neither output working, exit code 0 comes with no text.
