# 1407: `--out genesis.json` wrote a proposal over genesis

Date: 2027-01-10. Commit: afa3d460. Status: current.

**Found by** a model that tested the operators' tools, with `amend propose`.

**How it showed.** `--out genesis.json` put the proposal in the place of genesis.

**Cause.** [The guard](bug-208-output-over-a-key.md) of flags that name files knew only keys.

**Fix.** No flag that names an output may name a file that reads as a genesis (`keyguard.go`). The command that makes one has its own check.
The first fix knew only `--out`, and a model that tested it wrote over genesis with `pay --results`, `bench --report` and audits' exports.

**Cost.** None.

**Test.** `TestNoCommandWritesOverAGenesis` fails without the fix.
