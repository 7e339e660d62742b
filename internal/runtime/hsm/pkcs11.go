//go:build !nopkcs11

package hsm

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/miekg/pkcs11"

	"github.com/tidewater-ledger/tidewater/keys"
)

// These came with version 3.0 of PKCS#11, and package pkcs11 does not name them.
const (
	keyTypeEdwards       = 0x40   // CKK_EC_EDWARDS
	mechanismEdwardsPair = 0x1055 // CKM_EC_EDWARDS_KEY_PAIR_GEN
	mechanismEdDSA       = 0x1057 // CKM_EDDSA
)

// curveEd25519 is the DER of the object identifier 1.3.101.112.
var curveEd25519 = []byte{0x06, 0x03, 0x2b, 0x65, 0x70}

// libraries are the vendors' libraries that have been loaded, by path. None is ever unloaded.
type libraries map[string]*library

func newLibraries() device { return libraries{} }

type library struct {
	ctx      *pkcs11.Ctx
	sessions map[string]pkcs11.SessionHandle // logged in, by the token's URI
	refused  map[string]string               // the last PIN that was refused, likewise
}

// session is a token that is logged in to.
type session struct {
	*pkcs11.Ctx
	handle pkcs11.SessionHandle
}

// with runs f in a session with a key's token.
func (all libraries) with(key uri, f func(session) error) error {
	path := key["module-path"]
	l := all[path]
	if l == nil {
		ctx := pkcs11.New(path)
		if ctx == nil {
			return settingf("%s cannot be loaded as a PKCS#11 library", path)
		}
		l = &library{ctx: ctx, sessions: map[string]pkcs11.SessionHandle{}, refused: map[string]string{}}
		all[path] = l
	}
	token := key.token()
	_, old := l.sessions[token.String()]
	err := l.try(token, f)
	if err != nil && old { // a session that has been idle for hours is found dead only by using it
		err = l.try(token, f)
	}
	return err
}

// try starts the library afresh after any failure. Libraries differ in how they say that a connection is lost, and in
// what mends it.
func (l *library) try(token uri, f func(session) error) error {
	handle, err := l.session(token)
	if err == nil {
		err = f(session{l.ctx, handle})
	}
	if err != nil {
		_ = l.ctx.Finalize() // it may never have started
		clear(l.sessions)
	}
	return err
}

func (l *library) session(token uri) (pkcs11.SessionHandle, error) {
	name := token.String()
	if handle, ok := l.sessions[name]; ok {
		return handle, nil
	}
	pin, err := token.pin()
	if err != nil {
		return 0, err
	}
	if pin == l.refused[name] {
		return 0, ErrPIN
	}
	if err := l.ctx.Initialize(); err != nil && !is(err, pkcs11.CKR_CRYPTOKI_ALREADY_INITIALIZED) {
		return 0, fmt.Errorf("starting the library: %w", err)
	}
	slot, err := l.slot(token)
	if err != nil {
		return 0, err
	}
	// A session that only reads suffices to sign, and a token may allow no other.
	handle, err := l.ctx.OpenSession(slot, pkcs11.CKF_SERIAL_SESSION|pkcs11.CKF_RW_SESSION)
	if is(err, pkcs11.CKR_TOKEN_WRITE_PROTECTED) {
		handle, err = l.ctx.OpenSession(slot, pkcs11.CKF_SERIAL_SESSION)
	}
	if err != nil {
		return 0, fmt.Errorf("opening a session: %w", err)
	}
	switch err := l.ctx.Login(handle, pkcs11.CKU_USER, pin); {
	case is(err, pkcs11.CKR_PIN_INCORRECT), is(err, pkcs11.CKR_PIN_LEN_RANGE):
		l.refused[name] = pin
		return 0, ErrPIN
	case err != nil && !is(err, pkcs11.CKR_USER_ALREADY_LOGGED_IN):
		return 0, fmt.Errorf("logging in: %w", err)
	}
	l.sessions[name] = handle
	return handle, nil
}

func is(err error, code pkcs11.Error) bool { return errors.Is(err, code) }

// slot finds the one slot whose token matches.
func (l *library) slot(token uri) (uint, error) {
	slots, err := l.ctx.GetSlotList(true)
	if err != nil {
		return 0, fmt.Errorf("listing tokens: %w", err)
	}
	matches := func(name, value string) bool { return token[name] == "" || token[name] == value }
	var found []uint
	for _, slot := range slots {
		info, err := l.ctx.GetTokenInfo(slot) // another token's trouble is none of this one's
		if err == nil && matches("token", info.Label) && matches("serial", info.SerialNumber) &&
			matches("model", info.Model) && matches("manufacturer", info.ManufacturerID) {
			found = append(found, slot)
		}
	}
	if len(found) != 1 {
		return 0, fmt.Errorf("%d tokens match, and one must", len(found))
	}
	return found[0], nil
}

// template describes one half of a key.
func template(key uri, class uint, more ...*pkcs11.Attribute) []*pkcs11.Attribute {
	more = append(more, pkcs11.NewAttribute(pkcs11.CKA_CLASS, class), pkcs11.NewAttribute(pkcs11.CKA_KEY_TYPE, keyTypeEdwards))
	if id, ok := key["id"]; ok {
		more = append(more, pkcs11.NewAttribute(pkcs11.CKA_ID, id))
	}
	if label, ok := key["object"]; ok {
		more = append(more, pkcs11.NewAttribute(pkcs11.CKA_LABEL, label))
	}
	return more
}

func (s session) find(key uri, class uint) (pkcs11.ObjectHandle, error) {
	if err := s.FindObjectsInit(s.handle, template(key, class)); err != nil {
		return 0, err
	}
	found, _, err := s.FindObjects(s.handle, 2)
	switch err = errors.Join(err, s.FindObjectsFinal(s.handle)); {
	case err != nil:
		return 0, err
	case len(found) == 0:
		return 0, errors.New("the token has no such Ed25519 key, with both its halves")
	case len(found) > 1:
		return 0, errors.New("the token has several such keys")
	}
	return found[0], nil
}

func (all libraries) generate(key uri) error {
	set := pkcs11.NewAttribute
	public := template(key, pkcs11.CKO_PUBLIC_KEY,
		set(pkcs11.CKA_TOKEN, true), set(pkcs11.CKA_VERIFY, true), set(pkcs11.CKA_EC_PARAMS, curveEd25519))
	private := template(key, pkcs11.CKO_PRIVATE_KEY, set(pkcs11.CKA_TOKEN, true), set(pkcs11.CKA_SIGN, true),
		set(pkcs11.CKA_PRIVATE, true), set(pkcs11.CKA_SENSITIVE, true), set(pkcs11.CKA_EXTRACTABLE, false))
	return all.with(key, func(s session) error {
		_, _, err := s.GenerateKeyPair(s.handle, []*pkcs11.Mechanism{pkcs11.NewMechanism(mechanismEdwardsPair, nil)}, public, private)
		return err
	})
}

func (all libraries) public(key uri) (public keys.Public, err error) {
	err = all.with(key, func(s session) error {
		object, err := s.find(key, pkcs11.CKO_PUBLIC_KEY)
		if err != nil {
			return err
		}
		values, err := s.GetAttributeValue(s.handle, object, []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_EC_POINT, nil)})
		if err != nil {
			return err
		}
		point := values[0].Value
		if len(point) > len(public) { // some tokens wrap it as a DER octet string
			point = bytes.TrimPrefix(point, []byte{0x04, byte(len(public))})
		}
		if len(point) != len(public) {
			return errors.New("the key is not on the curve Ed25519")
		}
		public = keys.Public(point)
		return nil
	})
	return public, err
}

func (all libraries) sign(key uri, message []byte) (signature []byte, err error) {
	err = all.with(key, func(s session) error {
		object, err := s.find(key, pkcs11.CKO_PRIVATE_KEY)
		if err == nil {
			err = s.SignInit(s.handle, []*pkcs11.Mechanism{pkcs11.NewMechanism(mechanismEdDSA, nil)}, object)
		}
		if err == nil {
			signature, err = s.Sign(s.handle, message)
		}
		return err
	})
	return signature, err
}
