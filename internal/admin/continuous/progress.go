package continuous

import (
	"context"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
)

// Origin tells Promote where a standby's backup is. It has no secret.
type Origin struct {
	Location          string `json:"location"`
	S3Endpoint        string `json:"s3_endpoint,omitempty"`
	S3Region          string `json:"s3_region,omitempty"`
	S3CredentialsFile string `json:"s3_credentials_file,omitempty"`
}

// progress is the value of the progress row, which no client sees: it exists only while the cluster is closed.
type progress struct {
	FormatVersion int `json:"format_version"`
	// The cluster has all commits through Position, and none above Target. In between, it may have parts of transactions.
	Position client.Timestamp `json:"position,string"`
	Target   client.Timestamp `json:"target,string"`
	// Limit is the position at which the cluster opens, and is at least Target. It is zero on a standby.
	Limit client.Timestamp `json:"limit,string"`
	// LimitKind is the command that has set Limit.
	LimitKind commandKind `json:"limit_kind,omitzero"`
	// Segment has the timestamp that follows Position.
	Segment uint64 `json:"segment"`
	// Configuration is the source's at Position. It is applied at the Limit, unless SkipsSettings.
	Configuration backup.Configuration `json:"configuration"`
	SkipsSettings bool                 `json:"skips_settings"`
	Origin        Origin               `json:"origin"`
}

// getProgressKey contains the backup's random ID, so that it is no key of the application.
func getProgressKey(backupID backup.ID) []byte {
	return []byte("\xffparakv-restore/" + backupID.String())
}

// progressRow is the state of the progress row as one process last saw it.
type progressRow struct {
	progress
	cluster *bulk.Cluster
	key     []byte
	// encoded is nil if the row is absent.
	encoded []byte
}

// readProgressRow needs a connection that the closed cluster admits.
func readProgressRow(ctx context.Context, cluster *bulk.Cluster, backupID backup.ID) (*progressRow, error) {
	row := &progressRow{cluster: cluster, key: getProgressKey(backupID)}
	return row, row.reload(ctx)
}

func (r *progressRow) exists() bool { return r.encoded != nil }

func (r *progressRow) reload(ctx context.Context) error {
	stored, err := r.cluster.DB.Get(ctx, r.key)
	if err != nil {
		return fmt.Errorf("read the progress of the restore: %w", err)
	}
	if !stored.Exists {
		r.encoded = nil
		return nil
	}
	decoded, err := decodeProgress(stored.Value)
	if err != nil {
		return fmt.Errorf("key=%q is no progress of a restore: %w", r.key, err)
	}
	r.progress, r.encoded = decoded, stored.Value
	return nil
}

func decodeProgress(encoded []byte) (p progress, err error) {
	if err := json.Unmarshal(encoded, &p, json.RejectUnknownMembers(true)); err != nil {
		return p, err
	}
	if p.FormatVersion != formatVersion || p.Position == 0 || p.Target < p.Position || (p.Limit != 0 && p.Limit < p.Target) {
		return p, fmt.Errorf("format_version=%d position=%d target=%d limit=%d, expected version %d and ascending timestamps", p.FormatVersion, p.Position, p.Target, p.Limit, formatVersion)
	}
	return p, nil
}

// makeCondition returns the operation that fails with client.ErrConditionFailed once the row has changed.
func (r *progressRow) makeCondition() client.Operation {
	if !r.exists() {
		return client.CheckAbsent(r.key)
	}
	return client.CheckValue(r.key, r.encoded)
}

// checkUnchanged fails with client.ErrConditionFailed once the row has changed.
func (r *progressRow) checkUnchanged(ctx context.Context) error {
	_, err := r.cluster.DB.CommitBatch(ctx, r.makeCondition())
	return err
}

// editProgress stores the result of edit by compare-and-set.
func (r *progressRow) editProgress(ctx context.Context, edit func(*progress)) error {
	next := r.progress
	edit(&next)
	encoded, err := json.Marshal(next, jsontext.AllowInvalidUTF8(true))
	if err != nil {
		return err
	}
	if _, err := r.cluster.DB.CommitBatch(ctx, r.makeCondition(), client.Put(r.key, encoded)); err != nil {
		return err
	}
	r.progress, r.encoded = next, encoded
	return nil
}

func (r *progressRow) deleteRow(ctx context.Context) error {
	if _, err := r.cluster.DB.CommitBatch(ctx, r.makeCondition(), client.Delete(r.key)); err != nil {
		return err
	}
	r.encoded = nil
	return nil
}
