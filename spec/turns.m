-- Who can open a view of the seal. Views come in pairs: 2i and 2i+1 are the two tries of one leader.
--
-- Agreement holds however views are opened (seal.m). What is at stake here is that liars must not be able to choose
-- the leader, or use up the views, without any honest validator having lost patience.

type
  Flaw: enum {
    None,
    FewComplaints,  -- f complaints open a view, and not f+1.
    OpenFromAfar,   -- A leader's signature opens its second try for validators that are not in its first.
    OpenNextPair    -- A leader's signature opens whatever view comes next, even another leader's.
  };

const
  FLAW: None;
  HONEST: 3;
  LIARS: 1;
  LAST_VIEW: 5;

  FLEET: HONEST + LIARS;
  FAULTS: (FLEET - 1) / 3;
  QUORUM: (FLEET + FAULTS) / 2 + 1;

type
  Validator: scalarset(HONEST);
  View: 0 .. LAST_VIEW;
  Count: 0 .. HONEST;

var
  views: array [Validator] of View;
  complained: array [Validator] of array [View] of boolean;
  reports: array [View] of Count;

function Complaints(view: View): Count;
var count: Count;
begin
  count := 0;
  for v: Validator do
    if complained[v][view] then count := count + 1; end;
  end;
  return count;
end;

procedure Report(v: Validator; view: View);
begin
  views[v] := view;
  reports[view] := reports[view] + 1;
end;

startstate
begin
  clear views;
  clear complained;
  clear reports;
end;

-- Every leader is taken to lie, so its signature on anything is always to be had.
ruleset v: Validator; view: View do
  rule "complain" views[v] < view & view % 2 = 0 ==> begin complained[v][view] := true; end;

  rule "follow complaints"
    views[v] < view & view % 2 = 0 & Complaints(view) + LIARS >= FAULTS + (FLAW = FewComplaints ? 0 : 1)
  ==> begin Report(v, view); end;

  rule "follow a leader into its second try"
    views[v] < view & (view % 2 = 1 | FLAW = OpenNextPair) & (views[v] = view - 1 | FLAW = OpenFromAfar)
  ==> begin Report(v, view); end;

  rule "follow a NewView" views[v] < view & reports[view] + LIARS >= QUORUM ==> begin views[v] := view; end;
end;

invariant "the leader changes only if an honest validator asked for the new one"
  forall v: Validator do views[v] < 2 | Complaints(views[v] - views[v] % 2) > 0 end;

cover "a second try begins without a complaint"
  reports[1] + LIARS >= QUORUM & forall view: View do Complaints(view) = 0 end;
cover "the last leader has its second try" reports[LAST_VIEW] + LIARS >= QUORUM;
