# 494: draws kept validators with wrong clocks together (partly open)

Date: 2027-01-09. Commit: 3859d9c. Status: current.

**How it showed.** A model that tested agreement set two clocks of seven 5 s fast. The only committee had both for three epochs of every seven, and paid nothing meanwhile.

**Cause.** Such a validator prepares no header, and so endorses nothing. But it commits what a quorum has prepared, and draws take a seal's signers to be there.

**Fix.** It commits only after `Timing.Retry`, by when the others have normally sealed. Once its committee stalls, the next draw takes it for missing.

**Weighed.** If it never committed, a lying leader could date one header so as to silence honest voters. If it did not vote for batches, that leader could fence committees without blame.

**Test.** `TestSealsDoWithoutValidatorsWithWrongClocks` fails without it.

**Cost.** A seal that needs such a vote comes 120 ms later.

**Still open.** One that sits in a working committee votes for its batches, and looks well. So a draw can still add one too many, and the committee then stalls until the next draw.
`TestNoDrawSeatsTwoWrongClocksTogether` shows that with two committees of four, and is expected to fail.
Its operator is told: on real processes, `/readyz` failed within 4 s of a clock's going 2 s slow or 5 s fast, and passed again only once it was right.
