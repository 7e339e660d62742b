# W1: one key was posted twice, by gateways with different horizons

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** A gateway without a horizon logged a key that was dated 40 s ahead. When that date came, a gateway with a horizon took the key for new.
[Refusing such keys](../current-gateways.md#keys-from-the-future) narrowed that to keys over a day ahead, or two minutes. It could not close it, since a gateway without a
horizon must take any 128 bits, and it refused some keys that were valid.
An independent test on real processes and the independent check of the promises found it.

**Cause.** A writer with a horizon works out from a key's date which blocks could hold it. That rested on every earlier writer's having kept to a rule.

**Fix.** It now rests on the log. Validators note in the processor's tip each key that is logged 10 s or more before its date (`ledger.Ahead`), and every header commits to that tip.
A writer with a horizon neither skips nor forgets blocks whose tip covers a date that it must answer for. A writer without one refuses no key, and its guesses at what is random are gone.

One latest date would not do. One hash in 64 looks like a key of a distant year, and an amendment's key is a hash. So the tip has the latest date within ten
years, and the earliest beyond them. A liar gains nothing: the tip is sealed, and only the processor's own entries move it.

**Tests.** `TestAKeyThatWasLoggedBeforeItsDateIsNotLoggedAgain` tries two minutes, two days and twenty years, at a writer that has followed all along and at an empty one.
`TestNoKeyIsLoggedTwiceAmongWritersWithAndWithoutAHorizon` mixes them at random. Both fail if the tip notes nothing.
`TestATipBoundsTheKeysThatWereLoggedBeforeTheirDates` has the ledger's part.

**Cost.** A tip with such keys has 16 more bytes ([formats](../../docs/reference/formats.md#blocks)); any other is encoded as before. So a ledger that the code before this wrote
cannot be executed again if it has such a key. Validators test two bytes of every key. While a noted date is to come, or within the horizon, a gateway with a horizon forgets no keys,
and an empty one reads the log from that key on. When a date that was over ten years ahead comes, it reads the log again, and keeps all keys from then on. So a processor that
has used many random 128-bit keys gets no saving from a horizon.

**Tried by another.** On real processes, keys from the future were sent to gateways with and without a horizon, also after a random 128-bit key, and none posted twice. The tip was read against failed chains, drafts that are rewound or
executed at another time, swaps, replaced keys and processors that join, and the floor against both indexes. Nothing broke.
