# Splitting the validator

Date: 2027-01-05. Commit: b146759. Status: current.

## The problem

`Validator` was one object with 207 methods. 28 of its 31 files were in one cycle of calls, and handling a message could handle others
before it returned. Nobody could change one rule without reading them all.

## The options

| Option | For | Against |
|---|---|---|
| Move the code into parts with unchanged traces, and then change the protocol | Each step is checked mechanically | [Waves](waves.md) delete or replace over half of that code, so most of what was moved would then be thrown away |
| **Write the parts anew, for the new protocol** | One step, and no leftovers | No old trace can vouch for it |

## What was chosen

We wrote it anew (2f4da72), and so **there is no run of unchanged traces for the validator**, as there is for
[the writer](splitting-the-writer.md). In its place stand the [models](models.md), the old unit tests and scenarios
ported to the new rules, and an independent review. The price was real: the ported simulator and tests found some fifteen bugs of
liveness in the first hour, though none of safety.

Each part is a package under `validator/internal`, so the compiler forbids cycles and reaching in. Three rules keep them apart:

- A message changes state, and only `Step` acts on it. Messages that came too soon are tried again from `Step`, never from a handler.
- Feedback takes one road. When a block is committed, every part is given the same `Summary`.
- The parts that hold promises or queues have `CheckInvariants`, which the simulator calls after every step.

Previews, excused checks, fillers, jams, staggering, `whole_kib`, sending ahead, early ends of epochs and operators' penalties are gone.
