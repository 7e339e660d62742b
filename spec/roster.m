-- Which head a validator may take its state from, when liars hold every key that has been retired.
--
-- With those they can seal a false log of any length. A validator that has never heard of the retirement cannot tell
-- it from the true one. This model checks that any other can. Rosters are numbered by their amendments.

type
  Flaw: enum {
    None,
    AnyRoster,          -- A head may be sealed by any roster that the operators have ever approved.
    OwnLogOnly,         -- Only the validator's own log retires a roster, and not the heads that it has verified.
    ApprovalRetires,    -- An approved amendment retires the roster before it, though it has sealed nothing yet.
    HighestHeadStays,   -- A head is ignored if it is lower than one that was verified before, whoever sealed that.
    RestorationGoesOn,  -- A restoration is finished although a later roster has been heard from meanwhile.
    NeverStop           -- A validator runs on when a later roster has sealed a height that its own log has passed.
  };

const
  FLAW: None;
  LAST_HEIGHT: 4;
  LAST_ROSTER: 2;

type
  Height: 0 .. LAST_HEIGHT;
  Roster: 0 .. LAST_ROSTER;
  Head: record
    height: Height;
    roster: Roster;  -- That sealed it.
    forged: boolean;
  end;

var
  top: Height;
  sealedBy: array [Height] of Roster;  -- The true log.
  approved: Roster;

  own, target: Head;  -- The end of the validator's log, and the head that it is restoring, if that is higher.
  latest: Roster;     -- The latest that it takes to have been in force.
  known: Height;      -- The highest that it takes to be sealed.
  stopped: boolean;

  heard: Head;        -- For the properties alone: the highest true head that has reached it.

function Ignores(head: Head): boolean;
begin
  if FLAW = HighestHeadStays & head.height < known then return true; end;
  return FLAW != AnyRoster & head.roster < (FLAW = OwnLogOnly ? own.roster : latest);
end;

procedure Hear(head: Head);
begin
  if !head.forged & head.height > heard.height then heard := head; end;
  if Ignores(head) then return; end;
  if head.roster > latest then
    latest := head.roster;
    known := 0;
    if FLAW != RestorationGoesOn then clear target; end;
  end;
  if head.roster = latest & latest > own.roster & head.height <= own.height & FLAW != NeverStop then stopped := true; end;
  if head.height > known then known := head.height; end;
  if head.height > own.height & target.height <= own.height then target := head; end;
end;

startstate
begin
  clear sealedBy;
  clear own;
  clear target;
  clear heard;
  top := 0;
  approved := 0;
  latest := 0;
  known := 0;
  stopped := false;
end;

rule "the operators approve an amendment" approved < LAST_ROSTER ==> begin approved := approved + 1; end;

ruleset roster: Roster do
  rule "the fleet seals a header" top < LAST_HEIGHT & sealedBy[top] <= roster & roster <= approved ==>
  begin
    top := top + 1;
    sealedBy[top] := roster;
  end;
end;

rule "a liar shows the approvals" !stopped & FLAW = ApprovalRetires ==> begin latest := approved; end;

ruleset height: Height do
  rule "a peer shows a true head" !stopped & 0 < height & height <= top ==>
  var head: Head;
  begin
    head.height := height;
    head.roster := sealedBy[height];
    head.forged := false;
    assert height < top | !Ignores(head) "the fleet's own head is never ignored";
    Hear(head);
  end;

  ruleset roster: Roster do
    rule "a liar shows a head that it has sealed with retired keys" !stopped & height > 0 & roster < sealedBy[top] ==>
    var head: Head;
    begin
      head.height := height;
      head.roster := roster;
      head.forged := true;
      Hear(head);
    end;
  end;
end;

rule "give a restoration up" begin clear target; end;

rule "finish restoring" !stopped & target.height > own.height ==>
begin
  assert !target.forged | target.roster >= heard.roster "keys that are known to be retired replace no state";
  own := target;
end;

invariant "a false log is given up once the true one contradicts it"
  stopped | !own.forged | heard.roster <= own.roster | heard.height > own.height;

-- Retired keys of a roster later than its own can stop it, as they can give it a false log, until it hears from the fleet.
invariant "no validator stops that has a true log and knows the roster in force" stopped -> own.forged | heard.roster < sealedBy[top];

cover "a validator that has heard nothing else takes a false log" own.forged;
cover "it takes the true log after a higher false head" own.height > 0 & !own.forged & own.roster = LAST_ROSTER;
cover "it stops" stopped;
