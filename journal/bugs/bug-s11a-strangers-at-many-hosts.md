# S11a: strangers at many hosts pushed out a member's handshakes

Date: 2027-01-05. Commit: f94e435. Status: current.

**How it showed.** The question was what many fresh keys cost a validator if they connect and never read. A key that is not on the roster is refused in the handshake, so it gets no quota, queue or answer,
and at most 1,024 connections wait for that. But in a test of the lobby, silent connections from 2,048 addresses closed both handshakes of a member's host.
Who found it was not recorded.

**Cause.** A full lobby closed a connection of the host with the most. Strangers with one each left that to be any member with two, and a member with one was as likely to lose as they.

**Fix.** While hosts that are no member's have over half of the lobby, only they lose. A member's host that floods it still loses its own.

**Tests.** `TestStrangersAtManyHostsCannotPushOutAMembersHandshakes` fails without the fix. `TestAMembersHostCannotPushOutANewcomersHandshake` is the other side.
`TestFreshKeysThatNeverReadLeaveNothingBehind` shows the bound, and passed before. All use real sockets in one process.

**Cost.** None. A member whose host the validator has not seen yet still competes with strangers for its first handshake.

**Tried by another.** The first test fails without the fix, and all three passed five times under the race detector on busy cores. By reading, members' hosts that hold half of the lobby bring the old rule back,
under which the host with the most loses. Nothing broke.
