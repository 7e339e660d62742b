# S11: three lesser costs had no ration

Date: 2027-01-05. Commit: 0305e46. Status: current.

## Answers that are never read

**How it showed.** Twenty processors asked for chunks and never read them. A receipt then took 3 to 4 s in place of 4 ms, and validators that catch up wait in the same line.
An independent review of security found this cost, and an independent review of the core found the two below.

**Cause.** All keys shared 12 places for answers, in order of arrival, and one that is not read keeps its place for 2 s.

**Fix.** A key whose answers have lately taken long to leave is *heavy*. Heavy keys share 12 places, as all did before, and there are four more for the rest. So an honest
validator on a slow link loses nothing. That alone left the first receipt at 3.2 s, since a key is not known to be heavy until it has held a place. A receipt is small, so
it now needs only one of its own key's two places, and the case passes. Many keys that all stop reading at once can still delay others' large answers, by 2 s for each eight of them, until each has been found out.

**Tests.** `TestKeysThatDoNotReadLeaveOthersAPlace` and `TestAReceiptWaitsForNoOtherKey` fail without the fix. `TestOnlyAKeyThatHoldsPlacesForLongIsHeavy` is the honest side.

**Cost.** Four more answers may be in memory, of about 4 MiB each, and two receipts for each key.

## Batches asked for by number

One validator drew 288 MB/s from a peer, since a `Want` was charged as a message whatever its answer. This had been mended: a peer gets four batches of the largest size in
200 ms, and `TestAPeerPaysForTheBytesThatItFetches` shows it.

## Forged bundles that a member passes on

**How it showed.** In a trial, one member had its leader check 500 forged bundles in one instant. Only the node's inbox, which shares time between senders, bounded that.

**Fix.** Each bundle that proves not to be genuine costs its member from a purse, which 32 empty for 200 ms. To shun the member would be wrong, since it may not know of a rotation yet.
To charge for true bundles would let a processor use up honest members' purses, and so make their leader look like a censor. True ones that are of no use are still bounded only by the inbox.

**Test.** `TestAMemberPaysForTheForgedBundlesThatItPassesOn` fails without the fix, and has another member pass on 500 true ones at once.

**Cost.** The grant of a bundle that fails is checked twice.

**Tried by another.** The two tests of answers fail without their fixes, and pass under the race detector on a starved core. By reading, a key that has held a place for 2 s is light again after about three minutes.
So some two hundred keys that take turns could keep the four spare places full. Others' large answers then wait in line, as all did before, and receipts do not.
