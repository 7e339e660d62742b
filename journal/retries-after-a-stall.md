# Retries after a stall no longer choke a gateway

Date: 2027-01-09. Commit: 3e84f90. Status: current.

**Found by** a model that tested under stress. A gateway on two cores carried 80,000 transfers a second, in requests of 1,000, on a sixth of them. The log stalled for 60 s. Its callers obeyed `Retry-After`, and it never recovered.

**Cause.** A body was parsed whole before the client refused it, and `Retry-After` was always 1. So 4,800 open requests came back every second, 128 were parsed at once, and the writer's loop waited behind them for a core. Its oldest entry stayed late, and that kept the refusals going.

| Option | Verdict |
|---|---|
| Ask the client for room before parsing | Not built. Whether there is room depends on the number of entries and on their memos, which only parsing shows. A deputy, and ISO 20022, have bounds of their own |
| Only a longer `Retry-After` | Does nothing about callers that ignore it |
| Pace all refusals | Not built. A gateway that is cut off must send every caller on at once |
| **After any 429, the token parses nothing of that size for 50 ms or more** | Chosen. Requests wait meanwhile, for up to a second. A connection carries one request, so that also slows a caller that retries at once |

Large bodies are now read whole, and parsed on at most half of the cores. `Retry-After` books each refused caller 2 ms after the last, up to 8 s ahead, and draws a time within that. The three parts were not measured apart.

The same script, with real processes. Four validators and the load shared one core. Each column is one run.

| Answered a second, after the stall | Before | Now | Now, and callers retry at once |
|---|---|---|---|
| 0 to 10 s | 698 | 251,829 | 146,840 |
| 10 to 20 s | 1,599 | 358,103 | 211,929 |
| 20 to 30 s | 0 | 109,194 | 185,229 |
| 30 to 60 s | 0 | 80,000, as offered | 204,991 until 40 s, when 504,000 were left |
| 429s a second, at first | 2,333 | 520 | 1,755 |

**Cost.** A 429 can come a second later than it did. A body is copied once more. While one token's large requests are refused, its others of half that size are too, even if they would fit. A caller that sends `wait=0s` is not slowed, and its refusals are only cheap.

## Our own callers

The Go caller dropped an answer's headers, and its status unless the body was a problem. So a proxy's 429 sent `pay` to the standby, and without one it tried 59 times in 6 s. It now tries twice. TypeScript obeyed the header, but left the gateway too. It also waited out one gateway's `Retry-After` before it asked the next.
A 429 that says `behind` still moves a caller on, for that word.

## Callers that make no progress

Two callers that had stopped reading kept their token's room for pages for 179 s, and 128 stalled uploads kept all of its places for 30 s.

| Option | Verdict |
|---|---|
| A short limit on every write | It would end streams, which may be read as slowly as one likes |
| Give the room back when the page is encoded | The text is what takes the memory |
| **End a stalled request only if another lacks its room** | Chosen, for every resource that is held while a caller sends or reads |

A reader gets 15 s, since its progress shows only when its socket's window opens again. That is too long for a page of ten lines, so small pages have a room of their own, and one now comes at once.
A blocked write is tried again every second, because Linux wakes it only when a third of its buffer is free.

## A rush of connections

Beyond 640 TLS handshakes at once, a host was refused until it had shown a token, which is how every start looks to a busy caller. Handshakes now only wait, and all of a host's go on with its first token. They are bounded by the room for strangers, since closing one ends its wait.
That room makes new connections wait only in the first 10 s. If it always did, 2,000 connections a second from a stranger would delay everyone's.

**Tests.** `TestRetriesLeaveTheCoresToAdmittedWork`, `TestAny429KeepsTheGatewayAndSaysHowLongToWait`, `TestARunObeysRetryAfterAndKeepsItsGateway`, `TestAReaderThatHasStoppedGivesWayAndASlowOneDoesNot` and `TestARushOfSoundCallersIsSlowedAndNotRefused` run in simulated time.
`TestSendersThatHaveStoppedGiveWayAndASlowOneDoesNot` replaces TestStalledUploadsDoNotHoldARequestBeyondItsWait, whose uploads could now be ended on a slow machine before it had opened them all. It has that test's cases, with an exact time.
