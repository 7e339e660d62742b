-- A blackout after which any number of disks are old, and a header from outside: an anchor's, or one that a client shows.
--
-- resume.m does not cover this, since the old disks are a quorum and bear witness for one another. So here every validator may
-- resume at once, unless it has been shown a seal that lies two or more above its own height. Liars have voted for everything,
-- and give out no block. A disk syncs a block before it votes on the next.

type
  Flaw: enum {
    None,
    Ignored,    -- A seal from outside holds nobody back.
    TwoBelow,   -- A validator may resume two heights below it.
    SameHeight, -- A validator must have the very block that it was shown.
    Unverified  -- A client's word for a height will do.
  };

const
  FLAW: None;
  HONEST: 3;
  LIARS: 1;
  TOLD: 2;  -- So many of the honest are shown the seal before they resume.
  LAST_HEIGHT: 4;

  FLEET: HONEST + LIARS;
  FAULTS: (FLEET - 1) / 3;
  QUORUM: (FLEET + FAULTS) / 2 + 1;

type
  Validator: scalarset(HONEST);
  Height: 0 .. LAST_HEIGHT;
  Count: 0 .. HONEST;

var
  validators: array [Validator] of record
    height: Height;  -- Of the last block on its disk.
    restarted, told: boolean;
  end;
  top: Height;       -- The last seal before the blackout.
  shown: Height;
  dark, whole: boolean;

function Holding(h: Height): Count;
var count: Count;
begin
  count := 0;
  for v: Validator do
    if validators[v].height >= h then count := count + 1; end;
  end;
  return count;
end;

function Untold(): Count;
var count: Count;
begin
  count := 0;
  for v: Validator do
    if validators[v].restarted & !validators[v].told then count := count + 1; end;
  end;
  return count;
end;

-- Those who could vote on the height after h, once they have fetched the blocks up to it.
function Willing(h: Height): Count;
var count: Count;
begin
  count := 0;
  for v: Validator do
    if validators[v].height <= h
      & (!validators[v].told | FLAW = Ignored | shown <= h + (FLAW = TwoBelow ? 2 : (FLAW = SameHeight ? 0 : 1)))
    then count := count + 1; end;
  end;
  return count;
end;

function Back(): boolean;
begin
  return forall v: Validator do validators[v].restarted end;
end;

startstate
begin
  clear validators;
  top := 0;
  shown := 0;
  dark := false;
  whole := true;
end;

rule "the fleet seals a header" !dark & top < LAST_HEIGHT & Holding(top) + LIARS >= QUORUM ==> begin top := top + 1; end;

ruleset seen: Height do
  rule "the power fails, and someone outside keeps a header" !dark & (seen <= top | FLAW = Unverified) ==>
  begin
    dark := true;
    shown := seen;
  end;
end;

ruleset v: Validator do
  rule "sync the next block" !dark & validators[v].height < top ==> begin validators[v].height := validators[v].height + 1; end;

  ruleset kept: Height; told: boolean do
    rule "restart" dark & !validators[v].restarted & kept <= validators[v].height & (told | Untold() < HONEST - TOLD) ==>
    begin
      if kept < validators[v].height then whole := false; end;
      validators[v].height := kept;
      validators[v].restarted := true;
      validators[v].told := told;
    end;
  end;
end;

invariant "no height below the shown one is sealed again"
  Back() -> forall h: Height do h + 1 < shown -> Willing(h) + LIARS < QUORUM end;

invariant "whole disks go on without the liars"
  Back() & whole -> exists h: Height do Holding(h) > 0 & Willing(h) >= QUORUM end;

cover "the shown height itself can be sealed again" Back() & !whole & shown > 0 & Holding(shown) = 0 & Willing(shown - 1) + LIARS >= QUORUM;
cover "a quorum is held back" Back() & shown > 1 & Holding(1) = 0;
