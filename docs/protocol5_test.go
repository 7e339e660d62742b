package docs

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/epoch"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// narrated is a history, with a line of JSON for each of its steps.
type narrated struct {
	*testnet.Sealer
	t     *testing.T
	lines []byte
}

func (n *narrated) tell(name string, fields object) {
	fields["name"], fields["height"] = name, n.State.Height()
	n.lines = append(append(n.lines, must(json.Marshal(fields))...), '\n')
}

// publish ends the history with a transfer, and writes the files whose names begin so.
func (n *narrated) publish(dir, name string) {
	writeVectors(n.t, dir, object{name + "-genesis.json": n.Network.Genesis, name + "-receipt.json": pay(n.Sealer)})
	files := audit.Files{Raw: filepath.Join(dir, name+".raw")}
	must(audit.Run(n.t.Context(), audit.Options{Genesis: n.Network.Genesis, Trust: n.Network.Trust(), Sources: []audit.Source{sealed{n.Sealer}}, Files: files}))
	if err := os.WriteFile(filepath.Join(dir, name+".jsonl"), n.lines, 0o600); err != nil {
		n.t.Fatal(err)
	}
}

// play seals two rounds, in which committees without a quorum are fenced.
func (n *narrated) play(content testnet.Content) {
	content.Rounds = 2
	for c, committee := range n.State.Epoch().Plan.Committees {
		up := slices.DeleteFunc(slices.Clone(committee.Members), func(id ledger.ValidatorID) bool { return slices.Contains(content.Down, id) })
		if len(up) < ledger.Quorum(len(committee.Members)) {
			content.Fenced = append(content.Fenced, c)
		}
	}
	n.Commit(content)
}

// playEpoch goes on to the next epoch, and tells its plan.
func (n *narrated) playEpoch(name string, down ...ledger.ValidatorID) *proof.Plan {
	down = append([]ledger.ValidatorID{}, down...)
	for number := n.State.Epoch().Plan.Epoch; n.State.Epoch().Plan.Epoch == number; {
		n.play(testnet.Content{Down: down})
	}
	plan, members := n.State.Epoch().Plan, [][]ledger.ValidatorID{}
	for _, committee := range plan.Committees {
		members = append(members, committee.Members)
	}
	n.tell(name, object{"down": down, "next": object{
		"epoch": plan.Epoch, "first_round": plan.FirstRound, "last_round": plan.LastRound, "committees": members, "reserves": plan.Reserves,
	}})
	return plan
}

// drawsStory has one lane of two committees, and two reserves.
func drawsStory(t *testing.T) *narrated {
	const epochRounds = 20
	n := &narrated{t: t, Sealer: testnet.New(testnet.Shape{
		Size: 7, Reserves: 2, Regions: 2, Accounts: 3, EpochRounds: epochRounds, BLS: true, Protocol: ledger.Protocol5,
		Edit: func(g *ledger.Genesis) { g.Params.Window, g.Params.CheckpointEpochs = 4, 1 },
	}).Sealer()}
	plan := n.playEpoch("all are up, and a quarter of each committee moves")

	dead := plan.Committees[0].Members[:4]
	plan = n.playEpoch("a committee loses its quorum, and exchanges mend it", dead...)
	same(t, "the first round after a whole epoch", plan.FirstRound, uint64(2*epochRounds+1))
	plan = n.playEpoch("the dead miss their batches", dead...)
	same(t, "the stalled committees after one draw", n.State.Epoch().Stalled(), proof.Committees(0))

	back := plan.Reserves[slices.IndexFunc(plan.Reserves, n.State.Epoch().Lost)]
	n.play(testnet.Content{Down: []ledger.ValidatorID{back}, Hailed: proof.Hailed("").With(epoch.SignOfLife(back))})
	same(t, "whether a hailed reserve is lost", n.State.Epoch().Lost(back), false)
	n.playEpoch("a reserve that signs no seal gives a sign of life", back)

	for range 3 { // a second bench is twice as long
		n.play(testnet.Content{Withheld: []int{0}})
	}
	same(t, "whether a committee that withholds is benched", n.State.Epoch().Benched(n.State.Params(), 0), true)
	n.play(testnet.Content{Fenced: []int{1}, Passed: []int{0}})
	n.play(testnet.Content{Fenced: []int{1}})
	same(t, "the stalled committees once the benched one is needed", n.State.Epoch().Stalled(), proof.Committees(0).With(1))
	plan = n.playEpoch("a bench ends when the lane's other committee fails")

	dead = slices.Concat(plan.Committees[0].Members[:3], plan.Committees[1].Members[:2])
	for range 3 {
		n.play(testnet.Content{Down: dead, Fenced: []int{1}})
	}
	plan = n.playEpoch("the lane stops, and the epoch is cut", dead...)
	same(t, "the rounds that were cut off", plan.LastRound-plan.FirstRound+1, uint64(epochRounds/2))
	n.playEpoch("an epoch has the rounds that were cut off", dead...)
	return n
}

// amend logs an amendment, and tells its outcome.
func (n *narrated) amend(name string, a *ledger.Amendment, want ledger.Outcome) {
	w := n.Writer(0)
	n.Seal(w.Bundle(n.Network.Approve(n.State.Books().Pending, ledger.KeyOf(n.State.Height()), a))).Each(func(_ *ledger.Bundle, l *ledger.Logged) {
		same(n.t, name, l.Outcome, want)
		n.tell(name, object{"position": l.Position, "outcome": l.Outcome})
	})
}

// enact also waits until the amendment is in force.
func (n *narrated) enact(name string, a *ledger.Amendment) {
	for n.amend(name, a, ledger.Posted); n.State.Roster() != n.State.Books().Pending; {
		n.play(testnet.Content{})
	}
}

// checkpoint tells the next manifest.
func (n *narrated) checkpoint(name string, version ledger.Protocol) {
	var manifest *chain.Manifest
	for manifest == nil {
		manifest = n.Commit(testnet.Content{}).Manifest
	}
	encoded := canon.Encode(manifest)
	same(n.t, "the version of "+name, ledger.Protocol(encoded[0]), version)
	n.tell(name, object{"manifest": canon.Hex(encoded), "root": manifest.Checkpoint().Root})
}

// growthStory switches four validators from protocol 4 to 5, and makes them ten.
func growthStory(t *testing.T) *narrated {
	n := &narrated{t: t, Sealer: testnet.New(testnet.Shape{
		Committees: 1, Accounts: 3, EpochRounds: 4, BLS: true, Protocol: ledger.Protocol4,
		Edit: func(g *ledger.Genesis) { g.TrustPeriod, g.Params.CheckpointEpochs = ledger.DefaultTrustPeriod, 1 },
	}).Sealer()}
	validators := func(first, end, seed int) *ledger.Amendment {
		a := new(ledger.Amendment)
		for id := first; id < end; id++ {
			v, _, _ := n.Network.Validator(seed + id)
			a.Validators = append(a.Validators, ledger.Change{ID: ledger.ValidatorID(id), Validator: v})
		}
		return a
	}
	const joining, rekeyed = 0, 20
	n.checkpoint("a manifest before the switch", ledger.Protocol4)
	n.enact("the switch", &ledger.Amendment{Protocol: ledger.Protocol5})
	n.checkpoint("a manifest after the first epoch of protocol 5", ledger.Protocol5)
	n.amend("the four who stay are no quorum of seven", validators(4, 7, joining), ledger.Invalid)
	n.amend("a fifth validator", validators(4, 5, joining), ledger.Posted)
	n.amend("five would be a quorum of seven, but four are in force", validators(5, 7, joining), ledger.Invalid)
	n.enact("a sixth validator", validators(5, 6, joining))
	n.enact("a seventh validator", validators(6, 7, joining))
	n.amend("three liars of ten would be a quorum of the founders", validators(7, 10, joining), ledger.Invalid)
	n.enact("two founders get new keys", validators(0, 2, rekeyed))
	n.amend("rosters with their old keys are still trusted", validators(7, 10, joining), ledger.Invalid)
	n.Start = n.Start.Add(ledger.DefaultTrustPeriod + time.Second)
	n.enact("ten validators, a trust period later", validators(7, 10, joining))
	n.checkpoint("a manifest that says when rosters were replaced", ledger.Protocol5)
	return n
}

// pendingStory ends before a switch to the protocol after 5 is in force.
func pendingStory(t *testing.T) *narrated {
	n := &narrated{t: t, Sealer: testnet.New(testnet.Shape{Committees: 1, Accounts: 3, EpochRounds: 100, BLS: true, Protocol: ledger.Protocol5}).Sealer()}
	n.amend("a switch", &ledger.Amendment{Protocol: ledger.Protocol5 + 1}, ledger.Posted)
	n.amend("a threshold must wait for it", &ledger.Amendment{Threshold: 4}, ledger.Invalid)
	n.amend("a suspension need not", &ledger.Amendment{Suspensions: []ledger.Suspension{{Processor: 1, Suspended: true}}}, ledger.Posted)
	return n
}

// sweep plays fleets of many shapes, in which members die, come back and get new keys. A last header's hash covers every plan before it.
func sweep(t *testing.T) (lastHeaders []canon.Hash) {
	for seed := range uint64(60) {
		random := rand.NewPCG(seed, 0)
		below := func(n int) int { return int(random.Uint64() % uint64(n)) }
		n := &narrated{t: t, Sealer: testnet.New(testnet.Shape{
			Seed: seed, Committees: 1 + below(4), Size: 4 + below(7), Reserves: below(4), Operators: 4 + below(4), Regions: 1 + below(4),
			Accounts: 3, EpochRounds: 40, Protocol: ledger.Protocol5, Edit: func(g *ledger.Genesis) { g.Params.Window = 4 },
		}).Sealer()}
		fleet := len(n.Network.Roster.Fleet)
		for step := range 6 {
			var down []ledger.ValidatorID
			for _, committee := range n.State.Epoch().Plan.Committees {
				down = append(down, committee.Members[below(len(committee.Members)):]...)
			}
			down = down[:min(len(down), fleet-ledger.Quorum(fleet))]
			if below(3) == 0 {
				id := below(fleet)
				v, _, _ := n.Network.Validator(id + 100*(step+1)*len(n.Network.Operators))
				n.amend("new keys", &ledger.Amendment{Validators: []ledger.Change{{ID: ledger.ValidatorID(id), Validator: v}}}, ledger.Posted)
			}
			for range below(5) {
				n.play(testnet.Content{Down: down, Fenced: []int{0, 1, 2}})
			}
			n.playEpoch("some are down", down...)
		}
		lastHeaders = append(lastHeaders, n.State.HeadHash())
	}
	return lastHeaders
}

// taggedMemos has a client's memo, whose subject is its text, and one of ISO 20022.
func taggedMemos() (memos []object) {
	seed, readerSeed := canon.Sum("vector", []byte("sender")), canon.Sum("vector", []byte("reader"))
	reader := keys.MemoFromSeed(readerSeed).Public()
	for _, m := range []struct{ text, subject string }{{"Two chairs", "Two chairs"}, {"The details of a payment", "What identifies it"}} {
		info := canon.Sum("vector", []byte(m.text))
		memos = append(memos, object{
			"sender_private": seed, "reader_private": readerSeed, "reader_public": reader, "info": info, "text": m.text, "subject": m.subject,
			"memo": canon.Hex(must(keys.MemoFromSeed(seed).EncryptTagged(reader, info, []byte(m.text), []byte(m.subject)))),
		})
	}
	return memos
}

func TestTheVectorsOfProtocol5AreWhatTheCodeWrites(t *testing.T) {
	dir := vectorsFolder(t, "protocol-5")
	drawsStory(t).publish(dir, "draws")
	growthStory(t).publish(dir, "growth")
	pendingStory(t).publish(dir, "pending")
	writeVectors(t, dir, object{"memos.json": object{"memos": taggedMemos()}, "sweep.json": sweep(t)})
}

func TestASecondWriterMakesTheSameTaggedMemos(t *testing.T) {
	memos := parse("protocol-5/memos.json").list("memos")
	same(t, "the number of memos", len(memos), 2)
	for _, value := range memos {
		m := object(value.(map[string]any))
		half := func(digest []byte) []byte {
			mac := hmac.New(sha256.New, hash("memo-tag", m.hex("sender_private")))
			mac.Write(digest)
			return mac.Sum(nil)[:6]
		}
		info, text := m.hex("info"), []byte(m["text"].(string))
		salt := half(hash("memo-salt", info, text))
		nonce := slices.Concat(salt, half(hash("memo-subject", salt, info, []byte(m["subject"].(string)))))
		secret := must(must(ecdh.X25519().NewPrivateKey(m.hex("sender_private"))).ECDH(must(ecdh.X25519().NewPublicKey(m.hex("reader_public")))))
		gcm := must(cipher.NewGCM(must(aes.NewCipher(must(hkdf.Key(sha256.New, secret, nil, string(info), 32))))))
		if memo := slices.Concat(nonce, gcm.Seal(nil, nonce, text, nil)); !bytes.Equal(memo, m.hex("memo")) {
			t.Errorf("the page gives %x for %q", memo, text)
		}
	}
}
