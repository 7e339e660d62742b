// Package founding lets operators who do not trust one another found a network and change its roster.
// Secrets never leave the folder in which they were made; only descriptors, proposals and approvals
// travel, and each of those proves itself.
package founding

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// DescriptorVersion is the version of descriptors, proposals and approvals.
const DescriptorVersion = 1

// Role is what a key is for.
type Role string

// The roles.
const (
	Operator  Role = "operator"
	Validator Role = "validator"
	Processor Role = "processor"
	Auditor   Role = "auditor"
	Authority Role = "authority"
)

// Descriptor is the public half of some keys.
type Descriptor struct {
	Version int      `json:"version"`
	Members []Member `json:"members"`
}

// Member describes the holder of one key.
type Member struct {
	Role Role `json:"role"`
	ledger.Party
	// Network is the one that the key may join by an amendment. A founder's is zero, since genesis is made from it.
	Network canon.Hash `json:"network,omitzero"`
	// Made is when a founder's key was made, in Unix nanoseconds. The latest dates genesis, alike for all who assemble it.
	Made int64 `json:"made_ns,string,omitzero"`

	// For a validator only.
	Region     string             `json:"region,omitzero"`
	Address    string             `json:"address,omitzero"`
	VoteKey    keys.VoteKey       `json:"vote_key,omitzero"`
	Possession keys.VoteSignature `json:"possession,omitzero"`
	Operator   keys.Public        `json:"operator,omitzero"`

	// For a founding processor only.
	Accounts       uint32 `json:"accounts,omitzero"`
	OpeningBalance int64  `json:"opening_balance,string,omitzero"`

	// Signature is by the member's own key, so nothing above can be changed on the way.
	Signature keys.Signature `json:"signature"`
	// Endorsement is a validator's operator's signature of the same. Without it, one operator could
	// pass its validators off as another's, and so get more than its share of a committee.
	Endorsement keys.Signature `json:"endorsement,omitzero"`
}

// A name becomes a file's name, and is shown to people who are about to sign.
var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

func (m *Member) hash() canon.Hash {
	return canon.SumOf("member", canon.Func(func(c *canon.Codec) {
		for _, text := range []string{string(m.Role), m.Region, m.Address} {
			canon.String(c, &text, len(text))
		}
		m.Party.Code(c)
		c.Fixed(m.VoteKey[:])
		c.Fixed(m.Operator[:])
		canon.U32(c, &m.Accounts)
		canon.U64(c, &m.OpeningBalance)
		if !m.Network.IsZero() {
			m.Network.Code(c)
		}
		if m.Made != 0 {
			canon.U64(c, &m.Made)
		}
	}))
}

// Check verifies the member's form, its signatures and its proof of possession.
func (m *Member) Check() error {
	err := m.checkForm()
	switch {
	case err != nil:
	case !m.Key.Sound() || !m.Key.Verify(m.hash(), m.Signature):
		err = errors.New("it was changed after it was signed")
	case m.Role == Validator && !m.Operator.Verify(m.hash(), m.Endorsement):
		err = errors.New("its operator did not endorse it")
	case m.Role == Validator && !keys.BLS.Possessed(m.VoteKey, m.Possession):
		err = errors.New("it has no valid proof of possession of its vote key")
	default:
		return nil
	}
	return fmt.Errorf("%.20s %.64q: %w", m.Role, m.Name, err)
}

func (m *Member) checkForm() error {
	switch {
	case !slices.Contains([]Role{Operator, Validator, Processor, Auditor, Authority}, m.Role):
		return errors.New("there is no such role")
	case !plainName.MatchString(m.Name):
		return errors.New("a name has up to 63 letters, digits, dots, dashes and underscores")
	case m.Role != Processor && (m.Accounts != 0 || m.OpeningBalance != 0):
		return errors.New("only a processor has accounts")
	case m.Accounts > ledger.MaxAccounts || m.OpeningBalance < 0:
		return fmt.Errorf("a processor has at most %d accounts, and no negative balance", ledger.MaxAccounts)
	case m.Role == Validator:
		return checkPlace(m.Region, m.Address)
	case m.Region != "" || m.Address != "":
		return errors.New("only a validator has a region and an address")
	}
	return nil
}

var plainAddress = regexp.MustCompile(`^[A-Za-z0-9.:\[\]_-]{1,249}:[0-9]{1,5}$`)

func checkPlace(region, address string) error {
	if !plainName.MatchString(region) {
		return fmt.Errorf("%.64q is not the name of a region, such as eu-west", region)
	}
	_, err := normalAddress(address)
	return err
}

// normalAddress checks an address, and returns the one spelling that all of its spellings share.
func normalAddress(address string) (string, error) {
	host, digits, err := net.SplitHostPort(address)
	if err != nil || host == "" || !plainAddress.MatchString(address) {
		return "", fmt.Errorf("%.64q is not an address of the form host:port", address)
	}
	port, err := strconv.ParseUint(digits, 10, 16)
	if err != nil || port == 0 {
		return "", fmt.Errorf("the port of %.64q must be from 1 to 65535", address)
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		host = ip.Unmap().String()
	} else if strings.Contains(host, ":") || strings.Trim(host, "0123456789.") == "" {
		return "", fmt.Errorf("%.64q has neither a host's name nor an IP address", address)
	}
	return net.JoinHostPort(strings.ToLower(host), fmt.Sprint(port)), nil
}

// Check verifies every member.
func (d *Descriptor) Check() error {
	if d.Version != DescriptorVersion {
		return fmt.Errorf("descriptor of version %d, but this program reads version %d", d.Version, DescriptorVersion)
	}
	for i := range d.Members {
		if err := d.Members[i].Check(); err != nil {
			return err
		}
	}
	return nil
}

// validator returns a validator's entry for the roster.
func (m *Member) validator(operators []ledger.Party) (ledger.Validator, error) {
	operator := operatorOf(operators, m.Operator)
	if operator < 0 {
		return ledger.Validator{}, fmt.Errorf("the operator of validator %q is not one of the network's", m.Name)
	}
	return ledger.Validator{
		Operator: uint16(operator), Region: m.Region, Address: m.Address,
		Identity: m.Key, VoteKey: m.VoteKey, Possession: m.Possession,
	}, nil
}

func operatorOf(operators []ledger.Party, key keys.Public) int {
	return slices.IndexFunc(operators, func(p ledger.Party) bool { return p.Key == key })
}

// checkAddresses refuses two validators at one address, where only one could listen.
func checkAddresses(roster *ledger.Roster) error {
	at := map[string]ledger.ValidatorID{}
	for _, id := range roster.Fleet {
		address := roster.Validators[id].Address
		if normal, err := normalAddress(address); err == nil { // a bad one that is logged already must not bar other changes
			address = normal
		}
		if other, taken := at[address]; taken {
			return fmt.Errorf("validators %d and %d are both at %s", other, id, address)
		}
		at[address] = id
	}
	return nil
}
