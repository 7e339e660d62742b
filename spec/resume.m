-- A validator that votes without a sealed nonce, because the fleet seems to stand still.
--
-- After a blackout nothing can be sealed, so restart.m does not apply. The validator then trusts its disk, once enough
-- peers have said that they are at its height. This model checks what that is worth if the disk is old. There is one
-- chain of seals (seal.m). Liars have voted for everything, and say that they are at every height.
--
-- With CLERKS, peers' signed testimonies also come through liars, who have called the roll at every moment and kept every answer.

type
  Flaw: enum {
    None,
    FewWitnesses,    -- f+1 witnesses will do, so that one of them is honest.
    StaleWitnesses,  -- What a peer said before this start still counts.
    ClerksWord,      -- Testimonies need no signature.
    AnyNonce,        -- A testimony need not be signed over this start's nonce.
    AnyHeight,       -- Nor over the validator's height.
    CountedTwice,    -- A witness counts once more when its testimony comes again.
    Unexamined,      -- A testimony counts although the prepare certificate that it names has not been seen.
    EmptyResumes     -- A validator resumes from an empty disk as from an intact one.
  };

const
  FLAW: None;
  HONEST: 5;  -- Besides the validator that restarts.
  LIARS: 1;
  LAST_HEIGHT: 3;
  CLERKS: false;

  FLEET: HONEST + LIARS + 1;
  FAULTS: (FLEET - 1) / 3;
  QUORUM: (FLEET + FAULTS) / 2 + 1;

type
  Peer: scalarset(HONEST);
  Height: 0 .. LAST_HEIGHT;
  Count: 0 .. HONEST;
  Disk: enum { Running, Intact, Old, Empty };

var
  top: Height;
  peers: array [Peer] of record
    height: Height;    -- It may have voted on the next, and on none above.
    witness: boolean;
    first: Height;     -- With CLERKS: its height when the validator started,
    holds: boolean;    -- and whether it then held a prepare certificate of the next, with the validator's vote.
  end;
  repeats: Count;

  disk: Disk;          -- What the validator has restarted with.
  height: Height;      -- The highest seal that it holds.
  voted: Height;       -- The highest that it has voted on, by its disk.
  votes: boolean;

  ever, topAtStart: Height;  -- Known to nobody: the highest that it has really voted on, and what was sealed when it started.

function Holding(h: Height): Count;
var count: Count;
begin
  count := 0;
  for p: Peer do
    if peers[p].height >= h then count := count + 1; end;
  end;
  return count;
end;

function Witnesses(): Count;
var count: Count;
begin
  count := 0;
  for p: Peer do
    if peers[p].witness then count := count + 1; end;
  end;
  return count;
end;

procedure ForgetWitnesses();
begin
  for p: Peer do peers[p].witness := false; end;
  repeats := 0;
end;

-- Whether a peer's certificate shows a vote that the disk lacks.
function Exposes(p: Peer): boolean;
begin
  return peers[p].holds & peers[p].first = height & voted <= height;
end;

function Unaware(): Count;
var count: Count;
begin
  count := 0;
  for p: Peer do
    if !Exposes(p) then count := count + 1; end;
  end;
  return count;
end;

startstate
begin
  clear peers;
  repeats := 0;
  top := 0;
  disk := Running;
  height := 0;
  voted := 0;
  votes := true;
  ever := 0;
  topAtStart := 0;
end;

rule "the fleet seals a header" top < LAST_HEIGHT & Holding(top) + LIARS + (ever > top ? 1 : 0) >= QUORUM ==>
begin
  top := top + 1;
end;

ruleset p: Peer do
  rule "a peer learns the next seal" peers[p].height < top ==>
  begin
    peers[p].height := peers[p].height + 1;
    if CLERKS & disk = Running then
      peers[p].first := peers[p].height;
      peers[p].holds := false;
    end;
  end;

  rule "a peer learns a prepare certificate" CLERKS & disk = Running & ever > peers[p].height ==> begin peers[p].holds := true; end;

  ruleset said: Height do
    rule "a clerk shows a testimony"
      CLERKS & !votes & (said = height | FLAW = AnyHeight) & (!Exposes(p) | FLAW = Unexamined)
        & (said <= peers[p].height & (said >= peers[p].first | FLAW = AnyNonce) | FLAW = ClerksWord)
    ==>
    begin
      if peers[p].witness & FLAW = CountedTwice then repeats := 1; end;
      peers[p].witness := true;
    end;
  end;

  rule "a peer says that it is at the validator's height" !votes & peers[p].height = height & !Exposes(p) ==> begin peers[p].witness := true; end;

  rule "a peer's word from when it was at that height arrives late"
    !votes & peers[p].height > height & FLAW = StaleWitnesses
  ==> begin peers[p].witness := true; end;
end;

-- Liars choose which seals it is shown, so none need hold a vote that it has forgotten.
rule "learn the next seal" height < top ==>
begin
  height := height + 1;
  ForgetWitnesses();
end;

rule "vote on the next header" votes & height < LAST_HEIGHT & voted <= height ==>
begin
  assert disk = Old | height + 1 > ever "only an old disk votes twice";
  assert height + 1 >= topAtStart "no vote is on a height that the fleet had left behind";
  assert Unaware() + LIARS >= QUORUM - 1 "no vote is cast again if every quorum can show it";
  voted := height + 1;
  if voted > ever then ever := voted; end;
end;

ruleset kind: Disk; kept: Height do
  rule "restart"
    disk = Running & (kind = Intact & kept = height | kind = Old & kept <= height | kind = Empty & kept = 0)
  ==>
  begin
    disk := kind;
    height := kept;
    if kind != Intact then voted := kept; end;
    votes := false;
    topAtStart := top;
  end;
end;

rule "resume"
  !votes & (disk != Empty | FLAW = EmptyResumes)
    & Witnesses() + repeats + LIARS >= (FLAW = FewWitnesses ? FAULTS + 1 : QUORUM - 1)
==> begin votes := true; end;

cover "an intact disk resumes" disk = Intact & votes & height > 0;
cover "an old disk resumes in a standstill, with a vote forgotten" disk = Old & votes & ever > voted & ever > height;
