# A roster is trusted for a period

Date: 2027-01-08. Commit: c7b185c. Status: current.

**Problem.** Three known issues (W8, W8c, W13) were filed as "no fix is possible", with proofs. The proofs were sound, and assumed that a verifier must answer from a genesis of any age.
A fourth fault was new: a fleet grew from 4 to 10, no key was retired, and three founders, whom ten tolerate, gave twelve of twelve new gateways a balance of 1,299,988 for a true 100,013.
Every check of an old seal counted the old fleet's f. There were four such checks, in the writer, the offline verifier, the console and the validator, each with its own rule.

**Choice.** One value, `proof.Trust`: a roster, a header that bounds its predecessors, and a date. One count, `Roster.Hostile`: retired keys, plus the f of the larger fleet. All else follows from that count:

| Question | Rule | Who asks |
|---|---|---|
| Does this seal prove its header? | Its honest signers are at least q − f | Writer, console, `verify`, audit of a file, TypeScript |
| Does every seal of that roster? | Hostile ≤ f | The writer, before it reads history forwards |
| Could a whole log be forged? | Hostile ≥ q | The writer's survey; a validator, before it replays |

`TestASealStandsExactlyIfNoLiarsCouldHaveForgedIt` compares the first with a search over all sets of liars.

| Question | Options | Choice |
|---|---|---|
| Offline, the first rule refuses most true receipts after one key is replaced | Always strict; lenient while genesis is young (the prototype); lenient while the header is young | The last. One honest signer makes the header's time true, and the old roster's own bound then still holds. It works at any age of the network |
| A validator whose log is older than the period | It resumes (the prototype); it refuses | It refuses. A thief can play "we were all down" byte for byte, so resuming by itself leaves W8 open for old disks. The cost is `anchor --vouch` after a total outage of 14 days |
| A copy of `/plan` | Only says whom to dial, unless genesis has expired (the prototype); always binds | It binds. Two meanings for one file was the larger risk. A liar's copy can stop a start, and with retired keys deceive, as a false genesis can |
| Who writes the anchor beside genesis | Every running program; only people and `dev` | People and `dev`. One deceived process would otherwise poison all that share the file |
| A genesis without a date | The file's time; never expires; has always expired | The last. Copying renews a file's time. Validators and gateways date their trust by their own stored logs, so they upgrade with no step |
| Should the anchor beside genesis judge old seals while genesis is young? | Yes; no | Yes. I first chose no, since after a fleet has doubled it refuses true receipts. An independent try then had the founders' forgery pass beside a true anchor. The list of headers confirms the true ones |

**Finding the fleet (H5v).** The mesh now speaks to the trusted roster's fleet until the log has come to it, and the syncer and the restoration ask that fleet. Before, a later roster only replaced the keys of founders, so nothing helped once all had been removed.
While the trusted roster has outlived the log's, the validator takes no part in agreement and replays nothing before it has a head of that roster. `TestALostDiskAfterEveryFounderHasGone` shows both ways back.

**What I got wrong.**

- Noting a roster as soon as the log names it can deadlock. The block that names it may exist only as votes, a blackout then needs the old fleet to seal it again, and every validator would refuse to. So a roster is noted once it has sealed a block.
- Checking a receipt from the verifier's own roster skipped the amendments that it had. A liar could then have given a gateway a receipt that no third party could verify. `TestAReceiptNeedsEvenTheAmendmentsThatItsVerifierHas`.
- The audit of a file returned before its last check. The new test of thieves' files caught it.

**What is left.** A saved receipt whose signers have since been replaced cannot be told from a forgery by any anchor of bounded size that is made without the receipt: a header names only its parent. It needs the log's hash, its gateway, or a list of all old headers.
The amended fixture of c7b185c showed that: its first receipt would have stopped verifying on its fifteenth day. So `anchor --headers` saves that list, and `dev` keeps it. It takes 32 bytes a block, which by calculation is 7 GB a year at seven blocks a second.
With a root of all earlier headers in each header, a gateway can issue it again under a present seal.

The writer's survey and the validator's weighing of rival rosters stay. The assumption does not need them, but they catch a theft within the period if one honest validator answers, and that is what mends the grown fleet for a verifier with only genesis.
The rules are shared; the fetching is still written in each of the writer, the audit and the console.

**Tried by another,** from the documents and the binary. It found three ways to a forged receipt, all through `tidewater anchor`, and all mended.

- A retired machine that a daily job still named renewed the true roster's date. "The later roster, as of the later time" is sound only if both sources are true. Now only the later roster's own time counts.
- That machine also filled the list of headers. Validators now give whole headers, and the list counts only once it has led from genesis to the anchor.
- A bare `--vouch` dated the founding roster if no anchor lay beside genesis. It now needs `--from`.

It also found an anchor from the future believed, a gateway beyond its horizon taking a contradicting log, validators sealing on past their own anchor after all were restored from backups, and an outdated `audit --follow` ending with "correct". Each is mended, and has a test.
A running console still takes a replaced log.
