# A portable receipt for every transfer

Date: 2027-01-08. Commit: 9ed71e6. Status: current.

**The problem.** The headline figures counted results that the library had verified. A receipt for a third party took a question to
a validator and two pairings, so a gateway got about 450 a second. The busiest processor needs 84,000.

**The choice.** The client keeps the updates whose own votes it has verified, and cuts receipts from them.
