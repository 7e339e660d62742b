# 656: `pay` gave a slow bank its neighbour's pace

Date: 2027-01-09. Commit: d79a3ef. Status: current.

**Found by** a model that tested the fixes of 244 and 419. Two banks were at one processor, and a payroll was sorted by bank. 27 of 200 rows lapsed at the slower.

**Cause.** Only processors had a pace.

**Fix.** Each settlement account has one too, and a wave must fit both. Banks that share an account still share a pace: one for each BIC could cost a payroll a wave for every branch.

**Test.** `TestEachBankAtAProcessorHasItsOwnPace` fails without the fix.

**Cost.** A few more waves for each further account.
