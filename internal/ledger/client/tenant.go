package client

import (
	"context"

	"connectrpc.com/connect"
)

// TenantHeader says that an admin's key makes a call for a platform's customer, whose limits and pace then apply.
const TenantHeader = "Tombola-Tenant"

type tenantKey struct{}

// ForTenant returns a context in which every call is a customer's, whatever its request says.
func ForTenant(ctx context.Context) context.Context { return context.WithValue(ctx, tenantKey{}, true) }

// IsForTenant reports whether a context is from ForTenant.
func IsForTenant(ctx context.Context) bool { return ctx.Value(tenantKey{}) != nil }

func markTenant(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if IsForTenant(ctx) {
			request.Header().Set(TenantHeader, "1")
		}
		return next(ctx, request)
	}
}
