# 268: a lane's only working committee was benched

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** A model that tested agreement had one of two committees dead, and froze the other for 0.7 s. Transfers then waited for up to 153 s.

**Cause.** A bench spared the last committee of a lane that was not benched, and counted a dead one as such. Nothing ended a bench if the stand-in died later.

**Fix.** A bench counts only while another committee of the lane works (`epoch/bench.go`). Replay has always taken a benched committee's batches, so leaders do this under every protocol.
Protocol 5 also ends such a bench in the log, so that writers are told. Voters now count only working stand-ins when they judge a leader of the seal who leaves a committee out.

**Test.** `TestALanesOnlyWorkingCommitteeIsNotBenched` has both orders of events, under each protocol. The script holds: after 41 freezes the longest wait was 2.3 s.

**Cost.** A captured committee gets another chance to spoil a header whenever all others of its lane have failed their last slots.
