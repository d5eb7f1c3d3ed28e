package parakvv1

import "time"

// Limits of the Expiry service.
const (
	// MaxExpiryRuleCount limits the rules of a cluster.
	MaxExpiryRuleCount = 64
	// MaxExpiryPrefixBytes limits the prefix of a rule.
	MaxExpiryPrefixBytes = 256
	// MinExpiryAge and MaxExpiryAge bound the age of a rule.
	MinExpiryAge = time.Second
	MaxExpiryAge = 100 * 365 * 24 * time.Hour
	// MaxSpanDeletionCount limits the concurrent DeleteSpan and CountRows calls of one node.
	MaxSpanDeletionCount = 8
	// MaxSampleKeyCount is the number of sample keys in the result of CountRows.
	MaxSampleKeyCount = 10
)

// ValidateDeletionPrefix returns nil if prefix may select the rows of a deletion.
func ValidateDeletionPrefix(prefix []byte) *Error {
	if len(prefix) == 0 {
		return NewError(ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "prefix is empty, which would select every row")
	}
	return CheckLimit("prefix_bytes", len(prefix), MaxKeyBytes)
}

// ValidateExpiryRule returns nil if rule is within the limits. rule may be nil.
func ValidateExpiryRule(rule *ExpiryRule) *Error {
	if failure := CheckLimit("prefix_bytes", len(rule.GetPrefix()), MaxExpiryPrefixBytes); failure != nil {
		return failure
	}
	if failure := ValidateDeletionPrefix(rule.GetPrefix()); failure != nil {
		return failure
	}
	lowest, highest := uint64(MinExpiryAge.Microseconds()), uint64(MaxExpiryAge.Microseconds())
	if rule.AgeMicroseconds < lowest || rule.AgeMicroseconds > highest {
		return NewError(ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "age_microseconds=%d must be between %d (1 s) and %d (100 years)", rule.AgeMicroseconds, lowest, highest)
	}
	return nil
}
