package ingest

import (
	"net/http"

	"github.com/tombola-live/tombola/internal/protocol/push"
)

// A SessionRequest is a sender's at the URL of its WHIP session. It may come to any ingest process.
type SessionRequest struct {
	// Run names the process that has the session.
	Run    string `json:"run"`
	Secret string `json:"secret"`
	// Ends asks for the session's end. Any other request asks why it has ended.
	Ends bool `json:"ends,omitempty"`
}

// A SessionAnswer is an HTTP status, with its cause if that is an error.
type SessionAnswer struct {
	Status int    `json:"status"`
	Cause  string `json:"cause,omitempty"`
	// Code is that of a refusal.
	Code string `json:"code,omitempty"`
}

// SessionEndedBy says why a session has ended.
func SessionEndedBy(cause error) SessionAnswer {
	kind := kindOf(cause)
	return SessionAnswer{Status: kind.status, Cause: cause.Error(), Code: kind.code}
}

// Send answers the sender.
func (a SessionAnswer) Send(w http.ResponseWriter) {
	if a.Code != "" {
		w.Header().Set(push.HeaderRefusal, a.Code)
	}
	if a.Status >= http.StatusBadRequest {
		http.Error(w, a.Cause, a.Status)
	} else {
		w.WriteHeader(a.Status)
	}
}
