-- How validators move between views of the seal, over several heights, a change of roster, restarts and the upgrade.
-- Views come in pairs: 2t and 2t+1 are the two tries of turn t.
--
-- Agreement holds however views are entered (seal.m). What is at stake here is that liars can neither choose the
-- leader nor keep the honest apart. They have signed everything, so one honest complaint makes a summons. They are also
-- given more than they have: one honest vote in a turn makes a prepare certificate and a seal of that turn.

type
  Flaw: enum {
    None,
    FewComplaints,       -- f complaints make a summons, and not f+1.
    OpenFromAfar,        -- A leader's draft opens its second try for validators that are not in its first.
    OpenNextPair,        -- A leader's draft opens whatever view comes next, even another leader's.
    EveryComplaintLasts, -- A complaint for one height counts at later ones too.
    LastsForEver,        -- A voter signs a lasting complaint for any number of heights.
    AnyRoster,           -- A lasting complaint counts under another roster.
    AnySeal,             -- The seal of any earlier block proves a turn.
    SealCrossesRosters,  -- A seal proves a turn under the next roster.
    SealOpensOnly,       -- A height begins in the turn of the voter's own seal, and it heeds no other.
    KeepTurn,            -- A voter stays in its turn at the next height, though its proof has expired.
    ProofUnsaved,        -- It votes in a turn without having saved the proof.
    UpgradeDropsSummons  -- A summons that was saved before the upgrade is not read after it.
  };

const
  FLAW: None;
  HONEST: 2;
  LAST_TURN: 2;
  LAST_HEIGHT: 3;
  NEW_ROSTER: 3;   -- The first height of the second roster.
  PLACE: 0;        -- The turn that the last proposer before it has in the new order.
  LIFE: 1;         -- For how many further heights a complaint of misconduct counts.
  UPGRADE: false;  -- The fleet begins under the old rules, where each height began in view 0.

type
  Validator: scalarset(HONEST);
  Turn: 0 .. LAST_TURN;
  View: 0 .. 2 * LAST_TURN + 1;
  Height: 1 .. LAST_HEIGHT;
  Kind: enum {
    Log,       -- No certificate: the log alone gives the turn.
    Summons,   -- f+1 complaints for one height.
    Lasting,   -- f+1 complaints until a height, which name a roster.
    Prepared,
    Seal
  };
  Proof: record
    kind: Kind;
    height: Height;
    turn: Turn;
    second: boolean;  -- The roster that a lasting complaint names.
  end;

var
  validators: array [Validator] of record
    height: Height;  -- The open one.
    view: View;
    seal: Turn;      -- Of the seal that it holds for the last block.
    floor: Turn;     -- The highest in its saved votes and reports at this height.
    proof: Proof;
  end;
  old: boolean;  -- The fleet has yet to be upgraded.

  voted: array [Height] of array [Turn] of boolean;
  -- The one honest complaint that each turn has had. A second would only justify more.
  complaints: array [Turn] of record
    made: boolean;
    lasting: boolean;
    at, last: Height;
  end;

function Second(height: Height): boolean;
begin
  return height >= NEW_ROSTER;
end;

function FirstOfRoster(height: Height): boolean;
begin
  return height = 1 | height = NEW_ROSTER;
end;

function FirstTurn(height: Height): Turn;
begin
  return Second(height) ? PLACE : 0;
end;

function Signed(kind: Kind; height: Height; turn: Turn): boolean;
begin
  alias c: complaints[turn] do
    switch kind
    case Summons, Lasting: return (c.made & c.lasting = (kind = Lasting) & c.last = height) | FLAW = FewComplaints;
    case Prepared, Seal: return voted[height][turn];
    else return false;
    end;
  end;
end;

procedure Assemble(var p: Proof; kind: Kind; height: Height; turn: Turn);
begin
  p.kind := kind;
  p.height := height;
  p.turn := turn;
  p.second := kind = Lasting & Second(complaints[turn].at);
end;

-- Proves follows Sealer.provesTurn.
function Proves(p: Proof; open: Height): boolean;
begin
  switch p.kind
  case Summons: return p.height = open | (FLAW = EveryComplaintLasts & p.height < open);
  case Lasting: return p.height >= open & p.height <= open + LIFE + 1 & (p.second = Second(open) | FLAW = AnyRoster);
  case Prepared: return p.height = open;
  case Seal: return (p.height = open - 1 | (FLAW = AnySeal & p.height < open))
    & (Second(p.height) = Second(open) | FLAW = SealCrossesRosters);
  else return false;
  end;
end;

function Heeds(p: Proof; open: Height): boolean;
begin
  return Proves(p, open) & (old -> p.kind = Summons) & (FLAW = SealOpensOnly -> p.kind != Seal);
end;

-- Open follows Sealer.openingTurn and ballot.New. A voter that was in a second try can follow its leader there again.
procedure Open(v: Validator);
var p: Proof;
begin
  alias me: validators[v] do
    clear p;
    if !old then
      if FirstOfRoster(me.height) then
        p.turn := FirstTurn(me.height);
      else
        Assemble(p, Seal, me.height - 1, me.seal);
      end;
      if me.proof.turn > p.turn & (Proves(me.proof, me.height) | FLAW = KeepTurn) then p := me.proof; end;
    end;
    me.proof := p;
    me.view := 2 * (me.floor > p.turn ? me.floor : p.turn);
  end;
end;

startstate
begin
  clear validators;
  clear voted;
  clear complaints;
  old := UPGRADE;
end;

-- Every leader is taken to lie, so its signature on anything is always to be had.
ruleset v: Validator do
  alias me: validators[v] do
    ruleset turn: Turn; lasting: boolean; last: Height do
      rule "complain"
        me.view < 2 * turn & !complaints[turn].made & !(old & lasting) & last >= me.height
          & (last = me.height | (lasting & (last <= me.height + LIFE | FLAW = LastsForEver)))
      ==>
      begin
        complaints[turn].made := true;
        complaints[turn].lasting := lasting;
        complaints[turn].at := me.height;
        complaints[turn].last := last;
      end;
    end;

    ruleset kind: Kind; height: Height; turn: Turn do
      rule "enter a later turn, and save its proof" me.proof.turn < turn & Signed(kind, height, turn) ==>
      var p: Proof;
      begin
        Assemble(p, kind, height, turn);
        if Heeds(p, me.height) then
          me.proof := p;
          if me.view < 2 * turn then me.view := 2 * turn; end;
        end;
      end;
    end;

    ruleset view: View do
      rule "follow a leader into its second try"
        me.view < view & (view % 2 = 1 | FLAW = OpenNextPair) & (me.view = view - 1 | FLAW = OpenFromAfar)
      ==> begin me.view := view; end;
    end;

    rule "vote, or report under the old rules"
    begin
      me.floor := me.view / 2;
      voted[me.height][me.floor] := true;
    end;

    ruleset turn: Turn do
      rule "learn a seal of the open height" me.height < LAST_HEIGHT & voted[me.height][turn] ==>
      begin
        me.height := me.height + 1;
        me.seal := FirstOfRoster(me.height) ? 0 : turn;
        me.floor := 0;
        Open(v);
      end;

      rule "follow a NewView under the old rules, which saves no summons"
        old & me.view < 2 * turn & voted[me.height][turn]
      ==>
      begin
        me.view := 2 * turn;
        me.floor := turn;
      end;
    end;

    rule "restart" !old ==>
    begin
      if FLAW = ProofUnsaved then clear me.proof; end;
      Open(v);
    end;
  end;
end;

rule "the whole fleet stops, and starts under the new rules" old ==>
begin
  old := false;
  for v: Validator do
    if FLAW = UpgradeDropsSummons then clear validators[v].proof; end;
    Open(v);
  end;
end;

function AskedLately(turn: Turn; open: Height): boolean;
begin
  alias c: complaints[turn] do
    return c.made & Second(c.at) = Second(open) & (c.lasting ? open <= c.at + LIFE : open = c.at);
  end;
end;

invariant "the leader changes only if an honest validator asked for the new one"
  old | forall v: Validator do forall turn: Turn do forall open: Height do
    validators[v].view / 2 = turn & validators[v].height = open
      -> AskedLately(turn, open) | (FirstOfRoster(open) ? turn = FirstTurn(open) : voted[open - 1][turn])
  end end end;

-- A voter has the proof itself, unless a NewView brought it into its turn. Then another has one, or has the next seal.
invariant "the highest turn can be proved to the rest"
  old | forall ahead: Validator do forall behind: Validator do
    validators[ahead].height = validators[behind].height & validators[ahead].view / 2 > validators[behind].view / 2
      -> exists v: Validator do
        (v = ahead | UPGRADE) & (validators[v].height > validators[ahead].height
          | (validators[v].proof.turn >= validators[ahead].view / 2 & Heeds(validators[v].proof, validators[behind].height)))
      end
  end end;

cover "a second try begins without a complaint"
  exists v: Validator do validators[v].view = 1 end & forall turn: Turn do !complaints[turn].made end;
cover "the last leader has its second try at the last height"
  exists v: Validator do validators[v].view = 2 * LAST_TURN + 1 & validators[v].height = LAST_HEIGHT end;
cover "a voter follows a later seal than its own"
  LAST_HEIGHT = 1 | exists v: Validator do validators[v].proof.kind = Seal & validators[v].proof.turn > validators[v].seal end;
cover "a summons outlasts its height"
  LAST_HEIGHT = 1 | exists v: Validator do
    validators[v].proof.kind = Lasting & complaints[validators[v].proof.turn].at < validators[v].height
  end;
