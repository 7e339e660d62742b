# After a gap, silence is not consent (101, 104, 545)

Date: 2027-01-09. Commit: 537f0ad. Status: current.

**Problem.** From inside the fleet, snapshots of every machine look like a blackout, and clocks that are all fast look like a long one. Gateways could [show a lost seal](bugs/bug-101-unmarked-backups.md),
but validators resumed after 2 s whether or not any had spoken. A prototype with four real validators sealed a second log when its one gateway was late.
[No rule among validators alone](bugs/bug-h10-fast-clocks.md) mends the clocks.

**Choice.** Under protocol 6, validators wait for half of the processors in use. [The protocol](../docs/internals/protocol.md#after-a-gap) has the rules, and `spec/consent.m` the model.

| Question | Options | Why |
|---|---|---|
| Who starts | Clients push a new message; or they knock with an empty `Status`, and a validator that needs their word asks | Asking. A client on an empty folder cannot know that protocol 6 is in force, and 537f0ad drops a connection at an unknown message. The question also has the start's nonce |
| What the answer holds | The seal and its amendments, up to 32 KiB; or a place and a time, under 100 bytes | The place. The seal goes too, but only to a validator that lacks it. A client with only a cursor can then withhold its consent, which is what was left of 545 |
| How often | Each validator every second; or 200 of them | With 960 validators and 60 processors, that is 57,600 knocks a second against 12,000, by arithmetic. Each validator then hears a processor every 5 s |
| Who is in use | A list in the roster; those that have written lately; those that have ever written | The last. The books have no date of a last bundle, and adding one changes every checkpoint. So a processor that has left must be suspended |
| How a validator learns that others still vote | From `Presence`; or by the same question | The question, since its answer has a clock. With `Presence`, a fleet whose clocks had all jumped could restart one by one into the false time |
| What a wrong clock costs a processor | Its say if it is off either way; or only if it is slow | Only if slow. Only fast validators do lasting harm |
| One agreeing clock after a jump | At once; or after 15 s without a seal | After 15 s, or a liar would answer before half could contradict it. Half that agree are enough at once |
| `dev` and `host` | Run a client for every processor; or waive the wait | Waive. Their processors come and go with each bench, and their keys are on the validators' machines. The black-box check turns the waiver off |

**Measured,** once each. With four real validators and one gateway:

| Case | Result |
|---|---|
| Every machine set back from height 11 to 4, and the gateway 10 s late | Nothing was sealed, before or after it came |
| Clocks 120 s fast for 28 s, and then right | A transfer committed 0.3 s later |
| A blackout of 17 s | A transfer committed 2.3 s after the start |

In the fault table's loss of power, with 320 modelled validators, the first receipt came 2.5 s after the restart. A fleet of 960 was not tried.
Of 3,200 fresh seeds, one failed: `crash` 7701259 missed the bound on censorship by 14 ms after a storm of pauses. No validator restarted in it, or doubted its clock.

**The prototype's stall.** It stalled once in 72 runs, after clocks had been 120 s fast. Another 120 runs of it on real processes showed nothing, and the first one's logs are lost, so the following is the likely cause and not a proven one.
The tests' clocks had no monotonic reading. Once they had, three of the first four seeds of `TestTheLogGoesOnAtOnceWhenClocksThatJumpedGoBack` failed, and the same stalls without a jump passed 100 of 100.
The timetable's times had only a wall reading, and Go compares two times by the wall clock unless both are monotonic. So a moment that was noted while the clock was fast, such as the end of a pause, seemed to lie ahead
once it was right. `Latest` chose it, and its monotonic reading was long past, so slot after slot was fenced while empty blocks were sealed. 537f0ad has the same comparison.
The timetable now gives monotonic times, and 3,000 seeds pass. Which of the noted moments did the harm was not isolated.

**Wrong guesses.** That the prototype had sealed a fast header: its voters could not. That a client's clock could be reported as it is: the writer's clock follows no step of the machine's, so the answer reads the machine's.

**What is left.** If half of the processors have lost their folders, or had not followed the log, their consent is empty. The model shows that f liars and one validator that was cut off can stand in for the processors.
A snapshot with memory and clocks shows no gap. A gateway that has only a cursor, and whose key a second log refuses, still gets no proof of that log.

**Tests.** The simulator has `long-blackout`, `fast-clocks` and `snapshots`, with one lying processor of three, lying validators, and four planted bugs.

| Replaced | By |
|---|---|
| TestATrueCorrectionOfAllClocksNeedsNoOperator | `TestWhoseWordConfirmsAJumpOfAllClocks`, which allows 18 s where that allowed 20 |
| TestAWriterThatHasOnlyACursorHasASealToShow, an expected failure | `TestAWriterWithoutASealNamesItsCursor`. It asks for less: the writer withholds its consent, and still has no seal |
| The script of bug 104, which needed a false time to be sealed first | `TestTheLogGoesOnAtOnceWhenClocksThatJumpedGoBack`, and the black-box scenario `fast-clocks` |
| That scenario's claim that the log moves while all clocks are fast | Its opposite. No promise is excused any more |

`TestTheLogGoesOnAfterClocksThatWereAllFast` and `TestAMachineThatWasSetBackDoesNotResumeWithoutAWitness` were expected failures. They now have a processor in use, and pass.
`TestAValidatorWhoseClockIsPutRightVotesAtOnce` now moves a real clock, and `TestClocksThatAreBrieflyFastDateNoHeader` names protocol 5.
