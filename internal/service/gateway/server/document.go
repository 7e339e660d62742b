package server

import (
	"encoding"
	"fmt"
	"maps"
	"net/http"
	"path"
	"reflect"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/messages"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const overview = `One processor's way to the ledger. Give every transfer an idempotency key of your own, and send it until
the answer is committed or conflict: a key is logged once, however often and through whichever gateway it is sent, and
always gets its first outcome. Errors are RFC 9457 problems with a stable code. After 429 and 503, wait for Retry-After
and send the same again. Every answer has an X-Request-ID, which is the request's own if it has a plain one.`

// publicTag groups the calls that need no token. Every other call is grouped by the scope that it needs.
const publicTag = "public"

// Document returns the OpenAPI document that every gateway serves.
func Document() ([]byte, error) {
	return new(Server).describe(http.NewServeMux()).MarshalJSON()
}

// describe registers every call, and returns the document that is made from the handlers' types.
func (s *Server) describe(mux *http.ServeMux) *huma.OpenAPI {
	a := humago.New(mux, apiConfig())
	s.routes(router{a, s})
	document := a.OpenAPI()
	document.Paths["/v1/events"].Get.Responses["200"].Content = content[api.Event](document, "text/event-stream")
	xml := content[string](document, messages.MediaType)
	document.Paths[messages.Path].Post.RequestBody.Content = xml
	document.Paths[messages.Path].Post.Responses["200"].Content = xml
	for _, parameter := range document.Paths[messages.Path].Post.Parameters {
		parameter.Schema = &huma.Schema{Type: huma.TypeString, Default: messages.DefaultWait} // its only one is wait
	}
	delivered := document.Paths[messages.Path].Get.Responses
	delivered["200"].Content = xml
	delivered["204"] = &huma.Response{Description: "None came in time.", Headers: delivered["200"].Headers}
	document.Paths[messages.StatementsPath+"{account}"].Get.Responses["200"].Content = xml
	schemas := document.Components.Schemas
	for name, schema := range schemas.Map() {
		describeFields(schema, schemas.TypeFromRef(schemaPrefix+name))
	}
	return document
}

const schemaPrefix = "#/components/schemas/"

func apiConfig() huma.Config {
	c := huma.DefaultConfig("Tidewater gateway", "1")
	c.Info.Description = overview
	c.Info.License = &huma.License{Name: "Apache 2.0", Identifier: "Apache-2.0"}
	c.Servers = []*huma.Server{{URL: ".", Description: "The gateway that served this document."}}
	c.Tags = []*huma.Tag{
		{Name: string(tokens.Pay), Description: "Calls that move money. They need a token with the scope pay."},
		{Name: string(tokens.Read), Description: "The processor's own business. These need the scope read."},
		{Name: string(tokens.Administer), Description: "Accounts, keys and the roster. These need the scope administer."},
		{Name: publicTag, Description: "Calls that need no token, and show no payment."},
	}
	c.Components.SecuritySchemes = map[string]*huma.SecurityScheme{
		"token": {Type: "http", Scheme: "bearer", Description: "Make one with: tidewater token add."},
	}
	c.Components.Schemas = huma.NewMapRegistry(schemaPrefix, schemaName)
	c.Components.Schemas.RegisterTypeAlias(reflect.TypeFor[proof.Receipt](), reflect.TypeFor[api.Receipt]())
	c.Components.Schemas.RegisterTypeAlias(reflect.TypeFor[call.Results](), reflect.TypeFor[api.Results]())
	c.Components.Schemas.RegisterTypeAlias(reflect.TypeFor[proof.Proved](), reflect.TypeFor[api.Receipt]())
	c.CreateHooks, c.DocsPath, c.SchemasPath = nil, "", "" // no links in answers, and no page that loads scripts from elsewhere
	c.RejectUnknownQueryParameters = true                  // a misspelt min_position must not give a stale read
	format := huma.Format{Marshal: call.WriteJSON}
	c.Formats = map[string]huma.Format{"application/json": format, "json": format}
	return c
}

// schemaName sets the parts of a proof apart from the API's own types, since some have the same names.
func schemaName(t reflect.Type, hint string) string {
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	name := huma.DefaultSchemaNamer(t, hint)
	if path.Base(t.PkgPath()) == "api" {
		return name
	}
	return "Proof" + name
}

// describeFields adds to a struct's schema what the framework cannot see in its type.
func describeFields(schema *huma.Schema, t reflect.Type) {
	for _, field := range reflect.VisibleFields(t) {
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		property := schema.Properties[name]
		if property == nil {
			continue
		}
		switch {
		case slices.Contains(strings.Split(options, ","), "string"):
			*property = huma.Schema{Type: huma.TypeString, Pattern: "^-?[0-9]+$", Description: property.Description}
		case field.Type.Kind() == reflect.Pointer && property.Ref != "" && options == "":
			*property = huma.Schema{AnyOf: []*huma.Schema{{Ref: property.Ref}, {Type: "null"}}}
		case field.Type == reflect.TypeFor[api.Code]():
			for _, code := range slices.Sorted(maps.Keys(api.Statuses)) {
				property.Enum = append(property.Enum, string(code))
			}
		case field.Type == reflect.TypeFor[ledger.Kind]() && property.Enum == nil:
			property.Enum = namesOfAll[ledger.Kind]()
		case name == "outcome" && property.Enum == nil:
			property.Enum = namesOfAll[ledger.Outcome]()
		}
		property.PrecomputeMessages()
	}
}

// namesOfAll lists the values of one of the ledger's enumerations, which are those that it can read back.
func namesOfAll[T ~uint8, P interface {
	*T
	encoding.TextUnmarshaler
}]() (names []any) {
	for n := range 256 {
		name := fmt.Sprint(T(n))
		if P(new(T)).UnmarshalText([]byte(name)) == nil {
			names = append(names, name)
		}
	}
	return names
}

// describeRefusals documents the problems that any call may give.
func describeRefusals(document *huma.OpenAPI, op *huma.Operation) {
	problem := content[api.Problem](document, "application/problem+json")
	op.Responses = map[string]*huma.Response{
		"4XX":     {Description: "The request was refused, and none of it was submitted.", Content: problem},
		"503":     {Description: "The gateway cannot answer yet. Nothing was submitted.", Content: problem},
		"default": {Description: "The gateway failed. The same request is safe to send again.", Content: problem},
	}
}

func content[T any](document *huma.OpenAPI, mediaType string) map[string]*huma.MediaType {
	schema := document.Components.Schemas.Schema(reflect.TypeFor[T](), true, "")
	return map[string]*huma.MediaType{mediaType: {Schema: schema}}
}
