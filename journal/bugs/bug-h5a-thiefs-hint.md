# H5a: a thief's fleet kept a client dialling it

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** One liar with replaced operators' keys approved a fleet of its own, and gave that as a [hint](bug-h5-stranded-gateway.md). A client that had only genesis never became ready.
Who found it was not recorded.

**Cause.** A hint that had not helped gave way to one drawn from the sources since. Those were all of the hinted fleet.

**Fix.** Such a hint gives way to none. The next is drawn from the sources of the following 10 s.

**Test.** `TestAThiefsFleetCannotKeepAWriterDiallingIt` in `internal/protocol/writer`.

**Cost.** A search or a backward reading that needs a hint for more than 10 s has it only half of the time.
