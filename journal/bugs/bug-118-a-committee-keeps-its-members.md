# 118: a committee kept all its members

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

*Protocols 3 and 4 now take no payments, as [a later entry](../old-protocols-only-replay.md) says.*

**How it showed.** A model that checked the promises saw it at 4 × 4, once two of five operators had four validators each.

**Cause.** Validators moved only within the columns that were due, and there every move could put an operator over its share.

**Fix.** Under protocol 5, a committee with too few newcomers exchanges members in any seats (`epoch/mend.go`), as [one with too many dead](bug-267-draws-count-on-the-absent.md) does.

**What failed.** With single exchanges, several of 300 random shapes still had a committee that never moved: only two or more together keep every share.
Ranking the move above regions' shares mended that, but a model that tested it got a region two seats of four, and a stalled lane when that region died (`TestExchangesCrowdNoRegion`).
So a committee tries a chain of up to eight exchanges, and keeps it only if the whole is better. That tester also found that `tidewater tolerance` still ran the old draw.

**What no draw can do.** A single committee has no newcomer without a reserve, and takes no missing one that would leave it more than f.

**Test.** `TestAQuarterOfEveryCommitteeMoves` has those 300 shapes, also checks operators' shares, and fails under protocol 4. The script holds.

**Cost.** In such a shape more than a quarter moves. One who changes its column needs new connections.
