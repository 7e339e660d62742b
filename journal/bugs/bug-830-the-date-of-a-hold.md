# 830: near midnight, a payee was told tomorrow's settlement date

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested reports. A hold that was placed at 23:59:46 and accepted at once was delivered with the next day as `IntrBkSttlmDt`.

**Cause.** The manual made two promises that cannot both hold. The guide says that a hold lapses at `RjctTm` on the day of `IntrBkSttlmDt`, and the rules said that the other party is told the day on which a payment really settled.
A hold is delivered before its answer, and with the same bytes ever after, so no date in it can be the day of settlement.

**Fix.** The rules were at fault. Both pages now say what that date is, and to book by `FctvIntrBkSttlmDt` in the reply to the answer, which is the log's time of the acceptance. No program has changed.

**Also considered.** Giving the day on which the hold was placed is wrong whenever the answer comes after midnight. It would also put the lapse a day in the past for every program that follows the guide.
An offset in `RjctTm` would keep the moment right, but the guide promises UTC.

**Tried later,** in [a patch](../holds-that-end-at-midnight.patch): the payer's gateway ends every hold by midnight. The delivered date is then always right, and the test below passes.
But of 20 payments in a day's last 20 s, which the payee answered after 5 s each, the last five got `RJCT` `AB05`. Without the patch their payee has 20 s. It was not kept, since at the peak of 200,000 a second it fails a million sound payments each night.

No fix avoids some such cost. The message is made before the answer, so its date is right only if the hold can be accepted on just one day. A hold that is placed a second before midnight must then
lapse in a second, or not be accepted until midnight. The second way stops all instant payments for up to half the time limit, or leaves some only a moment. A hold of several days, made in JSON, could have neither.

**Test.** The replacement of the tester's script checks that the reply and the statement give one day, and that the hold's date and time give its lapse.

**Expected to fail.** `TestAHoldThatIsAcceptedBeforeMidnightIsDeliveredWithThatDay` shows that the delivered date is still not the day of settlement.
