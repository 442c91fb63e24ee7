package apiserver

import (
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"pathmesh.example/pathmesh/api/pathmesh/v1/pathmeshv1connect"
)

const (
	// callBudgetSize limits the bytes of the requests and responses of all calls in progress.
	callBudgetSize = 256 << 20
	// callOverheadSize is charged for each call.
	callOverheadSize = 16 << 10
	// maxRequestCharge exceeds the largest valid request. The rest of a larger one is discarded, and takes no memory.
	maxRequestCharge = 2 * maxConfigRequestSize
	// responseTimeout frees the budget of a call whose client does not read.
	responseTimeout = time.Minute
)

// callBudget bounds the memory that clients hold with concurrent calls, incomplete requests and unread responses.
type callBudget struct {
	next     http.Handler
	size     int64
	usedSize atomic.Int64
}

func (b *callBudget) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	call := &budgetedCall{ResponseWriter: response, ReadCloser: request.Body, budget: b}
	defer call.releaseCharges()
	if err := call.addCharge(callOverheadSize); err != nil {
		_ = connect.NewErrorWriter().Write(response, request, err) // The client may be gone.
		return
	}
	switch request.URL.Path {
	case pathmeshv1connect.FlowServiceStreamFlowsProcedure, pathmeshv1connect.FlowServiceWatchFlowsProcedure:
		b.next.ServeHTTP(response, request) // limitBacklogs bounds these.
	default:
		budgeted := *request
		budgeted.Body = call
		b.next.ServeHTTP(call, &budgeted)
	}
}

// budgetedCall is the request body and the response of one call. Only the handler's goroutine may use it.
type budgetedCall struct {
	http.ResponseWriter
	io.ReadCloser
	budget      *callBudget
	chargedSize int64
}

// addCharge returns an error if the budget is exceeded afterwards.
func (c *budgetedCall) addCharge(size int) error {
	c.chargedSize += int64(size)
	if c.budget.usedSize.Add(int64(size)) > c.budget.size {
		return connect.NewError(connect.CodeResourceExhausted,
			fmt.Errorf("the calls in progress exceed the limit of %d MiB; make fewer at once", c.budget.size>>20))
	}
	return nil
}

func (c *budgetedCall) releaseCharges() { c.budget.usedSize.Add(-c.chargedSize) }

func (c *budgetedCall) Read(buffer []byte) (int, error) {
	byteCount, err := c.ReadCloser.Read(buffer)
	if c.chargedSize < maxRequestCharge {
		if err := c.addCharge(byteCount); err != nil {
			return 0, err
		}
	}
	return byteCount, err
}

func (c *budgetedCall) Write(data []byte) (int, error) {
	_ = c.addCharge(len(data)) // The call has taken effect, so only later ones are refused.
	// The response of a remote call is in memory, and supports no deadline.
	_ = http.NewResponseController(c.ResponseWriter).SetWriteDeadline(time.Now().Add(responseTimeout))
	return c.ResponseWriter.Write(data)
}

// Flush implements http.Flusher, which the streams of the reflection service need. Those may be idle afterwards.
func (c *budgetedCall) Flush() {
	controller := http.NewResponseController(c.ResponseWriter)
	_, _ = controller.Flush(), controller.SetWriteDeadline(time.Time{})
}
