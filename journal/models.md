# Models of the rules of agreement

Date: 2027-01-04. Commit: de0f7bd. Status: current.

**Problem.** The faster core changes agreement itself. A committee's commit vote now rides on the seal's prepare vote,
nobody checks another committee's certificate, the seal's leader has a second try, and committees start before the old
epoch is sealed. The simulator's liars do what their author thought of, and the [last fork](rejoining.md) that it found
was at first excused. So the new rules were written as [models](../spec/README.md) while the code was being written,
and from the design, not from the code.

**Options.** Only the choices were built, so the others have no numbers.

| Question | Options | Choice |
|---|---|---|
| The checker | TLC needs Java. Spin suits processes and channels, and has no reduction for symmetry. Rumur has guarded rules, symmetry and threads | Rumur. Our rules are already written as trigger and action, and validators are interchangeable |
| One model or several | Two heights of the seal, with a committee and a restart, would multiply their states. One height alone has 2.2 million | Five models, each assuming what another shows |
| The network | Queues of messages, or a count of the votes ever sent | Counts. Liars can keep any vote for later, so queues add only orders that change nothing |
| Liars | Processes with moves of their own, or signers of everything | Signers of everything. Nobody has to think of the attack |
| "No wedge" | A property of liveness, or a trial from every state | A trial. Liveness asks whether some way on exists, and would let the liars help. The trial lets them pick the lock and leave |

## What was found

The design was a page long, and nine things that it left open would each have been a fault. Eight came from having to
write the rules down exactly. The first came from the checker, on its first run. All but the last are now planted flaws.

| Left open | What goes wrong | The rule | Flaw |
|---|---|---|---|
| Where a voter gets a locked header's endorsement | A lying leader puts it together and shows nobody. A liar reports it, so it locks, and no honest disk has it | Take it from the NewView's lock | `LockIsNoSource` |
| Whether "holds the endorsement" means on disk | A quorum prepares again, and restarts. A liar reports that certificate, which names no committee, and the endorsement is gone | Write it before that vote | `AgainFromMemory` |
| A certificate from a later view of the committee | A member in view 0 logs B from view 1, then A from view 0 over it, and reports A. Both are committed | Committing enters that view | `CommitStaysBehind` |
| Whether the certificate's view must be the header's | Votes from views 0 and 2 add up to one quorum, and view 3 locks what view 1 prepared | It must | `CommitAnyView` |
| Who follows a leader into its second try | Any liar calls the second try of some far pair of views that it leads, and takes the seal without a complaint | Only those in its first | `OpenFromAfar` |
| The wait after a restart, at an epoch's end | A new epoch used to end the wait. Now the window crosses epochs, so two lives vote on one slot | Only rounds end it, and windows count from the sealed round | `EpochEndsWait`, `WindowFromEpoch` |
| Which plan an early committee uses | A plan that is drawn again, or only drafted, gives one slot two committees | One draw, and only once it is sealed | `Redraw`, `PlanFromDraft` |
| How far a header may reach | One lying leader closes the rounds of years to come | Only rounds that are due by its time | `RoundsNotDue` |
| A member that is in a later view than its committee | Shown the complaints by a lying successor, it refuses every header with its committee's slots | It passes on the proof of its view | None: this costs only time |

`spec/check` makes 12 searches that must hold, of 16 million states in all, and 40 that must fail. It took 46 to 62 s on 32 busy
cores, and about 11 minutes of CPU.

Reading the code against the models showed one thing that they assume, and so cannot check: that a locked header's batches can be
fetched from *any* honest voter. A validator that asks only its row, the committee and the seal's leader may find none of them.

## What I got wrong

- **My first fleet could not test endorsements.** Its committee was three or all of the fleet of four, so the fleet's quorum was always
  the committee's too. The model held, and two planted flaws went unnoticed. The committee is now two of the four, which took the search
  from 0.6 to 2.1 million states. Without planted flaws I would have reported the first result.
- The first model of restarts kept the set of heights and slots that each life had voted on, and was past 26 million states when
  I stopped it. Keeping only the furthest of each is stricter. With that and one height fewer, it finished in 2 million.
- I expected a second draw to break "a slot has one committee". It does break another property sooner: the endorsement is
  counted by the wrong seats.
- The models first had every header close at least one round, and stop at its epoch's end. The code allows both none and
  more, so they now do too.
- The design had a validator commit only with the endorsement on disk. The code lets it commit on a certificate that names no
  committee without that. I weakened the model to match, and it holds: those who signed that certificate have the endorsement.
- **Four views of the seal are out of reach.** That search, with the whole fleet as the committee, was stopped after 15 minutes
  and 74 million states, with no fault found and more to go. It proves nothing.
- Two flaws, `AgainNeedsCommittees` and `AgainNeedsTime`, are caught by little more than their definition, since the trial takes
  committees as dead and times as stale. They record the reason for a rule, and are no discovery.
