# 134: an idle network fills its disk (open)

Date: 2027-01-09. Commit: f26f265. Status: current.

[A measurement](idle-log.md) showed an idle `tidewater dev` growing by about 1.8 GB on its first day. An idle log still seals headers, which every validator stores.
Only a warning has been added since. No further fix has been tried, and no test is expected to fail.
