package config

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/internal/runtime/hsm"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Role says whose key a file holds, so that one cannot be used in place of another by mistake.
type Role string

// The roles. The clearing authority's key is a processor's.
const (
	Validator Role = "validator"
	Processor Role = "processor"
	Auditor   Role = "auditor"
	Operator  Role = "operator"
)

const (
	keyVersion  = 1
	maxKeyBytes = 4096 + 128*ledger.MaxRotations
)

// Key is the contents of a key file.
type Key struct {
	Version  int       `json:"version"`
	Role     Role      `json:"role"`
	Seed     canon.Hex `json:"seed,omitempty"`
	VoteSeed canon.Hex `json:"vote_seed,omitempty"` // a validator's only
	// MemoSeed is a processor's, once its long-term key has been rotated under protocol 3. The roster still names the first memo key.
	MemoSeed canon.Hex `json:"memo_seed,omitempty"`
	// FormerMemoSeeds are those that rotations have replaced, from the last one back. They only read the memos of their time.
	FormerMemoSeeds []canon.Hex `json:"former_memo_seeds,omitempty"`

	// These stand in place of the seed if the key is in an HSM.
	URI       string      `json:"pkcs11,omitempty"`
	PublicKey keys.Public `json:"public_key,omitzero"`
}

// NewKey returns fresh secrets for a role.
func NewKey(role Role) *Key {
	k := &Key{Version: keyVersion, Role: role, Seed: newSeed()}
	if role == Validator {
		k.VoteSeed = newSeed()
	}
	return k
}

func newSeed() canon.Hex {
	seed := make([]byte, 32)
	rand.Read(seed)
	return seed
}

// Private returns the Ed25519 key: a validator's identity, or anyone else's long-term key.
func (k *Key) Private() *keys.Private { return keys.FromSeed([32]byte(k.Seed)) }

// Public returns the public half of Private.
func (k *Key) Public() keys.Public { return k.Private().Public() }

// Voter returns a validator's vote key.
func (k *Key) Voter() keys.Voter { return keys.NewVoter([32]byte(k.VoteSeed)) }

// Describe returns a validator's public description, for genesis or an amendment.
func (k *Key) Describe(operator uint16, region, address string) ledger.Validator {
	voter := k.Voter()
	return ledger.Validator{
		Operator: operator, Region: region, Address: address,
		Identity: k.Public(), VoteKey: voter.Key(), Possession: voter.Possession(),
	}
}

// Write creates a durable key file that only its owner can read. It never replaces one.
func (k *Key) Write(path string) error {
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("writing a key: %w", err)
	}
	encoder := json.NewEncoder(f)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false) // a URI has an ampersand
	if err = errors.Join(encoder.Encode(k), f.Sync(), f.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return durable.SyncDir(filepath.Dir(path))
}

// LoadKey reads a key file that holds its secret, and has one of the given roles, or any if none is given.
func LoadKey(path string, roles ...Role) (*Key, error) {
	if hsm.IsURI(path) {
		return nil, invalid(errors.New("this key must be in a file, and cannot be in an HSM"))
	}
	k, err := readKey(path, roles...)
	if err == nil && k.URI != "" {
		return nil, invalid(fmt.Errorf("key file %s points to an HSM, but this key must be in the file itself", path))
	}
	return k, err
}

// isPrivate reports whether a file is closed to all but its owner, or else is root's way to hand a secret to a group, as with a
// Kubernetes Secret or a systemd credential. Such a file is not the reader's to write.
func isPrivate(mode fs.FileMode, owner, reader int) bool {
	handedOut := owner == 0 && mode&0o037 == 0 && (reader != owner || mode&0o200 == 0)
	return mode&0o077 == 0 || handedOut
}

// ReadSecret reads up to limit bytes of a file of some kind, and refuses one that is not private.
func ReadSecret(kind, path string, limit int64) ([]byte, error) {
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrPermission) {
		return nil, fmt.Errorf("reading a %s: %w; if it is root's, give it this user's group and the mode 440", kind, err)
	} else if err != nil {
		return nil, fmt.Errorf("reading a %s: %w", kind, err)
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	if mode := info.Mode().Perm(); !isPrivate(mode, int(info.Sys().(*syscall.Stat_t).Uid), os.Geteuid()) {
		return nil, fmt.Errorf("%s file %s is open to other users (mode %04o): run chmod 600 on it, or mount it as root's with mode 0440", kind, path, mode)
	}
	data, err := io.ReadAll(io.LimitReader(f, limit))
	if err != nil {
		return nil, fmt.Errorf("reading a %s: %w", kind, err)
	}
	return data, nil
}

// readKey refuses a file that is not private. One that has no secret still says which library to load.
func readKey(path string, roles ...Role) (_ *Key, err error) {
	defer func() { err = invalid(err) }()
	data, err := ReadSecret("key", path, maxKeyBytes)
	if err != nil {
		return nil, err
	}
	var k Key
	// The decoder's error is left out, since it may quote a secret.
	if json.NewDecoder(bytes.NewReader(withoutByteOrderMark(data))).Decode(&k) != nil {
		return nil, fmt.Errorf("%s is not a key file", path)
	}
	switch {
	case k.Version != keyVersion:
		return nil, fmt.Errorf("key file %s has version %d, but this program reads version %d", path, k.Version, keyVersion)
	case k.URI == "" && (len(k.Seed) != 32 || k.Role == Validator && len(k.VoteSeed) != 32), len(k.MemoSeed) != 0 && len(k.MemoSeed) != 32,
		slices.ContainsFunc(k.FormerMemoSeeds, func(seed canon.Hex) bool { return len(seed) != 32 }):
		return nil, fmt.Errorf("key file %s lacks a 32-byte seed", path)
	case len(roles) > 0 && !slices.Contains(roles, k.Role):
		return nil, fmt.Errorf("key file %s has the role %q, but one of %q is needed", path, k.Role, roles)
	}
	return &k, nil
}

func withoutByteOrderMark(text []byte) []byte { return bytes.TrimPrefix(text, []byte("\ufeff")) }

// LoadGenesis reads and checks a genesis file.
func LoadGenesis(path string) (*ledger.Genesis, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, invalid(fmt.Errorf("reading genesis: %w", err))
	}
	g, err := ledger.ParseGenesis(withoutByteOrderMark(data))
	if err != nil {
		return nil, invalid(fmt.Errorf("%s: %w", path, err))
	}
	return g, nil
}

// WriteGenesis writes a genesis file.
func WriteGenesis(path string, g *ledger.Genesis) error {
	data, err := json.MarshalIndent(g, "", " ")
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(data, '\n'), 0o644)
}
