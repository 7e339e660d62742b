# Connections

Date: 2027-01-04. Commit: b800b32. Status: current.

## The problem

A validator has 60 to 120 neighbours, any of 960 may dial it, and up to 319 of those may be hostile. A message costs far
more than its bytes, mostly in waking threads. So the mesh (`internal/runtime/mesh`) has to be cheap for each message, and bounded
for each peer.

## Choices

**One connection for a pair, and a goodbye.** When two validators dial each other at once, one connection must go.
Refusing the second during the handshake looked simplest, but the acceptor cannot tell a crossed dial from a peer that has
restarted, and a wrong guess either drops messages or locks the peer out. Instead both are accepted, each side stops
writing to the same one, says goodbye on it, and reads it until the other's goodbye. If the sides disagree, both
connections end and one is dialled again; nothing is lost even then. The same goodbye closes idle connections. It is a
frame of its own because Go's TLS reports a killed peer and a polite one alike as `io.EOF`, and the protocol wants to
hear at once of the first and never of the second.

**Two lanes instead of two connections.** A second connection for blocks and chunks would double the handshakes and the
states to reason about. Large answers are cut into 192 KiB pieces that votes can overtake, and the kernel is told to hold
little unsent data. A validator skips a large answer that it did not ask for, without allocating.

**Evict, do not wait.** Large frames that are still arriving share 128 MiB. If a reader waited for room, a hundred peers
that stall in mid-frame would stop all batches. So the oldest frame loses its connection, and its key is kept out for two
seconds. Unauthenticated connections (1,024) and answers on their way out (12) follow the same rule.

**No writer goroutine and no buffer for a quiet connection.** A goroutine is started when there is something to write,
and 256 KiB buffers are borrowed only while bytes pass. Owning one each way would take 50 MB for 100 connections, or
48 GB for 960 validators on one machine.

## What the buffer beneath TLS is worth

`go test ./internal/runtime/mesh -run xx -bench Broadcast -cpu 2 -benchtime 300x` gives processor time for one message, both ends
together. These are medians of seven alternating runs, with the range, in µs. The machine (32 cores, virtual) was shared and
very busy, with a load average of 50 or more.

| Bytes | Plain `tls.Conn` | Buffered | Buffered, with raw system calls |
|---|---|---|---|
| 200 | 99 (91–107) | 107 (99–118) | 100 (86–110) |
| 40,000 | 212 (197–236) | 199 (168–214) | 189 (167–217) |
| 250,000 | 659 (636–679) | 577 (530–633) | 584 (539–671) |

The buffer saves an eighth on large batches, and nothing that can be told from noise on smaller ones. That is less than
expected: a 200-byte message already costs half of what a 40 KB one does. It stays because it also joins all of one
step's messages to a peer into one write, which this benchmark does not exercise.

**A wrong guess.** The first version read and wrote with `syscall.RawSyscall`, so as not to wake the runtime's monitor
thread. It saved about one context switch in seven and no clear processor time, so it went, and its `unsafe` with it.
It [came back](votes-first.md#kept) for validators with one thread.

## Where the time goes

In profiles of 30 validators of a 4 × 30 network at 50,000 transfers/s (30 processors, 15 million accounts, 20 ms bundling),
writing to peers was 3.6% of all samples and reading 3.1%, the kernel's part included; the scheduler was 2.8%. Checking BLS
signatures was 32%, Ed25519 17%, and execution 17%. On loopback there is little left to win here. On machines where a
packet costs more, the thing to cut is the number of messages.

## Not solved

A peer that fills the link itself, or strangers on many addresses, still cost decryption and handshakes: a host gets 200
handshakes a second, and honest peers behind the same address share that allowance. That was too generous for a validator with one
thread, and [has been tightened](entrance-review.md#one-thread).
