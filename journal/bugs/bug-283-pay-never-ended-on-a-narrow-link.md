# `pay` never finished over a narrow link

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested the product from outside. Over 2 Mbit/s, sixteen requests shared the link, none arrived within 30 s, and the command ended at the first 408.

**Cause.** The rows under way were fixed, and 408 counted as a refusal.

**Fix.** `internal/service/payfile/run.go` begins with 256 rows, and keeps under way as many as are answered in about five seconds. It splits what was too slow or too large. Any row's result renews the patience of all.

**Test.** `TestRequestsFitANarrowLink`, `TestARequestThatIsTooLargeOrTooSlowIsSplit`.

**Cost.** About three more commits' time at the start of a large file.
