# 208: an output flag wrote over a secret key

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the guards.

**How it showed.** `amend approve --out operator.key` replaced the key with the approval, and exited with 0.

**Cause.** Only some commands looked at what they replaced.

**Fix.** `durable.SpareKey` knows a key by its contents, in PEM too. Before any command runs, it is asked about every flag that takes a file, except those listed as reading keys. So a new flag is guarded by default. `durable.WriteFile` asks too, for paths that come from elsewhere.

**Test.** `TestNoCommandWritesOverAKey`.

**Cost.** A file that cannot be read is not replaced.
