-- One height of the seal: endorsements, fences, view changes and the second try.
--
-- Only honest validators have state. Liars are taken to have signed everything, so they count towards every
-- quorum. Every leader lies too: any header, and any NewView that real reports allow, can reach anyone at any time.

type
  Flaw: enum {
    None,
    SmallQuorum,           -- The fleet's quorum is one too small.
    SmallCommitteeQuorum,  -- An endorsement needs one member too few of a committee.
    IgnoreLock,            -- Voters prepare any header, whatever the NewView locks.
    SecondTryUnreported,   -- The second try needs no reports, since it has the same leader.
    EndorsementIsFinal,    -- A header is final once it is endorsed, so a fence cannot override a committee.
    UnendorsedLocks,       -- A certificate that lacks a committee's quorum can be reported, and locks.
    AgainUnendorsed,       -- Voters cast the vote that names no committee without having seen an endorsement.
    AgainFromMemory,       -- They have seen the endorsement, but do not write it to disk before that vote.
    CommitFromMemory,      -- They commit on an endorsement without writing it to disk.
    LockIsNoSource,        -- They look for a locked header's endorsement on disks only, and not in the NewView.
    AgainNeedsCommittees,  -- A locked header needs its committees' votes again.
    AgainNeedsTime         -- A locked header must still be near the voter's clock.
  };

const
  FLAW: None;
  HONEST: 3;
  LIARS: 1;
  LAST_VIEW: 2;  -- Views 0 and 1 are one leader's two tries, and view 2 is the next leader's first.
  -- The honest validators that sit in the working committee, with one liar. In a fleet of four, only a committee
  -- this small can lack a quorum while the fleet has one.
  MEMBERS: 1;

  FLEET: HONEST + LIARS;
  QUORUM: (FLEET + (FLEET - 1) / 3) / 2 + 1;
  COMMITTEE_QUORUM: (MEMBERS + 1 + MEMBERS / 3) / 2 + 1;
  -- How many honest votes it takes, with the liars' help.
  NEEDED: QUORUM - LIARS - (FLAW = SmallQuorum ? 1 : 0);
  MEMBERS_NEEDED: COMMITTEE_QUORUM - 1 - (FLAW = SmallCommitteeQuorum ? 1 : 0);
  CALM_VIEW: LAST_VIEW + 1;  -- Only the last rule uses it.
  NO_VIEW: -1;

type
  Validator: scalarset(HONEST);
  View: 0 .. CALM_VIEW;
  ViewOrNone: NO_VIEW .. CALM_VIEW;
  Count: 0 .. HONEST;
  Header: enum {
    Working,   -- It has an ordered slot of the working committee.
    Captured,  -- It has an ordered slot of a committee that is all liars, and so signs anything.
    Fence      -- It fences every slot, and so names no committee.
  };

var
  validators: array [Validator] of record
    member: boolean;                    -- It sits in the working committee.
    view: View;
    voted: boolean;                     -- It has cast a prepare vote in this view.
    prepared: ViewOrNone;               -- The view of the certificate behind its last commit vote.
    holds: array [Header] of boolean;   -- The header's endorsement is on its disk.
  end;

  -- Every honest vote that was ever sent. Nothing is taken out, since liars can keep a vote and use it later.
  votes: array [View] of array [Header] of record
    first: Count;    -- Prepare votes that name the header's committees.
    members: Count;  -- Those of them that came from the working committee.
    again: Count;    -- Prepare votes that name no committee.
    commits: Count;
  end;
  reports: array [View] of array [ViewOrNone] of Count;  -- By the view of the certificate that they carry.

procedure Start();
var seated: Count;
begin
  clear validators;
  clear votes;
  clear reports;
  seated := 0;
  for v: Validator do
    validators[v].member := seated < MEMBERS;
    seated := seated + 1;
  end;
end;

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

function Sealed(h: Header): boolean;
begin
  return exists view: View do votes[view][h].commits >= NEEDED end | (FLAW = EndorsementIsFinal & Endorsed(h));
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

-- NewViews

-- ReportsUpTo is true if a quorum has reported for a view, and none of them a certificate above the given one.
function ReportsUpTo(view: View; highest: ViewOrNone): boolean;
var count: Count;
begin
  count := 0;
  for carried: ViewOrNone do
    if carried <= highest then count := count + reports[view][carried]; end;
  end;
  return count >= NEEDED;
end;

function MayBeUnlocked(view: View): boolean;
begin
  return view = 0 | ReportsUpTo(view, FLAW = IgnoreLock ? view : NO_VIEW)
    | (FLAW = SecondTryUnreported & view % 2 = 1);
end;

-- A liar can report any certificate that could be put together, even one that no honest validator has seen.
function MayLockTo(view: View; earlier: View; h: Header): boolean;
begin
  return earlier < view & ReportsUpTo(view, earlier)
    & (Certified(earlier, h) | (FLAW = UnendorsedLocks & HasQuorums(earlier, h, 0)));
end;

function MayLock(view: View; h: Header): boolean;
begin
  return exists earlier: View do MayLockTo(view, earlier, h) end;
end;

-- What an honest validator does

-- Votes beyond a quorum change nothing, and leaving them uncounted keeps the search small.
procedure Add(var count: Count);
begin
  if count < QUORUM - LIARS then count := count + 1; end;
end;

procedure Report(v: Validator; view: View);
begin
  validators[v].view := view;
  validators[v].voted := false;
  Add(reports[view][validators[v].prepared]);
end;

-- A member casts this vote only if its committee's rules allow it, which committee.m checks.
procedure PrepareFirst(v: Validator; h: Header);
begin
  alias tally: votes[validators[v].view][h] do
    validators[v].voted := true;
    Add(tally.first);
    if h = Working & validators[v].member then Add(tally.members); end;
  end;
end;

procedure PrepareAgain(v: Validator; h: Header);
begin
  alias tally: votes[validators[v].view][h] do
    validators[v].voted := true;
    if FLAW != AgainFromMemory & Endorsed(h) then validators[v].holds[h] := true; end;
    Add(tally.again);
  end;
end;

procedure Commit(v: Validator; h: Header);
begin
  alias tally: votes[validators[v].view][h] do
    validators[v].prepared := validators[v].view;
    -- It keeps the certificate that it commits on. Only one that names the header's committees is an endorsement.
    if FLAW != CommitFromMemory & HasQuorums(validators[v].view, h, MEMBERS_NEEDED) then
      validators[v].holds[h] := true;
    end;
    Add(tally.commits);
  end;
end;

-- WouldPrepareAgain counts the honest validators that can vote for a header which an earlier view's certificate locks.
-- If that certificate names no committee, the endorsement must be fetched from an honest disk. Otherwise it is itself
-- the endorsement, and comes with the NewView, which may be the first that any honest validator sees of it.
function WouldPrepareAgain(earlier: View; h: Header): Count;
var available: boolean;
begin
  available := Holders(h) > 0 | (votes[earlier][h].again < NEEDED & HasQuorums(earlier, h, MEMBERS_NEEDED)
    & FLAW != LockIsNoSource);
  if !available | FLAW = AgainNeedsTime then return 0; end;
  return FLAW = AgainNeedsCommittees & h = Working ? HONEST - MEMBERS : HONEST;
end;

startstate begin Start(); end;

ruleset v: Validator do
  alias me: validators[v] do
    -- Safety must not depend on why a view was opened, so any may be, at any time. See turns.m for that.
    ruleset view: 1 .. LAST_VIEW do
      rule "leave for a later view, and report" me.view < view ==> begin Report(v, view); end;
    end;

    ruleset h: Header do
      rule "prepare a header, naming its committees"
        !me.voted & (MayBeUnlocked(me.view) | MayLock(me.view, h))
      ==> begin PrepareFirst(v, h); end;

      rule "prepare a header again, naming no committee"
        !me.voted & h != Fence & (Endorsed(h) | FLAW = AgainUnendorsed)
          & (MayLock(me.view, h) | (me.view > 0 & MayBeUnlocked(me.view)))
      ==> begin PrepareAgain(v, h); end;

      rule "commit" me.prepared < me.view & Certified(me.view, h) ==> begin Commit(v, h); end;
    end;
  end;
end;

-- From every state, the honest validators must be able to finish alone. All have restarted, so they have only their
-- disks. No committee votes any more, and every earlier header's time is long past. The liars' last act is to choose
-- the lock, and then they fall silent. If there is no lock, an honest leader drafts a fence, which needs nothing.
rule "the network calms down"
begin
  for v: Validator do Report(v, CALM_VIEW); end;
  for earlier: View do
    for h: Header do
      if MayLockTo(CALM_VIEW, earlier, h) then
        assert WouldPrepareAgain(earlier, h) >= QUORUM "a locked header can be prepared again";
      end;
    end;
  end;
  Start();  -- This was a trial, and the search need not go on from here.
end;

invariant "no two headers are sealed"
  forall a: Header do forall b: Header do Sealed(a) & Sealed(b) -> a = b end end;

invariant "a sealed slot shows a quorum of its committee"
  forall h: Header do
    Sealed(h) -> exists view: View do HasQuorums(view, h, COMMITTEE_QUORUM - 1) end
  end;

-- That is a quorum less the liars: 321 of 960.
invariant "a sealed header's endorsement is on enough honest disks"
  forall h: Header do
    exists view: View do votes[view][h].commits >= NEEDED end -> Holders(h) >= NEEDED
  end;

-- The search fails if it never comes to these, so the invariants cannot hold merely because nothing happens.
cover "a second try fences a slot that its committee had committed"
  Endorsed(Working) & votes[1][Fence].commits >= NEEDED;
cover "a captured committee's slot is sealed" Sealed(Captured);
cover "a locked header is sealed in the last view" votes[LAST_VIEW][Working].again >= NEEDED & Sealed(Working);
