package rpc

import (
	"errors"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/retry"
)

// configurationErrorTexts identify the connection failures that a wrong address or certificate
// causes. gRPC reports every connection failure as Unavailable, and keeps only the text of its cause.
var configurationErrorTexts = []string{
	"missing port in address", "too many colons in address", "invalid port", "unknown port", " ']' in address", " '[' in address",
	"x509: ", "remote error: tls: ", "does not look like a TLS handshake", "looked like an HTTP/1.1 header",
}

// IsConfigurationError reports whether a gRPC call failed because of its address, a certificate or a permission.
func IsConfigurationError(err error) bool {
	switch failure := status.Convert(err); failure.Code() {
	case codes.Unauthenticated, codes.PermissionDenied, codes.Unimplemented:
		return true
	case codes.Unavailable:
		return slices.ContainsFunc(configurationErrorTexts, func(text string) bool { return strings.Contains(failure.Message(), text) })
	default:
		return false
	}
}

// ConvertError returns the error of a gRPC call without its status code. It is permanent for a configuration error.
func ConvertError(err error) error {
	converted := errors.New(status.Convert(err).Message())
	if IsConfigurationError(err) || retry.IsPermanent(err) {
		return retry.MarkPermanent(converted)
	}
	return converted
}
