# A gateway says within 2 s what it cannot do

Date: 2027-01-09. Commit: 3e84f90. Status: current.

**Found by** a model that tested under stress. A gateway that was cut off kept a pacs.008 for 45 s, and its standby could then only reject it. One whose disk was frozen passed `/readyz` for 8 s and paid nothing. Callers left a frozen one after 15 to 40 s.

The difficulty is that a slow fleet looks the same, and there a standby gains nothing and deposes the writer.

| Option | Verdict |
|---|---|
| Call a gateway behind after 2 s without a seal | The fleet itself pauses for that long when nine in every committee freeze |
| Go by TCP's acknowledgements | They tell a frozen validator from a cut, but not through a proxy |
| Ask the two sources | In a region that is cut off, they are in that region too |
| **After 0.8 s without progress, ask 32 validators and the client's own loop** | Chosen: `client.Monitor`. It needs no new message |

The patience for the answers is 0.8 s, or twice what they last took. The Monitor counts its own steps, so a machine that was frozen concludes nothing from the time that has passed. My first question was the roll call's `GetUpdates`. That waits behind the key's reads of old blocks, so it is `GetHoldings`.

Every wait then ends, by the means that a wrong key already used. A request that has submitted something says `pending` or `PDNG`, and only one that has not gets 503. Go's caller asks again for the rest of its wait, so a command without a standby waits as long as it did.
A rotation keeps its wait, since no other gateway can finish it. I had missed that, and a test that repeats one after a blackout got `pending`.

## The seal

The script of the frozen disk asks for payments to go on, and still fails. An answer from an unsaved seal could hide a second log after a crash ([bug 102](bugs/bug-102-gateways-missed-a-second-log.md)). Reading that code showed two ways to such an answer.
A write that *failed* was only logged. It now stops the client, as any other failed write of the folder does. And a run of blocks that ended in a restart of the index kept no seal.

## Deposing nobody

If all validators freeze, the writer rightly cannot tell that from a cut. My first version had the standby refuse work once it was unable too. The test showed it taking over, since its verdict came a step after the writer's. So it refuses from half a second earlier, until a second after.
Holding back only the standby's swap was not built: callers would stay with it, and their next transfer would depose the writer.

With `--forward`, a client took over whenever a second and four seals had passed. The writer now says, five times a second, that it has forwarded entries which the fleet keeps waiting. That word is a `Forward` without entries, which older programs ignore.
A message that is lost is sent once more by another way, and nonces hurry the four seals on an idle log. A study's patience of 0.4 s was not taken, since it is below the fleet's p99.

| The writer is | Beside a standby | For a gateway that forwards |
|---|---|---|
| Dead | 0.11 s | 1.11 s. It was 2.1 to 2.4 s, with real processes |
| Frozen | 1.91 s | 1.11 s |
| Cut off | 1.76 s | 1.11 s |
| Held up by its disk | 1.63 s | 1.11 s |

These are one transfer's waits in simulated time, with four validators and no delay, and eight runs agreed within 10 ms. A real fleet adds its two seals.
With real processes, the cut-off gateway gave the payment back after 1.5 s, and the standby paid it. With a frozen ext4, the first transfer was `pending` after 1.6 s.

**Cost.** A disk that hangs for a second or two now fails `/readyz` and ends streams. A caller that gives up at `pending` gives up sooner in a blackout. An idle gateway sends 32 small questions every 30 s, or with each heartbeat if that takes over 0.8 s.

**Left.**

- In a stall of over ten seconds in which validators answer, a standby still queues ISO 20022, and may take over for it afterwards.
- A gateway that is learning takes 4 s to notice a cut, and does not notice a stalled disk.
- A caller whose pool of connections is full cannot ask for `/healthz`, and so may leave a sound gateway in a stall.

## One processor's burden on another

Nothing here changes [115](bugs/bug-115-one-payer-delays-another.md), [290](bugs/bug-290-many-memo-keys.md), [291](bugs/bug-291-false-returns-hold-up-events.md) or [297](bugs/bug-297-gateway-memory.md). What remains of each is outside a gateway's admission.
`after` is defined as the log's order. Only a rule of the log can bound open holds. A gateway with a horizon has nothing but the old block to judge a return by.

**Tests.** `TestAGatewaySaysWithinTwoSecondsWhatItCannotDo`, `TestAnInstantPaymentIsGivenBackInTimeForTheStandby`, `TestAWriterThatFailsCostsUnderThreeSeconds` and `TestAFleetThatIsSlowDeposesNobody` run whole programs in simulated time.
`TestNothingIsAnsweredFromASealThatCannotBeSaved`, `TestAHolderIsKeptWhileOnlyTheFleetIsSlow` and `TestOnlyASilentGatewayIsLeftForItsStandby` cover the parts.
