-- The end of an epoch, with the next epoch's committees starting before its last seal.
--
-- committee.m takes it that a slot has one committee, and seal.m that everyone knows which. This model checks both: a
-- slot is voted on under one plan only, and that is the plan by which its header's endorsement is counted. There is
-- one chain of seals (seal.m). Liars choose what it holds, what else is drafted, and how far each validator has got.

type
  Flaw: enum {
    None,
    PlanFromDraft,   -- A committee starts from the plan in a header that is drafted, but not yet sealed.
    Redraw,          -- The epoch's last header may draw the plan again.
    LateAmendment,   -- An amendment that is logged after the draw still changes the next epoch's roster.
    EarlyEnd,        -- A header may end the epoch before its last round.
    CutInWindow,     -- An epoch that is cut short may end one round within the window.
    HeaderSpans,     -- A header of one epoch may order a slot of the next.
    RoundsNotDue     -- A header may close rounds that are not yet due.
  };

const
  FLAW: None;
  VALIDATORS: 2;
  LAST_HEIGHT: 4;
  LAST_ROUND: 6;
  WINDOW: 2;
  DRAW: 2;       -- The first header that closes this round draws the next plan.
  EPOCH_END: 4;  -- The last round of the old epoch.

type
  Validator: scalarset(VALIDATORS);
  Height: 0 .. LAST_HEIGHT;
  Round: 0 .. LAST_ROUND;
  -- A plan stands for a roster and its seats. Which of two is drawn depends on the header that draws it.
  Plan: enum {Undrawn, Old, Heads, Tails};
  State: record
    round: Round;  -- The last that is sealed.
    last: Round;   -- The last of the old epoch.
    next: Plan;
  end;

var
  clock: Round;  -- The last round that is due, give or take the slack that voters allow a header's time.
  top: Height;
  chain: array [Height] of State;
  heights: array [Validator] of Height;
  voted: array [Round] of Plan;  -- The plan under which an honest validator voted on the round's slot.

function PlanFor(state: State; round: Round): Plan;
begin
  return round <= state.last ? Old : state.next;
end;

procedure Vote(round: Round; plan: Plan);
begin
  assert voted[round] = Undrawn | voted[round] = plan "a slot has one committee";
  voted[round] := plan;
end;

function InWindow(state: State; round: Round): boolean;
begin
  return state.round < round & round <= state.round + WINDOW;
end;

startstate
begin
  clear chain;
  clear heights;
  clear voted;
  clock := 0;
  top := 0;
  chain[0].last := EPOCH_END;
end;

rule "a round falls due" clock < LAST_ROUND ==> begin clock := clock + 1; end;

-- The header closes every round up to the given one, which may be beyond its epoch. It may order one of their slots,
-- and the others are fenced or passed. It may cut its epoch short, as protocol 5 does when a lane has stopped.
ruleset round: Round; drawn: Plan; ordered: Round; ends: boolean; cuts: boolean do
  rule "the fleet seals a header"
    top < LAST_HEIGHT & round >= chain[top].round & (drawn = Heads | drawn = Tails)
      & (round <= clock | FLAW = RoundsNotDue)
      & (ordered <= chain[top].last | chain[top].round >= chain[top].last | FLAW = HeaderSpans)
      & (ordered = 0 | (InWindow(chain[top], ordered) & ordered <= round & voted[ordered] != Undrawn))
      & (ends -> FLAW = EarlyEnd & DRAW <= round & round < chain[top].last)
  ==>
  var state: State;
  begin
    state := chain[top];
    -- A header has one epoch, that of its first round, and its endorsement is counted by that epoch's seats.
    assert ordered = 0 | voted[ordered] = PlanFor(state, state.round + 1)
      "an endorsement is counted by the committee that ordered the slot";

    if cuts & state.next = Undrawn & round + WINDOW < state.last then
      state.last := round + WINDOW - (FLAW = CutInWindow ? 1 : 0);
      state.next := drawn;
    end;
    if (state.next = Undrawn & round >= DRAW)
      | (FLAW = Redraw & state.round < state.last & round >= state.last)
      | (FLAW = LateAmendment & round >= DRAW & round <= state.last)
    then
      state.next := drawn;
    end;
    if ends then state.last := round; end;
    state.round := round;
    top := top + 1;
    chain[top] := state;
  end;
end;

ruleset v: Validator do
  alias state: chain[heights[v]] do
    rule "learn the next seal" heights[v] < top ==> begin heights[v] := heights[v] + 1; end;

    -- This is the early start: the round may be of the next epoch, while the validator's seals are of the old one.
    ruleset round: Round do
      rule "vote on a slot" InWindow(state, round) & PlanFor(state, round) != Undrawn ==>
      begin
        Vote(round, PlanFor(state, round));
      end;

      rule "vote on a slot, by a draft's plan"
        FLAW = PlanFromDraft & state.next = Undrawn & round > state.last & round <= state.last + WINDOW
      ==> begin Vote(round, Heads); end;
    end;
  end;
end;

invariant "the next plan is known when the old epoch has ended"
  chain[top].round >= chain[top].last -> chain[top].next != Undrawn;

-- Otherwise one lying leader could fence the coming years, and no committee would have a slot until they were over.
invariant "no round is closed before it is due" chain[top].round <= clock;

cover "a committee starts before the old epoch's last seal"
  voted[EPOCH_END + 1] != Undrawn & chain[top].round < EPOCH_END;
cover "one header draws the plan and ends the epoch" top = 1 & chain[1].round = EPOCH_END;
cover "a committee starts early in an epoch that was cut short" chain[top].last < EPOCH_END & voted[EPOCH_END] != Undrawn;
