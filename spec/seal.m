-- One height of the seal: locks, endorsements, fences, restarts, and the upgrade from reports and NewViews.
--
-- Only honest validators have state. Liars are taken to have signed everything, so they count towards every
-- quorum. Every leader lies too: any draft, with any certificate that real votes allow, can reach anyone at any time.
-- Safety must not depend on who leads a view or why it was entered, so any may be, at any time. See turns.m for that.

type
  Flaw: enum {
    None,
    SmallQuorum,           -- The fleet's quorum is one too small.
    SmallCommitteeQuorum,  -- An endorsement needs one member too few of a committee.
    IgnoreLock,            -- Voters prepare any header, whatever their locks.
    StaleUnlocks,          -- A certificate from before the lock releases it.
    OtherHeaderUnlocks,    -- A later certificate releases a lock, though it is not for the drafted header.
    NeverUnlock,           -- No certificate releases a lock.
    FirstLockStays,        -- A later commit vote leaves the voter locked on its earlier header.
    LockHindersCommit,     -- A voter commits no header but that of its lock.
    CommitUncertified,     -- It commits an endorsed header in a view that has no certificate for it.
    CommitInLeftView,      -- It commits on a certificate from a view that it has left.
    QuietOnSameHeader,     -- It keeps a later certificate from the leader if that is for the drafted header.
    PrepareUnsaved,        -- After a restart it may prepare another header in the same view.
    LockUnsaved,           -- A restart loses the lock.
    ViewBelowPrepare,      -- A restart may put it in a view before that of its last prepare vote.
    ViewBelowLock,         -- A restart may put it in a view before that of its lock.
    EndorsementIsFinal,    -- A header is final once it is endorsed, so a fence cannot override a committee.
    UnendorsedLocks,       -- A leader drafts a header again on a certificate that lacks a committee's quorum.
    AgainUnendorsed,       -- Voters cast the vote that names no committee without a certificate or an endorsement.
    AgainFromMemory,       -- They have seen the endorsement, but do not write it to disk before that vote.
    CommitFromMemory,      -- They commit without writing the endorsement to disk.
    LockIsNoSource,        -- They look for a header's endorsement on disks only, and not in its draft.
    AgainNeedsCommittees,  -- A header that is drafted again needs its committees' votes again.
    AgainNeedsTime,        -- It must still be near the voter's clock.
    UpgradeDropsLock,      -- A commit vote from before the upgrade leaves no lock.
    UpgradeDropsEntered    -- A report from before the upgrade sets no floor for the view.
  };

const
  FLAW: None;
  HONEST: 3;
  LIARS: 1;
  LAST_VIEW: 2;  -- Views are counted from the lowest in which any voter begins the height.
  -- The honest validators that sit in the working committee, with one liar. In a fleet of four, only a committee
  -- this small can lack a quorum while the fleet has one.
  MEMBERS: 1;
  UPGRADE: false;  -- The height begins under the old rules, which are PBFT's.
  CAPTURE: false;  -- Some committee is all liars, which makes a third header possible.
  PROGRESS: true;  -- Without the last two invariants, a search goes on past a stuck state to a fork.

  FLEET: HONEST + LIARS;
  QUORUM: (FLEET + (FLEET - 1) / 3) / 2 + 1;
  COMMITTEE_QUORUM: (MEMBERS + 1 + MEMBERS / 3) / 2 + 1;
  -- How many honest votes it takes, with the liars' help.
  NEEDED: QUORUM - LIARS - (FLAW = SmallQuorum ? 1 : 0);
  MEMBERS_NEEDED: COMMITTEE_QUORUM - 1 - (FLAW = SmallCommitteeQuorum ? 1 : 0);
  NO_VIEW: -1;
  -- These flaws let a voter repeat a vote, which must not count twice. To keep the search small they strike only members.
  REPEATS: FLAW = PrepareUnsaved | FLAW = LockUnsaved | FLAW = ViewBelowPrepare | FLAW = ViewBelowLock
    | FLAW = UpgradeDropsLock | FLAW = UpgradeDropsEntered;

type
  Validator: scalarset(HONEST);
  View: 0 .. LAST_VIEW;
  ViewOrNone: NO_VIEW .. LAST_VIEW;
  Count: 0 .. HONEST;
  Phase: enum { Preparing, Committing };
  Header: enum {
    Working,   -- It has an ordered slot of the working committee.
    Captured,  -- It has an ordered slot of a committee that is all liars, and so signs anything.
    Fence      -- It fences every slot, and so names no committee and needs no endorsement.
  };

var
  validators: array [Validator] of record
    member: boolean;  -- It sits in the working committee.
    -- The highest view in which it has voted or reported. Entering a view only takes choices away, so here a voter
    -- enters one with its first vote there. That also covers a restart which forgets a view that has no vote.
    view: View;
    accepted: ViewOrNone;              -- The view of its last prepare vote.
    lock: ViewOrNone;                  -- The view of the certificate behind its last commit vote,
    locked: Header;                    -- and that certificate's header.
    holds: array [Header] of boolean;  -- The header's endorsement is on its disk.
    sent: array [0 .. (REPEATS ? LAST_VIEW : 0)] of array [Header] of array [Phase] of boolean;  -- Only if REPEATS.
  end;

  -- Every honest vote that was ever sent. Nothing is taken out, since liars can keep a vote and use it later.
  votes: array [View] of array [Header] of record
    first: Count;    -- Prepare votes that name the header's committees.
    members: Count;  -- Those of them that came from the working committee.
    again: Count;    -- Prepare votes that name no committee.
    commits: Count;
  end;

  old: boolean;  -- The fleet has yet to be upgraded.
  reports: array [View] of array [ViewOrNone] of Count;  -- Those that carry no certificate above a view.

-- Certificates

-- HasQuorums is true if the fleet's quorum, with so many honest members of the working committee, named the
-- header's committees in a view.
function HasQuorums(view: View; h: Header; members: Count): boolean;
begin
  return votes[view][h].first >= NEEDED & (h = Working -> votes[view][h].members >= members);
end;

function Endorsed(h: Header): boolean;
begin
  return exists view: View do HasQuorums(view, h, MEMBERS_NEEDED) end;
end;

function Certified(view: View; h: Header): boolean;
begin
  return HasQuorums(view, h, MEMBERS_NEEDED) | votes[view][h].again >= NEEDED;
end;

function Committed(h: Header): boolean;
begin
  return exists view: View do votes[view][h].commits >= NEEDED end;
end;

function Sealed(h: Header): boolean;
begin
  return Committed(h) | (FLAW = EndorsementIsFinal & Endorsed(h));
end;

-- A draft can carry any certificate that could be put together, even one that no honest validator has seen.
function MayCarry(earlier: View; h: Header): boolean;
begin
  return Certified(earlier, h) | (FLAW = UnendorsedLocks & HasQuorums(earlier, h, 0));
end;

function Holders(h: Header): Count;
var count: Count;
begin
  count := 0;
  for v: Validator do
    if validators[v].holds[h] then count := count + 1; end;
  end;
  return count;
end;

-- What an honest validator does

function MayStillPrepare(v: Validator; view: View): boolean;
begin
  return view >= validators[v].view & view != validators[v].accepted & view != validators[v].lock;
end;

-- Permits follows Ballot.Permits. Earlier is the view of the draft's certificate.
function Permits(v: Validator; h: Header; earlier: ViewOrNone): boolean;
begin
  alias me: validators[v] do
    return me.lock = NO_VIEW | me.locked = h | (earlier > me.lock & FLAW != NeverUnlock)
      | FLAW = IgnoreLock | (FLAW = StaleUnlocks & earlier != NO_VIEW);
  end;
end;

-- Under the old rules a voter's own lock did not bind it. It followed the highest certificate in a quorum's reports.
function MayPrepare(v: Validator; view: View; h: Header; earlier: ViewOrNone): boolean;
begin
  return old ? (view = 0 | reports[view][earlier] >= NEEDED) : Permits(v, h, earlier);
end;

function MayPrepareAgain(v: Validator; view: View; h: Header): boolean;
begin
  return exists earlier: View do
    earlier < view & MayPrepare(v, view, h, earlier) & (MayCarry(earlier, h)
      | (FLAW = OtherHeaderUnlocks & h = Fence & exists other: Header do Certified(earlier, other) end))
  end;
end;

function MayCommit(v: Validator; h: Header): boolean;
begin
  return FLAW = LockHindersCommit -> Permits(v, h, NO_VIEW);
end;

-- Objects is true if a voter shows the leader its highest certificate, which is for the header seen, against a draft.
function Objects(highest: View; seen: Header; earlier: ViewOrNone; drafted: Header): boolean;
begin
  return highest > earlier & (FLAW = QuietOnSameHeader -> seen != drafted);
end;

-- Votes beyond a quorum change nothing, and leaving them uncounted keeps the search small.
procedure Add(var count: Count);
begin
  if count < QUORUM - LIARS then count := count + 1; end;
end;

-- Nor do votes that can no longer reach a quorum.
procedure DropHopelessVotes();
var preparers, committers: Count;
begin
  for view: View do
    preparers := 0;
    committers := 0;
    for v: Validator do
      if MayStillPrepare(v, view) then preparers := preparers + 1; end;
      if view >= validators[v].view & view != validators[v].lock then committers := committers + 1; end;
    end;
    for highest: ViewOrNone do
      if old & (preparers = 0 | reports[view][highest] + preparers < NEEDED) then reports[view][highest] := 0; end;
    end;
    for h: Header do
      alias tally: votes[view][h] do
        if tally.first + preparers < NEEDED then
          tally.first := 0;
          tally.members := 0;
        end;
        if tally.again + preparers < NEEDED then tally.again := 0; end;
        if tally.commits + committers < NEEDED & FLAW != UpgradeDropsEntered then tally.commits := 0; end;
      end;
    end;
  end;
end;

procedure Enter(v: Validator; view: View);
begin
  if view > validators[v].view then
    validators[v].view := view;
    if !(REPEATS & validators[v].member) then validators[v].accepted := NO_VIEW; end;  -- It will not be read again.
  end;
end;

-- A member names its committee only if the committee's rules allow it, which committee.m checks.
procedure Prepare(v: Validator; view: View; h: Header; again: boolean);
begin
  alias me: validators[v]; tally: votes[view][h] do
    Enter(v, view);
    me.accepted := view;
    if REPEATS & me.member then
      if me.sent[view][h][Preparing] then return; end;
      me.sent[view][h][Preparing] := true;
    end;
    if again & h != Fence then
      if FLAW != AgainFromMemory & Endorsed(h) then me.holds[h] := true; end;
      Add(tally.again);
    else
      Add(tally.first);
      if h = Working & me.member then Add(tally.members); end;
    end;
  end;
  DropHopelessVotes();
end;

procedure Commit(v: Validator; view: View; h: Header);
begin
  alias me: validators[v] do
    Enter(v, view);
    if FLAW != FirstLockStays | me.lock = NO_VIEW then me.locked := h; end;
    me.lock := view;
    if FLAW != CommitFromMemory & h != Fence then me.holds[h] := true; end;
    if REPEATS & me.member then
      if me.sent[view][h][Committing] then return; end;
      me.sent[view][h][Committing] := true;
    elsif view = me.view then
      me.accepted := NO_VIEW;  -- It will not be read again.
    end;
    Add(votes[view][h].commits);
  end;
  DropHopelessVotes();
end;

-- Recover follows ballot.New. Entered is the view of a report from before the upgrade.
procedure Recover(v: Validator; entered: View);
begin
  alias me: validators[v] do
    me.view := entered;
    if FLAW != ViewBelowPrepare & me.accepted > me.view then me.view := me.accepted; end;
    if FLAW != ViewBelowLock & me.lock > me.view then me.view := me.lock; end;
    if FLAW = PrepareUnsaved then me.accepted := NO_VIEW; end;
    if FLAW = LockUnsaved | (FLAW = UpgradeDropsLock & old) then me.lock := NO_VIEW; end;
  end;
end;

-- A voter that has cast no vote in its view came there by a report. Any lower report no longer matters.
function Entered(v: Validator): View;
begin
  alias me: validators[v] do
    return me.view > me.accepted & me.view > me.lock ? me.view : 0;
  end;
end;

startstate
var seated: Count;
begin
  clear validators;
  clear votes;
  clear reports;
  old := UPGRADE;
  seated := 0;
  for v: Validator do
    validators[v].member := seated < MEMBERS;
    seated := seated + 1;
  end;
end;

ruleset v: Validator do
  alias me: validators[v] do
    ruleset view: View; h: Header do
      rule "prepare a header, naming its committees"
        MayStillPrepare(v, view) & (CAPTURE | h != Captured)
          & (MayPrepare(v, view, h, NO_VIEW) | (old & MayPrepareAgain(v, view, h)))
      ==> begin Prepare(v, view, h, false); end;

      -- Under the old rules a voter also did so on the certificate of its present view.
      rule "prepare a header again, naming no committee"
        MayStillPrepare(v, view)
          & (MayPrepareAgain(v, view, h) | (old & Certified(view, h)) | FLAW = AgainUnendorsed)
      ==> begin Prepare(v, view, h, true); end;

      rule "commit"
        (view >= me.view | (FLAW = CommitInLeftView & view > me.lock)) & view != me.lock
          & (Certified(view, h) | FLAW = CommitUncertified) & Endorsed(h) & MayCommit(v, h)
      ==> begin Commit(v, view, h); end;
    end;

    -- All of a voter's state here is on its disk, so only a flaw lets a restart change it.
    rule "restart" REPEATS & me.member & !old ==> begin Recover(v, Entered(v)); end;

    ruleset view: View do
      rule "report, under the old rules" old & view > me.view ==>
      begin
        Enter(v, view);
        for highest: ViewOrNone do
          if me.lock <= highest & highest < view then Add(reports[view][highest]); end;
        end;
        DropHopelessVotes();
      end;
    end;
  end;
end;

-- Old votes add up with new ones. Nobody reads a report any more.
rule "the whole fleet stops, and starts under the new rules" old ==>
begin
  for v: Validator do
    if validators[v].member then Recover(v, FLAW = UpgradeDropsEntered ? 0 : Entered(v)); end;
  end;
  clear reports;
  old := false;
end;

invariant "no two headers are sealed"
  forall a: Header do Sealed(a) -> forall b: Header do Sealed(b) -> a = b end end;

invariant "a sealed slot shows a quorum of its committee"
  forall h: Header do
    Sealed(h) -> exists view: View do HasQuorums(view, h, COMMITTEE_QUORUM - 1) end
  end;

-- That is a quorum less the liars: 321 of 960.
invariant "a sealed header's endorsement is on enough honest disks"
  forall h: Header do h != Fence & Committed(h) -> Holders(h) >= NEEDED end;

-- From every state, the honest validators must be able to finish alone, in a later turn. All have restarted, so they
-- have only their disks. No committee votes any more, and every earlier header's time is long past. The liars' last act
-- is to show anyone any certificate. A leader that knows of none drafts a fence, which needs nothing.

-- WouldSeal counts the honest validators that would prepare and commit a header which is drafted with a certificate.
-- If that names no committee, the endorsement must be fetched from an honest disk. Otherwise it is itself the
-- endorsement, and the draft may be the first that any honest validator sees of it.
function WouldSeal(earlier: View; h: Header): Count;
var count: Count;
begin
  count := 0;
  if h = Fence | Holders(h) > 0
    | (votes[earlier][h].again < NEEDED & HasQuorums(earlier, h, MEMBERS_NEEDED) & FLAW != LockIsNoSource)
  then
    for v: Validator do
      if Permits(v, h, earlier) & MayCommit(v, h) & FLAW != AgainNeedsTime
        & !(FLAW = AgainNeedsCommittees & h = Working & validators[v].member)
      then count := count + 1; end;
    end;
  end;
  return count;
end;

invariant "a leader that knows the highest lock can seal"
  PROGRESS -> forall earlier: View do
    forall v: Validator do validators[v].lock <= earlier end
      -> forall h: Header do MayCarry(earlier, h) -> WouldSeal(earlier, h) >= QUORUM end
  end;

-- The voter's highest certificate is its lock, or any later one that it has been shown.
invariant "a voter whose lock forbids a draft objects to it"
  PROGRESS -> forall v: Validator do
    validators[v].lock != NO_VIEW -> forall h: Header do forall earlier: ViewOrNone do
      !Permits(v, h, earlier) & (earlier = NO_VIEW ? !Endorsed(h) : Certified(earlier, h))
        -> forall highest: View do forall seen: Header do
          highest >= validators[v].lock & Certified(highest, seen) -> Objects(highest, seen, earlier, h)
        end end
    end end
  end;

-- The search fails if it never comes to these, so the invariants cannot hold merely because nothing happens.
cover "a second try fences a slot that its committee had committed"
  Endorsed(Working) & votes[1][Fence].commits >= NEEDED;
cover "a captured committee's slot is sealed" CAPTURE -> Sealed(Captured);
cover "a locked header is sealed in the last view" votes[LAST_VIEW][Working].again >= NEEDED & Sealed(Working);
cover "a header is sealed while a voter is locked on another"
  Sealed(Fence) & exists v: Validator do validators[v].lock != NO_VIEW & validators[v].locked = Working end;
cover "the upgrade finds a voter that has reported, and not voted since"
  UPGRADE -> !old & exists v: Validator do Entered(v) > 0 end;
