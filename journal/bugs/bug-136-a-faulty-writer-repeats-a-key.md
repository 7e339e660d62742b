# 136: a processor's own faulty writer can have a key executed twice (open)

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it shows.** A model read it in the guarantees. An audit names a processor that repeats a key.

**Cause.** Validators keep bundles unique, and leave keys to the writer.

**Why there is no whole fix in this design.** A model that checked it gave these figures. Every validator would need every key for ever. At 200,000 a second that is 17 billion keys and 276 GB a day, beside 40 GB of state.

**What could be done.** A window of 60 s would hold 12 million keys, and catch only quick repeats. It was not built. A processor that lies can pay again under a new key anyway, and spends only its own accounts.

**Test.** `TestAFaultyWriterCannotPayAKeyTwice` is an expected failure.

**Cost.** None, since nothing has changed.
