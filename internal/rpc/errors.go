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
var configurationErrorTexts = append([]string{
	"x509: ", "remote error: tls: ", "does not look like a TLS handshake", "looked like an HTTP/1.1 header",
}, malformedAddressTexts...)

var malformedAddressTexts = []string{
	"missing port in address", "too many colons in address", "invalid port", "unknown port", " ']' in address", " '[' in address",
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

const wrongNodeText = "the call has reached the wrong node"

// NewWrongNodeError refuses a call to address, which is that of another node than nodeID.
func NewWrongNodeError(address string, nodeID uint32) error {
	return status.Errorf(codes.Unavailable, "%s: %s leads to node %d", wrongNodeText, address, nodeID)
}

// IsWrongNodeError reports whether a call failed with NewWrongNodeError. Only a new connection resolves the host name again.
func IsWrongNodeError(err error) bool {
	return status.Code(err) == codes.Unavailable && strings.HasPrefix(status.Convert(err).Message(), wrongNodeText)
}

// ConvertError returns the error of a gRPC call without its status code. It is permanent for a configuration error.
func ConvertError(err error) error {
	converted := errors.New(status.Convert(err).Message())
	if IsConfigurationError(err) || retry.IsPermanent(err) {
		return retry.MarkPermanent(converted)
	}
	return converted
}
