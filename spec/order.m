-- A restart order, and the first height after the header that it keeps.
--
-- The old log may have sealed that height already, or may still try to. Two headers compete under the order. A vote here stands
-- for all of a validator's votes at the height, which seal.m shows to agree while it remembers them. Liars have voted for everything.

type
  Flaw: enum {
    None,
    Unsealed,    -- A validator obeys an order that a peer shows without a seal.
    Anchored,    -- One that has the order only in its anchor may vote first under it.
    LaterBlocks, -- One that holds the later block begins the order.
    BothLogs,    -- One that knows the order still votes in the old log.
    DropTwice,   -- Every start under the order drops the votes on the disk.
    BeginTwice   -- An operator's order vouches for a disk that replaces one which had begun.
  };

const
  FLAW: None;
  HONEST: 3;
  LIARS: 1;

  FLEET: HONEST + LIARS;
  FAULTS: (FLEET - 1) / 3;
  QUORUM: (FLEET + FAULTS) / 2 + 1;

type
  Validator: scalarset(HONEST);
  Header: enum { Old, First, Second };
  Count: 0 .. HONEST;

var
  validators: array [Validator] of record
    cast: array [Header] of boolean;  -- Votes that have left it, in any life.
    remembers, floor: boolean;        -- Its disk has a vote under the order; and may vote.
    later: boolean;                   -- It holds the old log's next block.
    knows, given, begun: boolean;     -- The order is in its anchor; came from its operator; is marked beside the disk.
  end;
  gaveUp, beganOverLater: boolean;
  lateVotes: Count;  -- In the old log, since the order's first seal.

function Sealed(h: Header): boolean;
var count: Count;
begin
  count := 0;
  for v: Validator do
    if validators[v].cast[h] then count := count + 1; end;
  end;
  return count + LIARS >= QUORUM;
end;

function Restarted(): boolean;
begin
  return Sealed(First) | Sealed(Second);
end;

function Given(): Count;
var count: Count;
begin
  count := 0;
  for v: Validator do
    if validators[v].given then count := count + 1; end;
  end;
  return count;
end;

startstate
begin
  clear validators;
  for v: Validator do validators[v].floor := true; end;
  gaveUp := false;
  beganOverLater := false;
  lateVotes := 0;
end;

ruleset v: Validator do
  alias it: validators[v] do
    rule "vote in the old log" it.floor & (!it.knows | FLAW = BothLogs) & !it.cast[Old] ==>
    begin
      it.cast[Old] := true;
      if Restarted() then lateVotes := lateVotes + 1; end;
    end;

    rule "take the old log's block" Sealed(Old) & !it.knows ==> begin it.later := true; end;

    rule "lose the disk, or restore a backup" true ==>
    begin
      it.remembers := false;
      it.floor := false;
      it.later := false;
    end;

    rule "get the order as an anchor" !it.knows & !it.later ==>
    begin
      it.knows := true;
      it.floor := FLAW = Anchored;
    end;

    rule "start with the operator's order" !it.later | FLAW = LaterBlocks ==>
    begin
      if it.later then beganOverLater := true; end;
      if !it.knows | FLAW = DropTwice then it.remembers := false; end;
      if !it.knows then it.floor := false; end;
      if !it.begun | FLAW = BeginTwice then it.floor := true; end;
      it.knows := true;
      it.given := true;
      it.begun := true;
    end;

    rule "obey a peer" !it.knows & (Restarted() | FLAW = Unsealed) ==>
    begin
      if it.later then gaveUp := true; end;
      it.knows := true;
      it.later := false;
      it.floor := false;
    end;

    ruleset h: Header do
      rule "vote under the order" h != Old & it.knows & it.floor & !it.remembers ==>
      begin
        it.cast[h] := true;
        it.remembers := true;
      end;
    end;
  end;
end;

invariant "one header is sealed under the order" !(Sealed(First) & Sealed(Second));
invariant "the old log gets no new quorum once the order has sealed" lateVotes + LIARS < QUORUM;
invariant "a block is given up only by a quorum's operators" gaveUp | Restarted() -> Given() + LIARS >= QUORUM;
invariant "no holder of a later block begins" !beganOverLater;

cover "votes from before the order still complete a seal that it gives up" Restarted() & lateVotes > 0 & Sealed(Old);
cover "a survivor gives up a sealed block" gaveUp;
