# W8c: retired keys deceive a client that has not seen them leave

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** A client starts with only genesis, after the fleet's keys have been replaced. One of its two sources has the old keys, and is the quicker. The client's feed
was given a false log, although the other source was honest. With a horizon, a threshold of replaced operators' keys did the same, since such a client
starts from any header that an approved roster has sealed. A client that has seen the keys leave [is safe](bug-w8-retired-keys-client.md).

**Cause.** A client believed the first block that verified under the roster that it knew. Approved amendments need not have been logged, so the honest source's list proves nothing by itself.

**Fix, for one liar.** A client believes no block until two validators have shown their amendments (`follow/survey.go`). If those retire enough keys to make a quorum with f liars or, with
a horizon, replace an operator's key, each validator must also give a header that its roster has sealed. The later roster wins. The client then reads the log backwards from that header, and checks that each fleet
sealed its handover to the next, or else operators' keys alone could have made the winner. With a horizon it takes the roster without that check, as it always has. If two sealed histories part, it follows the log
from where it stands, whatever its horizon.

**Still open.** The client is deceived if both of the first validators that it hears lie, or if no honest one answers within 5 s. Asking more would make that rarer at the cost of connections at every
start, but no number is enough: once two thirds of the fleet that it knows have been replaced, the thief may be most of those who answer. A running client that is cut off while the keys change makes no new survey. A thief who also has
an approved amendment that was never logged can make the histories part, and so win; validators have [the same limit](bug-w8-retired-keys-and-validators.md).
So start a gateway with a copy of another's `roster.json`, and a Go client with a `Landmark`.

**Tests.** In `internal/protocol/writer`, `TestOneLiarWithRetiredKeysCannotDeceiveANewWriter` and `TestANewWriterWeighsWhatItsSourcesShow`. `TestTwoLiarsWithRetiredKeysCannotDeceiveANewWriter`
is expected to fail. On real processes, without a liar, `TestAWipedGatewayFindsOutThatKeysHaveBeenRetired` in `test/e2e/operators`.

**Cost.** An ordinary start sends no more messages: 20 healthy seeds of the simulator kept their digests. It waits for its second source, and 5 s if only one validator can be reached. A liar with an approved amendment that was never
logged can add 5 s. A client without a landmark reads the log twice once a third of a fleet's keys have been replaced.

**Tried by another.** The survey was read for panics, for twins of an amendment, and for answers that a liar gives in an honest validator's place. Nothing was found. No new attack was run.
