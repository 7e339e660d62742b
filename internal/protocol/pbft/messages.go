package pbft

import (
	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Vote is the signatures of one or more members on their way to a leader.
type Vote struct {
	proof.Certificate
	// Base and Prepared are set in the Report phase only. The voters have forgotten every sequence
	// number up to Base, because it is sealed. Above it, Prepared has the highest prepare certificate
	// that they hold for each, in ascending order.
	Base     uint64
	Prepared []*proof.Certificate
}

// Code implements canon.Value.
func (v *Vote) Code(c *canon.Codec) {
	if v.Certificate.Code(c); v.Phase == proof.Report {
		canon.U64(c, &v.Base)
		canon.List(c, &v.Prepared, ledger.MaxWindow, canon.Required[proof.Certificate])
	}
}

// reportDigest leaves the certificates' signers out, so that members who prepared the same things in
// the same views sign the same statement, and their reports add up into one.
func reportDigest(base uint64, prepared []*proof.Certificate) canon.Hash {
	return canon.SumOf("report", canon.Func(func(c *canon.Codec) {
		canon.U64(c, &base)
		for _, certificate := range prepared {
			certificate.Statement.Code(c)
		}
	}))
}

// NewView starts a view. It holds a quorum's reports: one aggregate for each distinct report.
type NewView struct {
	proof.Instance
	View    uint32
	Reports []Vote
	// Signature is the view's leader's, of Message. Other reports could lock another digest, so without it
	// whoever passes a NewView on could turn members against an honest leader's proposal.
	Signature keys.Signature
}

// Message is the hash that the view's leader signs, with its identity key.
func (n *NewView) Message(network canon.Hash) canon.Hash {
	return canon.Sum("new-view", network[:], canon.Encode(canon.Func(n.codeSigned)))
}

// Code implements canon.Value.
func (n *NewView) Code(c *canon.Codec) {
	n.codeSigned(c)
	c.Fixed(n.Signature[:])
}

func (n *NewView) codeSigned(c *canon.Codec) {
	canon.U16(c, &n.Committee)
	canon.U64(c, &n.Term)
	canon.U32(c, &n.View)
	canon.Values(c, &n.Reports, ledger.MaxValidators)
}

// Promises is what a member must remember across a crash: the votes that it has cast in an instance.
type Promises struct {
	View     uint32               // it will not vote in a lower one
	Accepted []proof.Statement    // its prepare votes
	Prepared []*proof.Certificate // the certificates behind its commit votes
	Summons  *proof.Certificate   // the last f+1 complaints that it has obeyed, or nil
}
