package api

import (
	"reflect"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tombola-live/tombola/internal/gateway/webhook"
)

// describeWebhooks adds to the OpenAPI document what gateways send to a platform.
func (s *Server) describeWebhooks() {
	document := s.api.OpenAPI()
	post := func(summary string, sent reflect.Type, answers map[string]*huma.Response) *huma.PathItem {
		operation := &huma.Operation{Summary: summary, Responses: answers, RequestBody: &huma.RequestBody{
			Required: true, Content: map[string]*huma.MediaType{"application/json": {Schema: document.Components.Schemas.Schema(sent, true, "")}},
		}}
		for _, header := range []string{"Webhook-Id", "Webhook-Timestamp", "Webhook-Signature"} {
			operation.Parameters = append(operation.Parameters, &huma.Param{
				Name: header, In: "header", Required: true, Description: "As in Standard Webhooks.", Schema: &huma.Schema{Type: huma.TypeString},
			})
		}
		return &huma.PathItem{Post: operation}
	}
	askedAgain := &huma.Response{Description: "It is asked about again, with the same Webhook-Id."}
	document.Webhooks = map[string]*huma.PathItem{
		"auth": post("Ask whether a broadcast may start", reflect.TypeFor[webhook.Broadcast](), map[string]*huma.Response{
			"2XX": {Description: "It starts."}, "4XX": {Description: "It is refused."},
			"408": askedAgain, "429": askedAgain, "default": askedAgain,
		}),
		"events": post("Report an event, as an array of one", reflect.TypeFor[[]webhook.Event](), map[string]*huma.Response{
			"2XX": {Description: "It is delivered."}, "410": {Description: "It is sent again after a minute."},
			"default": {Description: "It is sent again, and no sooner than Retry-After says."},
		}),
	}
}
