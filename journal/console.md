# The console

Date: 2027-01-04. Commit: c9101f2. Status: current.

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
gateways the console shows the time that a block takes to seal, and labels it so.

## With waves

A round now has slots for only a few committees, so a column for each round would be seven eighths empty on the full fleet. A column
is a *cycle* instead: the rounds in which every committee has one slot. A block does not list passed slots, so the console infers
them, and only between blocks that it has seen in a row. Slots in a gap stay blank.

A trial by a new user found three faults. With three members of a committee dead, the top line named its healthy leader. The wait
stayed under 600 ms while clients waited 4.2 s. And nothing explained the words.

- **Blame.** The verdict named the leader whenever it could not prove that the quorum was lost. Now it names only validators that
  were seen to be out of step, with the operator or region that many of them share, and otherwise says that it knows of nobody.
  Asking 960 validators in turn takes five seconds, so the members of the worst committee are asked every second: 30 more requests.
- **The wait.** One tile showed the gateways' wait if there was one, and else the time to seal, which leaves out every slot that a
  transfer missed. They are now two tiles, and the first is empty without gateways. It holds its worst second for ten.
- **Words.** The foot of the page defines them.

The picture in the guide is of 16 × 7 real validators at 20,000 transfers a second over HTTP. The console showed clients waiting
532 ms in the worst second, and `bench` measured a longest wait of 560 ms.

**Not done.** I have seen 32 × 30 only from simulated status ports, and not since the waves. On a machine busy with other work,
960 real processes had not sealed a block after 45 s, when I stopped them.
