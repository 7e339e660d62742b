-- One slot of a committee with at most f liars: its view change, the commit vote that is cast as a prepare vote on a
-- header, and members that lose their disks.
--
-- Only honest members have state. Liars are taken to have signed everything. The committee's leaders and the seal's
-- all lie, so a member can be shown any batch, any header, and any NewView that real reports allow.

type
  Flaw: enum {
    None,
    SmallQuorum,       -- The quorum is one too small.
    IgnoreLock,        -- Members prepare any batch, whatever the NewView locks.
    CommitUncertified, -- A member votes for a header without checking the slot's certificate.
    CommitInLeftView,  -- It votes on a certificate from a view that it has left.
    LogAfterReport,    -- It logs what it holds of a view only after it has reported, and then votes on that.
    CommitUnlogged,    -- It does not log the certificate, and so does not report it.
    CommitStaysBehind, -- It votes on a certificate from a later view, and stays in its own.
    CommitAnyView,     -- It takes a certificate for the same digest from a view that the header does not name.
    NoKeep,            -- A report vouches for slots beyond its window.
    NoFloor,           -- A report vouches for slots that its sender has forgotten because they are sealed.
    VoteAfterLoss      -- A member that has lost its disk votes on a slot that was in its window before.
  };

const
  FLAW: None;
  HONEST: 3;
  LIARS: 1;
  LAST_VIEW: 2;
  LOSSES: 1;  -- How many times a disk is lost.

  SIZE: HONEST + LIARS;
  QUORUM: (SIZE + (SIZE - 1) / 3) / 2 + 1;
  NEEDED: QUORUM - LIARS - (FLAW = SmallQuorum ? 1 : 0);  -- How many honest votes it takes, with the liars' help.
  NO_VIEW: -1;

type
  Member: scalarset(HONEST);
  Digest: enum {A, B};
  View: 0 .. LAST_VIEW;
  ViewOrNone: NO_VIEW .. LAST_VIEW;
  Count: 0 .. HONEST;

var
  members: array [Member] of record
    open: boolean;         -- The slot has come into its window.
    view: View;
    voted: boolean;        -- It has cast a prepare vote in this view.
    logged: ViewOrNone;    -- The view of the certificate behind its last commit vote,
    digest: Digest;        -- and that certificate's digest.

    -- The rest is what the member has sent, which outlives its disk.
    blind: array [View] of boolean;  -- It reported while the slot was still beyond its window.
    reports: array [View] of record
      sent: boolean;
      carried: ViewOrNone;
    end;
    commits: array [View] of array [Digest] of boolean;
  end;
  prepares: array [View] of array [Digest] of Count;
  losses: 0 .. LOSSES;

function Certified(view: View; d: Digest): boolean;
begin
  return prepares[view][d] >= NEEDED;
end;

-- Votes count here even if they were cast on different headers, which is more than an endorsement can show.
function Committed(view: View; d: Digest): boolean;
var count: Count;
begin
  count := 0;
  for m: Member do
    if members[m].commits[view][d] then count := count + 1; end;
  end;
  return count >= NEEDED;
end;

-- ReportsUpTo is true if a quorum has reported for a view, and none of them a certificate above the given one.
function ReportsUpTo(view: View; highest: ViewOrNone; withBlind: boolean): boolean;
var count: Count;
begin
  count := 0;
  for m: Member do
    alias report: members[m].reports[view] do
      if (report.sent & report.carried <= highest) | (withBlind & members[m].blind[view]) then
        count := count + 1;
      end;
    end;
  end;
  return count >= NEEDED;
end;

-- Permits is true if some NewView lets a member prepare a digest. It follows Replica.Permits in package pbft.
function Permits(m: Member; d: Digest): boolean;
begin
  alias me: members[m] do
    return me.view = 0 | exists lock: ViewOrNone do
      lock < me.view & (lock = NO_VIEW | FLAW = IgnoreLock | Certified(lock, d))
        & (ReportsUpTo(me.view, lock, false)
          -- Where a report does not vouch for the slot, the member keeps to what it has committed.
          | (ReportsUpTo(me.view, lock, true) & (me.logged <= lock | me.digest = d | FLAW = NoKeep)))
    end;
  end;
end;

procedure Forget(m: Member);
begin
  members[m].voted := false;
  members[m].logged := NO_VIEW;
  members[m].digest := A;
end;

startstate
begin
  clear members;
  clear prepares;
  losses := 0;
  -- Without a lost disk, a report from before the window says no more than an empty one from within it.
  for m: Member do members[m].open := LOSSES = 0; end;
end;

ruleset m: Member do
  alias me: members[m] do
    rule "the slot comes into the window" !me.open ==> begin me.open := true; end;

    -- It first logs the certificate that it holds, if that is of a view that it leaves now. It may send that commit vote
    -- at any later time, and votes are never lost here, so it counts from now.
    ruleset view: View; held: ViewOrNone; d: Digest do
      rule "leave for a later view, and report"
        me.view < view & (held = NO_VIEW | (me.open & me.view <= held & held < view & Certified(held, d)))
      ==>
      var before: ViewOrNone;
      begin
        before := me.logged;
        if held != NO_VIEW then
          me.logged := held;
          me.digest := d;
          me.commits[held][d] := true;
        end;
        me.view := view;
        me.voted := false;
        if me.open then
          me.reports[view].sent := true;
          me.reports[view].carried := FLAW = LogAfterReport ? before : me.logged;
        else
          me.blind[view] := true;
        end;
      end;
    end;

    ruleset d: Digest do
      rule "prepare a batch" me.open & !me.voted & Permits(m, d) ==>
      begin
        me.voted := true;
        if prepares[me.view][d] < NEEDED then prepares[me.view][d] := prepares[me.view][d] + 1; end;
      end;
    end;

    -- The header names a view and a digest for the slot. The member need not have prepared that batch itself.
    ruleset view: View; d: Digest do
      rule "commit, by preparing a header"
        me.open & (Certified(view, d) | FLAW = CommitUncertified) & (view >= me.view | FLAW = CommitInLeftView)
      ==>
      begin
        if view > me.view & FLAW != CommitStaysBehind then
          me.view := view;
          me.voted := false;
        end;
        if FLAW != CommitUnlogged then
          me.logged := view;
          me.digest := d;
        end;
        -- If members do not compare views, a leader names view 0 every time, and their votes all add up.
        me.commits[FLAW = CommitAnyView ? 0 : view][d] := true;
      end;
    end;

    -- A member that had the slot in its window never votes on it again, which restart.m checks. To this slot it has
    -- simply stopped. One that did not have it yet comes back, and has forgotten which views it has left.
    rule "lose the disk" losses < LOSSES & (!me.open | FLAW = VoteAfterLoss) ==>
    begin
      losses := losses + 1;
      me.view := 0;
      Forget(m);
    end;

    -- In the same way, a member stops when it sees the slot sealed or fenced. Its reports then say so, and a NewView
    -- with such a report permits nothing for the slot.
    rule "see the slot sealed, and report as if it were empty" FLAW = NoFloor & me.open & me.view < LAST_VIEW ==>
    begin
      me.view := me.view + 1;
      Forget(m);
      me.reports[me.view].sent := true;
    end;
  end;
end;

invariant "a committee never commits two digests for a slot"
  !(exists view: View do Committed(view, A) end & exists view: View do Committed(view, B) end);

cover "the last view commits another batch than view 0 prepared" Certified(0, A) & Committed(LAST_VIEW, B);
cover "a slot is committed in two views, after every loss" Committed(0, A) & Committed(LAST_VIEW, A) & losses = LOSSES;
