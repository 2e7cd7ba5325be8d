package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

var (
	apiSeed  = flag.Uint64("api-seed", 1, "the seed of the calls that have several odd fields")
	apiMixes = flag.Int("api-mixes", 5, "how many such calls each operation of the API gets")
)

// oddValues has JSON for each type or format of a field.
var oddValues = map[string][]string{
	"integer":   {"0", "1", "-1", "2147483647", "-2147483648", "4294967295", "4611686018427387904", "18446744073709551615", "1e3"},
	"number":    {"0", "-0.0", "5e-324", "4", "-1", "9.3e9", "9.3e15", "1.7e308", "-1.7e308", "NaN"},
	"boolean":   {"true", "false"},
	"date-time": {`"9999-12-31T23:59:59-23:59"`, `"0000-01-01T00:00:00+23:59"`, `"0001-01-01T00:00:00Z"`, `"1969-12-31T23:59:59.999999999Z"`, `"2263-01-01T00:00:00+24:60"`},
	"string": {
		`""`, `"\u0000"`, `"\ud800"`, `"../.."`, `"%zz%s"`, `"-1"`, `"18446744073709551616"`, `"9999-12-31T23:59:59-23:59"`, `"` + strings.Repeat("é", 32) + `"`, `"` + strings.Repeat("a", 4000) + `"`,
		`"e30.eyJleHAiOjFlMzA4fQ."`, `"a:2160:50000:240"`, `"a:4294967295:4294967295:4294967295"`, `"srt://[::1%25]:65536?latency=4294967295"`, `"https://*."`, `"news.ffffffffffffffff.18446744073709551615"`,
	},
	"object": {"{}", `{"": ""}`, `{"a": ` + strings.Repeat("[", 5000) + strings.Repeat("]", 5000) + "}"},
}

// goodValues takes a call past its other fields' checks. A name with an operation before it is for that one alone.
var goodValues = map[string]string{
	"name": `"news"`, "account": `"acme"`, "channel": `"news"`, "seconds": "10", "amount": "1", "scopes": `["read"]`, "data": `"a"`, "reason": `"a"`, "start": "0",
	"url": `"rtmp://127.0.0.1:1/live/key"`, "revokePlaybackToken id": `"viewer"`,
	"createClip channel": `"film"`, "startAdBreak name": `"film"`, "postMetadata name": `"film"`, "listRecordings name": `"film"`, "listClips name": `"film"`, "listBroadcasts name": `"film"`,
}

// An apiField is a parameter, or a path into a body, with the values to try there.
type apiField struct {
	in     string
	path   []string
	values []string
}

// fieldsOf returns a schema's own field, and all of those within it.
func fieldsOf(document, schema object, in string, path ...string) (fields []apiField) {
	if reference, ok := schema["$ref"].(string); ok {
		schema = document["components"].(object)["schemas"].(object)[reference[strings.LastIndex(reference, "/")+1:]].(object)
	}
	own := apiField{in, path, slices.Concat(oddValues[fmt.Sprint(schema["type"])], oddValues[fmt.Sprint(schema["format"])], []string{"null", "[]"})}
	choices, _ := schema["enum"].([]any)
	for _, choice := range choices {
		own.values = append(own.values, fmt.Sprintf("%q", choice))
	}
	if items, ok := schema["items"].(object); ok {
		for _, item := range fieldsOf(document, items, in)[0].values {
			own.values = append(own.values, "["+item+"]")
		}
	}
	properties, _ := schema["properties"].(object)
	for _, name := range slices.Sorted(maps.Keys(properties)) {
		fields = append(fields, fieldsOf(document, properties[name].(object), in, append(slices.Clone(path), name)...)...)
	}
	return append([]apiField{own}, fields...)
}

// An apiOperation has the fields that a call must have, and all that it may.
type apiOperation struct {
	id, method, path string
	required, fields []apiField
}

func operationsOf(document object) (all []apiOperation) {
	for path, methods := range document["paths"].(object) {
		for method, described := range methods.(object) {
			described := described.(object)
			o := apiOperation{id: described["operationId"].(string), method: strings.ToUpper(method), path: path}
			parameters, _ := described["parameters"].([]any)
			for _, p := range parameters {
				field := fieldsOf(document, p.(object)["schema"].(object), p.(object)["in"].(string), p.(object)["name"].(string))
				if o.fields = append(o.fields, field...); p.(object)["required"] == true {
					o.required = append(o.required, field...)
				}
			}
			body, _ := described["requestBody"].(object)
			content, _ := body["content"].(object)
			for _, kind := range content {
				schema := kind.(object)["schema"].(object)
				name, _ := schema["$ref"].(string)
				whole, _ := document["components"].(object)["schemas"].(object)[name[strings.LastIndex(name, "/")+1:]].(object)
				required, _ := whole["required"].([]any)
				for _, field := range fieldsOf(document, schema, "body") {
					if o.fields = append(o.fields, field); len(field.path) == 1 && (slices.Contains(required, any(field.path[0])) || goodValues[o.id+" "+field.path[0]] != "") {
						o.required = append(o.required, field)
					}
				}
			}
			all = append(all, o)
		}
	}
	slices.SortFunc(all, func(a, b apiOperation) int { return strings.Compare(a.id, b.id) })
	return all
}

// line returns a call with good values, and then the first of each of the odd fields'. serial keeps names and references apart.
func (o apiOperation) line(serial int, odd ...apiField) (target, body string) {
	path, query, members := o.path, url.Values{}, map[string]string{}
	for i, field := range slices.Concat(o.required, odd) {
		value, name := field.values[0], strings.Join(field.path, ".")
		if i < len(o.required) {
			value = o.goodValue(serial, field.in, name)
		}
		text := value
		_ = json.Unmarshal([]byte(value), &text) // Any but a string stays as it is.
		switch {
		case field.in == "path":
			members["{"+name+"}"] = url.PathEscape(text)
		case field.in == "query":
			query.Set(name, text)
		case len(field.path) == 0:
			body = value
		default:
			for _, inner := range slices.Backward(field.path[1:]) {
				value = fmt.Sprintf("{%q: %s}", inner, value)
			}
			members[field.path[0]] = value
		}
	}
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(members)) {
		if strings.HasPrefix(name, "{") {
			path = strings.Replace(path, name, members[name], 1)
		} else {
			pairs = append(pairs, fmt.Sprintf("%q: %s", name, members[name]))
		}
	}
	if body == "" {
		body = "{" + strings.Join(pairs, ", ") + "}"
	}
	return path + "?" + query.Encode(), body
}

func (o apiOperation) goodValue(serial int, in, name string) string {
	switch value := goodValues[o.id+" "+name]; {
	case value != "":
		return value
	case in == "path" && name == "name" && strings.HasPrefix(o.path, "/v1/accounts"):
		return `"acme"`
	case in == "body" && name == "name", goodValues[name] == "":
		return fmt.Sprintf(`"n%d"`, serial)
	}
	return goodValues[name]
}

// try returns the status of a call, which must not be the API's own failure.
func (b backend) try(method, target, body string) int {
	for {
		request, err := http.NewRequestWithContext(bounded(b.t), method, b.url+target, strings.NewReader(body))
		require.NoError(b.t, err)
		request.Header.Set("Authorization", "Bearer "+b.token)
		response, err := http.DefaultTransport.RoundTrip(request)
		require.NoError(b.t, err, "%s %.200s %.200s", method, target, body)
		text, err := io.ReadAll(response.Body)
		require.NoError(b.t, err)
		require.NoError(b.t, response.Body.Close())
		if status := response.StatusCode; status != http.StatusTooManyRequests {
			isJSON := strings.Contains(response.Header.Get("Content-Type"), "json")
			assert.True(b.t, status != http.StatusInternalServerError && (!isJSON || json.Valid(text)), "%s %.200s %.200s: %d %.200s", method, target, body, status, text)
			return status
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func TestNoValueOfAnyFieldEndsOrFillsTheAPI(t *testing.T) {
	t.Parallel()
	n := startRecordingNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Recorders: 1})
	playFilm(t, 0, 100, "-f", "flv", n.createChannel("film", "--recording", "automatic", "--ladder", "240p:240:400").RTMPURL)
	n.awaitNewestRecording("film", func(r manage.Recording) bool { return r.Segments >= 2 })
	root, pid := n.startAPI()
	random := rand.New(rand.NewPCG(*apiSeed, 0))
	root.call(201, `POST /v1/accounts {"name": "acme"}`)
	root.call(201, `POST /v1/channels {"name": "news", "account": "acme"}`)
	calls, accepted := 0, 0
	for _, o := range operationsOf(root.call(200, "GET /openapi.json")) {
		// Each token has a burst of calls of its own.
		staff := root.withToken(fmt.Sprintf(`{"name": %q, "scopes": ["read", "channels", "moderate", "accounts", "money", "tokens"]}`, strings.ToLower(o.id)))
		customer := root.withToken(fmt.Sprintf(`{"name": "of-%s", "scopes": ["read", "channels"], "account": "acme"}`, strings.ToLower(o.id)))
		try := func(b backend, odd ...apiField) {
			calls++
			if target, body := o.line(calls, odd...); b.try(o.method, target, body) < http.StatusMultipleChoices {
				accepted++
			}
		}
		for _, field := range o.fields {
			for ; len(field.values) > 0; field.values = field.values[1:] {
				try(staff, field)
			}
		}
		for range *apiMixes * min(len(o.fields), 1) {
			var odd []apiField
			for range 1 + random.IntN(3) {
				field := o.fields[random.IntN(len(o.fields))]
				field.values = field.values[random.IntN(len(field.values)):]
				odd = append(odd, field)
			}
			try([]backend{staff, customer}[random.IntN(2)], odd...)
		}
	}
	t.Logf("%d calls, of which %d were accepted; the API has held %d MB", calls, accepted, peakMB(t, pid))
	require.Greater(t, accepted, 300)
	require.Less(t, peakMB(t, pid), 200)
	for _, list := range []string{"accounts", "channels?limit=1000", "tokens", "usage", "fund", "channels/news/moderations"} {
		root.call(200, "GET /v1/"+list) // What was accepted can be shown, and the ledger is up.
	}
}

func TestEveryChangeOfACustomerIsPaced(t *testing.T) {
	t.Parallel()
	root := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 1}).serveAPI()
	root.call(201, `POST /v1/accounts {"name": "acme"}`)
	root.call(201, `POST /v1/channels {"name": "news", "account": "acme"}`)
	customer := root.withToken(`{"name": "customer", "scopes": ["read", "channels"], "account": "acme"}`)
	for _, line := range []string{
		`PATCH /v1/channels/news {"meta": {"n": "%d"}}`, `PATCH /v1/accounts/acme/defaults {"on_demand": true}`, `DELETE /v1/channels/news/restreams/%d `,
		`POST /v1/channels/news/restreams {"url": "rtmp://127.0.0.1:1/live/key"}`,
	} {
		for i := 0; ; i++ {
			parts := strings.SplitN(strings.ReplaceAll(line, "%d", fmt.Sprint(i)), " ", 3)
			if customer.try(parts[0], parts[1], parts[2]) == http.StatusConflict {
				break
			}
			require.Less(t, i, 5000, line)
		}
	}
}
