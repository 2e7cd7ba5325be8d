package library

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// PathPrefix begins the path of every call. Each is a POST of JSON.
const PathPrefix = "/library/1/"

const (
	fileCall, listCall, describeCall, deleteCall, storageCall = "file", "list", "describe", "delete", "storage"
	claimClipCall, fillClipCall                               = "claim-clip", "fill-clip"
	currentCall, thumbnailCall, liveThumbnailCall             = "current", "thumbnail", "live-thumbnail"
	orphansCall, sourceFileCall                               = "orphans", "source-file"
	// fileHeader has the JSON of a File, whose bytes are the body.
	fileHeader      = "Tombola-File"
	maxRequestBytes = 4 << 10
	// filesAtOnce bounds the memory that viewers take from recording. A gateway has sendTimeout to read each.
	filesAtOnce   = 64
	sourcesAtOnce = 16
	sendTimeout   = 5 * time.Second
)

// Handler serves a Client's calls. roleOf returns the role of the key that made a request.
func (l *Library) Handler(roleOf func(*http.Request) proof.Role) http.Handler {
	forGateways := http.NewServeMux()
	forGateways.Handle("POST "+PathPrefix+fileCall, limited(filesAtOnce, serve(l.file, sendFile)))
	forGateways.Handle("POST "+PathPrefix+currentCall, serve(l.current, sendJSON))
	forGateways.Handle("POST "+PathPrefix+thumbnailCall, limited(filesAtOnce, serve(l.thumbnail, sendFile)))
	forGateways.Handle("POST "+PathPrefix+liveThumbnailCall, serve(l.liveThumbnail, sendFile))
	forAdmins := http.NewServeMux()
	forAdmins.Handle("POST "+PathPrefix+currentCall, serve(l.currentToClip, sendJSON))
	forAdmins.Handle("POST "+PathPrefix+listCall, serve(l.list, sendJSON))
	forAdmins.Handle("POST "+PathPrefix+describeCall, serve(l.describe, sendJSON))
	forAdmins.Handle("POST "+PathPrefix+deleteCall, serve(l.delete, sendJSON))
	forAdmins.Handle("POST "+PathPrefix+orphansCall, serve(l.orphans, sendJSON))
	forAdmins.Handle("POST "+PathPrefix+storageCall, serve(l.storage, sendJSON))
	forAdmins.Handle("POST "+PathPrefix+claimClipCall, serve(l.claimClip, sendJSON))
	forAdmins.Handle("POST "+PathPrefix+fillClipCall, serve(l.fillClip, sendJSON))
	forAdmins.Handle("POST "+PathPrefix+sourceFileCall, limited(sourcesAtOnce, serve(l.sourceFile, sendFile)))
	forAdmins.Handle("/", forGateways)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch roleOf(r) {
		case proof.RoleAdmin:
			forAdmins.ServeHTTP(w, r)
		case proof.RoleGateway:
			forGateways.ServeHTTP(w, r)
		default:
			http.Error(w, "only an admin or a gateway may read recordings here", http.StatusForbidden)
		}
	})
}

func limited(most int64, next http.Handler) http.HandlerFunc {
	slots := semaphore.NewWeighted(most)
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), sendTimeout)
		defer cancel()
		if slots.Acquire(ctx, 1) != nil {
			http.Error(w, "the recorder has too many viewers, or its store is slow", http.StatusServiceUnavailable)
			return
		}
		defer slots.Release(1)
		next.ServeHTTP(w, r)
	}
}

func serve[In, Out any](do func(context.Context, In) (Out, error), send func(http.ResponseWriter, Out)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var in In
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestBytes)).Decode(&in); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		switch out, err := do(r.Context(), in); {
		case err == nil:
			send(w, out)
		case errors.Is(err, recording.ErrNotFound), errors.Is(err, errNoFile), errors.Is(err, ErrWithdrawn):
			http.Error(w, err.Error(), http.StatusGone) // A 404 would also come from a recorder that lacks the call.
		case errors.As(err, new(InvalidError)):
			http.Error(w, err.Error(), http.StatusUnprocessableEntity)
		case errors.Is(err, ErrDamaged):
			http.Error(w, err.Error(), http.StatusConflict)
		case errors.Is(err, recording.ErrKept):
			http.Error(w, err.Error(), http.StatusLocked)
		case errors.Is(err, recording.ErrInaccessible):
			http.Error(w, err.Error(), http.StatusFailedDependency)
		case errors.As(err, new(unableError)):
			http.Error(w, err.Error(), http.StatusTooManyRequests)
		default:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	}
}

// sendJSON and sendFile fail only if the caller has left.
func sendJSON[T any](w http.ResponseWriter, answer T) { _ = json.NewEncoder(w).Encode(answer) }

func sendFile(w http.ResponseWriter, file File) {
	description, _ := json.Marshal(file)
	w.Header().Set(fileHeader, string(description))
	w.Header().Set("Content-Length", strconv.Itoa(len(file.Body)))
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(sendTimeout))
	_, _ = w.Write(file.Body)
}
