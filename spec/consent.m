-- Every machine restarts, any number of them from snapshots, and nobody shows a seal in time. Only the processors' words are left.
--
-- shown.m has what a seal does. Here a validator may resume if half of all processors saw the log stop at its height or the next,
-- or if more than f validators vote at its height. Liars of both kinds say whatever helps, or nothing.

type
  Flaw: enum {
    None,
    Silence,   -- A processor that says nothing consents.
    Spares,    -- So does one with a client that has seen nothing, or only what the snapshots have shown it.
    OnlyUsed,  -- Only those that had paid before the snapshots are counted.
    OneShort,  -- One processor fewer than half will do.
    FVouch,    -- So will f validators.
    AnyHeight, -- Those may vote at any height.
    Everyone,  -- Every processor must consent.
    BareWord   -- A processor's word stops a validator, without a seal.
  };

const
  FLAW: None;
  HONEST: 3;
  LIARS: 1;
  WITNESSES: 3;  -- Honest processors that have seen the last seal.
  FORGETFUL: 1;  -- Honest ones whose only folder is from the snapshots' own time.
  PERJURERS: 1;
  SURVIVOR: false;  -- One honest validator was cut off at some height, and has not restarted.
  LAST_HEIGHT: 3;

  FAULTS: (HONEST + LIARS - 1) / 3;
  ALL: WITNESSES + FORGETFUL + PERJURERS;
  HALF: (ALL + 1) / 2;

type
  Validator: scalarset(HONEST);
  Height: 0 .. LAST_HEIGHT;
  Count: 0 .. HONEST;

var
  validators: array [Validator] of record
    height: Height;
    up, voting, resumed: boolean;
    heard: 0 .. WITNESSES;  -- How many of the witnesses have answered it. The others consent whenever that is of use.
  end;
  top: Height;  -- The last seal before the blackout.

function Vouchers(v: Validator): Count;
var count: Count;
begin
  count := 0;
  for w: Validator do
    if validators[w].voting & (validators[w].height = validators[v].height | FLAW = AnyHeight) then count := count + 1; end;
  end;
  return count;
end;

function Consent(height: Height; heard: 0 .. WITNESSES; helped: boolean): boolean;
begin
  return (top <= height + 1 ? heard : 0) + (FLAW = Silence | FLAW = Spares & top > height + 1 ? WITNESSES - heard : 0) + FORGETFUL + (helped ? PERJURERS : 0)
      >= (FLAW = OneShort ? HALF - 1 : (FLAW = Everyone ? ALL : (FLAW = OnlyUsed ? (FORGETFUL + PERJURERS + 1) / 2 : HALF)))
    & (helped | FLAW != BareWord);
end;

ruleset last: Height do
  startstate
  begin
    clear validators;
    top := last;
  end;
end;

ruleset v: Validator do
  ruleset kept: Height do
    rule "restart" !validators[v].up & kept <= top ==>
    begin
      validators[v].up := true;
      validators[v].height := kept;
    end;

    rule "come back from being cut off" SURVIVOR & kept <= top & forall w: Validator do !validators[w].up end ==>
    begin
      validators[v].up := true;
      validators[v].voting := true;
      validators[v].height := kept;
    end;
  end;

  rule "a witness answers" validators[v].up & !validators[v].voting & validators[v].heard < WITNESSES ==>
  begin
    validators[v].heard := validators[v].heard + 1;
  end;

  rule "resume" validators[v].up & !validators[v].voting
    & (Consent(validators[v].height, validators[v].heard, true) | Vouchers(v) + LIARS > (FLAW = FVouch ? FAULTS - 1 : FAULTS)) ==>
  begin
    validators[v].voting := true;
    validators[v].resumed := true;
  end;
end;

invariant "nobody resumes two blocks below the last seal"
  forall v: Validator do validators[v].resumed -> top <= validators[v].height + 1 end;

invariant "whole disks go on without the perjurers"
  forall v: Validator do validators[v].up & top <= validators[v].height + 1 -> Consent(validators[v].height, WITNESSES, false) end;

cover "a validator resumes on its peers' word alone" exists v: Validator do validators[v].resumed & validators[v].heard = 0 end;
cover "every machine is set back" forall v: Validator do validators[v].up & validators[v].height + 1 < top end;
