package sim

import (
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file finds the kinds of message and their fields by reflection, so that the search covers new ones unasked.

// kind is a type of message.
type kind struct {
	name   string
	typ    reflect.Type // the struct
	fields []field
	// weight is its share of the moves. Those of agreement have most, and requests and their answers least.
	weight int
}

// field is a place in a message, as deep as it may lie. A path through a list leads into all of its elements.
type field struct {
	path string
	name string // the path's last part
	typ  reflect.Type
	hops int // pointers and lists on the way
}

const maxHops = 2

var (
	bundleType   = reflect.TypeFor[*ledger.Bundle]()
	protocolType = reflect.TypeFor[ledger.Protocol]()
)

// kinds has all but Relay, which any move may wrap round its message.
var kinds = sync.OnceValue(func() (all []*kind) {
	for _, m := range wire.Kinds() {
		if _, relay := m.(*wire.Relay); relay {
			continue
		}
		k := &kind{name: wire.Name(m), typ: reflect.TypeOf(m).Elem(), weight: 4}
		switch k.fields = fieldsOf(k.typ, "", 0); {
		case k.has("Request"):
			k.weight = 1
		case k.has("View"):
			k.weight = 16
		}
		all = append(all, k)
	}
	return all
})

func kindNamed(name string) *kind {
	if i := slices.IndexFunc(kinds(), func(k *kind) bool { return k.name == name }); i >= 0 {
		return kinds()[i]
	}
	return nil
}

func (k *kind) field(path string) *field {
	if i := slices.IndexFunc(k.fields, func(f field) bool { return f.path == path }); i >= 0 {
		return &k.fields[i]
	}
	return nil
}

func (k *kind) has(path string) bool { return k.field(path) != nil }

// ownFields lists a struct's exported fields, with those of embedded structs in their place.
func ownFields(t reflect.Type) []reflect.StructField {
	if fields, known := ownFieldsOf.Load(t); known {
		return fields.([]reflect.StructField)
	}
	fields := slices.DeleteFunc(reflect.VisibleFields(t), func(f reflect.StructField) bool {
		return !f.IsExported() || f.Anonymous && f.Type.Kind() == reflect.Struct
	})
	ownFieldsOf.Store(t, fields)
	return fields
}

var ownFieldsOf sync.Map

func fieldsOf(t reflect.Type, prefix string, hops int) (fields []field) {
	switch {
	case hops > maxHops || t == bundleType: // a bundle is signed by its processor, and so is replaced as a whole
	case t.Kind() == reflect.Slice && t.Elem().Kind() == reflect.Pointer && t.Elem() != bundleType:
		return fieldsOf(t.Elem().Elem(), prefix, hops+1)
	case t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice:
		return fieldsOf(t.Elem(), prefix, hops+1)
	case t.Kind() == reflect.Struct:
		for _, f := range ownFields(t) {
			if f.Type.Kind() != reflect.Struct {
				fields = append(fields, field{prefix + f.Name, f.Name, f.Type, hops})
			}
			fields = append(fields, fieldsOf(f.Type, prefix+f.Name+".", hops)...)
		}
	}
	return fields
}

// copyOf returns a shallow copy of what a pointer points to.
func copyOf(pointer reflect.Value) reflect.Value {
	copied := reflect.New(pointer.Type().Elem())
	copied.Elem().Set(pointer.Elem())
	return copied
}

// reach calls change for each place that a path leads to. Messages are shared, so it copies all that it passes through.
func reach(v reflect.Value, path string, change func(reflect.Value)) {
	switch {
	case path == "":
		change(v)
	case v.Kind() == reflect.Pointer:
		if !v.IsNil() {
			v.Set(copyOf(v))
			reach(v.Elem(), path, change)
		}
	case v.Kind() == reflect.Slice:
		v.Set(reflect.AppendSlice(reflect.Zero(v.Type()), v))
		for i := range v.Len() {
			reach(v.Index(i), path, change)
		}
	default:
		name, rest, _ := strings.Cut(path, ".")
		reach(v.FieldByName(name), rest, change)
	}
}

// topic returns the instance and the phase that a message is about, as far as it has them.
func topic(m wire.Message) (instance proof.Instance, phase proof.Phase, ok bool) {
	if d, isDraft := m.(*wire.Draft); isDraft {
		return proof.Instance{Committee: proof.Fleet, Term: d.Header.Height}, proof.Prepare, true
	}
	v := reflect.ValueOf(m).Elem()
	if f := v.FieldByName("Phase"); f.IsValid() {
		phase = proof.Phase(f.Uint())
	}
	if f := v.FieldByName("Instance"); f.IsValid() {
		instance, ok = f.Interface().(proof.Instance)
	}
	return instance, phase, ok
}

// wellFormed reports whether a message would get through the decoder.
func wellFormed(m wire.Message) (ok bool) {
	defer func() { ok = recover() == nil && ok }() // encoding panics on a missing part
	_, err := wire.Decode(wire.Append(nil, withoutPayloads(m)))
	return err == nil
}

// withoutPayloads spares the check of bundles, which are well formed as they are made, and costly to decode.
func withoutPayloads(m wire.Message) wire.Message {
	if len(wire.Bundles(m)) == 0 {
		return m
	}
	bare := copyOf(reflect.ValueOf(m))
	for _, f := range kindNamed(wire.Name(m)).fields {
		if f.typ == reflect.SliceOf(bundleType) {
			reach(bare.Elem(), f.path, func(list reflect.Value) {
				list.Set(reflect.ValueOf(slices.Repeat([]*ledger.Bundle{{}}, list.Len())))
			})
		}
	}
	return bare.Interface().(wire.Message)
}
