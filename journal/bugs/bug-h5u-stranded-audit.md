# H5u: no audit could start once every founder had a new key

Date: 2027-01-06. Commit: 0b86ed1. Status: current.

**How it showed.** An independent tester of the operators' tools re-keyed four validators of four, by the guide. Every audit from genesis, and one saved before the change, then failed with "it cannot be reached, or does not accept this key". Nothing was lost.

**Cause.** An audit speaks only to the keys of genesis, of its saved state, and of the rosters that those validators show. Validators and gateways could be given a later roster ([H5v](bug-h5v-stranded-validator.md)), and an audit could not.

**Fix.** `--roster` takes a copy of `/plan`. Its approvals are checked, and its validators are added to those who can be asked. A false copy can do only what a lying validator could by showing the same amendments.
The error now names the flag. The audit does not take a roster from a stranger, for H5v's reason.

**Test.** `TestAnAuditFromGenesisAfterEveryFounderHasANewKey`, on real processes.

**Cost.** One flag.

**Tried by another.** At 0c9646c, all four founders were given new keys and addresses. An audit without the flag failed and named it. With it, audits passed from genesis, from a state saved before the change, with `--until`, with one or two
`--validator`, and with a copy that had only the first amendment. An audit that followed throughout kept running. 38 copies with null, empty, doubled or wild fields caused no panic, and an export over the copy was refused. No liar was tried.
