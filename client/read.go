package client

import (
	"context"
	"iter"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// Get returns the newest state of key. An absent key is not an error; see
// Row.Exists.
func (db *DB) Get(ctx context.Context, key []byte) (Row, error) {
	return takeOnlyRow(db.GetMany(ctx, key))
}

// GetMany returns one row per key, in order, from one consistent snapshot that
// includes every transaction acknowledged before the call.
func (db *DB) GetMany(ctx context.Context, keys ...[]byte) ([]Row, error) {
	return db.getRows(ctx, keys, 0)
}

// Scan iterates over the existing keys of span in one consistent snapshot. It
// fetches pages as needed, and ends after yielding an error.
func (db *DB) Scan(ctx context.Context, span Span, options ScanOptions) iter.Seq2[Row, error] {
	return iteratePages(ctx, span, options, db.ScanPage, fetchAhead)
}

// ScanPage returns one page of a scan.
func (db *DB) ScanPage(ctx context.Context, span Span, options ScanOptions) (Page, error) {
	return db.scanPage(ctx, span, options, 0)
}

// getRows reads the newest values if timestamp is zero.
func (db *DB) getRows(ctx context.Context, keys [][]byte, timestamp Timestamp) ([]Row, error) {
	if err := validateKeys(keys); err != nil || len(keys) == 0 {
		return nil, err
	}
	ctx, cancel := ensureDeadline(ctx, db.config.RequestTimeout)
	defer cancel()
	// The result at a fixed timestamp is final without settling.
	if timestamp == 0 {
		if err := db.settleAmbiguous(ctx, keys, nil); err != nil {
			return nil, err
		}
	}
	response, err := db.sendIdempotent(ctx, attemptState{}, &parakvv1.Request{
		Body: &parakvv1.Request_Get{Get: &parakvv1.GetRequest{Keys: keys, ReadTimestamp: uint64(timestamp)}},
	})
	if err != nil {
		return nil, err
	}
	return convertGetResponse(response.GetGet(), len(keys))
}

// scanPage reads the newest values if timestamp is zero and there is no page token.
func (db *DB) scanPage(ctx context.Context, span Span, options ScanOptions, timestamp Timestamp) (Page, error) {
	request, err := buildScanRequest(span, options)
	if err != nil {
		return Page{}, err
	}
	request.ReadTimestamp = uint64(timestamp)
	ctx, cancel := ensureDeadline(ctx, db.config.RequestTimeout)
	defer cancel()
	if timestamp == 0 && len(options.PageToken) == 0 {
		if err := db.settleAmbiguous(ctx, nil, []Span{span}); err != nil {
			return Page{}, err
		}
	}
	response, err := db.sendIdempotent(ctx, attemptState{}, &parakvv1.Request{Body: &parakvv1.Request_Scan{Scan: request}})
	if err != nil {
		return Page{}, err
	}
	return convertScanResponse(response.GetScan())
}

func validateKeys(keys [][]byte) error {
	for _, key := range keys {
		if failure := parakvv1.ValidateKey(key); failure != nil {
			return convertError(failure)
		}
	}
	return convertError(parakvv1.CheckLimit("read_key_count", len(keys), parakvv1.MaxReadKeyCount))
}

func convertGetResponse(response *parakvv1.GetResponse, keyCount int) ([]Row, error) {
	if len(response.GetRows()) != keyCount {
		return nil, errMalformedResponse
	}
	return convertRows(response.GetRows()), nil
}

func takeOnlyRow(rows []Row, err error) (Row, error) {
	if err != nil {
		return Row{}, err
	}
	return rows[0], nil
}
