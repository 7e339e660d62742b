# Founding and amending without a trusted party

Date: 2027-01-04. Commit: 26ef5fb. Status: current.

**Problem.** `tidewater dev` makes everyone's keys in one folder, which no real network may allow. Sixty operators need one
genesis, and later one amendment, from files that pass through hands that they do not trust.

**Genesis.** The options were a coordinator who builds it and whose work the others inspect, or a function that anyone can run.
Inspecting 960 keys is work that nobody would do, while comparing one hash is not, so it is a function of the *set* of members.

- Sorting validators by operator would have been the obvious order. But the highest IDs start as reserves, so the operator whose
  name sorts last would have had no seats. Operators take turns instead.
- Each member signs its own description, and a validator is also endorsed by its operator. A proof of possession alone would
  let one operator file its validators under another's name, and the draw's one seat for each operator rests on those names.
- Descriptors have one form, so the file that founds a validator is also the file that adds or re-keys one.

**Amendments.** A proposal carries all earlier amendments, so an operator can check and sign it offline with genesis alone.
What the approver reads is derived from the signed bytes, never from a description by the proposer. `Roster.Preview` applies
the log's own rules before anyone signs, so the command line has no second copy of them. Only a threshold of approvals is
logged, because every later receipt carries them (66 bytes each). Submission goes through a gateway: a client of its own would
depose the processor's writer, and would first have to learn all of its keys.

**What a joiner needs.** I expected to have to give it the amendments, or the addresses of moved peers, in its configuration.
I wrote the addresses in, and took them out again: an address pinned in a file is wrong after the next move. It needs neither.
It starts from genesis, reaches any founder that is unchanged, and learns the rest from the log. The price is that some founder
must stay unchanged, or be named by hand, which the guide says. With real processes
(`go test ./test/e2e/operators -run Roster`), added, re-keyed and moved validators caught up and voted with no change to the node.
What failed was the audit, which could not be pointed at a re-keyed validator: it knew only the keys in genesis until it had
read the log from that same validator. It now asks any other for the amendments.

**How the test knows who counts.** Reading `voting` from a status port would pass even if the vote were ignored. The test pauses
validators until the fleet is one short of a quorum, with the removed validator still running, and sees the log stop. Then it
wakes one, and the log can move only if the added, re-keyed and moved validators all count.

**Operators' keys and the threshold** can be amended too. An amendment is approved under the roster that it changes, so the new
rules govern the very next one, without waiting for an epoch.

**Not done.** Who the operators are is fixed at founding, since the draw deals seats by operator.
