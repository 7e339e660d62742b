# A quarter of the fleet catches up on 40 GB

Date: 2027-01-08. Commit: 22c4a75. Status: current.

**The question, which takes many machines.** Can a quarter of the validators lose their disks and repair a coded state of 40 GB, among sources that lie and crawl, while the log takes 200,000 transfers a second?
Eleven copies of that state are 420 GB, which one machine here cannot hold. The machine time that is left allows 120 validators, and not 960.
