# 847: small memos took gigabytes, and long answers stopped a payment file

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested with one faulty member. A memo of 2 KB named one text 540 times, and unpacked to 393 KB. A thousand took the payee's gateway to 4.5 GB. As answers, they made the payer's report too long for `tidewater pay`.

**Cause.** Four bytes of a memo can repeat a text of its core, and nothing bounded the result. Pages and reports counted lines.

**Fix.**

- A memo's texts may have 3,968 bytes in all, which is twice what the manual allows. A sender's gateway refuses more. A reader leaves out the parts that go beyond, says so, and keeps the core and the digest. So logged memos are covered, and still know their copies.
- Empty elements and escapes can still make about 45 KB of a memo. So pages of messages, of camt.053 and of statements in JSON end at 4 MiB.
- The transactions of a report share 8 MiB equally for their payees' answers. A longer answer is cut to its codes when it arrives, so a message that waits keeps little.

**Also considered.** Calling such a memo unreadable: the payee would lose the customer's account, and the payer the digest.

**Tests.** `TestAMemoUnpacksToLittleWhoeverWroteIt`, `TestLongAnswersLeaveAReportThatCanBeRead` and `TestPagesEndAtTheirBytesAndLoseNothing`.
A new gateway refuses the messages of the tester's scripts, so their replacements give the hostile bank a gateway of 5151f1b8.

**Cost.** One more walk of each memo's elements. Three alternate runs on a busy machine did not show it: `BenchmarkPayer` took 5.0 to 6.5 ms before and 4.4 to 6.8 after, and `BenchmarkPayee` 3.3 to 3.7 and 3.5 to 4.5.
A page may have fewer lines than its limit.
