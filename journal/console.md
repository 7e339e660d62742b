# The console

**Problem.** An operator should see in seconds which committee is holding up the log, among 32 committees and 960 validators,
without the watching itself becoming load.

**Where the data comes from.** Following the log as an auditor would be verified, but means receiving 6.4 MB/s to draw 160
squares a second. Asking every validator for everything multiplies by 960. So the console follows block *summaries* from one
status port, and turns to another when that one fails or has nothing new; the rest are asked only for `/status`, in turn.
Browsers read the console's picture and never cause a request of their own. `TestWatchingTheFullFleetIsCheap` holds 960 simulated
ports to 220 requests a second in all while anyone is looking, and 4 a second once nobody is. A view of 32 × 30 was 41 KB. The
price is that a status port is believed, and that a validator's health can be five seconds old. Look-ups are different: they
are read with an auditor's key and verified.

**One figure.** Slots and seats share rows, so a run of fences leads the eye to the dead members beside it. It is a canvas, since
some 3,000 shapes are redrawn four times a second. The sentence at the top is made by the server, where a table of cases can
test it. There is no framework, because that would need a build step or the internet.

**What looking at it found.** I first asked validators for their status only while a browser was open. In a screenshot of a
simulated 32 × 30 with two operators down, the dead had no names and their seats looked unwatched: a port that has never answered
has never said whose it is. That is exactly the case at three in the morning. Ports are now asked who they are at the start, and
can be given as `ID=URL`.

**Waits.** Validators cannot know when a client sent a transfer, so the true wait comes from gateways' histograms. Without
gateways the console shows the time from a round's first batch to its seal, and labels it so.

**Not done.** I have seen 32 × 30 only from simulated status ports. On a machine busy with other work, 960 real processes had not
sealed a block after 45 s, when I stopped them.
