# H7b: the refusals of a cut-off gateway kept its callers

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it showed.** What a cut-off gateway accepts stays pending. At `--max-pending` it answered 429 to everything, and both clients keep a busy gateway on purpose, so payments stopped beside a ready standby.
It also answered `not_committed` when asked for the receipt of a key that the standby had committed. An independent tester of the clients found both.

**Cause.** Only results and look-ups had `behind`. These two refusals say "ask here again", without having asked whether the gateway is current.

**Fix.** Every 429 and `not_committed` of a gateway that is not current has `"behind": true`, also a 429 for a token's share. The command line and the TypeScript package then turn to the standby.
A 503 in their place was rejected: the status would change in every stall of the log, and hide that the gateway is full.

**Tests.** `TestARefusalSaysThatItsGatewayIsBehind` has a real gateway and the command line's caller. The package's half is "a refusal that would pass sends a call to a standby if its gateway says that it is behind".

**Cost.** One optional field in a problem. A client of your own must read it.

**Tried by another.** On real processes, the command line and the package both paid through the standby of a cut-off gateway that held 524,288 entries. Of 3,376 payments from the package, through cuts, a freeze, a restart and a stall with `--max-pending 12`,
none that was refused was logged, and none was paid twice. Nothing was found. The `not_committed` was not tried.

**A token's share.** `TestTheRefusalForATokensShareSaysBehind` covers the 429 for each of connections, reads and streams. It has no network, and stands in for the check of whether the gateway is current.
