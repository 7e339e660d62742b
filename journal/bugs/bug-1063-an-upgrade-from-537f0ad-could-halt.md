# 1063: a rolling upgrade from 537f0ad could halt

Date: 2027-01-10. Commit: 1291c4ac. Status: current.

**How it showed.** A model that tested the fix of [802](bug-802-a-snapshot-chose-its-witnesses.md) killed an upgraded validator while another was stopped. Programs of 537f0ad could not read its question, and the log stayed stopped.

**Cause.** Validators now ask under protocol 5 too, and 537f0ad drops a connection at that message.

**Choice.** Snapshots from before the switch must ask, and nothing in their state can show that the programs about them are old. Taking the old programs' silence for consent would be 802 again.
Letting them vouch by `Presence` would be code only for them, and has no clock. So a rolling upgrade begins from 5151f1b8 and protocol 6, as the changelog says, and the waiver ends such a stall. This is a break, and not a fix.

**Test.** None. The rolling upgrades without a stall, from both builds, are in `TestTheProtocolIsSwitchedUnderLoad`.

**Cost.** A network of 537f0ad takes two upgrades in place of one.
