# A preset for a peak of instant payments

Date: 2027-01-10. Commit: 2a6d844. Status: current.

**Problem.** By calculation the usual sizes admit 113,000 instant payments a second, 36,000 from one processor, and the busiest one's holds for 3 s. The peak is 200,000, of which 84,000 are one processor's, and payees have 20 s.

That is 4 million open holds. The busiest processor has 1.7 million, and a payee may have only as many as remain free, so its quota must be 2.4 million. Large batches gave a quota of one million, which is 8 s.

| Option | Verdict |
|---|---|
| Only the existing flags, and a time limit of 8 s | It would change the scheme's promise to payees |
| A higher limit for every network with large batches | 537f0ad has founded some, and would judge an amendment differently |
| A new field in genesis | Its bytes are hashed, and every verifier would have to learn it |
| **The room is four times the quota in genesis, if that is more than before** | Chosen. Only a network that begins with protocol 6 can have such a quota, so no existing one changes |

`TestTheRoomForHoldsFollowsFromGenesis` and `TestTheInstantPresetAdmitsThePeakWithSlowPayees` check the rule and the sums.
