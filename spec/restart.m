-- A validator that loses its disk, again and again, while the log goes on across the end of an epoch.
--
-- The other models take such a validator to have stopped, for every height and slot that it could have voted on. This
-- one checks that it has: no two of its lives vote on the same height or slot. There is one chain of seals (seal.m).
-- Liars choose what it holds, and how little of it the validator is shown.

type
  Flaw: enum {
    None,
    NoNonce,            -- The validator votes as soon as it has been shown some seal.
    OldNonce,           -- A nonce of an earlier life will do.
    ShortWait,          -- It sits out one round too few.
    EpochEndsWait,      -- A new epoch ends the wait. That was sound while no window crossed the end of an epoch.
    WindowFromEpoch,    -- A committee that starts early counts its window from its epoch's first round.
    HeaderVoteIsFree,   -- The wait does not cover headers that have a slot of the validator's own committee.
    HeaderBeyondWindow  -- A member votes for a header that orders a slot of its own beyond its window.
  };

const
  FLAW: None;
  LAST_HEIGHT: 4;
  LAST_ROUND: 5;
  WINDOW: 2;
  EPOCH_END: 2;  -- The last round of the first epoch.
  LIVES: 2;

type
  Height: 0 .. LAST_HEIGHT;
  Round: 0 .. LAST_ROUND;
  Life: 1 .. LIVES;

var
  top: Height;
  chain: array [Height] of record
    round: Round;                     -- The last round that the header closes.
    nonces: array [Life] of boolean;
  end;

  life: Life;                       -- The nonce is made at the start, so no earlier header can hold it.
  height: Height;                   -- The highest seal that the validator holds.
  rejoined: boolean;
  floor: 0 .. LAST_ROUND + WINDOW;  -- It may vote in committees once this round is sealed.

  -- The furthest that the validator has voted, in all its lives and in those before this one.
  ever, before: record
    height: Height;
    round: Round;  -- It is taken to have a slot in every round.
  end;

procedure VoteOnHeader();
begin
  assert height + 1 > before.height "no two lives vote on one height";
  if height + 1 > ever.height then ever.height := height + 1; end;
end;

procedure VoteOnSlot(round: Round);
begin
  assert round > before.round "no two lives vote on one slot";
  if round > ever.round then ever.round := round; end;
end;

function InWindow(round: Round): boolean;
var base: Round;
begin
  base := chain[height].round;
  if FLAW = WindowFromEpoch & round > EPOCH_END & base < EPOCH_END then base := EPOCH_END; end;
  return base < round & round <= base + WINDOW;
end;

function MayOrder(): boolean;
var floorIsOld: boolean;
begin
  floorIsOld := floor < EPOCH_END + WINDOW;
  return rejoined
    & (chain[height].round >= floor | (FLAW = EpochEndsWait & floorIsOld & chain[height].round >= EPOCH_END));
end;

startstate
begin
  clear chain;
  clear ever;
  clear before;
  top := 0;
  life := 1;
  height := 0;
  rejoined := true;
  floor := 0;
end;

-- A header closes any number of rounds, even none. It may hold the newest nonce, or a replay of an old one.
ruleset round: Round; nonce: 0 .. LIVES do
  rule "the fleet seals a header" top < LAST_HEIGHT & round >= chain[top].round & nonce <= life ==>
  begin
    top := top + 1;
    chain[top].round := round;
    if nonce > 0 then chain[top].nonces[nonce] := true; end;
  end;
end;

rule "learn the next seal" height < top ==>
begin
  height := height + 1;
  if !rejoined & (chain[height].nonces[life] | FLAW = NoNonce | (FLAW = OldNonce & chain[height].nonces[life - 1])) then
    rejoined := true;
    floor := chain[height - 1].round + WINDOW - (FLAW = ShortWait ? 1 : 0);
  end;
end;

rule "vote on the next header" rejoined & height < LAST_HEIGHT ==> begin VoteOnHeader(); end;

ruleset round: Round do
  -- A report counts as a vote on every slot in its window, since it vouches for them.
  rule "prepare a batch, or report" MayOrder() & InWindow(round) ==> begin VoteOnSlot(round); end;

  rule "commit a slot, by preparing the next header"
    rejoined & height < LAST_HEIGHT & (MayOrder() | FLAW = HeaderVoteIsFree)
      & (InWindow(round) | (FLAW = HeaderBeyondWindow & round > chain[height].round))
  ==>
  begin
    VoteOnHeader();
    VoteOnSlot(round);
  end;
end;

-- An empty disk is the case where it keeps no seal. An old one keeps some, and cannot be told from a good one.
ruleset kept: Height do
  rule "restart with an old or empty disk" life < LIVES & kept <= height ==>
  begin
    before := ever;
    life := life + 1;
    height := kept;
    rejoined := false;
    floor := 0;
  end;
end;

cover "the last life votes in a committee" life = LIVES & ever.round > before.round;
cover "an earlier life voted in the next epoch before it began"
  before.round > EPOCH_END & chain[top].round < EPOCH_END;
