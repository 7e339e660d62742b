# Messages that were queued in a stall were dropped

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the ISO 20022 connector. Of 290,000 queued payments about half were made, and the gateway's log said nothing.

**Cause.** All messages started at once, each with ten seconds that included its wait for a parser, and every error was ignored.

**Fix.** A token's queue drains 2 MiB at a time. A message's time starts after it is parsed. It is tried again after overload, a timeout or another stall, and any other failure is logged.

**Test.** `TestEveryQueuedMessageIsSubmitted`.

**Cost.** A goroutine for each queued message.
