-- When a validator may do without the whole blocks of one volume of coded history.
--
-- Each place holds one shard, and twins hold the same. Liars hold nothing, and claim everything. An honest claim may be false too,
-- since the disk may have been lost meanwhile: here claims never grow stale. Some validators never had the blocks, and may stay
-- away for ever. Losing power is free. Disks are lost without end, but only while at most SPARE validators then wait for repair.

type
  Flaw: enum {
    None,
    NoRoom,          -- Enough claims will do, with no room to lose a region.
    LiarsUncounted,  -- The count allows for a region, but not for liars.
    ClaimUnsynced,   -- A share is claimed before it is durable.
    CodedIsSafe,     -- A validator that has lost its disk does without the blocks once it learns that they are coded.
    HastyAmendment   -- Validators are replaced without waiting for repairs.
  };

const
  FLAW: None;
  SHARDS: 5;
  TWINS: 1;
  NEEDED: 2;
  LIARS: 1;
  SPARE: 1;

  FLEET: SHARDS * TWINS;
  ENOUGH: (NEEDED - 1) * TWINS + 1 + LIARS;

type
  Place: 0 .. FLEET - 1;
  Count: 0 .. FLEET;

var
  fleet: array [Place] of record
    lies: boolean;
    whole: boolean;
    share: enum { Missing, Written, Durable };
    claimed: boolean;
    waits: boolean;    -- Its disk is new, and it has not been seen to be complete.
    excused: boolean;  -- It takes the volume for safe, and so does not fetch the blocks.
  end;

function Claims(): Count;
var count: Count;
begin
  count := 0;
  for p: Place do
    if fleet[p].lies | fleet[p].claimed then count := count + 1; end;
  end;
  return count;
end;

function Roomy(): boolean;
begin
  return Claims() >= ENOUGH + (FLAW = NoRoom ? 0 : SPARE) - (FLAW = LiarsUncounted ? LIARS : 0);
end;

function Decodable(): boolean;
var count: Count;
begin
  count := 0;
  for s: 0 .. SHARDS - 1 do
    if exists p: Place do p % SHARDS = s & fleet[p].share != Missing end then count := count + 1; end;
  end;
  return count >= NEEDED;
end;

function Available(): boolean;
begin
  return Decodable() | exists p: Place do fleet[p].whole end;
end;

-- What an honest validator says at its status port. One that has the blocks will code them.
function Complete(p: Place): boolean;
begin
  return fleet[p].whole | fleet[p].excused & fleet[p].share != Missing;
end;

-- How many honest validators would wait for repair, if one more did.
function Waiting(victim: Place): Count;
var count: Count;
begin
  count := 0;
  for p: Place do
    if !fleet[p].lies & (p = victim | fleet[p].waits) then count := count + 1; end;
  end;
  return count;
end;

-- What the call of the roll counts, before a validator is replaced.
function Staying(leaver: Place): Count;
var count: Count;
begin
  count := 0;
  for p: Place do
    if p != leaver & (fleet[p].lies | Complete(p)) then count := count + 1; end;
  end;
  return count;
end;

procedure Empty(p: Place);
begin
  fleet[p].whole := false;
  fleet[p].share := Missing;
  fleet[p].excused := false;
  fleet[p].waits := true;
end;

-- The places are all alike, so one liar may as well have the first. Further ones are its twins. The blocks begin on
-- the fewest disks that outlive a loss.
startstate
begin
  for p: Place do
    Empty(p);
    fleet[p].lies := p % SHARDS * TWINS + p / SHARDS < LIARS;
    fleet[p].whole := !fleet[p].lies & p % SHARDS * TWINS + p / SHARDS >= FLEET - SPARE - 1;
    fleet[p].waits := false;
    fleet[p].claimed := false;
  end;
end;

ruleset p: Place do
  alias v: fleet[p] do
    rule "code or repair a share"
      !v.lies & v.share = Missing &
      (v.whole | Decodable() | exists twin: Place do twin % SHARDS = p % SHARDS & fleet[twin].share != Missing end)
    ==> begin v.share := FLAW = ClaimUnsynced ? Written : Durable; end;

    rule "sync" v.share = Written ==> begin v.share := Durable; end;

    rule "lose power" v.share = Written ==> begin v.share := Missing; end;

    rule "claim" v.share != Missing ==> begin v.claimed := true; end;

    rule "be seen complete" v.waits & Complete(p) ==> begin v.waits := false; end;

    rule "drop" v.whole & v.share != Missing & Roomy()
    ==> begin v.whole := false; v.excused := true; end;

    -- More say so than may be faulty, if one honest validator does.
    rule "hear that the volume is safe"
      !v.lies & exists q: Place do fleet[q].excused | FLAW = CodedIsSafe & fleet[q].claimed end
    ==> begin v.excused := true; end;

    rule "fetch the blocks" !v.lies & !v.whole & !v.excused & Available() ==> begin v.whole := true; end;

    rule "lose a disk"
      !v.lies & Waiting(p) <= SPARE
    ==> begin Empty(p); end;

    rule "replace a validator"
      !v.lies & (Staying(p) >= ENOUGH | FLAW = HastyAmendment)
    ==> begin Empty(p); v.claimed := false; end;
  end;
end;

invariant "the honest can give the blocks back" Available();

cover "nobody has the blocks whole" forall p: Place do !fleet[p].whole end;
cover "a share is missing while nobody has the blocks"
  (forall p: Place do !fleet[p].whole end) & exists p: Place do !fleet[p].lies & fleet[p].share = Missing end;
