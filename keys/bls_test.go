package keys

import (
	"testing"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/tidewater-ledger/tidewater/canon"
)

func voter(i int) Voter { return NewVoter([32]byte{1, byte(i), byte(i >> 8)}) }

// claim returns the votes of some voters for a message.
func claim(message canon.Hash, voters ...int) Claim {
	c := Claim{Message: message}
	var signatures []VoteSignature
	for _, i := range voters {
		c.Keys, signatures = append(c.Keys, new(voter(i).Key())), append(signatures, voter(i).Sign(message))
	}
	c.Signature, _ = BLS.Combine(signatures)
	return c
}

var (
	zeroKey       = VoteKey{0xc0} // the points at infinity
	zeroSignature = VoteSignature{0xc0}
)

// outsideGroup returns a point of the curve that is not in G1.
func outsideGroup() VoteSignature {
	for x := byte(1); ; x++ {
		s := VoteSignature{0: 0x80, 47: x}
		if p := new(blst.P1Affine).Uncompress(s[:]); p != nil && !p.InG1() {
			return s
		}
	}
}

func TestClaims(t *testing.T) {
	good, other := claim(canon.Hash{1}, 1, 2, 3), claim(canon.Hash{2}, 3, 4)
	if !BLS.Verify(good) || !BLS.Verify(good, other, good) {
		t.Fatal("refused true claims")
	}
	tainted, _ := BLS.Combine([]VoteSignature{good.Signature, outsideGroup()})
	for name, bad := range map[string]Claim{
		"another message":             {good.Keys, other.Message, good.Signature},
		"a signer too few":            {good.Keys[1:], good.Message, good.Signature},
		"a signer too many":           {good.Keys, good.Message, claim(good.Message, 1, 2).Signature},
		"a signer twice":              {good.Keys, good.Message, claim(good.Message, 1, 2, 2).Signature},
		"no signers":                  {nil, good.Message, zeroSignature},
		"the zero key":                {[]*VoteKey{&zeroKey}, good.Message, zeroSignature},
		"the zero signature":          {good.Keys, good.Message, zeroSignature},
		"a key that is no point":      {[]*VoteKey{{1}}, good.Message, good.Signature},
		"a signature that is none":    {good.Keys, good.Message, VoteSignature{1}},
		"a signature outside a group": {good.Keys, good.Message, tainted},
	} {
		if BLS.Verify(bad) || BLS.Verify(other, bad) || BLS.Verify(bad, other) {
			t.Errorf("accepted %s", name)
		}
	}
	if _, ok := BLS.Combine([]VoteSignature{good.Signature, {1}}); ok {
		t.Error("added what is no signature")
	}
}

// The sum of these two signatures is right, so a batch without secret weights would pass them.
func TestSignaturesCannotCancelAcrossClaims(t *testing.T) {
	one, other := claim(canon.Hash{1}, 1, 2), claim(canon.Hash{2}, 3, 4)
	one.Signature, other.Signature = other.Signature, one.Signature
	if BLS.Verify(one, other) {
		t.Error("accepted swapped signatures")
	}
}

func TestARogueKeyHasNoProofOfPossession(t *testing.T) {
	victim, attacker := voter(1).Key(), voter(2).(blsVoter)
	var difference blst.P2
	difference.FromAffine(new(blst.P2Affine).From(attacker.secret))
	rogue := VoteKey(difference.Sub(new(blst.P2Affine).Uncompress(victim[:])).Compress())
	if !BLS.Verify(Claim{[]*VoteKey{&victim, &rogue}, canon.Hash{1}, attacker.Sign(canon.Hash{1})}) {
		t.Fatal("the attack is not set up: the rogue key should cancel the victim's")
	}
	for _, proof := range []VoteSignature{attacker.Possession(), attacker.sign(rogue[:], possessionSuite), voter(1).Possession()} {
		if BLS.Possessed(rogue, proof) {
			t.Error("the rogue key could register")
		}
	}
}

func TestPossession(t *testing.T) {
	v := voter(1).(blsVoter)
	key := v.Key()
	if !BLS.Possessed(key, v.Possession()) {
		t.Error("refused a true proof")
	}
	if BLS.Possessed(key, v.sign(key[:], voteSuite)) || BLS.Possessed(zeroKey, zeroSignature) || BLS.Possessed(VoteKey{}, VoteSignature{}) {
		t.Error("accepted a vote, the zero key or nothing as a proof")
	}
}

func FuzzVotes(f *testing.F) {
	good := claim(canon.Hash{1}, 1)
	f.Add(good.Keys[0][:], good.Signature[:])
	f.Fuzz(func(t *testing.T, keyBytes, signatureBytes []byte) {
		var key VoteKey
		var signature VoteSignature
		copy(key[:], keyBytes)
		copy(signature[:], signatureBytes)
		BLS.Possessed(key, signature)
		BLS.Combine([]VoteSignature{signature, good.Signature})
		if BLS.Verify(good, Claim{good.Keys, good.Message, signature}) != (signature == good.Signature) {
			t.Fatal("a vote has two signatures, or none")
		}
	})
}
