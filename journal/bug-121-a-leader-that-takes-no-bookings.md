# 121: a leader that takes no bookings stays (open)

Date: 2027-01-09. Commit: f26f265. Status: current.

[The earlier entry](bug-l7-only-overdue-bundles.md) has its finder and symptom. Members cannot see bookings, so they have no complaint.
One fix was [weighed](bug-124-what-liars-do-to-leaders.md), and none was built. `TestALeaderThatTakesNoBookingsCannotSlowItsLane` is expected to fail.
