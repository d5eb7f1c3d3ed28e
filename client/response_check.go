package client

import parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"

// checkReadResponse returns errMalformedResponse if response lacks what an idempotent request must yield.
func checkReadResponse(request *parakvv1.Request, response *parakvv1.Response) error {
	isComplete := true
	switch body := request.Body.(type) {
	case *parakvv1.Request_Get:
		isComplete = len(response.GetGet().GetRows()) == len(body.Get.Keys)
	case *parakvv1.Request_Scan:
		isComplete = response.GetScan().GetReadTimestamp() != 0
	case *parakvv1.Request_OpenSnapshot:
		isComplete = response.GetOpenSnapshot().GetReadTimestamp() != 0
	case *parakvv1.Request_GetOutcome:
		_, err := convertOutcome(response.GetGetOutcome())
		return err
	}
	if !isComplete {
		return errMalformedResponse
	}
	return nil
}
