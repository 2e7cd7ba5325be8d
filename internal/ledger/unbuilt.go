package ledger

import api "github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"

// unbuilt answers the methods that no role may call yet.
type unbuilt struct {
	api.UnimplementedCellServiceHandler
	api.UnimplementedReportServiceHandler
	api.UnimplementedLedgerServiceHandler
}
