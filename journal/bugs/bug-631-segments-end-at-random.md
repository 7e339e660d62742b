# 631: tests of the store assumed where segments end

Date: 2027-01-09. Commit: 7873316. Status: current.

**Found by** a model that repeated each new test hundreds of times. `TestAnothersUnlabelledJournalVouchesForNoVotes`, an expected failure, passed by luck in about 3 runs of 100, which fails CI.
`TestAJournalThatIsLaidOverAnotherVouchesForNoVotes` failed at least as often. CI runs each twice.

**Cause.** A segment's salt draws its size, so one story ends in segment 7 in 289 folders of 300, and otherwise in 6 or 8. Both tests wrote two folders, and took their newest segments to have one number.

**Fix.** They draw two folders for which that is so. Their demands are unchanged. Each then passed 640 times.

**What the rare draws showed.** Under a lower number, the stray segment is not the newest, so the validator rightly trusts its own. Under a higher one it leaves no sign, which is what remains of [108](bug-108-another-validators-votes.md).

**Cost.** None.
