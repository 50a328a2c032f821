package server

import (
	"net/http"

	"google.golang.org/grpc/codes"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

type statusCodes struct {
	grpc codes.Code
	http int
}

// refusalCodes maps the cause of the outcome not applied.
var refusalCodes = map[onelogv1.ErrorCode]statusCodes{
	onelogv1.ErrorCode_ERROR_CODE_INVALID:              {codes.InvalidArgument, http.StatusBadRequest},
	onelogv1.ErrorCode_ERROR_CODE_TOO_LARGE:            {codes.InvalidArgument, http.StatusRequestEntityTooLarge},
	onelogv1.ErrorCode_ERROR_CODE_NOT_INTEGER:          {codes.FailedPrecondition, http.StatusBadRequest},
	onelogv1.ErrorCode_ERROR_CODE_OVERFLOW:             {codes.OutOfRange, http.StatusBadRequest},
	onelogv1.ErrorCode_ERROR_CODE_IDEMPOTENCY_MISMATCH: {codes.AlreadyExists, http.StatusUnprocessableEntity},
	onelogv1.ErrorCode_ERROR_CODE_CANCELLED:            {codes.Aborted, http.StatusConflict},
	onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED:    {codes.PermissionDenied, http.StatusForbidden},
	onelogv1.ErrorCode_ERROR_CODE_OVERLOADED:           {codes.ResourceExhausted, http.StatusTooManyRequests},
}

// getStatusCodes maps a response whose outcome is not applied.
func getStatusCodes(response *onelogv1.Response) statusCodes {
	switch response.Outcome {
	case request.ConditionFailed:
		return statusCodes{codes.OK, http.StatusPreconditionFailed}
	case request.NotApplied:
		if mapped, found := refusalCodes[response.Error.GetCode()]; found {
			return mapped
		}
		return statusCodes{codes.Unavailable, http.StatusServiceUnavailable}
	default:
		return statusCodes{codes.Unknown, http.StatusGatewayTimeout}
	}
}
