package founding

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Folder is where one party keeps its keys, and by default their descriptor.
type Folder string

// KeyFile returns the path of a member's secret key. A folder has at most one operator, whose file is
// not named after it.
func (f Folder) KeyFile(role Role, name string) string {
	if role == Operator {
		return filepath.Join(string(f), "operator.key")
	}
	return filepath.Join(string(f), string(role)+"-"+name+".key")
}

// Descriptor returns the usual path of the folder's descriptor.
func (f Folder) Descriptor() string { return filepath.Join(string(f), "descriptor.json") }

// OperatorKey reads the key that endorses validators and approves amendments.
func (f Folder) OperatorKey() (*config.LongTermKey, error) {
	return config.LoadLongTermKey(f.KeyFile(Operator, ""), config.Operator)
}

// Generate makes the key of a member whose role, name and details are given, and adds the completed
// member to a descriptor file. The secret is saved before anything describes it. With a PKCS#11 URI, the
// secret is in an HSM: see config.NewLongTermKey.
func (f Folder) Generate(m Member, descriptorFile, uri string) (Member, error) {
	if err := m.checkForm(); err != nil {
		return m, err
	}
	if err := durable.MkdirAll(string(f), 0o700); err != nil {
		return m, err
	}
	if target, err := filepath.EvalSymlinks(descriptorFile); err == nil { // or only the link would be replaced
		descriptorFile = target
	} else if target, err := os.Readlink(descriptorFile); err == nil {
		return m, fmt.Errorf("%s is a link to %s, which does not exist; name that file itself", descriptorFile, target)
	}
	// Runs take turns, or each would write the descriptor without the other's member.
	lock := flock.New(descriptorFile + ".lock")
	if err := lock.Lock(); err != nil {
		return m, err
	}
	defer lock.Close()
	descriptor, err := Read[Descriptor](descriptorFile)
	if errors.Is(err, fs.ErrNotExist) {
		descriptor = &Descriptor{Version: DescriptorVersion}
	} else if err != nil {
		return m, err
	}
	path := f.KeyFile(m.Role, m.Name)
	if _, err := os.Lstat(path); err == nil { // before a key is made in an HSM that nothing would name
		return m, fmt.Errorf("writing a key to %s: %w", path, fs.ErrExist)
	}
	if m.Network.IsZero() {
		m.Made = time.Now().UnixNano()
	}
	if m.Role == Validator && uri == "" {
		err = f.generateValidator(&m, path)
	} else {
		err = generateParty(&m, path, uri)
	}
	if err != nil {
		return m, err
	}
	descriptor.Members = append(descriptor.Members, m)
	if err = Write(descriptorFile, descriptor); err != nil && uri == "" && lacks(descriptorFile, m) {
		err = errors.Join(err, os.Remove(path)) // nobody can have learnt of this key, and it would block the next attempt
	}
	return m, err
}

// lacks reports whether a descriptor is known not to name a member.
func lacks(descriptorFile string, m Member) bool {
	descriptor, err := Read[Descriptor](descriptorFile)
	return errors.Is(err, fs.ErrNotExist) || err == nil && !slices.ContainsFunc(descriptor.Members, func(other Member) bool { return other.Key == m.Key })
}

func generateParty(m *Member, path, uri string) error {
	role := config.Role(m.Role)
	if m.Role == Authority {
		role = config.Processor
	}
	key, err := config.NewLongTermKey(role, uri)
	if err != nil {
		return err
	}
	m.Key = key.Public()
	if role == config.Processor {
		memo, err := key.Memo()
		if err != nil {
			return err
		}
		m.MemoKey = memo.Public()
	}
	hash := m.hash()
	if m.Signature, err = key.SignMessage(hash[:]); err != nil {
		return err
	}
	return key.Write(path)
}

func (f Folder) generateValidator(m *Member, path string) error {
	operator, err := f.OperatorKey()
	if err != nil {
		return fmt.Errorf("a validator needs its operator's key in the same folder: %w", err)
	}
	key := config.NewKey(config.Validator)
	voter := key.Voter()
	m.Key, m.Operator, m.VoteKey, m.Possession = key.Public(), operator.Public(), voter.Key(), voter.Possession()
	hash := m.hash()
	if m.Endorsement, err = operator.SignMessage(hash[:]); err != nil {
		return err
	}
	m.Signature = key.Private().Sign(hash)
	return key.Write(path)
}

// Configure completes a validator's configuration from a roster that has its key.
func Configure(node config.Node, roster *ledger.Roster) (config.Node, error) {
	key, err := config.LoadKey(node.Key, config.Validator)
	if err != nil {
		return node, err
	}
	identity := key.Public()
	id := slices.IndexFunc(roster.Validators, func(v ledger.Validator) bool { return v.Identity == identity && !v.Removed })
	if id < 0 {
		return node, fmt.Errorf("no validator of the roster has the key in %s", node.Key)
	}
	node.ID, node.Listen = ledger.ValidatorID(id), cmp.Or(node.Listen, roster.Validators[id].Address)
	_, err = node.Resolve()
	return node, err
}

// Read reads a JSON file that came from someone else. It refuses unknown fields, which a reader might
// take to mean something.
func Read[T any](path string) (*T, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	value := new(T)
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

// ReadAll reads several files of one kind.
func ReadAll[T any](paths []string) ([]*T, error) {
	values := make([]*T, len(paths))
	for i, path := range paths {
		var err error
		if values[i], err = Read[T](path); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// Write replaces a public JSON file in one step.
func Write(path string, value any) error { return durable.WriteJSON(path, value, 0o644) }
