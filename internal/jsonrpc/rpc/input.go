package rpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"
)

const (
	// smallMessageSize is about what a connection costs anyway, so that much of a message needs no reservation.
	smallMessageSize = 16 << 10
	// A message is read in chunks that double between these sizes, so its memory follows the bytes that have arrived.
	minChunkSize = 512
	maxChunkSize = 1 << 20
	// inputBudgetSize is the memory of all requests that are still arriving.
	inputBudgetSize = 16 << 20
	// requestReadTimeout runs from the first byte of a request to its last. It is geth's value for HTTP.
	requestReadTimeout = 30 * time.Second
	// decodedValueSize covers the decoded form of one JSON value, which can have only 2 bytes of text.
	decodedValueSize = 256
	// maxValueCount admits a request of maxRequestSize bytes that lists addresses.
	maxValueCount = 1 << 17
	// replyCopyCount covers the chunks of an upstream's reply, their concatenation and its decoded result.
	replyCopyCount = 3
)

// ErrTooLarge reports a request or an upstream's reply that exceeds a limit.
var ErrTooLarge = errors.New("the message exceeds the limit")

// readChunks returns the content of reader, which may have maxSize bytes. It grows reserved before each allocation.
func readChunks(ctx context.Context, reserved *reservation, reader io.Reader, maxSize int) (chunks [][]byte, size int, err error) {
	var chunk []byte
	for err == nil {
		if len(chunk) == cap(chunk) {
			chunkSize := min(max(size, minChunkSize), maxChunkSize, maxSize+1-size)
			if size >= smallMessageSize {
				if err := reserved.setSize(ctx, size+chunkSize); err != nil {
					return nil, 0, err
				}
			}
			chunks, chunk = append(chunks, chunk), make([]byte, 0, chunkSize)
		}
		var count int
		count, err = reader.Read(chunk[len(chunk):cap(chunk)])
		if chunk, size = chunk[:len(chunk)+count], size+count; size > maxSize {
			err = fmt.Errorf("%w of %d bytes", ErrTooLarge, maxSize)
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, 0, err
	}
	return append(chunks, chunk), size, nil
}

// readRequest reads an HTTP body or a WebSocket message, and reserves its decoded form for the request of ctx.
func (m *endpointMemory) readRequest(ctx context.Context, body io.Reader, setReadDeadline func(time.Time) error) ([]byte, error) {
	account := &memoryAccount{budget: &m.inputBudget}
	defer account.releaseAll()
	readCtx, cancel := context.WithTimeout(ctx, requestReadTimeout)
	defer cancel()
	reserved := &reservation{account: account, limit: inputBudgetSize}
	chunks, size, err := readChunks(readCtx, reserved, &uploadReader{body: body, reserved: reserved, setReadDeadline: setReadDeadline}, maxRequestSize)
	if err != nil && errors.Is(readCtx.Err(), context.DeadlineExceeded) {
		return nil, fmt.Errorf("the request is incomplete after %s: %w", requestReadTimeout, os.ErrDeadlineExceeded)
	} else if err != nil {
		return nil, err
	}
	valueCount := estimateValueCount(chunks)
	if valueCount > maxValueCount {
		return nil, fmt.Errorf("%w of %d JSON values", ErrTooLarge, maxValueCount)
	}
	if decodedSize := max(expansionFactor*size, decodedValueSize*valueCount); decodedSize >= expansionFactor*smallMessageSize {
		if err := createReservation(ctx).setSize(ctx, decodedSize); err != nil {
			return nil, err
		}
	}
	return bytes.Join(chunks, nil), nil
}

// estimateValueCount counts the delimiters that can precede a JSON value, inside strings too.
func estimateValueCount(chunks [][]byte) (count int) {
	for _, chunk := range chunks {
		for _, delimiter := range []byte(",[{") {
			count += bytes.Count(chunk, []byte{delimiter})
		}
	}
	return count
}

// ReadReply passes an upstream's reply to decode, within the memory budget of the request of
// ctx. If decode retains the content, one copy stays reserved until that request ends.
func ReadReply(ctx context.Context, body io.Reader, decode func([]byte) (isRetained bool, err error)) error {
	reserved, retainedSize := createReservation(ctx), 0
	reader := &replyReader{body: body, reserved: reserved}
	defer func() {
		reserved.account.replySize.Add(int64(retainedSize - reader.size))
		_ = reserved.setSize(ctx, min(reserved.size, retainedSize)) // Shrinking cannot fail.
	}()
	chunks, size, err := readChunks(ctx, reserved, reader, maxResponseSize)
	if err == nil && size >= smallMessageSize {
		err = reserved.setSize(ctx, replyCopyCount*size)
	}
	if err != nil {
		return err
	}
	isRetained, err := decode(bytes.Join(chunks, nil))
	if isRetained && err == nil {
		retainedSize = size
	}
	return err
}

// replyReader applies maxResponseSize to all replies of one request together, because a batch reads several at once.
type replyReader struct {
	body     io.Reader
	reserved *reservation
	size     int
}

func (r *replyReader) Read(buffer []byte) (int, error) {
	count, err := r.body.Read(buffer)
	// A reply of the size of a block passes larger ones that wait.
	if r.size += count; r.size > fetchSizeEstimate {
		r.reserved.limit = growthLimit
	}
	// A small reply always passes: it may confirm an effect.
	if r.reserved.account.replySize.Add(int64(count)) > maxResponseSize && r.size > smallMessageSize {
		err = fmt.Errorf("%w of %d bytes for all replies to one request", ErrTooLarge, maxResponseSize)
	}
	return count, err
}

// memoryBody is a request body that has been read.
type memoryBody struct {
	io.ReadCloser
	data []byte
}

// GetBody returns the body of a request that the endpoint passes to a Proxy, without copying or consuming it.
func GetBody(request *http.Request) []byte { return request.Body.(memoryBody).data }

func replaceBody(request *http.Request, body []byte) *http.Request {
	request = request.Clone(request.Context())
	request.Body, request.ContentLength = memoryBody{io.NopCloser(bytes.NewReader(body)), body}, int64(len(body))
	return request
}
